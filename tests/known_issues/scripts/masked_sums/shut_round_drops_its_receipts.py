"""Twelve phones have receipts. Two of three holders then raise `least_phones` to 15, and later put it back.

The leader sees that the bucket cannot be opened. The round must wait, or ask, before it drops them.
`--control` changes no holder.
"""

from tests.known_issues.rigs.history import MASKED, Cluster, fate, main, need, say


async def case(folder, control):
    async with Cluster(folder, holders=3) as cluster:
        await cluster.load(MASKED | {"deadline_s": 30})
        need(len(await cluster.visits(12, "a")) == 12, "no receipts")
        for node in [] if control else cluster.holders[1:]:
            cluster.edit(node, lambda values: values.update(least_phones=15))
        await cluster.published(1, 10)
        say("status:", await cluster.words())
        await cluster.published(1, 35)
        for node in cluster.holders:
            cluster.edit(node, lambda values: values.update(least_phones=10))
        found = need(await cluster.published(1, 40), "no version")
        return found.round.layers[0].opened != 12, f"with no command, {fate(found)}"


main(case)
