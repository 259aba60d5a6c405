"""Phones and commands use the environment's web proxy."""

import asyncio
import contextlib
import os

import pytest

from layerfold.client import Client, Timeouts
from layerfold.errors import Unavailable
from tests.trust.callers import Phone


@pytest.fixture
async def proxy(start_cluster, monkeypatch, tmp_path):
    """Gives the cluster and the requests' heads. Every tunnel ends at the cluster."""
    cluster, heads = await start_cluster(tls=True), []

    async def pump(source, sink):
        with contextlib.suppress(OSError), contextlib.closing(sink):
            while data := await source.read(65_536):
                sink.write(data)

    async def tunnel(reader, writer):
        heads.append((await reader.readuntil(b"\r\n\r\n")).decode())
        if "Proxy-Authorization: Basic dTpw" not in heads[-1]:
            writer.write(b"HTTP/1.1 407 Who are you\r\nContent-Length: 0\r\n\r\n")
            return writer.close()
        far = await asyncio.open_connection("127.0.0.1", cluster.urls[0].rpartition(":")[2])
        writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
        await asyncio.gather(pump(reader, far[1]), pump(far[0], writer))

    (tmp_path / "netrc").write_text("default login me password mine\n")
    monkeypatch.setenv("NETRC", str(tmp_path / "netrc"))
    async with await asyncio.start_server(tunnel, "127.0.0.1") as server:
        monkeypatch.setenv("https_proxy", f"u:p@127.0.0.1:{server.sockets[0].getsockname()[1]}")
        monkeypatch.setenv("no_proxy", "")
        yield cluster, heads


async def test_calls_go_through_the_proxy_except_to_loopback(proxy, monkeypatch):
    cluster, heads = proxy
    phone = await Phone(
        cluster.urls, cluster.maker_keys["maker-0"], "maker-0", "p", cluster.ssl_context
    ).train()
    assert heads == []

    # The certificate is for loopback, which is never proxied, so loopback passes for a far host here.
    monkeypatch.setattr("layerfold.client.servers.is_loopback", lambda host: False)
    assert (await phone.upload()).phone == "p"
    assert len(heads) == 2  # The upload, and the key that checks its receipt.
    assert all(head.startswith("CONNECT 127.0.0.1:") for head in heads)
    assert (await cluster.operator.version()).version == 0
    assert len(heads) == 3 and not any("Bearer" in head for head in heads)

    monkeypatch.setenv("https_proxy", os.environ["https_proxy"].removeprefix("u:p@"))
    async with Client(cluster.urls, phone.token, timeouts=Timeouts(call_patience_s=0)) as client:
        with pytest.raises(Unavailable, match=r"web proxy failed \(Who are you\).*no_proxy"):
            await client.latest()
    monkeypatch.setenv("no_proxy", "example.com, 127.0.0.1")
    assert (await cluster.operator.version()).version == 0 and len(heads) == 4
