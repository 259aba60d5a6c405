"""A model of a cluster and its phones around the real `Admission`, fast enough for millions of phones.

Tokens, HTTP and the ledger are left out. Beats take one tick. A phone downloads, trains, uploads and is
committed, at the speeds of `layerfold.sim`, and any of those stages may have a limited capacity.
"""

import random
from collections import Counter, defaultdict
from types import SimpleNamespace

import numpy as np

from layerfold.aggregator.admission.gate import Admission, Applicant
from layerfold.aggregator.load import Load
from layerfold.aggregator.state import maker_caps
from layerfold.protocol.messages import Profile
from layerfold.sim.phones.population import MAKER_SHARES, MAKERS

TICK_S, WINDOW_S, CLOSE_S, LAYERS = 0.5, 1.5, 3.0, 24
STAGES = ("download", "train", "upload", "commit")
PROFILES = {reach: Profile(4, reach) for reach in range(LAYERS)}
DAY_S = 86_400


class Book:
    is_spent = False

    def __init__(self, number, settings, expected, now_s):
        self.number, self.settings, self.opened_s, self._expected = number, settings, now_s, expected
        self.receipts, self.by_maker, self.by_layer, self._first_s = {}, Counter(), [0] * LAYERS, None

    def record(self, phone, maker, reach, now_s):
        self._first_s = self._first_s or now_s
        self.receipts[phone] = SimpleNamespace(profile=PROFILES[reach])
        self.by_maker[maker] += 1
        # Prices send a phone to the layers that lack most.
        for layer in sorted(range(reach, LAYERS), key=self.by_layer.__getitem__)[:4]:
            self.by_layer[layer] += 1

    def elapsed_s(self, now_s):
        return now_s - self.opened_s

    def is_due(self, now_s):
        return len(self.receipts) >= self.settings.goal or self.elapsed_s(now_s) >= self.settings.deadline_s

    def shortfalls(self):
        return {i: self.settings.quorum - n for i, n in enumerate(self.by_layer) if n < self.settings.quorum}

    def maker_limit(self, now_s):
        since_s = now_s - (self._first_s or now_s)
        return maker_caps.maker_limit(self.settings, len(self.by_maker), self._expected, since_s)


class Pipe:
    """Phones at work. Each needs `left` more seconds in its stage, if nothing holds it up."""

    def __init__(self):
        self.visits, self._new = [], []
        self.needs, self.left, self.stage = np.zeros((0, 4)), np.zeros(0), np.zeros(0, int)
        self.backlog_s = [0.0] * len(STAGES)

    def add(self, visit):
        self._new.append(visit)

    def keep(self, kept):
        self.visits = [visit for visit, stays in zip(self.visits, kept, strict=True) if stays]
        self.needs, self.left, self.stage = self.needs[kept], self.left[kept], self.stage[kept]

    def step(self, capacity_per_s, oldest_first):
        if new := self._new:
            needs = np.array([visit.needs_s for visit in new])
            self.visits, self._new = self.visits + new, []
            self.needs, self.left = np.vstack([self.needs, needs]), np.append(self.left, needs[:, 0])
            self.stage = np.append(self.stage, np.zeros(len(new), int))
        speed = np.ones(len(self.left))
        for stage, name in enumerate(STAGES):
            here, self.backlog_s[stage] = np.flatnonzero(self.stage == stage), 0.0
            own = 1 / self.needs[here, stage]
            if own.sum() > (most := capacity_per_s.get(name, np.inf)):
                self.backlog_s[stage] = float((self.left[here] * own).sum() / most)
                speed[here] = (_in_order(own, most) if oldest_first else _evenly(own, most)) / own
        self.left -= TICK_S * speed
        self.stage += self.left <= 0
        moved = np.flatnonzero((self.left <= 0) & (self.stage < len(STAGES)))
        self.left[moved] = self.needs[moved, self.stage[moved]]
        done = [self.visits[index] for index in np.flatnonzero(self.stage == len(STAGES))]
        if done:
            self.keep(self.stage < len(STAGES))
        return done


