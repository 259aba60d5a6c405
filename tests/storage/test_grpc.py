"""gRPC gives what etcd's own gateway gives, and a broken answer is never taken for a short one."""

import os
import struct

import pytest

from layerfold.storage import gateway, protobuf
from layerfold.storage.client.peers import Rejected
from layerfold.storage.client.talk import NO_MESSAGE, Grpc, Request
from layerfold.storage.interfaces import Span, Transaction, under
from layerfold.storage.node.etcd.admin import EtcdAdmin
from layerfold.support.heard import NotHttp
from layerfold.trust.authority import Authority
from tests.storage.rig import Rig


@pytest.mark.parametrize("has_tls", [False, True])
async def test_a_real_member_answers_alike_both_ways(tmp_path, has_tls):
    identity = Authority.open_or_create(tmp_path / "tls").issue("node", ["127.0.0.1"]) if has_tls else None
    async with Rig(tmp_path, 1, identity, ledger="etcd") as rig:
        url = (await rig.nodes[0].info()).ledger_url

        async def write(*parts):
            return (
                await rig.peers.transact(url, gateway.write_request(Transaction("", *parts)), 60)
            ).snapshot()

        async def read(request):
            by_gateway = await rig.peers.call(url + gateway.TXN, request, gateway.Reply, 60)
            found = (await rig.peers.transact(url, request, 60)).snapshot()
            assert found == by_gateway.snapshot()
            return {key: entry.value for key, entry in found.entries.items()}

        sizes = (0, 1, 127, 128, 16_384, 65_535, 70_000, *range(1_400_000, 1_400_005))
        values = {f"é/{size:07}": os.urandom(size) for size in sizes}
        revisions = [(await write({key: 0}, {key: value})).revision for key, value in values.items()]
        first, second, third, *_ = values
        everything = gateway.read_request(under("é/"), "absent")
        assert await read(everything) == values
        assert list(await read(gateway.read_request(Span(second, "ê", 2)))) == [second, third]
        assert not (await write({first: 0}, {first: b"x"})).applied
        refused = Transaction("", {first: revisions[1]}, {first: b"x"})
        assert await read(gateway.read_request(first, after=refused)) == {first: b""}
        assert (await write({first: revisions[0]}, {}, [first, Span(third, "ê")])).applied
        assert list(await read(everything)) == [second]
        assert list(await read(gateway.reads_at(everything, revisions[1], at_once=True))) == [first, second]
        with pytest.raises(Rejected):
            await rig.peers.transact(url, gateway.reads_at(everything, 2**40, at_once=True), 60)
        assert list(await read(everything)) == [second]


def frame(kind, flags, stream, payload=b""):
    return struct.pack(">IBI", len(payload) << 8 | kind, flags, stream) + payload


def asked():
    (talk := Grpc()).ask(Request("h" * 300, "/path", {}, b"question"))
    talk.to_send.clear()
    return talk


HEAD, TRAILERS, MESSAGE = frame(1, 4, 1), frame(1, 5, 1), b"\0\0\0\0\6answer"


@pytest.mark.parametrize(
    ("heard", "status"),
    [
        (HEAD + frame(0, 0, 1, MESSAGE[:3]) + frame(0, 8, 1, b"\2" + MESSAGE[3:] + b"\0\0") + TRAILERS, 200),
        (TRAILERS, NO_MESSAGE),
        (HEAD + frame(0, 0, 1, MESSAGE[:-1]) + TRAILERS, NO_MESSAGE),
        (HEAD + frame(0, 0, 1, MESSAGE) + frame(3, 0, 1, bytes(4)), NO_MESSAGE),
        (frame(0, 0, 3, MESSAGE) + TRAILERS, NO_MESSAGE),
    ],
)
def test_only_a_whole_message_of_its_own_stream_is_an_answer(heard, status):
    talk = asked()
    for byte in heard:
        assert talk.answer is None
        talk.hear(memoryview(bytes([byte])))
    assert talk.answer.status == status and (talk.answer.body == b"answer") == (status == 200)


def test_a_ping_is_answered_and_a_farewell_ends_the_connections_use():
    (talk := asked()).hear(memoryview(frame(6, 0, 0, b"12345678") + frame(7, 0, 0, bytes(8))))
    assert talk.to_send == frame(6, 1, 0, b"12345678") and not talk.keeps_alive
    with pytest.raises(NotHttp):
        asked().hear(memoryview(b"HTTP/1.1 400 Bad Request\r\n"))


SOUND = b"\x0a\x02\x18\x01"
CUT_SHORT = [b"", b"\x0a\x02\x18", b"\x0a\x02\x18\x81", SOUND + b"\x1a"]
MISSHAPEN = [
    b"\x1d\0\0\0\0",
    b"\x1a" + b"\xff" * 9 + b"\x01",
    b"\x10" + b"\x80" * 10 + b"\0",
    b"\x1a\x01\x0a",
]


@pytest.mark.parametrize("data", [*CUT_SHORT, *(SOUND + rest for rest in MISSHAPEN)])
def test_bytes_that_are_no_answer_are_refused(data):
    with pytest.raises(protobuf.Unreadable):
        protobuf.decode(data)


async def test_pages_that_members_give_alike_are_read_once_and_any_other_is_read_anew(tmp_path):
    async with Rig(tmp_path, 3, ledger="etcd") as rig:
        old, new = [await rig.ledger.write(Transaction("test", {}, {"a": value})) for value in (b"1", b"2")]
        urls = [(await node.info()).ledger_url for node in rig.nodes]
        one, other, _ = (EtcdAdmin(rig.peers, url) for url in urls)
        decode = protobuf.page_decoder()
        _, [first] = await one.page(under("a"), old, decode=decode)
        assert (await other.page(under("a"), old, decode=decode))[1][0] is first
        _, [later] = await other.page(under("a"), new, decode=decode)
        assert (first.value[:1], later.value[:1], later.mod_revision) == (b"1", b"2", new)
        assert await other.page(under("a"), new + 10**6, decode=decode) == (0, [])
