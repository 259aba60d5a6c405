"""A page of one node's etcd database goes bad on the disk, under the page cache. The node passes several
scrubs and says ready. Then the power fails, and another node's disk is lost. The control damages nothing.

Needs root, `unshare --net --mount`, a loop device and `mkfs.ext4`.
"""

import asyncio
import fcntl
import struct

from layerfold.protocol import records
from tests.known_issues.rigs.nodes import (
    CONTROL,
    Bug,
    Disk,
    Rig,
    all_ready,
    kill,
    run,
    say,
    start,
    states,
    wipe,
)

PAGE, FIBMAP = 4096, 1


def zero_one_page(node, disk):
    """The one with the first version's record. Free pages have old copies of it, which nothing reads."""
    with (node.data_dir / "etcd/member/snap/db").open("rb") as file, disk.image.open("r+b") as image:
        data = file.read()
        pages = [
            n
            for n in range(len(data) // PAGE)
            if records.version_key(0).encode() in data[n * PAGE : (n + 1) * PAGE]
        ]
        assert pages, "no page has that record"
        for number in pages:
            (block,) = struct.unpack("i", fcntl.ioctl(file, FIBMAP, struct.pack("i", number)))
            assert block
            image.seek(block * PAGE)
            image.write(bytes(PAGE))


async def case(folder, disk):
    options = {
        "storage_settings": {"scrub_interval_s": 5},
        "aggregator_settings": {"commit_interval_s": 0.05},
    }
    async with Rig(folder, goal=6, **options) as rig:
        nodes, (aggregator,) = rig.cluster.storage, rig.cluster.aggregators
        lost, _, rotten = nodes
        for _ in range(4):
            assert (last := await rig.round())
        await asyncio.sleep(65)  # etcd drops its history, and then leaves the oldest pages alone.
        if not CONTROL:
            zero_one_page(rotten, disk)
        await asyncio.sleep(20)
        sent = [await rig.upload() for _ in range(5)]
        assert all(sent)
        if not await all_ready(nodes, 40):
            return f"the damaged node does not say ready: {await states(nodes)}"
        say("20 s later, with a scrub every 5 s, all three say ready. Five phones have receipts")
        await kill(*nodes, aggregator)
        await wipe(lost)
        await start(*nodes, aggregator)
        wrong = []
        if not await all_ready([aggregator], 45):
            say(await states(nodes))
            wrong.append("no service for 45 s after one disk of three ready ones was lost")
            await wipe(rotten)
            await rotten.start()
            await asyncio.sleep(3)
            await rig.command("nodes", "declare-lost", lost.name, rotten.name)
            await kill(aggregator)
            await start(aggregator)
            if not await all_ready([aggregator], 30):
                raise Bug(wrong[0])
            await rig.command("resume", f"--last-version={last['version']}", "--without-privacy")
        else:
            await rig.command("end-round")
        if gone := [found for one in sent if (found := await rig.look_up(one)) != one["receipt"]]:
            wrong.append(f"{len(gone)} of 5 acknowledged updates are in no total, and get `{gone[0]}`")
        if wrong:
            raise Bug("; after a rescue, ".join(wrong))
        return "the service came back by itself, and 5 of 5 receipts stand"


async def on_a_disk(folder):
    with Disk(folder, "storage-2") as disk:
        return await case(folder, disk)


run(on_a_disk)
