"""Nine holders serve a masked model, and all have answered. One goes down, and that model's rounds go on. The
operator adds a second masked model. Its rounds must go on too, since two holders may be down. --control
leaves the holder up.

About 90 s.
"""

from tests.known_issues.rigs.history import MASKED, Cluster, fate, main, need, say


async def case(folder, control):
    async with Cluster(folder) as cluster:
        await cluster.load()
        need(await cluster.invites(), "round 1 invited nobody")
        if not control:
            await cluster.holders[-1].kill()
        for number in 1, 2:
            await cluster.fill()
            say("first model:", fate(need(await cluster.published(number, 40), "the first model stalled")))
        code, said = await cluster.load(MASKED, "de", check=False)
        say("init:", code, said.splitlines()[-2:])
        if code:
            return "holder" not in said, f"`init` refused: {said}"
        receipts = await cluster.fill("ab", 10, 45, "de")
        if receipts and (found := await cluster.published(receipts[0].round, 30, "de")):
            return False, f"de: {fate(found)}"
        return (
            True,
            f"with 8 of 9 holders up, the new model counted {len(receipts)} phones in 45 s: {await cluster.words('de')}",
        )


main(case)
