"""Fetches each maker's noise from its holder, and stores it as durably as an update.

That comes before any of the maker's phones is invited, so no receipt ever depends on one holder.
"""

import asyncio
import copy
import logging
from collections.abc import Iterable, Mapping

import msgspec
from msgspec import Struct

from layerfold.aggregator.closing.failures import Awaiting
from layerfold.aggregator.masking.roster import name_of_draw
from layerfold.aggregator.state.view import View
from layerfold.errors import LayerfoldError, Lost, Unavailable
from layerfold.holder.client import Holders
from layerfold.holder.messages import Certificate
from layerfold.masks.plan import Bucket
from layerfold.masks.terms import Round
from layerfold.protocol import names, records
from layerfold.protocol.masking import Opening
from layerfold.storage import garbage, transactions
from layerfold.storage.interfaces import Blobs, Ledger, under
from layerfold.support import logs
from layerfold.support.sharing import spawn

logger = logging.getLogger(__name__)

_AGAIN_S = 1.0

Applied = dict[str, dict[int, dict[int, int]]]
"""By maker, strand and layer: the last round whose draw reached the weights."""


def applied_after(
    before: Applied, makers: Iterable[str], number: int, stepped: Mapping[int, Opening]
) -> Applied:
    """`stepped` has the layers that the round moved. A holder takes back only the draws named here."""
    found: Applied = {maker: {} for maker in makers} | copy.deepcopy(before)
    for layer, opening in sorted(stepped.items()):
        for maker, strands in opening.strands.items():
            for strand in strands:
                found.setdefault(maker, {}).setdefault(strand, {})[layer] = number
    return found


class Stored(Struct, frozen=True):
    """The ledger's record of one draw of a maker's noise."""

    mark: bytes
    layers: dict[int, str]
    """The blobs of its codes. That of its envelope is listed like a commit's."""


class Noises:
    def __init__(self, number: int, applied: Applied, holders: Holders, ledger: Ledger, blobs: Blobs) -> None:
        self._number = number
        self._applied = applied
        """Empty if no round under this release has had the holders' noise."""
        self._holders, self._ledger, self._blobs = holders, ledger, blobs
        self.stored: dict[str, list[Stored]] = {}
        """By maker and strand. None is added once the round is sealed, so all aggregators make one plan."""
        self._revision = 0
        self._fetching: dict[str, asyncio.Task[None]] = {}
        self.is_open = True

    def lacks(self, maker: str, draws: Mapping[str, int]) -> bool:
        """`draws` has the number that is due, of each maker that owes more than one."""
        return len(self.stored.get(maker, ())) < draws.get(maker, 1)

    async def catch_up(self, view: View) -> None:
        self.is_open = view.round.phase == "open"
        if view.has_terms and (revision := view.revision_of(records.DRAWN)) != self._revision:
            seen = await self._ledger.read(records.ROUND, under(records.NOISE))
            if garbage.published(seen) + 1 != self._number:
                raise Unavailable(f"round {self._number} was published while its noise was being read")
            by_name, stored = seen.decoded_under(records.NOISE, Stored), dict[str, list[Stored]]()
            for maker in sorted({name.partition("/")[0] for name in by_name}):
                own = stored[maker] = []
                while one := by_name.get(name_of_draw(maker, len(own))):
                    own.append(one)
            self.stored = stored
            self._revision = revision

    def gather(self, view: View, round: Round, draws: Mapping[str, int]) -> None:
        """For the leader, while the round is open. It waits for nothing."""
        for maker in round.terms.makers:
            if self.lacks(maker, draws) and (maker not in self._fetching or self._fetching[maker].done()):
                self._fetching[maker] = spawn(self._try(view, round, maker, draws.get(maker, 1)))

    def end(self) -> None:
        for task in self._fetching.values():
            task.cancel()

    async def _try(self, view: View, round: Round, maker: str, draws: int) -> None:
        try:
            marks = [one.mark for one in self.stored.get(maker, ())]
            while len(marks) < draws and (mark := await self._store(view, round, maker, marks)):
                marks.append(mark)
        except LayerfoldError as error:  # The link logs a holder's trouble, once.
            logs.event(logger, "noise_awaited", logging.DEBUG, maker=maker, why=str(error))
        except Exception:
            logger.exception("noise_failed")
        await asyncio.sleep(_AGAIN_S)

    async def _store(self, view: View, round: Round, maker: str, marks: list[bytes]) -> bytes | None:
        """Stores the draw after those that have these marks, and returns its own."""
        assert view.leader
        commit = names.SumName(self._number, view.leader, names.REPLAY_SEQUENCE)

        async def put(data: names.Bytes) -> str:
            await self._blobs.put({(name := names.log_file(commit, 0, data)): data}, view.storage)
            return name

        opened = (await self._ledger.read(key := records.OPENED + maker)).decoded(key, Certificate)
        await self._holders.require_awake(round, maker)
        if not self.is_open:
            return None
        applied = self._applied.get(maker, {}).get(len(marks), {}) if self._applied else None
        head, envelope = await self._holders.noise(round, maker, opened, len(marks), applied)
        if head.mark in marks:  # Every holder would refuse the plan, for all makers.
            raise Unavailable(f"{maker}'s holder gave one draw of noise twice")
        layers = {
            index: await put(await self._holders.noise_codes(round, maker, head.mark, index))
            for index in round.noised_layers
        }
        blobs = [await put(msgspec.msgpack.encode([envelope])), *layers.values()]
        record = msgspec.json.encode(Stored(head.mark, layers))
        name = name_of_draw(maker, len(marks))
        if not await self._ledger.write(
            transactions.noise(view, view.leader, view.terms, name, record, blobs)
        ):
            return None
        self._holders.tell(round, envelope, to_all=True)  # while they still pin the key that signed it
        return head.mark

    async def codes(self, bucket: Bucket, layer: int, is_ended: bool) -> names.Bytes | None:
        """Of its draw. None if it has a flaw, or if they are lost and an operator has ended the round."""
        if bucket.flaw:
            return None
        try:
            return await self._blobs.get(self.stored[bucket.maker][bucket.strand].layers[layer])
        except Lost:
            if is_ended:
                return None
            raise Awaiting(
                f"no disk has {bucket.maker}'s noise. `layerfold end-round` gives up its buckets"
            ) from None
