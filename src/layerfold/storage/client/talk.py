"""What is said on one connection, with no I/O: HTTP/1.1, or gRPC's unary call over HTTP/2."""

import functools
import struct
from collections.abc import Mapping
from typing import NamedTuple

import httptools

from layerfold.support.heard import NotHttp

NO_MESSAGE = 502
"""The status of a gRPC call that was refused."""


class Request(NamedTuple):
    host: str
    path: str
    headers: Mapping[str, str]
    body: bytes | None
    """None for a GET."""


class Answer(NamedTuple):
    status: int
    body: bytes


class Talk:
    """One exchange at a time."""

    protocol = b""
    """What TLS must agree on, if anything."""

    def __init__(self) -> None:
        self.to_send = bytearray()
        """The connection takes from its start."""
        self.answer: Answer | None = None
        self.keeps_alive = True

    def ask(self, request: Request) -> None:
        raise NotImplementedError

    def hear(self, data: memoryview) -> None:
        """May raise `NotHttp`."""
        raise NotImplementedError

    def close(self) -> None:
        pass


class Http(Talk):
    def __init__(self) -> None:
        super().__init__()
        self._status, self._is_asking, self._pieces = 0, False, list[bytes]()
        self.on_body = self._pieces.append
        self._parser = httptools.HttpResponseParser(self)

    def ask(self, request: Request) -> None:
        host, path, headers, body = request
        lines = "".join([f"{name}: {value}\r\n" for name, value in headers.items()])
        method, length = ("GET", "") if body is None else ("POST", f"Content-Length: {len(body)}\r\n")
        self.to_send += f"{method} {path} HTTP/1.1\r\nHost: {host}\r\n{lines}{length}\r\n".encode()
        self.to_send += body or b""
        self._is_asking = True

    def hear(self, data: memoryview) -> None:
        try:
            self._parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
            raise NotHttp(f"its answer is not plain HTTP: {error.__context__ or error}") from None

    def close(self) -> None:
        del self._parser  # It refers back, and nothing here should wait for the collector.

    def on_message_begin(self) -> None:
        if not self._is_asking:  # It must not pass for the next request's answer.
            raise NotHttp("nothing was asked")

    def on_headers_complete(self) -> None:
        self._status, self.keeps_alive = self._parser.get_status_code(), self._parser.should_keep_alive()

    def on_message_complete(self) -> None:
        self.answer, self._is_asking = Answer(self._status, b"".join(self._pieces)), False
        self._pieces.clear()


_DATA, _HEADERS, _RESET, _SETTINGS, _PING, _GO_AWAY, _WINDOW = 0, 1, 3, 4, 6, 7, 8
_END_STREAM, _ACK, _END_HEADERS, _PADDED = 1, 1, 4, 8
_ENABLE_PUSH, _INITIAL_WINDOW = 2, 4
_FIRST_WINDOW_BYTES, _LARGEST = 65_535, 2**31 - 1
_FRAME_BYTES = 16_384
_STREAMS = 2**30
_FRAME, _SETTING, _MESSAGE = struct.Struct(">IBI"), struct.Struct(">HI"), struct.Struct(">BI")
"""A frame's first word is its length and then its kind."""


