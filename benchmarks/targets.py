"""The figures by which a release's speed is judged, as plain numbers.

    python -m benchmarks.targets models                  # finds the most that an aggregator carries
    python -m benchmarks.targets models --rates 80 120   # just these
    python -m benchmarks.targets customer
    python -m benchmarks.targets customer --servers ../old

`models` is 32 models at 40 ms, with a site dark and one of four live aggregators killed. It needs what
`far.py` does, and a core for each 10 phones a second of the rate. `customer` is the ten-minute round.
`--servers` names another built checkout. Its servers and its client then meet this checkout's load.
Any other option goes to `layerfold bench`.
"""

import argparse
import json
import math
import os
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from layerfold.sim.bench.figures import FOR_RECEIPT, Figures
from layerfold.sim.bench.timeline.table import markdown

_HERE = Path(__file__).resolve().parents[1]
_LOAD = "sim/bench/**/*.py", "cli/bench.py", "sim/fleet.py", "sim/phones/*.py"
_OF_THE_CLIENT = "clients.py"
_LIVE_AGGREGATORS, _ROUND_S = 4, 600
_PHONES_A_S_A_PROCESS = 50
_FIRST_RATE, _STEP, _MOST_STEPS = 80, 1.25, 8
_RECEIPT_S, _LEAST_COUNTED = 3.0, 0.97


@contextmanager
def environment(servers: Path) -> Iterator[dict[str, str]]:
    """In which `python` runs that checkout's code, with this one's load."""
    with tempfile.TemporaryDirectory(prefix="layerfold-targets-") as scratch:
        own, mixed = _HERE / "src/layerfold", Path(scratch, "layerfold")
        shutil.copytree(servers / "src/layerfold", mixed)
        for file in (one for pattern in _LOAD for one in own.glob(pattern) if one.name != _OF_THE_CLIENT):
            shutil.copy(file, mixed / file.relative_to(own))
        python = servers / ".venv/bin/python"
        subprocess.run([python, "-m", "compileall", "-q", mixed], check=True)
        yield os.environ | {"PYTHONPATH": scratch, "PATH": f"{python.parent}:{os.environ['PATH']}"}


def _bench(options: argparse.Namespace, name: str, words: str, prefix: tuple[str, ...] = ()) -> Figures:
    words += f" --timeline --json --seed {options.seed} --timeout {2 * _ROUND_S}"
    command = [*prefix, "python", "-m", "layerfold", "bench", *words.split(), *options.more]
    ran = subprocess.run(command, env=options.environment, cwd=_HERE, stdout=subprocess.PIPE, check=False)
    if not ran.stdout:
        sys.exit(f"{name}: the bench failed with status {ran.returncode}")
    result: Figures = json.loads(ran.stdout)
    if options.tables:
        options.tables.mkdir(exist_ok=True)
        (options.tables / f"{name}.md").write_text(markdown(result) + "\n")
    return result


def _common(result: Figures) -> dict[str, Any]:
    timeline = result["timeline"]
    return {
        "verified": result["verified"],
        "counted": result["acknowledged"],
        "receipt_p99_s": timeline["waits"][FOR_RECEIPT][1],
        "open_at_kill_p99_s": result.get("kill", {}).get("their_receipt_p99_seconds"),
        "others_p99_s": result.get("kill", {}).get("other_receipt_p99_seconds"),
        "close_s": timeline["phases"]["the whole close, over models"][2],
        "over_floor": result["server_core_seconds"] / sum(timeline["floor_core_seconds"].values()),
        "load_busy": result["generator"]["busiest_loop_share"],
    }


def _show(name: str, row: dict[str, Any]) -> None:
    cells = (f"{key}={round(value, 2) if isinstance(value, float) else value}" for key, value in row.items())
    print(name, *cells, flush=True)


def customer(options: argparse.Namespace) -> None:
    result = _bench(options, "customer", f"--paced --tls --lean --processes 5 --speed {options.speed}")
    _show("customer", _common(result) | {"core_s": result["server_core_seconds"]})


def is_carried(options: argparse.Namespace, rate: int) -> bool:
    """`rate` is phones a second for each live aggregator."""
    per_s, name = _LIVE_AGGREGATORS * rate, f"models-{rate}"
    words = f"--models 32 --dark --phones {per_s * _ROUND_S} --seconds {options.seconds}"
    processes = math.ceil(per_s / _PHONES_A_S_A_PROCESS)
    far = sys.executable, "-m", "benchmarks.far", f"--relays={max(4, processes // 2)}", "--"
    result = _bench(options, name, f"{words} --processes {processes}", far)
    row, loops_s = _common(result), result["aggregator_core_seconds_by_thread"]["loop"]
    is_whole = row["verified"] and row["counted"] >= _LEAST_COUNTED * per_s * options.seconds
    row |= {"core_ms": result["core_ms_per_phone"], "loop_ms": 1000 * loops_s / row["counted"]}
    _show(name, row | {"carried": (carried := is_whole and row["receipt_p99_s"] <= _RECEIPT_S)})
    return bool(carried)


def models(options: argparse.Namespace) -> None:
    """With no rates given, it steps up while they are carried, or down until one is."""
    found = {rate: is_carried(options, rate) for rate in options.rates or [_FIRST_RATE]}
    while not options.rates and len(set(found.values())) == 1 and len(found) < _MOST_STEPS:
        rate = round(max(found) * _STEP if found[_FIRST_RATE] else min(found) / _STEP)
        found[rate] = is_carried(options, rate)
    if len(found) > 1:
        print("phones_a_second_an_aggregator", max((rate for rate in found if found[rate]), default=0))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("job", choices=["models", "customer"])
    parser.add_argument("--servers", type=Path, default=_HERE, help="a checkout after `make setup`")
    parser.add_argument("--rates", type=int, nargs="+", help="phones a second for each live aggregator")
    parser.add_argument("--seconds", type=int, default=120, help="of each round of `models`")
    parser.add_argument("--speed", type=float, default=1, help="of the clocks of `customer`")
    parser.add_argument("--seed", type=int, default=43)
    parser.add_argument("--tables", type=Path, help="a folder for where each run's time went")
    options, more = parser.parse_known_args()
    with environment(options.servers.resolve()) as options.environment:
        options.more = more
        (models if options.job == "models" else customer)(options)


if __name__ == "__main__":
    main()
