"""Who is invited, and when each phone should come back. Turning one away writes nothing and reads nothing.

Once a window, this server works out its share of the invitations that the round wants (`quota`), holds that
to what its slowest stage can carry (`pace`), and draws lots for those places (`draw`). It reads no clock.
"""

import math
from collections import Counter
from collections.abc import Callable, Mapping
from typing import NamedTuple

from layerfold.aggregator.admission import lots
from layerfold.aggregator.admission.draw import Draw
from layerfold.aggregator.admission.entrants import Entrants
from layerfold.aggregator.admission.hush import Hush
from layerfold.aggregator.admission.invitations import Invitations
from layerfold.aggregator.admission.load import Load
from layerfold.aggregator.admission.lots import Applicant
from layerfold.aggregator.admission.quota import Quota
from layerfold.aggregator.admission.returns import Returns
from layerfold.aggregator.admission.waiting import Waiting
from layerfold.aggregator.state.book import Book
from layerfold.aggregator.state.others import Others
from layerfold.aggregator.state.view import View
from layerfold.protocol.messages import ComeBackReason
from layerfold.protocol.records import Limit, Traffic
from layerfold.protocol.settings import RoundSettings
from layerfold.support.supervisor import Supervisor

_OFFER_S, _IDLE_S = 5.0, 4.0
_CHECKS_PER_S = 500
"""Under a tenth of the event loop."""
_LEAST_UNPLANNED = 4
"""Places in a window whose plan failed. The last good plan may have had none."""
_CATCHING_UP_WINDOWS = 3
_GUESS_EVERY = 64
_RARE_QUORUMS, _PLACES_IN_QUORUMS, _LARGE_IN_QUORUMS = 6, 5, 30
_RECALLED_A_PLACE = 2
"""More rare phones would win enough lots to seem common, and then all be sent away for a day."""


def rare_reach(book: Book, before: int) -> int:
    """The highest layer that too few of a large round's phones could reach, or -1.

    Phones that were rare `before` had help, so they are common only at twice as many. A round that was cut
    short says nothing of them.
    """
    quorum = book.quorum
    if book.counted < _LARGE_IN_QUORUMS * quorum:
        return before if book.settings.goal >= _LARGE_IN_QUORUMS * quorum else -1
    reaches, few = sorted(Counter(book.by_reach).elements()), _RARE_QUORUMS * quorum
    return max(reaches[few - 1] - 1, min(before, reaches[2 * few - 1] - 1))


def guessed_rare_reach(check_ins: Mapping[int, int], settings: RoundSettings) -> int:
    """The same from check-ins by reach, for a server that has seen no round end.

    Other servers may have recalled the rare ones, so they are common only at twice as many.
    """
    few = 2 * _RARE_QUORUMS * settings.quorum * sum(check_ins.values()) / settings.goal
    for reach in sorted(check_ins) if settings.goal >= _LARGE_IN_QUORUMS * settings.quorum else ():
        if (few := few - check_ins[reach]) <= 0:
            return reach - 1
    return -1


class Need(NamedTuple):
    """How much a model needs one phone. Of the models that it offers, the one with the greatest answers."""

    has_place: bool = False
    claim: int = 0
    """1 for `phone_s` after it has invited the phone, so that asking again leads to the same model. Then -1:
    that turn came to nothing, and a model whose turns all fail must not collect the fleet."""
    is_willing: bool = False
    """To say when it should come back."""
    chance: float = 0.0
    """The share of its phones that it must take to fill its places."""
    soonness: float = -math.inf
    """Less the mean wait that it gives, which is shortest where phones are scarcest."""


class _Round:
    def __init__(
        self, book: Book, window_s: float, last: "_Round | None", has_cdn: bool, now_s: float
    ) -> None:
        self.book, self.seen_s = book, now_s
        self.joined_s = book.elapsed_s(now_s) - _CATCHING_UP_WINDOWS * window_s
        """By the round's clock. It is above 0 only for a process that came late."""
        self.unserved_s = now_s - book.served.elapsed_s(now_s)
        """This time grows while the cluster serves or hears nobody. The invitations' times allow for it."""
        self.hush = Hush(book.served.elapsed_s(now_s))
        self.invitations, self.entrants = Invitations(), Entrants()
        self.waiting = Waiting(book)
        self.invited: dict[str, float] = {}
        """Phone -> when this server invited it, by the round's clock."""
        self.offered: dict[str, float] = {}
        """Phone -> since when a place has been kept for it."""
        self.trips, self.trips_s = 0, 0.0
        self.quota: Quota = Quota(book, self.invitations, window_s, last.quota if last else None, has_cdn)
        self.rare_invited = 0
        self.rare_reach: int = rare_reach(last.book, last.rare_reach) if last else -1
        """Phones that reach this far down skip the lottery, until there are enough of them."""
        self.rare_recalled: set[int] = set()
        self.check_ins = None if last else Counter[int]()
        """By reach, in a server's first round. By its end, rare phones would be away for a day."""


