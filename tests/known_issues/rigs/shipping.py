"""What the scripts share: real servers on loopback, the real commands, the real Python client, and the
verdict.

The cluster has one SQLite storage node and one aggregator. With `--etcd` it has three nodes and two
aggregators. A phone's loss is 3 plus the mean squared distance of the weights that it downloaded from
`TARGET`.
"""

import asyncio
import contextlib
import itertools
import json
import os
import pty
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

import numpy as np
import tomli_w
from safetensors.numpy import save_file

from layerfold.client import Client
from layerfold.client.comparing import compare
from layerfold.errors import LayerfoldError
from layerfold.local import LocalCluster
from layerfold.protocol import tokens
from layerfold.protocol.messages import Invitation, Profile
from layerfold.protocol.reasons import Refusal
from layerfold.protocol.scores import Score

CONTROL, ETCD = "--control" in sys.argv, "--etcd" in sys.argv
BLOCKS, SIDE, TARGET = 2, 32, 1.0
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
    print(" ".join(words.splitlines()), flush=True)
    sys.exit(code)


async def until(probe, seconds, every=0.05):
    """The first true result of `await probe()`, or None."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        if result := await probe():
            return result
        await asyncio.sleep(every)
    return None


def sets(*pairs):
    return [word for pair in pairs for word in ("--set", pair)]


def budget(epsilon, rounds):
    return f"privacy.epsilon={epsilon}", f"privacy.rounds={rounds}", f"privacy.turns={rounds}"


def loss(model):
    """The first column stands for a model's few outsized weights, and does not count."""
    return 3 + float(np.mean([np.mean((w[:, 1:] - TARGET) ** 2) for w in model.tensors.values()]))


def same(one, other):
    return all(np.array_equal(w, other.tensors[name]) for name, w in one.tensors.items())


class Done(NamedTuple):
    status: int
    out: str
    err: str

    @property
    def json(self):
        return json.loads(self.out)

    @property
    def line(self):
        return (self.out or self.err).partition("\n")[0]


