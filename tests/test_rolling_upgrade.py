"""A cluster that an earlier release runs is upgraded node by node, while that release's phones train."""

import asyncio
import json
import os
import subprocess
import sys
from collections import defaultdict
from contextlib import AsyncExitStack
from pathlib import Path

import msgspec
import numpy as np
import pytest
from blake3 import blake3

from layerfold.errors import LayerfoldError
from layerfold.local import Node
from layerfold.operator import settings
from layerfold.protocol.messages import Receipt
from layerfold.storage.node.etcd.child import find_etcd
from layerfold.support.tls import client_context
from tests.aggregator import twin

RELEASES = {"0.1.0": "467a776", "0.2.0": "1ad06cc", "0.3.0": "b52f5b1"}
ROOT = Path(__file__).parents[1]
LAY_OUT = """
import asyncio, sys
import numpy as np
from layerfold.local import LocalCluster
from layerfold.models import Checkpoint
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.settings import RoundSettings

async def main():
    layout = Layout(tuple(Layer(f"l{i}", (TensorSpec(f"l{i}.w", (64, 64)),)) for i in range(3)))
    model = Checkpoint(layout, {f"l{i}.w": np.zeros((64, 64), np.float32) for i in range(3)})
    quick = {"commit_interval_s": 0.1, "poll_s": 0.2}
    async with LocalCluster(sys.argv[1], 3, 2, ledger="etcd", tls=True, aggregator_settings=quick) as cluster:
        settings = RoundSettings(goal=6, quorum=2, invite_s=0, return_rate=0.1, max_maker_share=1)
        await cluster.init(model, settings)

asyncio.run(main())
"""
PHONES = """
import asyncio, json, pathlib, sys
import msgspec
import numpy as np
from layerfold.client import Client
from layerfold.operator import settings
from layerfold.protocol import tokens
from layerfold.protocol.messages import Invitation, Profile
from layerfold.protocol.update import encode_update

async def phone(cluster, name):
    token = tokens.sign(cluster.load_maker_keys()["maker-0"], "phone", maker="maker-0", subject=name)
    async with Client(cluster.aggregators, token, ca=cluster.ssl_context()) as client:
        while not isinstance(invitation := await client.check_in(Profile(3)), Invitation):
            await asyncio.sleep(0.1)
        manifest = (await client.download(invitation)).manifest
        deltas = np.random.default_rng(ord(name)).normal(0, 0.01, (3, 4096)).astype(np.float32)
        receipt = await client.upload(invitation, encode_update(manifest.layout, dict(enumerate(deltas)), 1))
        return msgspec.to_builtins([receipt, deltas.tolist(), manifest.round])

async def main():
    cluster = settings.load(pathlib.Path(sys.argv[1]))
    print(json.dumps(await asyncio.gather(*(phone(cluster, name) for name in sys.argv[2:]))))

asyncio.run(main())
"""


@pytest.fixture(params=RELEASES)
def old_env(request, tmp_path):
    archive = subprocess.run(["git", "archive", RELEASES[request.param]], cwd=ROOT, capture_output=True)
    if archive.returncode or not find_etcd():
        pytest.skip("needs etcd and the repository's history")
    (source := tmp_path / "release").mkdir()
    subprocess.run(["tar", "-x"], input=archive.stdout, cwd=source, check=True)
    build = [sys.executable, "-c", "import setuptools; setuptools.setup()", "build_ext", "--inplace"]
    subprocess.run(build, cwd=source, check=True, capture_output=True)
    env = {**os.environ, "PYTHONPATH": str(source / "src")}
    found = subprocess.check_output(
        [sys.executable, "-c", "import layerfold; print(layerfold.__file__)"], env=env
    )
    assert Path(found.decode()).is_relative_to(source)
    return env


async def python(env, *arguments):
    command = [sys.executable, *map(str, arguments)]
    done = await asyncio.to_thread(subprocess.run, command, env=env, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


async def test_a_rolling_upgrade_keeps_the_open_round_and_the_old_phones(old_env, tmp_path):
    folder, new_env = tmp_path / "cluster", {**os.environ, "HOME": str(tmp_path)}
    await python(old_env, "-c", LAY_OUT, folder)
    operator = settings.load(config := folder / "operator.toml")
    counted = defaultdict(list)

    def nodes(role, urls):
        command, trust = [sys.executable, "-m", "layerfold", role], client_context(operator.cluster_tls)
        names = (f"{role}-{index}" for index in range(len(urls)))
        return [
            Node(name, url, folder / name, command, old_env, trust)
            for name, url in zip(names, urls, strict=True)
        ]

    async def train(*phones):
        """Return each phone's round. Each also holds the last version's totals against what was sent."""
        results = json.loads(await python(old_env, "-c", PHONES, config, *phones))
        for receipt, deltas, last in results:
            counted[receipt["round"]].append((msgspec.convert(receipt, Receipt), np.float32(deltas)))
            for layer, stated in enumerate(last["layers"] if last else []):
                total, weight, count = twin.total(layer, sent := counted[receipt["round"] - 1])
                twin.check_grid(layer, stated["clip"], sent)
                assert stated["total_hash"] == blake3(total.astype("<i8").tobytes()).hexdigest()
                assert (stated["weight"], stated["phones"], stated["applied"]) == (weight, count, True)
        return [receipt["round"] for receipt, _, _ in results]

    async def restart(node, env):
        await node.stop()
        node.env = env
        await node.start()

    storage, (first, second) = nodes("storage", operator.storage), nodes("aggregator", operator.aggregators)
    async with AsyncExitStack() as running:
        for node in (*storage, first, second):
            running.push_async_callback(node.kill)
            await node.start(wait=False)
        await asyncio.gather(first.ready(), second.ready())
        assert await train(*"abcdef") == [1] * 6
        assert await train("a") == [2]

        await restart(first, new_env)
        with pytest.raises(LayerfoldError, match="upgrade the storage nodes first"):
            await first.ready(8)
        await first.stop()
        for node, phone in zip(storage, "bcd", strict=True):
            await restart(node, new_env)
            await node.ready()
            assert await train(phone) == [2]

        # The operator's machine goes before the aggregators, and commands both kinds.
        await python(new_env, "-m", "layerfold", "resume", "--config", config)
        await first.start()
        await first.ready()
        assert await train("e") == [2]
        await restart(second, new_env)
        await second.ready()
        with pytest.raises(AssertionError, match="Upgrade layerfold on this"):
            await python(old_env, "-m", "layerfold", "pause", "--config", config)
        assert await train("f") == [2]
        assert await train(*"abcdef") == [3] * 6

        status = json.loads(await python(new_env, "-m", "layerfold", "status", "--json", "--config", config))
        assert [(past["version"], past["by_layer"]) for past in status["history"][1:3]] == [
            (1, [6] * 3),
            (2, [6] * 3),
        ]
