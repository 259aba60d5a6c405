"""Tells each phone when to come back, and holds it to that time. It reads no clock."""

import math
from collections import Counter
from collections.abc import Callable

from layerfold.aggregator.admission.appointments import Appointments
from layerfold.aggregator.admission.draw import Draw
from layerfold.aggregator.admission.fleet_size import Census, FleetSize
from layerfold.aggregator.admission.lots import Applicant
from layerfold.aggregator.admission.recall import LEEWAY, Recall
from layerfold.aggregator.state.others import MOST_TOLD, Others
from layerfold.protocol.settings import RoundSettings

_SMOOTHING = 0.1
_NEWS_WINDOWS = 3
"""How old the others' news may be. A phone that has learned to wait must not be barred."""
_RUSH = 500
"""After so many answers in one window, the waits are worked out again."""


class Returns:
    def __init__(self, window_s: float, books: tuple[Appointments, Appointments]) -> None:
        self._window_s, self._last_round_s = window_s, math.inf
        self._census, self.fleet, self.recall = Census(), FleetSize(), Recall()
        self.away, self._away_before = Counter[str](), Counter[str]()
        """This server's census, as this window and the last began."""
        self._claimed, self._proven = books
        """Anyone can claim a name, so only a time that was told to a genuine token is held against it."""
        self.takes_anyone = True
        """Even a phone that comes before its time, since those that keep theirs could not fill the round."""
        self.early, self._early = dict[int, float](), dict[int, float]()
        """Those barred in the last window and in this. The others are told, so that they bar them too."""
        self.winners, self._winners = dict[int, float](), dict[int, float]()
        """The same for those invited, or a phone could have a turn from each server in one wait."""
        self._won_elsewhere: dict[int, float] = {}
        """Their times count from the next round. In this one they may need a ticket from here."""
        self._arrivals = self._answers = 0
        self.arriving_per_s = self._useful_per_s = self._unfilled = 0.0
        self._settings, self._servers, self.models = RoundSettings(), 1, 1

    def new_round(self, last_round_s: float) -> None:
        self._last_round_s = last_round_s
        while self._won_elsewhere:
            self._hold_until(*self._won_elsewhere.popitem())

    def _hold_until(self, mark: int, due_s: float) -> None:
        if not self._proven.is_early(mark, due_s):
            self._proven.make(mark, max(0.0, due_s))

    def arrived(self, applicant: Applicant, now_s: float) -> None:
        self._arrivals += not self._claimed.is_early(applicant.mark, now_s)

    def is_barred(self, applicant: Applicant, now_s: float) -> bool:
        return applicant.is_proven and not self.takes_anyone and self._proven.is_early(applicant.mark, now_s)

    def send_away_s(
        self,
        applicant: Applicant,
        is_needed: bool,
        has_won: bool,
        is_genuine: Callable[[], bool],
        now_s: float,
    ) -> float:
        self._answers += 1
        if self._answers % _RUSH == 0:
            self._plan_waits(now_s)
        wait_s = self.recall.wait_s(applicant.maker, applicant.luck, is_needed)
        if is_barred := self.is_barred(applicant, now_s):
            wait_s = max(wait_s, self.recall.round_s)  # Or a pause in its asking would pass for patience.
        news = self._early if is_barred else self._winners
        if (is_barred or has_won) and len(news) < MOST_TOLD:
            news[applicant.mark] = round(wait_s * (1 - LEEWAY), 1)
        self._census.sent_away(applicant, now_s + wait_s, is_genuine)
        self._claimed.make(applicant.mark, due_s := now_s + wait_s * (1 - LEEWAY))
        if applicant.is_proven:
            self._proven.make(applicant.mark, due_s)
        return wait_s

    def next_window(
        self,
        settings: RoundSettings,
        servers: int,
        others: Others,
        draw: Draw,
        seconds: float,
        now_s: float,
    ) -> float:
        """Return the punctual check-ins a second. `draw` is that of the window which has ended."""
        # Places that stay empty at a server which few phones ask say nothing of the others.
        unfilled = max(0, draw.left) / max(1, draw.places) if self._arrivals >= draw.places else 0.0
        latest_per_s, self._settings, self._servers = self._arrivals / seconds, settings, servers
        self._arrivals = self._answers = 0
        self.early, self._early = self._early, {}
        self.winners, self._winners = self._winners, {}
        told_s = now_s - _NEWS_WINDOWS * self._window_s
        for mark, wait_s in others.early.items():
            self._hold_until(mark, told_s + wait_s)
        for mark, wait_s in others.winners.items():
            self._won_elsewhere.setdefault(mark, told_s + wait_s)
        self.arriving_per_s += _SMOOTHING * (latest_per_s - self.arriving_per_s)
        self._unfilled += _SMOOTHING * (unfilled - self._unfilled)
        # Check-ins that leave the places empty are of no use, however many they are.
        are_useless = self._unfilled > 1 - _SMOOTHING
        self._useful_per_s = 0.0 if are_useless else self.arriving_per_s + others.check_ins_per_s
        self._away_before, self.away = self.away, Counter(self._census.away(now_s))
        waits_passed = seconds / max(self.recall.usual_s, self._window_s)
        self.fleet.hear(self.away + Counter(others.away), others.fleet, waits_passed)
        self._plan_waits(now_s)
        return max(self._useful_per_s, latest_per_s * (1 - unfilled))

    def _plan_waits(self, now_s: float) -> None:
        """In a rush the beats are thousands of phones behind. The others are taken to keep step with this."""
        own, sizes = Counter(self._census.away(now_s)), dict(self.fleet.by_maker)
        for maker, unheard in (own - self._away_before).items():
            sizes[maker] = sizes.get(maker, 0) + own[maker] - self.away[maker] + (self._servers - 1) * unheard
        self.recall = Recall.plan(
            self._settings, sizes, self._useful_per_s, self._last_round_s, self._window_s, self.models
        )
