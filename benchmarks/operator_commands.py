"""Times the operator's commands as a user runs them, on three storage nodes and one aggregator.

python benchmarks/operator_commands.py [small] [tallow] [large] [history] [many] [many_tenth] [standin]

The servers and commands are those of the Python that runs it, so an earlier release's can time its own.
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
from layerfold.sim import shapes

# The rows of each of 24 layers of 1,250 columns, how many rounds to run first, and the models.
CASES = {
    "small": (8, 0, 1),
    "tallow": (1500, 0, 1),
    "large": (15_000, 0, 1),
    "history": (1, 1000, 1),
    "many": (8, 0, 32),
    "many_tenth": (150, 0, 32),
    "standin": (1, 0, 1),
}
ONE_PHONE_A_ROUND = ("goal=1", "quorum=1", "quorum_wait_s=0", "invite_s=0", "return_rate=0.1")


def timed(case, cluster, *arguments, label=None):
    command = [sys.executable, "-m", "layerfold", *map(str, arguments), "--config", cluster.config_path]
    began = time.monotonic()
    _, status, usage = os.wait4(subprocess.Popen(command, stdout=subprocess.DEVNULL).pid, 0)
    assert status == 0, command
    figures = {
        "wall_s": round(time.monotonic() - began, 2),
        "core_s": round(usage.ru_utime + usage.ru_stime, 2),
        "peak_mb": usage.ru_maxrss // 1024,
    }
    print(json.dumps({"case": case, "command": label or arguments[0], **figures}), flush=True)


def floor(case, folder, scratch):
    """Reads, writes and syncs the same bytes as one file."""
    began, size_bytes = time.monotonic(), 0
    with (scratch / "floor").open("wb") as copy:
        for path in filter(Path.is_file, folder.rglob("*")):
            size_bytes += copy.write(path.read_bytes())
        copy.flush()
        os.fsync(copy.fileno())
    figures = {"wall_s": round(time.monotonic() - began, 2), "mb": round(size_bytes / 1e6)}
    print(json.dumps({"case": case, "command": f"a copy of the {folder.name}", **figures}), flush=True)
    (scratch / "floor").unlink()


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
    rows, rounds, models = CASES[case]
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
    source = "standin" if case == "standin" else folder / "model"
    init = "init", source, *(f"--set={pair}" for pair in ONE_PHONE_A_ROUND)
    async with LocalCluster(folder / "first", **options) as cluster:
        timed(case, cluster, *init)
        await cluster.ready()
        if case == "standin":
            return timed(case, cluster, "kit")
        for number in range(1, models - 1):
            settings = (await cluster.status()).next_settings
            await cluster.add_model(
                f"m{number}", shapes.filled(shapes.of_sizes([rows * 1250] * 24), number), settings
            )
        if models > 1:
            timed(case, cluster, *init, "--name=last", label="init the last")
        await publish(cluster, rounds)
        timed(case, cluster, "status")
        timed(case, cluster, "export", folder / "export", *["--name=last"] * (models > 1))
        timed(case, cluster, "backup", folder / "backup")
        timed(case, cluster, "backup", folder / "backup", label="backup again")
    for name in "export", "backup":
        floor(case, folder / name, folder)
    for name in ("first", "model", "export"):
        shutil.rmtree(folder / name)
    async with LocalCluster(folder / "second", **options) as cluster:
        timed(case, cluster, "restore", folder / "backup")


if __name__ == "__main__":
    for case in sys.argv[1:] or CASES:
        with tempfile.TemporaryDirectory() as scratch:
            asyncio.run(measure(case, Path(scratch)))
