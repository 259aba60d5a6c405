"""A model of a cluster and its phones around the real `Admission` and `Load`, quick enough for millions.

Tokens, HTTP and the ledger are left out. A phone downloads, trains and uploads at the speeds of
`layerfold.sim`, and retries as the client does. Servers commit in batches, and hear of each other late.
Links and storage are shared evenly, and their capacities are given in phones a second.
"""

import heapq
import itertools
import math
import random
from collections import Counter, defaultdict, deque
from types import SimpleNamespace

import numpy as np

from layerfold.aggregator.admission.commits import retry_after_s
from layerfold.aggregator.admission.gate import Admission
from layerfold.aggregator.admission.load import Load
from layerfold.aggregator.admission.lots import Applicant
from layerfold.aggregator.counting import cadence
from layerfold.aggregator.counting.speed import FULL_OF_SUMS
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.aggregator.state import maker_caps
from layerfold.aggregator.state.others import pool
from layerfold.client.retry import Backoff, Setback
from layerfold.protocol.messages import Profile
from layerfold.protocol.records import Beat
from layerfold.sim.phones.population import MAKER_SHARES, MAKERS

TICK_S, WINDOW_S, CLOSE_S, LAYERS = 0.5, 1.5, 3.0, 24
PROFILES = {reach: Profile(4, reach) for reach in range(LAYERS)}
DAY_S = 86_400
LEAN, FLOAT32 = (37.0, 4.2), (188.0, 30.0)
"""Megabytes down and up."""
FULL_COMMIT_MB = 72.0
"""Of lean updates."""
SERVER = AggregatorSettings(storage=["unused"])
_OVERLOADED = Setback("overloaded", retry_after_s=1)


class Book:
    is_spent, lacking = False, 0

    def __init__(self, number, settings, expected, now_s):
        self.number, self.settings, self.opened_s, self._expected = number, settings, now_s, expected
        self.receipts, self.by_maker, self.by_layer, self._first_s = {}, Counter(), [0] * LAYERS, None
        self.by_reach, self.quorum = Counter(), settings.quorum
        self.served = self  # It is never paused, so its two clocks are one.

    @property
    def counted(self):
        return len(self.receipts)

    def record(self, phone, maker, reach, now_s):
        self._first_s = self._first_s or now_s
        self.receipts[phone] = reach
        self.by_maker[maker] += 1
        self.by_reach[reach] += 1
        # Prices send a phone to the layers that lack most.
        for layer in sorted(range(reach, LAYERS), key=self.by_layer.__getitem__)[:4]:
            self.by_layer[layer] += 1

    def elapsed_s(self, now_s):
        return now_s - self.opened_s

    def is_due(self, now_s):
        return self.counted >= self.settings.goal or self.elapsed_s(now_s) >= self.settings.deadline_s

    @property
    def is_enough(self):
        return max(self.by_layer) >= self.quorum

    def shortfalls(self):
        return {i: self.settings.quorum - n for i, n in enumerate(self.by_layer) if n < self.settings.quorum}

    def wanted_of(self, maker):
        return self.shortfalls().keys()

    def wanted_phones(self):
        return sum(self.shortfalls().values())

    def maker_limit(self, maker, now_s):
        since_s = now_s - (self._first_s or now_s)
        return maker_caps.maker_limit(self.settings, len(self.by_maker), self._expected, since_s)


class Pipe:
    """Transfers that share a capacity evenly, each up to a speed of its own. Each has a size of one."""

    def __init__(self):
        self.visits, self._left, self._speeds = [], np.zeros(0), np.zeros(0)
        self._new = []

    def add(self, visit, alone_s):
        self._new.append((visit, 1 / alone_s))

    def step(self, most_per_s):
        """Return how much was moved, and the visits that are done."""
        if self._new:
            visits, speeds = zip(*self._new, strict=True)
            self.visits, self._new = [*self.visits, *visits], []
            self._left, self._speeds = (
                np.append(self._left, [1] * len(visits)),
                np.append(self._speeds, speeds),
            )
        if not self.visits:
            return 0.0, []
        wanted = np.minimum(self._left, self._speeds * TICK_S)
        moved = _evenly(wanted, most_per_s * TICK_S)
        self._left = self._left - moved
        busy = self._left > 1e-9
        done = list(itertools.compress(self.visits, ~busy)) if not busy.all() else []
        if done:
            self.visits = list(itertools.compress(self.visits, busy))
            self._left, self._speeds = self._left[busy], self._speeds[busy]
        return float(moved.sum()), done


