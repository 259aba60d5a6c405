"""A simulated phone's connection, plain or TLS, at a fraction of the cost of Python's own TLS."""

import asyncio
import socket
import ssl
from pathlib import Path
from typing import Self
from urllib.parse import urlsplit

from cryptography.hazmat.primitives.asymmetric import ec
from OpenSSL import SSL, crypto

from layerfold.client.servers import Trust
from layerfold.support.wire import openssl
from layerfold.support.wire._wire import Link


class Line:
    """The first send shakes hands, and nothing may be received until it has."""

    def __init__(self, connected: socket.socket, link: Link) -> None:
        self.socket, self._link, self._loop = connected, link, asyncio.get_running_loop()
        self.is_shaking_hands = bool(link.tls)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.socket.close()

    @property
    def has_ended(self) -> bool:
        return self._link.has_ended

    def send_some(self, data: memoryview) -> memoryview:
        """Return the rest. It waits for the peer's bytes while `is_shaking_hands`, and otherwise for room."""
        count = self._link.send([data], 0)
        if count < len(data) and self._link.error:
            raise openssl.failure(self._link)
        self.is_shaking_hands &= not count
        return data[count:]

    def receive_some(self, into: memoryview) -> int:
        count = self._link.receive([into], len(into), 0)
        if not count and self._link.error:
            raise openssl.failure(self._link)
        return count

    async def send(self, data: bytes | bytearray | memoryview) -> None:
        left = memoryview(data)
        while left := self.send_some(left):
            await self._ready(to_read=self.is_shaking_hands)

    async def receive(self, into: memoryview) -> int:
        """What has arrived, or 0 at the end. Callers may share `into` if they use it before they wait."""
        while not ((count := self.receive_some(into)) or self.has_ended):
            await self._ready(to_read=True)
        return count

    async def _ready(self, to_read: bool) -> None:
        loop, ready, descriptor = self._loop, asyncio.Event(), self._link.fd
        (loop.add_reader if to_read else loop.add_writer)(descriptor, ready.set)
        try:
            await ready.wait()
        finally:
            (loop.remove_reader if to_read else loop.remove_writer)(descriptor)


class Dialler:
    """Checks certificates, never resumes a session, and picks the ciphers and key exchange that phones do."""

    def __init__(self, trust: Trust) -> None:
        self.connections = 0
        self._context = context = SSL.Context(SSL.TLS_CLIENT_METHOD)
        context.set_verify(SSL.VERIFY_PEER)
        context.set_options(SSL.OP_IGNORE_UNEXPECTED_EOF)
        context.set_mode(SSL.MODE_RELEASE_BUFFERS)
        context.set_tls13_ciphersuites(b"TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384")
        context.set_tmp_ecdh(ec.SECP256R1())
        if isinstance(trust, Path | str):
            context.load_verify_locations(str(trust))
        elif trust is None:
            paths = ssl.get_default_verify_paths()
            if paths.cafile or paths.capath:
                context.load_verify_locations(paths.cafile, paths.capath)
        elif store := context.get_cert_store():
            for authority in trust.get_ca_certs(binary_form=True):
                store.add_cert(crypto.load_certificate(crypto.FILETYPE_ASN1, authority))

    async def dial(self, url: str) -> Line:
        address = urlsplit(url)
        host, is_secure = address.hostname or "", address.scheme == "https"
        connection = socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET)
        try:
            connection.setblocking(False)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            port = address.port or (443 if is_secure else 80)
            await asyncio.get_running_loop().sock_connect(connection, (host, port))
            link = Link(connection.fileno(), openssl.address_of(self._context) if is_secure else 0, False)
            if is_secure:
                openssl.require_peer_name(link, host)
        except BaseException:
            connection.close()
            raise
        self.connections += 1
        return Line(connection, link)
