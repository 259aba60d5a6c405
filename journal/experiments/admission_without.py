"""What each of admission's other rules is worth, in the model. See ../longer-commits-first.md.

From the root: `python -m journal.experiments.admission_without`.
"""

import math
from contextlib import nullcontext
from unittest.mock import patch

from msgspec.structs import replace

from benchmarks.admission import USUAL, show
from benchmarks.admission_model import FLOAT32, LEAN, Cluster, WalkIns, play
from layerfold.aggregator.admission import timetable
from layerfold.aggregator.admission.flight import Flight
from layerfold.aggregator.admission.link import Link
from layerfold.aggregator.admission.pace import Pace
from layerfold.aggregator.admission.quota import Quota

A_THIRD = USUAL.goal / USUAL.invite_s / 3
SHORT = replace(USUAL, goal=1000, quorum=4, deadline_s=180, invite_s=108, phone_s=54, quorum_wait_s=18)
NEVER_SLOW = property(lambda _: 0.0, lambda *_: None)
NO_FLIGHT = patch.object(Flight, "most", lambda *_: math.inf)
CASES = {
    "the flight, jammed CDN": (NO_FLIGHT, USUAL, {"capacity_per_s": {"cdn": A_THIRD}}),
    "the flight, sound CDN": (NO_FLIGHT, USUAL, {"capacity_per_s": {"cdn": 1000}}),
    "the next round's aim": (
        patch.object(Quota, "_next_aim", lambda _: math.inf),
        USUAL,
        {"capacity_per_s": {"cdn": A_THIRD}, "sets_files_url": False},
    ),
    "the link's slow phones": (
        patch.object(Link, "_slow_phones_s", NEVER_SLOW, create=True),
        USUAL,
        {"sizes_mb": FLOAT32, "slowness": 3},
    ),
    "the pace": (
        patch.object(Pace, "per_s", lambda *_: math.inf),
        USUAL,
        {"capacity_per_s": {"upload": A_THIRD}},
    ),
    "the fit of trips": (patch.object(timetable, "median_trip_s", lambda *seen: seen[-1]), SHORT, {}),
}

if __name__ == "__main__":
    for name, (removal, settings, changes) in CASES.items():
        for word, change in ("with", nullcontext()), ("without", removal):
            with change:
                vars(cluster := Cluster(settings)).update({"sizes_mb": LEAN} | changes)
                show(f"{word} {name}", play(cluster, [WalkIns(cluster, 30)], 2))
