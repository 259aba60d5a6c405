"""What the scripts share: real servers and key holders, the command line, and phones on the public client."""

import asyncio
import contextlib
import json
import os
import sys
import tempfile
import time
import traceback
from collections import Counter
from pathlib import Path
from typing import NamedTuple

sys.dont_write_bytecode = True
BIN = Path(sys.executable).parent
os.environ["PATH"] = f"{BIN}{os.pathsep}{os.environ['PATH']}"
os.environ.setdefault("OMP_NUM_THREADS", "1")

import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from safetensors.numpy import save_file

from layerfold.client import Client, Masking, open_session
from layerfold.local import LocalCluster
from layerfold.masks import vouchers
from layerfold.protocol import tokens
from layerfold.protocol.messages import Invitation, Profile

CONTROL = "--control" in sys.argv
NO_MASKS = "--no-masks" in sys.argv
MAKERS = ("acme", "bolt", "core")
QUICK = {"invite_s": 0, "quorum_wait_s": 0, "return_rate": 0.5}
NORM = 2e-5
"""Of a usual delta here. It is under the first clip, which is the default `recipe.rate`."""
PLAIN_MEAN = {
    "max_maker_share": 1,
    "learning.optimiser": "mean",
    "learning.weights": "device",
    "learning.clip_factor": 0,
}
"""Masks refuse weights by examples. All phones here have as many examples, and one class."""
RNG = np.random.default_rng()


class Refused(Exception):
    """A command said no."""


class Sent(NamedTuple):
    maker: str
    deltas: dict
    examples: int
    receipt: object


class Round(NamedTuple):
    """A published round, as its phones and any reader see it."""

    number: int
    sent: list
    manifest: object
    before: dict
    after: dict

    def outcome(self, layer):
        return self.manifest.round.layers[layer]

    def dropped(self, layer=None, makers=None):
        """Phones' layers, by reason."""
        found = Counter()
        for index, outcome in enumerate(self.manifest.round.layers):
            for one in getattr(outcome, "dropped", None) or ():
                if layer in (None, index) and (makers is None or one.maker in makers):
                    found[one.why] += one.phones
        return found

    def moved(self, name):
        return self.after[name].astype(np.float64) - self.before[name]

    def change(self, layer):
        return np.concatenate(
            [self.moved(one.name).ravel() for one in self.manifest.layout.layers[layer].tensors]
        )

    def mean(self, layer):
        """Of the acknowledged deltas, weighted by examples."""
        own = [one for one in self.sent if layer in one.deltas]
        return sum(one.deltas[layer].astype(np.float64) * one.examples for one in own) / sum(
            one.examples for one in own
        )

    def error(self, layer):
        """Under `learning.optimiser=mean`: the distance from the change to that mean, over the mean's length."""
        mean = self.mean(layer) * (self.outcome(layer).rate or 1)
        return float(np.linalg.norm(self.change(layer) - mean) / np.linalg.norm(mean))

    def cosine(self, layer):
        a, b = self.change(layer), self.mean(layer)
        return float(a @ b / (np.linalg.norm(a) * np.linalg.norm(b) or 1))

    def __str__(self):
        applied = "".join("+" if one.applied else "-" for one in self.manifest.round.layers)
        return f"round {self.number}: {len(self.sent)} receipts, applied {applied}, dropped {dict(self.dropped())}"


