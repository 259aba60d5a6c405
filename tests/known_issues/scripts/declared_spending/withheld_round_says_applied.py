"""A private round has Q phones. The operator declares that the whole budget is spent, so it releases nothing.

Its signed manifest must then not say `applied`. `--control` ends the round with `end-round` instead.
"""

from tests.known_issues.rigs.recovery import CONTROL, PRIVATE, Bug, Rig, Sent, require, run, until


async def case(folder):
    async with Rig(folder, storage_nodes=1, ledger="sqlite") as rig:
        await rig.load("default", *PRIVATE, "goal=4")
        require(all([isinstance(await rig.phone(), Sent) for _ in range(2)]), "no receipts")
        await rig.cli(*["end-round"] if CONTROL else ["settings", "--set=privacy.spent_at_least=8", "--json"])

        async def is_published():
            return await rig.latest() >= 1

        require(await until(is_published, 30), "no version")
        applied = [layer.applied for layer in (await rig.manifest()).round.layers]
        old, new = [await rig.weights(version=number) for number in (0, 1)]
        require(isinstance(old, bytes) and isinstance(new, bytes), "no weights")
        if any(applied) and old == new:
            raise Bug(
                f"version 1 has version 0's weights to the bit, and its manifest says applied {applied}"
            )
    return f"the manifest says applied {applied}, as the weights do"


run(case)
