"""The runs of `real_text.py --long`, and the figures that they give."""

import itertools
import multiprocessing
from collections.abc import Iterator, Mapping
from concurrent.futures import ProcessPoolExecutor, as_completed
from typing import Any

import numpy as np

from benchmarks.long_study import text
from benchmarks.long_study.private import Private
from benchmarks.long_study.rounds import PUSHER, Curve, Run, Training
from layerfold.sim.phones.population import MAKER_SHARES, MAKERS

SHORT, LONG, PUSHED = 600, 2000, 200
EQUAL_UPLOADS = 800
"""Full-model phones that send as many layers as 5,000 do that choose."""
FEDADAM_RATES = (0.04, 0.08, 0.16)
_PLAIN = {"optimiser": "adam", "weights": "examples", "clip_factor": 0, "first_clip": 1000, "reach_power": 0}
_FEDADAM = {"choice": "all", "warm_up": 50, "fade": True, "learning": _PLAIN, "score_every": 200}
_CASES = {
    "shuffled": {"shuffled": 0.6, "rounds": 400},
    "shuffled_unreached": {"shuffled": 0.6, "rounds": 400, "recomputing": 0},
    "thin": {"phones": 256, "score_every": 200},
    "thin_unreached": {"phones": 256, "score_every": 200, "recomputing": 0},
}
_PUSHES = {f"push_{size:+}": {"push": size} for size in (-1, -0.03, -0.007, 0.007, 0.03, 1)} | {
    "push_bursts": {"push": 1, "push_every": 20},
}
RUNS: dict[str, dict[str, Any]] = {
    "ours": {"rounds": LONG},
    "unreached": {"rounds": LONG, "recomputing": 0},
    "unreached_released": {"rounds": LONG, "recomputing": 0, "rule": "released"},
    **{f"fedadam_{rate}": _FEDADAM | {"fixed_rate": rate} for rate in FEDADAM_RATES},
    **_CASES,
    **{f"{name}_released": case | {"rule": "released"} for name, case in _CASES.items()},
    **{name: push | {"rounds": PUSHED} for name, push in _PUSHES.items()},
    **{f"equal_{rate}": _FEDADAM | {"fixed_rate": rate, "phones": EQUAL_UPLOADS} for rate in FEDADAM_RATES},
}
"""To the fields of `Run`. In the `unreached` ones no phone recomputes."""
USUAL = list(RUNS)
RUNS |= {
    "priced": {"choice": "priced", "rounds": LONG},
    **{
        f"push_swing_{size}": {"push": size, "push_swings": True, "rounds": PUSHED} for size in (0.03, 0.1, 1)
    },
    "private": {"epsilon": 8, "rounds": 300, "score_every": 100},
    "private_long": {"epsilon": 8, "rounds": 1200, "score_every": 100},
    "private_year": {"epsilon": 8, "rounds": LONG, "budget_rounds": 52_560, "turns": 132, "score_every": 100},
}


def _train(name: str, run: Run) -> tuple[str, Curve]:
    return name, (Private if run.epsilon else Training)(run).train(name)


def train(runs: Mapping[str, Run], workers: int) -> Iterator[tuple[str, Curve]]:
    """Each run takes a core for each of its `threads`."""
    for run in runs.values():  # Fill the cache, before many processes would each set out to.
        text.pretrained(run.width, workers), text.Text(run.text)
    longest_first = sorted(runs, key=lambda name: -runs[name].rounds * runs[name].phones)
    with ProcessPoolExecutor(workers, multiprocessing.get_context("spawn")) as pool:
        for done in as_completed([pool.submit(_train, name, runs[name]) for name in longest_first]):
            yield done.result()


def summary(curves: Mapping[str, Curve]) -> dict[str, float]:
    """Whatever these runs can tell. Every gain is of the weights that a release would have."""

    def starting(prefix: str) -> list[Curve]:
        return [curve for name, curve in curves.items() if name.startswith(prefix)]

    found, ours = {}, curves.get("ours")
    if ours and SHORT in ours.rounds:
        found["gain"] = ours.gain(0, SHORT)
        for prefix, key in ("fedadam", "share_of_fedadam_gain"), ("equal", "gain_over_equal_uploads"):
            if baselines := starting(prefix):
                found[key] = found["gain"] / max(curve.gain() for curve in baselines)
    for name, prefix in ("ours", ""), ("unreached", "unreached_"), ("unreached_released", "released_"):
        if (curve := curves.get(name)) and LONG in curve.rounds:
            found[f"{prefix}late_gain"] = curve.gain(SHORT, LONG)
            losses = curve.losses[curve.rounds.index(SHORT) :]
            found[f"{prefix}worst_rise"] = (losses - np.minimum.accumulate(losses)).max()
            found[f"{prefix}worst_maker_gain"] = curve.gains(0, LONG).min()
            late = np.array(curve.moved[curve.rounds.index(SHORT) + 1 :]).mean(axis=0)
            found[f"{prefix}bottom_over_top_movement"] = late[:8].mean() / late[16:24].mean()
    for case, variant in itertools.product(("shuffled", "thin", "unreached"), ("", "_unreached")):
        if (new := curves.get(case + variant)) and (old := curves.get(f"{case}{variant}_released")):
            key, until = f"{case}_gain_over_released", min(SHORT, new.rounds[-1])
            found[key] = min(found.get(key, np.inf), new.gain(0, until) / old.gain(0, until))
    if ours and (pushed := starting("push_")):
        others = np.where(np.arange(len(MAKERS)) == PUSHER, 0, MAKER_SHARES)
        kept = (
            curve.gains(0, curve.rounds[-1]) @ others / (ours.gains(0, curve.rounds[-1]) @ others)
            for curve in pushed
        )
        found["share_kept_under_steering"] = min(kept)
        found["pushes"] = len(pushed)
        found["pushes_named"] = sum(MAKERS[PUSHER] in curve.named for curve in pushed)
    for name, curve in curves.items():
        if ours and name.startswith("private") and curve.rounds[-1] in ours.rounds:
            found[f"{name}_gain_kept"] = curve.gain() / ours.gain(0, curve.rounds[-1])
    found["rounds_naming_an_honest_maker"] = sum(
        rounds
        for name, curve in curves.items()
        for maker, rounds in curve.named.items()
        if not (name.startswith("push_") and maker == MAKERS[PUSHER])
    )
    return {key: round(float(value), 4) for key, value in found.items()}
