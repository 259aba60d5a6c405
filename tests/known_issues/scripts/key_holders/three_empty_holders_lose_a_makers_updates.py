"""Maker b has a new key. Seven of nine holders list it, and two have not got round to it. b's phones get
receipts, and `status` has no warning. Three holders then come back with empty disks. Nothing may be lost even
if four do. --control has all nine list the key.

About 50 s.
"""

import asyncio
import shutil

from tests.known_issues.rigs.history import MASKED, Cluster, fate, main, need, new_key, public, say


async def case(folder, control):
    async with Cluster(folder) as cluster:
        old, new = cluster.maker_keys["b"], new_key()
        await cluster.holders_pin("makers", "b", [old, new], cluster.holders[: 9 if control else 7])
        await cluster.load(MASKED | {"deadline_s": 600})
        await cluster.command("makers", "add", "b", public(new))
        await cluster.command("end-round")
        receipts = await cluster.visits(10, "b", 25, key=new)
        say(f"{len(receipts)} receipts.", words := await cluster.words())
        if not receipts:
            return control or "key" not in words, f"b's new key sits out: {words}"
        for node in cluster.holders[2:5]:
            await node.kill()
            shutil.rmtree(node.data_dir)
        await asyncio.gather(*(node.start() for node in cluster.holders))
        receipts += await cluster.visits(10, "a")
        found = need(await cluster.published(receipts[0].round, 60), "the round was not published")
        return found.round.layers[0].opened != len(
            receipts
        ), f"{len(receipts)} phones have receipts, three holders lost their disks, and {fate(found)}"


main(case)
