"""Three of nine holders answer every request, but 2.5 s late, as behind a busy link. Masked rounds may be
slower, and must go on. --control delays them by 1 s.
"""

import asyncio
import contextlib

from tests.known_issues.rigs.history import Cluster, fate, http_proxy, main, need, say


async def case(folder, control):
    delay_s = 0

    async def late(request, forward):
        await asyncio.sleep(delay_s)
        return await forward()

    async with Cluster(folder) as cluster, contextlib.AsyncExitStack() as proxies:
        await cluster.load()
        for name, seat in list(cluster.seats.items())[-3:]:
            url = await proxies.enter_async_context(http_proxy(seat.url, late))
            await cluster.command("holders", "add", name, url, *seat.keys)
        first = need(await cluster.fill(), "no receipts")[-1].round
        say(fate(need(await cluster.published(first, 40), "the first round did not close")))
        delay_s = 1 if control else 2.5
        for number in first + 1, first + 2:
            receipts = await cluster.fill("ab", 10, 45)
            if not (receipts and (made := await cluster.published(number, 45))):
                return (
                    True,
                    f"round {number} gave {len(receipts)} receipts, and was not published in 45 s: {await cluster.words()}",
                )
            say(fate(made))
        return False, f"two rounds closed with three holders {delay_s} s late"


main(case)
