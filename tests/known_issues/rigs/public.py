"""What the scripts share: real servers, the real commands, the phone library's program, and tiny models."""

import asyncio
import importlib.util
import itertools
import json
import os
import sys
import tempfile
import time
import traceback
import warnings
from pathlib import Path
from typing import NamedTuple

sys.dont_write_bytecode = True
os.environ.setdefault("OMP_NUM_THREADS", "1")
os.environ["PATH"] = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
warnings.simplefilter("ignore")

from layerfold.client import Client
from layerfold.local import LocalCluster
from layerfold.protocol import tokens
from layerfold.trust.keys import create_key

CONTROL = "--control" in sys.argv
PROGRAM = Path("build/phone/layerfold-phone").resolve()
RUNTIME = next(Path(importlib.util.find_spec("onnxruntime").origin).parent.glob("capi/libonnxruntime.so*"))
EXACT = (
    *("recipe.wire=float32", "recipe.precision=float32", "learning.optimiser=mean"),
    *("learning.clip_factor=0", "recipe.steps=1", "recipe.rate=0.01"),
)
"""With one phone a round, a version is then the last one plus that phone's one step of SGD."""
_BEGAN, _numbers = time.monotonic(), itertools.count()


class Bug(Exception):
    """The promise is broken."""


class Done(NamedTuple):
    status: int
    out: str
    err: str

    @property
    def json(self):
        return json.loads(self.out.splitlines()[-1])

    @property
    def crashed(self):
        return bool(self.status) and "Traceback" in self.err

    @property
    def refused(self):
        return bool(self.status) and not self.crashed

    @property
    def why(self):
        return (self.err.splitlines() or [""])[-1][:300]


def say(*words):
    print(f"[{time.monotonic() - _BEGAN:5.1f}]", *words, flush=True)


async def program(*words, env=None):
    process = await asyncio.create_subprocess_exec(
        *map(str, words), stdin=-3, stdout=-1, stderr=-1, env=os.environ | (env or {})
    )
    try:
        out, err = await asyncio.wait_for(process.communicate(), 200)
    finally:
        if process.returncode is None:
            process.kill()
            await process.wait()
    return Done(process.returncode, out.decode().strip(), err.decode().strip())


class Rig(LocalCluster):
    def __init__(self, folder, **options):
        usual = {"aggregators": 1, "storage_nodes": 1, "ledger": "sqlite", "makers": ["acme"]}
        usual["aggregator_settings"] = {"commit_interval_s": 0.1, "poll_s": 0.2}
        super().__init__(folder / "cluster", **usual | options)
        self.folder, self.app = folder, None

    async def cli(self, *words, check=True):
        done = await program(sys.executable, "-m", "layerfold", *words, "--config", self.config_path)
        say(f"$ layerfold {words[0]} -> {done.status}", done.why if done.status else "")
        if check and done.status:
            raise RuntimeError(f"`layerfold {words[0]}` failed: {done.err[-600:]}")
        return done

    async def init(self, model, *settings, phones=1, options=(), check=True):
        usual = f"goal={phones}", f"quorum={phones}", "invite_s=0", "quorum_wait_s=0"
        pairs = [word for pair in (*usual, *settings) for word in ("--set", pair)]
        done = await self.cli("init", model, *options, *pairs, "--yes", check=check)
        if not done.status:
            await self.ready()
        return done

    async def evaluate(self, text, *options, check=True):
        (folder := self.folder / f"text-{next(_numbers)}").mkdir()
        for maker, own in (text if isinstance(text, dict) else {"acme": text}).items():
            (folder / f"{maker}.txt").write_text(own, "utf-8")
        return await self.cli("evaluate", "--text", folder, "--once", "--json", *options, check=check)

    def token(self):
        return tokens.sign(self.maker_keys["acme"], "phone", maker="acme", subject=f"p-{next(_numbers)}")

    def client(self):
        return Client(self.urls, self.token(), ca=self.ssl_context)

    async def phone_settings(self):
        if not self.app:
            key = create_key(self.folder / "root.pem")
            await self.cli("keys", "endorse", self.folder / "root.pem")
            await asyncio.sleep(1)
            self.app = {"root_key": tokens.public_hex(key), "cluster": await self.operator.cluster_id()}
        own = {
            "urls": self.urls,
            "token": self.token(),
            "runtime": str(RUNTIME),
            "budget": 8,
            "patience_s": 30,
        }
        return self.app | own | {"folder": str(self.folder / f"phone-{next(_numbers)}"), "app_version": "1"}

    async def native(self, call="turn", prefix=(), env=None, **task):
        """A new phone makes one call of the phone library."""
        settings = await self.phone_settings() | task
        (path := self.folder / f"phone-{next(_numbers)}.json").write_text(json.dumps(settings))
        for _ in range(20):
            done = await program(*prefix, PROGRAM, call, path, env=env)
            result = {"status": f"exit {done.status}", "message": done.why} if done.status else done.json
            if result["status"] != "not_now":
                break
            await asyncio.sleep(min(result["next_turn_s"], 3))
        say(f"layerfold-phone {call} -> {result['status']}", result["message"])
        return result

    async def published(self, version):
        async with asyncio.timeout(90):
            while (await self.operator.version()).version < version:
                await asyncio.sleep(0.1)

    async def weights(self, version):
        await self.published(version)
        async with self.client() as client:
            return (await client.download(await client.version(version), "float32")).tensors


