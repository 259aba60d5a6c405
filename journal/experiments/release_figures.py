"""One turn of a release's benchmarks, with a short line for each: `release_figures.py JOB...`.

It uses whichever Layerfold its interpreter has, so run it with each release's in turns.
Jobs that are joined by `+` run side by side, on equal shares of the cores.
`idle` starts its cluster at once, and times it when the other jobs have ended.
`flower` needs an environment at `FLOWER_PYTHON`, as `benchmarks/flower_round.py` says.
"""

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
BENCH = [sys.executable, "-m", "layerfold", "bench", "--json"]
WHITENED = [sys.executable, str(HERE / "whitened.py"), "bench", "--json"]
FLOWER = [os.environ.get("FLOWER_PYTHON", "python"), str(HERE.parents[1] / "benchmarks/flower_round.py")]
FLAT = "--lean --tls --phones 5000 --senders 200 --processes 12"
PACED = "--paced --tls --lean --processes 12"
# A speed other than 1 only skips the measuring of idle models.
JOBS = {
    "paced": (BENCH, PACED),
    "cdn": (BENCH, f"{PACED} --cdn"),
    "flat": (BENCH, FLAT),
    "masked": (BENCH, f"{FLAT} --masked"),
    "close": (BENCH, f"{FLAT} --warm-up --timeline"),
    "second": (BENCH, f"{FLAT} --warm-up"),
    "whitened": (WHITENED, f"{FLAT} --warm-up"),
    "eight": (
        BENCH,
        "--lean --tls --phones 10000 --senders 400 --processes 12 --aggregators 1 --aggregator-cores 8",
    ),
    "quick": (BENCH, "--phones 5000 --aggregators 4 --senders 64 --processes 4"),
    "many": (BENCH, "--models 32 --speed 1.0001 --seconds 75 --processes 12"),
    "one": (BENCH, "--models 1 --speed 1.0001 --seconds 75 --processes 12"),
    "flower": (FLOWER, "--tls --update-bytes 4240000 --phones 448 --rounds 2 --cores 8"),
}
SHOWN = {
    "verified": "ok",
    "acknowledged": "n",
    "round_seconds": "s",
    "updates_per_second": "rate",
    "server_core_seconds": "core",
    "server_core_seconds_per_gb": "/gb",
    "core_seconds_by_role": "roles",
    "aggregator_core_seconds_by_thread": "threads",
    "receipt_p99_seconds": "p99",
    "close_seconds": "close",
    "on_time_counted_share": "on_time",
    "peak_memory_gb": "gb",
}
IDLE_SETTLING_S, IDLE_SPELL_S = 100, 10


def short(value):
    if isinstance(value, dict):
        return ",".join(f"{name[:2]}:{short(each)}" for name, each in value.items())
    return f"{value:.4g}" if isinstance(value, float) else str(value)


def play(names):
    cores, began = sorted(os.sched_getaffinity(0)), time.monotonic()
    each, running = len(cores) // len(names), []
    for at, name in enumerate(names):
        program, options = JOBS[name]
        pinned = ["taskset", "-c", ",".join(map(str, cores[at * each :][:each]))]
        time.sleep(15 * bool(at))  # So that their closes do not share the disk.
        out = tempfile.TemporaryFile("w+")  # noqa: SIM115
        running.append(
            (name, out, subprocess.Popen([*pinned, *program, *options.split()], stdout=out, stderr=out))
        )
    for name, out, process in running:
        status = process.wait()
        out.seek(0)
        text = out.read()
        for line in text.splitlines():
            if line.startswith("{"):
                found = json.loads(line)
                words = (f"{word}={short(found[key])}" for key, word in SHOWN.items() if key in found)
                print(
                    name,
                    *words,
                    *found.get("problems", [])[:2],
                    f"({time.monotonic() - began:.0f} s)",
                    flush=True,
                )
                for one in (found, found.get("first_round", {})) if "timeline" in found else ():
                    last = one["timeline"]["slowest_closes"][0]
                    print(" ", *map(short, [*last["steps_s"], last["last_reducer"], last["warnings"]]))
        if status:
            print(name, f"FAILED with {status}:", text[-300:], flush=True)


def main(jobs):
    began, idle = time.monotonic(), None
    if "idle" in jobs:
        command = [sys.executable, str(HERE / "idle_cluster.py"), str(IDLE_SPELL_S)]
        idle = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    for job in jobs:
        if job != "idle":
            play(job.split("+"))
    if idle:
        time.sleep(max(0, began + IDLE_SETTLING_S - time.monotonic()) + 4 * IDLE_SPELL_S + 2)
        idle.send_signal(signal.SIGINT)
        for line in idle.communicate(timeout=60)[0].splitlines()[-3:]:
            print("idle", line.partition(": ")[2], flush=True)


main(sys.argv[1:])
