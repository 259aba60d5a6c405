"""Times `layerfold rehearse` beside a real cluster and Flower's simulator, in turns, and compares the curves.

    python -m benchmarks.rehearsal distilbert/distilgpt2 rehearsal cluster --repeats 3
    python -m benchmarks.rehearsal distilbert/distilgpt2 rehearsal flower --flower /tmp/flower/bin/python

That Python needs `flwr[simulation]`, and this environment's packages after its own, by a `.pth` file.
The cluster has three storage nodes, two aggregators and TLS, and shares the cores with its phones.
`round_s` is the mean of the rounds after the first that were not scored. `wall_s` is of the whole command,
and for the cluster that leaves out `up` and `init`.
"""

import argparse
import asyncio
import itertools
import json
import re
import statistics
import sys
import tempfile
import time
from asyncio.subprocess import PIPE
from pathlib import Path

from benchmarks.study import corpora
from layerfold.local import LocalCluster

USERS, CHARACTERS = 60, 10_000
PATIENT = {"fence_after_s": 20, "give_up_s": 120, "flush_s": 30}
"""A server that the phones starve should not be taken for dead."""


async def output_of(*command):
    process = await asyncio.create_subprocess_exec(*map(str, command), stdout=PIPE, stderr=PIPE)
    out, errors = (one.decode() for one in await process.communicate())
    if process.returncode:
        raise SystemExit(errors)
    return out, errors


def layerfold(*arguments):
    return output_of(sys.executable, "-m", "layerfold", *arguments)


def write_text(folder, sources):
    for source in sources:
        text = corpora.training_text(source)
        (folder / source).mkdir(parents=True)
        for user in range(USERS):
            (folder / source / f"{user}.txt").write_text(text[user * CHARACTERS : (user + 1) * CHARACTERS])


def figures(began_s, ends_s, points):
    """`ends_s` has the time at which each round was done, from round 0."""
    losses = {point["round"]: round(point["overall"]["loss"], 4) for point in points}
    lengths = enumerate((end - start for start, end in itertools.pairwise(ends_s)), 1)
    unscored = [length for number, length in lengths if number > 1 and number not in losses]
    return {
        "wall_s": round(time.monotonic() - began_s, 1),
        "round_s": round(statistics.fmean(unscored), 2) if unscored else None,
        "losses": losses,
        "makers": {maker: round(one["loss"], 4) for maker, one in points[-1]["makers"].items()},
    }


async def rehearsal(options, place, text, common, settings, *more):
    began_s = time.monotonic()
    out, told = await layerfold("rehearse", options.model, text, *common, *settings, "--out", place, *more)
    ends_s = [float(one.replace(",", "")) for one in re.findall(r"after ([\d.,]+) s", told)]
    return figures(began_s, ends_s, json.loads(out)["defaults"]["points"]) | {
        "shortcuts": "Phones take shortcuts" in told
    }


async def cluster(options, place, text, common, settings):
    async with LocalCluster(place, makers=options.text, tls=True, aggregator_settings=PATIENT) as servers:
        config = "--config", servers.config_path
        await layerfold("init", options.model, *settings, *config)
        await servers.ready()
        await layerfold("retention", "--versions", 3, "--yes", *config)
        began_s, workers = time.monotonic(), ["--workers", options.workers] * bool(options.workers)
        out, _ = await layerfold("simulate", "--text", text, *common, *config, *workers)
        lines = [json.loads(line) for line in out.splitlines()]
        assert all(line["outcomes"] == {"counted": options.phones} for line in lines[1:]), lines
        return figures(
            began_s, [one["after_s"] for one in lines], [one["point"] for one in lines if one["point"]]
        )


async def flower(options, text, seed, *more):
    began_s, script = time.monotonic(), Path(__file__).with_name("flower_rehearsal.py")
    sizes = "--rounds", options.rounds, "--phones", options.phones, "--seed", seed
    out, _ = await output_of(options.flower, script, options.model, text, *sizes, *more)
    rounds_s = json.loads(out.splitlines()[-1])["rounds_s"]
    return {
        "wall_s": round(time.monotonic() - began_s, 1),
        "round_s": round(statistics.fmean(rounds_s[1:]), 2),
    }


async def one_run(options, kind, seed):
    with tempfile.TemporaryDirectory(prefix="layerfold-rehearsal-") as scratch:
        place, text = Path(scratch, "run"), Path(scratch, "text")
        write_text(text, options.text)
        small = f"goal={options.phones}", "quorum=2", "quorum_wait_s=0", "invite_s=0", "return_rate=0.5"
        settings = [word for one in (*small, *options.set) for word in ("--set", one)]
        every = options.score_every or options.rounds
        common = "--rounds", options.rounds, "--score-every", every, "--seed", seed, "--json"
        if kind.startswith("flower"):
            return await flower(options, text, seed, *["--shortcuts"] * (kind != "flower"))
        if kind == "cluster":
            return await cluster(options, place, text, common, settings)
        more = ["--phones", options.phones, *["--exact"] * (kind == "exact")]
        return await rehearsal(options, place, text, common, settings, *more)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("model")
    parser.add_argument(
        "kinds", nargs="+", choices=["rehearsal", "exact", "cluster", "flower", "flower-shortcuts"]
    )
    parser.add_argument(
        "--text", nargs="+", choices=corpora.SOURCES, default=["newswire", "rural", "swedish"]
    )
    parser.add_argument("--rounds", type=int, default=4)
    parser.add_argument("--phones", type=int, default=24)
    parser.add_argument("--score-every", type=int, help="by default only the first and the last are scored")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--seed", type=int, default=0, help="of the first repeat")
    parser.add_argument("--workers", type=int, help="the cluster's training processes")
    parser.add_argument("--flower", metavar="PYTHON")
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help="a round setting")
    options = parser.parse_args()
    for seed in range(options.seed, options.seed + options.repeats):
        for kind in options.kinds:
            found = {"model": options.model, "kind": kind, "seed": seed, "phones": options.phones}
            print(json.dumps(found | asyncio.run(one_run(options, kind, seed))), flush=True)


if __name__ == "__main__":
    main()
