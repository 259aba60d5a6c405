"""Runs a cluster under 0.5.0, and then under this one. OLD_RELEASE names a built checkout of 0.5.0."""

import asyncio
import contextlib
import os
import pickle
import sys
from pathlib import Path

from tests.known_issues.rigs.masked import MAKERS, Rig, Round, Sent

from layerfold.client import open_session
from layerfold.local import LocalCluster, Placement
from layerfold.protocol.messages import Profile

OFTEN = {"commit_interval_s": 0.05, "busy_commit_interval_s": 0.05, "poll_s": 0.1, "threads": 2}


def old_env():
    return {"PYTHONPATH": os.pathsep.join([os.environ["OLD_RELEASE"] + "/src", os.getcwd()])}


@contextlib.asynccontextmanager
async def opened(folder, old=(), **settings):
    """The nodes named in `old` stay on 0.5.0."""
    is_used = (folder / "cluster").exists()
    places = {name: Placement(env=old_env()) for name in old}
    given = folder / "cluster", 1, 1, MAKERS, "sqlite", OFTEN | settings
    async with LocalCluster(*given, holders=3, placements=places) as cluster, open_session() as session:
        rig = Rig(folder, cluster, session, True)
        if is_used:
            await cluster.ready()
            rig.reader = rig.phone(MAKERS[0], "reader")
            rig.layout = (await rig.reader.manifest(await rig.reader.latest())).layout
        yield rig


async def send(rig, numbers, train, frozen=()):
    clients = [rig.phone(MAKERS[at % 3], f"q{at}") for at in numbers]
    invitations = await asyncio.gather(*(rig.invited(one, Profile(budget=2)) for one in clients))
    made = [train(at) for at in numbers]
    listed = list(zip(clients, invitations, made, strict=True))
    bodies = [await client.encode(invitation, *own) for client, invitation, own in listed]
    for node in frozen:
        node.pause()
    await asyncio.gather(*(one[0].upload(one[1], body) for one, body in zip(listed, bodies, strict=True)))
    return [Sent(MAKERS[at % 3], *own, None) for at, own in zip(numbers, made, strict=True)]


async def seen(rig, number, sent, patience_s=30):
    await rig.published(number, patience_s)
    before, after = await rig.model(number - 1), await rig.model(number)
    print(made := Round(number, sent, after.manifest, before.tensors, after.tensors), flush=True)
    return made


async def under_the_old(folder):
    """Runs this script again under 0.5.0, and gives what its `before` gave."""
    env = os.environ | old_env() | {"OLD_FOLDER": str(folder)}
    child = await asyncio.create_subprocess_exec(sys.executable, *sys.argv, env=env)
    if await child.wait():
        raise RuntimeError("the part under 0.5.0 failed")
    return pickle.loads((folder / "left").read_bytes())


def as_the_old(before):
    if folder := os.environ.get("OLD_FOLDER"):
        Path(folder, "left").write_bytes(pickle.dumps(asyncio.run(before(Path(folder)))))
        sys.exit(0)