class Admission:
    def __init__(
        self,
        process: str,
        window_s: float,
        load: Load,
        supervisor: Supervisor | None = None,
        inviters: Callable[[View], int] = lambda view: max(1, len(view.members)),
    ) -> None:
        self.process, self._window_s, self._load = process, window_s, load
        self._supervisor, self._places = supervisor or Supervisor(fatal=(Exception,)), 0
        self._draw, self._returns = Draw(), Returns(window_s, load.appointments)
        self._round: _Round | None = None
        self._limit: Limit | None = None
        self._limited_s = self._window_began_s = self._catches_up_s = -math.inf
        self._left_by_maker: dict[str, int] = {}
        self._rare_places, self._odd_place, self._checks_left = 0, 0.0, 0.0
        self.inviters = inviters
        """How many servers share the round's invitations, this one included."""

    def has_time_to_check(self, view: View, book: Book, now_s: float) -> bool:
        """Whether to check one more token, whoever it names."""
        self._follow(view, book, now_s)
        self._checks_left -= 1
        return self._checks_left >= 0

    def arrived(self, applicant: Applicant, now_s: float) -> None:
        self._returns.arrived(applicant, now_s)
        if self._round:
            self._round.hush.check_ins += 1

    def refusal(self, view: View, book: Book, applicant: Applicant, now_s: float) -> ComeBackReason | None:
        """None if this phone may be invited."""
        current = self._follow(view, book, now_s)
        if view.config.paused or book.is_spent:
            return "paused"
        if view.round.phase != "open" or book.number < current.book.number:
            return "round_closing"
        if applicant.is_proven and (applicant.phone in current.invited or applicant.phone in current.offered):
            return None
        if self._left_by_maker.get(applicant.maker, 1) <= 0:
            return "maker_full"
        if (
            current.quota.is_due
            and not book.lacking
            and applicant.reach > max(book.wanted_of(applicant.maker), default=-1)
        ):
            return "not_sampled"
        if self._returns.is_barred(applicant, now_s):
            return "not_sampled"
        is_rare = applicant.reach <= current.rare_reach
        if is_rare and self._draw.places and current.rare_invited < self._rare_places:
            return None
        return None if applicant.is_proven and self._draw.contends(applicant.luck.lot) else "not_sampled"

    def need(self, view: View, book: Book, applicant: Applicant, now_s: float) -> Need:
        reason, recall = self.refusal(view, book, applicant, now_s), self._returns.recall
        claim = 0
        if not reason and (invited_s := self.invited_s(applicant.phone)) is not None:
            claim = 1 if book.elapsed_s(now_s) < invited_s + max(book.settings.phone_s, _OFFER_S) else -1
        return Need(
            has_place=not reason,
            claim=claim,
            is_willing=reason != "paused" and not self._returns.is_barred(applicant, now_s),
            chance=0.0 if reason else self._draw.chance,
            soonness=-recall.longer_s.get(applicant.maker, recall.usual_s),
        )

    def would_train_in_vain(self, view: View, book: Book, applicant: Applicant, now_s: float) -> bool:
        """For a phone that has a private turn: see `waiting.py`."""
        current = self._follow(view, book, now_s)
        is_current = current.book.number == book.number  # A phone of an older round is refused anyway.
        return is_current and current.waiting.would_train_in_vain(applicant.phone, view.others.waiting)

    def spot_checks(self, view: View, token: str) -> bool:
        """Whether a token is checked even in a rush, and called bad if it is forged.

        The name has no say in it. It is as likely as a place, so enough are checked to fill those.
        """
        return self._draw.would_win(lots.luck(view.secrets.ticket_key, view.round.number, token).lot)

    def offer(self, view: View, book: Book, applicant: Applicant, now_s: float) -> None:
        """Keep a place while the ledger is read. A phone that asks again uses no second one."""
        current = self._follow(view, book, now_s)
        if applicant.phone not in current.invited and applicant.phone not in current.offered:
            current.offered[applicant.phone] = now_s
            self._take_places(current, applicant, 1)

    def withdraw(self, applicant: Applicant) -> None:
        if (current := self._round) and current.offered.pop(applicant.phone, None) is not None:
            self._take_places(current, applicant, -1)

    def _take_places(self, current: _Round, applicant: Applicant, count: int) -> None:
        current.rare_invited += count * (applicant.reach <= current.rare_reach)
        self._draw.left -= count
        if applicant.maker in self._left_by_maker:
            self._left_by_maker[applicant.maker] -= count

    def invite(self, view: View, book: Book, applicant: Applicant, now_s: float) -> None:
        self.offer(view, book, applicant, now_s)
        current = self._follow(view, book, now_s)
        if current.offered.pop(applicant.phone, None) is not None:
            current.invited[applicant.phone] = round(book.elapsed_s(now_s), 1)
            current.invitations.add(applicant.maker, now_s)

    def invited_s(self, phone: str) -> float | None:
        return self._round.invited.get(phone) if self._round else None

    def let_in(self, round_number: int, phone: str, now_s: float) -> None:
        if (current := self._round) and current.book.number == round_number:
            current.entrants.add(phone, now_s)

    def was_let_in(self, phone: str) -> bool:
        """By any server, in this round."""
        return bool(self._round and phone in self._round.entrants)

    def counted(self, round_number: int, invited_s: float | None, now_s: float) -> None:
        """This server has counted a phone, whose ticket has that time."""
        if (current := self._round) and current.book.number == round_number and invited_s is not None:
            # One that was invited before this process came may have sat out an outage, and is not slow.
            most_s = current.book.settings.phone_s / 2 if invited_s < current.joined_s else math.inf
            current.trips += 1
            current.trips_s += min(most_s, max(0.0, current.book.elapsed_s(now_s) - invited_s))

    def send_away_s(
        self, view: View, book: Book, applicant: Applicant, is_genuine: Callable[[], bool], now_s: float
    ) -> float:
        """When this phone should check in next, whether or not it was invited just now."""
        current = self._follow(view, book, now_s)
        if current.check_ins is not None and applicant.is_proven:
            current.check_ins[reach := min(applicant.reach, len(book.by_layer))] += 1
            if (seen := current.check_ins[reach]) < _GUESS_EVERY or seen % _GUESS_EVERY == 0:
                current.rare_reach = guessed_rare_reach(current.check_ins, book.settings)
        has_room = len(current.rare_recalled) < _RECALLED_A_PLACE * self._rare_places
        is_rare = applicant.reach <= current.rare_reach and is_genuine()
        if is_needed := is_rare and (has_room or applicant.mark in current.rare_recalled):
            current.rare_recalled.add(applicant.mark)
        has_won = applicant.is_proven and applicant.phone in current.invited
        return self._returns.send_away_s(applicant, is_needed, has_won, is_genuine, now_s)

    def rounds_s(self, rounds: int) -> float:
        """About how long so many rounds take."""
        return rounds * max(self._returns.recall.round_s, self._window_s)

    def own_invitations(self, view: View, book: Book, now_s: float) -> dict[str, int]:
        """As `Beat.invited`."""
        own = self._follow(view, book, now_s).invitations.own
        return {f"{self.process}/{maker}": count for maker, count in own.items()}

    def traffic(self, view: View, book: Book, now_s: float) -> Traffic:
        """What the other aggregators' admission should know of this one's."""
        current, speed = self._follow(view, book, now_s), self._load.commits.speed
        if current.book.number == book.number:
            current.entrants.hear(view.others.let_in)
        return Traffic(
            round=current.book.number,
            process=self.process,
            away=dict(self._returns.away),
            fleet=self._returns.fleet.to_tell,
            early=self._returns.early,
            winners=self._returns.winners,
            let_in=current.entrants.to_tell(now_s) if book.settings.invite_s else (),
            waiting=current.waiting.to_tell(),
            check_ins_per_s=round(self._returns.arriving_per_s, 1),
            limit=self._limit,
            trips=current.trips,
            trip_s=round(current.trips_s / max(1, current.trips), 2),
            receipt_s=round(speed.usual_s, 2) if now_s < speed.last.ended_s + _IDLE_S else 0.0,
        )

    def invited(self, view: View, book: Book, now_s: float) -> int:
        """By the whole cluster, in this round."""
        current = self._follow(view, book, now_s)
        if current.book.number == book.number:
            current.invitations.hear(view.others, self.inviters(view), now_s)
        return current.invitations.total()

    def invited_of(self, maker: str, view: View, book: Book, now_s: float) -> int:
        return self._follow(view, book, now_s).invitations.by_maker[maker]

    def _follow(self, view: View, book: Book, now_s: float) -> _Round:
        last = self._round
        if last is None or book.number > last.book.number:
            self._round = _Round(book, self._window_s, None, self._load.has_cdn, now_s)
            with self._supervisor.containing("admission"):
                self._round = _Round(book, self._window_s, last, self._load.has_cdn, now_s)
            is_late = self._round.joined_s > 0
            self._catches_up_s = now_s + _CATCHING_UP_WINDOWS * self._window_s if is_late else -math.inf
            self._returns.new_round(now_s - last.seen_s if last else math.inf)
            self._load.plan(book.settings)
        assert self._round
        is_current = book.number == self._round.book.number  # An older view's counts are of its own round.
        if self._round is not last or (is_current and now_s >= self._window_began_s + self._window_s):
            seconds, others = max(self._window_s, now_s - self._window_began_s), view.others
            self._window_began_s, self._checks_left = now_s, _CHECKS_PER_S * self._window_s
            others_s = others.commits_s / max(1, others.committing) or math.inf
            self._load.commits.hear(others_s, max(1, len(view.members)))
            with self._supervisor.containing("spacing check-ins"):
                self._plan_returns(view, self._round, seconds, now_s)
            places, self._left_by_maker = max(self._places, _LEAST_UNPLANNED), {}
            with self._supervisor.containing("admission"):
                places = self._places = self._plan_places(view, self._round, others, seconds, now_s)
            self._draw.next_window(places, is_scouting=self._limit == "downloads")
        return self._round

    def _plan_returns(self, view: View, current: _Round, seconds: float, now_s: float) -> None:
        settings = current.book.settings
        spread_s = current.quota.spread_s
        servers = self.inviters(view)
        draw = Draw() if view.config.paused or current.book.is_spent else self._draw  # No place was open.
        self._returns.models = len(self._load.of_every_model)
        per_s = self._returns.next_window(settings, servers, view.others, draw, seconds, now_s)
        coming = per_s * min(settings.deadline_s, spread_s + settings.phone_s) * settings.return_rate
        is_scarce = coming < settings.goal and current.book.elapsed_s(now_s) > spread_s / 2
        self._returns.takes_anyone = is_scarce or not spread_s

    def _plan_places(self, view: View, current: _Round, others: Others, seconds: float, now_s: float) -> int:
        quota = current.quota
        settings = current.book.settings
        servers = self.inviters(view)
        served_s = current.book.served.elapsed_s(now_s)
        news = current.book.counted + current.invitations.total()
        # A cohort that is invited at once falls silent while it trains.
        unserved_s = now_s - served_s + (current.hush.total_s(news, served_s) if quota.spread_s else 0.0)
        if abs(unserved_s - current.unserved_s) >= self._window_s:
            current.invitations.put_off(unserved_s - current.unserved_s, now_s)
            current.unserved_s = unserved_s
        # The invitations of this process's last life reach it only with a digest, a moment after it joins.
        if is_catching_up := now_s < self._catches_up_s and bool(others.invited):
            elapsed_s, total = current.book.elapsed_s(now_s), sum(others.invited.values())
            over_s = min(elapsed_s, quota.spread_s or settings.phone_s)
            were_on_time = quota.spread_s and total * settings.return_rate >= settings.goal
            current.invitations.catch_up(others, over_s, now_s - (elapsed_s - over_s if were_on_time else 0))
        current.invitations.hear(others, servers, now_s)
        trips = current.trips + others.trips
        limit, per_s = self._load.slowest_stage(seconds, now_s)
        seen_s = (current.trips_s + others.trips_s) / trips if trips else None
        quota.reckon(seen_s, now_s, has_line=now_s < self._load.has_line_until_s)
        current.offered = {phone: at_s for phone, at_s in current.offered.items() if now_s < at_s + _OFFER_S}
        window_s = min(seconds, 2 * self._window_s)  # It ends with a check-in, and those come in batches.
        places = quota.places(servers, len(current.offered), window_s)
        places = min(places, 1) if is_catching_up and quota.spread_s else places
        if (most := per_s * window_s / settings.return_rate + self._odd_place) < places:
            places, self._odd_place = int(most), most % 1
            self._limit, self._limited_s, quota.was_held = limit, now_s, True
        lingers_s = 0.0 if self._limit == "downloads" else 2 * self._window_s  # That one is slow to end.
        if now_s - self._limited_s > lingers_s and not quota.is_too_late:
            self._limit = "trips" if quota.is_cut else None
        self._left_by_maker = quota.places_by_maker(view.config.makers, places, servers, now_s)
        self._rare_places = math.ceil(_PLACES_IN_QUORUMS * current.book.quorum / servers)
        return places
