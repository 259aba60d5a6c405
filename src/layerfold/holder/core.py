"""What a holder answers. The disk, the shares and the noise each have a thread, so none waits."""

import asyncio
import logging
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple, TypeVar
from weakref import WeakValueDictionary

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from layerfold.errors import LayerfoldError
from layerfold.holder import messages, metrics
from layerfold.holder.disk import BoxKey, Disk
from layerfold.holder.holds import Holds
from layerfold.holder.noise import Draws
from layerfold.holder.notebook import UNUSED_S, Notebook
from layerfold.holder.settings import HolderSettings
from layerfold.holder.shelf import Checked, Shelf, Shelves, require_apart
from layerfold.holder.voter import Voter
from layerfold.masks import committee, plan, vouchers
from layerfold.masks.terms import Round
from layerfold.protocol import records, tokens
from layerfold.protocol.masking import MOST_STRANDS, TERMS_FORMAT
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.support import logs, release
from layerfold.support.threads import Pool
from layerfold.trust import keys

logger = logging.getLogger(__name__)
T = TypeVar("T")

_LEAST_KEY_LIFE_S = 3600
"""By the monotonic clock, so that a date which jumps to and fro cannot push the keys in use out."""
_LARGEST_INTEGER = 2**63 - 1
"""That SQLite stores. The terms put no bound on a round's number."""


class Trust(NamedTuple):
    settings: HolderSettings
    identities: list[Ed25519PrivateKey]
    makers: vouchers.MakerKeys

    @classmethod
    def load(cls, settings: HolderSettings, folder: Path) -> "Trust":
        settings = settings.with_pins_in_hex(folder)
        identities = [keys.load_key(folder / Path(path).expanduser()) for path in settings.identity_keys]
        if not set(map(tokens.public_hex, identities)) & set(settings.holders.get(settings.name, ())):
            raise LayerfoldError(
                f"holders.{settings.name} must list this holder's key, {tokens.public_hex(identities[-1])}"
            )
        return cls(settings, identities, settings.maker_keys())

    @property
    def publics(self) -> str:
        return " ".join(sorted(map(tokens.public_hex, self.identities)))


def _public_hex(key: BoxKey) -> str:
    return key.private.public_key().public_bytes_raw().hex()


