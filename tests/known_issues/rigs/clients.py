"""What the scripts share: real servers on loopback, real commands and clients, a front end, and the verdict.

The cluster has one SQLite storage node and one aggregator. The model is a tiny Llama with a tokenizer. A
native phone is `build/phone/layerfold-phone`, or `tests/kit/App.java` over the Java binding. Each call is a
process.
"""

import asyncio
import base64
import contextlib
import importlib.util
import itertools
import json
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path
from types import SimpleNamespace

os.environ.setdefault("OMP_NUM_THREADS", "1")
os.environ.setdefault("HF_HUB_OFFLINE", "1")
os.environ.setdefault("ORT_DISABLE_TELEMETRY", "1")
BIN, CHECKOUT = Path(sys.executable).parent, Path.cwd()
os.environ["PATH"] = f"{BIN}:{os.environ['PATH']}"

import aiohttp
import numpy as np
from aiohttp import web
from safetensors.numpy import save_file

from layerfold.client import Client
from layerfold.errors import LayerfoldError
from layerfold.local import LocalCluster
from layerfold.protocol import tokens
from layerfold.protocol.messages import Invitation, Profile

CONTROL = "--control" in sys.argv
BUILD = Path(os.environ.get("LAYERFOLD_PHONE_BUILD", CHECKOUT / "build/phone"))
WORDS = 200
TEXTS = [{"name": f"text-{n}", "tokens": [(n + 3 * place) % 150 for place in range(30)]} for n in range(40)]
_BEGAN, _numbers, _children = time.monotonic(), itertools.count(), []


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

    async def whole():
        try:
            return await asyncio.wait_for(case(folder), 230)
        finally:
            for child in _children:
                if child.returncode is None:
                    child.kill()
                    await child.wait()

    try:
        code, words = 0, f"AS PROMISED: {asyncio.run(whole())}"
    except Bug as bug:
        code, words = 1, f"BUG: {bug}"
    except Exception as error:
        traceback.print_exc()
        code, words = 2, f"NO SETUP: {error!r:.300}"
    finally:
        shutil.rmtree(folder, ignore_errors=True)
    print(" ".join(words.splitlines()), flush=True)
    sys.exit(code)


async def spawn(*words, env=None):
    child = await asyncio.create_subprocess_exec(
        *map(str, words),
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        env=os.environ | (env or {}),
    )
    _children.append(child)
    return child


def own_mounts():
    """Start this script again with mounts of its own, so that it can make a small disk."""
    if not os.environ.get("HAS_OWN_MOUNTS"):
        if not shutil.which("unshare") or subprocess.run(["unshare", "-m", "true"]).returncode:
            print("NO SETUP: needs `unshare -m`")
            sys.exit(2)
        os.execvpe(
            "unshare", ["unshare", "-m", sys.executable, *sys.argv], os.environ | {"HAS_OWN_MOUNTS": "1"}
        )


@contextlib.contextmanager
def small_disk(path, size_bytes):
    path.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={int(size_bytes)}", "phone", path], check=True)
    try:
        yield path
    finally:
        subprocess.run(["umount", "-l", path])


def size_of(folder):
    return sum(each.stat().st_size for each in Path(folder).rglob("*") if each.is_file())


class Date:
    """A phone's date, by libfaketime. The monotonic clock is left alone, as when an owner sets the date."""

    def __init__(self, folder):
        self.path = folder / f"date-{next(_numbers)}"
        library = require(
            next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None), "needs libfaketime"
        )
        self.env = {
            "LD_PRELOAD": str(library),
            "FAKETIME_TIMESTAMP_FILE": str(self.path),
            "FAKETIME_NO_CACHE": "1",
        }
        self.env |= {
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
            "NO_FAKE_STAT": "1",
        }
        self.move(0)

    def move(self, offset_s):
        self.path.with_suffix(".new").write_text(f"{int(offset_s):+d}\n")
        self.path.with_suffix(".new").rename(self.path)


def llama(folder, blocks=3, width=64, seed=0, words=None):
    """A Hugging Face folder. `words` is its vocabulary, in the order of their ids."""
    rng, words = np.random.default_rng(seed), words or [f"w{n}" for n in range(WORDS)]
    shapes = {"model.embed_tokens": (WORDS, width), "lm_head": (WORDS, width), "model.norm": (width,)}
    for n in range(blocks):
        shapes |= {f"model.layers.{n}.self_attn.{x}_proj": (width, width) for x in "qkvo"}
        shapes |= {f"model.layers.{n}.mlp.{x}_proj": (width, width) for x in ("gate", "up", "down")}
        shapes |= {f"model.layers.{n}.{x}_layernorm": (width,) for x in ("input", "post_attention")}

    def made(shape):
        return np.ones(shape) if len(shape) == 1 else 0.1 * rng.standard_normal(shape)

    folder.mkdir()
    tensors = {f"{name}.weight": made(shape).astype(np.float32) for name, shape in shapes.items()}
    save_file(tensors, folder / "model.safetensors", {"format": "pt"})
    config = {"model_type": "llama", "architectures": ["LlamaForCausalLM"], "vocab_size": WORDS}
    config |= {"hidden_size": width, "intermediate_size": width, "num_hidden_layers": blocks}
    config |= {"num_attention_heads": 2, "num_key_value_heads": 2, "tie_word_embeddings": False}
    (folder / "config.json").write_text(json.dumps(config | {"max_position_embeddings": 128}))
    vocabulary = {"type": "WordLevel", "vocab": {word: n for n, word in enumerate(words)}, "unk_token": "w0"}
    tokenizer = {
        "version": "1.0",
        "added_tokens": [],
        "pre_tokenizer": {"type": "Whitespace"},
        "model": vocabulary,
    }
    (folder / "tokenizer.json").write_text(json.dumps(tokenizer))
    told = {"tokenizer_class": "PreTrainedTokenizerFast", "eos_token": "w1", "unk_token": "w0"}
    (folder / "tokenizer_config.json").write_text(json.dumps(told))
    return folder


