"""Two phones have receipts, with Q of 2. One command raises the budget from 8 to 20, and declares 8 spent.

The open round fits many times over, so it must be paid for on top. `--control` declares 7.
"""

from tests.known_issues.rigs.recovery import CONTROL, PRIVATE, Bug, Rig, Sent, require, run, say, sets, until


async def case(folder):
    async with Rig(folder, storage_nodes=1, ledger="sqlite") as rig:
        await rig.load("default", *PRIVATE, "goal=3")
        require(all([isinstance(await rig.phone(), Sent) for _ in range(2)]), "no receipts")
        done = await rig.cli("settings", *sets("privacy.epsilon=20", f"privacy.spent_at_least={8 - CONTROL}"))
        say("its warnings:", done.err or "none")
        await rig.phone(seconds=8, maker="bolt")

        async def is_published():
            return await rig.latest() >= 1

        require(await until(is_published, 30), "no version")
        after = await rig.manifest()
        if await rig.weights(version=0) == await rig.weights(version=1):
            raise Bug(
                f"`settings` dropped the receipts unasked, with {after.privacy.epsilon:.2f} of 20 spent"
            )
    return "the round was applied"


run(case)
