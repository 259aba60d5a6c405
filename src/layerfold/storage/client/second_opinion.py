"""Asks other members of the ledger for what a checksum cannot vouch for."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable, Collection, Iterable, Sequence
from typing import Generic, TypeVar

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
        asking = _Asking(unasked, count, lambda url: self._call(url, reads), taken, self._answered_at_s)
        if 0 < count <= len(unasked) and limit_s > 0:
            await asking.run(self._stagger_s(), limit_s)
        if len(asking.found) < count:
            raise (
                gateway.Damaged(_DIFFERS)
                if asking.differs
                else Unavailable("too few other members confirm it")
            )
        if asking.differs:
            await asyncio.gather(*map(self._doubt, asking.differs))
        return asking.found


class _Asking(Generic[T]):
    """One question. Closures that call each other would leave every call's records to the collector."""

    def __init__(
        self,
        urls: Sequence[str],
        count: int,
        call: Callable[[str], Awaitable[gateway.Reply]],
        taken: Callable[[gateway.Reply], T | None],
        answered_at_s: dict[str, float],
    ) -> None:
        self._unasked = list(urls)
        self._members = len(urls)
        self._count = count
        self._call = call
        self._taken = taken
        self._answered_at_s = answered_at_s
        self.found: dict[str, T] = {}
        self.differs: set[str] = set()
        self._loop = asyncio.get_running_loop()
        self._tasks: list[asyncio.Task[None]] = []
        self._over: asyncio.Future[None] = self._loop.create_future()

    async def run(self, stagger_s: float, limit_s: float) -> None:
        deadline_s = self._loop.time() + limit_s
        self._timer = self._loop.call_later(min(stagger_s, limit_s), self._look, stagger_s, deadline_s)
        try:
            self._ask_more(self._count)
            await self._over
        finally:
            self._timer.cancel()
            tasks, self._tasks = self._tasks, []
            if unfinished := [task for task in tasks if task.cancel()]:
                await asyncio.gather(*unfinished, return_exceptions=True)

    def _end(self, error: Exception | None = None) -> None:
        if not self._over.done():
            self._over.set_exception(error) if error else self._over.set_result(None)

    def _look(self, stagger_s: float, deadline_s: float) -> None:
        if (now_s := self._loop.time()) >= deadline_s:
            return self._end()
        self._ask_more(1)
        self._timer = self._loop.call_at(
            min(deadline_s, now_s + stagger_s), self._look, stagger_s, deadline_s
        )

    def _ask_more(self, most: int) -> None:
        while self._unasked and not self._over.done() and (most := most - 1) >= 0:
            self._tasks.append(self._loop.create_task(self._ask(self._unasked.pop(0))))

    async def _ask(self, url: str) -> None:
        try:
            while not await self._settle(url):
                await asyncio.sleep(RETRY_S)
        except Exception as error:
            self._end(error)
        if not len(self.found) < self._count <= self._members - len(self.differs):
            self._end()

    async def _settle(self, url: str) -> bool:
        with contextlib.suppress(Unavailable):
            reply = await self._call(url)
            with contextlib.suppress(gateway.Damaged):
                if result := self._taken(reply):
                    self.found[url], self._answered_at_s[url] = result, time.monotonic()
                    return True
            self.differs.add(url)
        self._answered_at_s.pop(url, None)
        self._ask_more(self._members)
        return url in self.differs
