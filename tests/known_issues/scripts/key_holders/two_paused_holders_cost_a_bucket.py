"""b's phones have receipts, under a key that the cluster still trusts. Three of nine holders take that key
off their lists early, so six can give shares, where five open a bucket. Two of the six are paused for 20 s at
the close. That may cost time, and no update. --control pauses nobody.

About 60 s.
"""

from tests.known_issues.rigs.history import MASKED, Cluster, fate, main, need, new_key


async def case(folder, control):
    async with Cluster(folder) as cluster:
        await cluster.load(MASKED | {"deadline_s": 600})
        need(len(await cluster.visits(10, "b")) == 10, "no receipts")
        await cluster.holders_pin("makers", "b", [new_key()], cluster.holders[:3])
        for node in (paused := [] if control else cluster.holders[-2:]):
            node.pause()
        need(len(await cluster.visits(10, "a")) == 10, "no receipts")
        await cluster.published(1, 20)
        for node in paused:
            node.resume()
        found = need(await cluster.published(1, 60), "the round was not published")
        return found.round.layers[
            0
        ].opened != 20, f"six holders have b's shares, {len(paused)} of them were paused, and {fate(found)}"


main(case)
