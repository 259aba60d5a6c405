"""Checks the phones' curves against a central evaluation, on a real cluster with TLS.

    python benchmarks/phone_scores.py --rounds 12 --goal 300

Simulated phones train a small stand-in and churn, and the leader is killed once. Each round also compares
the two newest versions. The centre scores the same weights on much more text of each maker.
"""

import argparse
import asyncio
import json
import tempfile
from contextlib import aclosing
from pathlib import Path

import numpy as np
import torch

from layerfold.client import Client
from layerfold.client.training import load_weights
from layerfold.client.training_scores import score
from layerfold.local import LocalCluster
from layerfold.protocol.settings import RoundSettings
from layerfold.sim.fleet import Fleet, FleetSettings
from layerfold.sim.phones.population import MAKERS, Population
from layerfold.sim.standin import model as standin
from layerfold.sim.standin.text import World
from layerfold.sim.standin.trainers import open_source
from layerfold.support import config

SHAPE = standin.Shape(width=32, blocks=6, words=64)
CENTRAL_SEQUENCES = 4096
PATIENT = {"fence_after_s": 10, "give_up_s": 120, "flush_s": 30}


class Centre:
    def __init__(self, client):
        self._client, self._module, self._known = client, standin.StandIn(SHAPE), {}
        self._text = World(0, SHAPE.words).held_out(CENTRAL_SEQUENCES, SHAPE.context)

    async def scores(self, version, precision):
        """Maker -> loss, top1 and top3."""
        if (version, precision) not in self._known:
            model = await self._client.download(await self._client.version(version), precision)
            load_weights(self._module, model.manifest.layout, model.tensors)
            self._known[version, precision] = await asyncio.to_thread(self._score)
        return self._known[version, precision]

    def _score(self):
        found = {m: score(self._module, torch.from_numpy(self._text[m].tokens).split(256)) for m in MAKERS}
        return {maker: np.array([each.loss, each.top1, each.top3]) for maker, each in found.items()}


def summary(pairs):
    """Of (figures from the phones, the centre's three numbers)."""
    if not pairs:
        return {}
    means, margins = np.array([[(e.mean, e.margin) for e in (f.loss, f.top1, f.top3)] for f, _ in pairs]).T
    errors = means - np.array([truth for _, truth in pairs]).T
    return {
        "points": len(pairs),
        "covered": (np.abs(errors) <= margins).sum(axis=1).tolist(),
        "mean_loss_error": round(errors[0].mean(), 5),
        "its_margin": round(np.linalg.norm(margins[0]) / len(pairs), 5),
        "median_loss_margin": round(np.median(margins[0]), 5),
        "median_phones": np.median([figures.phones for figures, _ in pairs]),
    }


async def play(cluster, options):
    population, operator, compared = Population(layers=SHAPE.blocks), cluster.operator, []
    async with open_source(population, options.workers) as source:
        plan = FleetSettings(workers=options.workers + 2)
        fleet = Fleet(cluster.urls, cluster.maker_keys, population, source, plan, cluster.ssl_context)
        async with aclosing(fleet.rounds(options.rounds)) as reports:
            async for report in reports:
                assert not report.problems, report.problems
                status, version = await cluster.status(), report.manifest.version
                print(f"version {version}: {status.warnings}", flush=True)
                if status.comparison is None or status.comparison.verdict:
                    compared += [status.comparison] if status.comparison else []
                    await operator.compare(version, version - 1, options.phones)
                if version == options.rounds // 2:
                    leaders = [each.name for each in status.aggregators if each.leader]
                    await max(cluster.aggregators, key=lambda node: node.name in leaders).kill()
    return (await operator.status(options.rounds)).scores, compared


async def run(options, folder):
    small = {"goal": options.goal, "quorum": 5, "quorum_wait_s": 0, "invite_s": 0, "return_rate": 0.5}
    settings = config.convert(config.merged(small, config.assignments(options.set)), RoundSettings, "--set")
    async with (
        LocalCluster(folder, 3, 2, aggregator_settings=PATIENT, tls=True) as cluster,
        Client(cluster.urls, cluster.operator_token, ca=cluster.ssl_context) as client,
    ):
        await cluster.init(standin.checkpoint(standin.StandIn(SHAPE)), settings)
        (curves, compared), centre = await play(cluster, options), Centre(client)
        points, differences, verdicts = [], [], []
        for each in curves:
            truth = await centre.scores(each.version, settings.recipe.precision)
            points += [(figures, truth[maker]) for maker, figures in each.makers.items()]
        for result in compared:
            asked = result.comparison
            refs = asked.candidate, asked.against
            new, old = [await centre.scores(ref.version, asked.precision) for ref in refs]
            differences += [(figures, new[m] - old[m]) for m, figures in result.makers.items()]
            verdicts.append((result.verdict, round(np.mean([new[m][0] - old[m][0] for m in MAKERS]), 4)))
    medians = [each.median and round(each.median.loss, 3) for each in curves]
    return {
        "curves": summary(points),
        "paired": summary(differences),
        "verdicts": verdicts,
        "median": medians,
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rounds", type=int, default=12)
    parser.add_argument("--goal", type=int, default=300)
    parser.add_argument("--workers", type=int, default=2)
    parser.add_argument("--phones", type=int, help="of each maker, for a comparison")
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help="a round setting")
    options = parser.parse_args()
    torch.set_num_threads(1)
    with tempfile.TemporaryDirectory(prefix="layerfold-scores-") as folder:
        print(json.dumps(asyncio.run(run(options, Path(folder)))))


if __name__ == "__main__":
    main()
