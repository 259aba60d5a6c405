"""What a hostile phone that keeps coming costs masked, private rounds: `python -m benchmarks.hostile_phone`.

Real servers and key holders count small updates, flat out. In every round, one phone of the largest maker
sends garbage in place of its codes. Each round's sums of codes are recomputed from what was sent.
"""

import argparse
import asyncio
import json
import os
import random
import sys
from pathlib import Path
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from benchmarks.large_round import FLEET, say
from layerfold.client import Client
from layerfold.local import LocalCluster
from layerfold.operator import settings
from layerfold.protocol import tokens
from layerfold.protocol.layout import Layout
from layerfold.protocol.messages import Manifest, Profile
from layerfold.sim import shapes
from layerfold.sim.bench import figures, local, slices
from layerfold.sim.bench.load import Load, prepare
from layerfold.sim.fleet import FleetSettings
from layerfold.sim.phones.clients import masking
from layerfold.sim.phones.outcomes import Outcome
from layerfold.sim.phones.population import MAKERS


async def attack(cluster: LocalCluster, layout: Layout, name: str) -> Outcome:
    def garbage(codes: memoryview, *_: object) -> None:
        codes[:] = os.urandom(len(codes))

    maker, key = MAKERS[0], cluster.maker_keys[MAKERS[0]]
    token = tokens.sign(key, "phone", maker=maker, subject=name)
    async with Client(cluster.urls, token, masking=masking(cluster.seats, key, maker, name)) as client:
        invitation = await client.invitation(Profile(budget=len(layout.layers)))
        deltas = {at: np.ones(layout.layers[at].size, np.float32) for at in invitation.private_layers}
        with patch("layerfold.masks.arithmetic._mask", garbage):
            receipt = await client.submit(invitation, deltas, 1)
    sent = Outcome(
        round=receipt.round, phone=name, maker=maker, fate="plain", layers=tuple(deltas), examples=1
    )
    return replace(sent, result="counted", receipt=receipt)


def losses(manifest: Manifest) -> figures.Figures:
    """In phones' layers."""
    assert manifest.round
    layers = [one for one in manifest.round.layers if one.phones]
    lost = [sum(each.phones for each in one.dropped or ()) for one in layers]
    return {
        "phones": manifest.round.phones,
        "lost_by_layer": lost,
        "lost_percent": 100 * sum(lost) / sum(one.phones for one in layers),
        "worst_layer_percent": max(100 * own / one.phones for own, one in zip(lost, layers, strict=True)),
    }


async def play(options: argparse.Namespace) -> bool:
    fleet = FleetSettings(workers=400 // options.processes)
    bench = local.Bench(
        phones=options.phones,
        load=Load(seed=options.seed, population=FLEET, wire="int4", choice="skewed", fleet=fleet),
        processes=options.processes,
        shape="small",
        aggregators=4,
        storage_nodes=3,
        tls=False,
        kill="none",
        warm_up=False,
        round_settings={"fleet": FLEET, "masks": {}, "privacy": {"epsilon": 8, "rounds": 750}},
        aggregator_settings={},
        directory=options.directory,
        timeout_s=3600,
    )
    is_verified = True
    async with local.fresh_cluster(bench, say) as (cluster, pool):
        for number in range(options.rounds):
            hostile = await attack(cluster, shapes.layout(bench.shape), f"hostile-{number}")
            load = replace(bench.load, seed=options.seed + number)
            async with prepare(settings.load(cluster.config_path), pool, load, bench.processes) as running:
                record = await running.run()
            record.outcomes.append(hostile)
            problems = (await slices.verify(record, pool))["problems"]
            is_verified &= not problems
            print(json.dumps(figures.rounded(losses(record.manifest) | {"problems": problems})), flush=True)
    return is_verified


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--phones", type=int, default=10_000, help="in each round")
    parser.add_argument("--rounds", type=int, default=4)
    parser.add_argument("--processes", type=int, default=2)
    parser.add_argument("--directory", type=Path, help="for the cluster's disks")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 31))
    sys.exit(not asyncio.run(play(parser.parse_args())))


if __name__ == "__main__":
    main()
