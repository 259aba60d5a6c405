"""Who is invited, and when each phone should come back. Turning one away writes nothing and reads nothing.

Once a window, this server works out its share of the invitations that the round wants (`quota`), holds that
to what it can carry (`capacity`), and draws lots for those places (`draw`). Nothing here reads a clock.
"""

import itertools
import math
from collections.abc import Callable
from typing import NamedTuple

from layerfold.aggregator.admission import capacity, lots, quota, rests
from layerfold.aggregator.admission.census import Census
from layerfold.aggregator.admission.draw import Draw
from layerfold.aggregator.admission.invitations import Invitations
from layerfold.aggregator.admission.invitees import Invitees
from layerfold.aggregator.admission.recall import Recall
from layerfold.aggregator.load import Load
from layerfold.aggregator.state.book import Book
from layerfold.aggregator.state.view import View
from layerfold.protocol.messages import ComeBackReason, Profile
from layerfold.protocol.records import Beat, Limit
from layerfold.protocol.tickets import phone_key

_SMOOTHING = 0.1
_WINDOWS_A_LIMIT_SHOWS = 1.5
_RARE_QUORUMS, _PLACES_IN_QUORUMS, _LARGE_IN_QUORUMS = 6, 5, 30


class Applicant(NamedTuple):
    maker: str
    phone: str
    """With its maker, as in the book."""
    reach: int
    luck: lots.Luck
    mark: lots.Mark
    is_proven: bool
    """Its token is genuine. Until that is known, nothing in its past may change its answer."""

    @classmethod
    def of(
        cls, view: View, maker: str, subject: str, profile: Profile, is_proven: bool = False
    ) -> "Applicant":
        key, phone = view.secrets.ticket_key, phone_key(maker, subject)
        luck = lots.luck(key, view.round.number, phone)
        return cls(maker, phone, profile.reach, luck, lots.mark(key, phone), is_proven)


def rare_reach(book: Book) -> int:
    """The highest layer that too few of a large round's phones could reach, or -1."""
    quorum = book.settings.quorum
    if len(book.receipts) < _LARGE_IN_QUORUMS * quorum:
        return -1
    return sorted(receipt.profile.reach for receipt in book.receipts.values())[_RARE_QUORUMS * quorum - 1] - 1


class _Round:
    def __init__(self, book: Book, process: str, window_s: float, rare: int, now_s: float) -> None:
        self.book, self.seen_s, self.followed = book, now_s, 0
        self.invitations = Invitations(book.number, process)
        self.quota = quota.Quota(book, self.invitations, window_s)
        self.invitees = Invitees(now_s)
        self.rare_reach, self.rare_invited = rare, 0
        """Phones that reach this far down skip the lottery, until there are enough of them."""


