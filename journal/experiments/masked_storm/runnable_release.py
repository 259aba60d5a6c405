"""A runnable release of a placed model, through every aggregator, a lost node, later backups and a restore."""

# ruff: noqa: E501

import asyncio
import os
import shutil
import sys

import rig

# isort: split
import aiohttp

from layerfold.operator import runnables

OLD = """
import asyncio, sys
from layerfold.client import Client
async def main():
    async with Client(sys.argv[1], sys.argv[2]) as client:
        print((await client.release("m2")).target.version)
asyncio.run(main())
"""


async def case(folder, control):
    wrong, made = [], {}
    async with (
        rig.Cluster(folder, 0, 3, 4) as cluster,
        aiohttp.ClientSession(connector=aiohttp.TCPConnector(force_close=True)) as session,
    ):
        for name in ("first", "m1", "m2", "m3"):
            await cluster.load(rig.ROUNDS | {"goal": 2, "quorum": 2, "max_maker_share": 1}, name)

        async def command(*words):
            code, text = await cluster.command(*words, check=False)
            rig.say(*words, "->", code, text[-200:].replace("\n", " | "))
            wrong.extend([words] * bool(code))

        async def train(count):
            for _ in range(count):
                got = await cluster.visits(2, "a", 30, "m2", masked=False)
                await cluster.published(got[0].round, 30, "m2")

        async def add(version):
            made[version] = runnables.noted(
                os.urandom(9_000_000), 0.97, await cluster.operator_of("m2").manifest(version)
            )
            (path := folder / "model.onnx").write_bytes(made[version])
            await command("runnable", version, "--from", path, "--name", "m2")

        async def expect(when, **versions):
            for maker, version in versions.items():
                for url in cluster.urls:
                    async with cluster.phone(maker, masked=False, urls=[url]) as client:
                        target = (await client.release("m2")).target
                        data = None
                        if target.runnable:
                            async with session.get(
                                f"{url}/v1/files/{target.model.partition('.')[2]}/{target.runnable.name}"
                            ) as got:
                                data = await got.read()
                        if (target.version, data) != (version, made.get(version)):
                            wrong.append((when, maker, url, target.version, data and len(data)))
                old = await asyncio.create_subprocess_exec(
                    sys.argv[1],
                    "-B",
                    "-c",
                    OLD,
                    url,
                    client.token,
                    stdout=-1,
                    env=os.environ | {"PYTHONPATH": ""},
                )
                wrong.extend([(when, "old app")] * ((await old.communicate())[0].strip() != b"%d" % version))
            rig.say(when, wrong)

        backups = folder / "backups"
        await train(3)
        await command("backup", backups)
        await cluster.storage[3].kill()
        await add(1)
        await command("release", 1, "--name", "m2")
        await expect("released beside a dead node", a=1, b=1)
        await command("channel", "hold", "--maker", "b", "--name", "m2")
        await add(2)
        await command("release", 2, "--maker", "a", "--name", "m2")
        await expect("on trial", a=2, b=1)
        await command("promote", "--yes", "--name", "m2")
        await cluster.storage[3].start()
        await command("retention", "--versions", 2, "--yes", "--name", "m2")
        await train(4)
        await cluster.ready()
        for node in cluster.storage:
            held = [path.stat().st_size for path in node.data_dir.rglob("*-runnable.*")]
            rig.say(node.name, held)
        await expect("promoted, and past retention", a=2, b=1)
        await command("backup", backups, "--keep", 1)
        await command("backup", backups, "--keep", 1)
        await command("rollback", "--name", "m2")
        await expect("rolled back", a=1, b=1)
        await command("restore", backups, "--check")
        await asyncio.gather(*(node.kill() for node in cluster.nodes))
        for node in cluster.nodes:
            shutil.rmtree(node.data_dir)
            node.data_dir.mkdir()
        await asyncio.gather(*(node.start() for node in cluster.nodes))
        await command("restore", backups)
        await asyncio.sleep(5)
        await command("resume", "--name", "m2", "--without-privacy", "--without-masks", "--yes")
        await command("release", "--name", "m2")
        await command("release", 2, "--name", "m2")
        await command("channel", "approve", 1, "--maker", "b", "--name", "m2")
        await expect("restored", a=2, b=1)
        await command("export", folder / "out", "--release", "--name", "m2")
        await command("init", "--from", "m2:2", "--name", "copy", "--yes")
        await command("models", "delete", "m2", "--yes")
        await asyncio.sleep(25)
        rig.say(
            "left after the deletion",
            [len(list(node.data_dir.rglob("*-runnable.*"))) for node in cluster.storage],
        )
    return bool(wrong), str(wrong)


rig.main(case, 500)
