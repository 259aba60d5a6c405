"""Our own TLS records, against ones made by hand, and beside what OpenSSL does with the same bytes."""

import random
import socket
import ssl
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from OpenSSL import SSL

from layerfold.support.wire import cipher, openssl
from layerfold.support.wire.credentials import Credentials
from layerfold.support.wire.stream import Stream
from tests.kit.forger import ALERT, DATA, HANDSHAKE, SUITES, Forger, keys_lasting
from tests.kit.wire import issue

pytestmark = pytest.mark.skipif(not cipher.LIBRARY, reason="OpenSSL makes all records here")

UPDATE, ASKING_UPDATE = b"\x18\0\0\1\0", b"\x18\0\0\1\1"
TICKET = b"\4\0\0\x15" + b"\0\0\1\0" + bytes(4) + b"\0" + b"\0\x08ticket!!" + b"\0\0"
UNEXPECTED, BAD_MAC, OVERFLOW, ILLEGAL, UNDECODABLE = 10, 20, 22, 47, 50


@pytest.fixture(scope="module")
def identity(tmp_path_factory):
    return issue(tmp_path_factory.mktemp("certificates"))


@pytest.fixture(params=["as a server", "as a caller"])
def peer(identity, request):
    with Forger(identity, is_server=request.param == "as a caller") as forger:
        assert forger.deliver(forger.record(b"hello")) == b"hello" and not forger.link.tls
        yield forger


def flipped(record, at, bit=1):
    spoilt = bytearray(record)
    spoilt[at] ^= bit
    return bytes(spoilt)


@pytest.mark.parametrize("is_server", [False, True])
@pytest.mark.parametrize("suite", SUITES)
def test_every_length_is_sealed_and_opened(identity, suite, is_server):
    data = random.Random(0).randbytes(40_000)
    with Forger(identity, suite, is_server) as peer:
        for size in [*range(1, 1700), 3071, 3072, 3073, *range(16_350, 16_385)]:
            assert peer.deliver(peer.record(data[:size]), room_bytes=size + size % 3) == data[:size]
            assert peer.link.send([data[:size]], 0) == size
            assert peer.read() == [(DATA, data[:size])]
        assert peer.link.send([data], 0) == len(data) and not peer.link.tls
        assert peer.read() == [(DATA, data[at : at + 16_384]) for at in range(0, len(data), 16_384)]


@pytest.mark.parametrize("room_bytes", [1, 700, 16_383, 16_384, 100_000])
@pytest.mark.parametrize("piece_bytes", [3, 16_406, 60_000])
def test_records_may_come_and_be_read_in_any_pieces(peer, piece_bytes, room_bytes):
    data = random.Random(0).randbytes(16_384)
    stream = (
        peer.record(data) + peer.record(b"") + peer.key_update() + peer.record(b"\0\0", padding_bytes=999)
    )
    stream += peer.record(b"", padding_bytes=16_384) + peer.record(data[:9], padding_bytes=16_375)
    assert peer.deliver(stream, piece_bytes, room_bytes) == data + b"\0\0" + data[:9]
    assert not peer.link.has_ended


UNSOUND = {
    "a flipped bit": (BAD_MAC, lambda peer: flipped(peer.record(b"secret"), 6)),
    "a flipped kind": (BAD_MAC, lambda peer: flipped(peer.record(b"secret"), -17)),
    "a flipped tag": (BAD_MAC, lambda peer: flipped(peer.record(b"secret"), -1, 128)),
    "another version": (BAD_MAC, lambda peer: flipped(peer.record(b"secret"), 2)),
    "a lost record": (BAD_MAC, lambda peer: peer.record(b"lost")[:0] + peer.record(b"secret")),
    "a record twice": (BAD_MAC, lambda peer: 2 * peer.record(b"")),
    "the old key": (BAD_MAC, lambda peer: peer.record(UPDATE, HANDSHAKE) + peer.record(b"secret")),
    "the link's own key": (BAD_MAC, lambda peer: peer.links_key.next().seal(b"secret\x17")),
    "only a tag": (BAD_MAC, lambda peer: peer.key.seal(b"")),
    "no length": (BAD_MAC, lambda peer: b"\x17\3\3\0\0"),
    "too much data": (OVERFLOW, lambda peer: peer.record(bytes(16_385))),
    "too much padding": (OVERFLOW, lambda peer: peer.record(b"a", padding_bytes=16_384)),
    "the longest length": (OVERFLOW, lambda peer: b"\x17\3\3\xff\xff"),
    "only padding": (UNEXPECTED, lambda peer: peer.key.seal(bytes(9))),
    "an unknown kind": (UNEXPECTED, lambda peer: peer.record(b"secret", 24)),
    "a change of cipher": (UNEXPECTED, lambda peer: b"\x14\3\3\0\1\1"),
    "a sealed change of cipher": (UNEXPECTED, lambda peer: peer.record(b"\1", 20)),
    "a goodbye in the clear": (UNEXPECTED, lambda peer: b"\x15\3\3\0\2\1\0"),
    "an empty alert": (UNEXPECTED, lambda peer: peer.record(b"", ALERT)),
    "half an alert": (UNDECODABLE, lambda peer: peer.record(b"\1", ALERT)),
    "two alerts": (UNDECODABLE, lambda peer: peer.record(b"\1\0\1\0", ALERT)),
    "an empty message": (UNEXPECTED, lambda peer: peer.record(b"", HANDSHAKE)),
    "a new hello": (UNEXPECTED, lambda peer: peer.record(b"\1\0\0\0", HANDSHAKE)),
    "a request for a certificate": (UNEXPECTED, lambda peer: peer.record(b"\x0d\0\0\3\0\0\0", HANDSHAKE)),
    "an empty update": (UNDECODABLE, lambda peer: peer.record(b"\x18\0\0\0", HANDSHAKE)),
    "a long update": (UNDECODABLE, lambda peer: peer.record(b"\x18\0\0\2\0\0", HANDSHAKE)),
    "an unknown update": (ILLEGAL, lambda peer: peer.record(b"\x18\0\0\1\2", HANDSHAKE)),
    "two updates in a record": (UNEXPECTED, lambda peer: peer.record(2 * UPDATE, HANDSHAKE)),
    "data inside a message": (
        UNEXPECTED,
        lambda peer: peer.record(b"\x18", HANDSHAKE) + peer.record(b"secret"),
    ),
}


