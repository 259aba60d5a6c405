"""A body that is sent in pieces, and notes how far its last byte has got."""

import asyncio
import fcntl
import termios

import aiohttp

LOOK_EVERY_S = 0.03


class PacedBody(aiohttp.Payload):
    """`pauses` maps a number of bytes sent to what is awaited there.

    `times` gets `at` when the last byte is written, `left_at` once the kernel has it,
    and `acknowledged_at` once the server's machine has.
    """

    def __init__(self, data, pauses, now):
        super().__init__(data)
        self.data, self.pauses, self.now, self.times = data, pauses, now, {}

    def decode(self, *_, **__):
        raise TypeError("a body is not text")

    async def write(self, writer):
        sent, outer = 0, writer.transport
        # asyncio counts no bytes that it has encrypted and not yet sent.
        inner = outer._ssl_protocol._transport if outer.get_extra_info("ssl_object") else outer
        for place, pause in sorted(self.pauses.items()):
            await writer.write(self.data[sent:place])
            await pause()
            sent = place
        await writer.write(self.data[sent:])
        self.times["at"] = self.now()
        self.follow(outer, inner)

    def follow(self, outer, inner):
        if outer.is_closing() or inner.is_closing():
            return
        if not outer.get_write_buffer_size() and not inner.get_write_buffer_size():
            self.times.setdefault("left_at", self.now())
            if not any(fcntl.ioctl(inner.get_extra_info("socket"), termios.TIOCOUTQ, bytes(4))):
                self.times["acknowledged_at"] = self.now()
                return
        asyncio.get_running_loop().call_later(LOOK_EVERY_S, self.follow, outer, inner)
