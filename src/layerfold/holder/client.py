"""How aggregators call the holders. Some may be silent, and some may lie."""

import asyncio
import contextlib
import logging
import math
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Iterable, Mapping, Sequence
from typing import TypeVar

from layerfold.errors import LayerfoldError, Unavailable
from layerfold.holder import messages
from layerfold.holder.link import Fetch, Greeted, Link, Order, Transport, Unread, require_safe
from layerfold.holder.noise import NOTHING, pieces
from layerfold.masks import committee, sharing, witnesses
from layerfold.masks.envelope import MARK_BYTES, Drawer, Head
from layerfold.masks.opening import Shares, Shut
from layerfold.masks.plan import Plan, Roll
from layerfold.masks.terms import Round
from layerfold.protocol.masking import TERMS_FORMAT, Seat
from layerfold.protocol.names import Bytes
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.protocol.wording import shortened
from layerfold.support import logs, tls
from layerfold.support.clock import now_s
from layerfold.support.sharing import spawn

logger = logging.getLogger(__name__)
T = TypeVar("T")

_GREETING_S, _LONGEST_GREETING_S, _HEARING_S = 2.0, 9.0, 10.0
_GRACE_S, _PATIENCE_S = 0.25, 2.0
"""How long the rest are waited for once enough holders have answered: as a rule, and for a shut bucket."""
_SPARES_AFTER_S, _OLD_OFFER_S = 5.0, 60


class SecondPlan(LayerfoldError):
    """Holders have voted for another plan, so this one can never pass. Only new terms can go on."""


class Unseated(Unavailable):
    """Every holder that still has a seat has voted, and they are too few."""


class CatchingUp(Unavailable):
    """Enough holders are taking the envelopes that they lack, so a later try will have their shares."""


def listed(names: Iterable[str], troubles: Mapping[str, str]) -> str:
    """Those that are awaited. It must fit in a line of `status`, so only a few troubles are told."""
    if not (ordered := sorted(names)):
        return "No holder is awaited"
    told = (f"{name}: {troubles.get(name, 'no answer').partition(' [')[0]}" for name in ordered[:3])
    advice = "Have their makers bring them back: `layerfold holders list` shows each one"
    return f"Awaited are {', '.join(ordered)}. {'; '.join(told)}. {advice}"


async def _gather(
    calls: Mapping[str, Awaitable[T]], within_s: float, more_s: Callable[[dict[str, T]], float]
) -> tuple[dict[str, T], dict[str, Refusal]]:
    """Answers and refusals by holder. `more_s` says how long the rest are worth, given the answers so far."""
    tasks = {asyncio.ensure_future(call): name for name, call in calls.items()}
    loop, answers, refusals = asyncio.get_running_loop(), dict[str, T](), dict[str, Refusal]()
    pending, until_s = set(tasks), loop.time() + within_s
    try:
        while pending and (left_s := until_s - loop.time()) > 0:
            done, pending = await asyncio.wait(pending, timeout=left_s, return_when=asyncio.FIRST_COMPLETED)
            for task in done:
                try:
                    answers[tasks[task]] = task.result()
                except Refusal as refusal:
                    refusals[tasks[task]] = refusal
            until_s = min(until_s, loop.time() + more_s(answers))
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
    return answers, refusals


class Acquaintance:
    """What one server's models have heard of the holders."""

    def __init__(self) -> None:
        self.greeted: Greeted = {}
        self.offers: dict[str, committee.Offer] = {}
        self.greetings: dict[str, messages.Greeting] = {}


