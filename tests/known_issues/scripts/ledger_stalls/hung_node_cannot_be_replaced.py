"""The disk of the first node of three hangs. Rounds go on. Once the node says that it is not ready, the
operator runs `nodes replace` for it, with a sound new host. The control hangs and replaces the last node in
place of the first.

Needs root, `unshare --net --mount`, a loop device, `mkfs.ext4` and `fsfreeze`.
"""

import asyncio

from tests.known_issues.rigs.nodes import CONTROL, Bug, Disk, Rig, run, say, states

WHICH = 2 if CONTROL else 0


async def case(folder):
    with Disk(folder, f"storage-{WHICH}") as disk:
        async with Rig(folder) as rig:
            bad = rig.cluster.storage[WHICH]
            assert await rig.round()
            with disk.hanging():
                assert await rig.round(60), "no round closed before the command"
                await asyncio.sleep(30)
                say(await states(rig.cluster.storage))
                await (new := rig.new_host(instead_of=[bad])).start()
                status, printed = await rig.command(
                    "nodes", "replace", bad.name, new.name, new.url, "--wait", "70"
                )
                wrong = [f"`nodes replace` failed: {printed[:60]}"] * bool(status)
                if not await rig.round(40):
                    wrong.append("no round closed in 40 s more")
                if wrong:
                    raise Bug(f"{'; '.join(wrong)}: {await states(rig.cluster.storage)}")
                return "the node was replaced, and a round closed"


run(case)
