"""Sends and receives megabytes on a socket that has a timeout, with few copies and few wakes."""

import contextlib
import io
import select
import socket
import ssl
import threading

from layerfold.storage._lend import lend

LARGE_BYTES = 1 << 20
"""Anything smaller goes the plain way."""
SLICE_BYTES = 8 << 20
_GATHER_MS = 500
"""On a slow link, take what has come by now."""
_TLS_HELD_BYTES = 32 << 10
"""More than OpenSSL can have taken from the socket and not yet handed over."""

_decrypting = threading.Lock()
"""Each 16 KiB record frees the GIL. Two threads at once spend more on passing it than on the cipher."""


def send(connection: socket.socket, data: memoryview) -> None:
    """Keep `data` alive and unchanged until the peer has answered: the kernel may read it that late."""
    if len(data) >= LARGE_BYTES and not isinstance(connection, ssl.SSLSocket):
        data = data[lend(connection.fileno(), data, int(1000 * (connection.gettimeout() or 0))) :]
    send_copy(connection, data)


def send_copy(connection: socket.socket, data: memoryview) -> None:
    """The timeout covers one whole `sendall`, so a large buffer goes in slices."""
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
