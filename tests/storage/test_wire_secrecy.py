"""A proxy records all that passes between a writer and a real node."""

import asyncio
import contextlib
import os

from layerfold.aggregator.counting.draft import Draft
from layerfold.storage.client import transfer
from layerfold.storage.settings import address
from layerfold.support.wire.credentials import Credentials
from layerfold.trust.authority import Authority
from layerfold.trust.seal import SealKey, new_salt, sealed_bytes
from tests.storage.rig import Rig, a_sum


async def test_a_recording_holds_nothing_that_the_seal_key_and_a_salt_would_open(tmp_path):
    async def pass_on(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := await reader.read(1 << 16):
                seen.extend(data)
                writer.write(data)

    async def join(reader, writer):
        far_reader, far_writer = await asyncio.open_connection(*address(rig.nodes[0].url))
        await asyncio.gather(pass_on(reader, far_writer), pass_on(far_reader, writer))
        has_ended.set()

    async def vouch(_):
        return True

    seen, has_ended = bytearray(), asyncio.Event()
    seal = SealKey(bytes(32)).for_round(1).salted(new_salt())
    seal.close(plain := os.urandom(200_000), log := Draft(None, seal, sealed_bytes(len(plain)))._memory)
    identity = Authority.open_or_create(tmp_path / "tls").issue("node", ["127.0.0.1"])
    async with Rig(tmp_path, 1, identity, ledger="sqlite") as rig:
        proxy = await asyncio.start_server(join, "127.0.0.1", 0)
        url = f"https://127.0.0.1:{proxy.sockets[0].getsockname()[1]}"
        link = transfer.Link(url, Credentials.client(identity), vouch, dict)
        with contextlib.closing(proxy), contextlib.closing(link):
            await link.put({(name := a_sum(log)): log}, [])
        await has_ended.wait()
        assert rig.nodes[0].files(name)[0].read_bytes() == log
    assert len(seen) > len(log) and seen.find(log[1000:1032]) < 0
