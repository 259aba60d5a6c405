"""Ports that stay ours while a node is down."""

import random
import socket
from contextlib import ExitStack

from layerfold.errors import LayerfoldError

BLOCK = 4
"""A storage node listens on its port and, for etcd, on the next two."""

# Below the ports that Linux (32768 up) and macOS (49152 up) give to outgoing connections.
_RANGE = range(12_000, 32_000, BLOCK)
# Every other thousand stays free: an aggregator set up by `certs` also listens 1,000 above its port.
BLOCKS = [port for port in _RANGE if port // 1000 % 2 == 0]


class Ports:
    """Reserves blocks of TCP ports against other local clusters.

    The lock is a UDP socket with the block's number. It does not hinder the TCP listeners, and the
    kernel drops it when we die.
    """

    def __init__(self) -> None:
        self._locks = ExitStack()

    def reserve(self, port: int | None = None) -> int:
        """Take the block at `port`, or any free one."""
        for candidate in [port] if port else random.SystemRandom().sample(BLOCKS, 200):
            lock = socket.socket(type=socket.SOCK_DGRAM)
            try:
                lock.bind(("127.0.0.1", candidate))
                for offset in range(BLOCK):
                    socket.create_server(("127.0.0.1", candidate + offset)).close()
            except OSError:
                lock.close()
                continue
            self._locks.enter_context(lock)
            return candidate
        if port:
            raise LayerfoldError(f"this cluster's ports {port} to {port + BLOCK - 1} are in use")
        raise LayerfoldError(f"found no free ports from {_RANGE.start} to {_RANGE.stop}")

    def release(self) -> None:
        self._locks.close()
