"""Admission in a model of the cluster: `python -m benchmarks.admission STUDY...`. Each prints a table."""

import functools
import itertools
import sys
from collections import Counter

import numpy as np
from msgspec.structs import replace

from benchmarks.admission_model import (
    DAY_S,
    FLOAT32,
    FULL_COMMIT_MB,
    LEAN,
    MAKERS,
    TICK_S,
    Cluster,
    Fleet,
    Roamers,
    WalkIns,
    play,
)
from layerfold.protocol.settings import RoundSettings

USUAL = RoundSettings()
NEED_PER_S = USUAL.goal / USUAL.invite_s


def show(label, rounds):
    """A cell is a round: phones counted, the share of on-time invitees among them, and in seconds its length,
    the p99 of the wait for a receipt, and the mean wait to be let in with an upload."""
    cells = (
        f"{r.counted:5} {r.on_time_counted:4.0%} {r.seconds:3.0f} "
        f"{r.receipt_p99_s:4.1f} {r.kept_out_s:2.0f} |"
        for r in rounds
    )
    print(f"{label:44}", *cells, flush=True)


def _run(new, label, rounds=3, settings=USUAL, servers=3, per_s=40, **changes):
    vars(cluster := new(settings, servers)).update(changes)
    show(label, played := play(cluster, [WalkIns(cluster, per_s)], rounds))
    return played


def calm(new):
    run = functools.partial(_run, new)
    run("usual")
    run("lean", sizes_mb=LEAN)
    run("nobody vanishes", vanish=0)
    run("half vanish", vanish=0.5)
    run("phones twice as quick", slowness=0.5)
    for times in (1.5, 2, 3):
        run(f"phones {times} times as slow", slowness=times)
    run("lean phones twice as slow", slowness=2, sizes_mb=LEAN)
    run("every commit takes 2.5 s", commit_latency_s=2.5, sizes_mb=LEAN)
    run("goal 20", settings=replace(USUAL, goal=20, quorum=2), servers=2, per_s=10)
    run("invite_s=0", settings=replace(USUAL, invite_s=0), per_s=100)


def short(new):
    """Three-minute rounds of 1,000, with the other settings left alone or scaled."""
    left = replace(USUAL, goal=1000, quorum=4, deadline_s=180)
    scaled = replace(left, invite_s=108, phone_s=54, quorum_wait_s=18)
    for name, sizes_mb in ("lean", LEAN), ("float32", FLOAT32):
        _run(new, f"{name}, only the deadline set", settings=left, sizes_mb=sizes_mb)
        for slowness in (0.3, 0.6, 1):
            _run(
                new,
                f"{name}, scaled, trips times {slowness}",
                settings=scaled,
                sizes_mb=sizes_mb,
                slowness=slowness,
            )


def large(new):
    for goal, servers in (5000, 2), (5000, 64), (50_000, 2), (50_000, 16), (50_000, 64), (200_000, 64):
        cluster = new(replace(USUAL, goal=goal), servers)
        cluster.sizes_mb, cluster.lag_s = LEAN, 4.5 if servers > 16 else 2.0
        crowds = [WalkIns(cluster, goal / 125)]
        rounds = play(cluster, crowds, 1)
        play(cluster, crowds, seconds=240)
        cluster.lose_server(with_its_phones=False)
        play(cluster, crowds, seconds=3)
        cluster.start_server()
        show(f"{goal:,} on {servers}; then one killed", rounds + play(cluster, crowds, 1))


def _overload(new, stage):
    """Three rounds on part of the capacity needed, from a cold start or after a calm round; then two calm."""
    cases = [(LEAN, 5000, 3, 10), (LEAN, 5000, 3, 3), (LEAN, 5000, 3, 1.5), (FLOAT32, 5000, 3, 10)]
    for sizes_mb, goal, servers, times in [*cases, (FLOAT32, 5000, 3, 3), (LEAN, 20_000, 16, 3)]:
        for start in ("cold", "warm"):
            cluster = new(replace(USUAL, goal=goal), servers)
            cluster.sizes_mb, crowds = sizes_mb, [WalkIns(cluster, goal / 125)]
            if start == "warm":
                play(cluster, crowds, 1)
            cluster.capacity_per_s = {stage: (per_s := goal / USUAL.invite_s / times)}
            rounds = play(cluster, crowds, 3)
            cluster.capacity_per_s = {}
            name, best = ("lean", per_s * 545) if sizes_mb == LEAN else ("float32", per_s * 510)
            show(
                f"{name}, {servers}, 1/{times}, {start} (at best {best:.0f})",
                rounds + play(cluster, crowds, 2),
            )


