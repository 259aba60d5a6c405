"""Doors of commits in a model that plays a round in milliseconds, for searching among rules."""

import heapq, itertools, math, random
from collections import deque
from statistics import fmean
from journal.experiments.doors import statistics_door as old


class Old:
    def __init__(self, p):
        self.p, self.door, self.pace = p, old.Commits(1.5), old.Pace()
        self.waiting = self.door.waiting

    def counted(self, n, full, due, now):
        self.door.speed.counted(n, full * old.FULL_OF_SUMS, due, now)

    def hear(self, doors, now):
        told = [d.door.usual_s for d in doors if d is not self and now < d.door.speed.last.ended_s + 4]
        self.door.others_s = fmean(told) if told else math.inf
        self.door.speed.grows_elsewhere = 3 * sum(d.door.speed.grows for d in doors if d is not self) >= max(
            2, len(doors)
        )

    def admits(self, s, now):
        return self.p.get("none") or self.door.admits(s, now)

    def let_in(self, u, now):
        pass

    def arrived(self, u, now):
        self.waiting[u] = now

    @property
    def has_room(self):
        return self.door.have_room_to_grow


class Window:
    def __init__(self, p):
        self.p, self.waiting, self.seen, self.others_s = p, {}, deque(maxlen=64), math.inf
        self.alls = deque(maxlen=64)
        self.pace, self.arriving, self.out_s, self.ended_s = old.Pace(), {}, -math.inf, -math.inf
        self.most, self.wait_s, self.usual_s, self.has_room, self.body_s = p["first"], p["A"], 0, True, 0.0

    def counted(self, n, full, due, now):
        p = self.p
        if self.seen and now - due > max(1, p["reset"] * max(t for _, t in self.seen)):
            self.seen.clear()
            self.alls.clear()
        self.seen.append((n, max(0.01, now - due)))
        self.ended_s = now
        self.alls.append(self.during)
        seen = list(self.seen)
        last = seen[-4:]
        self.usual_s = fmean([t for _, t in last], [n for n, _ in last])
        few = max(p["few"], max(n for n, _ in seen[-p["mq"] :]) / p["ratio"])
        fixed = sorted(t for _, t in seen[-p["mq"] :])[int(p["q"] * len(seen[-p["mq"] :]))] * any(
            n <= few for n, _ in seen[-p["mq"] :]
        )
        self.wait_s = min(p["Amax"], max(p["A"], p["k"] * fixed))
        if p["small"]:
            few = [t for n, t in seen[-p["mq"] :] if n <= p["small"]]
            self.wait_s = min(p["Amax"], max(self.wait_s, p["ks"] * fmean(few or [0])))
        if p["g"]:
            large = max(
                p["large"] * fmean(n for n, _ in seen[-p["mu"] :]), p["top"] * max(seen[-p["mu"] :])[0]
            )
            best = max(n / t for n, t in seen[-p["mu"] :] if n >= large)
            alls = (
                list(self.alls)[-p["mu"] :]
                if p["cluster"]
                else [
                    min(self.sharers + p["lone"], self.sharers ** p["power"] * p["each"] + p["more"]) * n
                    for n, _ in seen[-p["mu"] :]
                ]
            )
            idle = fmean(
                [t * p["dead"] - n / best for (_, t), n in zip(seen[-p["mu"] :], alls)][-p["late"] :]
            )
            self.wait_s = min(p["Amax"], max(self.wait_s, p["A"] * p["add"] + p["g"] * idle))
        self.wait_s = min(self.wait_s, max(p["steer"], 4 * self.others_s))
        r = seen[-p["mr"] :]
        self.rate = max(n / t * p["fade"] ** i for i, (n, t) in enumerate(reversed(r)))
        if p["larger"]:
            self.rate = max(n / t for n, t in r if n >= p["larger"] * max(r)[0])
        if p["mean"]:
            self.rate = sum(n for n, _ in r) / sum(t for _, t in r)
        self.most = self.rate * self.wait_s
        if self.usual_s < 4 * self.others_s:
            self.most = max(self.most, p["least"])
        self.has_room = min(t for _, t in seen[-p["ml"] :]) < self.wait_s * p["lift"]
        if p["l1"]:
            self.has_room = self.wait_s > p["l1"] or max(t for _, t in seen[-p["ml"] :]) < p["l2"]

    def hear(self, doors, now):
        told = [d.usual_s for d in doors if d is not self and now < d.ended_s + 4]
        self.others_s = fmean(told) if told else math.inf
        self.sharers = min(self.p["cap"], len(doors) if self.p["all"] else 1 + len(told))

    sharers = 1

    def admits(self, s, now):
        p = self.p
        oldest = now - next(iter(self.waiting.values()), now)
        has_line = now < self.out_s + p["line"]
        if not has_line and oldest < 1.5 + p["quick"] and (not self.seen or self.seen[-1][1] < p["quick"]):
            return True
        n = len(self.waiting)
        if p["next"] and self.seen:
            n -= self.committing if self.committing else 0
            n *= 2
        if self.seen and p["arr"]:
            n += max(0, len(self.arriving) - self.rate * self.body_s * p["arr"]) * has_line
        if p["tau"]:
            self.owed *= math.exp((self.owed_s - now) / p["tau"])
            self.owed_s = now
            n += self.owed * has_line
        if p["young"] and has_line:
            n += p["w"] * sum(now - t < p["young"] for t in self.arriving.values())
        ok = n < self.most + (s - 1) * self.most * p["sen"] and not (
            self.seen and oldest > p["stall"] * self.wait_s
        )
        if not ok:
            self.out_s = now
        self.owed += ok
        return ok

    committing = owed = owed_s = 0

    def let_in(self, u, now):
        self.arriving[u] = now

    def arrived(self, u, now):
        self.waiting[u] = now
        self.body_s += (now - self.arriving.pop(u) - self.body_s) / (8 if self.body_s else 1)


