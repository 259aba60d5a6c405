"""Wraps faults round a real server, inside its process.

The servers have no fault hooks. This wraps what they stand on: the ledger, the blobs, the disk and the date.
"""

import asyncio
import errno
import math
import os
import random
import re
import signal
import threading
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable, Mapping
from contextlib import ExitStack, suppress
from contextvars import ContextVar
from functools import partial
from pathlib import Path
from typing import Any, TypeVar
from unittest.mock import patch

import msgspec

from layerfold.errors import Unavailable
from layerfold.protocol import names
from layerfold.protocol.records import StorageMap
from layerfold.sim.chaos import next_release, switches
from layerfold.sim.chaos.record import OF_DELETED, Drawn, Given, Greeted, Mean, Swept, Voted
from layerfold.storage import Cluster
from layerfold.storage.interfaces import Snapshot, Span, Transaction

T = TypeVar("T")

_UNTIL_THE_END = ExitStack()
_CLOCK_POLL_S = 0.1
_WHOLE_BYTES = 100
"""So that nearly all of the tiny model's blobs are cut into pieces."""
_DELAYS_S = (0.02, 0.1, 0.5, 3.0)
FAILED_SYNC = "failed_sync"
LATE_LIVE_SUMS = "late_live_sums"
"""Its value is the last round in which every live sum is sent, and comes too late."""


def lose_from_cache(hole: str) -> None:
    """`hole` has the offset and size of bytes that never reached the disk, and then their file."""
    offset, size, path = hole.split(" ", 2)
    with suppress(FileNotFoundError), Path(path).open("r+b") as file:
        os.pwrite(file.fileno(), bytes(int(size)), int(offset))


