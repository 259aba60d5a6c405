"""Blocking streams, against each other and against Python's own TLS."""

import io
import os
import select
import shutil
import socket
import ssl
import subprocess
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from pathlib import Path
from subprocess import PIPE
from types import SimpleNamespace
from unittest import mock

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.hashes import SHA256
from xxhash import xxh3_128_hexdigest

from layerfold.errors import LayerfoldError
from layerfold.storage.channel import MAX_HEAD_BYTES, Channel
from layerfold.support import tls, xxh3
from layerfold.support.heard import NotHttp
from layerfold.support.wire.credentials import Credentials
from layerfold.support.wire.stream import Stream
from tests.kit.wire import issue


@pytest.fixture
def identity(tmp_path):
    return issue(tmp_path / "ours")


def talk(serve, call):
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor(1) as thread:
        calling = socket.create_connection(listener.getsockname(), 30)
        served = thread.submit(serve, listener.accept()[0])
        return call(calling), served


def echo(own, size_bytes):
    def serve(connection):
        with Stream(connection, own) as stream:
            stream.fill(view := memoryview(bytearray(size_bytes)))
            stream.sendall(view)
            return stream.has_peer_certificate

    return serve


def ask(wrap, data):
    def call(connection):
        with wrap(connection) as stream, stream.makefile("rb") as reader:
            stream.sendall(data)
            return reader.read(len(data))

    return call


@pytest.mark.parametrize("size_bytes", [1, 16_385, 9_000_001])
@pytest.mark.parametrize("caller", ["plain", "ours", "python"])
def test_bytes_come_back_whole(identity, caller, size_bytes):
    wrap = {
        "plain": lambda connection: Stream(connection, None),
        "ours": lambda connection: Stream(connection, Credentials.client(identity), "127.0.0.1"),
        "python": lambda connection: tls.client_context(identity).wrap_socket(
            connection, server_hostname="localhost"
        ),
    }[caller]
    data, own = os.urandom(size_bytes), None if caller == "plain" else Credentials.server(identity)
    answer, served = talk(echo(own, size_bytes), ask(wrap, data))
    assert answer == data
    assert served.result() == (caller != "plain")


@pytest.mark.parametrize("host", ["other.example", "127.0.0.2", ""])
def test_a_certificate_for_another_host_is_refused(identity, host):
    with pytest.raises(ssl.SSLError, match=r"mismatch|checked"):
        talk(
            echo(Credentials.server(identity), 1),
            ask(lambda connection: Stream(connection, Credentials.client(identity), host), b"x"),
        )


@pytest.mark.parametrize("require_peer", [True, False])
def test_a_caller_needs_a_certificate_of_the_same_authority(identity, tmp_path, require_peer):
    serve, stranger = echo(Credentials.server(identity, require_peer), 1), issue(tmp_path / "theirs")
    forged = Credentials.client(tls.Identity(stranger.cert, stranger.key, identity.ca))
    with pytest.raises(OSError):
        talk(serve, ask(lambda connection: Stream(connection, forged, "localhost"), b"x"))
    with pytest.raises(ssl.SSLError, match="certificate verify failed"):
        talk(serve, ask(lambda sock: Stream(sock, Credentials.client(stranger), "localhost"), b"x"))

    context = ssl.create_default_context(cafile=identity.ca)
    bare = ask(lambda connection: context.wrap_socket(connection, server_hostname="localhost"), b"x")
    if require_peer:
        with pytest.raises(OSError):
            assert talk(serve, bare)[0]
    else:
        assert talk(serve, bare)[1].result() is False


def test_silence_and_an_early_end_are_told_apart():
    near, far = socket.socketpair()
    with Stream(near, None) as stream, far:
        stream.settimeout(0.05)
        with pytest.raises(TimeoutError):
            stream.recv(1)
        far.sendall(b"x")
        far.close()
        with pytest.raises(ConnectionResetError):
            stream.fill(memoryview(bytearray(2)))
        assert stream.recv(1) == b""


@pytest.fixture(params=["plain", "tls"])
def pair(request, identity):
    """A sender, a receiver and the receiver's channel, after their first byte."""
    is_secure = request.param == "tls"
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor(1) as thread:
        calling = socket.create_connection(listener.getsockname(), 60)
        sender = Stream(calling, Credentials.client(identity) if is_secure else None, "localhost")
        receiver = Stream(listener.accept()[0], Credentials.server(identity) if is_secure else None)
        receiver.settimeout(60)
        thread.submit(sender.sendall, b"x")
        assert receiver.recv(1) == b"x"
    with sender, receiver:
        yield sender, receiver, Channel(receiver)


