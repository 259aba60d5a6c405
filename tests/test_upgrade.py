"""A cluster that the last release runs is upgraded in mid-round, and that release's phones carry on."""

import asyncio
import json
import os
import subprocess
import sys
from collections import defaultdict
from contextlib import AsyncExitStack

import msgspec
import numpy as np
import pytest
from blake3 import blake3

from layerfold.holder.disk import Disk
from layerfold.local import Node
from layerfold.operator import settings
from layerfold.operator.backup import back_up
from layerfold.operator.client import OperatorClient
from layerfold.protocol import records
from layerfold.protocol.messages import Receipt
from layerfold.protocol.operator import Evaluation
from layerfold.protocol.scores import Score
from layerfold.storage import connect
from layerfold.storage.node.etcd.child import find_etcd
from layerfold.support.tls import client_context
from tests.aggregator import twin
from tests.kit import releases
from tests.trust.callers import published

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
        if invitation.private_layers:
            receipt = await client.submit(invitation, {i: deltas[i] for i in invitation.private_layers}, 1)
        else:
            body = encode_update(manifest.layout, dict(enumerate(deltas)), 1)
            receipt = await client.upload(invitation, body)
        return msgspec.to_builtins([receipt, deltas.tolist(), manifest.round])

async def main():
    cluster = settings.load(pathlib.Path(sys.argv[1]))
    print(json.dumps(await asyncio.gather(*(phone(cluster, name) for name in sys.argv[2:]))))

asyncio.run(main())
"""
GO_BACK = """
import pathlib, sys
from layerfold.errors import LayerfoldError
from layerfold.holder.disk import Disk
from layerfold.operator.backup import Backup
from layerfold.protocol.records import decode_round
from layerfold.storage.node.datadir import read_memory

readers = lambda path: decode_round(path.read_bytes()), Backup, read_memory, lambda path: Disk(path, "h")
for read, path in zip(readers, sys.argv[1:], strict=True):
    try:
        read(pathlib.Path(path))
        print("it opened", path)
    except LayerfoldError as error:
        print(error)
"""


@pytest.fixture(params=releases.STILL_IN_USE)
def old_env(request, tmp_path):
    if not find_etcd():
        pytest.skip("needs etcd")
    return releases.environment_of(request.param, tmp_path / "release")


async def python(env, *arguments):
    command = [sys.executable, *map(str, arguments)]
    done = await asyncio.to_thread(subprocess.run, command, env=env, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


async def test_an_upgrade_keeps_the_open_round_and_the_old_phones(old_env, tmp_path):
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

    async def is_refused(words, *arguments):
        """By this release, beside the old one."""
        command = [sys.executable, "-m", "layerfold", *arguments]
        done = await asyncio.to_thread(subprocess.run, command, env=new_env, capture_output=True, text=True)
        assert done.returncode and words in " ".join(done.stderr.split()), done.stderr

    storage, (first, second) = nodes("storage", operator.storage), nodes("aggregator", operator.aggregators)
    async with AsyncExitStack() as running:
        for node in (*storage, first, second):
            running.push_async_callback(node.kill)
            await node.start(wait=False)
        await asyncio.gather(first.ready(), second.ready())
        assert await train(*"abcdef") == [1] * 6
        for phone in "abc":
            assert await train(phone) == [2]

        await asyncio.gather(first.stop(), second.stop())
        await is_refused("still runs on the node", "aggregator", "--config", first.config_path)
        await is_refused("finish the upgrade", "init", "--from=default:1", "--name=early", "--config", config)
        await asyncio.gather(first.start(), second.start())

        in_flight = asyncio.create_task(train(*"de"))
        await first.kill()
        await asyncio.gather(*(node.stop() for node in (second, *storage)))
        for node in (*storage, first, second):
            node.env = new_env
            await node.start(wait=False)
        await asyncio.gather(first.ready(), second.ready())
        assert await in_flight == [2] * 2
        assert await train("f") == [2]
        await python(
            new_env, "-m", "layerfold", "init", "--from=default:1", "--name=other", "--config", config
        )
        assert await train(*"abcdef") == [3] * 6

        status = json.loads(await python(new_env, "-m", "layerfold", "status", "--json", "--config", config))
        assert [(past["version"], past["by_layer"]) for past in status["history"][1:3]] == [
            (1, [6] * 3),
            (2, [6] * 3),
        ]

        # Makers are other companies, and upgrade when they like.
        score, token = Score(3, 0.2, 0.3, 0.1, 0.25), operator.operator_token()
        client = OperatorClient(operator.aggregators, token, operator.ssl_context())
        await client.record_evaluation(Evaluation(1, score, {"maker-0": score}))
        figures = "-m", "layerfold", "figures", "--maker", "maker-0", "--json", "--config", config
        old, new = [json.loads(await python(env, *figures))["history"][1] for env in (old_env, new_env)]
        assert old["score"] == new["score"] == {"loss": 3, "top1": 0.2, "top3": 0.3}
        assert new["words"] == [0.1, 0.25]

        await published(client, 3)
        await client.change_settings({"privacy": {"epsilon": 8, "rounds": 10, "turns": 10, "layers": 2}})
        assert await train(*"abcdef") == [4] * 6
        await published(client, 4)
        private = json.loads(await python(old_env, "-c", PHONES, config, *"abcdef"))
        assert [receipt["round"] for receipt, _, _ in private] == [5] * 6
        await published(client, 5)
        assert (await client.manifest(5)).privacy.rounds == 1
        assert await client.model_names() == ["default", "other"]


@pytest.mark.parametrize(
    ("release", "refused"), [("0.5.0", [True] * 4), ("0.6.0", [True, True, False, True])]
)
async def test_an_earlier_release_refuses_what_this_one_stores(release, refused, start_cluster, tmp_path):
    """It would drop the fields that it does not know, such as declared spending."""
    old_env, cluster = releases.environment_of(release, tmp_path / "release"), await start_cluster()
    ledger, backup, holder = (tmp_path / name for name in ("ledger", "backup", "holder"))
    async with connect(cluster.storage_urls) as storage:
        ledger.write_bytes((await storage.ledger.read(records.ROUND)).entries[records.ROUND].value)
        await back_up(storage.ledger, storage.blobs, backup)
    Disk(holder, "h").close()
    said = await python(old_env, "-c", GO_BACK, ledger, backup, cluster.storage[0].data_dir, holder)
    assert [" format " in line for line in said.splitlines()] == refused, said
