"""The stand-in with 1,024 phones for 1,000 rounds, under the default recipe and beside full-model FedAdam.

    python benchmarks/full_size.py STATES --train ours   # or fedadam_0.002, and so on
    python benchmarks/full_size.py STATES

A run keeps its state in the folder STATES every three minutes, so stop it at any time and repeat the command.
Without --train, the curves so far replace those of the same names in results/full_size.jsonl. All that are
there are then plotted and judged. The first run fetches the text and pre-trains, as `real_text.py` does.
"""

import argparse
import json
import os
import sys
from collections.abc import Mapping
from pathlib import Path

os.environ["OMP_NUM_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"
sys.path.insert(0, str(Path(__file__).parents[1]))

import msgspec
import numpy as np

from benchmarks.study import checkpoint, plots
from benchmarks.study.rounds import Training
from benchmarks.study.run import FEDADAM, Curve, Run
from layerfold.sim.phones.population import MAKER_SHARES
from layerfold.support import config

RESULTS = Path(__file__).with_name("results") / "full_size.jsonl"
SETTLED, LAST = 300, 200
"""In rounds: after which no maker's loss should rise, and over which the loss should still fall."""
_SIZE = {"text": "large", "rounds": 1000, "threads": 4, "score_every": 50, "scored_windows": 512}
EQUAL_UPLOADS = 164
"""Full-model phones that send as many layers as 1,024 do that choose."""
RUNS = {"ours": _SIZE | {"codes": True}} | {
    f"{name}_{rate}": _SIZE | FEDADAM | {"fixed_rate": rate, "phones": phones}
    for name, phones in (("fedadam", 1024), ("equal", EQUAL_UPLOADS))
    for rate in (0.0005, 0.001, 0.002, 0.004)
}


def collect(states: Path) -> dict[str, tuple[Run, Curve]]:
    stored = RESULTS.read_bytes() if RESULTS.exists() else b""
    lines = msgspec.json.Decoder(tuple[str, Run, Curve]).decode_lines(stored)
    found = {name: (run, curve) for name, run, curve in lines}
    found |= {path.stem: checkpoint.so_far(path) for path in sorted(states.glob("*.npz"))}
    RESULTS.write_bytes(msgspec.json.Encoder().encode_lines((name, *each) for name, each in found.items()))
    return found


def summary(found: Mapping[str, tuple[Run, Curve]]) -> dict[str, dict]:
    """FedAdam's rate fades, so only its finished runs count, averaged or not as is better."""
    figures = {}
    for name, (run, curve) in found.items():
        end, raw = curve.rounds[-1], np.dot(curve.raw_losses[-1], MAKER_SHARES)
        figures[name] = {
            "rounds": end,
            "loss": min(curve.overall[-1], raw) if run.fade else curve.overall[-1],
            "uploaded_gb": curve.uploaded_bytes[-1] / 1e9,
            "most_passes": max(curve.passes),
            "worst_maker_gain": curve.gains(0, end).min(),
        }
        if end >= SETTLED + LAST:
            figures[name] |= {"last_gain": curve.gain(end - LAST), "worst_rise": curve.rises(SETTLED).max()}
            figures[name]["fewest_phones"] = np.min(curve.fewest[2:])
    faded = {name: run for name, (run, curve) in found.items() if run.fade and curve.rounds[-1] == run.rounds}
    for name, (run, curve) in found.items():
        for key, phones in ("share_of_fedadam_gain", run.phones), ("gain_over_equal_uploads", EQUAL_UPLOADS):
            rivals = [
                each for each, its in faded.items() if (its.phones, its.rounds) == (phones, curve.rounds[-1])
            ]
            if rivals and not run.fade:
                figures[name][key] = curve.gain() / (
                    curve.overall[0] - min(figures[each]["loss"] for each in rivals)
                )
    return {
        name: {key: round(float(value), 4) for key, value in each.items()} for name, each in figures.items()
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("states", type=Path)
    parser.add_argument("--train", choices=RUNS)
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help="a field of Run")
    options = parser.parse_args()
    if name := options.train:
        run = config.convert(config.merged(RUNS[name], config.assignments(options.set)), Run, "--set")
        options.states.mkdir(parents=True, exist_ok=True)
        Training(run).train(name, options.states / f"{name}.npz")
    else:
        found = collect(options.states)
        plots.full_size({name: curve for name, (_, curve) in found.items()}, SETTLED)
        print(json.dumps(summary(found), indent=2))


if __name__ == "__main__":
    main()
