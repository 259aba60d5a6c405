"""What the scripts share: real servers on loopback, the real commands, the real Python client, and the
verdict.

The cluster has one SQLite storage node. With `--etcd` it has three storage nodes and two aggregators.
"""

import asyncio
import collections
import contextlib
import itertools
import os
import shutil
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback
from pathlib import Path
from typing import NamedTuple

os.environ.setdefault("OMP_NUM_THREADS", "1")
BIN = Path(sys.executable).parent
os.environ["PATH"] = f"{BIN}:{os.environ['PATH']}"

import aiohttp
import numpy as np
import tomli_w
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from safetensors.numpy import save_file

from layerfold.client import Client
from layerfold.client.masking import Masking
from layerfold.errors import LayerfoldError
from layerfold.local.cluster import LocalCluster, Placement
from layerfold.masks import vouchers
from layerfold.protocol import tokens
from layerfold.protocol.messages import Invitation, Profile

CONTROL, ETCD = "--control" in sys.argv, "--etcd" in sys.argv
BLOCKS = 2
PROFILE = Profile(budget=BLOCKS)
MASKS = "masks.bits=16", "masks.least_phones=3"
_BEGAN, _numbers = time.monotonic(), itertools.count()


class Bug(Exception):
    """A promise was broken."""


def say(*words):
    print(f"[{time.monotonic() - _BEGAN:5.1f}]", *words, flush=True)


def require(condition, what):
    if not condition:
        raise RuntimeError(what)
    return condition


def run(case):
    """Run `await case(folder)`. Exit 1 on `Bug`, 2 on any other failure, or else 0."""
    folder = Path(tempfile.mkdtemp(prefix="layerfold-"))
    try:
        code, words = 0, f"AS PROMISED: {asyncio.run(asyncio.wait_for(case(folder), 225))}"
    except Bug as bug:
        code, words = 1, f"BUG: {bug}"
    except Exception as error:
        traceback.print_exc()
        code, words = 2, f"NO SETUP: {error!r:.300}"
    finally:
        shutil.rmtree(folder, ignore_errors=True)
    print(" ".join(words.replace(f"{folder}/", "").splitlines()), flush=True)
    sys.exit(code)


async def until(probe, seconds, every=0.1):
    """The first true result of `await probe()`, or None."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(seconds):
            while not (result := await probe()):
                await asyncio.sleep(every)
            return result


def sets(*pairs):
    return [word for pair in pairs for word in ("--set", pair)]


def trained(model, invitation):
    """The recipe's steps of gradient descent on a bowl around 1. Like real training, it diverges at a high rate."""
    deltas, recipe = {}, invitation.recipe
    for layer in invitation.private_layers or range(BLOCKS):
        w = start = model.tensors[f"blocks.{layer}.w"]
        with np.errstate(all="ignore"):
            for _ in range(recipe.steps):
                w = w - np.float32(recipe.rate) * (w - 1) * np.square(w - 1)
            deltas[layer] = (w - start).ravel()
    return deltas


class Done(NamedTuple):
    status: int
    out: str
    err: str


