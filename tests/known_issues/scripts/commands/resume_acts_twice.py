"""One model. `resume` acts, but a proxy loses the answer to it and to every copy of it (502). An operator
sees that rounds run, and gives `pause`, which is confirmed. The `resume` must not act again. --control loses
no answer.

About 40 s.
"""

import asyncio

from aiohttp import web
from tests.known_issues.rigs.history import ROUNDS, Cluster, http_proxy, main, need, say


async def case(folder, control):
    async with Cluster(folder, holders=0) as cluster:
        await cluster.load(ROUNDS)
        await cluster.command("pause")
        has_acted, is_paused, ids = asyncio.Event(), asyncio.Event(), []

        async def rule(request, forward):
            named = request.headers.get("Layerfold-Command", "").partition(" ")[0]
            if has_acted.is_set() and not control and named != ids[0]:
                await is_paused.wait()  # Only on a machine where `pause` takes over 10 s.
            answer = await forward()
            if request.method == "GET":
                return answer
            ids.append(named)
            has_acted.set()
            return answer if control or named != ids[0] else web.Response(status=502)

        async with http_proxy(cluster.urls[0], rule) as url:
            resume = asyncio.create_task(cluster.command("resume", urls=[url], check=False))
            await asyncio.wait_for(has_acted.wait(), 60)
            need(not (await cluster.status()).paused, "the first copy did not act")
            say("rounds run. pause:", await cluster.command("pause"))
            need((await cluster.status()).paused, "pause did not act")
            is_paused.set()
            say("resume:", said := await resume)
        paused = (await cluster.status()).paused
        receipt = await cluster.visit("a", 5, masked=False)
        return (
            not paused,
            f"one `resume` sent {len(ids)} requests under {len(set(ids))} ids, and said {said}. After the confirmed `pause`, paused={paused} and a new phone got {'a' if receipt else 'no'} receipt",
        )


main(case)
