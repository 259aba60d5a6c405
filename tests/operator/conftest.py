import asyncio
import json
import sys

import numpy as np
import pytest
from safetensors.numpy import save_file

from layerfold.cli import main
from layerfold.client import Client
from layerfold.protocol import tokens
from layerfold.protocol.messages import Invitation, Profile
from layerfold.protocol.update import encode_update


class Commands:
    """Runs `layerfold` in this process, which saves a second of imports each time."""

    def __init__(self, monkeypatch, capsys):
        self._monkeypatch, self._capsys = monkeypatch, capsys

    def use(self, cluster):
        self._monkeypatch.setenv("LAYERFOLD_CONFIG", str(cluster.config_path))

    async def run(self, *arguments):
        def call():
            with pytest.raises(SystemExit) as stopped:
                main()
            return stopped.value.code

        self._monkeypatch.setattr(sys, "argv", ["layerfold", *map(str, arguments)])
        self._capsys.readouterr()
        code = await asyncio.to_thread(call)
        return code, self._capsys.readouterr().out

    async def text(self, *arguments):
        code, out = await self.run(*arguments)
        assert code == 0
        return out

    async def json(self, *arguments):
        return json.loads(await self.text(*arguments, "--json"))

    async def error(self, *arguments):
        code, _ = await self.run(*arguments)
        assert isinstance(code, str)
        return code


@pytest.fixture
def cli(monkeypatch, capsys, tmp_path):
    monkeypatch.chdir(tmp_path)
    monkeypatch.delenv("LAYERFOLD_CONFIG", raising=False)
    return Commands(monkeypatch, capsys)


@pytest.fixture
def train_round():
    """Four phones of maker-0 add 0.01 to layer 0. Gives a (ticket, receipt) for each, once published."""

    async def upload(cluster, phone, key):
        token = tokens.sign(key, "phone", maker="maker-0", subject=phone)
        async with Client(cluster.urls, token, ca=cluster.ssl_context) as client:
            while not isinstance(invitation := await client.check_in(Profile(2)), Invitation):
                await asyncio.sleep(0.05)
            layout = (await client.manifest(invitation)).layout
            body = encode_update(layout, {0: np.full(layout.layers[0].size, 0.01, np.float32)}, 1)
            return invitation.ticket, await client.upload(invitation, body)

    async def train(cluster, key=None):
        async with asyncio.timeout(120):
            key = key or cluster.maker_keys["maker-0"]
            results = await asyncio.gather(*(upload(cluster, f"p{i}", key) for i in range(4)))
            while (await cluster.operator.version()).version < results[0][1].round:
                await asyncio.sleep(0.05)
        return results

    return train


@pytest.fixture
def off_loopback(cli):
    """The operator's own addresses stay on loopback, so only the aggregator knows."""
    save_file({f"blocks.{i}.weight": np.ones((8, 9), np.float32) for i in range(4)}, "m.safetensors")
    return "init", "m.safetensors", "--set=quorum=2", "--set=invite_s=0", "--set=goal=500"
