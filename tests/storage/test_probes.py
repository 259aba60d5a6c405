"""What a node tells a monitor that asks with HEAD, and when its disk has run out of inodes."""

import asyncio
from urllib.parse import urlsplit

import aiohttp
import pytest

from layerfold.errors import Unavailable
from layerfold.storage.node import disk
from tests.kit.node_faults import one_node_in_this_process
from tests.storage.rig import Rig, a_sum


async def test_head_is_answered_as_get_is_and_without_a_body(tmp_path):
    async with Rig(tmp_path, 1, ledger="sqlite") as rig:
        url = urlsplit(rig.nodes[0].url)
        reader, writer = await asyncio.open_connection(url.hostname, url.port)
        writer.write(b"HEAD /readyz HTTP/1.1\r\n\r\nHEAD /healthz HTTP/1.1\r\n\r\n")
        writer.write(b"GET /readyz HTTP/1.1\r\nConnection: close\r\n\r\n")
        *heads, body = (await reader.read()).split(b"\r\n\r\n")
        writer.close()
    assert [head.partition(b"\r\n")[0] for head in heads] == [b"HTTP/1.1 200 OK"] * 3 and body == b"ready\n"


async def test_a_disk_without_inodes_is_full_says_why_and_keeps_some_for_the_ledger(tmp_path, monkeypatch):
    rig = Rig(tmp_path, 1, ledger="sqlite")
    async with rig, one_node_in_this_process(rig, node := rig.nodes[0]), aiohttp.ClientSession() as session:
        await rig.ready()
        blobs, storage = {a_sum(b"sum"): b"sum"}, await rig.storage()
        with monkeypatch.context() as patch:
            patch.setattr(disk.Disk, "free_files", lambda _: disk.RESERVE_FILES)
            [health] = await rig.blobs.health()
            assert (health.fault, health.free_bytes, health.free_files) == ("disk", 0, 0)
            assert "the disk is full: it has no inodes left" in health.detail
            assert (await session.head(f"{node.url}/readyz")).status == 503
            with pytest.raises(Unavailable, match="inodes"):
                await rig.blobs.put(blobs, storage)
        await rig.blobs.put(blobs, storage)
        await rig.ready()