class Rig:
    def __init__(self, folder, cluster, session, masks):
        self.folder, self.cluster, self.session, self.masks = folder, cluster, session, masks
        self.pins = {}

    async def command(self, *words):
        process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-m", "layerfold", *map(str, words)),
            stdin=asyncio.subprocess.DEVNULL,
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.STDOUT,
            cwd=self.folder,
            env=os.environ | {"LAYERFOLD_CONFIG": str(self.cluster.config_path), "HF_HUB_OFFLINE": "1"},
        )
        text = (await process.communicate())[0].decode()
        if process.returncode:
            raise Refused(f"layerfold {words[0]}: {text}")
        return text

    async def json(self, *words):
        return json.loads((await self.command(*words, "--json")).splitlines()[-1])

    async def init(self, model, settings, *more):
        """`model` is a folder, or the shapes of one block's tensors. Weights start at zero."""
        if isinstance(model, dict):
            model = blocks(self.folder / "model", model)
        settings = QUICK | ({"masks.bits": 8} if self.masks else {}) | settings
        text = await self.command("init", model, *_pairs(settings), "--yes", *more)
        await self.cluster.ready()
        self.reader = self.phone(next(iter(self.cluster.maker_keys)), "reader")
        self.layout = (await self.reader.manifest(await self.reader.latest())).layout
        return text

    async def settings(self, settings):
        return await self.command("settings", *_pairs(settings))

    def phone(self, maker, name):
        signer, own = self.cluster.maker_keys[maker], Ed25519PrivateKey.generate()
        holders = {seat: list(one.keys) for seat, one in self.cluster.seats.items()}
        voucher = vouchers.sign(signer, maker, name, own.public_key())
        masking = Masking(holders, own, voucher, is_required=False) if self.masks else None
        token = tokens.sign(signer, "phone", maker=maker, subject=name)
        return Client(self.cluster.urls, token, session=self.session, masking=masking, **self.pins)

    def flat(self, layer, parts):
        """A layer's delta from its tensors', by the end of their names. The others are zeros."""
        found = []
        for tensor in self.layout.layers[layer].tensors:
            own = [values for name, values in parts.items() if tensor.name.endswith(name)]
            found.append(np.ravel(own[0]) if own else np.zeros(tensor.size))
        return np.concatenate(found).astype(np.float32)

    async def latest(self):
        return (await self.reader.latest()).version

    async def model(self, version):
        return await self.reader.download(await self.reader.version(version), "float32")

    async def invited(self, client, profile):
        for _ in range(400):
            if isinstance(answer := await client.check_in(profile), Invitation):
                return answer
            await asyncio.sleep(0.1)
        raise RuntimeError(f"a phone was never invited: {answer}")

    async def round(self, phones, train, before_last=None, encode=None, name=None, patience_s=60):
        """`phones` has a count for each maker. `train(maker, index, invitation)` gives deltas and examples.

        The last phone uploads once the others have their receipts, and `before_last` has run.
        """
        base = await self.latest()
        profile = Profile(budget=len(self.layout.layers))
        listed = [(maker, index) for maker, count in phones.items() for index in range(count)]
        clients = [self.phone(maker, name(index) if name else f"p{base}-{index}") for maker, index in listed]
        invitations = await asyncio.gather(*(self.invited(client, profile) for client in clients))
        ready = []
        for (maker, index), client, invitation in zip(listed, clients, invitations):
            deltas, examples, *scores = train(maker, index, invitation)
            with encode(maker, index) if encode else contextlib.nullcontext():
                body = await client.encode(invitation, deltas, examples, *scores)
            ready.append((client, invitation, body, maker, deltas, examples))
            await asyncio.sleep(0)

        async def send(client, invitation, body, *what):
            return Sent(*what, await client.upload(invitation, body))

        sent = list(await asyncio.gather(*(send(*one) for one in ready[:-1])))
        if before_last:
            await before_last()
        self.sent = sent = [*sent, await send(*ready[-1])]
        await self.published(base + 1, patience_s)
        before, after = await self.model(base), await self.model(base + 1)
        print(made := Round(base + 1, sent, after.manifest, before.tensors, after.tensors), flush=True)
        return made

    async def published(self, number, patience_s=60):
        deadline = time.monotonic() + patience_s
        while time.monotonic() < deadline:
            with contextlib.suppress(Exception):
                if await asyncio.wait_for(self.latest(), 5) >= number:
                    return
            await asyncio.sleep(0.05)
        raise TimeoutError(f"version {number} was not published")


def _pairs(settings):
    return [word for pair in settings.items() for word in ("--set", "{}={}".format(*pair))]