class Front:
    """A front end or a CDN. `hook(request, forward)` may answer in the aggregator's place."""

    def __init__(self):
        self._socket = socket.create_server(("127.0.0.1", 0))
        self.url, self.hook, self.target, self.log = (
            f"http://127.0.0.1:{self._socket.getsockname()[1]}",
            None,
            None,
            [],
        )

    async def __aenter__(self):
        self._session = aiohttp.ClientSession(auto_decompress=False)
        app = web.Application(client_max_size=1 << 30)
        app.router.add_route("*", "/{path:.*}", self._serve)
        self._runner = web.AppRunner(app, shutdown_timeout=0.1, handler_cancellation=True)
        await self._runner.setup()
        await web.SockSite(self._runner, self._socket).start()
        return self

    async def __aexit__(self, *_):
        await self._runner.cleanup()
        await self._session.close()

    async def _serve(self, request):
        def passed(headers):
            own = ("host", "expect", "content-length", "transfer-encoding", "connection")
            return {name: value for name, value in headers.items() if name.lower() not in own}

        async def forward():
            data = await request.read() or None
            address = self.target + request.path_qs
            async with self._session.request(
                request.method, address, data=data, headers=passed(request.headers)
            ) as got:
                return web.Response(status=got.status, body=await got.read(), headers=passed(got.headers))

        self.log.append((request.method, request.path_qs))
        return await (self.hook(request, forward) if self.hook else forward())


class Rig(LocalCluster):
    def __init__(self, folder, **aggregator_settings):
        settings = {"commit_interval_s": 0.05, "poll_s": 0.2} | aggregator_settings
        super().__init__(
            folder / "cluster", makers=("acme",), ledger="sqlite", aggregators=1, aggregator_settings=settings
        )
        self.folder, self.root_key = folder, None

    async def __aexit__(self, *_):
        for node in self.nodes:
            await node.kill()
        await super().__aexit__()

    async def command(self, *words, may_fail=False):
        child = await spawn(BIN / "layerfold", *words, env={"LAYERFOLD_CONFIG": str(self.config_path)})
        out, errors = (each.decode() for each in await child.communicate())
        shown = " ".join(map(str, words)).replace(f"{self.folder}/", "")
        say("$ layerfold", shown[:70], "->", child.returncode)
        require(may_fail or not child.returncode, f"layerfold {shown}: {errors[-600:]}")
        return SimpleNamespace(status=child.returncode, out=out, errors=errors)

    async def add(self, name=None, *settings, may_fail=False, path=None, **shape):
        """`layerfold init`. After the first, the root key endorses the cluster."""
        usual = "goal=1", "quorum=1", "invite_s=0", "quorum_wait_s=0", "recipe.window=16"
        pairs = dict(pair.split("=") for pair in (*usual, *settings))
        words = [word for pair in pairs.items() for word in ("--set", "=".join(pair))]
        path = path or llama(self.folder / f"model-{next(_numbers)}", **shape)
        done = await self.command("init", path, *named(name), *words, may_fail=may_fail)
        if not self.root_key:
            await self.ready()
            await self.command("keys", "generate", self.folder / "root.key")
            await self.command("keys", "endorse", self.folder / "root.key")
            async with aiohttp.ClientSession() as session:
                while not (info := await (await session.get(self.urls[0] + "/v1/info")).json()).get(
                    "keyring"
                ):
                    await asyncio.sleep(0.2)
            self.root_key, self.cluster = info["keyring"]["root_key"], info["cluster"]
        if not done.status:
            await self.operator_of(name).status()
        return done

    async def kit(self, *names):
        await asyncio.gather(*(self.command("kit", *named(name)) for name in names or [None]))

    def token(self, phone):
        return tokens.sign(
            self.maker_keys["acme"], "phone", maker="acme", subject=phone, cluster=self.cluster
        )

    def client(self, phone=None, urls=None, **options):
        token = self.token(phone or f"other-{next(_numbers)}")
        return Client(urls or self.urls, token, root_key=self.root_key, cluster=self.cluster, **options)

    async def round(self, name=None):
        """Other phones fill the open round. Gives the new version's number."""
        first = None
        while True:
            async with self.client() as client:
                latest = (await client.latest(name or "")).version
                if latest > (first := latest if first is None else first):
                    return latest
                answer = await client.check_in(Profile(8), [name] if name else ())
                if isinstance(answer, Invitation) and answer.base.version == first:
                    with contextlib.suppress(LayerfoldError):
                        await client.submit(answer, await some_deltas(client, answer), 4)
            await asyncio.sleep(0.3)

    async def until_compared(self):
        """Rounds go by until the open one asks for a comparison."""
        for _ in range(3):
            async with self.client() as client:
                if (await client.invitation(Profile(8))).compare:
                    return
            await self.round()
        raise RuntimeError("no round asks for a comparison")