class Holder:
    def __init__(self, trust: Trust) -> None:
        self.trust, self._name = trust, trust.settings.name
        self._disk = Disk(Path(trust.settings.data_dir), self._name)
        self._voter = Voter(self._disk)
        self._notebook = Notebook(Path(trust.settings.data_dir))
        self._shelves = Shelves(trust.settings.memory_mb << 20, self._notebook.drop)
        self._disk_thread, self._shares_thread = Pool(1, "disk"), Pool(1, "shares")
        self._draws, self._noise_thread = Draws(self._name), Pool(1, "noise")
        self._queues = WeakValueDictionary[bytes, asyncio.Lock]()
        self._published: set[bytes] = set()
        """The terms of rounds that a later one has followed, until the next sweep."""
        self.holds = Holds()
        self.is_stopping = False
        self._key_made_s = -float("inf")
        self._keys = self._disk.keys()
        self._tend()
        metrics.shares_bytes.set_function(lambda: self._shelves.size_bytes)

    def close(self) -> None:
        for thread in self._noise_thread, self._shares_thread, self._disk_thread:
            thread.shutdown(cancel_futures=True)
        self._disk.close()

    async def tend(self) -> None:
        """Shows that the disk takes a synced write, and changes the box key when that is due."""
        await _on(self._disk_thread, self._tend)

    def _tend(self) -> None:
        settings, date_s = self.trust.settings, time.time()
        label = self.trust.publics
        is_due = not self._keys or self._keys[-1].label != label
        if not is_due and abs(date_s - self._keys[-1].made_s) >= settings.key_life_s:
            is_due = time.monotonic() - self._key_made_s >= min(settings.key_life_s, _LEAST_KEY_LIFE_S)
        if not is_due:
            return self._disk.probe()
        self._disk.add_key(date_s, label, settings.kept_keys, settings.open_round_keys)
        self._keys, self._key_made_s = self._disk.keys(), time.monotonic()
        logs.event(logger, "box_key_changed", box_key=_public_hex(self._keys[-1]))

    def greet(self) -> messages.Greeting:
        settings, identities, makers = self.trust
        offer = committee.Offer(self._name, _public_hex(self._keys[-1]), self._voter.life, int(time.time()))
        pinned = {maker: tuple(own) for maker, own in makers.items()}
        return messages.Greeting(
            offer.signed(identities),
            settings.clusters,
            pinned,
            settings.least_phones,
            TERMS_FORMAT,
            tuple(map(_public_hex, self._keys)),
            most_strands=MOST_STRANDS,
            knows_stand_ins=True,
            is_stopping=self.is_stopping,
            release=release.own(),
            newest_format=records.LEDGER_FORMAT,
        )

    def _accept(self, round: Round) -> None:
        terms, settings = round.terms, self.trust.settings
        if settings.clusters and terms.cluster not in settings.clusters:
            raise Refusal(Reason.FORBIDDEN, f"this holder's `clusters` do not have {terms.cluster}")
        if self._name not in round.positions:
            raise Refusal(Reason.FORBIDDEN, f"the terms give {self._name} no seat")

    def _read(self, request: messages.Request) -> Round:
        if not request.terms:
            raise Refusal(Reason.NOT_FOUND, "send the terms too")
        try:
            round = Round(request.terms)
        except LayerfoldError as error:
            raise Refusal(Reason.BAD_REQUEST, str(error)) from None
        if round.digest != request.terms_digest:
            raise Refusal(Reason.BAD_REQUEST, "the terms do not have that hash")
        self._accept(round)
        return round

    def _shelf(self, request: messages.Request) -> Shelf:
        if shelf := self._shelves.get(request.terms_digest):
            self._accept(shelf.round)
            return shelf
        key = self._key_for(round := self._read(request))
        self._shelves.add(shelf := Shelf(round, round.positions[self._name], key.private if key else None))
        for page in self._notebook.pages(round.digest, shelf.seal) if shelf.seal else ():
            self._shelves.make_room(shelf, len(page))
            shelf.restore(page)
        return shelf

    def _key_for(self, round: Round) -> BoxKey | None:
        offered = round.terms.holders[round.positions[self._name]].box_key
        return next((key for key in self._keys if _public_hex(key) == offered), None)

    async def keep(self, request: messages.Request) -> None:
        """The round may give receipts from now on, so its box key must last until it is finished."""

        def work() -> tuple[Round, list[bytes]]:
            round = self._read(request)
            number = min(round.terms.round, _LARGEST_INTEGER)
            if key := self._key_for(round):
                self._disk.note_open(repr(round.model), number, round.digest, key.number)
            return round, self._disk.earlier(repr(round.model), number)

        round, published = await _on(self._disk_thread, work)
        self.holds.note(round, request.is_held, request.gives_way)
        self._published.update(published)

    async def sweep(self) -> None:
        """Drops the shares of rounds whose `finish` never came."""
        published, self._published = self._published, set()

        def work() -> None:
            for terms in published.union(self._shelves.unused(UNUSED_S)):
                self._shelves.drop(terms)
            self._notebook.drop_unused(self._shelves.terms)

        await _on(self._shares_thread, work)

    async def way(self, _: messages.Request) -> None:
        self.holds.make_way()

    async def _in_turn(self, request: messages.Request, work: Callable[[], T]) -> T:
        """Rounds take turns at the shares' thread, so a small close does not queue behind a large one."""
        async with self._queues.setdefault(request.terms_digest, asyncio.Lock()):
            return await _on(self._shares_thread, work)

    async def hear(self, request: messages.Hear) -> messages.Heard:
        def work() -> messages.Heard:
            shelf, trust, refused, words = self._shelf(request), self.trust, {}, {}
            self._shelves.make_room(shelf, sum(map(len, request.parts)))
            page = list[Checked]()
            for place, part in enumerate(request.parts):
                try:
                    if word := shelf.hear(part, trust.makers, trust.settings.holders, page):
                        words[place] = word
                except Refusal as refusal:
                    refused[place] = refusal.problem.message
            if page and shelf.seal:
                self._notebook.append(shelf.round.digest, shelf.seal, msgspec.msgpack.encode(page))
            metrics.envelopes.labels("taken").inc(len(request.parts) - len(refused))
            metrics.envelopes.labels("refused").inc(len(refused))
            return messages.Heard(refused, words)

        return await self._in_turn(request, work)

    async def noise(self, request: messages.Request) -> bytes:
        """Its envelope. Under terms that no phone would accept it may be read, and the proof allows that."""

        def work() -> bytes:
            self._close_draw(request)
            round = self._read(request)
            signers = [self._voter.key, *self.trust.identities]
            try:
                draw = self._draws.of(round, signers, request.strand, request.applied, request.maker)
                return draw.envelope
            except ValueError:
                raise Refusal(Reason.BAD_REQUEST, "nothing can be sealed to one of the offers") from None

        return await _on(self._noise_thread, work)

    def _close_draw(self, request: messages.Request) -> None:
        for closed in filter(None, (request.opened, request.closed)):
            self._draws.close(closed, self.trust.settings.holders)

    async def codes(self, request: messages.AskCodes) -> bytes:
        def work() -> bytes:
            return self._draws.named(request.terms_digest, request.mark).codes(request.layer, request.piece)

        return await _on(self._noise_thread, work)

    def _commit(self, round: Round, digest: bytes) -> bool:
        try:
            return self._voter.commit(
                round.digest, digest, round.terms.holders[round.positions[self._name]].life
            )
        except Refusal:
            terms = round.terms
            metrics.second_plans.inc()
            fields = {"cluster": terms.cluster, "model": terms.model, "round": terms.round}
            logs.event(
                logger, "second_plan", logging.ERROR, terms=round.digest.hex(), plan=digest.hex(), **fields
            )
            raise

    async def vote(self, request: messages.AskVote) -> committee.Vote:
        """A vote says only that there will be no other plan. Buckets are judged as they are released."""

        def work() -> committee.Vote:
            round = self._read(request)
            vote = committee.Vote(self._name, self._commit(round, request.plan))
            metrics.votes.labels("unbroken" if vote.is_unbroken else "restarted").inc()
            return vote.signed(round.digest, request.plan, self.trust.identities)

        return await _on(self._disk_thread, work)

    async def release(self, request: messages.Release) -> messages.Released:
        digest = plan.digest_of_slots(request.digests)

        def check() -> Shelf:
            shelf = self._shelf(request)
            round, pins = shelf.round, self.trust.settings.holders
            if not committee.is_certified(round.terms.holders, round.digest, digest, request.votes, pins):
                raise Refusal(
                    Reason.FORBIDDEN, "too few of the holders that this one pins voted for the plan"
                )
            if not round.has_slot(request.slot):
                raise Refusal(Reason.BAD_REQUEST, f"the terms have no slot {request.slot}")
            if request.digests.get(request.slot) != plan.digest_of_rolls(request.slot, request.rolls):
                raise Refusal(Reason.FORBIDDEN, "these are not the buckets of the plan that was voted for")
            require_apart(request.rolls)
            if request.wanted != sorted(set(request.wanted).intersection(range(len(request.rolls)))):
                raise Refusal(Reason.BAD_REQUEST, "`wanted` must be rising places among the buckets")
            return shelf

        shelf = await self._in_turn(request, check)
        await _on(self._disk_thread, lambda: self._commit(shelf.round, digest))
        rolls, trust = [request.rolls[at] for at in request.wanted], self.trust
        answer = await self._in_turn(
            request, lambda: shelf.release(request.slot, rolls, trust.makers, trust.settings.least_phones)
        )
        given = sum(share is not None for share in answer.shares)
        metrics.buckets.labels("released").inc(given)
        metrics.buckets.labels("withheld").inc(len(rolls) - given)
        return answer

    async def finish(self, request: messages.Request) -> None:
        await self._in_turn(request, lambda: self._shelves.drop(request.terms_digest))
        await _on(self._disk_thread, lambda: self._disk.note_finished(request.terms_digest))
        if request.closed:
            await _on(self._noise_thread, lambda: self._close_draw(request))
        self.holds.release(request.terms_digest)


async def _on(thread: Pool, work: Callable[[], T]) -> T:
    return await asyncio.wrap_future(thread.submit(work))
