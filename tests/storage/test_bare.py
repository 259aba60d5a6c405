"""Sealed pieces go to a real node outside TLS, through a proxy that reads and changes them."""

import asyncio
import contextlib
import os
import re

import pytest

from layerfold.errors import Unavailable
from layerfold.protocol import names
from layerfold.storage import bare, messages
from layerfold.storage.client import transfer
from layerfold.storage.coding import pieces
from layerfold.storage.settings import address
from layerfold.support.pages import for_ciphertext, is_ciphertext
from layerfold.support.wire.credentials import Credentials
from layerfold.trust.authority import Authority
from tests.storage.rig import Rig, a_sum

SIZE_BYTES = 200_000
TLS_RECORD = re.compile(rb"[\x14-\x17]\x03[\x01\x03]")


class Proxy:
    """It passes TLS records on. From the first byte that is none, `change` gets `body_bytes` of them."""

    def __init__(self, url):
        self._to, self.seen, self.bodies, self._writers = address(url), bytearray(), [], []
        self.change, self.body_bytes = bytes, SIZE_BYTES

    async def join(self, reader, writer):
        far_reader, far_writer = await asyncio.open_connection(*self._to)
        self._writers += [writer, far_writer]
        await asyncio.gather(self._up(reader, far_writer), self._down(far_reader, writer))

    async def _up(self, reader, writer):
        with contextlib.suppress(OSError, EOFError):
            while True:
                if TLS_RECORD.match(data := await reader.readexactly(5)):
                    data += await reader.readexactly(int.from_bytes(data[3:]))
                    self.seen += data
                else:
                    self.bodies.append(body := data + await reader.readexactly(self.body_bytes - 5))
                    self.seen += body
                    if len(data := self.change(body)) < len(body):
                        writer.write(data)
                        break
                writer.write(data)
        with contextlib.suppress(OSError):
            writer.write_eof()

    async def _down(self, reader, writer):
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 16):
                self.seen += data
                writer.write(data)
        writer.close()

    def close(self):
        for writer in self._writers:
            writer.close()


@contextlib.asynccontextmanager
async def through_a_proxy(tmp_path):
    async def vouch(_):
        return True

    identity = Authority.open_or_create(tmp_path / "tls").issue("node", ["127.0.0.1"])
    async with Rig(tmp_path, 1, identity, ledger="sqlite") as rig:
        node = rig.nodes[0]
        server = await asyncio.start_server((proxy := Proxy(node.url)).join, "127.0.0.1", 0)
        url = f"https://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        link = transfer.Link(url, Credentials.client(identity), vouch, dict)
        with contextlib.closing(server), contextlib.closing(proxy), contextlib.closing(link):
            yield node, proxy, link


def sealed(size_bytes=SIZE_BYTES):
    return for_ciphertext(memoryview(bytearray(b"S" + os.urandom(size_bytes - 1))))


async def test_only_what_is_marked_as_ciphertext_leaves_tls(tmp_path):
    async with through_a_proxy(tmp_path) as (node, proxy, link):
        await link.put({(name := a_sum(data := sealed())): data}, [])
        assert proxy.bodies == [data] and node.files(name)[0].read_bytes() == data
        assert name.encode() not in proxy.seen

        proxy.seen.clear()
        plain, beside = memoryview(os.urandom(SIZE_BYTES)), sealed()
        weights = names.version_file(1, "weights", plain).name
        for blobs in ({weights: plain}, {a_sum(plain): plain}, {a_sum(beside): beside, weights: plain}):
            await link.put(blobs, [])
        assert (await link.get(name, True, len)).sound == {name: data}
        assert len(proxy.seen) > 5 * SIZE_BYTES and len(proxy.bodies) == 1
        assert not any(bytes(one[1000:1032]) in proxy.seen for one in (plain, beside, data))


def test_pieces_are_marked_as_their_blob_is():
    for data in (sealed(), memoryview(os.urandom(SIZE_BYTES))):
        for k in (1, 3):
            cut = pieces.cut(a_sum(data), data.cast("B"), k, range(5))
            assert [is_ciphertext(piece) for _, piece in cut] == [is_ciphertext(data)] * 5
    assert is_ciphertext(sealed()[5:]) and not is_ciphertext(memoryview(bytes(sealed())))


async def test_a_changed_body_is_refused_even_if_it_has_the_hash_in_its_name(tmp_path, monkeypatch):
    """XXH3 stops no forger. So each name here is that of the bytes which the proxy delivers."""
    monkeypatch.setattr(transfer, "IN_TLS_S", 0)
    async with through_a_proxy(tmp_path) as (node, proxy, link):
        size_bytes = proxy.body_bytes = 2 * bare.CHUNK_BYTES + 100
        data, chunk = sealed(size_bytes), bare.CHUNK_BYTES
        await link.put({(first := a_sum(earlier := sealed(size_bytes))): earlier}, [])

        def flipped(at):
            return lambda body: body[:at] + bytes([body[at] ^ 1]) + body[at + 1 :]

        changes = [
            *map(flipped, (0, chunk - 1, chunk, size_bytes - 1)),
            lambda _: bytes(earlier),
            lambda body: body[chunk : 2 * chunk] + body[:chunk] + body[2 * chunk :],
            lambda body: body[:chunk] * 2 + body[2 * chunk :],
            lambda body: body[:9] + b"x" + body[9:],
        ]
        for proxy.change in changes:
            name = a_sum(proxy.change(bytes(data))[:size_bytes], sequence=2)
            with pytest.raises(transfer.OtherHash, match="changed on its way"):
                await link.put({name: data}, [first])
        for kept_bytes in (0, chunk, size_bytes - 1):
            proxy.change = lambda body, kept_bytes=kept_bytes: body[:kept_bytes]
            with pytest.raises(Unavailable):
                await link.put({a_sum(data, sequence=2): data}, [first])
        assert list(node.blobs()) == [first] and await node.is_ready()


async def test_two_blobs_cannot_change_places(tmp_path):
    async with through_a_proxy(tmp_path) as (node, proxy, link):
        one, other = sealed(SIZE_BYTES // 2), sealed(SIZE_BYTES // 2)
        proxy.change = lambda _: bytes(other) + bytes(one)
        with pytest.raises(transfer.OtherHash, match="changed on its way"):
            await link.put({a_sum(other): one, a_sum(one): other}, [])
        assert not node.blobs()


async def test_a_recorded_connection_cannot_be_played_again(tmp_path):
    async with through_a_proxy(tmp_path) as (node, proxy, link):
        proxy._down = Proxy(node.url)._down  # so that only what the client sends is kept
        await link.put({(name := a_sum(data := sealed())): data}, [])
        await node.rig.peers.call(node.url + messages.DELETE, [name], bool, 60)
        reader, writer = await asyncio.open_connection(*address(node.url))
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            writer.write(proxy.seen)
            await reader.read()
        assert bytes(data) in proxy.seen and not node.blobs()


@pytest.mark.parametrize("change", [lambda _: b"", lambda body: bytes(len(body))], ids=["cuts", "scrubs"])
async def test_writes_go_back_into_tls_behind_a_firewall_that_passes_nothing_else(
    tmp_path, monkeypatch, change
):
    monkeypatch.setattr(transfer, "IN_TLS_S", 600)
    async with through_a_proxy(tmp_path) as (node, proxy, link):
        proxy.change = change
        with pytest.raises(Unavailable):
            await link.put({(name := a_sum(data := sealed())): data}, [])
        await link.put({name: data}, [])
        assert len(proxy.bodies) == 1 and list(node.blobs()) == [name]
