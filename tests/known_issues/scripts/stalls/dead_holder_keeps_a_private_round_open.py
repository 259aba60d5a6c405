"""A masked model has a budget, and needs 20 phones on its layer. Makers a and b have 10 phones each for a
round. b's holder dies, one of nine. From the next round b's phones are not invited, and no round fills.
--control kills a holder whose name no maker has.

About 100 s.
"""

from tests.known_issues.rigs.history import MASKED, Cluster, fate, main, need, say

BUDGET = {k: v for k, v in MASKED.items() if k != "privacy"} | {
    "privacy.epsilon": 8,
    "privacy.layers": 1,
    "quorum": 20,
}


async def case(folder, control):
    async with Cluster(folder) as cluster:
        await cluster.load(BUDGET | {"simulated_phones": "true"})
        need(await cluster.invites("a") and await cluster.invites("b"), "round 1 invited nobody")
        await (cluster.holders[-1] if control else cluster.holder["b"]).kill()
        await cluster.fill()
        say(fate(need(await cluster.published(1, 40), "round 1, which had its noise, was not published")))
        receipts = await cluster.fill("ab", 10, 50)
        if found := await cluster.published(2, 20):
            return not found.round.layers[0].applied, fate(found)
        counts = {maker: sum(one.maker == maker for one in receipts) for maker in "ab"}
        return (
            True,
            f"with one holder of nine dead, round 2 counted {counts} and is open after 70 s, with a deadline of 10: {await cluster.words():.400}",
        )


main(case)