class Rig(LocalCluster):
    def __init__(self, folder, aggregators=1, holders=None, tls=None, **aggregator_settings):
        size = {"ledger": "etcd"} if ETCD else {"ledger": "sqlite", "aggregators": aggregators}
        size["placements"] = {
            f"holder-{n}": Placement(settings={"least_phones": 3}) for n in range(holders or 0)
        }
        super().__init__(
            folder,
            makers=("acme",),
            aggregator_settings=aggregator_settings,
            holders=holders,
            tls=tls,
            **size,
        )
        self._commands, self._phones = [], []
        self.turns = collections.Counter()
        """Of the fleet: (model, outcome) -> how many."""

    async def __aexit__(self, *_):
        for task in self._phones:
            task.cancel()
        await asyncio.gather(*self._phones, return_exceptions=True)
        for process in self._commands:
            if process.returncode is None:
                process.kill()
                await process.wait()
        for node in self.nodes:
            await node.kill()
        await super().__aexit__()

    async def cli(self, *words, check=True):
        env = os.environ | {"LAYERFOLD_CONFIG": str(self.config_path)}
        pipes = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        process = await asyncio.create_subprocess_exec(BIN / "layerfold", *map(str, words), env=env, **pipes)
        self._commands.append(process)
        out, err = await asyncio.wait_for(process.communicate(), 100)
        done, line = (
            Done(process.returncode, out.decode().strip(), err.decode().strip()),
            " ".join(map(str, words)),
        )
        say(f"layerfold {line.replace(f'{self.directory}/', ''):.110} -> {done.status} {done.err:.300}")
        require(not (check and done.status), f"`layerfold {words[0]}` failed: {done.err}")
        return done

    async def load(self, *settings, name=None, side=32, check=True):
        """A model of two square layers of zeros."""
        path = self.directory / "model.safetensors"
        save_file({f"blocks.{n}.w": np.full((side, side), n * 1e-6, "f4") for n in range(BLOCKS)}, str(path))
        named, usual = ["--name", name] if name else [], ("goal=4", "quorum=2", "invite_s=0")
        return await self.cli(
            "init", path, *named, "--layers", "blocks.{n}", *sets(*usual, *settings), check=check
        )

    async def restart_aggregators(self, **settings):
        for node in self.aggregators:
            await node.stop()
            node.config_path.write_text(tomli_w.dumps(tomllib.loads(node.config_path.read_text()) | settings))
            await node.start()

    async def get(self, path, url=None):
        """The status and the text, under the operator's token."""
        headers = {"Authorization": f"Bearer {self.operator_token}"}
        async with aiohttp.ClientSession(headers=headers) as session:
            async with session.get((url or self.urls[0]) + path, ssl=self.ssl_context or True) as answer:
                return answer.status, await answer.text()

    def client(self, urls=None, masks=False, **options):
        key, name, own = self.maker_keys["acme"], f"phone-{next(_numbers)}", Ed25519PrivateKey.generate()
        token = tokens.sign(key, "phone", maker="acme", subject=name)
        if masks:
            pins = {holder: seat.keys for holder, seat in self.seats.items()}
            voucher = vouchers.sign(key, "acme", name, own.public_key(), 30 * 86_400)
            options["masking"] = Masking(pins, own, voucher, least_phones=3)
        return Client(urls or self.urls, token, ca=self.ssl_context, **options)

    async def phone(self, model=None, seconds=20, **options):
        """One new phone's receipt, or None if it has none in time."""

        async def turn():
            with contextlib.suppress(LayerfoldError):
                if isinstance(got := await client.check_in(PROFILE, [model] if model else ()), Invitation):
                    return await client.submit(got, trained(await client.download(got), got), 1)

        async with self.client(**options) as client:
            return await until(turn, seconds)

    async def version(self, model=None):
        return (await self.operator_of(model).version()).version

    async def round(self, model=None, seconds=20, phones=4, **options):
        """Whether so many new phones got receipts, and their round was published."""

        async def is_published():
            return await self.version(model) >= receipts[0].round

        receipts = await asyncio.gather(*(self.phone(model, seconds, **options) for _ in range(phones)))
        return all(receipts) and bool(await until(is_published, seconds))

    def start_fleet(self, size, models, options=dict):
        """Phones that offer all these models, and come back when they are told to, as in the manual."""

        async def live():
            async with self.client(**options()) as client:
                while True:
                    model = "?"
                    try:
                        model = (invitation := await client.invitation(PROFILE, models)).model
                        await client.submit(
                            invitation, trained(await client.download(invitation), invitation), 1
                        )
                        self.turns[model, "receipt"] += 1
                    except LayerfoldError as error:
                        self.turns[model, type(error).__name__] += 1

        self._phones += [asyncio.create_task(live()) for _ in range(size)]

    async def pace(self, seconds, model=None):
        """How many versions that model publishes in so long."""
        before = await self.version(model)
        self.turns.clear()
        await asyncio.sleep(seconds)
        for task in self._phones:
            require(not task.done(), f"a phone ended: {task.done() and task.exception()!r}")
        count = await self.version(model) - before
        say(f"{count} versions in {seconds} s. Turns: {dict(self.turns)}")
        return count