class Admission:
    def __init__(self, process: str, window_s: float, load: Load) -> None:
        """A window is long enough for the others' counts to arrive."""
        self.process, self._window_s, self._load = process, window_s, load
        self._capacity, self._census, self._draw = capacity.Capacity(), Census(process), Draw()
        self._rests = rests.Rests()
        self._recall = Recall()
        self._round: _Round | None = None
        self._limit: Limit | None = None
        self._queueing: Limit | None = None
        self._limited_s = -math.inf
        self._left_by_maker: dict[str, int] = {}
        self._rare_places, self._odd_place = 0, 0.0
        self._window_began_s = self._measured_s = -math.inf
        self._last_round_s = math.inf
        self._arrivals, self._arriving_per_s, self._unfilled = 0, 0.0, 0.0

    def arrived(self) -> None:
        self._arrivals += 1

    def refusal(self, view: View, book: Book, applicant: Applicant, now_s: float) -> ComeBackReason | None:
        """None if this phone may be invited."""
        current = self._follow(view, book, now_s)
        if view.config.paused or book.is_spent:
            return "paused"
        if view.round.phase != "open" or book.number < current.book.number:
            return "round_closing"
        if applicant.is_proven and applicant.phone in current.invitees.out:
            return None
        if self._left_by_maker.get(applicant.maker, 1) <= 0:
            return "maker_full"
        if current.quota.is_due and applicant.reach > max(book.shortfalls(), default=-1):
            return "not_sampled"
        if applicant.reach <= current.rare_reach and current.rare_invited < self._rare_places:
            return None
        if self._rest_left_s(applicant, now_s) or not self._draw.contends(applicant.luck.lot):
            return "not_sampled"
        return None

    def spot_checks(self, view: View, token: str) -> bool:
        """Whether a forged token is called bad. It is as likely as a place, and the name has no say in it."""
        return self._draw.left > 0 and self._draw.would_win(lots.luck(view.secrets.ticket_key, 0, token).lot)

    @property
    def invited_here(self) -> int:
        return self._round.invitations.own if self._round else 0

    def invite(self, view: View, book: Book, applicant: Applicant, now_s: float) -> None:
        """A phone that asks again, perhaps having lost the answer, uses no second place."""
        current = self._follow(view, book, now_s)
        if applicant.phone not in current.invitees.out:
            current.invitees.add(applicant.phone, book.settings.return_rate, now_s)
            current.invitations.add(applicant.maker, now_s)
            current.rare_invited += applicant.reach <= current.rare_reach
            self._draw.left -= 1
            if applicant.maker in self._left_by_maker:
                self._left_by_maker[applicant.maker] -= 1

    def send_away_s(
        self, view: View, book: Book, applicant: Applicant, is_genuine: Callable[[], bool], now_s: float
    ) -> float:
        """When this phone should check in next, whether or not it was invited just now."""
        current, recall = self._follow(view, book, now_s), self._recall
        is_rare = applicant.reach <= current.rare_reach
        soon = is_rare or recall.is_recalled(applicant.luck)
        wait_s = recall.wait_s(applicant.maker, applicant.luck, soon)
        rest_s = self._rest_left_s(applicant, now_s)
        if applicant.is_proven and applicant.phone in current.invitees.out and not recall.is_scarce:
            rest_s = recall.rest_s
        if rest_s and not is_rare:
            return rest_s + recall.wait_s(applicant.maker, applicant.luck, soon=False)
        self._census.sent_away(
            applicant.maker, applicant.phone, applicant.mark.rank, now_s + wait_s, is_genuine
        )
        return wait_s

    def rounds_s(self, rounds: int) -> float:
        """About how long so many rounds take."""
        return rounds * self._recall.round_s

    def beat(self, view: View, book: Book, now_s: float) -> Beat:
        """This server's part of a beat."""
        current = self._follow(view, book, now_s)
        return Beat(
            round=current.book.number,
            process=self.process,
            invited=current.invitations.to_tell(),
            away=dict(+self._census.own),
            check_ins_per_s=round(self._arriving_per_s, 1),
            limit=self._limit,
            trip_s=round(current.invitees.trip_s or 0.0, 1),
        )

    def invited(self, view: View, book: Book, now_s: float) -> int:
        """By the whole cluster, in this round."""
        invitations = self._follow(view, book, now_s).invitations
        invitations.hear(view.beats.values(), now_s)
        return invitations.total()

    def invited_of(self, maker: str, view: View, book: Book, now_s: float) -> int:
        return self._follow(view, book, now_s).invitations.by_maker[maker]

    def _rest_left_s(self, applicant: Applicant, now_s: float) -> float:
        may_rest = applicant.is_proven and not self._recall.is_scarce
        return self._rests.rest_left_s(applicant.mark, now_s) if may_rest else 0.0

    def _follow(self, view: View, book: Book, now_s: float) -> _Round:
        last = self._round
        if last is None or book.number > last.book.number:
            if last:
                self._take_receipts(view, last, now_s)
                self._capacity.end_round(last.book.settings, last.invitees)
                self._last_round_s = now_s - last.seen_s
            self._round = _Round(
                book, self.process, self._window_s, rare_reach(last.book) if last else -1, now_s
            )
        assert self._round
        # A server whose queues have just emptied would stand idle for the rest of the window.
        was_queueing, self._queueing = self._queueing, self._what_queues()
        is_relieved = was_queueing and not self._queueing and not self._draw.places
        if self._round is not last or is_relieved or now_s >= self._window_began_s + self._window_s:
            self._take_receipts(view, self._round, now_s)
            self._plan_recall(view, self._round, now_s)
            self._plan_places(view, self._round, now_s)
            self._window_began_s = now_s
        return self._round

    def _take_receipts(self, view: View, current: _Round, now_s: float) -> None:
        book, invitees, rest_s = current.book, current.invitees, self._recall.rest_s
        new = list(itertools.islice(reversed(book.receipts), max(0, len(book.receipts) - current.followed)))
        current.followed = len(book.receipts)
        if rest_s:
            for phone in new:
                self._rests.taken(lots.mark(view.secrets.ticket_key, phone), now_s + rest_s)
        returned = invitees.take(new, book.settings, now_s)
        self._capacity.observe(book.settings, max(1, len(view.members)), invitees, returned, now_s)

    def _plan_recall(self, view: View, current: _Round, now_s: float) -> None:
        if (window_s := now_s - self._measured_s) >= self._window_s:
            self._arriving_per_s += _SMOOTHING * (self._arrivals / window_s - self._arriving_per_s)
            self._arrivals, self._measured_s = 0, now_s
            unfilled = max(0, self._draw.left) / max(1, self._draw.places)
            self._unfilled += _SMOOTHING * (unfilled - self._unfilled)
        self._census.hear(view.beats.values(), self._recall.usual_s, now_s)
        others = [beat.check_ins_per_s for beat in view.beats.values() if beat.process != self.process]
        # Check-ins that leave the places empty are of no use, however many they are.
        arriving_per_s = 0.0 if self._unfilled > 0.9 else self._arriving_per_s + sum(others)
        self._recall = Recall.plan(
            current.book.settings, self._census.whole, arriving_per_s, self._last_round_s, self._window_s
        )

    def _plan_places(self, view: View, current: _Round, now_s: float) -> None:
        settings, servers = current.book.settings, max(1, len(view.members))
        current.invitations.hear(view.beats.values(), now_s)
        current.quota.reckon(current.invitees.usual_trip_s, now_s)
        places = current.quota.places(servers)
        limit, room = self._room(current, servers)
        if (most := max(0.0, room) / settings.return_rate + self._odd_place) < places:
            places, self._odd_place = int(most), most % 1
            self._limit, self._limited_s = limit, now_s
            self._capacity.held_back()
        elif current.quota.is_too_late and limit == "trips":
            self._limit = limit
        elif now_s - self._limited_s > self._window_s * _WINDOWS_A_LIMIT_SHOWS:
            self._limit = None
        self._draw.next_window(places)
        self._left_by_maker = current.quota.places_by_maker(view.config.makers, places, servers, now_s)
        self._rare_places = math.ceil(_PLACES_IN_QUORUMS * settings.quorum / servers) if places else 0

    def _what_queues(self) -> Limit | None:
        """A flood of requests is not among these, since fewer invitations would not cure it."""
        pressure = self._load.pressure()
        return "downloads" if pressure.downloads >= 1 else "uploads" if pressure.uploads >= 1 else None

    def _room(self, current: _Round, servers: int) -> tuple[Limit, float]:
        awaited = current.invitees.awaited
        if self._queueing:
            return self._queueing, capacity.least(servers) - awaited
        room = self._capacity.room(current.book.settings, servers, awaited, self._window_s)
        return "trips" if self._capacity.is_cut else "starting", room
