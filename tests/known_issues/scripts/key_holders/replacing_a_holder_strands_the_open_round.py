"""Three seats, and an open round with receipts. The operator replaces a holder: `holders add` for the new
one, and `holders remove` for the old one, which still runs. Neither asks or warns. The updates must be
applied, or else the removal refused. If `status` then names `end-round` as the only way on, this script
follows it. --control only adds the new holder.

About 70 s.
"""

from tests.known_issues.rigs.history import MASKED, Cluster, fate, main, need, say


async def case(folder, control):
    async with Cluster(folder, holders=4) as cluster:
        *_, old, new = cluster.seats
        await cluster.load(MASKED | {"deadline_s": 600})
        await cluster.command("holders", "remove", new)
        keys = cluster.pins.pop(new)
        receipts = await cluster.visits(10, "a")
        need(len(receipts) == 10, "no receipts")
        await cluster.command("holders", "add", new, cluster.seats[new].url, *keys)
        if not control:
            say("holders remove:", await cluster.command("holders", "remove", old, check=False))
        receipts += await cluster.visits(10, "b", 15)
        words = ""
        if not (found := await cluster.published(receipts[0].round, 30)):
            if "holders add" in (words := await cluster.words()):
                return False, f"the round waits, and `status` says how to save it: {words}"
            say("end-round:", await cluster.command("end-round", check=False))
            found = need(await cluster.published(receipts[0].round, 30), "end-round did not help")
        return (
            found.round.layers[0].opened != len(receipts),
            f"no server failed, {len(receipts)} phones have receipts, and {fate(found)}. `status` had said: {words or 'nothing'}",
        )


main(case)
