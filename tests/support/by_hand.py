"""A TLS 1.3 caller that writes its records by hand, and so can send what no library would."""

import hmac
import socket
import ssl
import tempfile
from pathlib import Path

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

HANDSHAKE, DATA = 22, 23


class ByHand:
    """Python's TLS shakes hands, and reads the answers."""

    def __init__(self, address):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        self.socket = socket.create_connection(address, 60)
        self._inward, outward = ssl.MemoryBIO(), ssl.MemoryBIO()
        with tempfile.NamedTemporaryFile() as keys:
            context.keylog_filename = keys.name
            self._tls = context.wrap_bio(self._inward, outward)
            while not self._tls.version():
                try:
                    self._tls.do_handshake()
                except ssl.SSLWantReadError:
                    self.socket.sendall(outward.read())
                    self._inward.write(self.socket.recv(1 << 16))
            self.socket.sendall(outward.read())
            secrets = dict(line.split()[::2] for line in Path(keys.name).read_text().splitlines()[1:])
        assert self._tls.cipher()[0] == "TLS_AES_256_GCM_SHA384"
        self._use(bytes.fromhex(secrets["CLIENT_TRAFFIC_SECRET_0"]))

    def _derive(self, label, size):
        info = bytes([0, size, 6 + len(label)]) + b"tls13 " + label + b"\0\1"
        return hmac.digest(self._secret, info, "sha384")[:size]

    def _use(self, secret):
        self._secret, self._number = secret, 0
        self._key, self._iv = AESGCM(self._derive(b"key", 32)), int.from_bytes(self._derive(b"iv", 12))

    def record(self, data, kind=DATA, padding_bytes=0):
        inner = data + bytes([kind]) + bytes(padding_bytes)
        head, nonce = b"\x17\3\3" + (len(inner) + 16).to_bytes(2), (self._iv ^ self._number).to_bytes(12)
        self._number += 1
        return head + self._key.encrypt(nonce, inner, head)

    def key_update(self, asks_back=False):
        record = self.record(bytes([24, 0, 0, 1, asks_back]), HANDSHAKE)
        self._use(self._derive(b"traffic upd", 48))
        return record

    def read(self):
        """Some plain bytes, or none at the connection's end."""
        while True:
            try:
                return self._tls.read(1 << 16)
            except ssl.SSLWantReadError:
                if not (data := self.socket.recv(1 << 16)):
                    return b""
                self._inward.write(data)