class Holders:
    def __init__(self, identity: tls.Identity | None, known: Acquaintance | None = None) -> None:
        """`identity` is the cluster's."""
        known = known or Acquaintance()
        self._transport = Transport(identity)
        self._links: dict[str, Link] = {}
        self._greeted = known.greeted
        self._telling: dict[str, asyncio.Task[None]] = {}
        self._finishing: list[asyncio.Task[None]] = []
        self._voiding: list[asyncio.Task[None]] = []
        self._of_the_round: Mapping[str, Seat] = {}
        self._removed: set[str] = set()
        self.pins: committee.Pins = {}
        self.closed: messages.Certificate | None = None
        """Of the last round under a budget. A holder needs it to take that round's noise back."""
        self.last_offers = known.offers
        """Of any model. One keeps the seat of a holder that is down."""
        self.last_greetings = known.greetings
        """For `status`: those of the holders that were ready when any model last greeted them."""
        self.troubled: dict[str, messages.Greeting] = {}
        """What the last call of `greetings` left out. Such a holder still runs, and has a release."""

    def seat(self, seats: Mapping[str, Seat], of_the_round: Mapping[str, Seat] | None = None) -> None:
        """A holder that has lost its seat is asked until the round that it has shares of is published."""
        known = self._of_the_round or of_the_round or {}
        self._of_the_round = {name: seats.get(name, seat) for name, seat in known.items()}
        self._removed, seats = known.keys() - seats.keys(), {**self._of_the_round, **seats}
        for name in self._links.keys() - seats.keys():
            for task in self._telling.pop(name), *self._links.pop(name).lingering:
                task.cancel()
        for name, seat in seats.items():
            if name not in self._links:
                self._links[name] = Link(name, seat.url, self._transport, self._greeted)
                self._telling[name] = spawn(self._links[name].keep_telling())
            self._links[name].url = seat.url
        self.pins = {name: seat.keys for name, seat in seats.items()}

    async def close(self) -> None:
        lingering = [task for link in self._links.values() for task in link.lingering]
        for task in (tasks := [*self._telling.values(), *self._finishing, *self._voiding, *lingering]):
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        await self._transport.close()

    @property
    def troubles(self) -> dict[str, str]:
        """For `status`: what went wrong in the last call to each holder."""
        return {name: link.trouble for name, link in self._links.items() if link.trouble}

    @property
    def silent(self) -> list[str]:
        """Those that were called a while ago, and have not been heard since."""
        return sorted(
            name for name, link in self._links.items() if link.unanswered_since_s <= now_s() - _GREETING_S
        )

    def _seated(self, round: Round) -> dict[str, Link]:
        return {name: link for name, link in self._links.items() if name in round.positions}

    def _waiting_for(self, names: set[str]) -> str:
        unseated = self._removed | (names - self._links.keys())
        return listed(
            names, self.troubles | dict.fromkeys(unseated, "no seat, see `layerfold holders add --help`")
        )

    def _worth_waiting_for(self) -> set[str]:
        """Not one that was silent already and has an offer to keep its seat with, if the rest are enough."""
        rest = self._links.keys() - (self.last_offers.keys() & self.silent)
        return rest if len(rest) >= committee.Thresholds.of(len(self._links)).votes else set(self._links)

    async def greetings(
        self,
        cluster: str,
        least_phones: int | None = None,
        is_hurried: bool = False,
        since_s: float = math.inf,
    ) -> dict[str, messages.Greeting]:
        """Of the holders that answer soon, with a sound offer, and serve this cluster.

        In a hurry, one that has been silent gets only a moment more than the others. Those that another
        model has asked for since `since_s` are not asked for again.
        """
        links = dict(self._links)
        slowest_s = max((link.greeting_s for link in links.values()), default=0.0)
        within_s = min(_LONGEST_GREETING_S, max(_GREETING_S, 2 * slowest_s))
        awaited = self._worth_waiting_for() if is_hurried else links.keys()
        found, _ = await _gather(
            {name: link.greet(since_s) for name, link in links.items()},
            within_s,
            lambda heard: _GRACE_S if awaited <= heard.keys() else within_s,
        )
        self.troubled = {}
        for name, greeting in list(found.items()):
            if is_sound := greeting.offer.holder == name and greeting.offer.is_sound(self.pins):
                self.last_offers[name] = greeting.offer
            if greeting.offer.holder != name:
                links[name].note(f"the holder at that address has the name {greeting.offer.holder}")
            elif not is_sound:
                links[name].note("its offer is not signed by a key that is listed for it")
            elif greeting.clusters and cluster not in greeting.clusters:
                links[name].note(f"its `clusters` do not have {cluster}")
            elif greeting.terms_format < TERMS_FORMAT:
                links[name].note("it runs an earlier release, and its maker must upgrade it")
            elif least_phones and greeting.least_phones > least_phones:
                links[name].note(f"it needs masks.least_phones to be {greeting.least_phones} at least")
            elif greeting.trouble:
                links[name].note(shortened(greeting.trouble[:1000], 300))
            else:
                continue
            del found[name]
            if greeting.offer.holder == name:
                self.troubled[name] = greeting
        self.last_greetings.clear()
        self.last_greetings.update(found)
        return found

    def tell(self, round: Round, envelope: Bytes, to_all: bool = False) -> None:
        """Once it is committed. It waits for nothing, and spares the close the work."""
        head = Head(round, envelope)
        for name in self._links.keys() & (round.positions if to_all else first_asked(round)):
            self._links[name].tell(round, head.mark, head.part(envelope, round.positions[name]))

    async def keep(
        self,
        round: Round,
        names: Iterable[str],
        enough: float = math.inf,
        held: Collection[str] = (),
        gives_way: bool = False,
    ) -> set[str]:
        """Asks those holders to keep the round's box key until it is finished. Returns those that will.

        The ones in `held` are also asked not to stop, and the others are let go.
        """

        def request(name: str) -> messages.Request:
            return messages.Request(
                terms_digest=round.digest, terms=round.data, is_held=name in held, gives_way=gives_way
            )

        links = self._seated(round)
        calls = {name: links[name].call("keep", request(name), type(None)) for name in names if name in links}
        kept, _ = await _gather(calls, _HEARING_S, lambda got: _GRACE_S if len(got) >= enough else _HEARING_S)
        return set(kept)

    async def ask_way(self, names: Collection[str]) -> None:
        """Those holders wait to stop, and new terms wait for them. So no stuck round may hold them."""
        request = messages.Request(terms_digest=bytes(32))
        calls = {
            name: self._links[name].call("way", request, type(None)) for name in self._links.keys() & names
        }
        await _gather(calls, _GREETING_S, lambda _: _GREETING_S)

    def flush(self) -> None:
        """When the round begins to close, and after each later commit."""
        for link in self._links.values():
            link.is_due.set()

    def _own(self, round: Round, drawer: Drawer) -> Link:
        if not (link := self._seated(round).get(drawer.holder)):
            raise Unseated(f"{drawer.holder} has no key holder")
        return link

    async def require_awake(self, round: Round, drawer: Drawer) -> None:
        """A frozen holder would draw for a request once it woke, and nobody would store that noise."""
        await self._own(round, drawer).greet()

    async def noise(
        self,
        round: Round,
        drawer: Drawer,
        opened: messages.Certificate | None,
        strand: int = 0,
        applied: dict[int, int] | None = None,
    ) -> tuple[Head, bytes]:
        """The envelope of a draw, checked as a phone's is. It tries once."""
        if self._voiding:
            await asyncio.wait(self._voiding)
        request = messages.Request(
            terms_digest=round.digest,
            terms=round.data,
            closed=self.closed,
            opened=opened,
            strand=strand,
            applied=applied,
            maker=drawer.maker,
        )
        sealed = await self._own(round, drawer).call("noise", request, bytes)
        try:
            head = Head(round, sealed)
            if (head.slots, head.envelope_bytes) != (round.noised_slots, len(sealed)):
                raise Refusal(Reason.BAD_LAYOUT, "it has other slots than the terms")
            head.require_from(drawer.maker, drawer.in_a_bucket, sealed, {}, self.pins)
        except Refusal as refusal:
            link = self._links.get(drawer.holder)
            why = f"its noise is of no use: {refusal}"
            raise link.failed(why) if link else refusal from None
        try:
            head.sender({}, {})
        except Refusal:  # It has restarted since its offer, so the terms alone do not vouch for it.
            sealed += await self._witnessed(round, drawer.holder, head, sealed)
        return head, sealed

    async def _witnessed(self, round: Round, holder: str, head: Head, sealed: bytes) -> bytes:
        """Holders go by their own pins, which may not be the seats', and may change before the close.

        As many must take it as for `usable_keys`. One that has lost its box key has no word to give.
        """
        needed, size = round.thresholds, witnesses.word_bytes(round)

        def words(heard: Mapping[str, messages.Heard]) -> dict[str, bytes]:
            return {name: word for name, one in heard.items() if len(word := one.words.get(0, b"")) == size}

        def suffice(heard: Mapping[str, messages.Heard]) -> bool:
            takers = sum(not one.refused for one in heard.values())
            return takers >= needed.votes and len(words(heard)) >= needed.shares

        calls = {
            name: link.hear(round, [head.part(sealed, round.positions[name])])
            for name, link in self._seated(round).items()
        }
        heard, _ = await _gather(calls, _HEARING_S, lambda got: _GRACE_S if suffice(got) else _HEARING_S)
        if not suffice(heard):
            raise Unavailable(f"too few key holders took {holder}'s noise")
        return witnesses.joined(round, words(heard))

    async def noise_codes(self, round: Round, drawer: Drawer, mark: bytes, layer: int) -> bytearray:
        codes, size_bytes = bytearray(), round.code_bytes(layer)
        for piece in pieces(round.terms.layers[layer].values):
            if len(codes) < size_bytes:
                request = messages.AskCodes(terms_digest=round.digest, mark=mark, layer=layer, piece=piece)
                codes += await self._own(round, drawer).call("codes", request, bytes)
        if len(codes) != size_bytes:
            raise Unavailable(
                f"{drawer.holder}'s noise has {len(codes)} bytes for layer {layer}, not {size_bytes}"
            )
        return codes

    async def certify(self, round: Round, plan: bytes, within_s: float = 10.0) -> list[committee.Vote]:
        """The votes that let the plan be opened. Safe to repeat, from any aggregator."""
        request = messages.AskVote(terms_digest=round.digest, terms=round.data, plan=plan)

        async def vote_of(link: Link) -> committee.Vote:
            vote = await link.ask(round, "vote", request, committee.Vote)
            if vote.holder != link.name or not vote.is_for(round.digest, plan, self.pins):
                raise link.failed("its vote is not signed by a key that is listed for it")
            return vote

        def suffice(votes: Mapping[str, committee.Vote]) -> bool:
            return round.thresholds.are_met(len(votes), sum(vote.is_unbroken for vote in votes.values()))

        # Spare votes are worth a moment: a holder may pin another key for some voter than we do.
        calls = {name: vote_of(link) for name, link in self._seated(round).items()}
        awaited = calls.keys() - self.silent

        def more_s(so_far: Mapping[str, committee.Vote]) -> float:
            return within_s if not suffice(so_far) else 0 if awaited <= so_far.keys() else _GRACE_S

        votes, refusals = await _gather(calls, within_s, more_s)
        if suffice(votes):
            return list(votes.values())
        restarted = [name for name, vote in votes.items() if not vote.is_unbroken]
        opposed = [name for name, refusal in refusals.items() if refusal.reason is Reason.CONFLICT]
        if opposed and len(round.positions) - len(opposed) - len(restarted) < round.thresholds.votes:
            raise SecondPlan(
                f"{', '.join(sorted(opposed))} voted for another plan of round {round.terms.round}"
            )
        missing = self._waiting_for(round.positions.keys() - votes)
        raise (Unseated if calls.keys() - self._removed <= votes.keys() else Unavailable)(
            f"all key holders must vote, or {round.thresholds.votes} that have not restarted in this round "
            f"({len(restarted)} restarted). {missing}"
        )

    async def shares(
        self,
        round: Round,
        plan: Plan,
        slot: int,
        votes: Sequence[committee.Vote],
        fetch: Fetch,
        shut: Shut | None = None,
        within_s: float = 30.0,
        order: Order = bytes,
        is_ended: bool = False,
    ) -> Shares:
        """From as few holders as will do. Given what opening then raised, from all, for those buckets.

        Safe to repeat. Holders keep the envelopes that they were sent, so each try gets further.
        """
        rolls, needed, links = plan.rolls(slot), round.thresholds, self._seated(round)
        wanted = [at for at, roll in enumerate(rolls) if not shut or roll.marks[:MARK_BYTES] in shut.marks]
        earlier = (
            shut.shares if shut else Shares({}, frozenset(one.mark for one in plan.buckets[slot] if one.flaw))
        )
        if not wanted:
            return earlier
        request = messages.Release(
            terms_digest=round.digest,
            digests=plan.digests,
            votes=list(votes),
            slot=slot,
            rolls=rolls,
            wanted=wanted,
        )
        first, keyless = set(links) if shut else first_asked(round) & links.keys(), set[str]()

        voters = first & {vote.holder for vote in votes}
        spares_at_s = now_s() + _SPARES_AFTER_S
        lacking, unread, answered = set[str](), set[str](), set[str]()

        def will_suffice() -> bool:
            taking = {name for name in lacking if links[name].is_taking_envelopes}
            return len((taking | answered) - keyless) >= needed.shares

        def are_spares_needed() -> bool:
            """Each must be sent the whole round, which would only slow those that are catching up."""
            is_short = len(voters - keyless - unread - self.troubles.keys()) < needed.shares
            return (is_short or now_s() >= spares_at_s) and not will_suffice()

        async def ask(name: str) -> messages.Released:
            while name not in first and not are_spares_needed():
                await asyncio.sleep(_GRACE_S)

            def fetch_lacking(marks: Sequence[bytes]) -> Awaitable[Iterable[Bytes]]:
                lacking.add(name)
                return fetch(marks)

            try:
                answer = await links[name].shares(round, request, fetch_lacking, order)
            except Refusal as refusal:
                lacking.discard(name)
                unread.update([name] if isinstance(refusal, Unread) else [])
                raise
            answered.add(name)
            keyless.update([] if answer.has_key else [name])
            return answer

        def more_s(answers: Mapping[str, messages.Released]) -> float:
            if len(answers.keys() - keyless) < needed.shares:
                return within_s
            if shut:
                return 0 if first <= answers.keys() else _PATIENCE_S
            return 0 if voters <= answers.keys() else _GRACE_S

        answers, refusals = await _gather({name: ask(name) for name in links}, within_s, more_s)
        keyed = len(answers.keys() - keyless)
        is_final = len(answers) == needed.holders
        is_final |= is_ended and links.keys() - self._removed <= answers.keys()
        if not is_final and keyed < needed.shares:
            if will_suffice():
                raise CatchingUp("the key holders are being sent the envelopes that they lack")
            if keyed + len((lacking - answered - self.troubles.keys()) | unread) < needed.shares:
                why = self._waiting_for(round.positions.keys() - answers - unread)
            elif unread:
                why = f"The envelopes that they lack cannot be read: {refusals[min(unread)].problem.message}"
            else:
                why = (
                    "Enough of them answer, and are being sent the envelopes that they lack, but none arrive"
                )
            raise Unavailable(f"fewer than {needed.shares} holders gave their shares. {why}")
        rows = _by_bucket(round, slot, [rolls[at] for at in wanted], answers)
        rows = {mark: earlier.rows.get(mark, {}) | own for mark, own in rows.items()}
        silent = needed.holders - len(answers)
        spoiled = Counter(at for answer in answers.values() for at in answer.spoiled)

        def may_yet_open(at: int, given: int, more: int) -> bool:
            """With so many more shares. A bucket that only its own phone has left short is not waited for."""
            return given + spoiled[at] < needed.shares <= given + more

        for at, own in enumerate(rows.values()) if (shut or is_final) and not is_ended else ():
            strict = sorted(name for name, answer in answers.items() if at in answer.too_small)
            if strict and may_yet_open(at, len(own), len(strict) + silent):
                raise Unavailable(
                    f"{', '.join(strict)} raised `least_phones` above a bucket of this round. Have them put "
                    "that back, or give up the smaller buckets with `layerfold end-round`"
                )

        def is_settled(at: int, given: int) -> bool:
            return is_final or (
                shut is not None and keyed >= needed.votes and not may_yet_open(at, given, silent)
            )

        settled = (mark for at, (mark, own) in enumerate(rows.items()) if is_settled(at, len(own)))
        return Shares(earlier.rows | rows, earlier.settled.union(settled))

    def void(self, round: Round) -> None:
        """Once a round that opened nothing is published: has the holders agree that it never will."""

        async def vote() -> None:
            try:
                votes = await self.certify(round, NOTHING, _GREETING_S)
                self.closed = messages.Certificate(round.digest, NOTHING, votes)
                self._finishing.append(spawn(self.finish(round)))
            except (SecondPlan, Unavailable) as error:
                logs.event(logger, "noise_left", logging.WARNING, round=round.terms.round, why=str(error))

        self._voiding = [*(task for task in self._voiding if not task.done()), spawn(vote())]

    def leave(self, round: Round, tells_them: bool) -> None:
        """Once it is published. It waits for nothing."""
        self._of_the_round = {}
        for link in self._links.values():
            link.forget(round)
        if tells_them:
            self._finishing = [spawn(self.finish(round))]

    async def finish(self, round: Round) -> None:
        """Once it is published, so that holders free its memory. They also do that by themselves, later."""
        request, links = messages.Request(terms_digest=round.digest, closed=self.closed), self._seated(round)
        self.leave(round, tells_them=False)
        calls = {name: link.call("finish", request, type(None)) for name, link in links.items()}
        await _gather(calls, _GREETING_S, lambda _: _GREETING_S)


