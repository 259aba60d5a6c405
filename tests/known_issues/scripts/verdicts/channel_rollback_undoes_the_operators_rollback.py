"""A maker that once held and followed again rolls back to a version that the operator has rolled back.

With `--control` the maker never held.
"""

from tests.known_issues.rigs.shipping import CONTROL, Bug, Rig, run


async def case(folder):
    async with Rig(folder) as rig:
        await rig.load()
        await rig.rounds(4)
        for version in 1, 2, 3, 4:
            await rig.cli("release", version)
        for order in () if CONTROL else ("hold", "follow"):
            await rig.cli("channel", order, "--maker", "acme")
        for _ in range(2):
            await rig.cli("rollback")
        before = (await rig.shipped())[0]
        await rig.cli("channel", "rollback", "--maker", "acme")
        if (now := (await rig.shipped())[0]) != 1:
            raise Bug(f"4 and 3 were rolled back, and `channel rollback` took phones from {before} to {now}")
    return f"the phones went from version {before} to {now}"


run(case)
