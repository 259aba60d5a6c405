"""Three of nine makers raise their holder's `least_phones` from 10 to 12, which follows the file. Phones then
get receipts, in buckets of 15. Those updates must be published, or the phones refused before a receipt. The
operator raises `masks.least_phones` too, and tries `end-round`. --control changes no holder.
"""

import asyncio
import contextlib

from tests.known_issues.rigs.history import MASKED, Cluster, fate, main, need, say


async def case(folder, control):
    async with Cluster(folder) as cluster:
        await cluster.load(MASKED | {"goal": 30, "deadline_s": 600})
        need(await cluster.visit("a"), "round 1 counted nobody")
        for node in [] if control else cluster.holders[:3]:
            cluster.edit(node, lambda values: values.update(least_phones=12))
        await cluster.command("settings", "--set", "masks.least_phones=12")
        await asyncio.sleep(15)
        receipts = sum(await asyncio.gather(cluster.visits(14, "a"), cluster.visits(15, "b")), [])
        if not receipts:
            return False, "no phone got a receipt after the change"
        number = max(one.round for one in receipts)
        if not (made := await cluster.published(number, 45)):
            say("status:", await cluster.words())
            print((await cluster.command("holders", "list"))[1])
            with contextlib.suppress(TimeoutError):
                say("end-round:", await asyncio.wait_for(cluster.command("end-round", check=False), 25))
            made = await cluster.published(number, 5)
        words = f"{len(receipts)} phones got receipts 15 s after the change, and "
        if not made:
            return (
                True,
                words
                + f"75 s later the round is not published, even by `end-round`: {await cluster.words()}",
            )
        return not made.round.layers[0].applied, words + fate(made)


main(case)
