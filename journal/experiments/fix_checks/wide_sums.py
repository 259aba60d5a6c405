"""Float32 phones under int4, or masked ones, at the least `memory_gb`, on a damaged scratch disk."""

import os
import re
import shutil
from pathlib import Path

from msgspec.structs import replace

from tests.known_issues.rigs.masked import NO_MASKS, PLAIN_MEAN, Refused, Rig, delta, each, finish, running

SHAPE = {"weight": (1024, 1024)}
SETTINGS = {"goal": 180, "quorum": 10, "recipe.wire": "int4"} | PLAIN_MEAN | {"learning.clip_factor": 2}
invited = Rig.invited


async def as_float32(*given):
    invitation = await invited(*given)
    return replace(invitation, recipe=replace(invitation.recipe, wire="float32")) if NO_MASKS else invitation


async def case():
    Rig.invited = as_float32
    async with running(memory_gb=0.2, memory_mb=1440) as rig:
        try:
            await rig.init(SHAPE, SETTINGS)
        except Refused as error:
            print(why := str(error))
    least = max(map(float, re.findall(r"\d+\.\d+", why)))
    async with running(memory_gb=float(os.environ.get("GB", least)), memory_mb=1440) as rig:
        await rig.init(SHAPE, SETTINGS)
        node, pool, errors = rig.cluster.aggregators[0], [delta(1 << 20) for _ in range(12)], []
        for one in pool:  # A tall peak fills the 32-bit part.
            one /= 4
            one[0] = 1.5e-5
        pool[3] *= 1e-4
        for fault in "none", "flip", "zero", "none":

            async def harm(fault=fault):
                links = Path(f"/proc/{node.pid}/fd").iterdir()
                files = [one for one in links if os.path.realpath(one).startswith(str(node.data_dir))]
                files = [one for one in files if one.stat().st_size >= 1 << 20]
                print(fault, [one.stat().st_size for one in files])
                for one in files if fault != "none" else ():
                    with open(one, "r+b", buffering=0) as file:
                        os.pwrite(file.fileno(), os.urandom(9) if fault == "flip" else bytes(8192), 40960)

            made = await rig.round(each(60), lambda _, i, __: ({0: pool[i % 12], 1: pool[i % 12]}, 4), harm)
            errors.append(round(max(made.error(0), made.error(1)), 5))
            if fault == "flip":
                await node.kill()
                await node.start()
                await rig.cluster.ready()
        shutil.copytree(rig.folder / "model", rig.folder / "second")
        for words in ("init", "second", "--name", "de", "--yes"), ("models",), ("backup", "b"), ("status",):
            try:
                print(await rig.command(*words))
            except Refused as error:
                print(error)
        print(sorted(one.name for one in (rig.cluster.storage[0].data_dir / "blobs").iterdir()))
        return max(errors) > 2 * errors[0] + 1e-4, f"errors against the true mean: {errors}"


finish(case)