def play(door, p, seed, servers, took, shared=True, body=lambda r: 0.5, full=lambda n: 1, scale=1, rounds=1):
    """The phones of each round as a share of its goal, its receipts' p99, and the p99 from a first try."""
    rng, doors, events, order = random.Random(seed), [door(p) for _ in range(servers)], [], itertools.count()
    old._CAUTION, old._PROBE = p["caution"], p["probe"]
    for d in doors:
        d.pace.longest_hold_s, d.busy, d.began, d.last, d.line, d.odd = 30, False, -9, 0, deque(maxlen=64), 0
    goal, link, results, now = 600 * scale, [0.0], [], 0.0

    def at(t, *what):
        heapq.heappush(events, (t, next(order), *what))

    def due(i):
        d = doors[i]
        if d.waiting and not d.busy:
            d.busy = True
            at(max(now, d.began + min(1.5, 2 - d.last)), "commit", i)

    for _ in range(rounds):
        start, invited, waits, tries = now, 0, [], []
        events.clear()
        at(now, "tick", None)
        for d in doors:
            d.waiting.clear()
            d.busy = False
            d.line.clear()
            getattr(d, "arriving", {}).clear()
        while True:
            now, _, kind, x = heapq.heappop(events)
            age = now - start
            closed = age > 100 or len(waits) >= goal
            if closed and not any(d.waiting for d in doors):
                break
            if kind == "tick":
                at(now + 1.5, "tick", None)
                wanted = min(1, (age + 1.5) / 60) * goal * 1.015 - invited
                haste = min(2, max(1.1, (wanted / goal + max(0, 1 - age / 60)) * 60 / max(1.5, 70 - age)))
                for d in doors:
                    d.hear(doors, now)
                    if d.has_room:
                        d.pace.lift()
                    d.odd += min(
                        d.pace.per_s(1.5) * 1.5, max(0, wanted) / servers, haste * 15 * scale / servers
                    ) * (age < 87)
                    while d.odd >= 1:
                        d.odd -= 1
                        invited += 1
                        at(now + rng.uniform(0, 1.5) + rng.uniform(8, 16), "knock", (now, set(), None))
            elif kind == "knock" and not closed:
                x = (*x[:2], x[2] or now)
                d = doors[i := rng.randrange(servers)]
                lo, hi = min(d.line, default=x[0]), max(d.line, default=x[0])
                if d.admits(min(2, max(0, hi - x[0]) / max(1, hi - lo)), now):
                    d.pace.let_in += 1
                    d.let_in(u := (next(order), x[2]), now)
                    at(now + body(rng), "body", (i, u))
                else:
                    d.pace.kept_out += not (p["once"] and i in x[1])
                    x[1].add(i)
                    d.line.append(x[0])
                    at(now + rng.uniform(1, 3), "knock", x)
            elif kind == "body" and not closed:
                doors[x[0]].arrived(x[1], now)
                due(x[0])
            elif kind == "commit":
                d = doors[x]
                d.batch, d.began = list(d.waiting), now
                d.committing = len(d.batch)
                d.before = len(waits)
                link[0] = max(now, link[0] * shared) + took(rng, len(d.batch), now, x)
                at(link[0] + 0.02, "done", x)
            elif kind == "done":
                d = doors[x]
                d.busy, d.last, d.committing = False, now - d.began, 0
                waits += [now - d.waiting.pop(u) for u in d.batch]
                tries += [now - u[1] for u in d.batch]
                d.during = len(waits) - d.before
                if not closed:
                    d.counted(len(d.batch), full(len(d.batch)), d.began, now)
                due(x)
        results.append((len(waits) / goal, *(sorted(w)[len(w) * 99 // 100] for w in (waits, tries))))
    return results[-1]


def logn(m, s, top=99):
    return lambda r, *_: min(top, r.lognormvariate(math.log(m), s))


def far(n):
    return n / 400


def logged(per_s):
    """As real commits: a log of four updates or more is stored again as sums, a few in each later commit."""
    owed = [0] * 8

    def took(rng, n, now, server):
        paid = min(4, owed[server] * (now > 12) + n * (n > 3))
        owed[server] = owed[server] * (now > 12) + n * (n > 3) - paid
        return (n + paid) / per_s

    return took


def slow(r):
    return r.lognormvariate(math.log(6), 0.6)


CASES = {  # The least share wanted, the longest p99 wanted, and the case.
    "u1-7": (0.95, 14, dict(servers=1, took=lambda r, *_: r.uniform(1, 7), full=far)),
    "ln3": (0.95, 14, dict(servers=1, took=logn(3, 0.7, 7), full=far)),
    "ln1.1": (0.95, 14, dict(servers=1, took=logn(1.1, 0.7), full=far)),
    "u3srv": (0.95, 14, dict(servers=3, shared=False, took=lambda r, *_: r.uniform(1, 7), full=far)),
    "flat7": (0.9, 15, dict(servers=1, took=lambda *_: 7)),
    "turn4": (0.99, 9, dict(servers=1, took=lambda r, n, t, i: 4 if t > 25 else 0.3)),
    "turn6x": (
        0.99,
        6,
        dict(servers=6, shared=False, scale=2, took=lambda r, n, t, i: 2.5 if t > 25 else 0.3),
    ),
    "ln6x": (0.99, 9, dict(servers=6, shared=False, scale=2, took=logn(1.5, 0.5), full=far)),
    "half8": (0.6, 12, dict(servers=8, took=lambda r, n, *_: n / 5)),
    "turn2": (0.99, 9, dict(servers=1, took=lambda r, n, t, i: 2 if t > 25 else 0.3)),
    "half": (0.62, 4.6, dict(servers=2, took=lambda r, n, *_: n / 5)),
    "half#2": (0.62, 4.4, dict(servers=2, took=lambda r, n, *_: n / 5, rounds=2)),
    "halfF": (0.55, 5, dict(servers=2, took=lambda r, n, *_: 0.2 + n / 5)),
    "4xF": (0.3, 5, dict(servers=1, scale=2, took=lambda r, n, *_: 0.5 + n / 6)),
    "logs2": (0.5, 5, dict(servers=2, took=logged(11), full=lambda n: n / 1000)),
    "logs3": (0.4, 7, dict(servers=3, took=logged(7.4), full=lambda n: n / 1000)),
    "logs1": (0.3, 5, dict(servers=1, took=logged(5.5), full=lambda n: n / 1000)),
    "flat1.25": (0.99, 3, dict(servers=1, took=lambda *_: 1.25)),
    "third": (0.4, 8, dict(servers=3, took=lambda r, n, *_: n / 3)),
    "falls": (0.6, 10, dict(servers=2, took=lambda r, n, t, i: n / 5 if t > 30 else 0.1)),
    "4x": (0.3, 5, dict(servers=1, scale=4, took=lambda r, n, *_: n / 10)),
    "bodies": (0.6, 10, dict(servers=2, took=lambda r, n, *_: n / 5, body=slow)),
    "bodies18": (0.5, 10, dict(servers=2, took=lambda r, n, *_: n / 5, body=lambda r: 3 * slow(r))),
    "bodiesF": (0.95, 6, dict(servers=1, took=lambda r, n, *_: 2.5, body=slow, full=far)),
    "steer": (0.95, 3, dict(servers=3, shared=False, took=lambda r, n, t, i: 2 * n if i == 0 else 0.02)),
}
BASE = dict(caution=0.4, probe=1.5, once=True)
STUDY = BASE | dict(
    first=8,
    A=3,
    Amax=99,
    k=3,
    mq=32,
    small=0,
    ks=0,
    g=0,
    mu=16,
    add=0,
    dead=1,
    late=32,
    power=1,
    each=1,
    lone=99,
    large=0,
    top=0,
    larger=0,
    more=0,
    tau=0,
    young=0,
    w=1,
    q=0,
    l1=0,
    l2=0,
    reset=999,
    few=2,
    ratio=1,
    cap=99,
    cluster=0,
    all=1,
    steer=99,
    mr=4,
    fade=1,
    mean=0,
    least=4,
    ml=2,
    lift=0.5,
    line=0,
    quick=-9,
    next=0,
    arr=0,
    sen=0,
    stall=99,
)


def table(door, p, seeds):
    cells, loss = [], 0.0
    for name, (share, wait, case) in CASES.items():
        runs = [
            play(door, p, seed, **case)
            for seed in (
                range(seeds[0], seeds[0] + 2 * len(seeds)) if name in ("u1-7", "ln3", "u3srv") else seeds
            )
        ]
        loss += fmean(
            20 * max(0, 1 - r[0] / share)
            + (4 if name in ("half", "half#2", "4x") else 1) * max(0, math.log(r[1] / wait))
            + (1 if share > 0.8 else 0.5) * max(0, math.log(r[2] / 25))
            for r in runs
        )
        waits = sorted(r[1] for r in runs)
        cells.append(
            f"{name} {min(r[0] for r in runs):.2f} {waits[len(waits) // 2]:.1f}/{waits[-1]:.1f} ({max(r[2] for r in runs):.0f})"
        )
    return loss, " | ".join(cells)


if __name__ == "__main__":
    for name, door, p in [
        ("0.7.0", Old, BASE | dict(once=False)),
        ("once", Old, BASE),
        ("none", Old, BASE | dict(none=1)),
        ("study", Window, STUDY),
    ]:
        print(name, *table(door, p, range(20)), flush=True)
