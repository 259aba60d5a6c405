"""A sealed masked round with a turned bucket is closed several times, from copies of the same disks.

The layers must come out the same. The round is sealed while the key holders are paused,
and every server is then killed. It needs `--old FOLDER`, a built checkout of 0.7.0, which makes the cluster.
The round is closed by each release in turn. `--control` turns no bucket.
"""

import asyncio
import contextlib
import os
import shutil
import sys
import tempfile
from pathlib import Path
from unittest import mock

import numpy as np
from tests.known_issues.rigs.masked import CONTROL, delta, finish
from tests.known_issues.rigs.masked_upgrade import opened

from layerfold.masks import arithmetic

if "--old" not in sys.argv:
    print("NO SETUP: this needs --old FOLDER")
    sys.exit(2)

SETTINGS = {"max_maker_share": 1, "learning.optimiser": "momentum", "masks.bits": 12, "masks.most_phones": 30}
NEW = os.getcwd()
FIRST = os.pathsep.join([sys.argv[sys.argv.index("--old") + 1] + "/src", NEW])
PHONES, PREPARE = {"acme": 60, "bolt": 20, "core": 20}, arithmetic.Frame.prepare


def train(maker, index, _):
    return {at: delta(8192, agreement=0.6 if index == 0 else 0.2) for at in (0, 1)}, 4


def encode(maker, index):
    if CONTROL or (maker, index) != ("acme", 0):
        return contextlib.nullcontext()
    return mock.patch.object(arithmetic.Frame, "prepare", lambda *given: -6 * PREPARE(*given))


async def seal(folder):
    os.environ["PYTHONPATH"] = FIRST
    async with opened(folder) as rig:
        await rig.init({"weight": (64, 128)}, SETTINGS | {"goal": 100})
        for _ in range(2):
            await rig.round(PHONES, train)

        async def pause():
            for holder in rig.cluster.holders:
                holder.pause()

        with contextlib.suppress(TimeoutError):
            await rig.round(PHONES, train, pause, encode, patience_s=2)
        if await rig.latest() != 2:
            raise RuntimeError("the round closed without its holders")
        cluster = rig.cluster
        for node in *cluster.aggregators, *cluster.holders, *cluster.storage:
            await node.kill()


async def closed(folder, path):
    os.environ["PYTHONPATH"] = path
    shutil.rmtree(folder / "cluster")
    await asyncio.to_thread(shutil.copytree, folder / "copy", folder / "cluster")
    async with opened(folder) as rig:
        await rig.published(3, 40)
        before, after = await rig.model(2), await rig.model(3)
        print(
            [(one.opened, one.rate, one.damping, one.total_hash[:8]) for one in after.manifest.round.layers]
        )
        return np.concatenate(
            [(after.tensors[name] - one).ravel() for name, one in sorted(before.tensors.items())]
        )


async def case():
    with tempfile.TemporaryDirectory() as scratch:
        await seal(folder := Path(scratch))
        shutil.copytree(folder / "cluster", folder / "copy")
        first, second = await closed(folder, FIRST), await closed(folder, NEW)
    apart = np.linalg.norm(first - second) / np.linalg.norm(first)
    return (
        apart > 0,
        f"the two changes are {apart:.3g} of their length apart, at a cosine of {np.corrcoef(first, second)[0, 1]:.7f}",
    )


finish(case)
