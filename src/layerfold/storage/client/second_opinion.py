"""Asks other members of the ledger for what a checksum cannot vouch for."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable, Collection, Iterable

from layerfold.errors import Unavailable
from layerfold.storage import gateway
from layerfold.storage.interfaces import Snapshot
from layerfold.support.sharing import wait_for_event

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
        await self._gather(urls, 1, reads, lambda reply: set(items).issubset(reply.found), limit_s)

    async def require_same(
        self, urls: Iterable[str], count: int, reads: gateway.Request, answer: Snapshot, limit_s: float
    ) -> None:
        """Return once `count` of them had these records, and no others, at the answer's revision."""
        then = gateway.reads_at(reads, answer.revision)
        await self._gather(
            urls, count, then, lambda reply: reply.snapshot().entries == answer.entries, limit_s
        )

    async def newest(
        self, urls: Iterable[str], count: int, reads: gateway.Request, limit_s: float
    ) -> dict[str, Snapshot]:
        """What at least `count` of them have now, with no damaged record."""
        found = await self._gather(urls, count, reads, lambda reply: bool(reply.snapshot()), limit_s)
        return {url: reply.snapshot() for url, reply in found.items()}

    async def _gather(
        self,
        urls: Iterable[str],
        count: int,
        reads: gateway.Request,
        fits: Callable[[gateway.Reply], bool],
        limit_s: float,
    ) -> dict[str, gateway.Reply]:
        ordered = sorted(urls, key=lambda url: -self._answered_at_s.get(url, 0.0))
        found, differs, has_failed = dict[str, gateway.Reply](), set[str](), asyncio.Event()

        async def ask(url: str, turn: int) -> None:
            if turn > 0:
                await wait_for_event(has_failed, turn * self._stagger_s())
            while url not in differs:
                with contextlib.suppress(Unavailable):
                    reply = await self._call(url, reads)
                    with contextlib.suppress(gateway.Damaged):
                        if fits(reply):
                            found[url], self._answered_at_s[url] = reply, time.monotonic()
                            return
                    differs.add(url)
                self.forget(url)
                has_failed.set()
                await asyncio.sleep(0 if url in differs else RETRY_S)

        tasks = [asyncio.create_task(ask(url, place + 1 - count)) for place, url in enumerate(ordered)]
        try:
            pending, deadline = set(tasks), time.monotonic() + limit_s
            while len(found) < count <= len(ordered) - len(differs) and time.monotonic() < deadline:
                done, pending = await asyncio.wait(
                    pending, timeout=deadline - time.monotonic(), return_when=asyncio.FIRST_COMPLETED
                )
                for task in done:
                    task.result()
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
        if len(found) < count:
            raise gateway.Damaged(_DIFFERS) if differs else Unavailable("too few other members confirm it")
        await asyncio.gather(*map(self._doubt, differs))
        return found
