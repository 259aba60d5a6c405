"""Ports that stay ours while a node is down."""

import random
import socket
from contextlib import ExitStack, suppress

from layerfold.errors import LayerfoldError

BLOCK = 4
"""A storage node listens on its port and, for etcd, on the next two."""

# Below the ports that Linux (32768 up) and macOS (49152 up) give to outgoing connections.
_RANGE = range(12_000, 32_000, BLOCK)
# Every other thousand stays free: an aggregator set up by `certs` also listens 1,000 above its port.
BLOCKS = [port for port in _RANGE if port // 1000 % 2 == 0]
_HOST = "127.0.0.1"
_MARK_S = 1.0


class Ports:
    """Reserves blocks of TCP ports against other local clusters.

    The lock is a UDP socket with the block's number. It does not hinder the TCP listeners, and the
    kernel drops it when we die. A released block is drawn last for about a minute, so that a cluster which
    stops and starts again finds its own ports free.
    """

    def __init__(self) -> None:
        self._locks = ExitStack()

    def reserve(self, port: int | None = None) -> int:
        """Take the block at `port`, or any free one."""
        if port:
            if self._take(port, may_be_marked=True):
                return port
            raise LayerfoldError(f"this cluster's ports {port} to {port + BLOCK - 1} are in use")
        candidates = random.SystemRandom().sample(BLOCKS, len(BLOCKS))
        for may_be_marked in (False, True):
            for candidate in candidates:
                if self._take(candidate, may_be_marked):
                    return candidate
        raise LayerfoldError(f"found no free ports from {_RANGE.start} to {_RANGE.stop}")

    def release(self) -> None:
        self._locks.close()

    def _take(self, block: int, may_be_marked: bool) -> bool:
        lock = socket.socket(type=socket.SOCK_DGRAM)
        try:
            lock.bind((_HOST, block))
            for port in range(block, block + BLOCK):
                with socket.socket() as probe:
                    probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, may_be_marked)
                    probe.bind((_HOST, port))
        except OSError:
            lock.close()
            return False
        self._locks.enter_context(lock)
        self._locks.callback(_mark_as_lately_used, block)
        return True


def _mark_as_lately_used(port: int) -> None:
    """Leave a connection in TIME_WAIT on the port. A server can still bind, but a strict probe cannot."""
    with (
        suppress(OSError),
        socket.create_server((_HOST, port)) as listener,
        socket.create_connection((_HOST, port), _MARK_S),
    ):
        listener.settimeout(_MARK_S)
        listener.accept()[0].close()
