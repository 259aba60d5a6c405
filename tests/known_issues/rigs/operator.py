"""What the scripts share: servers laid out by `layerfold certs` on loopback, the commands, and plain phones.

Earlier releases are built from the repository's history, into the folder that RELEASES names, if it is set.
"""

import asyncio
import contextlib
import itertools
import json
import os
import random
import shutil
import ssl
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback
from collections import Counter
from pathlib import Path
from types import SimpleNamespace

import aiohttp
import msgspec
import numpy as np
import tomli_w
from blake3 import blake3
from safetensors.numpy import load, save_file

from layerfold.local import Node
from layerfold.protocol import codes, scores, tokens
from layerfold.protocol.layout import Layout
from layerfold.protocol.update import encode_update
from layerfold.trust import keys

os.environ["PATH"] = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
os.environ.setdefault("OMP_NUM_THREADS", "1")
CONTROL = "--control" in sys.argv
COMMITS = {"0.1.0": "467a776", "0.2.0": "1ad06cc", "0.3.0": "b52f5b1", "0.4.0": "142b742"}
MAKERS, LAYERS = ("acme", "bolt"), int(os.environ.get("LAYERS", 4))
SHAPE = int(os.environ.get("ROWS", 64)), 128
FINAL = ("stale", "conflict", "no_longer_known", "bad_ticket", "bad_layout", "forbidden", "malformed")
_BEGAN, _numbers = time.monotonic(), itertools.count()
ANY_SERVER = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
ANY_SERVER.check_hostname, ANY_SERVER.verify_mode = False, ssl.CERT_NONE


class Bug(Exception):
    """A promise was broken."""


def say(*words):
    print(f"[{time.monotonic() - _BEGAN:5.1f}]", *words, flush=True)


def require(condition, what):
    if not condition:
        raise RuntimeError(what)
    return condition


def run(case, seconds=400):
    """Run `await case(rig)`. Exit 1 on `Bug`, 2 on any other failure, or else 0."""
    folder = Path(tempfile.mkdtemp(prefix="layerfold-"))

    async def whole():
        async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(total=20)) as session:
            rig = Rig(folder, session)
            try:
                return await asyncio.wait_for(case(rig), seconds)
            finally:
                await rig.kill()

    try:
        code, words = 0, f"AS PROMISED: {asyncio.run(whole())}"
    except Bug as bug:
        code, words = 1, f"BUG: {bug}"
    except Exception as error:
        traceback.print_exc()
        code, words = 2, f"NO SETUP: {error!r:.300}"
    if code and "--keep" in sys.argv:
        say("kept", folder)
    else:
        shutil.rmtree(folder, ignore_errors=True)
    print(words, flush=True)
    sys.exit(code)


async def until(probe, seconds, every=0.1):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        if result := await probe():
            return result
        await asyncio.sleep(every)
    return None


def sets(*pairs):
    return [word for pair in pairs for word in ("--set", pair)]


