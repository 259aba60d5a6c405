"""Fetches each maker's noise from its holder or stand-ins, and stores it as durably as an update.

That comes before any of the maker's phones is invited, so no receipt ever depends on one holder.
"""

import asyncio
import logging
from collections import Counter

import msgspec
from msgspec import Struct

from layerfold.aggregator.closing.failures import Awaiting
from layerfold.aggregator.masking import cover
from layerfold.aggregator.masking.roster import name_of_draw
from layerfold.aggregator.state.view import View
from layerfold.errors import LayerfoldError, Lost, Unavailable
from layerfold.holder.client import Holders
from layerfold.holder.messages import Certificate
from layerfold.masks import arithmetic
from layerfold.masks.envelope import Drawer
from layerfold.masks.plan import Bucket
from layerfold.masks.terms import Round
from layerfold.protocol import names, records
from layerfold.storage import garbage, transactions
from layerfold.storage.interfaces import Blobs, Ledger, under
from layerfold.support import logs
from layerfold.support.sharing import spawn
from layerfold.support.tasks import each

logger = logging.getLogger(__name__)

_AGAIN_S = 1.0


class Stored(Struct, frozen=True):
    """The ledger's record of one draw of a maker's noise."""

    mark: bytes
    layers: dict[int, str]
    """The blobs of its codes. That of its envelope is listed like a commit's."""


class Noises:
    def __init__(
        self, number: int, applied: cover.Applied | None, holders: Holders, ledger: Ledger, blobs: Blobs
    ) -> None:
        self._number = number
        self._applied = applied
        """None if release 0.6.0 may have added noise, since it did not list what reached the weights."""
        self._holders, self._ledger, self._blobs = holders, ledger, blobs
        self.stored: dict[str, list[Stored]] = {}
        """By drawer and strand. None is added once the round is sealed, so all aggregators make one plan."""
        self._revision = 0
        self._fetching: dict[Drawer, asyncio.Task[None]] = {}
        self._failures = Counter[Drawer]()
        self.is_open = True

    async def catch_up(self, view: View) -> None:
        self.is_open = view.round.phase == "open"
        if view.has_terms and (revision := view.revision_of(records.DRAWN)) != self._revision:
            seen = await self._ledger.read(records.ROUND, under(records.NOISE))
            if garbage.published(seen) + 1 != self._number:
                raise Unavailable(f"round {self._number} was published while its noise was being read")
            by_name = seen.decoded_under(records.NOISE, Stored)
            stored = dict[str, list[Stored]]()
            for drawer in sorted(name for name in by_name if "/" not in Drawer.named(name).maker):
                own = stored[drawer] = []
                while one := by_name.get(name_of_draw(drawer, len(own))):
                    own.append(one)
            self.stored = stored
            self._revision = revision

    def gather(self, view: View, round: Round, maker: str, draws: int) -> None:
        """From the maker's own holder. For the leader, while the round is open. It waits for nothing."""
        self._fetch(view, round, Drawer(maker), draws, may_take_back=True)

    def gather_stand_ins(self, view: View, round: Round, maker: str, has_room: bool) -> None:
        """A draw that takes another back has twice the variance, for which the terms must have made room."""
        if cover.can_stand_in(round, answering := self._holders.last_greetings):
            for drawer in cover.to_ask(
                round, maker, self.stored, answering, self._applied or {}, self._failures
            ):
                self._fetch(view, round, drawer, 1, may_take_back=has_room)

    def _fetch(self, view: View, round: Round, drawer: Drawer, draws: int, may_take_back: bool) -> None:
        if drawer not in self._fetching or self._fetching[drawer].done():
            self._fetching[drawer] = spawn(self._try(view, round, drawer, draws, may_take_back))

    def end(self) -> None:
        for task in self._fetching.values():
            task.cancel()

    async def _try(self, view: View, round: Round, drawer: Drawer, draws: int, may_take_back: bool) -> None:
        try:
            marks = [one.mark for one in self.stored.get(drawer.name, ())]
            while len(marks) < draws and (
                mark := await self._store(view, round, drawer, marks, may_take_back)
            ):
                marks.append(mark)
        except LayerfoldError as error:  # The link logs a holder's trouble, once.
            self._failures[drawer] += 1
            logs.event(logger, "noise_awaited", logging.DEBUG, maker=drawer.name, why=str(error))
        except Exception:
            logger.exception("noise_failed")
        await asyncio.sleep(_AGAIN_S)

    def _hint(self, drawer: Drawer, strand: int, may_take_back: bool) -> dict[int, int] | None:
        if self._applied is None:
            return {} if drawer.stand_in else None
        return self._applied.get(drawer.name, {}).get(strand, {}) if may_take_back else {}

    async def _store(
        self, view: View, round: Round, drawer: Drawer, marks: list[bytes], may_take_back: bool
    ) -> bytes | None:
        """Stores the draw after those that have these marks, and returns its own."""
        assert view.leader
        commit = names.SumName(self._number, view.leader, names.REPLAY_SEQUENCE)

        async def put(data: names.Bytes) -> str:
            await self._blobs.put({(name := names.log_file(commit, 0, data)): data}, view.storage)
            return name

        opened = (await self._ledger.read(key := records.OPENED + drawer.name)).decoded(key, Certificate)
        await self._holders.require_awake(round, drawer)
        if not self.is_open:
            return None
        applied = self._hint(drawer, len(marks), may_take_back)
        head, envelope = await self._holders.noise(round, drawer, opened, len(marks), applied)
        if head.mark in marks:  # Every holder would refuse the plan, for all makers.
            raise Unavailable(f"{drawer.holder}'s holder gave one draw of noise twice")
        layers = {
            index: await put(await self._holders.noise_codes(round, drawer, head.mark, index))
            for index in round.noised_layers
        }
        blobs = [await put(msgspec.msgpack.encode([envelope])), *layers.values()]
        record = msgspec.json.encode(Stored(head.mark, layers))
        name = name_of_draw(drawer.name, len(marks))
        if not await self._ledger.write(
            transactions.noise(view, view.leader, view.terms, name, record, blobs)
        ):
            return None
        self._holders.tell(round, envelope, to_all=True)  # while they still pin the key that signed it
        return head.mark

    async def codes(self, bucket: Bucket, layer: int, bits: int, is_ended: bool) -> names.Bytes | None:
        """Of all its draws. None if it has a flaw, or if one is lost and an operator has ended the round."""
        if bucket.flaw:
            return None
        files = [self.stored[drawer.name][bucket.strand].layers[layer] for drawer in bucket.drawers]
        try:
            first, *others = await each(files, self._blobs.get)
        except Lost:
            if is_ended:
                return None
            raise Awaiting(
                f"no disk has {bucket.maker}'s noise. `layerfold end-round` gives up its buckets"
            ) from None
        total = bytearray(first) if others else first
        for other in others:
            arithmetic.fold(total, other, bits)
        return total
