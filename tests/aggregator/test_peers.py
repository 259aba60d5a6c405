"""Real aggregators hand each other their sums, and close as surely when they cannot."""

import asyncio
import contextlib
import socket
import ssl
from unittest import mock

import pytest

from layerfold.aggregator.peers import addresses
from layerfold.aggregator.peers.exchange import OutOfReach
from layerfold.aggregator.peers.sockets import Sockets
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.errors import Unavailable
from layerfold.protocol.records import Member
from layerfold.trust.authority import Authority
from tests.aggregator.phones import Phones, until


async def echo(request):
    return [request, b"", bytes(3 << 20)]


@contextlib.asynccontextmanager
async def listening(identity, answer=echo, **settings):
    sockets = Sockets(AggregatorSettings(storage=["127.0.0.1:1"], cluster_tls=identity, **settings))
    try:
        yield sockets, await sockets.listen("a", answer)
    finally:
        sockets.close()


@pytest.mark.parametrize("with_tls", [False, True])
async def test_frames_come_back_whole_whatever_host_the_certificate_names(tmp_path, with_tls):
    identity = Authority.open_or_create(tmp_path).issue("a", ["agg.example"]) if with_tls else None
    async with listening(identity) as (sockets, member):
        assert member.certified_name == "agg.example" * with_tls
        assert list(map(bytes, await sockets.call(member, b"hello"))) == [b"hello", b"", bytes(3 << 20)]


async def test_a_connection_is_used_again_unless_its_call_was_given_up():
    async with listening(None) as (sockets, member):
        with (
            mock.patch("layerfold.aggregator.peers.sockets._KEPT_S", 60),
            mock.patch.object(sockets, "_connect", wraps=sockets._connect) as connect,
        ):
            for request in (b"one", b"two"):
                assert (await sockets.call(member, request))[0] == request
            given_up = asyncio.create_task(sockets.call(member, b"three"))
            await asyncio.sleep(0)
            given_up.cancel()
            assert (await sockets.call(member, b"four"))[0] == b"four"
        assert connect.call_count == 2


async def test_a_caller_hears_that_a_slow_answer_is_coming_and_gives_up_at_a_silence():
    """The answer is ready only once the caller has been told twice that it is coming."""
    ready = asyncio.Event()

    async def slow(request):
        await ready.wait()
        return [request]

    async def relay(reader, writer):
        there, back = await asyncio.open_connection(*addresses.split(member.address))
        with contextlib.closing(back), contextlib.closing(writer):
            back.write(await reader.readexactly(16 + 5))
            writer.write(await there.readexactly(16))
            ready.set()
            while not is_cut and (byte := await there.read(1)):
                writer.write(byte)
                await asyncio.sleep(0)
            await reader.read()

    async with (
        listening(None, slow) as (sockets, member),
        await asyncio.start_server(relay, "127.0.0.1") as way,
    ):
        member_by_way = Member("a", f"127.0.0.1:{way.sockets[0].getsockname()[1]}")
        with mock.patch("layerfold.aggregator.peers.sockets._WORKING_EVERY_S", 0.01):
            is_cut = False
            assert await sockets.call(member_by_way, b"hello") == [b"hello"]
            sockets._take(*sockets._idle).close()
            is_cut = True
            ready.clear()
            with mock.patch("layerfold.aggregator.peers.sockets.SILENCE_S", 0.2), pytest.raises(OutOfReach):
                await sockets.call(member_by_way, b"hello")


async def test_a_caller_needs_the_clusters_certificate_and_checks_the_others(tmp_path):
    ours, theirs = (Authority.open_or_create(tmp_path / name).issue("a", []) for name in "xy")
    async with listening(ours) as (sockets, member), listening(theirs) as (stranger, other):
        for caller, called in ((stranger, member), (sockets, other)):
            with pytest.raises(Unavailable):
                await caller.call(called, b"hello")
        anonymous = ssl.create_default_context(cafile=ours.ca)
        with contextlib.suppress(OSError):
            reader, writer = await asyncio.open_connection(*addresses.split(member.address), ssl=anonymous)
            with contextlib.closing(writer):
                writer.write((1).to_bytes(8, "little") * 2 + b"x")
                assert await reader.read() == b""
        assert await sockets.call(member, b"still serving")


@pytest.mark.parametrize("sent", [b"GET / HTTP/1.1\r\n\r\n", (1).to_bytes(8, "little") + b"\xff" * 8])
async def test_what_is_no_request_is_hung_up_on(sent):
    async with listening(None) as (_, member):
        reader, writer = await asyncio.open_connection(*addresses.split(member.address))
        with contextlib.closing(writer), contextlib.suppress(ConnectionResetError):
            writer.write(sent)
            assert await reader.read() == b""


async def test_a_port_that_is_taken_stops_no_aggregator():
    with socket.create_server(("127.0.0.1", 0)) as taken:
        async with listening(None, peer_address=f"localhost:{taken.getsockname()[1]}") as (_, member):
            assert not member.address


@pytest.mark.parametrize("reachable", [True, False])
async def test_a_round_closes_exactly_with_or_without_the_port(start_cluster, tiny_checkpoint, reachable):
    with socket.create_server(("127.0.0.1", 0)) as taken:
        closed = {} if reachable else {"peer_address": f"localhost:{taken.getsockname()[1]}"}
        settings = {"commit_interval_s": 0.05, "poll_s": 0.1} | closed
        cluster = await start_cluster(aggregators=2, tls=True, aggregator_settings=settings)
        phones, counted = Phones(cluster, tiny_checkpoint.layout), []

        async def warns():
            return any("peer_address" in warning for warning in (await cluster.status()).warnings)

        assert reachable or await until(warns)
        for server in (0, 1):
            uploads = await phones.cohort((0, 1), (0, 1), server=server, prefix=f"s{server}-")
            counted += await phones.count(uploads, server)
        await phones.check_version(1, counted)
        assert await warns() != reachable
        logged = "".join(node.log_path.read_text() for node in cluster.aggregators)
        assert ('"stored": 1' in logged) != reachable


async def test_a_peer_that_connects_just_as_the_listener_closes_causes_no_error():
    loop, errors = asyncio.get_running_loop(), []
    loop.set_exception_handler(lambda _, context: errors.append(context))
    async with listening(None) as (sockets, member):
        await asyncio.sleep(0)
        with socket.create_connection(addresses.split(member.address)):
            loop.call_soon(sockets.close)  # It runs in the same turn of the loop as the listener's wake-up.
            await asyncio.wait(list(sockets._tasks))
    assert errors == []