def _in_order(own, most):
    return np.clip(most - (own.cumsum() - own), 0, own)


def _evenly(own, most):
    rising = np.sort(own)
    return np.minimum(own, ((most - (rising.cumsum() - rising)) / np.arange(len(own), 0, -1)).max())


class Cluster:
    def __init__(self, settings, servers=3, seed=0, makers=MAKERS, rule=Admission):
        self.settings, self.rng, self.now_s, self._rule = settings, random.Random(seed), 1000.0, rule
        self.capacity_per_s, self.oldest_first, self.reports_pressure = {}, False, False
        self.vanish, self.slowness = 0.17, 1.0
        self.view = SimpleNamespace(
            config=SimpleNamespace(paused=False, makers=makers),
            secrets=SimpleNamespace(ticket_key=self.rng.randbytes(32)),
            beats={},
        )
        self.load, self.servers, self.rounds, self._started = Load(), [], [], 0
        self.view.members = self.servers
        for _ in range(servers):
            self.start_server()
        self._open(1, len(makers))

    def start_server(self):
        self._started += 1
        self.servers.append(self._rule(f"s{self._started}", WINDOW_S, self.load))

    def lose_server(self, with_its_phones):
        lost = self.servers.pop(0)
        if with_its_phones:
            for visit in self.pipe.visits:
                visit.on_time &= visit.server is not lost
            self.pipe.keep(np.array([visit.server is not lost for visit in self.pipe.visits], bool))

    def _open(self, number, expected):
        self.book, self.pipe = Book(number, self.settings, expected, self.now_s), Pipe()
        self.view.round = SimpleNamespace(number=number, phase="open")
        self._due_s = self._closed_s = None
        self.visits, self.check_ins, self.limits = {}, 0, Counter()

    def check_in(self, maker, name, reach=0, uploads=True):
        """Return how long the phone is told to wait, and its trip if it sets out on one."""
        server = self.servers[int(self.rng.random() * len(self.servers))]
        view, book, now_s, visit = self.view, self.book, self.now_s, None
        applicant = Applicant.of(view, maker, name, PROFILES[reach], is_proven=True)
        self.check_ins += 1
        server.arrived()
        if not server.refusal(view, book, applicant, now_s) and applicant.phone not in book.receipts:
            server.invite(view, book, applicant, now_s)
            if applicant.phone not in self.visits:
                visit = self.visits[applicant.phone] = self._set_out(server, applicant, name, uploads)
        return server.send_away_s(view, book, applicant, lambda: True, now_s), visit

    def _set_out(self, server, applicant, name, uploads):
        rng = self.rng
        uplink_mb_s = max(1.0, rng.lognormvariate(np.log(8 + 12 * rng.random()), 0.6)) / 8
        needs_s = [188 / (5 * uplink_mb_s), rng.lognormvariate(np.log(45), 0.4), 30 / uplink_mb_s]
        needs_s = [self.slowness * each for each in needs_s] + [2.0]
        returns = uploads and rng.random() >= self.vanish
        on_time = returns and sum(needs_s) < self.book.settings.deadline_s - self.book.elapsed_s(self.now_s)
        visit = SimpleNamespace(
            server=server, applicant=applicant, name=name, needs_s=needs_s, on_time=on_time
        )
        if returns:
            self.pipe.add(visit)
        return visit

    def tick(self):
        self.now_s += TICK_S
        view, book, now_s = self.view, self.book, self.now_s
        for visit in self.pipe.step(self.capacity_per_s, self.oldest_first):
            applicant, limit = visit.applicant, book.maker_limit(now_s)
            if view.round.phase == "open" and (limit is None or book.by_maker[applicant.maker] < limit):
                book.record(applicant.phone, applicant.maker, applicant.reach, now_s)
        if self.reports_pressure:
            self.load.report("downloads", self.pipe.backlog_s[0] / 30)
            self.load.report("uploads", self.pipe.backlog_s[2] / 30)
        view.beats = {server.process: server.beat(view, book, now_s) for server in self.servers}
        self.limits.update({beat.limit for beat in view.beats.values()} - {None})
        if self._closed_s is None and book.is_due(now_s) and not view.config.paused:
            self._due_s, starved = self._due_s or now_s, len(book.shortfalls())
            if not starved or (starved < LAYERS and now_s - self._due_s >= book.settings.quorum_wait_s):
                self._closed_s, view.round.phase = now_s, "closing"
        if self._closed_s and now_s >= self._closed_s + CLOSE_S:
            self.rounds.append(self._summary())
            self._open(book.number + 1, len(book.by_maker))

    def _summary(self):
        book, on_time = self.book, [phone for phone, visit in self.visits.items() if visit.on_time]
        return SimpleNamespace(
            ended_s=self.now_s,
            seconds=book.elapsed_s(self.now_s),
            goal=book.settings.goal,
            counted=len(book.receipts),
            invited=len(self.visits),
            on_time_counted=sum(phone in book.receipts for phone in on_time) / max(1, len(on_time)),
            check_ins=self.check_ins,
            starved=len(book.shortfalls()),
            by_maker=book.by_maker,
            names=[self.visits[phone].name for phone in book.receipts],
            limits={limit: ticks * TICK_S for limit, ticks in self.limits.items()},
        )


