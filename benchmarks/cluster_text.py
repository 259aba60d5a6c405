"""Fine-tunes a model from the Hugging Face hub on real text, through a real cluster with TLS.

    python benchmarks/cluster_text.py pythia-70m
    python benchmarks/cluster_text.py gpt2 --paired --set recipe.wire=float32 --set recipe.precision=float32

Phones follow the invitation's recipe with the product's `Trainer`, and churn as the simulator's do.
Every round is verified against what they sent, and every version is scored.

Equal runs end about 0.01 apart. To compare settings, give each run `--paired` and the same `--seed`. They
then have the same phones and text, no churn, and servers that sample the same values for the makers' votes.

`--set masks.bits=12` starts nine key holders. Nine makers need thousands of phones to fill their buckets, so
`--alike N` gives all phones one maker and the top N layers. A goal of 64 then makes one full bucket a layer.
"""

import argparse
import asyncio
import gc
import json
import multiprocessing
import os
import sys
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import aclosing
from functools import cache
from pathlib import Path

os.environ["OMP_NUM_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"
sys.path.insert(0, ROOT := str(Path(__file__).parents[1]))
os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [os.environ.get("PYTHONPATH"), ROOT]))

import numpy as np
import torch
from msgspec.structs import replace

from benchmarks.study import corpora, paired, subjects
from benchmarks.study.cohorts import Cohorts
from layerfold.client import Client
from layerfold.client.training import Trainer
from layerfold.local import LocalCluster
from layerfold.models import tensor_files
from layerfold.models.layers import Patterns
from layerfold.models.sources import open_checkpoint
from layerfold.operator import fragility
from layerfold.protocol.messages import Profile
from layerfold.protocol.settings import RoundSettings
from layerfold.protocol.update import encode_update
from layerfold.sim.fleet import Fleet, FleetSettings
from layerfold.sim.phones.population import MAKER_SHARES, Population, battery_costs
from layerfold.support import config

SCORED_WINDOWS = 8
SCORED_LENGTH = 127
PATIENT = {"fence_after_s": 20, "give_up_s": 120, "flush_s": 30}
"""Servers share their cores with the phones here, and a starved one should not be taken for dead."""


class Worker:
    """One process's model, which plays any phone and scores any maker."""

    def __init__(self, name, text):
        subject = subjects.load(name)
        module = subject.module.to(subject.dtype)
        makers = ([subjects.tokens(name, source) for source in maker] for maker in corpora.sources(text))
        self.texts = [[np.concatenate(parts) for parts in zip(*maker, strict=True)] for maker in makers]
        self.trainer = Trainer(
            module, checkpoint(name).layout, lambda batch: module(batch, labels=batch).loss
        )
        self.weights = None

    def load(self, weights):
        if weights != self.weights:
            self.trainer.load(tensor_files.open_file(weights).tensors)
            self.weights = weights

    def update(self, phone, invitation):
        layout, recipe = self.trainer.layout, invitation.recipe
        rng = np.random.default_rng([phone.seed, invitation.round])
        batches = subjects.windows(self.texts[phone.true_maker][0], recipe.steps, recipe.window - 1, rng)
        costs = battery_costs(blocks(layout)) + [0.0] * (len(layout.layers) - blocks(layout))
        priced = replace(invitation, prices=np.add(invitation.prices, costs).tolist())
        deltas = self.trainer.follow(priced, phone.profile, torch.from_numpy(batches).split(1), rng)
        return deltas if invitation.terms else encode_update(layout, deltas, recipe.steps, recipe.known_wire)

    def score(self, maker):
        batch = subjects.windows(
            self.texts[maker][1], SCORED_WINDOWS, SCORED_LENGTH, np.random.default_rng(0)
        )
        return self.trainer.loss(torch.from_numpy(batch)).item()


_worker = cache(Worker)


def _call(options, weights, method, *arguments):
    worker = _worker(options.model, options.text)
    worker.load(weights)
    return getattr(worker, method)(*arguments)


def checkpoint(name):
    return open_checkpoint(subjects.HUB[name], Patterns(), {})


def blocks(layout):
    return sum(layer.kind == "block" for layer in layout.layers)