def sums(new):
    """Commits that store sums, on storage that carries only a part of the bodies or is slow at any load."""
    run = functools.partial(_run, new, rounds=2, sizes_mb=LEAN, full_commit_mb=FULL_COMMIT_MB)
    for times in (1.5, 2, 3, 5, 10):
        run(f"lean, 1/{times}", capacity_per_s={"storage": NEED_PER_S / times})
    run("float32, 1/3", sizes_mb=FLOAT32, full_commit_mb=140, capacity_per_s={"storage": NEED_PER_S / 3})
    for seconds in (0.4, 1.25, 2.5):
        large = {"settings": replace(USUAL, goal=30_000), "servers": 1, "per_s": 170}
        run(f"30,000 on one, every commit {seconds} s", commit_latency_s=seconds, **large)


def slow(new):
    """One server can commit only a part of its share."""
    for goal, servers in (5000, 2), (5000, 4), (20_000, 16):
        for part in (0.5, 0.2, 0.03):
            cluster = new(replace(USUAL, goal=goal), servers)
            cluster.sizes_mb = LEAN
            cluster.servers[0].commits_per_s = part * goal / USUAL.invite_s / servers
            rounds = play(cluster, [WalkIns(cluster, goal / 125)], 3)
            show(f"one of {servers} at {part:.0%}: it counts {rounds[-1].by_server[0]}", rounds)


def outage(new):
    """Storage takes nothing for a while, in the middle of the first round."""
    for (name, sizes_mb), seconds in itertools.product({"lean": LEAN, "float32": FLOAT32}.items(), (5, 30)):
        cluster = new(USUAL, 2)
        cluster.sizes_mb, crowds = sizes_mb, [WalkIns(cluster, 40)]
        play(cluster, crowds, seconds=200)
        cluster.capacity_per_s = {"storage": 0.0}
        play(cluster, crowds, seconds=seconds)
        cluster.capacity_per_s = {}
        show(f"{name}, for {seconds} s", play(cluster, crowds, 2))


def site(new):
    """One server of three is lost, with every phone that it had at work."""
    for at_s in (100, 200, 300, 360, 420):
        for room in (None, 1.3):
            cluster = new(USUAL)
            crowds = [WalkIns(cluster, 40)]
            play(cluster, crowds, 1)
            play(cluster, crowds, seconds=at_s)
            cluster.lose_server(with_its_phones=True)
            cluster.capacity_per_s = {"download": room * NEED_PER_S * 2 / 3} if room else {}
            show(
                f"lost at {at_s} s{', leaving 87% of the links needed' if room else ''}",
                play(cluster, crowds, 3),
            )


def makers(new):
    cluster = new(USUAL)
    show("eight of nine makers silent", play(cluster, [WalkIns(cluster, makers=MAKERS[:1])], 3))
    for uploads in (True, False):
        cluster = new(USUAL)
        crowds = [WalkIns(cluster, 1000, MAKERS[:1], uploads=uploads), WalkIns(cluster, 40, MAKERS[1:])]
        rounds = play(cluster, crowds, 3)
        show(f"one maker invents 1,000 phones a second, {uploads=}", rounds)
        print("  of that maker:", [one.by_maker[MAKERS[0]] for one in rounds])


def _span(label, rounds):
    fill = np.array([one.counted / one.goal for one in rounds])
    asks = np.array([one.check_ins for one in rounds])
    print(
        f"{label:34}{len(rounds):4} rounds; of the goal: least {fill.min():.0%}, mean {fill.mean():.0%}; "
        f"check-ins a round: mean {asks.mean():,.0f}, most {asks.max():,}; "
        f"starved {sum(one.starved > 0 for one in rounds)}; {np.mean([one.seconds for one in rounds]):.0f} s",
        flush=True,
    )


def _days(new, awake_hours, days=2):
    """2 million phones, and 20 more that ask every 30 s whatever they are told."""
    cluster = new(USUAL)
    fleet = Fleet(cluster, 2_000_000, awake_hours)

    def nag():
        if (phone := round(cluster.now_s / TICK_S) % 60) < 20:
            cluster.check_in(MAKERS[phone % 9], f"greedy{phone}")

    _span("the first round, when all ask", play(cluster, [fleet], 2))
    rounds = []
    for day in range(days):
        _span(f"day {day + 1}", today := play(cluster, [fleet], seconds=DAY_S, each_tick=nag))
        rounds += today
    counts = Counter(name for one in rounds for name in one.names)
    turns = np.array([counts[phone] for phone in range(len(fleet.hours))])
    mean = turns.mean()
    print(f"turns a phone: mean {mean:.2f}, most {turns.max()}, variance {turns.var():.2f}")
    print(f"with none: {np.mean(turns == 0):.1%}, where an even lottery leaves {np.exp(-mean):.1%}")
    for name, groups in ("hours awake", fleet.hours), ("maker", fleet.makers):
        print(
            f"by {name}:",
            {int(g): round(turns[np.equal(groups, g)].mean(), 2).item() for g in np.unique(groups)},
        )
    print("phones that nag:", np.mean([counts[f"greedy{phone}"] for phone in range(20)]))