def named(name):
    return ("--name", name) if name else ()


async def some_deltas(client, invitation):
    layers, rng = (await client.manifest(invitation)).layout.layers, np.random.default_rng(next(_numbers))
    chosen = invitation.private_layers or range(len(layers))[-invitation.max_layers :]
    return {n: 1e-5 * rng.standard_normal(layers[n].size, np.float32) for n in chosen}


class Phone:
    """An app over the phone library."""

    def __init__(self, rig, name="phone", java=False, **settings):
        require((BUILD / "layerfold-phone").exists(), "needs `make phone`")
        runtime = next(
            Path(importlib.util.find_spec("onnxruntime").origin).parent.rglob("libonnxruntime.so*")
        )
        self.settings = {
            "urls": rig.urls,
            "keeps_order": True,
            "root_key": rig.root_key,
            "cluster": rig.cluster,
            "token": rig.token(name),
            "folder": str(rig.folder / name),
            "runtime": str(runtime),
            "app_version": "1.0",
            "budget": 2,
            "texts": TEXTS,
        } | settings
        self.name, self.folder, self._beside, self._classes = (
            name,
            Path(self.settings["folder"]),
            rig.folder,
            None,
        )
        if java:
            jars = [Path("/usr/share/java", jar) for jar in ("okhttp.jar", "okio.jar")]
            self._classes = ":".join(map(str, [rig.folder / "classes", *jars]))
            sources = [*(CHECKOUT / "phone/java/layerfold").glob("*.java"), CHECKOUT / "tests/kit/App.java"]
            subprocess.run(
                ["javac", "-cp", self._classes, "-d", rig.folder / "classes", *sources],
                check=True,
                capture_output=True,
            )

    async def call(self, call, prefix=(), env=None, **changes):
        settings, path = self.settings | changes, self._beside / f"call-{next(_numbers)}"
        program = [BUILD / "layerfold-phone"]
        if self._classes:
            program = ["java", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-XX:-UsePerfData"]
            program += [f"-Djava.library.path={BUILD}", "-cp", self._classes, "App"]
            flat = settings | {text["name"]: text["tokens"] for text in settings["texts"]} | {"texts": ""}
            flat["models"] = [each["model"] for each in settings.get("models", ())]
            path.write_text(
                "".join(
                    f"{k}={' '.join(map(str, v)) if isinstance(v, list) else v}\n" for k, v in flat.items()
                )
            )
        else:
            path.write_text(json.dumps(settings))
        self.process = process = await spawn(*prefix, *program, call, path, env=env)
        out, errors = await process.communicate()
        if process.returncode == -9:
            found = {"status": "killed", "message": "", "model": "", "reason": "", "next_turn_s": 0}
        elif process.returncode:
            raise RuntimeError(f"the phone exited with {process.returncode}: {errors.decode()[-600:]}")
        elif self._classes:
            found = {
                k: base64.b64decode(v).decode()
                for k, v in (line.split(" ") for line in out.decode().splitlines())
            }
            found |= {
                name: json.loads(found[name]) for name in ("receipt", "next_turn_s", "release", "version")
            }
        else:
            found = json.loads(out)
        done = SimpleNamespace(**found)
        say(
            f"{self.name} {call}: {done.status} {done.model} {done.reason} {done.message[:150]!r},",
            f"next in {done.next_turn_s:.0f} s",
        )
        return done

    async def turn(self, **changes):
        """It comes back for as long as it is told to do so soon."""
        while (done := await self.call("turn", **changes)).status == "not_now" and done.next_turn_s < 30:
            await asyncio.sleep(done.next_turn_s + 0.05)
        return done

    async def release(self, **changes):
        return await self.call("release", **changes)

    async def killed_at(self, front, is_the_moment, **changes):
        """A turn through `front`, with SIGKILL at the first such request, which is not passed on."""

        async def hook(request, forward):
            if not is_the_moment(request):
                return await forward()
            with contextlib.suppress(ProcessLookupError):
                self.process.kill()
            return web.Response(status=502)

        front.hook = hook
        done = await self.turn(urls=[front.url], **changes)
        front.hook = None
        return done


def is_upload(request):
    return request.method in ("PUT", "PATCH")


def is_kit(request):
    return "/files/" in request.path and "kit" in request.path.rpartition("/")[2]
