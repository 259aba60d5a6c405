"""Asks other members of the ledger for what a checksum cannot vouch for."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable, Collection, Iterable
from typing import TypeVar

from layerfold.errors import Unavailable
from layerfold.storage import gateway
from layerfold.storage.interfaces import Snapshot

T = TypeVar("T")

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
        return await self._gather(urls, count, reads, gateway.Reply.snapshot, limit_s)

    async def _gather(
        self,
        urls: Iterable[str],
        count: int,
        reads: gateway.Request,
        taken: Callable[[gateway.Reply], T | None],
        limit_s: float,
    ) -> dict[str, T]:
        """`taken` gives nothing for a reply that differs. After any failure, all the members are asked."""
        unasked = sorted(urls, key=lambda url: -self._answered_at_s.get(url, 0.0))
        found, differs, members = dict[str, T](), set[str](), len(unasked)
        loop, tasks = asyncio.get_running_loop(), list[asyncio.Task[None]]()
        over: asyncio.Future[None] = loop.create_future()

        def end(error: Exception | None = None) -> None:
            if not over.done():
                over.set_exception(error) if error else over.set_result(None)

        def ask_more(most: int) -> None:
            while unasked and not over.done() and (most := most - 1) >= 0:
                tasks.append(loop.create_task(ask(unasked.pop(0))))

        async def ask(url: str) -> None:
            try:
                while not await settle(url):
                    await asyncio.sleep(RETRY_S)
            except Exception as error:
                end(error)
            if not len(found) < count <= members - len(differs):
                end()

        async def settle(url: str) -> bool:
            with contextlib.suppress(Unavailable):
                reply = await self._call(url, reads)
                with contextlib.suppress(gateway.Damaged):
                    if result := taken(reply):
                        found[url], self._answered_at_s[url] = result, time.monotonic()
                        return True
                differs.add(url)
            self.forget(url)
            ask_more(members)
            return url in differs

        timer: asyncio.TimerHandle

        def look() -> None:
            nonlocal timer
            if loop.time() >= deadline_s:
                return end()
            ask_more(1)
            timer = loop.call_at(min(deadline_s, loop.time() + stagger_s), look)

        if 0 < count <= members and limit_s > 0:
            stagger_s, deadline_s = self._stagger_s(), loop.time() + limit_s
            timer = loop.call_later(min(stagger_s, limit_s), look)
            try:
                ask_more(count)
                await over
            finally:
                timer.cancel()
                if unfinished := [task for task in tasks if task.cancel()]:
                    await asyncio.gather(*unfinished, return_exceptions=True)
        if len(found) < count:
            raise gateway.Damaged(_DIFFERS) if differs else Unavailable("too few other members confirm it")
        if differs:
            await asyncio.gather(*map(self._doubt, differs))
        return found
