"""Asks a second member of the ledger for what a checksum cannot vouch for."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable, Collection, Iterable

from layerfold.errors import Unavailable
from layerfold.storage import gateway
from layerfold.storage.interfaces import Snapshot

RETRY_S = 0.1
_DIFFERS = "its records differ from another member's"


class SecondOpinion:
    def __init__(
        self,
        call: Callable[[str, gateway.Request], Awaitable[gateway.Reply]],
        doubt: Callable[[str], Awaitable[None]],
        stagger_s: Callable[[], float],
    ) -> None:
        """After `stagger_s` the next member is asked too."""
        self._call, self._doubt, self._stagger_s = call, doubt, stagger_s
        self._answered_at_s: dict[str, float] = {}

    def forget(self, url: str) -> None:
        self._answered_at_s.pop(url, None)

    async def require(
        self, urls: Iterable[str], reads: gateway.Request, items: Collection[gateway.KeyValue], limit_s: float
    ) -> None:
        """Return once one of these members has these records. `Damaged` if all that answer differ."""
        await self._first(urls, reads, lambda reply: set(items).issubset(reply.found), limit_s)

    async def require_same(
        self, urls: Iterable[str], reads: gateway.Request, answer: Snapshot, limit_s: float
    ) -> None:
        """Return once one of these members had these records, and no others, at the answer's revision."""
        then = gateway.reads_at(reads, answer.revision)
        await self._first(urls, then, lambda reply: reply.snapshot().entries == answer.entries, limit_s)

    async def newest(
        self, urls: Iterable[str], reads: gateway.Request, limit_s: float
    ) -> tuple[str, Snapshot]:
        """One of these members, and what it has now."""
        url, reply = await self._first(urls, reads, lambda reply: bool(reply.snapshot()), limit_s)
        return url, reply.snapshot()

    async def _first(
        self,
        urls: Iterable[str],
        reads: gateway.Request,
        fits: Callable[[gateway.Reply], bool],
        limit_s: float,
    ) -> tuple[str, gateway.Reply]:
        differs, has_failed = set[str](), asyncio.Event()
        ordered = sorted(urls, key=lambda url: -self._answered_at_s.get(url, 0.0))

        async def ask(url: str, turn: int) -> tuple[str, gateway.Reply]:
            if turn:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(turn * self._stagger_s()):
                        await has_failed.wait()
            while True:
                with contextlib.suppress(Unavailable):
                    reply = await self._call(url, reads)
                    with contextlib.suppress(gateway.Damaged):
                        if fits(reply):
                            self._answered_at_s[url] = time.monotonic()
                            return url, reply
                    differs.add(url)
                self.forget(url)
                has_failed.set()
                if len(differs) == len(ordered):
                    raise gateway.Damaged(_DIFFERS)
                await asyncio.sleep(limit_s if url in differs else RETRY_S)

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
        found = done.pop().result()
        await asyncio.gather(*map(self._doubt, differs - {found[0]}))
        return found
