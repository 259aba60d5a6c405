"""How long real clients wait for receipts during a rolling upgrade, with the servers' default settings.

    python -m journal.experiments.rolling_waits FOLDER [--models N] [--masked] [--nodes 5 --suspended]

TLS, three aggregators, and 12 phones a second. Every receipt must be in its published round's list, once.
`--suspended` kills a node first, waits until its vote has gone, and brings it back after the finish.
"""

import argparse
import asyncio
import contextlib
import itertools
import random
import time
from collections import Counter, defaultdict

import numpy as np

from layerfold.client import Client
from layerfold.errors import LayerfoldError, Unavailable
from layerfold.local import LocalCluster
from layerfold.models import Checkpoint
from layerfold.operator import rolling, upgrading
from layerfold.operator.client import OperatorClient
from layerfold.protocol import tokens
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.masking import MaskSettings
from layerfold.protocol.messages import Invitation, Profile
from layerfold.protocol.reasons import Refusal
from layerfold.protocol.settings import RoundSettings
from layerfold.sim.chaos.next_release import running
from layerfold.sim.phones.clients import masking
from layerfold.storage import connect
from layerfold.storage.node.datadir import read_memory
from tests.kit.next_release import restart

PHONES_PER_S, SIDE, LAYERS, MAKERS = 12, 128, 6, ("maker-0", "maker-1", "maker-2")


class Run:
    def __init__(self, cluster, names):
        self.cluster, self.names, self.phase = cluster, names, "calm"
        self.waits, self.refused, self.receipts = defaultdict(list), Counter(), []

    async def phone(self, number):
        cluster, name, maker = self.cluster, f"p{number}", random.choices(MAKERS, (6, 3, 1))[0]
        model = random.choices(self.names, [1 / (1 + n) for n in range(len(self.names))])[0]
        key = cluster.maker_keys[maker]
        token, masks = (
            tokens.sign(key, "phone", maker=maker, subject=name),
            masking(cluster.seats, key, maker, name),
        )
        async with Client(cluster.urls, token, ca=cluster.ssl_context, masking=masks) as client:
            try:
                if not isinstance(invitation := await client.check_in(Profile(2), [model]), Invitation):
                    return
                deltas = {
                    n: np.random.normal(0, 1e-3, SIDE**2).astype("f4") for n in (LAYERS - 2, LAYERS - 1)
                }
                body = await client.encode(invitation, deltas, 10)
            except (Refusal, Unavailable) as error:
                return self.refused.update([f"before the upload: {type(error).__name__}"])
            await asyncio.sleep(random.uniform(0, 2))
            began_s, phase = time.monotonic(), self.phase
            try:
                self.receipts.append((model, await client.upload(invitation, body)))
            except (Refusal, Unavailable) as error:
                self.refused[getattr(error, "reason", error).__str__()] += 1
            self.waits[phase].append(time.monotonic() - began_s)

    async def crowd(self, stop):
        async with asyncio.TaskGroup() as group:
            for number in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
                group.create_task(self.phone(number))
                await asyncio.sleep(random.expovariate(PHONES_PER_S))

    async def roll(self, phase, is_next, but_for):
        cluster, self.phase, began_s = self.cluster, phase, time.monotonic()
        nodes = {rolling.Server(node.name, "storage"): node for node in cluster.storage}
        nodes |= {rolling.Server(node.name, "aggregator"): node for node in cluster.aggregators}

        async def ready():
            found = set()
            for server, node in nodes.items():
                with contextlib.suppress(LayerfoldError):
                    await node.ready(0.2)
                    found.add(server)
            return found

        async def replace(node):
            await node.stop()
            await restart([node], is_next)

        for server, node in nodes.items():
            if node not in but_for:
                await rolling.restart([server], nodes, ready, lambda node=node: replace(node), 120)
        for node in cluster.holders:
            await replace(node)
            await node.ready()
        print(f"{phase}: {time.monotonic() - began_s:.0f} s", flush=True)

    async def audit(self):
        cluster, expected = self.cluster, defaultdict(list)
        for model, receipt in self.receipts:
            expected[model, receipt.round, receipt.maker].append(receipt.digest)
        for (model, number, maker), digests in expected.items():
            async with asyncio.timeout(120):
                while (await cluster.operator_of(model).version()).version < number:
                    await asyncio.sleep(0.5)
            token = tokens.sign(cluster.maker_keys[maker], "maker", maker=maker)
            listed = await OperatorClient(cluster.urls, token, cluster.ssl_context, model=model).receipts(
                number
            )
            assert sorted(one.digest for one in listed) == sorted(digests), (model, number, maker)
        print(
            f"{len(self.receipts)} receipts, each listed once, in {len({key[:2] for key in expected})} rounds"
        )


async def main(options):
    layout = Layout(tuple(Layer(f"b.{n}", (TensorSpec(f"b.{n}.w", (SIDE, SIDE)),)) for n in range(LAYERS)))
    weights = Checkpoint(
        layout, {f"b.{n}.w": np.random.randn(SIDE, SIDE).astype("f4") for n in range(LAYERS)}
    )
    settings = RoundSettings(
        goal=400, deadline_s=20, quorum=2, quorum_wait_s=0, invite_s=0, phone_s=5, max_maker_share=1,
        masks=MaskSettings() if options.masked else "off", simulated_phones=True,
    )  # fmt: skip
    given = {"tls": True, "holders": 5 * options.masked, "makers": MAKERS}
    async with LocalCluster(options.folder, options.nodes, 3, **given) as cluster:
        await cluster.init(weights, settings)
        run = Run(cluster, ["default", *(f"m{n}" for n in range(1, options.models))])
        for name in run.names[1:]:
            await cluster.add_model(name, weights, settings)
        for node in (silent := cluster.storage[-1:] * options.suspended):
            await node.kill()
            while not read_memory(cluster.storage[0].data_dir).proven_removals:
                await asyncio.sleep(0.5)
        crowd = asyncio.create_task(run.crowd(stop := asyncio.Event()))
        await asyncio.sleep(25)
        for phase, is_next in ("forward", True), ("back", False), ("forward again", True):
            await run.roll(phase, is_next, silent)
        run.phase = "finish"
        with running():
            async with connect(cluster.storage_urls, cluster.identity) as storage:
                await upgrading.finish(storage.ledger, storage.blobs, await cluster.status(), print)
                for node in silent:
                    await node.start(wait=False)
                    while node.running:
                        await asyncio.sleep(0.2)
                    print(node.log_path.read_text().splitlines()[-1])
                    await restart([node])
                    await node.ready()
                await asyncio.sleep(30)
                print((await upgrading.check(storage.ledger, storage.blobs)).rounds)
        stop.set()
        await crowd
        for phase, waits in run.waits.items():
            p50, p99, most = np.percentile(waits, [50, 99, 100])
            print(f"{phase}: {len(waits)} uploads, median {p50:.1f} s, p99 {p99:.1f} s, longest {most:.1f} s")
        print(dict(run.refused))
        for name in run.names:
            await cluster.operator_of(name).end_round((await cluster.operator_of(name).version()).version + 1)
        await run.audit()


parser = argparse.ArgumentParser()
parser.add_argument("folder")
parser.add_argument("--models", type=int, default=1)
parser.add_argument("--nodes", type=int, default=3)
parser.add_argument("--masked", action="store_true")
parser.add_argument("--suspended", action="store_true")
asyncio.run(main(parser.parse_args()))
