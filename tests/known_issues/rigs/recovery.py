"""What the scripts share: a real local cluster, the real commands, the real client, and the verdict."""

import asyncio
import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path
from typing import NamedTuple

os.environ.setdefault("OMP_NUM_THREADS", "1")
BIN = Path(sys.executable).parent
os.environ["PATH"] = f"{BIN}:{os.environ['PATH']}"

import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from safetensors.numpy import save_file

from layerfold.client import Client
from layerfold.client.masking import Masking
from layerfold.errors import LayerfoldError
from layerfold.local import LocalCluster
from layerfold.masks import vouchers
from layerfold.protocol import tokens
from layerfold.protocol.messages import Invitation, Profile
from layerfold.protocol.reasons import Refusal

CONTROL = "--control" in sys.argv
BLOCKS, PHONES = 3, 2
PRIVATE = "privacy.epsilon=8", "privacy.rounds=20", "privacy.turns=20", "privacy.layers=3"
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
    """`case` takes a fresh folder, and raises `Bug` or returns what held."""
    try:
        with tempfile.TemporaryDirectory(prefix="layerfold-") as folder:
            code, words = 0, f"AS PROMISED: {asyncio.run(asyncio.wait_for(case(Path(folder)), 230))}"
    except Bug as bug:
        code, words = 1, f"BUG: {bug}"
    except Exception as error:
        traceback.print_exc()
        code, words = 2, f"COULD NOT SET UP: {error!r:.300}"
    print(words, flush=True)
    sys.exit(code)


async def until(probe, seconds, every=0.1):
    """The first true result of `await probe()`, or None."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        if result := await probe():
            return result
        await asyncio.sleep(every)
    return None


def sets(*pairs):
    return [word for pair in pairs for word in ("--set", pair)]


async def wipe(*nodes):
    for node in nodes:
        await node.kill()
    for node in nodes:
        shutil.rmtree(node.data_dir)
        node.data_dir.mkdir()


async def start(*nodes):
    await asyncio.gather(*(node.start() for node in nodes))


async def stop(*nodes):
    await asyncio.gather(*(node.stop(5) for node in nodes))


def files_on(node):
    """The names of the blobs on a storage node's disk."""
    return [name for _, _, names in os.walk(node.data_dir / "blobs") for name in names]


class Done(NamedTuple):
    status: int
    out: str
    err: str

    @property
    def json(self):
        return json.loads(self.out)

    @property
    def last_line(self):
        return (self.err or self.out or "-").splitlines()[-1][:200]


class Sent(NamedTuple):
    token: str
    ticket: str
    receipt: object