@contextlib.asynccontextmanager
async def running(makers=MAKERS, masks=not NO_MASKS, aggregators=1, **settings):
    """One key holder for each maker. Aggregators commit and poll often, only so that rounds are quick."""
    often = {
        "commit_interval_s": 0.05,
        "busy_commit_interval_s": 0.05,
        "poll_s": 0.1,
        "threads": 2,
    } | settings
    with tempfile.TemporaryDirectory() as scratch:
        folder, holders = Path(scratch), len(makers) if masks else 0
        async with LocalCluster(
            folder / "cluster", 3, aggregators, makers, "etcd", often, holders=holders
        ) as cluster:
            async with open_session() as session:
                yield Rig(folder, cluster, session, masks)


def blocks(folder, shapes, count=2):
    folder.mkdir()
    tensors = {
        f"h.{i}.{name}": np.zeros(shape, np.float32) for i in range(count) for name, shape in shapes.items()
    }
    save_file(tensors, folder / "model.safetensors")
    return folder


def each(count, makers=MAKERS):
    return dict.fromkeys(makers, count)


def delta(size, norm=NORM, agreement=0.1, topic=0):
    """Two such deltas of one topic have a cosine of `agreement`."""
    shared, own = np.random.default_rng(topic).standard_normal(size), RNG.standard_normal(size)
    values = agreement**0.5 * shared + (1 - agreement) ** 0.5 * own
    return (values * (norm / np.linalg.norm(values))).astype(np.float32)


async def noise_left(between, rounds=5):
    """Private rounds of zeros, with `between(rig)` after each but the last. Gives what `finish` wants."""
    async with running(
        proxy_ends_tls=True
    ) as rig:  # So it counts as a real cluster, which withholds thin rounds.
        budget = {"privacy.epsilon": 50, "privacy.rounds": 30, "privacy.turns": 1, "privacy.layers": 2}
        await rig.init({"weight": (64, 128)}, {"goal": 120, "fleet": 100_000} | budget)
        totals, last = [], 0
        for number in range(rounds):
            made = await rig.round(each(40), lambda *_: ({i: np.zeros(8192, np.float32) for i in (0, 1)}, 1))
            momentum = made.change(1) / made.outcome(1).rate
            totals.append((momentum - 0.9 * last) / 0.1)
            last = momentum
            if number < rounds - 1:
                await between(rig)
        print("each total against the one before:", np.round(np.diag(np.corrcoef(totals), 1), 2))
        draws = np.var(sum(totals)) / np.var(totals[0])
        return (
            draws > 1.6,
            f"after {rounds} rounds the weights hold {draws:.1f} draws of noise, where about 1 is due",
        )


async def damaged_scratch(damage):
    """One round whose full cells are in scratch files. `damage(descriptor, size)` harms one before the close."""
    async with running(memory_gb=0.7) as rig:
        await rig.init(
            {"weight": (1024, 1024)}, {"goal": 135, "learning.optimiser": "mean", "masks.most_phones": 30}
        )
        node, pool = rig.cluster.aggregators[0], [delta(1 << 20, agreement=0.2) for _ in range(15)]

        async def harm():
            links = sorted(Path(f"/proc/{node.pid}/fd").iterdir(), key=lambda one: int(one.name))
            files = [one for one in links if os.path.realpath(one).startswith(str(node.data_dir))]
            files = [one for one in files if one.stat().st_size >= 1 << 20]
            print(f"the aggregator has {len(files)} large scratch files open")
            if files and not CONTROL:
                with open(files[-1], "r+b", buffering=0) as file:
                    damage(file.fileno(), files[-1].stat().st_size)

        return await rig.round(each(45), lambda _, i, __: ({0: pool[i % 15], 1: pool[i % 15]}, 4), harm)


def finish(case):
    """`case` gives whether the bug showed, and a line that says what was seen."""
    try:
        showed, line = asyncio.run(asyncio.wait_for(case(), 225))
    except Exception as error:
        traceback.print_exc()
        print(f"COULD NOT SET UP: {repr(error)[:400]}")
        sys.exit(2)
    print(f"{'BUG' if showed else 'AS PROMISED'}: {line}")
    sys.exit(int(bool(showed)))
