"""The programs in the last two releases' manuals run, as they were printed, on today's client."""

import ast
import re
import subprocess
from argparse import Namespace
from pathlib import Path

import numpy as np
import pytest
import torch
import transformers
from msgspec.structs import replace

from layerfold.client import Client
from layerfold.protocol import tokens
from layerfold.protocol.messages import Profile
from layerfold.protocol.privacy import BudgetSettings
from layerfold.protocol.settings import RoundSettings
from layerfold.support import config
from layerfold.trust.keys import create_key
from tests.kit.releases import RELEASES, ROOT, STILL_IN_USE
from tests.kit.tiny_gpt2 import WORDS
from tests.trust.callers import layerfold

pytestmark = pytest.mark.parametrize("release", STILL_IN_USE)


def released(release, path):
    shown = subprocess.run(["git", "show", f"{RELEASES[release]}:{path}"], cwd=ROOT, capture_output=True)
    if shown.returncode:
        pytest.skip(f"this checkout lacks release {release}")
    return shown.stdout.decode()


def programs(release):
    return re.findall(r"```python\n(.*?)```", released(release, "docs/client.md"), re.S)


async def run(program, **given):
    if awaitable := eval(compile(program, "manual", "exec", ast.PyCF_ALLOW_TOP_LEVEL_AWAIT), given):
        await awaitable
    return given


def token_of(cluster, name):
    return tokens.sign(cluster.maker_keys["maker-0"], "phone", maker="maker-0", subject=name)


@pytest.fixture
def folder(tmp_path):
    (text := tmp_path / "text").mkdir()
    (text / "a.txt").write_text(" ".join(np.random.default_rng(0).choice(WORDS[1:], 8000)))
    return text


@pytest.mark.parametrize("privacy", ["off", BudgetSettings(epsilon=8, rounds=10, layers=2)])
async def test_the_first_program(release, privacy, start_cluster, tiny_settings, tmp_path, monkeypatch):
    take_part = (await run(programs(release)[0]))["take_part"]
    cluster = await start_cluster(replace(tiny_settings, privacy=privacy))
    monkeypatch.chdir(tmp_path)
    key = tokens.public_hex(create_key(Path("root")))
    await layerfold("keys", "endorse", "root", "--config", cluster.config_path)

    def train(model, prices):
        sizes = [layer.size for layer in model.manifest.layout.layers]
        return {int(i): np.full(sizes[i], 0.01, np.float32) for i in np.argsort(prices)[:2]}, 16

    receipt = await take_part(cluster.urls, token_of(cluster, "a"), key, train)
    assert (receipt.phone, len(receipt.layers), receipt.examples) == ("a", 2, 16 if privacy == "off" else 1)


async def test_training_and_planning(release, start_cluster, tiny_settings, tiny_gpt2, folder):
    (module, checkpoint), (_, training, planning) = tiny_gpt2, programs(release)
    cluster = await start_cluster(tiny_settings, checkpoint)
    tokenizer = transformers.AutoTokenizer.from_pretrained(folder.with_name("model"))
    async with Client(cluster.urls, token_of(cluster, "a")) as client:
        given = {"folder": folder, "tokenizer": tokenizer, "module": module, "profile": Profile(2)}
        trained = await run(training, client=client, **given)
    assert trained["receipt"].phone == "a"
    async with Client(cluster.urls, token_of(cluster, "b")) as client:
        batch = torch.ones(1, 128, dtype=torch.long)
        planned = await run(planning, client=client, trainer=trained["trainer"], largest_batch=batch)
    assert (planned["answer"].round, planned["plan"].profile.budget) == (1, 3)


async def test_the_example(release, start_cluster, tiny_gpt2, folder):
    example = await run(released(release, "examples/distilgpt2/phones.py"), __name__="phones")
    (path := folder.with_name("settings.toml")).write_text(
        released(release, "examples/distilgpt2/settings.toml")
    )
    cluster = await start_cluster(config.load(RoundSettings, path, {}), tiny_gpt2[1])
    options = Namespace(
        folder=folder, model=folder.with_name("model"), rounds=1, key=[], config=cluster.config_path
    )
    await example["main"](options)
    assert (await cluster.status()).history[-1].phones == 6