class Phones:
    """Downloads each version once for all phones, and hands phones to the workers."""

    def __init__(self, options, pool, folder):
        self._options, self._pool, self._folder = options, pool, folder
        self._downloads = {}

    async def _download(self, client, source, path, precision=None):
        await asyncio.to_thread(
            tensor_files.save, path, (await client.download(source, precision)).tensors, {}
        )
        return path

    async def _work(self, *arguments):
        return await asyncio.wrap_future(self._pool.submit(_call, self._options, *arguments))

    async def update(self, phone, invitation, client):
        version = invitation.base.version
        if version not in self._downloads:
            path = self._folder / f"{version}.safetensors"
            self._downloads[version] = asyncio.create_task(self._download(client, invitation, path))
            path.with_stem(str(version - 3)).unlink(missing_ok=True)
        made = await self._work(await asyncio.shield(self._downloads[version]), "update", phone, invitation)
        return await client.encode(invitation, made, invitation.recipe.steps) if invitation.terms else made

    async def losses(self, client, version):
        """By maker, with the weights that a release of the version would have."""
        path = await self._download(
            client, await client.version(version), self._folder / f"scored-{version}", "average"
        )
        found = await asyncio.gather(
            *(self._work(path, "score", maker) for maker in range(len(MAKER_SHARES)))
        )
        path.unlink()
        return found


async def run(options, folder, pool):
    small = {"goal": options.goal, "quorum": 2, "quorum_wait_s": 0, "invite_s": 0, "return_rate": 0.2}
    settings = config.convert(config.merged(small, config.assignments(options.set)), RoundSettings, "--set")
    model, phones = checkpoint(options.model), Phones(options, pool, folder)
    results, dropped, problems = Counter(), [], []
    servers = {"aggregator_settings": PATIENT, "module": paired.__name__ if options.paired else "layerfold"}
    servers["holders"] = len(MAKER_SHARES) if settings.masking else 0
    async with (
        LocalCluster(folder / "cluster", options.storage_nodes, 2, tls=True, **servers) as cluster,
        Client(cluster.urls, cluster.operator_token, ca=cluster.ssl_context) as client,
    ):
        await cluster.init(fragility.marked(model)[0], settings)
        await cluster.operator.change_retention({"versions": 4})
        losses = [await phones.losses(client, 0)]
        population = Population(
            seed=options.seed, layers=blocks(model.layout), recomputing=float(settings.recipe.recompute)
        )
        if options.paired:
            alike = options.alike and Profile(options.alike, len(model.layout.layers) - options.alike, 0)
            fleet = Cohorts(cluster, settings, population, phones, alike)
        else:
            plan = FleetSettings(workers=options.workers + 1)
            given = cluster.urls, cluster.maker_keys, population, phones, plan, cluster.ssl_context
            fleet = Fleet(*given, holders=cluster.seats)
        async with aclosing(fleet.rounds(options.rounds)) as reports:
            async for report in reports:
                results.update(outcome.result for outcome in report.outcomes)
                problems += report.problems
                for at, layer in enumerate(report.manifest.round.layers):
                    dropped += [(report.manifest.version, at, one.why) for one in layer.dropped or ()]
                gc.collect()  # Cycles hold a gigabyte of each round's arrays, and few objects are made.
                losses.append(await phones.losses(client, report.manifest.version))
                print(
                    f"version {report.manifest.version}: {np.dot(losses[-1], MAKER_SHARES):.4f}", flush=True
                )
    overall = np.dot(losses, MAKER_SHARES).round(4)
    return {
        "loss_start": overall[0],
        "loss_end": overall[-1],
        "worst_rise": round(overall.max() - overall[0], 4),
        "worst_maker_gain": np.subtract(losses[0], losses[-1]).min().round(4),
        "losses": overall.tolist(),
        "phones": results,
        "dropped": dropped,
        "problems": problems,
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("model", choices=subjects.HUB)
    parser.add_argument("--text", choices=corpora.TEXTS, default="second")
    parser.add_argument("--rounds", type=int, default=50)
    parser.add_argument("--goal", type=int, default=24)
    parser.add_argument("--seed", type=int, default=0, help="of the phones and their text")
    parser.add_argument("--paired", action="store_true", help="make runs of one seed comparable")
    parser.add_argument("--alike", type=int, metavar="N", help="with --paired: one maker, the top N layers")
    parser.add_argument("--workers", type=int, default=6)
    parser.add_argument("--storage-nodes", type=int, default=3)
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help="a round setting")
    options = parser.parse_args()
    subjects.prepare(options.model, options.text)
    with (
        tempfile.TemporaryDirectory(prefix="layerfold-text-") as folder,
        ProcessPoolExecutor(options.workers, multiprocessing.get_context("spawn")) as pool,
    ):
        figures = asyncio.run(run(options, Path(folder), pool))
    print(json.dumps(figures))
    raise SystemExit(1 if figures["problems"] else 0)


if __name__ == "__main__":
    main()
