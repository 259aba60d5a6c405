"""Writes a piece of each blob to each node. For a late or failed node, the others get more."""

import asyncio
import random
import statistics
import time
from collections import Counter, deque
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import partial

from layerfold.errors import NoRoom, Unavailable
from layerfold.protocol import names
from layerfold.storage import messages
from layerfold.storage.client.peer import REQUEST_BYTES, Peer, Transfer, best_first
from layerfold.storage.client.relay import Relay, in_turn
from layerfold.storage.client.transfer import OtherHash
from layerfold.storage.coding import pieces, rule
from layerfold.support.sharing import wait_for_event

BATCH_BYTES = 64 << 20
"""Blobs that share one request to each node. A larger blob goes alone."""
BATCHES_AT_ONCE = 3
"""In a process. More connections are slower: each settles on a small share, and is slow to claim more."""
WHOLE_BYTES = 64 << 10
"""A smaller blob is not cut, since reading it would take k requests to save a few packets."""
PATIENCE_S = 0.7
"""No write is late sooner."""
LATE = 5
"""Times what a sound node takes. At 3, TCP's unfairness on full links shrinks k, which fills them further."""
LAGGING, LAGGING_WRITES = 2, 8
"""The same, for a node that took that long in this many writes running, which is no chance. Without it the
others carry twice as much at most."""
LOOK_EVERY_S = 0.1
DOOMED_A_WRITE = 100

REMEMBERED_BATCHES = 7

Batch = dict[str, memoryview]


class Paces:
    """Seconds a byte that a sound node took lately. On full links one batch's figure is often luck."""

    def __init__(self) -> None:
        self._recent: deque[float] = deque(maxlen=REMEMBERED_BATCHES)

    def note(self, seconds: float, size_bytes: float) -> None:
        self._recent.append(seconds / (size_bytes + REQUEST_BYTES))

    def usual_s(self, size_bytes: float) -> float:
        return statistics.median_low(self._recent or [0.0]) * (size_bytes + REQUEST_BYTES)


def batched(blobs: Mapping[str, names.Bytes]) -> Iterator[tuple[Batch, bool]]:
    """Each batch, and whether it is worth cutting."""
    views = {name: memoryview(data).cast("B") for name, data in blobs.items()}
    for is_large in (True, False):
        batch, size_bytes = Batch(), 0
        for name, view in views.items():
            if (len(view) >= WHOLE_BYTES) == is_large:
                if batch and (size_bytes + len(view) > BATCH_BYTES or len(batch) == messages.MAX_BATCH_BLOBS):
                    yield batch, is_large
                    batch, size_bytes = {}, 0
                # The copy lets a straggler finish after the caller has reused its buffer.
                batch[name] = view if is_large else memoryview(bytes(view))
                size_bytes += len(view)
        if batch:
            yield batch, is_large


async def spread(
    batch: Batch,
    peers: Sequence[Peer],
    is_large: bool,
    paces: Paces,
    is_for_each: bool = False,
    relay: Relay | None = None,
) -> None:
    """Return once the batch is durable on `peers`, which are all the listed nodes.

    With `is_for_each`, every node that is neither late nor failing then has all of it, perhaps by `relay`.
    """
    most_k = rule.MAX_PIECES if is_large and not is_for_each else 1
    if sum(peer.is_trusted for peer in peers) < messages.majority(len(peers)):
        for peer in peers:  # The fault was ours, or is over, or stops any write. Whole copies would not help.
            peer.forgive()
    while True:
        usable = sum(peer.is_trusted for peer in peers)
        k = min(most_k, rule.choose_k(usable, len(peers)))
        if await _Spread(batch, peers, k, paces, relay).run(is_for_each):
            return
        most_k = k - 1


@dataclass(eq=False)
class _Write:
    transfer: Transfer
    pieces: int
    """Of each blob."""
    task: asyncio.Task[None]


