"""One of three holders starts with its date a year behind, and a round opens. The clock is then put right.
Rounds must go on, or else `status` must say why they do not. --nine has nine holders, three of them wrong.
--control has no wrong clock.

Needs faketime. About 80 s.
"""

import asyncio
import sys

from tests.known_issues.rigs.history import Cluster, fake_clock, fate, main, need, set_clock


async def case(folder, control):
    env, (holders, wrong) = fake_clock(clock := folder / "clock"), (9, 3) if "--nine" in sys.argv else (3, 1)
    set_clock(clock, "+0" if control else "-365d")
    async with Cluster(folder, holders, env={f"holder-{at}": env for at in range(wrong)}) as cluster:
        await cluster.load()
        await cluster.invites(limit_s=6)
        set_clock(clock, "+0")
        await asyncio.sleep(3)
        errors = []
        receipts = await cluster.fill("ab", 10, 45, errors=errors)
        if receipts:
            return False, fate(
                need(await cluster.published(receipts[0].round, 40), "the round was not published")
            )
        ready, words = sum(not one.trouble for one in (await cluster.status()).holders), await cluster.words()
        is_told = any(word in words.lower() for word in ("clock", "offer", "refuse", " date"))
        return (
            not is_told,
            f"45 s after the clocks were put right, no phone is counted ({errors[-1:]}). {ready} of {holders} holders are ready, and `status` says: {words}",
        )


main(case)
