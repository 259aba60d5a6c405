"""Needs root, etcd, unshare, ip, nft and setpriv.

One node of five is down. The operator runs `certs --new-authority` and copies the folders, with no restart.
Every node restarts its own etcd at once, so the ledger stops, and waits for the dead node.
--added only appends a second authority to each ca.crt. --control has no node down.
"""

import asyncio
import sys

from tests.known_issues.rigs import history as rig
from tests.known_issues.rigs import sites

from layerfold.trust.authority import Authority


async def case(folder, control):
    async with sites.Site(folder, 5, 2, makers="a") as site:
        await site.begin({None: rig.ROUNDS | {"goal": 3, "quorum": 2}})
        rig.need(not isinstance(await site.turn(), Exception), "no first receipt")
        if not control:
            await site.storage[-1].kill()
        rig.need(not isinstance(await site.turn(), Exception), "no receipt beside the dead node")
        if "--added" in sys.argv:
            Authority.open_or_create(folder / "other")
            for path in site.certs.glob("hosts/*/ca.crt"):
                path.write_text(path.read_text() + (folder / "other/ca.crt").read_text())
        else:
            rig.say((await site.command("certs", site.certs, "--new-authority"))[1].splitlines()[-2:])
        site.install(*(node for node in site.nodes if node.running))
        await asyncio.sleep(10)
        await site.command("keys", "replace", site.root, check=False)
        got = await site.turn(limit_s=45)
        rig.say((await site.command("nodes", "list", check=False))[1])
        is_stopped = isinstance(got, Exception)
        return is_stopped, "no receipt in the minute after the copy" if is_stopped else "rounds went on"


rig.main(case, isolated=True)