class Wrapper:
    def __init__(self, name: str, board: switches.Switches) -> None:
        self.name = name
        self.read, self.take = partial(board.read, node=name), partial(board.take, node=name)
        self.mark, self._switches = board.mark, board.directory
        self._late_writes: set[asyncio.Task[None]] = set()

    def spring(self, point: str) -> str | None:
        """Crash or freeze here if the trap is set. The whole group goes, as the whole machine would."""
        action = self.take(point)
        if action in ("crash", "freeze"):
            os.killpg(0, signal.SIGKILL if action == "crash" else signal.SIGSTOP)
        return action

    async def step(self, step: str, work: Callable[[], Awaitable[T]]) -> T:
        if self.spring(f"before_{step}") == "delay":
            task = asyncio.create_task(self._land_late(work))
            self._late_writes.add(task)
            task.add_done_callback(self._late_writes.discard)
            raise Unavailable("injected: the write timed out, and is still on its way")
        result = await work()
        if self.spring(f"after_{step}") == "lose_reply":
            raise Unavailable("injected: the reply was lost")
        return result

    async def _land_late(self, work: Callable[[], Awaitable[object]]) -> None:
        await asyncio.sleep(random.choice(_DELAYS_S))
        with suppress(Unavailable):
            await work()

    def wrap_clock(self) -> None:
        jump_s, real_time = 0.0, time.time

        def follow() -> None:
            nonlocal jump_s
            while True:
                jump_s = float(self.read(f"clock-{self.name}") or 0)
                time.sleep(_CLOCK_POLL_S)

        threading.Thread(target=follow, daemon=True).start()
        patch("time.time", lambda: real_time() + jump_s).start()

    def wrap_disk(self) -> None:
        from layerfold.storage.node.disk import Disk

        real_write = Disk.write
        self._note_sweeps()

        def write(*arguments: Any, **named: Any) -> None:
            if self.read(f"full_disk-{self.name}"):
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
            began_s = time.monotonic()
            while time.monotonic() - began_s < float(self.read(f"slow_disk-{self.name}") or 0):
                time.sleep(0.1)
            self.spring("before_disk_write")
            real_write(*arguments, **named)
            self.spring("after_disk_write")

        def posix_fadvise(descriptor: int, offset: int, size: int, advice: int) -> None:
            is_log = os.readlink(f"/proc/self/fd/{descriptor}").endswith(".wal")
            if (
                is_log
                and advice == os.POSIX_FADV_DONTNEED
                and (hole := self.take(f"{FAILED_SYNC}-{self.name}"))
            ):
                lose_from_cache(hole)
            real_fadvise(descriptor, offset, size, advice)

        patch.object(Disk, "write", write).start()
        if hasattr(os, "posix_fadvise"):
            real_fadvise = os.posix_fadvise
            patch.object(os, "posix_fadvise", posix_fadvise).start()

    def _note(self, suffix: str, what: msgspec.Struct) -> None:
        with (self._switches.parent / f"{self.name}.{suffix}").open("ab") as file:
            file.write(b"\n" + msgspec.json.encode(what))

    def _note_sweeps(self) -> None:
        """Other nodes would soon put back what a wrong sweep took, and no phone would see it."""
        from layerfold.storage.node.disk import Disk
        from layerfold.storage.node.keeper import Keeper
        from layerfold.storage.node.shelf import Shelf

        sweep = ContextVar[str | None]("sweep", default=None)
        real_turn, real_sweep, real_delete = Shelf.turn, Keeper._sweep_deleted, Disk.delete_files

        async def turn(shelf: Shelf, *arguments: Any) -> bool:
            earlier = sweep.set(shelf.scope)
            try:
                return await real_turn(shelf, *arguments)
            finally:
                sweep.reset(earlier)

        def sweep_deleted(*arguments: Any) -> None:
            sweep.set(OF_DELETED)  # In a thread, with a context of its own.
            real_sweep(*arguments)

        def delete_files(disk: Disk, stored: Iterable[str]) -> None:
            stored, by = list(stored), sweep.get()
            scopes = Counter("".join(re.findall(r"_([0-9a-f]{16})\.", name)) for name in stored)
            for scope, count in scopes.items():
                if by is not None:
                    self._note("swept", Swept(self.name, by, scope, count))
            real_delete(disk, stored)

        patch.object(Shelf, "turn", turn).start()
        patch.object(Keeper, "_sweep_deleted", sweep_deleted).start()
        patch.object(Disk, "delete_files", delete_files).start()

    def wrap_holder(self) -> None:
        from layerfold.holder.core import Holder
        from layerfold.holder.noise import Draws
        from layerfold.sim.chaos.planted_in_masks import vote_for_anything

        real_vote, real_release, real_draw = Holder.vote, Holder.release, Draws.of
        vote_for_anything(self._switches)

        async def wait(call: str) -> None:
            while self.read(switches.HOLD + call) is not None:
                await asyncio.sleep(_CLOCK_POLL_S)

        async def vote(holder: Holder, request: Any) -> Any:
            await wait("vote")
            cast = await real_vote(holder, request)
            self._note(
                "voted", Voted(cast.holder, request.terms_digest.hex(), request.plan.hex(), cast.is_unbroken)
            )
            return cast

        async def release(holder: Holder, request: Any) -> Any:
            await wait("release")
            answer, asked = await real_release(holder, request), (request.terms_digest.hex(), request.slot)
            for at, share in zip(request.wanted, answer.shares, strict=False):
                if share:
                    roll, name = request.rolls[at], holder.trust.settings.name
                    self._note("given", Given(name, *asked, roll.maker, roll.phones, roll.marks, share))
            return answer

        def draw(draws: Draws, round: Any, *more: Any) -> Any:
            made = real_draw(draws, round, *more)
            parents = {layer: one.secret for layer, one in made.parents.items()}
            own = made.mark, made.source.secret, parents, made.source.place
            self._note("drawn", Drawn(draws._maker, round.digest.hex(), *own, made.maker))
            return made

        patch.multiple(Holder, vote=vote, release=release).start()
        patch.object(Draws, "of", draw).start()

    def _wrap_peers(self) -> None:
        from layerfold.aggregator.closing.closer import Closer
        from layerfold.aggregator.closing.shares import Shares
        from layerfold.aggregator.peers.exchange import Exchange

        real_ask, real_answer, real_live = Exchange.ask, Closer.answer, Shares._live
        kinds = {"Live": "live", "Logs": "replay"}

        async def ask(exchange: Exchange, member: str, asks: Any, is_late: Any) -> Any:
            step = f"ask_{kinds.get(type(asks).__name__, 'other')}"
            return await self.step(step, partial(real_ask, exchange, member, asks, is_late))

        async def answer(closer: Closer, asks: Any) -> Any:
            step = f"answer_{kinds.get(type(asks).__name__, 'other')}"
            return await self.step(step, partial(real_answer, closer, asks))

        async def live(shares: Shares, owner: str, layer: int) -> Any:
            found = await real_live(shares, owner, layer)
            return None if shares.book.number <= int(self.read(LATE_LIVE_SUMS) or 0) else found

        patch.object(Shares, "_live", live).start()
        patch.object(Exchange, "ask", ask).start()
        patch.object(Closer, "answer", answer).start()

    def _note_means(self) -> None:
        from layerfold.aggregator.masking import unmasking

        real_unmask = unmasking.unmask

        def unmask(round: Any, at: int, frame: Any, buckets: Any, cells: Any, policy: Any, *more: Any) -> Any:
            found = real_unmask(round, at, frame, buckets, cells, policy, *more)
            if found.mean is not None:
                credits = {maker: policy.credit(maker, at) for maker in round.terms.makers}
                self._note("means", Mean(round.digest.hex(), at, credits, found.mean.tobytes()))
            return found

        patch.object(unmasking, "unmask", unmask).start()

    def _note_greetings(self) -> None:
        from layerfold.aggregator.masking import drawing
        from layerfold.storage import transactions

        greeted = ContextVar[list[str]]("greeted")
        real_offers, real_terms = drawing.offers, transactions.terms

        def offers(seats: Any, greetings: Mapping[str, Any], *more: Any) -> Any:
            greeted.set(list(greetings))
            return real_offers(seats, greetings, *more)

        def terms(view: Any, name: str, *more: Any) -> Any:
            self._note("greeted", Greeted(name.rpartition(".")[2], greeted.get()))
            return real_terms(view, name, *more)

        patch.object(drawing, "offers", offers).start()
        patch.object(transactions, "terms", terms).start()

    def wrap_aggregator(self) -> None:
        import layerfold.aggregator.server as server
        from layerfold.aggregator.counting import backlog
        from layerfold.sim.chaos.planted import plant

        real_serve = server.serve
        self._wrap_peers()
        patch("layerfold.storage.client.spread.WHOLE_BYTES", _WHOLE_BYTES).start()
        if self.read(switches.LOGS) is not None:
            patch.multiple(
                backlog,
                is_worth_logging=lambda *_: random.random() < 0.9,
                is_worth_summing=lambda _, size: size < math.inf and random.random() < 0.5,
                LOG_OVER_SUMS=50,
            ).start()

        async def serve(settings: Any, cluster: Cluster) -> None:
            plant(cluster.ledger, self.read, self.take, self.mark)
            self._note_means()
            self._note_greetings()
            real_read, real_write, real_put = cluster.ledger.read, cluster.ledger.write, cluster.blobs.put

            async def write(transaction: Transaction) -> int | None:
                return await self.step(transaction.label, partial(real_write, transaction))

            async def read(*keys: str | Span, after: Transaction | None = None) -> Snapshot:
                call = partial(real_read, *keys, after=after)
                if after is None or after.label in ("beat", "read"):
                    return await call()
                return await self.step(after.label, call)

            async def put(blobs: Mapping[str, names.Bytes], storage: StorageMap) -> None:
                await self.step(_put_step(blobs), partial(real_put, blobs, storage))

            with (
                patch.multiple(cluster.ledger, read=read, write=write),
                patch.object(cluster.blobs, "put", put),
            ):
                await real_serve(settings, cluster)

        patch.object(server, "serve", serve).start()


def _put_step(blobs: Mapping[str, names.Bytes]) -> str:
    def kind_of(name: str) -> str:
        parsed = names.parse(name)
        is_replayed = isinstance(parsed, names.SumName) and parsed.sequence == names.REPLAY_SEQUENCE
        return "replay" if is_replayed else getattr(parsed, "kind", name.partition("-")[0])

    kinds = set(map(kind_of, blobs))
    steps = {"log": "put_log", "sum": "put_sums", "replay": "put_replay"}
    steps |= {"weights": "put_layer", "manifest": "put_manifest"}
    return next((step for kind, step in steps.items() if kind in kinds), "put_other")


def wrap(role: str, config: Path) -> None:
    board = switches.Switches(Path(os.environ[switches.VARIABLE]))
    wrapper = Wrapper(config.parent.name, board)
    if board.runs_next(wrapper.name):
        _UNTIL_THE_END.enter_context(next_release.running(partial(wrapper.read, switches.EARLY_FORMAT)))
    wrapper.wrap_clock()
    {"storage": wrapper.wrap_disk, "holder": wrapper.wrap_holder}.get(role, wrapper.wrap_aggregator)()
