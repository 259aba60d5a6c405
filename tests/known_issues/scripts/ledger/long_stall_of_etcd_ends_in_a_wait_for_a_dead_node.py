"""One node of three dies. At that moment another's etcd stalls for 115 s, and so does each that takes its place.
Two sound nodes then run, and should go on with no command, as they do in 0.7.0.

--control ends the stall after 60 s. Needs `unshare --net --mount`. About three minutes.
"""

import asyncio
import contextlib
import os
import time

import psutil

from tests.known_issues.rigs.nodes import CONTROL, Bug, Rig, run, states

os.environ.setdefault("RIG_LIMIT_S", "300")


def signal_member(node, how):
    for member in psutil.Process(node.pid).children():
        with contextlib.suppress(psutil.Error):
            if member.name() == "etcd":
                getattr(member, how)()


async def case(folder):
    async with Rig(folder) as rig:
        stalled, other, dead = rig.cluster.storage
        assert await rig.round()
        await dead.kill()
        end_s = time.monotonic() + (60 if CONTROL else 115)
        while time.monotonic() < end_s:
            signal_member(stalled, "suspend")
            await asyncio.sleep(0.05)
        signal_member(stalled, "resume")
        if not await rig.round(45):
            raise Bug(f"no round in 45 s after the stall: {await states([stalled, other])}")
        return "the two went on"


run(case)
