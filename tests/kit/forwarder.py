"""A relay on loopback in front of a storage node."""

import asyncio
import contextlib

from layerfold.storage.settings import address


class Forwarder:
    def __init__(self, to_url):
        self._to, self._writers, self._forgotten = address(to_url), [], set()

    @contextlib.asynccontextmanager
    async def at(self, url):
        server = await asyncio.start_server(self._join, *address(url))
        try:
            yield self
        finally:
            server.close()
            for writer in self._writers:
                writer.close()

    def forget(self):
        """Drop in silence all that comes on the connections that are open."""
        self._forgotten.update(self._writers)

    async def _join(self, reader, writer):
        far_reader, far_writer = await asyncio.open_connection(*self._to)
        self._writers += [writer, far_writer]
        await asyncio.gather(self._pipe(reader, far_writer), self._pipe(far_reader, writer))

    async def _pipe(self, reader, writer):
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 16):
                if writer not in self._forgotten:
                    writer.write(data)
        writer.close()
