"""`makers rotate b WRONG` has added the key, and its next request is delayed. The operator sees the mistake,
and `makers rotate b RIGHT`, with the key that b had, is confirmed. The older command must change nothing
more. --control delays nothing.

About 30 s.
"""

import asyncio

from tests.known_issues.rigs.history import ROUNDS, Cluster, http_proxy, main, new_key, public, say


async def case(folder, control):
    async with Cluster(folder, holders=0) as cluster:
        await cluster.load(ROUNDS)
        has_acted, may_go = asyncio.Event(), asyncio.Event()

        async def rule(request, forward):
            if has_acted.is_set() and not control:
                await may_go.wait()
            answer = await forward()
            if request.method != "GET":
                has_acted.set()
            return answer

        async with http_proxy(cluster.urls[0], rule) as url:
            first = asyncio.create_task(
                cluster.command("makers", "rotate", "b", public(new_key()), urls=[url], check=False)
            )
            await (asyncio.shield(first) if control else asyncio.wait_for(has_acted.wait(), 60))
            say(
                "the later rotate:",
                await cluster.command("makers", "rotate", "b", public(cluster.maker_keys["b"])),
            )
            may_go.set()
            code, _ = await first
        keys, errors = (await cluster.operator.makers()).get("b", []), []
        receipt = await cluster.visit("b", 5, masked=False, errors=errors)
        return (
            not receipt,
            f"the older rotate exited with {code}. b has {len(keys)} keys, and its phone got {'a receipt' if receipt else errors[-1:]}",
        )


main(case)
