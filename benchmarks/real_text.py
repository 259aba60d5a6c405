"""Fine-tunes the pre-trained stand-in on nine makers' real text, with the product's learning code.

    python benchmarks/real_text.py --quick --json   # beside full-model FedAdam and random layers
    python benchmarks/real_text.py --long --json    # a narrow model: 5,000 phones, for up to 2,000 rounds
    python benchmarks/real_text.py --lean           # at full length, and also with 4-bit and 6-bit codes
    python benchmarks/real_text.py --private --quick --json   # with a privacy budget, beside a run without
    python benchmarks/real_text.py --only ours --set model=gpt2 --set phones=64 --set text=second

The first run fetches the corpora and pre-trains the stand-in, and keeps both in ~/.cache/layerfold.
benchmarks/learning.md has the method and the results.
"""

import argparse
import json
import multiprocessing
import os
import sys
from collections.abc import Iterator, Mapping
from concurrent.futures import ProcessPoolExecutor, as_completed
from fnmatch import fnmatch
from pathlib import Path
from typing import Any, NamedTuple

os.environ["OMP_NUM_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"
sys.path.insert(0, str(Path(__file__).parents[1]))

import msgspec
import numpy as np

from benchmarks.study import corpora, subjects, suite
from benchmarks.study.planted import Planted, PlantedPrivate
from benchmarks.study.private import Private
from benchmarks.study.rounds import Training
from benchmarks.study.run import BASELINE, FEDADAM, Curve, Run
from layerfold.support import config


class Method(NamedTuple):
    changes: dict[str, Any]
    """To the fields of `Run`."""
    training: type[Training] = Training


_BUDGET = {"epsilon": 8, "cohort": 5000}
METHODS = {
    "ours": Method({}),
    "full_fedadam": Method(FEDADAM | {"fixed_rate": 4e-3}),
    "random": Method(BASELINE | {"choice": "random", "recomputing": 0, "fixed_rate": 5e-4}),
    "lean": Method({"codes": True}),
    "private": Method(_BUDGET, Private),
    "planted": Method({"cohort": _BUDGET["cohort"]}, Planted),
    "planted_private": Method(_BUDGET, PlantedPrivate),
}
"""The baselines' rates are the best of those in benchmarks/learning.md, which were tried on the stand-in."""
USUAL = ["ours", "full_fedadam", "random"]
QUICK = {"rounds": 100, "phones": 512, "score_every": 5}
QUICK_PRIVATE = {"rounds": 300, "phones": 256, "score_every": 25}
"""Privacy lives on many rounds."""


def _train(name: str, run: Run, training: type[Training]) -> tuple[str, Curve]:
    return name, training(run).train(name)


def train(
    runs: Mapping[str, Run], trainings: Mapping[str, type[Training]], options: argparse.Namespace
) -> Iterator[tuple[str, Curve]]:
    """Each in a process of its own, the longest first."""
    for model, text, width in {(run.model, run.text, run.width) for run in runs.values()}:
        print("Text:", "; ".join(corpora.credits(text)))
        subjects.prepare(model, text, width)
    threads = max(1, options.workers // len(runs))
    runs = {name: msgspec.structs.replace(run, threads=run.threads or threads) for name, run in runs.items()}
    longest_first = sorted(runs, key=lambda name: -runs[name].rounds * runs[name].phones)
    with ProcessPoolExecutor(min(len(runs), options.workers), multiprocessing.get_context("spawn")) as pool:
        for done in as_completed(
            [pool.submit(_train, name, runs[name], trainings[name]) for name in longest_first]
        ):
            name, curve = done.result()
            if options.out:
                with options.out.open("ab") as file:
                    file.write(msgspec.json.encode((name, runs[name], curve)) + b"\n")
            yield name, curve


def bytes_until(curve: Curve, loss: float) -> float | None:
    there = int(np.argmax(curve.overall <= loss))
    if not there:
        return None
    last_two = [there, there - 1]
    return float(np.interp(loss, curve.overall[last_two], np.take(curve.uploaded_bytes, last_two)))


def summary(curves: dict[str, Curve]) -> dict[str, float | None]:
    start = next(iter(curves.values())).overall[0]
    found = {"loss_start": start} | {f"loss_{name}": curve.overall[-1] for name, curve in curves.items()}
    if ours := curves.get("ours"):
        found["worst_rise"] = ours.overall.max() - start
        found["worst_maker_gain"] = np.subtract(ours.losses[0], ours.losses[-1]).min()
    if ours and (fedadam := curves.get("full_fedadam")):
        found["share_of_fedadam_gain"] = (start - ours.overall[-1]) / (start - fedadam.overall[-1])
        both_reach = max(ours.overall[-1], fedadam.overall[-1])
        theirs = bytes_until(fedadam, both_reach)
        for name in sorted(curves.keys() & {"ours", "lean"}):
            spent = bytes_until(curves[name], both_reach)
            found[f"bytes_to_equal_loss_{name}"] = spent and theirs and spent / theirs
    if private := curves.get("private"):
        found["epsilon"] = private.epsilon
        found["worst_maker_gain"] = np.subtract(private.losses[0], private.losses[-1]).min()
    if private and ours:
        found["gain_kept"] = (start - private.overall[-1]) / (start - ours.overall[-1])
    return {key: value and round(float(value), 4) for key, value in found.items()}


def long_runs(options: argparse.Namespace) -> dict[str, float]:
    patterns, changes = options.only or suite.USUAL, config.assignments(options.set)
    runs = {
        name: config.convert(config.merged(suite.NARROW | values, changes), Run, "--set")
        for name, values in suite.RUNS.items()
        if any(fnmatch(name, pattern) for pattern in patterns)
    }
    if not runs:
        raise SystemExit(f"--only matches none of {', '.join(suite.RUNS)}")
    curves, trainings = {}, {name: Private if run.epsilon else Training for name, run in runs.items()}
    for name, curve in train(runs, trainings, options):
        curves[name] = curve
        print(f"{name}: gained {curve.gain():.3f} in {curve.rounds[-1]} rounds", flush=True)
    return suite.summary(curves)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--quick", action="store_true", help="100 rounds of 512 phones, not 300 of 1,024")
    parser.add_argument("--long", action="store_true", help="the runs of study/suite.py")
    parser.add_argument("--json", action="store_true", help="end with the summary as one line of JSON")
    for name in sorted(METHODS.keys() - USUAL):
        parser.add_argument(f"--{name}", action="append_const", const=name, dest="more", help="also this one")
    parser.add_argument("--only", action="append", help="a method, or with --long a pattern of runs")
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help="a field of Run")
    parser.add_argument("--workers", type=int, default=os.cpu_count())
    parser.add_argument("--out", type=Path, help="add each run and its curve to this file of JSON lines")
    options = parser.parse_args()
    if options.long:
        print(json.dumps(long_runs(options), indent=None if options.json else 2))
        return
    if unknown := set(options.only or ()) - METHODS.keys():
        parser.error(f"--only {min(unknown)} is none of {', '.join(METHODS)}")
    runs, is_private = {}, "private" in (options.more or []) + (options.only or [])
    usual, quick = (["ours"], QUICK_PRIVATE) if is_private else (USUAL, QUICK)
    for name in (options.only or usual) + (options.more or []):
        values = config.merged(quick if options.quick else {}, METHODS[name].changes)
        runs[name] = config.convert(config.merged(values, config.assignments(options.set)), Run, "--set")
    trained = dict(train(runs, {name: METHODS[name].training for name in runs}, options))
    curves = {name: trained[name] for name in runs}
    for name, curve in curves.items():
        by_maker = " ".join(f"{loss:.3f}" for loss in curve.losses[-1])
        print(f"{name}: {curve.overall[-1]:.3f} after {curve.uploaded_bytes[-1] / 1e9:.0f} GB ({by_maker})")
        for leak in curve.leaks:
            print(f"  {leak}")
    found = summary(curves)
    if is_private:
        found |= {
            "phones_drawn": runs["private"].phones,
            "phones_that_epsilon_assumes": runs["private"].cohort,
        }
    print(json.dumps(found, indent=None if options.json else 2))


if __name__ == "__main__":
    main()