class _Spread:
    def __init__(
        self, batch: Batch, peers: Sequence[Peer], k: int, paces: Paces, relay: Relay | None
    ) -> None:
        self._relay = relay
        self._batch, self._peers, self._k = batch, peers, k
        self._paces, self._piece_bytes = paces, sum(map(len, batch.values())) / k
        self._held = dict.fromkeys(peers, 0)
        self._made = 0
        self._writes: list[_Write] = []
        """Those under way."""
        self._failures: dict[Peer, str] = {}
        self._full: set[Peer] = set()
        """Those of them that have no room for this batch, which says nothing of the next."""
        self._took_s: list[float] = []
        """For one piece, by each write that has finished."""
        self._sound_rank = 1
        """Only a minority can be slow, so this many of the first writes end with one to a sound node."""
        self._news = asyncio.Event()
        self._is_over = False

    async def run(self, is_for_each: bool) -> bool:
        """False if the code has too few pieces for the nodes that are left, so that k must be smaller."""
        # A node that has let us down is tried with a piece for which nothing waits.
        first = [peer for peer in self._peers if peer.is_trusted or peer.is_due_a_trial]
        first = [peer for peer in first if peer not in self._failures]
        if self._relay:
            first = in_turn(random.sample(first, len(first)))
        plan = first + self._plan(Counter(first))
        self._sound_rank = max(1, len(set(plan)) - (len(self._peers) - 1) // 2)
        began_s = time.monotonic()
        try:
            while self._k == 1 or self._made + len(plan) <= rule.MAX_PIECES:
                await self._send(plan)
                await wait_for_event(self._news, max(LOOK_EVERY_S, began_s + PATIENCE_S - time.monotonic()))
                self._news.clear()
                awaited = (w.transfer.peer.is_trusted and not w.transfer.late for w in self._writes)
                if rule.is_durable(self._held.values(), self._k) and not (is_for_each and any(awaited)):
                    self._leave_stragglers()
                    self._paces.note(self._sound_s(), self._piece_bytes)
                    return True
                for write in self._writes:
                    is_judged = len(self._took_s) >= self._sound_rank and not write.transfer.is_waiting
                    if is_judged and self._time_left_s(write) < 0:
                        write.transfer.turn_late()
                plan = self._plan(Counter())
            return False
        finally:
            for write in [] if self._is_over else self._writes:
                write.task.cancel()

    def _plan(self, planned: Counter[Peer]) -> list[Peer]:
        late = {write.transfer.peer for write in self._writes if write.transfer.late}
        able = [peer for peer in best_first(self._peers) if peer not in self._failures]
        needed = messages.majority(len(self._peers))
        if len(able) < needed:
            reasons = "; ".join(f"{peer.url}: {why}" for peer, why in self._failures.items())
            kind = NoRoom if len(self._full.union(able)) >= needed else Unavailable
            raise kind(f"a write needs {needed} of {len(self._peers)} nodes ({reasons})")
        coming = Counter(planned)
        for write in self._writes:
            coming[write.transfer.peer] += write.pieces
        good = [peer for peer in able if peer not in late and (peer.is_trusted or self._held[peer])]
        rest = sorted(set(able) - set(good), key=lambda p: (p in late, not coming[p], able.index(p)))
        usable = good + rest[: max(0, needed - len(good))]
        hoped = {peer: held + coming[peer] * (peer in usable) for peer, held in self._held.items()}
        plan = rule.top_up(hoped, usable, self._k)
        if late and len(good) < needed:
            # Each wrong guess among the doubtful costs a wait, so one piece each shows which are well.
            plan += [peer for peer in rest if not (coming[peer] or self._held[peer] or peer in plan)]
        return plan + [peer for peer in self._worth_another_try() if not coming[peer]]

    def _worth_another_try(self) -> list[Peer]:
        """Beside hosts that drop packets, a node that was restarting is back long before those time out."""
        has_too_few = 0 < sum(map(bool, self._held.values())) < messages.majority(len(self._peers))
        if not (has_too_few and self._writes and all(self._time_left_s(write) < 0 for write in self._writes)):
            return []
        return [peer for peer in self._failures if not (peer.avoided or peer in self._full)]

    async def _send(self, plan: Sequence[Peer]) -> None:
        if not plan:
            return
        numbers = range(self._made, self._made + len(plan))
        self._made = numbers.stop
        cuts = self._cut(numbers) if self._k == 1 else await asyncio.to_thread(self._cut, numbers)
        for peer, count in Counter(plan).items():
            mine = dict(piece for cut in cuts for piece, to in zip(cut, plan, strict=True) if to is peer)
            transfer = peer.begin(sum(map(len, mine.values())), is_write=True)
            send = partial(_put, peer, mine)
            task = asyncio.create_task(self._relay.put(transfer, send) if self._relay else send())
            self._watch(_Write(transfer, count, task))

    def _cut(self, numbers: range) -> list[list[tuple[str, memoryview]]]:
        cuts = []
        for name, data in self._batch.items():
            # A node can check only its piece.
            if self._k > 1 and numbers.start == 0 and not names.matches(name, data):
                raise Unavailable(f"the bytes given for {name} have another hash")
            cuts.append(pieces.cut(name, data, self._k, numbers))
        return cuts

    def _watch(self, write: _Write) -> None:
        self._writes.append(write)
        write.transfer.peer.writes.add(write.task)
        write.task.add_done_callback(lambda _: self._settle(write))

    def _settle(self, write: _Write) -> None:
        transfer, task, peer = write.transfer, write.task, write.transfer.peer
        self._writes.remove(write)
        peer.writes.remove(task)
        error = None if task.cancelled() else task.exception()
        is_stored = not (error or task.cancelled())
        if is_stored or transfer.late:
            has_lagged = len(self._took_s) >= self._sound_rank and self._time_left_s(write, LAGGING) <= 0
            peer.lagged_writes = peer.lagged_writes + 1 if has_lagged or transfer.late else 0
        peer.end(transfer, finished=is_stored)
        if is_stored:
            self._failures.pop(peer, None)
            self._held[peer] += write.pieces
            self._took_s.append((time.monotonic() - transfer.began_s) / write.pieces)
        elif error:
            self._failures[peer] = str(error)
            if isinstance(error, NoRoom):
                self._full.add(peer)
            elif not (self._is_over and isinstance(error, OtherHash)):
                peer.failed(str(error))
        if error or rule.is_durable(self._held.values(), self._k):
            self._news.set()

    def _sound_s(self) -> float:
        return sorted(self._took_s)[: self._sound_rank][-1]

    def _time_left_s(self, write: _Write, times: float | None = None) -> float:
        times = times or (LAGGING if write.transfer.peer.lagged_writes >= LAGGING_WRITES else LATE)
        sound_s = max(self._sound_s(), self._paces.usual_s(self._piece_bytes))
        # The sound nodes that finish first are the near ones, and the far ones are needed too.
        allowed_s = times * sound_s * write.pieces + write.transfer.peer.journey_s(write.transfer.size_bytes)
        allowed_s -= min(sound_s, write.transfer.waited_s)  # A silent node costs no more for a relay's hop.
        return write.transfer.began_s + max(PATIENCE_S, allowed_s) - time.monotonic()

    def _leave_stragglers(self) -> None:
        """They go on until they are late, since a cancelled write costs its connection.

        One may yet read a buffer that the caller has reused. The node's hash check rejects that.
        """
        self._is_over = True
        for write in self._writes:
            timer = asyncio.get_running_loop().call_later(self._time_left_s(write), _give_up, write)
            write.task.add_done_callback(lambda _, timer=timer: timer.cancel())  # type: ignore[misc]


async def _put(peer: Peer, files: Mapping[str, memoryview]) -> None:
    doomed = peer.take_doomed(DOOMED_A_WRITE)
    try:
        await peer.link.put(files, doomed)
    except Unavailable:
        peer.doomed.extend(doomed)
        raise


def _give_up(write: _Write) -> None:
    if write.task.cancel():
        write.transfer.turn_late()
