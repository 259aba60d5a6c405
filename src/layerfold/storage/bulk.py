"""Sends and receives megabytes on a socket that has a timeout, with few copies, packets and wakes."""

import contextlib
import io
import select
import socket
import ssl
import sys
import threading
from collections.abc import Iterator

from layerfold.storage._lend import lend

LARGE_BYTES = 1 << 20
"""Anything smaller goes the plain way."""
SLICE_BYTES = 8 << 20
_GATHER_MS = 500
"""On a slow link, take what has come by now."""
_TLS_HELD_BYTES = 32 << 10
"""More than OpenSSL can have taken from the socket and not yet handed over."""
_IS_LINUX = sys.platform == "linux"

_decrypting = threading.Lock()
"""Each 16 KiB record frees the GIL. Two threads at once spend more on passing it than on the cipher."""


def send(connection: socket.socket, data: memoryview) -> None:
    """The kernel may read `data` until the peer has answered, and sends whatever is there by then."""
    if len(data) >= LARGE_BYTES and not isinstance(connection, ssl.SSLSocket):
        data = data[lend(connection.fileno(), data, int(1000 * (connection.gettimeout() or 0))) :]
    send_copy(connection, data)


def send_copy(connection: socket.socket, data: memoryview) -> None:
    with _full_packets(connection):
        # The timeout covers one whole `sendall`.
        for offset in range(0, len(data), SLICE_BYTES):
            connection.sendall(data[offset : offset + SLICE_BYTES])


def receive(connection: socket.socket, reader: io.BufferedReader, view: memoryview) -> None:
    """Fill `view`. `reader` is the connection's, and may hold the first bytes."""
    if len(view) >= LARGE_BYTES:
        view = view[reader.readinto(view[: len(reader.peek())]) :]
        encrypted = isinstance(connection, ssl.SSLSocket)
        held_bytes = _TLS_HELD_BYTES if encrypted else 0
        while len(view) > 2 * _TLS_HELD_BYTES:
            _gather(connection, min(len(view) - held_bytes, SLICE_BYTES))
            count = (encrypted and _decrypt(connection, view)) or connection.recv_into(view)
            if not count:
                break
            view = view[count:]
    if reader.readinto(view) < len(view):
        raise ConnectionResetError("the connection ended early")


@contextlib.contextmanager
def _full_packets(connection: socket.socket) -> Iterator[None]:
    """Otherwise each TLS record is a packet of its own."""
    if corked := _IS_LINUX and isinstance(connection, ssl.SSLSocket):
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
    yield
    if corked:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)


def _gather(connection: socket.socket, size_bytes: int) -> None:
    """Sleep until that much has come, rather than wake for every packet."""
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, size_bytes)
    poll = select.poll()
    poll.register(connection, select.POLLIN)
    poll.poll(_GATHER_MS)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1)


def _decrypt(connection: socket.socket, view: memoryview) -> int:
    """Only the records that are here, so that no silent peer holds the lock."""
    filled, timeout_s = 0, connection.gettimeout()
    connection.setblocking(False)
    try:
        with _decrypting, contextlib.suppress(ssl.SSLWantReadError, ssl.SSLWantWriteError):
            while filled < len(view) and (count := connection.recv_into(view[filled:])):
                filled += count
    finally:
        connection.settimeout(timeout_s)
    return filled