class Grpc(Talk):
    """RFC 9113 for one stream at a time. The `h2` library would cost more than gRPC saves.

    It reads no header, so a refusal comes without its reason. See journal/grpc-to-etcd.md.
    """

    protocol = b"h2"

    def __init__(self) -> None:
        super().__init__()
        self._stream, self._is_asking = -1, False
        self._heard, self._message, self._unsent = bytearray(), bytearray(), memoryview(b"")
        self._room_bytes = self._stream_room_bytes = self._first_room_bytes = _FIRST_WINDOW_BYTES
        self._uncredited_bytes = _LARGEST - _FIRST_WINDOW_BYTES
        self.to_send += b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
        self._frame(
            _SETTINGS, 0, 0, _SETTING.pack(_ENABLE_PUSH, 0) + _SETTING.pack(_INITIAL_WINDOW, _LARGEST)
        )

    def ask(self, request: Request) -> None:
        host, path, headers, body = request
        assert body is not None
        if self._uncredited_bytes > _FRAME_BYTES:
            self._frame(_WINDOW, 0, 0, self._uncredited_bytes.to_bytes(4))
            self._uncredited_bytes = 0
        self._stream, self._stream_room_bytes, self._is_asking = (
            self._stream + 2,
            self._first_room_bytes,
            True,
        )
        self.keeps_alive = self._stream < _STREAMS
        self._frame(_HEADERS, _END_HEADERS, self._stream, _header_block(host, path, *headers.items()))
        self._unsent = memoryview(_MESSAGE.pack(0, len(body)) + body)
        self._send_what_fits()

    def hear(self, data: memoryview) -> None:
        self._heard += data
        while len(self._heard) >= _FRAME.size:
            word, flags, stream = _FRAME.unpack_from(self._heard)
            if word >> 8 > _FRAME_BYTES:
                raise NotHttp("its answer is not HTTP/2")
            if len(self._heard) < (end := _FRAME.size + (word >> 8)):
                break
            payload = self._heard[_FRAME.size : end]
            del self._heard[:end]
            if not stream:
                self._hear_of_connection(word & 255, flags, payload)
            elif stream == self._stream and self._is_asking:
                self._hear_of_stream(word & 255, flags, payload)
        self._send_what_fits()

    def _hear_of_connection(self, kind: int, flags: int, payload: bytearray) -> None:
        if kind == _WINDOW:
            self._room_bytes += int.from_bytes(payload)
        elif kind == _PING and not flags & _ACK:
            self._frame(_PING, _ACK, 0, payload)
        elif kind == _SETTINGS and not flags & _ACK and not len(payload) % _SETTING.size:
            first_bytes = dict(_SETTING.iter_unpack(payload)).get(_INITIAL_WINDOW, self._first_room_bytes)
            self._stream_room_bytes += first_bytes - self._first_room_bytes
            self._first_room_bytes = first_bytes
            self._frame(_SETTINGS, _ACK, 0, b"")
        elif kind == _GO_AWAY:
            self.keeps_alive = False

    def _hear_of_stream(self, kind: int, flags: int, payload: bytearray) -> None:
        if kind == _WINDOW:
            self._stream_room_bytes += int.from_bytes(payload)
        elif kind == _DATA:
            self._uncredited_bytes += len(payload)
            self._message += (
                payload[1 : len(payload) - payload[0]] if flags & _PADDED and payload else payload
            )
        if kind == _RESET or (kind in (_DATA, _HEADERS) and flags & _END_STREAM):
            body = bytes(memoryview(self._message)[_MESSAGE.size :])
            is_whole = kind == _HEADERS and self._message.startswith(_MESSAGE.pack(0, len(body)))
            self.answer = Answer(200, body) if is_whole else Answer(NO_MESSAGE, b"etcd refused the call")
            self.keeps_alive &= not self._unsent
            self._message, self._unsent, self._is_asking = bytearray(), memoryview(b""), False

    def _send_what_fits(self) -> None:
        while (count := min(len(self._unsent), self._room_bytes, self._stream_room_bytes, _FRAME_BYTES)) > 0:
            part, self._unsent = self._unsent[:count], self._unsent[count:]
            self._frame(_DATA, 0 if self._unsent else _END_STREAM, self._stream, part)
            self._room_bytes -= count
            self._stream_room_bytes -= count

    def _frame(self, kind: int, flags: int, stream: int, payload: bytes | bytearray | memoryview) -> None:
        self.to_send += _FRAME.pack(len(payload) << 8 | kind, flags, stream)
        self.to_send += payload


@functools.lru_cache(64)
def _header_block(host: str, path: str, *headers: tuple[str, str]) -> bytes:
    fields = {":method": "POST", ":scheme": "http", ":path": path, ":authority": host}
    fields |= {"content-type": "application/grpc", "te": "trailers", **dict(headers)}
    return b"".join(b"\0" + _literal(name.lower()) + _literal(value) for name, value in fields.items())


def _literal(text: str) -> bytes:
    """A string of RFC 7541, not compressed."""
    data, length = text.encode(), [min(len(text.encode()), 127)]
    if (rest := len(data) - 127) >= 0:
        length += [rest & 127 | 128, rest >> 7]
    return bytes(length) + data
