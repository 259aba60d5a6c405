"""The model de gets a budget after the surviving ledger's time. In its last round, spending is declared.

The rescue must take the budget from the manifests. The first model has none, so `resume` needs
`--without-privacy`. With `--control` nothing is declared.
"""

from tests.known_issues.rigs.recovery import CONTROL, PRIVATE, Bug, Rig, Sent, run, sets


async def case(folder):
    async with Rig(folder, ledger_nodes=3) as rig:

        async def give_de_a_budget():
            await rig.cli("settings", "--name", "de", *sets(*PRIVATE))
            await rig.rounds("de", 4)
            if not CONTROL:
                await rig.cli("settings", "--name", "de", "--set", "privacy.spent_at_least=6")
            await rig.rounds("de")
            return await rig.manifest("de")

        await rig.load("default", "privacy=off")
        await rig.load("de", "privacy=off")
        last = await rig.forget(give_de_a_budget)
        word = "--last-version", last.version, "--spent", 6, "--without-privacy"
        await rig.cli("resume", *word, "--yes", check=False)
        privacy = (await rig.cli("settings", "--name", "de", "--json")).json["privacy"]
        if privacy == "off" and isinstance(await rig.phone("de", 15), Sent):
            raise Bug("versions 2 to 4 of de state a budget of 8, and de now counts phones with privacy off")
    return f"de counts no phone without a budget: {privacy}"


run(case)
