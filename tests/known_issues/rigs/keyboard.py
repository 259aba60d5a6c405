"""A released model from a real cluster on loopback, and the phone library's keyboard."""

import asyncio
import json
import os
import sys
import tempfile
import time
import traceback
from pathlib import Path
from typing import NamedTuple

os.environ.setdefault("OMP_NUM_THREADS", "1")
os.environ["PATH"] = f"{Path(sys.executable).parent}:{os.environ['PATH']}"

from layerfold.local import LocalCluster

CONTROL = "--control" in sys.argv
ONE_NODE = {"storage_nodes": 1, "ledger": "sqlite", "aggregators": 1}
now = time.monotonic
_BEGAN = now()


class Bug(Exception):
    """A promise is broken."""


class Done(NamedTuple):
    status: int
    out: str
    err: str

    @property
    def why(self):
        return " ".join(self.err.split())[-400:]


def say(*words):
    print(f"[{now() - _BEGAN:5.1f}]", *words, flush=True)


def run(case):
    """Runs `await case(folder)`, which raises `Bug` or returns what held."""
    try:
        with tempfile.TemporaryDirectory(prefix="layerfold-", ignore_cleanup_errors=True) as folder:
            code, words = 0, f"AS PROMISED: {asyncio.run(asyncio.wait_for(case(Path(folder)), 230))}"
    except Bug as bug:
        code, words = 1, f"BUG: {bug}"
    except Exception as error:
        traceback.print_exc()
        code, words = 2, f"COULD NOT SET UP: {error!r:.300}"
    print(words, flush=True)
    sys.exit(code)


async def program(*words, env=None, timeout_s=240):
    process = await asyncio.create_subprocess_exec(
        *map(str, words), stdin=-3, stdout=-1, stderr=-1, env=os.environ | (env or {})
    )
    try:
        out, err = await asyncio.wait_for(process.communicate(), timeout_s)
    finally:
        if process.returncode is None:
            process.kill()
            await process.wait()
    return Done(process.returncode, out.decode().strip(), err.decode().strip())


class Rig(LocalCluster):
    def __init__(self, folder, **options):
        super().__init__(folder / "cluster", **{"makers": ["acme"], "ledger": "etcd"} | options)
        self.folder = folder

    def words(self, *words):
        return [sys.executable, "-m", "layerfold", *map(str, words), "--config", str(self.config_path)]

    async def cli(self, *words, check=True, prefix=(), **options):
        done = await program(*prefix, *self.words(*words), **options)
        if check and done.status:
            raise RuntimeError(f"`layerfold {words[0]}` failed: {done.why}")
        return done


WORDS = (
    "we will meet at the station after work and then walk home by the river if it is not too cold "
    "please bring some bread milk tea rice for dinner tonight thank you very much see them soon"
).split()


async def runnable(folder, checkpoint):
    """The file that a release of this model would carry."""
    async with Rig(folder, **ONE_NODE) as rig:
        await rig.cli("init", checkpoint)
        await rig.cli("runnable", 0, "--out", folder / "model.onnx")
    return folder / "model.onnx"


async def suggestions(file, texts):
    """The phone library's answer to each text, all from one keyboard. It needs `make phone`."""
    runtime = next(Path(sys.prefix).glob("lib/*/site-packages/onnxruntime/capi/libonnxruntime.so*"))
    done = await program("build/phone/layerfold-suggest", runtime, file, *texts)
    if done.status:
        raise RuntimeError(f"layerfold-suggest failed: {done.out[-300:]} {done.why}")
    return [json.loads(line) for line in done.out.split("\n")]