@pytest.mark.parametrize("room_bytes", [2, 100_000])
@pytest.mark.parametrize("fault", UNSOUND)
def test_an_unsound_record_gets_its_alert_and_ends_the_link(peer, fault, room_bytes):
    alert, make = UNSOUND[fault]
    stream = peer.record(b"before") + make(peer) + peer.record(b"after")
    assert peer.deliver(stream, room_bytes=room_bytes) == b"before"
    assert isinstance(openssl.failure(peer.link), ssl.SSLError)
    assert not peer.link.send([b"more"], 0) and not peer.link.receive([bytearray(9)], 1, 0)
    peer.link.say_goodbye()
    assert peer.read() == [(ALERT, bytes([2, alert]))]


def test_a_forged_record_leaves_nothing_in_the_readers_memory(peer):
    peer.socket.sendall(flipped(peer.record(b"secret" * 1000), -1))
    assert not peer.link.receive([inbox := bytearray(9000)], 9000, 0) and not any(inbox)


def test_a_peers_goodbye_ends_only_its_own_half(peer):
    stream = (
        peer.record(b"a") + peer.record(b"\1\x5a", ALERT) + peer.record(b"\1\0", ALERT) + peer.record(b"b")
    )
    assert peer.deliver(stream) == b"a" and peer.link.has_ended and not peer.link.error
    assert peer.link.send([b"answer"], 0) == 6 and peer.read() == [(DATA, b"answer")]


@pytest.mark.parametrize("level", [1, 2])
def test_any_other_alert_is_a_failure_with_its_name(peer, level):
    assert peer.deliver(peer.record(bytes([level, 48]), ALERT) + peer.record(b"b")) == b""
    assert "unknown ca" in str(openssl.failure(peer.link))
    assert not peer.link.send([b"more"], 0) and not peer.read()


def test_nothing_follows_our_goodbye(peer):
    peer.link.say_goodbye()
    peer.link.say_goodbye()
    assert not peer.link.send([b"more"], 0) and peer.link.error
    assert peer.read() == [(ALERT, b"\1\0")]


@pytest.mark.parametrize("is_server", [False, True])
def test_only_a_server_may_send_tickets_and_may_cut_them_anywhere(identity, is_server):
    messages = 2 * TICKET + UPDATE
    for cut in range(1, len(messages)):
        with Forger(identity, is_server=is_server) as peer:
            stream = peer.record(messages[:cut], HANDSHAKE) + peer.record(messages[cut:], HANDSHAKE)
            peer.key = peer.key.next()
            assert peer.deliver(stream + peer.record(b"a")) == (b"a" if is_server else b"")


def test_one_update_answers_all_requests_and_comes_before_any_data(peer):
    assert peer.deliver(peer.key_update(True) + peer.key_update(True) + peer.record(b"a")) == b"a"
    assert peer.link.send([b"b"], 0) == peer.link.send([b"c"], 0) == 1
    assert peer.read() == [(HANDSHAKE, UPDATE), (DATA, b"b"), (DATA, b"c")]


@pytest.mark.parametrize("suite", SUITES)
def test_a_key_is_replaced_when_it_has_had_its_records(identity, suite):
    with keys_lasting(3), Forger(identity, suite, is_server=True) as peer:
        assert peer.link.send([b"a"] * 7, 0) == 7
        assert peer.read() == 2 * [*3 * [(DATA, b"a")], (HANDSHAKE, UPDATE)] + [(DATA, b"a")]


