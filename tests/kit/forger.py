"""One end of a TLS 1.3 connection that seals and opens every record by hand. The other is a `Link`."""

import contextlib
import hmac
import socket

from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from OpenSSL import SSL

from layerfold.support.tls import Identity
from layerfold.support.wire import _wire, cipher, openssl
from layerfold.support.wire.credentials import Credentials

ALERT, HANDSHAKE, DATA = 21, 22, 23
SUITES = ["TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384"]


@contextlib.contextmanager
def keys_lasting(records):
    """For links that are made meanwhile. With 0 their records stay with OpenSSL."""
    _wire.take_records_over(records)
    try:
        yield
    finally:
        _wire.take_records_over(cipher.RECORDS_A_KEY)


class Key:
    def __init__(self, secret):
        self._secret, self.number = secret, 0
        self._cipher = AESGCM(self._derive(b"key", 16 if len(secret) == 32 else 32))
        self._iv = int.from_bytes(self._derive(b"iv", 12))

    def _derive(self, label, size):
        info = bytes([0, size, 6 + len(label)]) + b"tls13 " + label + b"\0\1"
        return hmac.digest(self._secret, info, f"sha{8 * len(self._secret)}")[:size]

    def next(self):
        return Key(self._derive(b"traffic upd", len(self._secret)))

    def _nonce(self):
        self.number += 1
        return (self._iv ^ (self.number - 1)).to_bytes(12)

    def seal(self, inner):
        head = b"\x17\3\3" + (len(inner) + 16).to_bytes(2)
        return head + self._cipher.encrypt(self._nonce(), inner, head)

    def open(self, record):
        return self._cipher.decrypt(self._nonce(), record[5:], record[:5])


class Forger:
    """pyOpenSSL shakes hands for it. Its `link` is the other end."""

    def __init__(self, identity, suite=SUITES[0], is_server=False):
        context, secrets = SSL.Context(SSL.TLS_METHOD), {}
        context.set_tls13_ciphersuites(suite.encode())
        context.set_keylog_callback(lambda _, line: secrets.update([line.decode().split()[::2]]))
        context.use_certificate_chain_file(identity.cert)
        context.use_privatekey_file(identity.key)
        own = (
            Credentials.client(identity)
            if is_server
            else Credentials.server(Identity(identity.cert, identity.key))
        )
        self.socket, self._far = socket.socketpair()
        self._far.setblocking(False)
        self.socket.setblocking(False)
        self.link = _wire.Link(self._far.fileno(), own.context(), not is_server)
        tls = SSL.Connection(context)
        if is_server:
            openssl.require_peer_name(self.link, "localhost")
            tls.set_accept_state()
        else:
            tls.set_connect_state()
        while True:
            self.link.receive([bytearray(1)], 1, 0)
            with contextlib.suppress(BlockingIOError):
                tls.bio_write(self.socket.recv(1 << 16))
            with contextlib.suppress(SSL.WantReadError):
                tls.do_handshake()
                break
            with contextlib.suppress(SSL.WantReadError):
                self.socket.sendall(tls.bio_read(1 << 16))
        last_flight = tls.bio_read(1 << 16)
        keys = [Key(bytes.fromhex(secrets[f"{side}_TRAFFIC_SECRET_0"])) for side in ("CLIENT", "SERVER")]
        self.key, self.links_key = reversed(keys) if is_server else keys
        self._unread = b""
        # A server's last flight is only tickets, which are dropped. A caller's goes with its first bytes.
        self._unsent = b"" if is_server else last_flight

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.socket.close()
        self._far.close()

    def record(self, data, kind=DATA, padding_bytes=0):
        return self.key.seal(data + bytes([kind]) + bytes(padding_bytes))

    def key_update(self, asks_back=False):
        record, self.key = self.record(bytes([24, 0, 0, 1, asks_back]), HANDSHAKE), self.key.next()
        return record

    def deliver(self, stream, piece_bytes=60_000, room_bytes=100_000):
        """Returns what the link makes of these bytes, if they come and are read in such pieces."""
        stream, self._unsent = self._unsent + stream, b""
        got, inbox = b"", bytearray(room_bytes)
        for at in range(0, len(stream), piece_bytes):
            if self.link.has_ended:
                break
            self.socket.sendall(stream[at : at + piece_bytes])
            while count := self.link.receive([inbox], room_bytes, 0):
                got += inbox[:count]
        return got

    def read(self):
        """The kind and the contents of each record that the link has sent, but for tickets."""
        with contextlib.suppress(BlockingIOError):
            while more := self.socket.recv(1 << 20):
                self._unread += more
        found = []
        while 5 <= (size := 5 + int.from_bytes(self._unread[3:5])) <= len(self._unread):
            inner, self._unread = self.links_key.open(self._unread[:size]), self._unread[size:]
            if inner[-1] == HANDSHAKE and inner[0] == 24:
                self.links_key = self.links_key.next()
            if (inner[-1], inner[0]) != (HANDSHAKE, 4):
                found.append((inner[-1], inner[:-1]))
        return found
