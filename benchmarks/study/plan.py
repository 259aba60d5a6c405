"""Every training of the study, by name."""

from itertools import product

from msgspec.structs import replace

from benchmarks.study.run import Run
from layerfold.learning.settings import LearningSettings

TUNING_WORLDS = (0, 1)
REPORT_WORLDS = (101, 102, 103)


def vary(run: Run, **changes: object) -> Run:
    """Takes fields of the run and of its learning settings alike."""
    learning = {key: changes.pop(key) for key in LearningSettings.__struct_fields__ if key in changes}
    return replace(run, learning=replace(run.learning, **learning), **changes)


def grid(run: Run, **options: tuple) -> dict[str, Run]:
    changes = [dict(zip(options, values, strict=True)) for values in product(*options.values())]
    return {", ".join(f"{key} {value}" for key, value in each.items()): vary(run, **each) for each in changes}


OURS = Run()
_PLAIN = vary(OURS, optimiser="adam", weights="examples", depth_factor=1, reach_power=0, steering_gain=0)
_FEDADAM = vary(_PLAIN, choice="all")

CANDIDATES = {
    "Full model, FedAdam": grid(_FEDADAM, rate=(0.7, 1, 1.4, 2))
    | grid(_FEDADAM, decay_after_rounds=(0,), rate=(0.5, 1)),
    "Full model, our optimiser": grid(vary(OURS, choice="all"), rate=(0.7, 1, 1.4)),
    "Layerfold": grid(OURS, rate=(0.7, 1, 1.4)),
    "Random layers": grid(vary(_PLAIN, choice="random"), rate=(0.5, 1, 2)),
    "Top k": grid(vary(_PLAIN, choice="top"), rate=(1, 2, 4)),
    "Greedy by gradient": grid(vary(_PLAIN, choice="greedy"), rate=(0.5, 1, 2)),
    "Consistency rule": grid(vary(_PLAIN, choice="consistent"), consistency=(1, 10), rate=(1, 2)),
    "Full model, FedAvg": grid(vary(_FEDADAM, optimiser="mean"), phone_rate=(0.2, 0.6), rate=(1, 3)),
}

_LONG = vary(OURS, rounds=500, score_every=10)
DRIFT = {"Labels intact": _LONG, "60% of labels shuffled": vary(_LONG, shuffled=0.6)}
