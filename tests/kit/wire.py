"""A certificate, and readers that stall, for the tests of the native threads."""

import asyncio
import contextlib
import socket

from layerfold.support.wire._wire import Link
from layerfold.support.wire.hearing import Hearing
from layerfold.support.wire.lanes import Job, Lane
from layerfold.trust.authority import Authority


def issue(folder):
    return Authority.open_or_create(folder).issue("node", ["localhost", "127.0.0.1"])


async def share_held_by_stalled_readers(reading_bytes):
    """Of the default budget, by a hundred that come one after another."""
    budget_bytes, file, loop = 144 << 20, bytes(64 << 20), asyncio.get_running_loop()
    lane = Lane(Hearing(), "downloads", 1, 0, gathering_bytes=budget_bytes)
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        contextlib.ExitStack() as sockets,
        contextlib.closing(lane),
    ):
        for _ in range(100):
            phone = sockets.enter_context(socket.socket())
            phone.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
            phone.connect(listener.getsockname())
            (own := sockets.enter_context(listener.accept()[0])).setblocking(False)
            lane.start(Link(own.fileno(), 0, True), Job.SEND, [file], 0, 3600, lambda _: None)
            await loop.run_in_executor(None, phone.recv, reading_bytes, socket.MSG_WAITALL)
        return lane.figures().gathering_bytes / budget_bytes
