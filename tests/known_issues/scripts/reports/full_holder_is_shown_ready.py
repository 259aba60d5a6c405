"""The disks of two of nine holders fill up. They fail their own /readyz and cannot vote, so the next fault of
any holder stops the rounds. `holders list` and `status` must not call them ready. --control fills no disk.

Needs root, unshare and tmpfs. About 80 s.
"""

import asyncio
import contextlib
import subprocess

import aiohttp
from tests.known_issues.rigs.history import Cluster, fate, main, need, say


async def case(folder, control):
    disks = [folder / f"cluster/holder-{at}/data" for at in (7, 8)]
    with contextlib.ExitStack() as mounts:
        for disk in disks:
            disk.mkdir(parents=True)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", disk], check=True)
            mounts.callback(subprocess.run, ["umount", "--lazy", disk])
        async with Cluster(folder) as cluster, aiohttp.ClientSession() as session:
            await cluster.load()
            for disk in [] if control else disks:
                with contextlib.suppress(OSError):
                    (disk / "filler").write_bytes(bytes(2 << 20))
            await asyncio.sleep(12)
            await cluster.fill()
            say(fate(need(await cluster.published(1, 40), "two full disks stopped the round")))
            need(await cluster.invites(), "round 2 invited nobody")
            own = [(await session.get(f"{node.url}/readyz")).status for node in cluster.holders]
            ready = sum(not one.trouble for one in (await cluster.status()).holders)
            print((await cluster.command("holders", "list"))[1])
            await cluster.holders[2].kill()
            await cluster.fill()
            went_on = await cluster.published(2, 25)
            say("with one holder down:", await cluster.words())
            for disk in disks:
                (disk / "filler").unlink(missing_ok=True)
            say("with room again:", fate(need(await cluster.published(2, 40), "room did not help")))
            return (
                ready > own.count(200),
                f"{own.count(200)} holders pass /readyz, and `status` calls {ready} ready. With one other holder down, the next round {'went on' if went_on else 'waited until the disks had room'}",
            )


main(case, isolated=True)
