"""A new host freezes just as `nodes add` has it start etcd. The operator retires it, as the runbook says for
a frozen node, and adds another. The control lets it freeze once `nodes add` has returned.

Needs `unshare --net --mount`.
"""

import asyncio
import socket
import time

import psutil

from tests.known_issues.rigs.nodes import CONTROL, Bug, Rig, port_of, run, states


def freeze_once_etcd_listens(node):
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        with socket.socket() as probe:
            if not probe.connect_ex(("127.0.0.1", port_of(node) + 2)):
                node.pause()
                if any(one.name() == "etcd" for one in psutil.Process(node.pid).children()):
                    return
                node.resume()
        time.sleep(0.0005)
    raise TimeoutError("the new host did not start etcd")


async def case(folder):
    async with Rig(folder) as rig:
        assert await rig.round()
        await (frozen := rig.new_host()).start()
        adding = await rig.start_command("nodes", "add", frozen.name, frozen.url)
        if CONTROL:
            assert await adding.wait() == 0
            frozen.pause()
        else:
            await asyncio.to_thread(freeze_once_etcd_listens, frozen)
            adding.kill()
        assert (await rig.command("nodes", "retire", frozen.name, "--wait", "60"))[0] == 0
        await (new := rig.new_host(instead_of=[frozen])).start()
        if (await rig.command("nodes", "add", new.name, new.url, "--wait", "70"))[0]:
            raise Bug(
                f"the frozen node was retired, and the next `nodes add` gave up after 70 s: {await states([new])}"
            )
        return "the frozen node was retired, and another was added"


run(case)
