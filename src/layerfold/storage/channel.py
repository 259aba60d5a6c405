"""HTTP messages on a blocking connection to or from a storage node. httptools parses their heads.

The standard library's classes were a third of a request's Python, which runs from cold caches.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from layerfold.protocol.names import Bytes
from layerfold.support.heard import Heard, NotHttp
from layerfold.support.wire.stream import Stream
from layerfold.support.xxh3 import Hashing

MAX_HEAD_BYTES = 128 << 10
_READ_BYTES = 16 << 10
_END_OF_HEAD = b"\r\n\r\n"


class Head(NamedTuple):
    method: str
    path: str
    status: int
    headers: dict[str, str]
    """By their names in title case."""
    body_bytes: int
    keeps_alive: bool


def _parse(data: bytes, is_request: bool) -> Head:
    heard = Heard(data, is_request)  # An offer to upgrade may be ignored.
    headers = {name.decode().title(): value.decode("latin-1") for name, value in heard.headers.items()}
    if not heard.has_head or "Transfer-Encoding" in headers:
        raise NotHttp("a message needs a head, and a body needs a Content-Length")
    path, body_bytes = b"".join(heard.target_pieces).decode("latin-1"), int(headers.get("Content-Length", 0))
    return Head(heard.method.decode(), path, heard.status, headers, body_bytes, heard.keeps_alive)


class Channel:
    def __init__(self, stream: Stream) -> None:
        self.stream = stream
        self.body_bytes = 0
        """Moved either way, so far."""
        self._early = b""
        """What came with the last head, and follows it."""

    def send(self, first_line: str, headers: Mapping[str, object], *body: Bytes) -> None:
        head = "".join([first_line, *(f"\r\n{name}: {value}" for name, value in headers.items())]).encode()
        self.body_bytes += (size_bytes := sum(map(len, body)))
        if size_bytes <= _READ_BYTES:  # so that a short message is one packet
            self.stream.sendall(b"".join([head, _END_OF_HEAD, *body]))
        else:
            self.stream.send_each([head + _END_OF_HEAD, *body])

    def send_body(self, body: Sequence[memoryview]) -> None:
        """After its head."""
        self.body_bytes += sum(map(len, body))
        self.stream.send_each(body)

    def read_head(self, is_request: bool) -> Head:
        data, searched = bytearray(self._early), 0
        while (end := data.find(_END_OF_HEAD, searched, MAX_HEAD_BYTES)) < 0:
            if len(data) >= MAX_HEAD_BYTES:
                raise NotHttp(f"a head may have {MAX_HEAD_BYTES} bytes")
            searched = max(0, len(data) - len(_END_OF_HEAD))
            if not (more := self.stream.recv(_READ_BYTES)):
                raise ConnectionResetError("the connection ended")
            data += more
        end += len(_END_OF_HEAD)
        self._early = bytes(data[end:])
        return _parse(bytes(data[:end]), is_request)

    def fill(self, view: memoryview, hashing: Hashing | None = None) -> None:
        self.body_bytes += len(view)
        count = min(len(view), len(self._early))
        view[:count], self._early = self._early[:count], self._early[count:]
        if hashing and count:
            hashing.update(bytes(view[:count]))
        if count < len(view):
            self.stream.fill(view[count:], hashing)

    def read(self, size_bytes: int) -> bytearray:
        self.fill(memoryview(data := bytearray(size_bytes)))
        return data