class Rig:
    def __init__(self, folder, session):
        self.folder, self.session, self.env = folder, session, dict(os.environ)
        self.storage, self.aggregators, self.counts = [], [], Counter()
        self.keys = {maker: keys.create_key(folder / f"{maker}.key") for maker in MAKERS}
        self.config, self._manifests = folder / "certs/operator/operator.toml", {}
        self.maker_tokens = {m: tokens.sign(key, "maker", maker=m) for m, key in self.keys.items()}

    def use(self, release=None):
        """Servers and commands that start from now on are of that release."""
        self.env = dict(os.environ)
        if release:
            place = Path(os.environ.get("RELEASES", self.folder)) / release
            if not place.exists():
                place.mkdir(parents=True)
                archive = subprocess.check_output(["git", "archive", COMMITS[release]])
                subprocess.run(["tar", "-x"], input=archive, cwd=place, check=True)
                build = ["-c", "import setuptools; setuptools.setup()", "build_ext", "--inplace"]
                subprocess.run([sys.executable, *build], cwd=place, check=True, capture_output=True)
            self.env["PYTHONPATH"] = str(place / "src")
            if folder := os.environ.get("OLD_ETCD_FOLDER"):
                self.env["PATH"] = f"{folder}{os.pathsep}{self.env['PATH']}"
        for node in self.nodes:
            node.env = self.env

    @property
    def nodes(self):
        return self.storage + self.aggregators

    async def cli(self, *words, check=True, prefix=(), quiet=False, config=None):
        process = await asyncio.create_subprocess_exec(
            *(*prefix, sys.executable, "-m", "layerfold", *map(str, words)),
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            cwd=self.folder,
            env=self.env | {"LAYERFOLD_CONFIG": str(config or self.config), "HF_HUB_OFFLINE": "1"},
        )
        try:
            out, err = (text.decode().strip() for text in await process.communicate())
        finally:
            if process.returncode is None:
                process.kill()
        self.counts["commands"] += 1
        if process.returncode or not quiet:
            text = " | ".join(f"{err}\n{out}".strip().splitlines())
            say(f"layerfold {' '.join(map(str, words)):.70} -> {process.returncode} {text:.400}")
        require(not (check and process.returncode), f"`layerfold {words[0]}` failed: {err}")
        return SimpleNamespace(status=process.returncode, out=out, err=err)

    async def lay_out(self, storage=3, aggregators=2, prefix=(), **settings):
        net = f"127.{random.randrange(100, 250)}.{random.randrange(250)}"
        nodes = [f"{net}.{1 + n}:17400" for n in range(storage)]
        fronts = [f"{net}.{21 + n}:18443" for n in range(aggregators)]
        hosts = ("--storage", ",".join(nodes), "--aggregator", ",".join(fronts))
        await self.cli(
            "certs", "certs", *hosts, "--data-dir", self.folder / "data", prefix=prefix, quiet=True
        )
        quick = {"commit_interval_s": 0.1, "poll_s": 0.2} | settings
        for role, listed, into in (
            ("storage", nodes, self.storage),
            ("aggregator", fronts, self.aggregators),
        ):
            for address in listed:
                place = self.folder / "certs/hosts" / address.partition(":")[0]
                own = tomllib.loads((path := place / f"{role}.toml").read_text()) | {"listen": address}
                path.write_text(tomli_w.dumps(own | (quick if role == "aggregator" else {})))
                (place / "settings.toml").symlink_to(path.name)
                command = [sys.executable, "-m", "layerfold", role]
                into.append(Node(place.name, f"https://{address}", place, command, self.env, ANY_SERVER))

    async def start(self):
        for node in self.nodes:
            await node.start(wait=False)
        own = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        own.check_hostname, own.verify_mode = False, ssl.CERT_NONE
        own.load_cert_chain(self.config.with_name("cluster.crt"), self.config.with_name("cluster.key"))
        for node in self.storage:
            node.ssl_context = own
        await asyncio.gather(*(node.ready(90) for node in self.storage))

    async def ready(self):
        await asyncio.gather(*(node.ready(60) for node in self.aggregators))

    async def kill(self):
        await asyncio.gather(*(node.kill() for node in self.nodes))

    async def stop(self):
        for nodes in (self.aggregators, self.storage):
            await asyncio.gather(*(node.stop(30) for node in nodes))

    async def empty(self):
        await self.kill()
        shutil.rmtree(self.folder / "data")
        await self.start()

    async def init(self, *settings, name=None, weights=None):
        path, draw = self.folder / "model.safetensors", np.random.default_rng(1)
        weights = np.zeros(SHAPE, "f4") if weights is None else weights
        blocks = ((weights + draw.normal(0, 0.02, SHAPE)).astype(weights.dtype) for _ in range(LAYERS))
        save_file({f"blocks.{n}.w": block for n, block in enumerate(blocks)}, path)
        usual = "goal=8", "quorum=2", "invite_s=0", "return_rate=0.1", "quorum_wait_s=0", "max_maker_share=1"
        more = [*sets(*usual, *settings), *(["--name", name] if name else [])]
        await self.cli("init", path, "--layers", "blocks.{n}", *more, quiet=True)
        await self.ready()
        for maker, key in () if name else self.keys.items():
            await self.cli("makers", "add", maker, tokens.public_hex(key), quiet=True)

    async def endorse(self):
        await self.cli("keys", "generate", "root.key", quiet=True)
        await self.cli("keys", "endorse", "root.key", quiet=True)

    async def call(self, method, path, token=None, **how):
        """The status and the body. The status is 0 if there was no answer."""
        self.counts["requests"] += 1
        headers = {"Authorization": f"Bearer {token or self.maker_tokens[MAKERS[0]]}"}
        url = random.choice(self.aggregators).url + path
        with contextlib.suppress(aiohttp.ClientError, TimeoutError, OSError):
            async with self.session.request(method, url, headers=headers, ssl=ANY_SERVER, **how) as answer:
                data = await answer.read()
                is_file = answer.ok and path.startswith("/v1/files")
                return answer.status, data if is_file or data[:1] not in (b"{", b"[") else json.loads(data)
        return 0, {}

    async def get(self, path, token=None, seconds=15):
        deadline = time.monotonic() + seconds
        while True:
            status, body = await self.call("GET", path, token)
            if 0 < status < 500 or time.monotonic() > deadline:
                return body if status == 200 else None
            await asyncio.sleep(0.2)

    async def manifest(self, name):
        if name not in self._manifests:
            self._manifests[name] = json.loads(require(await self.get(f"/v1/files/{name}", seconds=90), name))
        return self._manifests[name]

    async def latest(self):
        return (await self.get("/v1/versions/latest", seconds=90))["version"]

    async def invited(self, wire="float32", seconds=30, name=None, spread=1e-6, loss=lambda _: 3.0):
        """A phone that holds a ticket and a body, or None."""
        number = next(_numbers)
        maker, draw = MAKERS[number % len(MAKERS)], np.random.default_rng(number)
        token = tokens.sign(self.keys[maker], "phone", maker=maker, subject=name or f"p{number}")

        async def probe():
            status, body = await self.call("POST", "/v1/check-in", token, json={"profile": {"budget": 3}})
            return status == 200 and "ticket" in body and body

        if not (invitation := await until(probe, seconds, 0.2)):
            return None
        layout = msgspec.convert((await self.manifest(invitation["base"]["manifest"]))["layout"], Layout)
        layers = invitation.get("private_layers") or random.sample(range(LAYERS), 3)
        deltas = {n: draw.normal(spread / 3, spread, SHAPE).astype("f4").ravel() for n in layers}
        sides = [one["version"] for one in (invitation.get("compare") or {}).get("versions", ())]
        report = {n: scores.Score(loss(n) + draw.normal(0, 0.01), 0.2, 0.4) for n in (scores.BASE, *sides)}
        body = encode_update(layout, deltas, int(draw.integers(3, 9)), wire, report)
        for tensor, packed in load(body).items() if wire == "int4" else ():
            deltas[int(tensor.split(".")[1])] = codes.decode_int4(packed, SHAPE).ravel()
        return SimpleNamespace(
            maker=maker,
            name=name or f"p{number}",
            round=invitation["round"],
            ticket=invitation["ticket"],
            invitation=invitation,
            path=f"/v1/updates/{blake3(body).hexdigest()}",
            body=body,
            deltas=deltas,
            receipt=None,
            reason=None,
        )

    async def upload(self, phone, seconds=90):
        async def probe():
            status, body = await self.call("PUT", phone.path, phone.ticket, data=phone.body)
            phone.receipt, phone.reason = (
                (body, None) if status == 200 else (None, (body or {}).get("reason"))
            )
            return phone.receipt or phone.reason in (*FINAL, "key_revoked")

        await until(probe, seconds, 0.2)
        self.counts["receipts" if phone.receipt else phone.reason] += 1
        return phone

    async def send(self, count, **how):
        phones = [require(await self.invited(**how), "a phone was not invited") for _ in range(count)]
        return await asyncio.gather(*map(self.upload, phones))

    async def published(self, number, seconds=40):
        async def probe():
            return await self.latest() >= number

        return await until(probe, seconds)

    async def round(self, count=8, **how):
        phones = await self.send(count, **how)
        require(await self.published(phones[0].round), f"round {phones[0].round} was not published")
        return phones

    def troubles(self):
        """The servers' warnings and errors, counted by event."""
        found = Counter()
        for node in self.nodes:
            for line in node.log_path.read_text(errors="replace").splitlines():
                with contextlib.suppress(ValueError, AttributeError):
                    one = json.loads(line)
                    if one.get("level", "").lower() in ("error", "warning", "critical") and "event" in one:
                        found[f"{one['level'][0]}:{one['event']:.40}"] += 1
                found["traceback"] += "Traceback" in line
        return dict(+found)
