"""A private model is backed up with Q = 5, and later with Q = 2. The older backup is restored.

The runbook promises "the higher Q of the two". With `--control` the model has no budget.
"""

from tests.known_issues.rigs.recovery import CONTROL, PRIVATE, Bug, Rig, run


async def case(folder):
    async with Rig(folder) as rig:
        await rig.load("default", *(["privacy=off"] if CONTROL else PRIVATE), "goal=5", "quorum=5")
        older = await rig.back_up()
        await rig.cli("settings", "--set", "quorum=2")
        await rig.back_up()
        await rig.restore(older)
        if (quorum := (await rig.cli("settings", "--json")).json["quorum"]) < 5:
            raise Bug(f"a backup with Q = 5 came back with Q = {quorum}")
    return f"Q is {quorum}"


run(case)