class Rig(LocalCluster):
    def __init__(self, folder, goal=4, makers=("acme",), aggregators=1, holders=None, **aggregator_settings):
        """An aggregator's setting of None has its default."""
        size = {"ledger": "etcd"} if ETCD else {"ledger": "sqlite", "aggregators": aggregators}
        quick = {"commit_interval_s": 0.05, "poll_s": 0.2}
        chosen = {name: value for name, value in (quick | aggregator_settings).items() if value is not None}
        super().__init__(folder, makers=makers, aggregator_settings=chosen, holders=holders, **size)
        self.goal, self._commands = goal, []

    async def __aexit__(self, *_):
        for process in self._commands:
            if process.returncode is None:
                process.kill()
                await process.wait()
        for node in self.nodes:
            await node.kill()
        await super().__aexit__()

    async def launch(self, *words, config=None, stdin=subprocess.DEVNULL):
        env = os.environ | {"LAYERFOLD_CONFIG": str(config or self.config_path)}
        process = await asyncio.create_subprocess_exec(
            BIN / "layerfold",
            *map(str, words),
            stdin=stdin,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            env=env,
        )
        process.words = " ".join(str(word).replace(f"{self.directory}/", "") for word in words)
        self._commands.append(process)
        return process

    async def finish(self, process, check=False):
        out, err = await asyncio.wait_for(process.communicate(), 100)
        done = Done(process.returncode, out.decode().strip(), err.decode().strip())
        lines = f"{done.out}\n{done.err}".strip().splitlines()
        is_quiet = not done.status and (
            process.words.startswith(("init", "settings")) or "--json" in process.words
        )
        say(
            f"layerfold {process.words:.80} -> {done.status}", "" if is_quiet else f"{' | '.join(lines):.420}"
        )
        require(not (check and done.status), f"`layerfold {process.words}` failed: {done.err}")
        return done

    async def cli(self, *words, check=True, config=None):
        """Outside a terminal, so a command that would ask changes nothing and exits with 1."""
        return await self.finish(await self.launch(*words, config=config), check)

    async def at_prompt(self, *words):
        """Run a command in a terminal until it asks. Return its question, and what answers yes."""
        ours, its = pty.openpty()
        process = await self.launch(*words, stdin=its)
        question = (
            (await asyncio.wait_for(process.stderr.readuntil(b"[y/N]"), 40)).decode().partition("\n")[0]
        )
        say(f"layerfold {process.words} asks: {question}")

        async def yes():
            os.write(ours, b"y\nn\nn\n")  # A second question is answered with no.
            return await self.finish(process)

        return question, yes

    def checkpoint(self, weights=None):
        """A model of two layers, which are zeros unless `weights` is given."""
        path, weights = (
            self.directory / "model.safetensors",
            np.zeros((SIDE, SIDE), "f4") if weights is None else weights,
        )
        save_file({f"blocks.{n}.w": weights + np.float32(n * 1e-6) for n in range(BLOCKS)}, str(path))
        return path

    async def load(self, *settings, name=None, weights=None, check=True):
        path = self.checkpoint(weights)
        usual = f"goal={self.goal}", "quorum=2", "invite_s=0", "return_rate=0.02", "recipe.wire=float32"
        named = ["--name", name] if name else []
        done = await self.cli(
            "init", path, *named, "--layers", "blocks.{n}", *sets(*usual, *settings), check=check
        )
        await self.ready()
        return done

    def client(self, maker=None, key=None):
        maker = maker or next(iter(self.maker_keys))
        token = tokens.sign(
            key or self.maker_keys[maker], "phone", maker=maker, subject=f"phone-{next(_numbers)}"
        )
        return Client(self.urls, token)

    async def invited(self, client, model=None, seconds=30):
        async def probe():
            got = await client.check_in(Profile(budget=BLOCKS), [model] if model else ())
            return isinstance(got, Invitation) and got

        return await until(probe, seconds)

    async def trained(self, client, invitation, pull=0.1, noise=0.0):
        """Deltas that go `pull` of the way to the target, and the scores of any comparison."""
        draw, model = np.random.default_rng(next(_numbers)), await client.download(invitation, "float32")
        scores = await compare(
            client, invitation, lambda one: Score(loss(one) + draw.normal(0, 1e-6), 0.3, 0.5)
        )
        deltas = {}
        for layer in invitation.private_layers or range(BLOCKS):
            w = model.tensors[f"blocks.{layer}.w"]
            delta = pull * (TARGET - w + draw.normal(0, noise, w.shape))
            delta[:, 0] = 0
            deltas[layer] = delta.astype("f4").ravel()
        return deltas, 1, scores

    async def phone(self, model=None, maker=None, seconds=30, **how):
        async with self.client(maker) as client:
            invitation = require(await self.invited(client, model, seconds), "a phone was not invited")
            return await client.submit(invitation, *await self.trained(client, invitation, **how))

    async def published(self, number, model=None):
        async def probe():
            return (await self.operator_of(model).version()).version >= number

        require(await until(probe, 40), f"round {number} was not published")
        return number

    async def rounds(self, count=1, model=None, **how):
        """Fill so many rounds, and return the last one's number."""
        for _ in range(count):
            makers = itertools.islice(itertools.cycle(self.maker_keys), self.goal)
            receipts = await asyncio.gather(*(self.phone(model, maker, **how) for maker in makers))
            number = await self.published(max(one.round for one in receipts), model)
        return number

    async def compared(self, *words, model=None, **how):
        """Start a comparison, fill its round and return its first line. None if it is refused."""
        named = ["--name", model] if model else []
        if (await self.cli("compare", *words, *named, check=False)).status:
            return None
        for _ in range(2):
            await self.rounds(1, model, **how)
            if (await self.operator_of(model).status(0)).comparison.verdict:
                break
        return (await self.cli("compare", "--wait", 20, *named)).line

    async def shipped(self, model=None, maker=None):
        """What a phone gets as its release: (version, weights), or None."""
        async with self.client(maker) as client:
            with contextlib.suppress(Refusal):
                target = (await client.release(model or "")).target
                return target.version, await client.download(target)

    async def weights(self, number, model=None, precision="average"):
        """None if the version is gone."""
        async with self.client() as client:
            with contextlib.suppress(Refusal):
                return await client.download(await client.version(number, model or ""), precision)

    async def row(self, name):
        """That model's row in `models list`."""
        return next((one for one in (await self.operator.overview()).models if one.name == name), None)


class SlowLink:
    """A relay to one aggregator. It holds back the first request that begins with `start`, until `let_go`.

    A command that is given `config` goes through it.
    """

    def __init__(self, rig, start):
        self._rig, self._start, self.is_holding, self._go = rig, start, asyncio.Event(), asyncio.Event()
        self.config, self._writers = rig.directory / "slow-link.toml", []

    async def __aenter__(self):
        self._server = await asyncio.start_server(self._relay, "127.0.0.1", 0)
        url = f"http://127.0.0.1:{self._server.sockets[0].getsockname()[1]}"
        self.config.write_text(
            tomli_w.dumps(tomllib.loads(self._rig.config_path.read_text()) | {"aggregators": [url]})
        )
        return self

    async def __aexit__(self, *_):
        self._server.close()
        for writer in self._writers:
            writer.close()
        await asyncio.sleep(0.1)

    async def hold(self, *words):
        process = await self._rig.launch(*words, config=self.config)
        await asyncio.wait_for(self.is_holding.wait(), 40)
        self._since = time.monotonic()
        say(f"layerfold {process.words} is on its way")
        return process

    def let_go(self):
        self._go.set()
        return time.monotonic() - self._since

    async def _relay(self, reader, writer):
        async def copy(source, sink):
            with contextlib.closing(sink), contextlib.suppress(OSError):
                while chunk := await source.read(1 << 16):
                    if chunk.startswith(self._start):
                        self.is_holding.set()
                        await self._go.wait()
                    sink.write(chunk)
                    await sink.drain()

        back, forth = await asyncio.open_connection("127.0.0.1", int(self._rig.urls[0].rpartition(":")[2]))
        self._writers += writer, forth
        with contextlib.suppress(asyncio.CancelledError):
            await asyncio.gather(copy(reader, forth), copy(back, writer))
