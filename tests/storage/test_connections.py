"""Addresses that lead elsewhere, connections that are forgotten, and callers that only take up room."""

import asyncio
import contextlib
import gc
import os
import socket
import threading

import pytest

from layerfold.errors import Unavailable
from layerfold.local.ports import Ports
from layerfold.storage import connect
from layerfold.storage.client import transfer
from layerfold.storage.node.listener import Listener
from layerfold.support.wire.credentials import Credentials
from layerfold.support.wire.stream import Stream
from layerfold.trust.authority import Authority
from tests.kit.forwarder import Forwarder
from tests.storage.rig import Rig, a_sum, until


async def test_an_address_that_leads_to_another_of_our_nodes_counts_as_down(tmp_path):
    async with Rig(tmp_path, 3) as rig:
        first, second, down = rig.nodes
        storage, name = await rig.storage(), a_sum(data := os.urandom(100_000))
        down.kill()
        async with Forwarder(second.url).at(down.url), connect([first.url]) as cluster:
            await cluster.blobs.put({name: data}, storage)
            await rig.check_outlasts_any_minority([name])
            async with connect([node.url for node in rig.nodes]) as operator:
                *_, health = await operator.blobs.health()
            assert (health.name, health.ready) == (down.name, False)
            assert f"leads to {second.name}" in health.detail
            first.kill()
            with pytest.raises(Unavailable, match="needs 2 of 3"):
                await cluster.blobs.put({a_sum(b"small"): b"small"}, storage)
            assert await cluster.blobs.short_of_copies([name], storage) == [name]


async def test_a_read_gets_past_idle_connections_that_a_firewall_forgot(tmp_path, monkeypatch):
    async def vouch(_):
        return True

    async with Rig(tmp_path, 1, ledger="sqlite") as rig:
        name, url = a_sum(b"x"), f"http://127.0.0.1:{rig.ports.reserve()}"
        await rig.blobs.put({name: b"x"}, await rig.storage())
        async with Forwarder(rig.nodes[0].url).at(url) as firewall:
            with contextlib.closing(transfer.Link(url, None, vouch, dict)) as link:
                await asyncio.gather(*(link.get(name, True, len) for _ in range(5)))
                streams = [channel.stream for channel in link._idle]
                assert [one.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE) for one in streams] == [1] * 5
                for stream in streams:
                    stream.settimeout(transfer.CONNECT_TIMEOUT_S + 0.2)
                firewall.forget()
                assert (await link.get(name, True, len)).sound == {name: b"x"}
                assert not set(streams) & {channel.stream for channel in link._idle}


def echo(stream, recognise):
    while data := stream.recv(1):
        recognise()
        stream.sendall(data)


@pytest.mark.parametrize("first_words", [b"", b"\x16"])
async def test_callers_without_a_certificate_cannot_take_every_connection(tmp_path, monkeypatch, first_words):
    for module in ("storage.node.listener", "support.wire.stream"):  # None may go merely for its age.
        monkeypatch.setattr(f"layerfold.{module}.STRANGER_S", 600)
    identity = Authority.open_or_create(tmp_path / "tls").issue("node", ["127.0.0.1"])
    with contextlib.ExitStack() as stack:
        stack.callback((ports := Ports()).release)
        at, threads = ("127.0.0.1", ports.reserve()), threading.active_count()
        stack.callback(Listener(at, Credentials.server(identity, require_peer=False), echo, 4 * 64).close)

        def call():
            stream = Stream(socket.create_connection(at, 60), Credentials.client(identity), at[0])
            return stack.enter_context(stream)

        def is_heard(stream):
            stream.sendall(b"x")
            return stream.recv(1) == b"x"

        assert is_heard(earlier := call())
        for _ in range(200):
            stack.enter_context(socket.create_connection(at)).sendall(first_words)
        assert is_heard(call()) and is_heard(earlier)
        await until(lambda: threading.active_count() <= threads + 3 + 8, timeout_s=5)


@pytest.mark.parametrize("has_spoken", [False, True])
def test_a_flood_from_another_address_pushes_out_no_slow_handshake(tmp_path, monkeypatch, has_spoken):
    for module in ("storage.node.listener", "support.wire.stream"):
        monkeypatch.setattr(f"layerfold.{module}.STRANGER_S", 600)
    identity = Authority.open_or_create(tmp_path / "tls").issue("node", ["127.0.0.1"])

    def answer_a_stranger(stream, _):
        while data := stream.recv(1):
            stream.sendall(data)

    with contextlib.ExitStack() as stack:
        stack.callback((ports := Ports()).release)
        at, credentials = ("127.0.0.1", ports.reserve()), Credentials.server(identity, require_peer=False)
        stack.callback(Listener(at, credentials, answer_a_stranger, 4 * 64).close)

        def call(host):
            connected = socket.create_connection(at, 60, (host, 0))
            return stack.enter_context(Stream(connected, Credentials.client(identity), at[0]))

        def is_heard(stream):
            stream.sendall(b"x")
            return stream.recv(1) == b"x"

        slow = call("127.0.0.1")
        assert not has_spoken or is_heard(slow)
        for _ in range(80):
            one = call("127.0.0.2")
            assert not has_spoken or is_heard(one)
        assert is_heard(call("127.0.0.2")) and is_heard(slow)


@pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="needs IPv6")
def test_every_address_includes_ipv4_whatever_the_hosts_default(monkeypatch):
    class OnlySixByDefault(socket.socket):
        def __init__(self, *arguments, **options):
            super().__init__(*arguments, **options)
            if self.family == socket.AF_INET6 and not options.get("fileno") and len(arguments) < 4:
                self.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 1)

    monkeypatch.setattr(socket, "socket", OnlySixByDefault)
    with contextlib.ExitStack() as stack:
        stack.callback((ports := Ports()).release)
        stack.callback(Listener(("::", port := ports.reserve()), None, echo, 1024).close)
        caller = stack.enter_context(socket.create_connection(("127.0.0.1", port), 60))
        caller.sendall(b"x")
        assert caller.recv(1) == b"x"


async def test_a_survey_that_is_cancelled_at_once_leaves_no_call_unawaited(recwarn):
    async with connect(["http://127.0.0.1:1"], None) as cluster:
        survey = asyncio.create_task(cluster.peers.survey({"a": "http://127.0.0.1:1"}))
        await asyncio.sleep(0)
        survey.cancel()
        await asyncio.gather(survey, return_exceptions=True)
    del survey
    gc.collect()
    assert not [warning for warning in recwarn if "Peers.info" in str(warning.message)]