def first_asked(round: Round) -> set[str]:
    """As many as it takes, and one for each holder that may be down. Each pays for two signatures a phone,
    so the others hear only what they must. A close that had to send them a large round would take minutes.

    The terms choose them, so all aggregators agree. An old offer is that of a holder that was down.
    """
    holders, turn = round.terms.holders, int.from_bytes(round.digest[:4], "little")
    places = sorted(
        range(len(holders)),
        key=lambda at: (holders[at].date_s < round.date_s - _OLD_OFFER_S, (at + turn) % len(holders)),
    )
    spares = max(1, round.thresholds.holders - round.thresholds.votes)
    return {holders[at].holder for at in places[: round.thresholds.shares + spares]}


def _by_bucket(
    round: Round, slot: int, rolls: Sequence[Roll], answers: Mapping[str, messages.Released]
) -> dict[bytes, dict[int, bytes]]:
    rows: dict[bytes, dict[int, bytes]] = {roll.marks[:MARK_BYTES]: {} for roll in rolls}
    size_bytes = sharing.WORD_BYTES * round.share_words(slot) + round.commitment_bytes(slot)
    for name, answer in answers.items():
        for own, share in zip(rows.values(), answer.shares, strict=False):
            if share and len(share) == size_bytes:
                own[round.positions[name]] = share
    return rows


@contextlib.asynccontextmanager
async def connect(seats: Mapping[str, Seat], identity: tls.Identity | None) -> AsyncIterator[Holders]:
    for name, seat in seats.items():
        require_safe(name, seat.url, identity)
    holders = Holders(identity)
    holders.seat(seats)
    try:
        yield holders
    finally:
        await holders.close()
