"""Takes the next disk at the very moment when a node that was away passes /readyz.

    ready_means_whole.py [NODES]

Versions and an open round are written while a minority is away. It returns, and the other nodes then get an
old or an empty disk, a minority at a time, each as soon as the last is ready. Nothing may be lost.
"""

import asyncio
import contextlib
import os
import shutil
import sys

import rig

# isort: split
import aiohttp

NODES, WIDTH = int((sys.argv[1:] or [3])[0]), 256
MINORITY = (NODES - 1) // 2


def files_of(node):
    return {name for _, _, names in os.walk(node.data_dir / "blobs") for name in names}


async def case(folder, control):
    wrong, receipts, number = [], 0, 0
    async with rig.Cluster(folder, 0, 1, NODES) as cluster, aiohttp.ClientSession() as session:
        rig.write_model(path := folder / "model.safetensors", 1, WIDTH)
        rig.delta.__defaults__ = (WIDTH**2,)
        settings = rig.ROUNDS | {"goal": 4, "quorum": 2, "deadline_s": 900, "recipe.wire": "float32"}
        await cluster.command("init", path, "--yes", *(f"--set={k}={v}" for k, v in settings.items()))
        await cluster.ready()
        front = cluster.aggregators[0]

        async def until_ready(node):
            async def is_ready():
                with contextlib.suppress(aiohttp.ClientError):
                    async with session.get(f"{node.url}/readyz") as got:
                        return got.ok

            rig.need(await rig.within(90, is_ready, 0.01), f"{node.name} never got ready")

        async def upload(count):
            return len(await cluster.visits(count, "a", 60, masked=False))

        for how, disk in ("freeze", "old"), ("cut", "empty"), ("kill", "old"), ("freeze", "empty"):
            away, others = cluster.storage[:MINORITY], cluster.storage[MINORITY:]
            for node in others:
                node.pause()
                shutil.rmtree(node.directory / "old", ignore_errors=True)
                await node.kill()
                shutil.copytree(node.data_dir, node.directory / "old")
                await node.start()
                await until_ready(node)
            with contextlib.ExitStack() as stack:
                for node in away:
                    await node.kill() if how == "kill" else node.pause() if how == "freeze" else None
                if how == "cut":
                    stack.enter_context(cluster.cut([*others, front], away))
                    stack.enter_context(cluster.cut(away, others))
                for _ in range(5):
                    receipts += await upload(4)
                    rig.need(await cluster.published(number := number + 1, 60), "no version")
                receipts += await upload(3)
                await front.kill()
                wanted = {name for name in files_of(others[0]) if "manifest" in name}
            for node in away:
                await node.start(wait=False) if how == "kill" else node.resume()
            began = rig.now()
            await asyncio.gather(*map(until_ready, away))
            lacked = len(wanted - files_of(away[0]))
            rig.say(f"after a {how}: ready in {rig.now() - began:.1f} s, without {lacked} manifests")
            for at in range(0, len(others), MINORITY):
                for node in (hit := others[at : at + MINORITY]):
                    await node.kill()
                    shutil.rmtree(node.data_dir)
                    (node.directory / "old").rename(node.data_dir) if disk == "old" else node.data_dir.mkdir()
                    await node.start(wait=False)
                await asyncio.gather(*map(until_ready, hit))
                lacked = len(wanted - files_of(hit[-1]))
                rig.say(f"  on an {disk} disk: ready without {lacked} manifests")
            await front.start()
            receipts += await upload(1)
            manifest = await cluster.published(number := number + 1, 60)
            if not manifest or manifest.round.phones != 4:
                return True, f"{how}, {disk}: the open round was lost: {await cluster.words()}"
            for older in range(number + 1):
                try:
                    await cluster.operator.file(
                        (await cluster.operator.manifest(older)).layers[0].float32.name
                    )
                except rig.LayerfoldError as error:
                    wrong.append(f"{how}, {disk}: version {older}: {error}")
    return bool(wrong), f"{receipts} receipts in {number} versions {wrong[:3]}"


rig.main(case, 800, isolated=True)