class Rig(LocalCluster):
    """Three storage nodes, one aggregator, the makers acme and bolt, and models of three small layers."""

    def __init__(self, folder, aggregator_settings=(), **options):
        usual = {"aggregators": 1, "makers": ["acme", "bolt"], "ledger": "etcd"}
        usual["aggregator_settings"] = {"commit_interval_s": 0.1, "poll_s": 0.2} | dict(aggregator_settings)
        super().__init__(folder / "cluster", **usual | options)
        self.backups, self.root = folder / "backups", folder / "root.key"

    async def __aexit__(self, *_):
        for node in self.nodes:
            await node.kill()
        await super().__aexit__()

    async def launch(self, *words):
        words = [BIN / "layerfold", *words, *["--config", self.config_path] * ("generate" not in words)]
        return await asyncio.create_subprocess_exec(
            *map(str, words), stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE
        )

    async def ended(self, process, *words, seconds=150):
        try:
            out, err = await asyncio.wait_for(process.communicate(), seconds)
        finally:
            if process.returncode is None:
                process.kill()
                await process.wait()
        done = Done(process.returncode, out.decode().strip(), err.decode().strip())
        is_quiet = not done.status and (words[0] == "init" or "--json" in words)
        shown = "" if is_quiet else " | ".join(f"{done.out}\n{done.err}".strip().splitlines())
        typed = " ".join(word.name[:30] if isinstance(word, Path) else str(word) for word in words)
        say(f"layerfold {typed:.90} -> {done.status}: {shown[-700:] if done.status else shown[:700]}")
        return done

    async def cli(self, *words, check=True, seconds=150):
        done = await self.ended(await self.launch(*words), *words, seconds=seconds)
        require(not (check and done.status), f"`layerfold {words[0]}` failed: {done.err}")
        return done

    async def load(self, name, *settings, side=16, check=True):
        """`init`. The first model is to be called `default`."""
        model, draw = self.directory / f"{name}.safetensors", np.random.default_rng(next(_numbers))
        save_file(
            {f"blocks.{n}.w": draw.normal(0, 0.1, (side, side)).astype("f4") for n in range(BLOCKS)}, model
        )
        usual = f"goal={PHONES}", f"quorum={PHONES}", "invite_s=0", "return_rate=0.02"
        named = ["--name", name] * (name != "default")
        done = await self.cli(
            "init", *named, model, "--layers", "blocks.{n}", *sets(*usual, *settings), check=check
        )
        if not done.status:
            await self.ready()
        return done

    def token(self, name="reader", maker="acme", key=None):
        return tokens.sign(key or self.maker_keys[maker], "phone", maker=maker, subject=name)

    async def asked(self, call, token=None, seconds=15):
        """What a phone's `await call(client)` gives, or else the reason why not, as text."""
        async with Client(self.urls, token or self.token()) as client:
            try:
                return await asyncio.wait_for(call(client), seconds)
            except Refusal as refusal:
                return refusal.reason.value
            except (LayerfoldError, TimeoutError) as error:
                return repr(error)[:200]

    async def phone(self, model="default", seconds=30, masks=False, **who):
        """A new phone trains every layer that it may. Gives `Sent`, or the reason why not."""
        token = self.token(f"phone-{(number := next(_numbers))}", **who)

        async def take_part(client):
            if masks:
                key, maker = Ed25519PrivateKey.generate(), who.get("maker", "acme")
                voucher = vouchers.sign(self.maker_keys[maker], maker, f"phone-{number}", key.public_key())
                client.masking = Masking({name: seat.keys for name, seat in self.seats.items()}, key, voucher)
            while not isinstance(
                answer := await client.check_in(Profile(budget=BLOCKS), [model]), Invitation
            ):
                client.next_check_in_at = 0
                await asyncio.sleep(0.2)
            layout, draw = (await client.manifest(answer)).layout, np.random.default_rng(number)
            layers = answer.private_layers or range(BLOCKS)[-answer.max_layers :]
            deltas = {n: draw.normal(0, 1e-3, layout.layers[n].size).astype("f4") for n in layers}
            return Sent(token, answer.ticket, await client.submit(answer, deltas, 1))

        return await self.asked(take_part, token, seconds)

    async def latest(self, model="default", seconds=15):
        """Its number, or -1."""
        ref = await self.asked(lambda client: client.latest(model), seconds=seconds)
        return -1 if isinstance(ref, str) else ref.version

    async def manifest(self, model="default"):
        async def get(client):
            return await client.manifest(await client.latest(model))

        require(not isinstance(found := await self.asked(get), str), f"no manifest of {model}: {found}")
        return found

    async def weights(self, model="default", version=None):
        """The tensors' bytes, or the reason why a phone cannot have them."""

        async def get(client):
            ref = await (client.latest(model) if version is None else client.version(version, model))
            tensors = (await client.download(ref)).tensors
            return b"".join(np.asarray(tensors[name]).tobytes() for name in sorted(tensors))

        return await self.asked(get)

    async def shipped(self, model="default", maker="acme"):
        """The version that this maker's phones are told to use, or the reason why there is none."""
        got = await self.asked(lambda client: client.release(model), self.token(maker=maker))
        return got if isinstance(got, str) else got.target.version

    async def rounds(self, model="default", count=1):
        async def is_served():
            return await self.latest(model) >= (sent[-1].receipt.round if sent else 0)

        sent = []
        for _ in range(count):
            require(await until(is_served, 40), f"{model} is not served")
            sent += await asyncio.gather(*(self.phone(model) for _ in range(PHONES)))
            require(
                all(isinstance(one, Sent) for one in sent), f"a phone of {model} was not counted: {sent[-2:]}"
            )
        require(await until(is_served, 40), f"a round of {model} was not published")
        return sent

    async def look_up(self, sent):
        """The receipt, None if it was not counted, or the reason of the refusal."""
        return await self.asked(lambda client: client.receipt(sent.ticket, sent.receipt.digest), sent.token)

    async def back_up(self, *words):
        """Gives the backup's own file."""
        return Path((await self.cli("backup", self.backups, "--json", *words)).json["index"])

    async def start_empty(self):
        """The runbook's steps before `restore`."""
        servers = self.storage + self.ledger_nodes + self.aggregators
        await wipe(*servers)
        await start(*servers)
        await asyncio.gather(*(node.ready() for node in self.storage + self.ledger_nodes))

    async def restore(self, source=None):
        await self.start_empty()
        done = await self.cli("restore", source or self.backups)
        await self.ready()
        return done

    async def lose(self, *lost):
        """The runbook's steps before `declare-lost`. Gives that command."""
        await asyncio.gather(*(node.kill() for node in self.aggregators))
        await wipe(*lost)
        await start(*self.storage, *self.ledger_nodes)
        return "nodes", "declare-lost", *(node.name for node in lost)

    async def rescue(self, *lost):
        done = await self.cli(*await self.lose(*lost))
        await start(*self.aggregators)
        await asyncio.gather(*(node.ready() for node in self.aggregators))
        return done

    async def replace_keys(self):
        if not self.root.exists():
            await self.cli("keys", "generate", self.root)
        await self.cli("keys", "replace", self.root)

    async def forget(self, work):
        """Rescue from a ledger node that was down during `await work()`. The cluster needs `ledger_nodes=3`."""
        await asyncio.sleep(3)
        await stop(self.ledger_nodes[0])
        result = await work()
        await asyncio.sleep(12)  # Every storage node gets whole copies, and marks them.
        await self.rescue(*self.ledger_nodes[1:])
        return result

    async def spent(self):
        """The epsilon of all models together."""
        return ((await self.cli("models", "list", "--json")).json["privacy"] or {}).get("epsilon_in_all", 0.0)

    async def load_with_frozen(self, name, *settings):
        """As `load`, with a tensor that is in no layer. Every version shares its file."""
        model, draw = self.directory / f"{name}.safetensors", np.random.default_rng(next(_numbers))
        tensors = [*(f"blocks.{n}.w" for n in range(BLOCKS)), "table.w"]
        save_file({one: draw.normal(0, 0.1, (16, 16)).astype("f4") for one in tensors}, model)
        usual = f"goal={PHONES}", f"quorum={PHONES}", "invite_s=0", "return_rate=0.02"
        named = ["--name", name] * (name != "default")
        await self.cli("init", *named, model, "--layers", "blocks.{n}", *sets(*usual, *settings))
        await self.ready()
        return re.search(r"[0-9a-f]{64}", repr((await self.manifest(name)).frozen))[0]

    def damage(self, digest):
        """That file, on every disk."""
        paths = [path for node in self.storage for path in node.data_dir.rglob(f"*{digest}*")]
        for path in require(paths, "no such file"):
            path.write_bytes(b"\1" + path.read_bytes()[1:])
