"""Times the operator's commands as a user runs them, on three storage nodes and one aggregator.

python benchmarks/operator_commands.py [small] [tallow] [large] [history]
"""

import asyncio
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from safetensors.numpy import save_file

from layerfold.client import Client
from layerfold.local import LocalCluster
from layerfold.protocol import tokens
from layerfold.protocol.messages import Invitation, Profile
from layerfold.protocol.update import encode_update

# The rows of each of 24 layers of 1,250 columns, and how many rounds to run first.
CASES = {"small": (8, 0), "tallow": (1500, 0), "large": (15_000, 0), "history": (1, 1000)}
ONE_PHONE_A_ROUND = ("goal=1", "quorum=1", "quorum_wait_s=0", "invite_s=0", "return_rate=0.1")


def timed(case, cluster, *arguments, label=None):
    command = [sys.executable, "-m", "layerfold", *map(str, arguments), "--config", cluster.config_path]
    began = time.monotonic()
    _, status, usage = os.wait4(subprocess.Popen(command, stdout=subprocess.DEVNULL).pid, 0)
    assert status == 0, command
    figures = {
        "wall_s": round(time.monotonic() - began, 1),
        "core_s": round(usage.ru_utime + usage.ru_stime, 1),
        "peak_mb": usage.ru_maxrss // 1024,
    }
    print(json.dumps({"case": case, "command": label or arguments[0], **figures}), flush=True)


async def publish(cluster, rounds):
    token = tokens.sign(cluster.maker_keys["maker-0"], "phone", maker="maker-0", subject="p")
    async with Client(cluster.urls, token) as phone:
        layout = (await phone.manifest(await phone.latest())).layout
        for number in range(1, rounds + 1):
            while (
                not isinstance(invitation := await phone.check_in(Profile(2)), Invitation)
                or invitation.round < number
            ):
                await asyncio.sleep(0.01)
            body = encode_update(layout, {number % 24: np.full(layout.layers[0].size, 1e-3, np.float32)}, 1)
            await phone.upload(invitation, body)
        while (await phone.latest()).version < rounds:
            await asyncio.sleep(0.01)


async def measure(case, folder):
    rows, rounds = CASES[case]
    # One array, written 24 times with a change, keeps this process small: a child inherits its peak memory.
    (folder / "model").mkdir()
    weights, shards = np.random.default_rng(0).standard_normal((rows, 1250), np.float32), {}
    for layer in range(24):
        weights[0, 0] = layer
        shards[f"h.{layer}.weight"] = f"{layer}.safetensors"
        save_file({f"h.{layer}.weight": weights}, folder / f"model/{layer}.safetensors")
    del weights
    (folder / "model/model.safetensors.index.json").write_text(json.dumps({"weight_map": shards}))
    quick = {"commit_interval_s": 0, "poll_s": 0.02} if rounds else {}
    options = {"ledger": "etcd", "aggregators": 1, "makers": ["maker-0"], "aggregator_settings": quick}
    async with LocalCluster(folder / "first", **options) as cluster:
        timed(case, cluster, "init", folder / "model", *(f"--set={pair}" for pair in ONE_PHONE_A_ROUND))
        await cluster.ready()
        await publish(cluster, rounds)
        timed(case, cluster, "status")
        timed(case, cluster, "export", folder / "export")
        timed(case, cluster, "backup", folder / "backup")
        timed(case, cluster, "backup", folder / "backup", label="backup again")
    for name in ("first", "model", "export"):
        shutil.rmtree(folder / name)
    async with LocalCluster(folder / "second", **options) as cluster:
        timed(case, cluster, "restore", folder / "backup")


if __name__ == "__main__":
    for case in sys.argv[1:] or CASES:
        with tempfile.TemporaryDirectory() as scratch:
            asyncio.run(measure(case, Path(scratch)))