def test_bodies_take_nothing_that_follows_them(pair):
    sender, _, channel = pair
    bodies = [os.urandom(size) for size in (5, 1 << 20, 0, 5, 40_961, (1 << 20) + 1, (4 << 20) + 12_345)]
    head = b"POST /one HTTP/1.1\r\nlayerfold-blobs: a\r\nCONTENT-LENGTH: %d\r\n\r\n" % sum(map(len, bodies))
    with ThreadPoolExecutor(1) as thread:
        thread.submit(sender.sendall, b"".join([head, *bodies, b"GET /next HTTP/1.0\r\n\r\n"]))
        first = channel.read_head(is_request=True)
        assert [channel.read(len(body)) for body in bodies] == bodies
        assert channel.read_head(is_request=True) == ("GET", "/next", 0, {}, 0, False)
    assert (first.method, first.path, first.headers["Layerfold-Blobs"]) == ("POST", "/one", "a")
    assert (first.body_bytes, first.keeps_alive) == (sum(map(len, bodies)), True)


@pytest.mark.parametrize("size_bytes", [1, 20_000, 3_000_001])
def test_a_hash_is_given_a_body_as_it_comes_and_nothing_else(pair, size_bytes):
    sender, _, receiver = pair
    body, view = os.urandom(size_bytes), memoryview(bytearray(size_bytes))
    with ThreadPoolExecutor(1) as thread, xxh3.Hashing() as hashing:
        thread.submit(lambda: [Channel(sender).send("POST / HTTP/1.1", {}, body) for _ in range(2)])
        receiver.read_head(is_request=True)
        receiver.fill(view[: size_bytes // 2], hashing)
        receiver.fill(view[size_bytes // 2 :], hashing)
        receiver.read_head(is_request=True)
        assert receiver.read(size_bytes) == view == body and hashing.hexdigest() == xxh3_128_hexdigest(body)


def test_a_head_may_arrive_a_byte_at_a_time():
    data = iter(b"HTTP/1.1 409 Conflict\r\nContent-Length: 0\r\n\r\n")
    channel = Channel(SimpleNamespace(recv=lambda _: bytes([next(data)])))
    assert channel.read_head(is_request=False).status == 409


@pytest.mark.parametrize(
    "head",
    [
        b"",
        b"SSH-2.0-OpenSSH",
        b"POST / HTTP/1.1\r\nContent-Length: -1",
        b"POST / HTTP/1.1\r\nContent-Length: 1\r\nContent-Length: 2",
        b"POST / HTTP/1.1\r\nTransfer-Encoding: chunked",
        b"GET /" + b"a" * MAX_HEAD_BYTES + b" HTTP/1.1",
    ],
    ids=range(6),
)
def test_a_head_that_is_not_plain_http_is_refused(head):
    channel = Channel(SimpleNamespace(recv=io.BytesIO(head + b"\r\n\r\n").read))
    with pytest.raises(NotHttp):
        channel.read_head(is_request=True)


def test_a_large_body_that_ends_early_is_an_error(pair):
    sender, _, channel = pair
    with ThreadPoolExecutor(1) as thread:
        receiving = thread.submit(channel.read, 4 << 20)
        sender.sendall(bytes(2 << 20))
        sender.shutdown(socket.SHUT_WR)
        with pytest.raises(ConnectionResetError):
            receiving.result(60)


def test_a_large_body_that_falls_silent_times_out(pair):
    sender, receiver, channel = pair
    sender.sendall(b"a start")
    receiver.settimeout(0.1)
    with pytest.raises(TimeoutError):
        channel.read(4 << 20)


def test_a_send_times_out_and_then_fails_with_its_peer(pair):
    sender, receiver, _ = pair
    more_than_buffers_hold = bytes(64 << 20)
    sender.settimeout(0.2)
    with pytest.raises(TimeoutError):
        sender.sendall(more_than_buffers_hold)
    receiver.close()
    sender.settimeout(60)
    with pytest.raises(ConnectionError):
        sender.sendall(more_than_buffers_hold)


@pytest.mark.skipif(not shutil.which("openssl"), reason="Python's TLS cannot ask for new keys")
def test_a_peer_may_ask_for_new_keys_in_the_middle_of_a_body(identity):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        command = [
            "openssl",
            "s_client",
            "-tls1_3",
            "-brief",
            "-connect",
            "{}:{}".format(*listener.getsockname()),
        ]
        with (
            subprocess.Popen(command, bufsize=0, stdin=PIPE, stdout=PIPE, stderr=PIPE) as peer,
            Stream(listener.accept()[0], Credentials.server(identity, require_peer=False)) as stream,
        ):
            stream.settimeout(60)
            for _ in range(2):  # OpenSSL answers the first request when it reads the second
                peer.stdin.write(b"x")
                assert stream.recv(1) == b"x"
                peer.stdin.write(b"K\n")
                assert b"KEYUPDATE\n" in peer.stderr
            peer.stdin.write(body := b"a" * 60_000)
            select.select([stream], [], [], 60)
            stream.fill(view := memoryview(bytearray(len(body))))
            stream.sendall(b"received\n")
            assert (view, peer.stdout.readline()) == (body, b"received\n")


def test_a_renewal_that_could_not_be_read_at_first_is_tried_again(identity, tmp_path, monkeypatch):
    monkeypatch.setattr(tls, "LOOK_EVERY_S", 0)
    load = mock.Mock(side_effect=["old", LayerfoldError("too many open files"), "new"])
    files = tls.Following(identity, load)
    os.replace(shutil.copy(identity.cert, tmp_path / "renewed"), identity.cert)
    assert [files.current() for _ in range(3)] == ["old", "new", "new"]


def lock_the_key(identity):
    key = serialization.load_pem_private_key(Path(identity.key).read_bytes(), None)
    form = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8
    Path(identity.key).write_bytes(key.private_bytes(*form, serialization.BestAvailableEncryption(b"x")))


def date_the_certificate(days):
    def spoil(identity):
        key = serialization.load_pem_private_key(Path(identity.key).read_bytes(), None)
        name, begins = x509.Name([]), datetime.now(UTC) + timedelta(days)
        draft = x509.CertificateBuilder(name, name, key.public_key(), 1, begins, begins + timedelta(1))
        Path(identity.cert).write_bytes(draft.sign(key, SHA256()).public_bytes(serialization.Encoding.PEM))

    return spoil


SPOILERS = {
    "passphrase": lock_the_key,
    "empty key": lambda identity: Path(identity.key).write_text(""),
    "no key": lambda identity: os.remove(identity.key),
    "half a certificate": lambda identity: os.truncate(identity.cert, 300),
    "expired": date_the_certificate(-2),
    "not yet valid": date_the_certificate(2),
}


@pytest.mark.parametrize("fault", SPOILERS)
def test_files_that_could_serve_nobody_leave_the_old_ones_in_use(identity, monkeypatch, caplog, fault):
    monkeypatch.setattr(tls, "LOOK_EVERY_S", 0)
    own, context = Credentials.server(identity), tls.client_context(identity)
    SPOILERS[fault](identity)
    call = ask(lambda connection: context.wrap_socket(connection, server_hostname="localhost"), b"x")
    assert [talk(echo(own, 1), call)[0] for _ in range(2)] == [b"x", b"x"]
    assert [record.message for record in caplog.records] == ["certificate_not_reloaded"] * 2


@pytest.mark.parametrize("load", [Credentials.server, tls.client_context])
def test_a_key_with_a_passphrase_is_named_and_none_is_asked_for(identity, load):
    lock_the_key(identity)
    with pytest.raises(LayerfoldError, match="has a passphrase"):
        load(identity)


def test_new_files_are_taken_up_once_they_are_sound(identity, tmp_path, monkeypatch):
    monkeypatch.setattr(tls, "LOOK_EVERY_S", 0)
    renewed = issue(tmp_path / "renewed")
    before, after = Credentials.client(identity), Credentials.client(renewed)
    serve = echo(Credentials.server(tls.Identity(identity.cert, identity.key)), 1)
    before.context_for = lambda _, fixed=before.context(): fixed  # noqa: B008

    def is_served(caller):
        return talk(serve, ask(lambda sock: Stream(sock, caller, "localhost"), b"x"))[0] == b"x"

    shutil.copy(renewed.cert, identity.cert)
    assert is_served(before)
    shutil.copy(renewed.key, identity.key)
    assert is_served(after)


def test_a_missing_file_is_named(tmp_path):
    with pytest.raises(LayerfoldError, match=r"none\.pem.*cannot be read"):
        Credentials.server(tls.Identity(str(tmp_path / "none.pem"), "key.pem"))


@pytest.mark.parametrize("spoil", SPOILERS.values(), ids=SPOILERS)
def test_the_end_that_is_reported_is_that_of_the_certificate_in_use(identity, monkeypatch, spoil):
    monkeypatch.setattr(tls, "LOOK_EVERY_S", 0)
    server, served_until, key = Credentials.server(identity), tls.expires_at(identity), Path(identity.key)
    sound_key, first = key.read_bytes(), server.context()
    date_the_certificate(-0.5)(identity)
    renewed = Path(identity.cert).read_bytes()
    spoil(identity)
    assert tls.expires_at(identity) == served_until and server.context() == first
    key.write_bytes(sound_key)
    Path(identity.cert).write_bytes(renewed)
    assert tls.expires_at(identity) < served_until and server.context() != first


def test_a_renewal_shows_at_once_though_one_user_has_only_just_looked(identity, monkeypatch):
    monkeypatch.setattr(tls, "LOOK_EVERY_S", 3600)
    server, served_until = Credentials.server(identity), tls.expires_at(identity)
    first = server.context()
    date_the_certificate(-0.5)(identity)
    assert tls.expires_at(identity) < served_until and server.context() != first
