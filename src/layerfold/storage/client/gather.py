"""Reads one blob: whole from one node, or in pieces from several. For a late node, another is asked."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass

from layerfold.errors import Lost, Missing, Unavailable
from layerfold.protocol import names
from layerfold.storage import messages
from layerfold.storage.client.peer import Peer, Transfer, best_first
from layerfold.storage.client.transfer import Answer, HasWhole
from layerfold.storage.coding import pieces
from layerfold.support.sharing import wait_for_event

LOOK_EVERY_S = 0.2


class Stranded(Lost):
    """The listed nodes cannot give it, and a node that has left the list did not answer."""


@dataclass(eq=False)
class _Read:
    transfer: Transfer
    listed: list[str] | None = None
    """What the node is sending, once it has said."""


class Gather:
    """One call of `get`. The first node's headers tell k, and the others are asked while its body arrives."""

    def __init__(
        self,
        blob: str,
        sources: Sequence[Peer],
        are_all: bool,
        report_damage: Callable[[Peer], Awaitable[None]],
        retired: Sequence[Peer] = (),
    ) -> None:
        """`retired` nodes are read from too, but what they lack proves nothing."""
        self._blob, self._sources, self._are_all = blob, sources, are_all
        self._retired = set(retired) - set(sources)
        self._report_damage = report_damage
        self._untried = {*sources, *retired}
        self._have_whole: list[Peer] = []
        """Nodes that were asked for pieces, and have the whole blob."""
        self._reads: dict[asyncio.Task[Answer], _Read] = {}
        self._found: dict[str, names.Bytes] = {}
        self._answered, self._sure = set[Peer](), set[Peer]()
        self._reasons: dict[str, str] = {}
        self._is_unsound = False
        """Enough pieces came, and did not give the blob. Another cut of it, or a whole copy, still may."""
        self._news = asyncio.Event()

    async def run(self, first: Peer | None = None, may_not_exist: bool = False) -> names.Bytes:
        try:
            if first and not first.avoided:
                self._untried.remove(first)
                self._read(first, may_be_whole=True)
            while self._ask() and not (may_not_exist and self._is_unheard_of()):
                await wait_for_event(self._news, LOOK_EVERY_S)
                self._news.clear()
                done = [task for task in self._reads if task.done()]
                for task in done:
                    self._settle(task)
                if self._blob in self._found:
                    return self._found[self._blob]
                if done and not pieces.lacking(self._found):
                    if (data := await asyncio.to_thread(pieces.join, self._blob, self._found)) is not None:
                        return data
                    self._is_unsound = True
        finally:
            self._found = {}
            for task, read in self._reads.items():
                task.cancel()
                read.transfer.peer.end(read.transfer, finished=False)
            await asyncio.gather(*self._reads, return_exceptions=True)
        reasons = "; ".join(f"{url}: {why}" for url, why in self._reasons.items())
        raise self._verdict()(f"no storage node gave {self._blob} ({reasons})")

    def _ask(self) -> bool:
        """Return whether there is anything to wait for."""
        coming = [read for read in self._reads.values() if not read.transfer.notice_if_late(self._sources)]
        expected = [*self._found, *(name for read in coming for name in read.listed or ())]
        lacking = (not coming) if self._is_unsound else pieces.lacking(expected)
        wanted = lacking - sum(read.listed is None for read in coming)
        if wanted > 0 and self._have_whole:
            self._read(self._have_whole.pop(0), True).listed = [self._blob]
        elif wanted > 0:
            for peer in best_first(self._untried)[:wanted]:
                self._untried.remove(peer)
                self._read(peer, may_be_whole=not expected)
        return bool(self._reads)

    def _read(self, peer: Peer, may_be_whole: bool) -> _Read:
        read = _Read(peer.begin())
        task = asyncio.create_task(self._fetch(read, may_be_whole))
        task.add_done_callback(lambda _: self._news.set())
        self._reads[task] = read
        return read

    async def _fetch(self, read: _Read, may_be_whole: bool) -> Answer:
        peer = read.transfer.peer

        def on_listing(sizes: dict[str, int]) -> None:
            read.listed, read.transfer.size_bytes = list(sizes), sum(sizes.values())
            if may_be_whole and self._blob not in sizes:
                self._news.set()

        answer = await peer.link.get(self._blob, may_be_whole, on_listing)
        if answer.is_damaged:
            await self._report_damage(peer)
        return answer

    def _settle(self, task: asyncio.Task[Answer]) -> None:
        transfer = self._reads.pop(task).transfer
        peer, error = transfer.peer, task.exception()
        peer.end(transfer, finished=not error)
        if isinstance(error, HasWhole):
            self._have_whole.append(peer)
        elif isinstance(error, Unavailable):
            self._reasons[peer.url] = str(error)
            peer.failed(str(error))
        else:
            sound, is_damaged, is_caught_up = task.result()
            self._found |= sound
            self._answered.add(peer)
            if is_caught_up and not is_damaged:
                self._sure.add(peer)
            has = f"it has only {len(sound)} of the pieces" if sound else "it has no copy"
            self._reasons[peer.url] = "its copy is damaged" if is_damaged else has

    def _verdict(self) -> type[Unavailable]:
        """By the rule, any majority of nodes that have caught up can give a blob that was ever durable."""
        if self._are_all and self._answered.issuperset(self._sources):
            return Stranded if self._retired - self._answered else Lost
        return Missing if self._is_majority_sure() else Unavailable

    def _is_majority_sure(self) -> bool:
        return len(self._sure - self._retired) >= messages.majority(len(self._sources))

    def _is_unheard_of(self) -> bool:
        """By every node but those that are late, which could at most turn `Missing` into `Lost`."""
        is_awaited = any(
            read.listed or not (read.transfer.late or read.transfer.peer.avoided)
            for read in self._reads.values()
        )
        return self._are_all and self._is_majority_sure() and not (is_awaited or self._found or self._untried)
