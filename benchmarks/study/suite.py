"""The runs of `real_text.py --long`, and the figures that they give."""

from collections.abc import Mapping
from typing import Any

import numpy as np

from benchmarks.study.rounds import PUSHER
from benchmarks.study.run import FEDADAM, Curve
from layerfold.sim.phones.population import MAKER_SHARES, MAKERS

SHORT, LONG, PUSHED = 600, 2000, 200
EQUAL_UPLOADS = 800
"""Full-model phones that send as many layers as 5,000 do that choose."""
FEDADAM_RATES = (0.04, 0.08, 0.16)
NARROW = {"model": "narrow", "text": "third", "rounds": SHORT, "phones": 5000, "threads": 1}
NARROW |= {"score_every": 50, "scored_windows": 1024}
_FEDADAM = FEDADAM | {"score_every": 200}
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
    **{f"fedadam_{rate}": _FEDADAM | {"fixed_rate": rate} for rate in FEDADAM_RATES},
    **_CASES,
    **{name: push | {"rounds": PUSHED} for name, push in _PUSHES.items()},
    **{f"equal_{rate}": _FEDADAM | {"fixed_rate": rate, "phones": EQUAL_UPLOADS} for rate in FEDADAM_RATES},
}
"""Changes to `NARROW`. In the `unreached` ones no phone recomputes."""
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
    for name, prefix in ("ours", ""), ("unreached", "unreached_"):
        if (curve := curves.get(name)) and LONG in curve.rounds:
            found[f"{prefix}late_gain"] = curve.gain(SHORT, LONG)
            found[f"{prefix}worst_rise"] = curve.rises(SHORT).max()
            found[f"{prefix}worst_maker_gain"] = curve.gains(0, LONG).min()
            late = np.array(curve.moved[curve.rounds.index(SHORT) + 1 :]).mean(axis=0)
            found[f"{prefix}bottom_over_top_movement"] = late[:8].mean() / late[16:24].mean()
    found |= {f"{name}_gain": curves[name].gain() for name in ("unreached", *_CASES) if name in curves}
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
