"""Restores 0.5.0's backup of two models from three nodes into nine, and then loses four disks.

OLD_RELEASE names a built checkout of 0.5.0.
"""

import asyncio
import os
import pickle
import sys
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from tests.known_issues.rigs.recovery import Bug, Rig, require, run, wipe

MODELS = "default", "de"


async def every_version(rig):
    return [await rig.weights(name, number) for name in MODELS for number in range(3)]


async def before(_):
    async with Rig(folder := Path(os.environ["OLD_FOLDER"])) as rig:
        for name in MODELS:
            await rig.load(name, side=200)
            await rig.rounds(name, 2)
        await rig.back_up()
        keys = {maker: key.private_bytes_raw() for maker, key in rig.maker_keys.items()}
        (folder / "left").write_bytes(pickle.dumps((keys, await every_version(rig))))


async def case(folder):
    old = {"OLD_FOLDER": str(folder), "PYTHONPATH": f"{os.environ['OLD_RELEASE']}/src:{os.getcwd()}"}
    child = await asyncio.create_subprocess_exec(sys.executable, *sys.argv, env=os.environ | old)
    require(not await child.wait(), "the part under 0.5.0 failed")
    keys, weights = pickle.loads((folder / "left").read_bytes())
    require(all(isinstance(one, bytes) for one in weights), "0.5.0 served no weights")
    async with Rig(folder / "new", storage_nodes=9) as rig:
        await rig.cli("restore", folder / "backups")
        await wipe(*rig.storage[:4])
        rig.maker_keys.update({m: Ed25519PrivateKey.from_private_bytes(key) for m, key in keys.items()})
        await rig.aggregators[0].ready()
        await rig.cli("resume", "--last-version", 2, "--without-privacy")
        if (found := await every_version(rig)) != weights:
            raise Bug([one[:80] for one in found])
        for name in MODELS:
            await rig.rounds(name)
    return "every version is the same, and the old makers' keys train both models"


run(before if "OLD_FOLDER" in os.environ else case)
