"""Needs root, etcd, unshare, ip, nft and setpriv.

The ledger has its own machines. One storage node of five cannot call the other storage nodes. It never gets
the new versions whole, yet `nodes list` and `status` call it ready. Because it is ready, a dead node
cannot be replaced: the command gives up with "too few nodes are caught up (NAME: ready)".
--control kills that node in place of the cut.
"""

import asyncio

from tests.known_issues.rigs import history as rig
from tests.known_issues.rigs import sites

WIDTH = 512


async def case(folder, control):
    rig.write_model.__defaults__, rig.delta.__defaults__ = (1, WIDTH), (WIDTH**2,)
    async with sites.Site(folder, 5, 1, 3, "a") as site:
        await site.begin({None: rig.ROUNDS | {"goal": 3, "quorum": 2, "deadline_s": 600}})
        ill, dead, *others = site.storage
        if control:
            await ill.kill()
        with site.cut([ill], [dead, *others]):
            for number in (1, 2, 3):
                await asyncio.gather(*(site.turn() for _ in range(3)))
                rig.need(await site.published(number, 30), "no version")
            await dead.kill()
            new = site.host("storage")
            await site.command("certs", site.certs, "--storage", new.name, "--forget", dead.name)
            site.install(new)
            await new.start()
            with site.cut([ill], [new]):
                words = "nodes", "replace", dead.name, new.name, new.url, "--wait=60"
                code, text = await site.command(*words, check=False)
                for command in (["nodes", "list"], ["status"]):
                    rig.say((await site.command(*command, check=False))[1])
                pieces = [len(list(node.data_dir.glob("blobs/v*/*~*"))) for node in (ill, *others)]
                rig.say("pieces of published versions on it, and on the others:", pieces)
        return bool(code), text if code else "the dead node was replaced"


rig.main(case, isolated=True)
