"""No connection outlives the authority that let it in, on any server's port."""

import asyncio
import contextlib
import http.client
import os
import shutil
import socket
import ssl
import struct
import tomllib
from urllib.parse import urlsplit

import pytest
import tomli_w

from layerfold.aggregator.peers.sockets import Sockets
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.holder.link import Transport
from layerfold.storage.node.etcd.child import find_etcd
from layerfold.support import hanging_up, tls
from layerfold.support.wire.credentials import Credentials
from layerfold.support.wire.stream import Stream
from layerfold.trust.authority import Authority
from tests.kit.wire import issue
from tests.trust.callers import until


def python_context(identity):
    context = ssl.create_default_context(cafile=identity.ca)
    context.load_cert_chain(identity.cert, identity.key)
    return context


class Kept(http.client.HTTPSConnection):
    """One connection, which is never opened again."""

    auto_open = False

    def __init__(self, url, identity):
        super().__init__(urlsplit(url).netloc, timeout=60, context=python_context(identity))
        self.connect()

    def is_served(self, path):
        with contextlib.suppress(OSError, http.client.HTTPException):
            self.request("GET", path)
            (answer := self.getresponse()).read()
            return answer.status == 200
        return False


def give_another_authority(identity, tmp_path):
    os.replace(shutil.copy(issue(tmp_path / "new").ca, tmp_path / "draft"), identity.ca)


@pytest.mark.parametrize("ledger", ["sqlite", "etcd"])
async def test_a_server_that_serves_the_new_authority_has_shut_the_old_one_out(start_cluster, ledger):
    if ledger == "etcd" and not find_etcd():
        pytest.skip("needs etcd")
    cluster = await start_cluster(storage_nodes=1, aggregators=1, holders=1, ledger=ledger, tls=True)
    [node], [aggregator], [holder] = cluster.storage, cluster.aggregators, cluster.holders
    await aggregator.kill()
    values = tomllib.loads(aggregator.config_path.read_text())
    values["tls"]["ca"] = cluster.identity.ca
    aggregator.config_path.write_text(tomli_w.dumps(values))
    await aggregator.start()
    await aggregator.ready()
    doors = {node.url: "/v1/node", holder.url: "/v1/offer", aggregator.url: "/healthz"}
    with contextlib.ExitStack() as stack:
        old = {url: stack.enter_context(contextlib.closing(Kept(url, cluster.identity))) for url in doors}
        assert all(old[url].is_served(path) for url, path in doors.items())

        authority = Authority.replace(cluster.directory / "tls")
        new = authority.issue("operator", ["127.0.0.1"])
        authority.issue(node.name, ["127.0.0.1"])
        for name in holder.name, f"{aggregator.name}-phones":
            authority.issue(name, ["127.0.0.1"], for_phones=True)
        authority.issue(aggregator.name, ["127.0.0.1"])

        async def all_serve_the_new():
            served = set()
            for url, path in doors.items():
                with contextlib.suppress(OSError), contextlib.closing(Kept(url, new)) as fresh:
                    served |= {url} if fresh.is_served(path) else set()
                # The door ends the old ones at its next tick. Each use also keeps one from idling out.
                is_old_served = old[url].is_served(path)
                assert not (url in served and is_old_served and url != aggregator.url), url
                served -= {url} if is_old_served else set()
            return served == doors.keys()

        await until(all_serve_the_new)


async def test_a_tunnel_between_aggregators_ends_though_no_other_connection_is_made(tmp_path, monkeypatch):
    monkeypatch.setattr(tls, "LOOK_EVERY_S", 0.01)
    identity, tunnels = issue(tmp_path / "old"), asyncio.Queue()
    settings = AggregatorSettings(
        name="a", scratch_dir="", storage=["https://127.0.0.1:1"], cluster_tls=identity
    )
    with contextlib.closing(Sockets(settings)) as sockets:
        sockets.on_tunnel = lambda _, link: tunnels.put_nowait(link)
        port = int((await sockets.listen("a", None)).address.rpartition(":")[2])
        reader, writer = await asyncio.open_connection("127.0.0.1", port, ssl=python_context(identity))
        writer.write(struct.pack("<3Q", 2, 6, 2) + b"tunnelhi")
        with socket.socket(fileno=(await tunnels.get()).fd), contextlib.closing(writer):
            give_another_authority(identity, tmp_path)
            assert await asyncio.wait_for(reader.read(), 60) == b""


def test_a_caller_hangs_up_on_a_server_of_the_old_authority_but_not_at_a_renewal(tmp_path):
    identity, (near, far) = issue(tmp_path / "old"), socket.socketpair()
    credentials = Credentials.client(identity)
    with far, Stream(near, credentials, "localhost"):
        far.setblocking(False)
        os.replace(shutil.copy(identity.ca, tmp_path / "same"), identity.ca)
        tls.catch_up(identity)
        with pytest.raises(BlockingIOError):
            far.recv(1)
        give_another_authority(identity, tmp_path)
        tls.catch_up(identity)
        assert far.recv(1) == b""


async def test_an_aggregator_keeps_no_connection_to_a_holder_of_the_old_authority(tmp_path):
    async def answer(reader, writer):
        with contextlib.suppress(OSError, asyncio.IncompleteReadError), contextlib.closing(writer):
            while await reader.readuntil(b"\r\n\r\n"):
                writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")

    identity = issue(tmp_path / "old")
    theirs = tls.server_context(tls.Identity(identity.cert, identity.key, shutil.copy(identity.ca, tmp_path)))
    async with await asyncio.start_server(answer, "127.0.0.1", 0, ssl=theirs) as server:
        url, transport = f"https://127.0.0.1:{server.sockets[0].getsockname()[1]}", Transport(identity)
        try:
            assert await transport.send(url, None) == (200, b"")
            give_another_authority(identity, tmp_path)
            tls.catch_up(identity)
            with pytest.raises(ssl.SSLCertVerificationError):
                await transport.send(url, None)
        finally:
            await transport.close()


def test_a_later_connection_with_the_same_descriptor_is_left_alone():
    opened, (first, first_far), (later, later_far) = hanging_up.Opened(), *(socket.socketpair() for _ in "ab")
    with first, first_far, later, later_far:
        opened.add(first.fileno())
        os.dup2(later.fileno(), first.fileno())
        opened.end()
        later.sendall(b"x")
        assert later_far.recv(1) == b"x"