def _evenly(wanted, most):
    if wanted.sum() <= most:
        return wanted
    rising = np.sort(wanted)
    return np.minimum(wanted, ((most - (rising.cumsum() - rising)) / np.arange(len(wanted), 0, -1)).max())


class OwnView:
    def __init__(self, view, process):
        self._view, self._process = view, process
        self.config, self.secrets, self.members = view.config, view.secrets, view.members

    @property
    def round(self):
        return self._view.round

    @property
    def others(self):
        beats, traffic = [beat for beat, _ in self._view.beats], [told for _, told in self._view.beats]
        return pool([*beats, *self._view.gone], traffic, self.round.number, self._process)


class Server:
    def __init__(self, name, view, rule, load):
        self.view, self.load = OwnView(view, name), load(SERVER)
        self.admission = rule(name, WINDOW_S, self.load)
        self.downloads, self.uploads = Pipe(), Pipe()
        self.waiting, self.batch, self.commit_began_s, self.commit_left = [], [], -math.inf, 0.0
        self.commits_per_s, self.is_lost, self.counted = math.inf, False, 0


class Cluster:
    """`capacity_per_s` may limit "download", "upload", "storage", and "cdn", which no server sees."""

    def __init__(self, settings, servers=3, seed=0, makers=MAKERS, rule=Admission, load=Load):
        self.settings, self.rng, self.now_s = settings, random.Random(seed), 1000.0
        self._rule, self._load = rule, load
        self.capacity_per_s, self.vanish, self.slowness, self.sizes_mb = {}, 0.17, 1.0, FLOAT32
        self.commit_latency_s, self.lag_s, self.sets_files_url = 0.15, 2.0, True
        self.full_commit_mb = math.inf
        """The most that a commit stores. With no ceiling, longer commits save nothing: the worst case."""
        self.view = SimpleNamespace(
            config=SimpleNamespace(paused=False, makers=makers),
            secrets=SimpleNamespace(ticket_key=self.rng.randbytes(32)),
            beats=[],
            gone=[],
        )
        self.servers, self.rounds, self._started, self._beats = [], [], 0, deque()
        self._events, self._order, self._cdn = [], itertools.count(), Pipe()
        self.view.members = self.servers
        for _ in range(servers):
            self.start_server()
        self._open(1, len(makers))

    def start_server(self):
        self._started += 1
        self.servers.append(Server(f"s{self._started}", self.view, self._rule, self._load))

    def lose_server(self, with_its_phones):
        lost = self.servers.pop(0)
        lost.is_lost = True
        self.view.gone.append(self._said_by(lost, self.now_s)[0])
        for visit in self.visits.values():
            if with_its_phones and visit.inviter is lost and not visit.is_over:
                visit.on_time, visit.is_over = False, True
        for visit in lost.downloads.visits:
            self._download(visit)
        for visit in (*lost.uploads.visits, *lost.waiting, *lost.batch):
            self._upload(visit)

    def _said_by(self, server, now_s):
        traffic = server.admission.traffic(server.view, self.book, now_s)
        invited = server.admission.own_invitations(server.view, self.book, now_s)
        return Beat(round=traffic.round, invited=invited), traffic

    def forget_beats(self):
        self.view.beats = []
        self._beats.clear()

    def _open(self, number, expected):
        for visit in getattr(self, "visits", {}).values():
            visit.is_over = True
        for server in self.servers:
            for visit in server.downloads.visits:
                visit.transfer.close()
            for visit in (*server.uploads.visits, *server.waiting, *server.batch):
                visit.upload.end()
            server.downloads, server.uploads, server.waiting, server.batch = Pipe(), Pipe(), [], []
            server.counted = 0
        self.book, self._cdn = Book(number, self.settings, expected, self.now_s), Pipe()
        self.view.round = SimpleNamespace(number=number, phase="open")
        self._due_s = self._closed_s = None
        self.visits, self.check_ins, self._waits_s, self._outside_s = {}, 0, [], []

    def check_in(self, maker, name, reach=0, uploads=True, server=None):
        """Return how long the phone is told to wait, and its trip if it sets out on one."""
        server = server or self.servers[int(self.rng.random() * len(self.servers))]
        view, book, now_s, visit, admission = server.view, self.book, self.now_s, None, server.admission
        applicant = Applicant.of(view, maker, name, PROFILES[reach])
        self.check_ins += 1
        server.load.has_cdn = self.sets_files_url and "cdn" in self.capacity_per_s
        applicant = applicant._replace(is_proven=admission.has_time_to_check(view, book, now_s))
        admission.arrived(applicant, now_s)
        reason = admission.refusal(view, book, applicant, now_s)
        if not reason or (not applicant.is_proven and admission.spot_checks(view, name)):
            applicant = applicant._replace(is_proven=True)
            if not admission.refusal(view, book, applicant, now_s) and applicant.phone not in book.receipts:
                admission.invite(view, book, applicant, now_s)
                if applicant.phone not in self.visits:
                    visit = self._set_out(
                        server, applicant, name, admission.invited_s(applicant.phone), uploads
                    )
        return admission.send_away_s(view, book, applicant, lambda: True, now_s), visit

    def _set_out(self, server, applicant, name, invited_s, uploads):
        rng, (down_mb, up_mb) = self.rng, self.sizes_mb
        uplink_mb_s = max(1.0, rng.lognormvariate(math.log(8 + 12 * rng.random()), 0.6)) / 8
        needs_s = [down_mb / (5 * uplink_mb_s), rng.lognormvariate(math.log(45), 0.4), up_mb / uplink_mb_s]
        needs_s = [self.slowness * each for each in needs_s]
        returns = uploads and rng.random() >= self.vanish
        visit = self.visits[applicant.phone] = SimpleNamespace(
            server=server,
            inviter=server,
            applicant=applicant,
            name=name,
            invited_s=invited_s,
            needs_s=needs_s,
            on_time=returns and invited_s + sum(needs_s) < self.book.settings.deadline_s,
            is_over=False,
            backoff=None,
            kept_out=Counter(),
            ready_s=None,
            last_byte_s=None,
        )
        if returns:
            self._download(visit)
        return visit

    def _later(self, seconds, step, visit):
        heapq.heappush(self._events, (self.now_s + seconds, next(self._order), step, visit))

    def _try_again(self, visit, step, setback=_OVERLOADED):
        visit.backoff = visit.backoff or Backoff(len(self.servers), 600)
        visit.server = self.rng.choice(
            [one for one in self.servers if one is not visit.server] or self.servers
        )
        if then := visit.backoff.after(setback, self.now_s, self.rng.random()):
            self._later(then.wait_s, step, visit)

    def _download(self, visit):
        if "cdn" in self.capacity_per_s:
            self._cdn.add(visit, visit.needs_s[0])
        elif visit.server.is_lost or not visit.server.load.has_room_for_download(self.now_s):
            self._try_again(visit, self._download)
        else:
            visit.transfer = visit.server.load.downloads.carrying(10**6, visit.server.load)
            visit.server.downloads.add(visit, visit.needs_s[0])

    def _train(self, visit):
        visit.backoff = None
        self._later(visit.needs_s[1], self._upload, visit)

    def _upload(self, visit):
        visit.ready_s, server = visit.ready_s or self.now_s, visit.server
        was_begun = hasattr(visit, "upload")
        if self.view.round.phase != "open":
            return
        goes_first = was_begun and server.admission.was_let_in(visit.applicant.phone)
        asks = visit.invited_s, goes_first, self.now_s
        if not server.is_lost and server.load.has_room_for_upload(*asks, is_new=not visit.kept_out[server]):
            server.admission.let_in(self.book.number, visit.applicant.phone, self.now_s)
            visit.upload = server.load.let_upload_in(10**6)
            visit.backoff = visit.backoff if was_begun else None
            self._outside_s.append(self.now_s - visit.ready_s)
            server.uploads.add(visit, visit.needs_s[2])
            del visit.kept_out[server]
        else:
            visit.kept_out[server] += not server.is_lost
            setback = Setback("overloaded", retry_after_s=retry_after_s(visit.kept_out[server], was_begun))
            self._try_again(visit, self._upload, setback)

    def _move_bytes(self):
        share = 1 / len(self.servers)
        for visit in self._cdn.step(self.capacity_per_s.get("cdn", math.inf))[1]:
            self._train(visit)
        for server in self.servers:
            sent, done = server.downloads.step(share * self.capacity_per_s.get("download", math.inf))
            for visit in done:
                visit.transfer.has_finished = True
                visit.transfer.close()
                self._train(visit)
            received, done = server.uploads.step(share * self.capacity_per_s.get("upload", math.inf))
            server.load.observe(sent * 10**6, received * 10**6, TICK_S, self.now_s)
            for visit in done:
                visit.last_byte_s = visit.last_byte_s or self.now_s
                visit.upload.arrived(self.now_s)
                server.waiting.append(visit)

    def _commit(self):
        """In finer steps than a tick, if storage is limited."""
        storage_per_s = self.capacity_per_s.get("storage", math.inf)
        steps = 1 if storage_per_s == math.inf else 4
        for step in range(steps):
            now_s, step_s = self.now_s + step * TICK_S / steps, TICK_S / steps
            for server in self.servers:
                is_due = (
                    now_s >= server.commit_began_s + self.interval_s(server)
                    or self.view.round.phase != "open"
                )
                if server.waiting and not server.batch and is_due:
                    server.batch, server.waiting = server.waiting, []
                    server.commit_began_s, server.commit_left = now_s, self._size(server.batch)
            if storing := [one for one in self.servers if one.batch and one.commit_left > 1e-9]:
                wanted = np.array([min(one.commit_left, one.commits_per_s * step_s) for one in storing])
                for server, moved in zip(storing, _evenly(wanted, storage_per_s * step_s), strict=True):
                    server.commit_left -= moved
                    server.stored_s = now_s + step_s * (steps > 1 or server.commits_per_s < math.inf)
            for server in self.servers:
                lands_s = (
                    server.batch and server.commit_left <= 1e-9 and server.stored_s + self.commit_latency_s
                )
                if lands_s and lands_s <= now_s + step_s:
                    self._count(server, lands_s)

    def interval_s(self, server):
        last_s = server.load.commits.speed.last.seconds
        return cadence.interval_s(SERVER, len(server.waiting), last_s, self.settings.invite_s > 0)

    def _size(self, batch):
        """In updates. It is close to the sums of real gradients with skewed layers."""
        return len(batch) / (1 + (len(batch) - 1) * self.sizes_mb[1] / self.full_commit_mb)

    def _count(self, server, now_s):
        book, fullness = self.book, self._size(server.batch) * self.sizes_mb[1] / self.full_commit_mb
        speed = server.load.commits.speed
        speed.counted(len(server.batch), FULL_OF_SUMS * fullness, server.commit_began_s, now_s)
        for visit in server.batch:
            applicant, limit = visit.applicant, book.maker_limit(visit.applicant.maker, now_s)
            is_counted = not visit.is_over and (limit is None or book.by_maker[applicant.maker] < limit)
            visit.upload.end()
            if is_counted:
                book.record(applicant.phone, applicant.maker, applicant.reach, now_s)
                server.admission.counted(book.number, visit.invited_s, now_s)
                self._waits_s.append(now_s - visit.last_byte_s)
                server.counted += 1
                visit.is_over = True
        server.batch = []

    def tick(self):
        self.now_s += TICK_S
        view, book, now_s = self.view, self.book, self.now_s
        book.opened_s += TICK_S * view.config.paused
        while self._events and self._events[0][0] <= now_s:
            *_, step, visit = heapq.heappop(self._events)
            if not visit.is_over:
                step(visit)
        self._move_bytes()
        self._commit()
        self._beats.append([self._said_by(one, now_s) for one in self.servers])
        if len(self._beats) * TICK_S > self.lag_s:
            view.beats = self._beats.popleft()
        if self._closed_s is None and book.is_due(now_s) and not view.config.paused:
            self._due_s, starved = self._due_s or now_s, len(book.shortfalls())
            if not starved or (starved < LAYERS and now_s - self._due_s >= book.settings.quorum_wait_s):
                self._closed_s, view.round.phase = now_s, "closing"
                for server in self.servers:  # Bodies that are not whole are cut off.
                    for visit in server.uploads.visits:
                        visit.upload.end()
                    server.uploads = Pipe()
        is_flushed = not any(server.waiting or server.batch for server in self.servers)
        if self._closed_s and is_flushed and now_s >= self._closed_s + CLOSE_S:
            self.rounds.append(self._summary())
            self._open(book.number + 1, len(book.by_maker))

    def _summary(self):
        book, on_time = self.book, [phone for phone, visit in self.visits.items() if visit.on_time]
        return SimpleNamespace(
            ended_s=self.now_s,
            seconds=book.elapsed_s(self.now_s),
            goal=book.settings.goal,
            counted=book.counted,
            invited=len(self.visits),
            on_time_counted=sum(phone in book.receipts for phone in on_time) / max(1, len(on_time)),
            receipt_p99_s=float(np.percentile(self._waits_s or [0], 99)),
            kept_out_s=float(np.mean(self._outside_s or [0])),
            longest_out_s=max(self._outside_s, default=0),
            longest_wait_s=max(self._waits_s, default=0),
            by_server=[server.counted for server in self.servers],
            check_ins=self.check_ins,
            starved=len(book.shortfalls()),
            by_maker=book.by_maker,
            names=[self.visits[phone].name for phone in book.receipts],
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

    def __init__(
        self, cluster, size, awake_hours=(24,), rare=0.35, bedtime_spread_hours=2.5, seed=0, within_s=None
    ):
        rng = np.random.default_rng(seed)
        self._cluster, self._due = cluster, defaultdict(list)
        self.makers = rng.choice(len(MAKERS), size, p=MAKER_SHARES).tolist()
        self.reaches = np.where(rng.random(size) < rare, 0, 8).tolist()
        self.hours = rng.choice(awake_hours, size).tolist()
        middles_s = 3600 * rng.normal(2, bedtime_spread_hours, size)
        self._wakes_s = (middles_s - 1800 * np.array(self.hours)).tolist()
        self.absent = set()
        for phone, at_s in enumerate(rng.uniform(0, within_s or min(600, size / 100), size).tolist()):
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


class Roamers:
    """Phones that keep each server's time, but only with that server. They ask one server a round."""

    def __init__(self, cluster, size):
        self._cluster, self._size = cluster, size
        self._due_s, self._asked_in = defaultdict(float), {}

    def tick(self):
        cluster = self._cluster
        for phone in range(self._size):
            server = min(cluster.servers, key=lambda one, phone=phone: self._due_s[phone, one])
            is_due = cluster.now_s >= self._due_s[phone, server] and cluster.rng.random() < 0.1
            if is_due and self._asked_in.get(phone) != cluster.book.number:
                wait_s, _ = cluster.check_in(MAKERS[phone % 9], f"roams{phone}", server=server)
                self._due_s[phone, server] = cluster.now_s + wait_s
                self._asked_in[phone] = cluster.book.number


def play(cluster, crowds, rounds=None, seconds=None, each_tick=lambda: None):
    """Run for so many more rounds or seconds, and return the rounds that ended."""
    first, until_s = len(cluster.rounds), cluster.now_s + (seconds or 20_000 * rounds)
    while cluster.now_s < until_s and len(cluster.rounds) - first != rounds:
        for crowd in crowds:
            crowd.tick()
        each_tick()
        cluster.tick()
    return cluster.rounds[first:]
