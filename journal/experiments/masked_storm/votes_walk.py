"""A random walk of faults over nodes that suspend a vote after 2 s, beside clients that raise one counter.

    votes_walk.py NODES SEED SECONDS

No value may be acknowledged twice, no read may be below an earlier acknowledgement, and once every fault
has ended all nodes must become ready with no command. At most a minority of the disks is lost at a time.
"""

import asyncio
import contextlib
import random
import shutil
import sys
from collections import Counter

import rig

# isort: split
from layerfold import storage
from layerfold.storage.transactions import Transaction, unchanged

NODES, SEED, SECONDS = map(int, sys.argv[1:4])
KEY = "walk/counter"


async def case(folder, control):
    rng, wrong, counts, acked = random.Random(SEED), [], Counter(), {0}
    async with rig.Cluster(folder, 0, 0, NODES, storage_settings={"suspend_vote_after_s": 2}) as cluster:
        nodes, lost, frozen, cuts, copies = cluster.storage, set(), set(), [], {}

        async def client():
            while True:  # A new client each time, so that it remembers no earlier answer.
                with contextlib.suppress(rig.LayerfoldError, TimeoutError):
                    async with (
                        asyncio.timeout(6),
                        storage.connect(rng.sample(cluster.storage_urls, NODES), None) as own,
                    ):
                        for _ in range(5):
                            least, seen = max(acked), await own.ledger.read(KEY)
                            if (value := seen.decoded(KEY, int) or 0) < least:
                                wrong.append(f"read {value} after {least}")
                                rig.say("WRONG", wrong[-1])
                            puts = {KEY: b"%d" % (value + 1)}
                            if await own.ledger.write(
                                Transaction("walk", unchanged(seen, KEY), puts, witness=KEY)
                            ):
                                wrong.extend([f"{value + 1} twice"] * (value + 1 in acked))
                                acked.add(value + 1)
                            await asyncio.sleep(0.2)
                await asyncio.sleep(0.2)

        async def start(node, disk):
            if disk != "own" and len(lost | {node.name}) <= (NODES - 1) // 2:
                lost.add(node.name)
                shutil.rmtree(node.data_dir)
                old = copies.get(node.name) if disk == "old" else None
                shutil.copytree(rng.choice(old), node.data_dir) if old else node.data_dir.mkdir()
                counts["lost disks"] += 1
                rig.say("  disk of", node.name, "is", "old" if old else "empty")
            await node.start(wait=False)

        async def kill(node):
            await node.kill()
            frozen.discard(node.name)
            if len(own := copies.setdefault(node.name, [])) < 3 and rng.random() < 0.5:
                own.append(shutil.copytree(node.data_dir, node.directory / f"copy{len(own)}"))

        async def heal():
            while cuts:
                cuts.pop().close()
            for node in nodes:
                if node.name in frozen:
                    node.resume()
            frozen.clear()

        writer, end = asyncio.create_task(client()), rig.now() + SECONDS
        while rig.now() < end and not wrong:
            for _ in range(rng.randint(3, 7)):
                node = rng.choice(nodes)
                what = rng.choice(
                    ["kill", "freeze", "isolate", "cut_link", "restart", "restart", "power", "stop", "heal"]
                )
                what = what if node.running or what in ("power", "heal") else "restart"
                rig.say(what, node.name, "at", max(acked))
                counts["faults"] += what != "heal"
                peers = [one for one in nodes if one is not node]
                if what == "kill":
                    await kill(node)
                elif what == "freeze":
                    node.pause()
                    frozen.add(node.name)
                elif what in ("isolate", "cut_link"):
                    others = peers if what == "isolate" else [rng.choice(peers)]
                    cuts.append(stack := contextlib.ExitStack())
                    stack.enter_context(cluster.cut([node], others))
                    stack.enter_context(cluster.cut(others, [node]))
                elif what == "heal":
                    await heal()
                else:
                    hit = (
                        [one for one in nodes if one.running and one.name not in frozen]
                        if what == "power"
                        else [node]
                    )
                    if what == "stop" and node.name not in frozen:
                        await node.stop(30)
                    await asyncio.gather(*map(kill, hit))
                    for one in rng.sample(hit, len(hit)):
                        await start(one, rng.choice(["own", "old", "old", "empty"]))
                await asyncio.sleep(rng.choice([0.5, 2, 4, 7, 10, 13]))
                for one in nodes:
                    if one.name in lost and one.running and one.name not in frozen:
                        with contextlib.suppress(rig.LayerfoldError):
                            await one.ready(0.2)
                            lost.discard(one.name)
            await heal()
            began = rig.now()
            await asyncio.gather(*(one.start(wait=False) for one in nodes))
            errors = await asyncio.gather(*(one.ready(100) for one in nodes), return_exceptions=True)
            rig.say("CALM: ready after", round(rig.now() - began), "s")
            counts["longest to ready"] = max(counts["longest to ready"], round(rig.now() - began))
            if any(errors):
                wrong.append(f"not ready: {[str(one)[:250] for one in errors if one]}")
            lost.clear()
            await asyncio.sleep(3)
        writer.cancel()
        counts["suspensions"] = sum(one.log_path.read_text().count("vote_suspended") for one in nodes)
        if wrong:
            for one in nodes:
                shutil.copy(one.log_path, folder.parent / f"walk-{SEED}-{one.name}.log")
    return bool(wrong), f"{len(acked)} writes, {dict(counts)} {wrong[:3]}"


rig.main(case, SECONDS + 400, isolated=True)
