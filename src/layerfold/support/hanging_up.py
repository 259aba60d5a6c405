"""Ends connections that other threads, or native code, own. Their owners see a peer that has gone."""

import contextlib
import os
import socket
from collections.abc import Callable, Collection, Iterable


def _end_those(descriptors: Iterable[int], is_meant: Callable[[socket.socket], bool]) -> None:
    """It looks at copies, since an owner may close its own meanwhile, and the number be used again."""
    for descriptor in descriptors:
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            stack.callback(os.close, copy := os.dup(descriptor))
            stack.callback((found := socket.socket(fileno=copy)).detach)
            if is_meant(found):
                found.shutdown(socket.SHUT_RDWR)


class Opened:
    """Connections that need never be taken out: there is one entry for each descriptor's number."""

    def __init__(self) -> None:
        self._inodes: dict[int, int] = {}

    def add(self, descriptor: int) -> None:
        self._inodes[descriptor] = os.fstat(descriptor).st_ino

    def end(self) -> None:
        inodes = set(self._inodes.values())
        _end_those(self._inodes, lambda found: os.fstat(found.fileno()).st_ino in inodes)
        self._inodes.clear()


def end_accepted(listeners: Collection[socket.socket]) -> None:
    """Every connection that came in by these ports."""
    ports = {listener.getsockname()[1] for listener in listeners if listener.fileno() >= 0}

    def is_meant(found: socket.socket) -> bool:
        is_tcp = found.family in (socket.AF_INET, socket.AF_INET6) and found.type == socket.SOCK_STREAM
        return is_tcp and found.getsockname()[1] in ports and bool(found.getpeername())

    _end_those(map(int, os.listdir("/dev/fd")), is_meant)