class WalkIns:
    """New phones at a steady rate, as in `layerfold bench --paced`."""

    def __init__(self, cluster, per_s=100, makers=MAKERS, weights=MAKER_SHARES, uploads=True):
        self._cluster, self._per_s, self._uploads = cluster, per_s, uploads
        self._makers, self._weights, self._count = makers, weights[: len(makers)], 0

    def tick(self):
        for maker in self._cluster.rng.choices(self._makers, self._weights, k=int(self._per_s * TICK_S)):
            self._count += 1
            self._cluster.check_in(maker, f"w{self._per_s}-{self._count}", uploads=self._uploads)


class Fleet:
    """Phones that come back when told, or as soon after as they are awake. All come in the first round."""

    def __init__(self, cluster, size, awake_hours=(24,), rare=0.35, bedtime_spread_hours=2.5, seed=0):
        rng = np.random.default_rng(seed)
        self._cluster, self._due = cluster, defaultdict(list)
        self.makers = rng.choice(len(MAKERS), size, p=MAKER_SHARES).tolist()
        self.reaches = np.where(rng.random(size) < rare, 0, 8).tolist()
        self.hours = rng.choice(awake_hours, size).tolist()
        middles_s = 3600 * rng.normal(2, bedtime_spread_hours, size)
        self._wakes_s = (middles_s - 1800 * np.array(self.hours)).tolist()
        self.absent = set()
        for phone, at_s in enumerate(rng.uniform(0, min(600, size / 100), size).tolist()):
            self._book(phone, cluster.now_s + at_s)

    def _book(self, phone, at_s):
        if (into_s := (at_s - self._wakes_s[phone]) % DAY_S) > 3600 * self.hours[phone]:
            at_s += DAY_S - into_s
        self._due[int(at_s / TICK_S) + 1].append(phone)

    def tick(self):
        cluster = self._cluster
        for phone in self._due.pop(int(cluster.now_s / TICK_S), ()):
            if phone not in self.absent:
                wait_s, visit = cluster.check_in(MAKERS[self.makers[phone]], phone, self.reaches[phone])
                self._book(phone, cluster.now_s + max(wait_s, sum(visit.needs_s) if visit else 0))


def play(cluster, crowds, rounds=None, seconds=None, each_tick=lambda: None):
    """Run for so many more rounds or seconds, and return the rounds that ended."""
    first, until_s = len(cluster.rounds), cluster.now_s + (seconds or 20_000 * rounds)
    while cluster.now_s < until_s and len(cluster.rounds) - first != rounds:
        for crowd in crowds:
            crowd.tick()
        each_tick()
        cluster.tick()
    return cluster.rounds[first:]
