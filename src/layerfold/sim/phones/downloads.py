"""Cold downloads that load the servers in full, and the load generator as little as may be."""

import asyncio
import itertools
import re
from collections.abc import Callable
from urllib.parse import urljoin, urlsplit

from layerfold.client.machine.fetching import Source
from layerfold.client.retry import Setback
from layerfold.client.servers import Servers, network_setbacks
from layerfold.protocol.messages import FileRef, Manifest, Precision, VersionRef
from layerfold.protocol.names import Bundle
from layerfold.sim.phones.line import Dialler, Line
from layerfold.sim.phones.links import PACED_PIECE_BYTES, Throttle

_SINK = memoryview(bytearray(PACED_PIECE_BYTES))
"""Small enough to stay in the processor's cache."""
_BYTES_A_TURN = 2 << 20


class _Absent(Setback):
    """As a bundle is that the server has no room for."""


class ColdDownload:
    """Fetches a version as a phone with no cache does, over one connection, and throws the bytes away."""

    def __init__(
        self,
        servers: Servers,
        dialler: Dialler,
        ref: VersionRef,
        manifest: Manifest,
        precision: Precision,
        throttle: Throttle | None,
        stop: asyncio.Event,
    ) -> None:
        self._servers, self._dialler, self._throttle, self._stop = servers, dialler, throttle, stop
        self._layers = manifest.layer_files(precision)
        self._bundle = FileRef(Bundle(ref.manifest, precision).name, sum(f.size_bytes for f in self._layers))
        self._left = [*([manifest.frozen] if manifest.frozen else []), self._bundle]
        self.size_bytes, self.received_bytes = sum(file.size_bytes for file in self._left), 0
        self.sealed_bytes = 0

    async def run(self, source: Source) -> None:
        async def attempt(url: str) -> None:
            await self._fetch_the_rest(lambda name: urljoin(url + "/", source.address(name)))

        if source.sealed:
            with source.sealed.trying(), network_setbacks():
                await self._fetch_the_rest(source.sealed.address)
            self.sealed_bytes = self.received_bytes
            if not source.sealed.has_failed:
                return
        await self._servers.persist(attempt, self._servers.timeouts.transfer_patience_s, source.named)

    async def _fetch_the_rest(self, address: Callable[[str], str]) -> None:
        self._give_up_on_a_begun_bundle()
        async with asyncio.timeout(self._silence_s()) as deadline:
            with await self._dialler.dial(address(self._bundle.name)) as line:
                while self._left and not self._stop.is_set():
                    file = self._left[-1]
                    try:
                        await self._fetch(line, address(file.name), file.size_bytes, deadline)
                    except _Absent:
                        self._left[-1:] = self._layers if file == self._bundle else [file]
                        raise
                    self._left.pop()

    def _silence_s(self) -> float:
        return self._servers.limit_s(self._servers.timeouts.idle_s)

    def _give_up_on_a_begun_bundle(self) -> None:
        if self._bundle in self._left and self.received_bytes:
            ends = itertools.accumulate(file.size_bytes for file in self._layers)
            self._left[-1:] = [
                f for f, end in zip(self._layers, ends, strict=True) if end > self.received_bytes
            ]

    async def _fetch(self, line: Line, url: str, size_bytes: int, deadline: asyncio.Timeout) -> None:
        loop, idle_s = asyncio.get_running_loop(), self._silence_s()
        count, unyielded_bytes = await _request(line, url, size_bytes), 0
        while True:
            size_bytes -= count
            self.received_bytes += count
            if self._throttle:
                deadline.reschedule(None)  # The phone's own slowness is no silence.
                await self._throttle.take(count)
            if (unyielded_bytes := unyielded_bytes + count) >= _BYTES_A_TURN:
                unyielded_bytes = await asyncio.sleep(0, 0)
            if (deadline.when() or 0) < loop.time() + 0.9 * idle_s:
                deadline.reschedule(loop.time() + idle_s)
            if not size_bytes or self._stop.is_set():
                return
            if not (count := await line.receive(_SINK[:size_bytes])):
                raise ConnectionResetError("the file was cut short")


async def _request(line: Line, url: str, size_bytes: int) -> int:
    """Return how many bytes of the file came with the response's head."""
    address, data = urlsplit(url), b""
    target = address.path + (f"?{address.query}" if address.query else "")
    await line.send(f"GET {target} HTTP/1.1\r\nHost: {address.netloc}\r\n\r\n".encode())
    while b"\r\n\r\n" not in data:
        count = await line.receive(_SINK[:4096])
        if not count or len(data) > 1 << 16:
            raise ConnectionResetError("no whole response")
        data += _SINK[:count]
    head, _, early = data.partition(b"\r\n\r\n")
    lines = head.lower().split(b"\r\n")
    if not lines[0].startswith(b"http/1.1 200") or b"content-length: %d" % size_bytes not in lines:
        wait = re.search(rb"retry-after: ([0-9]+)", head.lower())
        why = f"{address.path} came with {lines[0]!r} or the wrong length"
        kind = _Absent if lines[0].startswith(b"http/1.1 404") else Setback
        raise kind(why, retry_after_s=int(wait[1]) if wait else 0)
    return len(early)
