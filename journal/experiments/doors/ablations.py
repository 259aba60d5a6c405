"""Takes out each small rule of admission in turn: `python -m journal.experiments.doors.ablations [RULE...]`.

A rule is removed by editing its module's text. Only the cases whose figures change are printed.
"""

import inspect, sys, textwrap
from multiprocessing import Pool
from unittest.mock import patch


from benchmarks.admission_model import FLOAT32, LEAN, Cluster, WalkIns, play
from layerfold.aggregator.admission.flight import Flight
from layerfold.aggregator.admission.link import Link
from layerfold.aggregator.admission.load import Load
from layerfold.aggregator.admission.quota import Quota
from tests.kit.arrivals import SMALL

NEED = SMALL.goal / SMALL.invite_s
CDN = {f"cdn 1/{n}{' warm' * warm}": ({"cdn": NEED / n}, warm, {}) for n, warm in [(3, 0), (2, 1), (10, 1)]}
CDN["cdn sound, slow phones"] = {"cdn": 1000}, 0, {"slowness": 1}
CDN |= {f"cdn sound, phones {n}": ({"cdn": 1000}, 0, {"slowness": n}) for n in (1.5, 2.5)}
CDN |= {"cdn 1/30 warm": ({"cdn": NEED / 30}, 1, {}), "cdn 1/5": ({"cdn": NEED / 5}, 0, {})}
CACHE = {f"cache 1/{n}": ({"cdn": NEED / n}, 0, {"sets_files_url": False}) for n in (1.5, 3)}
LINK = {f"{way} 1/3": ({way: NEED / 3}, 0, {}) for way in ("download", "upload")}
LINK["slow phones"] = {}, 0, {"sizes_mb": FLOAT32, "slowness": 1.2}
LINK["slower phones"] = {}, 0, {"sizes_mb": FLOAT32, "slowness": 2}
LINK |= {f"{stage} 1/{n}": ({stage: NEED / n}, 0, {}) for stage, n in [("upload", 10), ("storage", 2)]}
RULES = {
    "flight: late scouts": (
        Flight,
        "most",
        "if (late_s := age_s - _SCOUT_TRIPS * self._last_trip_s) > 0",
        "if False",
        CDN,
    ),
    "flight: early phones": (Flight, "most", "_GROWTH * age_s)", "0)", CDN),
    "flight: schedule's need": (Flight, "most", "min(self._needed,", "min(math.inf,", CDN),
    "flight: long trips": (Flight, "most", "if self._were_long:", "if False:", CDN),
    "flight: sound trips": (Flight, "sound_s", "if self.is_long(trip_s)", "if False", CDN),
    "aim: root": (Quota, "_next_aim", "counted < expected / 3", "False", CDN | CACHE),
    "aim: still busy": (Quota, "_next_aim", "if was_still_busy and", "if False and", CDN | CACHE),
    "aim: grounded": (Quota, "_next_aim", "if self._was_grounded and", "if False and", CDN),
    "aim: slow growth": (Quota, "_next_aim", "if self.is_cut else", "if False else", CDN | CACHE),
    "quota: jam's patience": (Quota, "reckon", "if self._flight and not book.is_enough", "if False", CDN),
    "quota: line": (Quota, "reckon", "if has_line or ", "if ", LINK),
    "link: fallen": (Link, "_judge", "has_fallen or ", "", LINK),
    "link: risen": (Link, "_judge", "has_risen or ", "", LINK),
    "link: jump": (Link, "_judge", " or not 1 / _JUMP < change < _JUMP", "", LINK),
    "link: overtaken": (Link, "note_closed", "self._excuse_those_overtaken_by(transfer)", "pass", LINK),
    "load: seniority": (
        Load,
        "_seniority",
        "return min(2.0,",
        "return 1 + 0 * min(2.0,",
        {"storage 1/2": ({"storage": NEED / 2}, 0, {})},
    ),
}


def run(task):
    rule, (capacity, is_warm, changes), seed = task
    owner, name, old, new, _ = RULES.get(rule, (Load, "plan", "", "", None))
    text, found = textwrap.dedent(inspect.getsource(getattr(owner, name))), {}
    assert old in text, rule
    exec(text.replace(old, new), vars(sys.modules[owner.__module__]), found)
    with patch.object(owner, name, found[name]):
        vars(cluster := Cluster(SMALL, 2, seed)).update({"sizes_mb": LEAN, "slowness": 0.5} | changes)
        crowds, cluster.capacity_per_s = [WalkIns(cluster, 10)], dict.fromkeys(capacity, 1000)
        if is_warm:
            play(cluster, crowds, 1)
        cluster.capacity_per_s = capacity
        rounds = play(cluster, crowds, 3 - is_warm)
    return (
        [one.counted for one in rounds],
        min(one.on_time_counted for one in rounds),
        max(one.longest_out_s for one in rounds),
    )


def figures(pool, rule, case):
    counts, on_time, out_s = zip(*pool.map(run, [(rule, case, seed) for seed in range(2)]))
    return f"{[sum(one) // 2 for one in zip(*counts)]} {min(on_time):.0%} {max(out_s):.0f} s"


if __name__ == "__main__":
    usual = {}
    with Pool(2) as pool:
        for rule in sys.argv[1:] or RULES:
            print(rule, flush=True)
            for name, case in RULES[rule][-1].items():
                usual[name] = usual.get(name) or figures(pool, None, case)
                if (without := figures(pool, rule, case)) != usual[name]:
                    print(f"    {name:24} with {usual[name]:32} without {without}", flush=True)
