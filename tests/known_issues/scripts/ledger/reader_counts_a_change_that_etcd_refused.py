"""etcd commits a change of members first, and checks it as it applies it. So its log keeps refused changes.

Two learners are added, as by two suspended nodes that return at once, and etcd refuses the second. The node's reader
takes it for a member. After a start as the only voter, the reader counts one removal too many until etcd's next
snapshot, and the count then falls. This runs the real etcd and the reader, and no node. The control adds one learner.
"""

import asyncio

import aiohttp

from tests.known_issues.rigs import programs as rig
from layerfold.storage.node.etcd import child, roll
from tests.known_issues.rigs.programs import Bug, say


async def case(folder):
    client, peer = (f"http://127.0.0.1:{rig.free_port()}" for _ in range(2))
    command = [child.find_etcd(), f"--data-dir={folder}/etcd", f"--initial-cluster=default={peer}"]
    command += [
        f"--listen-client-urls={client}",
        f"--advertise-client-urls={client}",
        f"--listen-peer-urls={peer}",
    ]
    command += [
        f"--initial-advertise-peer-urls={peer}",
        "--strict-reconfig-check=false",
        "--snapshot-count=50",
    ]
    async with aiohttp.ClientSession() as session:

        async def call(path, body):
            async with session.post(f"{client}/v3/{path}", json=body) as answer:
                return await answer.json()

        async def write(count):
            while count:
                try:
                    count -= "header" in await call("kv/put", {"key": "YQ==", "value": "YQ=="})
                except aiohttp.ClientError:
                    await asyncio.sleep(0.1)

        async with rig.running(command, folder / "etcd.log"):
            await write(1)
            for _ in range(1 if rig.CONTROL else 2):
                added = await call(
                    "cluster/member/add",
                    {"peerURLs": [f"http://127.0.0.1:{rig.free_port()}"], "isLearner": True},
                )
                say("etcd says:", added.get("message", "added"))
            await write(2)
            listed = len((await call("cluster/member/list", {}))["members"])
        read = len(roll.replay(folder / "etcd").ids)
        async with rig.running([*command, child.AS_THE_ONLY_VOTER], folder / "etcd.log"):
            await write(2)
            before = roll.read(folder / "etcd").removals
            await write(120)
            after = roll.read(folder / "etcd").removals
    words = f"etcd lists {listed} members and the reader {read}, and its count of removals goes from {before} to {after}"
    if read != listed or after < before:
        raise Bug(words)
    return words


rig.run(case)