def test_a_peer_whose_key_has_had_its_records_is_asked_once_for_another(identity):
    with keys_lasting(3), Forger(identity, is_server=True) as peer:
        for _ in range(2):
            assert peer.deliver(b"".join(peer.record(b"a") for _ in range(3))) == b"aaa"
            assert peer.link.send([b"b", b"c"], 0) == 2
            assert peer.read() == [(HANDSHAKE, ASKING_UPDATE), (DATA, b"b"), (DATA, b"c")]
            peer.deliver(peer.key_update())


def test_the_limit_is_within_the_standards():
    assert 0 < cipher.RECORDS_A_KEY < 2**24.5


def odd_stream(peer, rng):
    sound = [
        lambda: peer.record(rng.randbytes(rng.choice([1, 100, 16_384]))),
        lambda: peer.record(rng.randbytes(rng.randrange(200)), padding_bytes=rng.randrange(16_000)),
        lambda: peer.key_update(rng.random() < 0.5),
    ]
    spoilt = [
        lambda: rng.choice(list(UNSOUND.values()))[1](peer),
        lambda: flipped(
            record := peer.record(rng.randbytes(30)), rng.randrange(len(record)), 1 << rng.randrange(8)
        ),
        lambda: peer.record(bytes([2, rng.randrange(1, 90)]), ALERT),
        lambda: peer.record(b"\1\0", ALERT),
    ]
    return b"".join(rng.choice(spoilt if rng.random() < 0.1 else sound)() for _ in range(10))


@pytest.mark.parametrize("is_server", [False, True])
def test_openssl_takes_the_same_data_from_a_stream_and_ends_it_alike(identity, is_server):
    def outcome(seed, records_a_key):
        rng = random.Random(seed)
        with keys_lasting(records_a_key), Forger(identity, rng.choice(SUITES), is_server) as peer:
            stream = odd_stream(peer, rng) + peer.record(bytes(16_384)) + peer.record(b"end")
            got = peer.deliver(stream, rng.choice([999, 60_000]), rng.choice([999, 100_000]))
            assert bool(peer.link.tls) == (not records_a_key)
            return got, peer.link.has_ended, bool(peer.link.error)

    outcomes = [outcome(seed, cipher.RECORDS_A_KEY) for seed in range(100)]
    for seed, ours in enumerate(outcomes):
        assert ours == outcome(seed, 0), seed
    assert {found[1:] for found in outcomes} == {(False, False), (True, False), (True, True)}


@pytest.mark.parametrize("choice", ["ChaCha20", "TLS 1.2"])
def test_other_ciphers_and_versions_stay_with_openssl(identity, choice):
    context, data = SSL.Context(SSL.TLS_METHOD), random.Random(0).randbytes(100_000)
    context.set_tls13_ciphersuites(b"TLS_CHACHA20_POLY1305_SHA256")
    context.set_max_proto_version(SSL.TLS1_2_VERSION if choice == "TLS 1.2" else SSL.TLS1_3_VERSION)
    near, far = socket.socketpair()
    with (
        near,
        Stream(far, Credentials.server(identity, require_peer=False)) as stream,
        ThreadPoolExecutor(1) as thread,
    ):
        (caller := SSL.Connection(context, near)).set_connect_state()
        sending = thread.submit(caller.sendall, data)
        stream.fill(view := memoryview(bytearray(len(data))))
        sending.result()
        stream.sendall(b"all")
        assert view == data and caller.recv(3) == b"all" and stream._link.tls


@pytest.mark.parametrize("lacking", [0x3F7FF00000, 0xD800000000], ids=["Zen 3", "Skylake"])
def test_the_ciphers_code_for_older_processors_is_driven_rightly_too(identity, lacking):
    """`lacking` has the library's flags for the instructions."""
    program = f"""
import ctypes, random
from layerfold.support.tls import Identity
from layerfold.support.wire import cipher
from tests.kit.forger import DATA, SUITES, Forger

cipher.LIBRARY.ippcpGetCpuFeatures(ctypes.byref(features := ctypes.c_uint64()))
assert cipher.LIBRARY.ippcpSetCpuFeatures(ctypes.c_uint64(features.value & ~{lacking})) >= 0
cipher.use(cipher.LIBRARY)
for suite in SUITES:
    with Forger({identity!r}, suite) as peer:
        for data in map(random.Random(0).randbytes, [*range(1, 1700, 7), 3072, 16_383, 16_384]):
            assert peer.deliver(peer.record(data), room_bytes=999) == data
            assert peer.link.send([data], 0) == len(data) and peer.read() == [(DATA, data)]
        assert not peer.link.tls
"""
    subprocess.run([sys.executable, "-c", program], cwd=Path(__file__).parents[2], check=True)