def surges(new):
    cluster = new(USUAL)
    fleet = Fleet(cluster, 2_000_000)
    run = functools.partial(play, cluster, [fleet])

    def surge(label, rounds=4):
        show(label, after := run(rounds))
        _span("  and the next 6 hours", run(seconds=6 * 3600))
        print("  check-ins:", [one.check_ins for one in after])

    run(2)
    _span("settling", run(seconds=DAY_S / 2))
    run(1)
    run(seconds=300)
    cluster.lose_server(with_its_phones=True)
    surge("a site lost at 300 s")
    cluster.start_server()
    cluster.view.config.paused = True
    run(seconds=3 * 3600)
    cluster.view.config.paused = False
    surge("resumed after three hours")
    for _ in range(3):
        cluster.start_server()
        cluster.lose_server(with_its_phones=False)
    cluster.forget_beats()
    surge("every server restarted at once")
    for times in (2, 5):
        cluster.settings = replace(USUAL, goal=times * USUAL.goal)
        run(1)
        surge(f"the goal raised to {times} times")
    cluster.settings = USUAL
    run(seconds=DAY_S / 2)
    fleet.absent = {phone for phone in range(2_000_000) if phone % 10}
    surge("nine phones in ten gone for good")


def small(new):
    for size, goal in (40, 20), (1000, 100), (20_000, 5000):
        cluster = new(replace(USUAL, goal=goal, quorum=max(1, goal // 250)), 2)
        _span(f"{size} phones, goal {goal}", rounds := play(cluster, [Fleet(cluster, size)], 40))
        turns = Counter(name for one in rounds for name in one.names)
        print("  turns a phone, from", min(turns[phone] for phone in range(size)), "to", max(turns.values()))


def nagging(new):
    """Twenty phones ask every second, and twenty more do so until they win and then wait as told."""
    rules = replace(USUAL, goal=100, quorum=2, deadline_s=60, invite_s=36, phone_s=18, quorum_wait_s=6)
    for size, servers in (400, 2), (5000, 2), (5000, 8):
        cluster, due_s = new(rules, servers), [0.0] * 20
        cluster.slowness, fleet = 0.1, Fleet(cluster, size)

        def nag(cluster=cluster, due_s=due_s):
            for phone in range(round(cluster.now_s / TICK_S) % 2, 20, 2):
                maker = MAKERS[phone % 9]
                cluster.check_in(maker, f"always{phone}")
                if cluster.now_s >= due_s[phone]:
                    wait_s, visit = cluster.check_in(maker, f"sly{phone}")
                    due_s[phone] = cluster.now_s + wait_s * bool(visit)

        _span(f"{size} phones on {servers}", rounds := play(cluster, [fleet], 100, each_tick=nag))
        turns = Counter(str(name).rstrip("0123456789") for one in rounds for name in one.names)
        kinds = {"obedient": turns[""] / size} | {kind: turns[kind] / 20 for kind in ("always", "sly")}
        print("  turns a phone:", {kind: round(count, 1) for kind, count in kinds.items()})


def roaming(new):
    """Twenty phones keep each server's time, and ask another server in each round."""
    rules = replace(USUAL, goal=100, quorum=2, deadline_s=60, invite_s=36, phone_s=18, quorum_wait_s=6)
    for servers in 3, 8:
        cluster = new(rules, servers)
        cluster.slowness, fleet = 0.1, Fleet(cluster, 5000)
        play(cluster, [fleet], 20)
        _span(f"{servers} servers", rounds := play(cluster, [fleet, Roamers(cluster, 20)], 150))
        turns = Counter(isinstance(name, str) for one in rounds for name in one.names)
        print(f"  turns a phone: obedient {turns[False] / 5000:.1f}, roaming {turns[True] / 20:.1f}")


def reach(new):
    for rare in (0.003, 0.0005):
        cluster = new(USUAL)
        crowds = [Fleet(cluster, 2_000_000, rare=rare)]
        play(cluster, crowds, 2)
        _span(f"{rare:.2%} reach the low layers", play(cluster, crowds, 60))


STUDIES = {
    study.__name__: study
    for study in (
        calm,
        short,
        large,
        sums,
        slow,
        outage,
        site,
        makers,
        surges,
        small,
        nagging,
        roaming,
        reach,
    )
} | {
    **{
        stage: functools.partial(_overload, stage=stage) for stage in ("storage", "download", "upload", "cdn")
    },
    "days": functools.partial(_days, awake_hours=(24,)),
    "nights": functools.partial(_days, awake_hours=(2, 6, 6, 10, 10, 10, 24)),
}


def main(**variant):
    for name in sys.argv[1:] or STUDIES:
        print(f"\n{name}")
        STUDIES[name](functools.partial(Cluster, **variant))


if __name__ == "__main__":
    main()