def word_tokenizer(count=60):
    """It knows <end>, <unk> and `count` words, and marks the space before each."""
    import tokenizers
    import transformers

    words = ["".join(each) for each in itertools.product("bdfgklmnprst", "aeiou", "lmnrs")][:count]
    vocabulary = {each: n for n, each in enumerate(["<end>", "<unk>", *(f"▁{word}" for word in words)])}
    core = tokenizers.Tokenizer(tokenizers.models.WordLevel(vocabulary, "<unk>"))
    core.pre_tokenizer, core.decoder = tokenizers.pre_tokenizers.Metaspace(), tokenizers.decoders.Metaspace()
    return transformers.PreTrainedTokenizerFast(
        tokenizer_object=core, eos_token="<end>", unk_token="<unk>"
    ), words


def tiny(words, kind="llama", **options):
    """A causal model of two blocks, with random weights."""
    import torch
    import transformers

    torch.manual_seed(0)
    transformers.logging.disable_progress_bar()
    transformers.logging.set_verbosity_error()
    sizes = {"hidden_size": 64, "num_hidden_layers": 2, "num_attention_heads": 4, "vocab_size": words}
    sizes |= {"max_position_embeddings": 512, "bos_token_id": 0, "eos_token_id": 0, "pad_token_id": None}
    if kind != "gpt2":
        sizes |= {"intermediate_size": 128, "num_key_value_heads": 4}
    config = transformers.AutoConfig.for_model(kind, **sizes | options)
    return transformers.AutoModelForCausalLM.from_config(config).eval()


def teach(module, ids, steps=300, window=64, rate=3e-3, rows=8):
    """Plain central training, so that the model has something to lose."""
    import torch

    ids = torch.tensor(ids)
    optimiser = torch.optim.Adam([each for each in module.parameters() if each.requires_grad], rate)
    for _ in range(steps):
        batch = torch.stack([ids[at : at + window] for at in torch.randint(len(ids) - window, (rows,))])
        optimiser.zero_grad()
        module(input_ids=batch, labels=batch).loss.backward()
        optimiser.step()
    return module


def saved(folder, *parts):
    for part in parts:
        part.save_pretrained(folder)
    return folder


def run(case):
    """Runs `await case(folder)`, which raises `Bug` or returns what held."""
    try:
        with tempfile.TemporaryDirectory(prefix="layerfold-") as folder:
            code, words = 0, f"AS PROMISED: {asyncio.run(case(Path(folder)))}"
    except Bug as bug:
        code, words = 1, f"BUG: {bug}"
    except Exception as error:
        traceback.print_exc()
        code, words = 2, f"COULD NOT SET UP: {error!r:.300}"
    print(words, flush=True)
    sys.exit(code)


async def older_runtime(folder, release):
    """ONNX Runtime's own library of a release such as "1.20", from its wheel. Nothing is installed."""
    import zipfile

    place = folder / f"runtime-{release}"
    done = await program(
        sys.executable, "-m", "pip", "download", "--no-deps", "-d", place, f"onnxruntime=={release}.*"
    )
    assert not done.status, f"pip could not fetch onnxruntime {release}: {done.why}"
    zipfile.ZipFile(next(place.glob("*.whl"))).extractall(place)
    return str(next(place.glob("onnxruntime/capi/libonnxruntime.so*")))


def oldest_runtime_promised():
    import re

    return re.search(
        r"release\W+(1\.\d+)\W+or\W+later", Path("phone/include/layerfold/trainer.h").read_text()
    )[1]
