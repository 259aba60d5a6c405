"""Fetches each maker's noise from its holder, and stores it as durably as an update.

That comes before any of the maker's phones is invited, so no receipt ever depends on one holder.
"""

import asyncio
import logging
import math

import msgspec
from msgspec import Struct

from layerfold.aggregator.closing.failures import Awaiting
from layerfold.aggregator.state.view import View
from layerfold.errors import LayerfoldError, Lost, Unavailable
from layerfold.holder.client import Holders
from layerfold.holder.messages import Certificate
from layerfold.masks.terms import Round
from layerfold.protocol import names, records
from layerfold.storage import garbage, transactions
from layerfold.storage.interfaces import Blobs, Ledger, under
from layerfold.support import logs
from layerfold.support.clock import now_s
from layerfold.support.sharing import spawn

logger = logging.getLogger(__name__)

_AGAIN_S, _STORING_S = 1.0, 10.0


class Stored(Struct, frozen=True):
    """The ledger's record of one maker's noise."""

    mark: bytes
    layers: dict[int, str]
    """The blobs of its codes. That of its envelope is listed like a commit's."""


class Noises:
    def __init__(self, number: int, holders: Holders, ledger: Ledger, blobs: Blobs) -> None:
        self._number, self._holders, self._ledger, self._blobs = number, holders, ledger, blobs
        self.stored: dict[str, Stored] = {}
        """By maker. None is added once the round is sealed, so every aggregator makes the same plan."""
        self._revision = 0
        self._fetching: dict[str, asyncio.Task[None]] = {}
        self._drawn_s: dict[str, float] = {}
        """By maker: when its holder was first asked to draw."""
        self.is_open = True

    @property
    def is_storing(self) -> bool:
        """A draw that misses the seal leaves the last one in the weights, and is taken back all the same."""
        return any(
            now_s() < at_s + _STORING_S for maker, at_s in self._drawn_s.items() if maker not in self.stored
        )

    async def catch_up(self, view: View) -> None:
        self.is_open = view.round.phase == "open"
        if view.has_terms and (revision := view.revision_of(records.DRAWN)) != self._revision:
            seen = await self._ledger.read(records.ROUND, under(records.NOISE))
            if garbage.published(seen) + 1 != self._number:
                raise Unavailable(f"round {self._number} was published while its noise was being read")
            self.stored, self._revision = seen.decoded_under(records.NOISE, Stored), revision

    def gather(self, view: View, round: Round) -> None:
        """For the leader, while the round is open. It waits for nothing."""
        for maker in round.terms.makers.keys() - self.stored.keys():
            if maker not in self._fetching or self._fetching[maker].done():
                self._fetching[maker] = spawn(self._try(view, round, maker))

    def end(self) -> None:
        for task in self._fetching.values():
            task.cancel()

    async def _try(self, view: View, round: Round, maker: str) -> None:
        try:
            await self._store(view, round, maker)
        except LayerfoldError as error:  # The link logs a holder's trouble, once.
            logs.event(logger, "noise_awaited", logging.DEBUG, maker=maker, why=str(error))
        except Exception:
            logger.exception("noise_failed")
        await asyncio.sleep(_AGAIN_S)

    async def _store(self, view: View, round: Round, maker: str) -> None:
        assert view.leader
        commit = names.SumName(self._number, view.leader, names.REPLAY_SEQUENCE)

        async def put(data: names.Bytes) -> str:
            await self._blobs.put({(name := names.log_file(commit, 0, data)): data}, view.storage)
            return name

        opened = (await self._ledger.read(key := records.OPENED + maker)).decoded(key, Certificate)
        try:
            await self._holders.require_awake(round, maker)
        except LayerfoldError:
            if maker in self._drawn_s:  # No close waits for the draw of a holder that has since gone.
                self._drawn_s[maker] = -math.inf
            raise
        if not self.is_open:
            return
        self._drawn_s.setdefault(maker, now_s())
        head, envelope = await self._holders.noise(round, maker, opened)
        layers = {
            index: await put(await self._holders.noise_codes(round, maker, head.mark, index))
            for index in round.noised_layers
        }
        blobs = [await put(msgspec.msgpack.encode([envelope])), *layers.values()]
        record = msgspec.json.encode(Stored(head.mark, layers))
        if await self._ledger.write(transactions.noise(view, view.leader, view.terms, maker, record, blobs)):
            self._holders.tell(round, envelope, to_all=True)  # while they still pin the key that signed it

    async def codes(self, maker: str, layer: int, is_ended: bool) -> names.Bytes | None:
        """None if they are lost, and an operator has ended the round."""
        try:
            return await self._blobs.get(self.stored[maker].layers[layer])
        except Lost:
            if is_ended:
                return None
            raise Awaiting(
                f"no disk has {maker}'s noise. `layerfold end-round` gives up its buckets"
            ) from None
