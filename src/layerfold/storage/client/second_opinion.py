"""Asks a second member of the ledger for what a checksum cannot vouch for."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Collection, Sequence

from layerfold.errors import Unavailable
from layerfold.storage import gateway

STAGGER_S = 0.3
"""Then the next member is asked too."""
RETRY_S = 0.1
_DIFFERS = "its records differ from another member's"


class SecondOpinion:
    def __init__(self, call: Callable[[str, gateway.Request], Awaitable[gateway.Reply]]) -> None:
        self._call = call
        self._last_url = ""

    async def require(
        self, urls: Sequence[str], reads: gateway.Request, items: Collection[gateway.KeyValue], limit_s: float
    ) -> None:
        """Return once one of these members gives the same records. `Damaged` if all that answer differ."""
        differs = set[str]()

        async def ask(url: str, turn: int) -> None:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(turn * STAGGER_S):
                    await has_failed.wait()
            while True:
                with contextlib.suppress(Unavailable):
                    if set(items).issubset((await self._call(url, reads)).found):
                        self._last_url = url
                        return
                    differs.add(url)
                has_failed.set()
                if len(differs) == len(urls):
                    raise gateway.Damaged(_DIFFERS)
                await asyncio.sleep(limit_s if url in differs else RETRY_S)

        has_failed, ordered = asyncio.Event(), sorted(urls, key=self._last_url.__ne__)
        tasks = [asyncio.create_task(ask(url, turn)) for turn, url in enumerate(ordered)]
        try:
            done, _ = await asyncio.wait(tasks, timeout=limit_s, return_when=asyncio.FIRST_COMPLETED)
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
        if not done:
            raise (
                gateway.Damaged(_DIFFERS) if differs else Unavailable("no second member confirms its records")
            )
        done.pop().result()
