"""Real servers in a private network namespace, quick phones on the HTTP protocol, and a tiny next-word model.

It needs unshare and ip.
"""

import asyncio
import contextlib
import itertools
import json
import logging
import os
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

BIN = Path(sys.executable).parent
os.environ["PATH"] = f"{BIN}{os.pathsep}{os.environ['PATH']}"
os.environ["OMP_NUM_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"

import aiohttp
import numpy as np
from blake3 import blake3
from safetensors.numpy import save_file

from layerfold.client import Client
from layerfold.client.servers import open_session
from layerfold.local import LocalCluster
from layerfold.protocol import tokens
from layerfold.protocol.scores import BASE, Score
from layerfold.protocol.update import encode_update

CONTROL = "--control" in sys.argv
MAKERS = ("acme", "bolt", "core")
QUICK = {"invite_s": 0, "quorum_wait_s": 0, "return_rate": 0.5}
BEGAN = time.time()


class SetupFailed(Exception):
    pass


class Refused(Exception):
    """A command would not make the change that is the trigger. That is a right answer."""


def say(*words):
    print(f"{time.time() - BEGAN:6.1f}", *words, flush=True)


def option(name, default):
    return type(default)(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default


def isolate():
    if os.environ.get("RIG_INSIDE"):
        return subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    unshare = ["unshare", "--map-root-user", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
    if not shutil.which("ip") or subprocess.run([*unshare, "true"]).returncode:
        print("COULD NOT SET UP: this needs private namespaces and ip")
        sys.exit(2)
    env = {k: v for k, v in os.environ.items() if not k.lower().endswith("_proxy")} | {"RIG_INSIDE": "1"}
    os.execvpe("unshare", [*unshare, "sh", "-c", '"$@"; exit $?', "sh", sys.executable, *sys.argv], env)


def finish(case, limit_s=600):
    """`case` gives whether the bug showed, and a line that says what was seen."""
    isolate()
    logging.getLogger("asyncio").setLevel(logging.CRITICAL)
    try:
        showed, line = asyncio.run(asyncio.wait_for(case(), limit_s))
    except Refused as refusal:
        showed, line = False, f"the change was refused: {' '.join(str(refusal).split())}"
    except Exception as error:
        traceback.print_exc()
        print(f"COULD NOT SET UP: {error!r}")
        sys.exit(2)
    print(f"{'BUG' if showed else 'AS PROMISED'}: {line}", flush=True)
    os._exit(int(showed))


def pairs(settings):
    return [word for key, value in settings.items() for word in ("--set", f"{key}={value}")]


class Rig:
    def __init__(self, folder, cluster, session, http):
        self.folder, self.cluster, self.http, self.url = folder, cluster, http, cluster.urls[0]
        maker = next(iter(cluster.maker_keys))
        self.reader = Client(cluster.urls, self.token(maker, "reader"), session=session)
        self.names = itertools.count()

    def token(self, maker, name):
        return tokens.sign(self.cluster.maker_keys[maker], "phone", maker=maker, subject=name)

    async def command(self, *words, check=True):
        """Runs `layerfold WORDS` outside a terminal. Gives its exit status and all that it printed."""
        process = await asyncio.create_subprocess_exec(
            BIN / "layerfold",
            *map(str, words),
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            cwd=self.folder,
            env=os.environ | {"LAYERFOLD_CONFIG": str(self.cluster.config_path)},
        )
        text = (await process.communicate())[0].decode()
        if check and process.returncode:
            raise SetupFailed(f"layerfold {words} failed: {text}")
        return process.returncode, text

    async def json(self, *words):
        return json.loads((await self.command(*words, "--json"))[1].splitlines()[-1])

    async def init(self, tensors, settings, *more):
        (folder := self.folder / f"model-{next(self.names)}").mkdir()
        save_file(tensors, folder / "model.safetensors")
        text = (await self.command("init", folder, *pairs(QUICK | settings), *more))[1]
        await self.cluster.ready()
        return text

    async def settings(self, changes, *more):
        """They apply from the round after the open one."""
        status, text = await self.command("settings", *pairs(changes), *more, check=False)
        if status:
            await self.command("settings", *more)  # A cluster that does not answer has refused nothing.
            raise (SetupFailed if "Traceback" in text else Refused)(text)

    async def warnings(self, model=None):
        return (await self.cluster.operator_of(model).status(0)).warnings

    async def latest(self, model=""):
        return (await self.reader.latest(model)).version

    async def manifest(self, version, model=""):
        return await self.reader.manifest(await self.reader.version(version, model))

    async def weights(self, version, precision="float32", model=""):
        return (await self.reader.download(await self.reader.version(version, model), precision)).tensors

    async def _invited(self, maker, profile, model):
        request = {"profile": profile} | ({"models": [{"model": model}]} if model else {})
        for _ in range(600):
            headers = {"Authorization": f"Bearer {self.token(maker, f'p{next(self.names)}')}"}
            async with self.http.post(f"{self.url}/v1/check-in", json=request, headers=headers) as answer:
                if "ticket" in (found := await answer.json()):
                    return found
            await asyncio.sleep(0.05)
        raise SetupFailed(f"no phone of {maker} was invited: {found}")

    async def _upload(self, ticket, body):
        url, headers = (
            f"{self.url}/v1/updates/{blake3(body).hexdigest()}",
            {"Authorization": f"Bearer {ticket}"},
        )
        for _ in range(100):
            async with self.http.put(url, data=body, headers=headers) as answer:
                found = await answer.json()
                if answer.status < 300:
                    return found
                if answer.status < 500 and answer.status != 429:
                    break
            await asyncio.sleep(0.1)
        raise SetupFailed(f"an upload was refused: {found}")

    async def round(self, phones, train, model="", ends=False, patience_s=60):
        """One whole round. Each of `phones` is a maker and a profile. With `ends`, they are below the goal.

        `train(maker, profile, invitation, downloaded)` gives deltas by layer, the examples and a report.
        Gives the new manifest, and each phone's receipt and body.
        """
        invitations = await asyncio.gather(*(self._invited(*phone, model) for phone in phones))
        number, recipe = invitations[0]["round"], invitations[0]["recipe"]
        base = await self.reader.version(number - 1, model)
        downloaded = await self.reader.download(base, recipe.get("precision", "int6"))
        wire = recipe.get("wire", "int4")
        wire = "factored" if wire == "int4" and recipe.get("factors", True) else wire
        bodies = []
        for (maker, profile), invitation in zip(phones, invitations):
            deltas, examples, report, *own = train(maker, profile, invitation, downloaded)
            bodies.append(encode_update(downloaded.manifest.layout, deltas, examples, *own or [wire], report))
        receipts = await asyncio.gather(*(self._upload(i["ticket"], b) for i, b in zip(invitations, bodies)))
        if ends:
            await self.cluster.operator_of(model or None).end_round(number)
        deadline = time.monotonic() + patience_s
        while await self.latest(model) < number:
            if time.monotonic() > deadline:
                raise SetupFailed(f"round {number} was not published")
            await asyncio.sleep(0.01)
        return await self.manifest(number, model), list(zip(receipts, bodies))


@contextlib.asynccontextmanager
async def running(makers=MAKERS, aggregators=1):
    """One storage node. Aggregators commit and poll often, only so that rounds are quick."""
    often = {"commit_interval_s": 0.02, "poll_s": 0.02}
    with tempfile.TemporaryDirectory() as scratch:
        async with LocalCluster(Path(scratch, "cluster"), 1, aggregators, makers, "sqlite", often) as cluster:
            async with open_session() as session, aiohttp.ClientSession() as http:
                rig = Rig(Path(scratch), cluster, session, http)
                async with rig.reader:
                    yield rig


async def course(label, text, settings, rounds, changes=None, phones=None, every=10):
    """Trains on a cluster of its own. Gives the loss of what a release would ship, for every so many versions.

    `changes[n]` are set while round n is open. `phones(n)` come to round n, and are 18 unless given.
    """
    phones, shipped = phones or (lambda _: fleet(MAKERS, 6, budget=4)), {0: text.loss(text.start)}
    async with running() as rig:
        await rig.init(text.start, {"goal": len(phones(1)), "quorum": 4} | settings)
        for number in range(1, rounds + 1):
            if number in (changes or {}):
                await rig.settings(changes[number])
            made, _ = await rig.round(phones(number), text.train)
            if number % every == 0:
                shipped[number] = text.loss(await rig.weights(number, "average"))
            if number % max(every, 10) == 0:
                say(
                    f"{label} {number}: ships {shipped[number]:.4f}, rates",
                    *(f"{one.rate:.2g}" for one in made.round.layers),
                )
    return shipped


def moved(old, new, blocks):
    """How far each block's weights went."""
    return [
        float(
            np.hypot(
                *(
                    np.linalg.norm(new[name] - old[name])
                    for name in (f"h.{i}.up.weight", f"h.{i}.down.weight")
                )
            )
        )
        for i in range(blocks)
    ]


def fleet(makers, each, **profile):
    return [(maker, {"budget": 8} | profile) for maker in makers for _ in range(each)]


def chosen(invitation, profile, rng):
    """Layers by price and luck, as the formulas say for a phone that does not rank them."""
    if invitation.get("private_layers"):
        return invitation["private_layers"]
    reach, prices = profile.get("reach", 0), np.array(invitation["prices"])
    scores = (rng.gumbel(size=len(prices)) - prices)[reach:]
    return sorted((reach + np.argsort(-scores)[: min(profile["budget"], invitation["max_layers"])]).tolist())


class Language:
    """A residual network that predicts a word from its context, and text that a fixed larger rule makes.

    Each maker's contexts are shifted by `apart`, and its words are tilted by `tilt`. Losses are in nats.
    """

    def __init__(self, makers=MAKERS, blocks=3, width=32, words=64, tokens=32, apart=0.3, tilt=0.0, seed=0):
        self.blocks, self.width, self.words, self.tokens = blocks, width, words, tokens
        fixed, self.rng = np.random.default_rng(7), np.random.default_rng(seed)
        self._inner = fixed.normal(0, 1.2 / width**0.5, (96, width)).astype(np.float32)
        self._outer = fixed.normal(0, 3.5 / 96**0.5, (words, 96)).astype(np.float32)
        self._shifts = {maker: fixed.normal(0, apart, width).astype(np.float32) for maker in makers}
        self._tilts = {maker: fixed.normal(0, tilt, words).astype(np.float32) for maker in makers}
        self.held_out = {maker: self._text(maker, 1500, fixed) for maker in makers}
        self.start = {"lm_head.weight": fixed.normal(0, 0.02, (words, width)).astype(np.float32)}
        for i in range(blocks):
            self.start[f"h.{i}.down.weight"] = fixed.normal(0, 0.03, (width, width)).astype(np.float32)
            self.start[f"h.{i}.up.weight"] = fixed.normal(0, width**-0.5, (width, width)).astype(np.float32)

    def _text(self, maker, count, rng):
        contexts = rng.standard_normal((count, self.width), np.float32) + self._shifts[maker]
        logits = np.maximum(contexts @ self._inner.T, 0) @ self._outer.T + self._tilts[maker]
        return contexts, np.exp(self._logs(logits))

    @staticmethod
    def _logs(logits):
        logits = logits - logits.max(axis=1, keepdims=True)
        return logits - np.log(np.exp(logits).sum(axis=1, keepdims=True))

    def _forward(self, w, x):
        kept = []
        for i in range(self.blocks):
            kept.append((x, hidden := np.maximum(x @ w[f"h.{i}.up.weight"].T, 0)))
            x = x + hidden @ w[f"h.{i}.down.weight"].T
        return self._logs(x @ w["lm_head.weight"].T), x, kept

    def loss(self, w, makers=None):
        texts = [self.held_out[maker] for maker in makers or self.held_out]
        return float(np.mean([-(self._forward(w, x)[0] * odds).sum(axis=1).mean() for x, odds in texts]))

    def _typed(self, maker, count):
        x, odds = self._text(maker, count, self.rng)
        return x, (odds.cumsum(axis=1) < self.rng.random((count, 1))).sum(axis=1).clip(0, self.words - 1)

    def gradients(self, w, maker, count):
        x, words = self._typed(maker, count)
        logs, last, kept = self._forward(w, x)
        error = np.exp(logs)
        error[np.arange(count), words] -= 1
        error /= count
        found, back = {"lm_head.weight": error.T @ last}, error @ w["lm_head.weight"]
        for i, (x, hidden) in reversed(list(enumerate(kept))):
            inner = (back @ w[f"h.{i}.down.weight"]) * (hidden > 0)
            found[f"h.{i}.down.weight"], found[f"h.{i}.up.weight"] = back.T @ hidden, inner.T @ x
            back = back + inner @ w[f"h.{i}.up.weight"]
        return found

    def score(self, w, text):
        logs, words = self._forward(w, text[0])[0], text[1]
        own = logs[np.arange(len(words)), words]
        ranks = (logs > own[:, None]).sum(axis=1)
        return Score(float(-own.mean()), float((ranks < 1).mean()), float((ranks < 3).mean()))

    def train(self, maker, profile, invitation, downloaded, scored=0, compared=()):
        """The recipe's steps are taken from one point, which at its small rate is nearly the same."""
        w, recipe, layers = downloaded.tensors, invitation["recipe"], downloaded.manifest.layout.layers
        steps, rate = recipe.get("steps", 4), recipe.get("rate", 3e-5)
        found = self.gradients(w, maker, self.tokens * steps)
        deltas = {
            i: np.concatenate([found[t.name].ravel() for t in layers[i].tensors]) * np.float32(-rate * steps)
            for i in chosen(invitation, profile, self.rng)
        }
        report = {}
        if scored:
            text = self._typed(maker, scored)
            asked = [ref["version"] for ref in (invitation.get("compare") or {}).get("versions", ())]
            report = {BASE: self.score(w, text)} | {n: self.score(compared[n], text) for n in asked}
        return deltas, 1 if invitation.get("private_layers") else steps, report
