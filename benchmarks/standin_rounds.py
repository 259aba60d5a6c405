"""Fine-tunes the pre-trained stand-in on generated text through a real cluster, and verifies every round.

python benchmarks/standin_pretrain.py    # once
python benchmarks/standin_rounds.py --rounds 100 --goal 64 --workers 4
"""

import argparse
import asyncio
import json
import resource
import tempfile
import time
from collections import Counter
from contextlib import aclosing
from pathlib import Path

import msgspec
import torch
from safetensors.torch import load_file
from standin_pretrain import WEIGHTS

from layerfold.client import Client
from layerfold.local import LocalCluster
from layerfold.protocol.settings import RoundSettings
from layerfold.sim.fleet import Fleet, FleetSettings
from layerfold.sim.phones.population import Population
from layerfold.sim.standin import model as standin
from layerfold.sim.standin.scores import StandInEvaluator
from layerfold.sim.standin.text import World
from layerfold.sim.standin.trainers import open_source
from layerfold.support import config

HELD_OUT_SEQUENCES = 64
PATIENT = {"fence_after_s": 20, "give_up_s": 120, "flush_s": 30}
"""Servers share their cores with the phones here, and a starved one should not be taken for dead."""


async def run(options, directory):
    small = {"goal": options.goal, "quorum": 2, "quorum_wait_s": 0, "invite_s": 0, "return_rate": 0.2}
    values = config.merged(small, config.assignments(options.set))
    settings = config.convert(values, RoundSettings, "--set")
    model, population = standin.StandIn(standin.Shape()), Population(seed=options.seed)
    if not options.untrained:
        model.load_state_dict(load_file(WEIGHTS))
    held_out = World().held_out(HELD_OUT_SEQUENCES, model.shape.context)
    result = {
        "settings": settings,
        "floors": {maker: each.floor for maker, each in held_out.items()},
        "evaluations": [],
        "rounds": [],
    }
    async with (
        LocalCluster(
            directory, options.storage_nodes, options.aggregators, aggregator_settings=PATIENT
        ) as cluster,
        open_source(population, options.workers) as source,
        Client(cluster.urls, cluster.operator_token) as client,
    ):
        await cluster.init(standin.checkpoint(model), settings)
        await cluster.operator.change_retention({"versions": 3})
        evaluator = StandInEvaluator(cluster.operator, client, sequences=HELD_OUT_SEQUENCES)

        async def evaluate(version):
            result["evaluations"].append(await evaluator.evaluate(version))
            print(f"version {version}: loss {result['evaluations'][-1].overall.loss:.4f}", flush=True)

        if options.evaluate_every:
            await evaluate(0)
        plan = FleetSettings(workers=options.workers + 1 + options.workers // 8)
        fleet, start = Fleet(cluster.urls, cluster.maker_keys, population, source, plan), time.monotonic()
        async with aclosing(fleet.rounds(options.rounds)) as reports:
            async for report in reports:
                result["rounds"].append(summary(report, time.monotonic() - start))
                if options.evaluate_every and report.manifest.version % options.evaluate_every == 0:
                    await evaluate(report.manifest.version)
                if options.out:
                    options.out.write_bytes(msgspec.json.encode(result))
        return result["rounds"], cluster.core_seconds()


def summary(report, seconds):
    return {
        "seconds": round(seconds, 1),
        "results": Counter(outcome.result for outcome in report.outcomes),
        "trained": sum(outcome.size_bytes > 0 for outcome in report.outcomes),
        "counted_bytes": sum(outcome.size_bytes for outcome in report.outcomes if outcome.receipt),
        "by_layer": [layer.phones for layer in report.manifest.round.layers],
        "problems": report.problems,
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=100)
    parser.add_argument("--goal", type=int, default=64)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--storage-nodes", type=int, default=3)
    parser.add_argument("--aggregators", type=int, default=2)
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help="a round setting")
    parser.add_argument("--seed", type=int, default=0, help="of the population")
    parser.add_argument("--evaluate-every", type=int, default=10, help="rounds; 0 for never")
    parser.add_argument("--untrained", action="store_true", help="skip the pre-trained weights, for timing")
    parser.add_argument("--out", type=Path, help="a JSON file for the scores and the rounds")
    options = parser.parse_args()
    torch.set_num_threads(1)
    with tempfile.TemporaryDirectory(prefix="layerfold-standin-") as directory:
        rounds, servers_s = asyncio.run(run(options, directory))
    own_s, children_s = (
        sum(resource.getrusage(who)[:2]) for who in (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN)
    )
    trained, verified = sum(each["trained"] for each in rounds), not any(each["problems"] for each in rounds)
    figures = {
        "phones_trained": trained,
        "phones_per_minute": round(60 * trained / rounds[-1]["seconds"]),
        "core_seconds_per_phone": round((own_s + children_s) / trained, 3),
        "of_which_servers": round(servers_s / trained, 3),
        "of_which_fleet": round(own_s / trained, 3),
        "verified": verified,
    }
    print(json.dumps(figures))
    raise SystemExit(0 if verified else 1)


if __name__ == "__main__":
    main()
