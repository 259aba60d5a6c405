"""Spending is declared, and privacy goes off and on. Six rounds run after a backup, which is restored.

`resume --last-version 6` must pay for those rounds. With `--control` privacy stays on.
"""

from tests.known_issues.rigs.recovery import CONTROL, PRIVATE, Bug, Rig, run, sets


async def case(folder):
    async with Rig(folder) as rig:
        await rig.load("default", *PRIVATE)
        await rig.cli("settings", "--set", "privacy.spent_at_least=5")
        if not CONTROL:
            await rig.cli("settings", "--set", "privacy=off")
            await rig.cli("settings", *sets(*PRIVATE))
        await rig.back_up()
        await rig.rounds(count=6)
        before = await rig.manifest()
        await rig.restore()
        await rig.cli("resume", "--last-version", before.version, "--yes")
        was, now = before.privacy.epsilon, (await rig.manifest()).privacy.epsilon
        if now < was - 0.001:
            raise Bug(f"a restore and a true --last-version took the account from {was:.2f} to {now:.2f}")
    return f"the account went from {was:.2f} to {now:.2f}"


run(case)
