"""Reads a request with httptools, if it is one of a phone's usual few and is plain in every way."""

from typing import NamedTuple

import httptools

from layerfold.aggregator.http.answers import MAX_HEADERS

_UPLOADS = (b"PUT /v1/updates/", b"PATCH /v1/updates/")
_OPENINGS = (
    b"POST /v1/check-in ",
    b"GET /v1/files/",
    b"GET /v1/updates/",
    b"GET /v1/versions/latest",
    b"GET /v1/release ",
    *_UPLOADS,
)
_MOST_BYTES = 8000
"""Less than aiohttp allows one line. An upload's body does not count."""


class Unusual(Exception):
    """The request is for aiohttp to judge."""


class PlainRequest(NamedTuple):
    method: bytes
    target: bytes
    headers: dict[bytes, bytes]
    """By their names in lower case."""
    token: str
    body: bytes
    """Of an upload, only what came with its head."""
    keeps_alive: bool


class _Heard:
    """What httptools calls. Where it can be, that is a built-in method, which costs far less."""

    def __init__(self) -> None:
        self.targets, self.pieces, self.headers = list[bytes](), list[bytes](), dict[bytes, bytes]()
        self.on_url, self.on_body = self.targets.append, self.pieces.append
        self.on_header = self.headers.__setitem__
        self.begun, self.has_head, self.has_ended, self.keeps_alive = 0, False, False, False
        self.parser = httptools.HttpRequestParser(self)

    def on_message_begin(self) -> None:
        self.begun += 1

    def on_headers_complete(self) -> None:
        self.has_head, self.keeps_alive = True, self.parser.should_keep_alive()

    def on_message_complete(self) -> None:
        self.has_ended = True


def parse(data: bytes) -> PlainRequest | None:
    """None if more of it is to come."""
    is_upload = data.startswith(_UPLOADS)
    if not (is_upload or (len(data) <= _MOST_BYTES and data.startswith(_OPENINGS))):
        raise Unusual
    parser = (heard := _Heard()).parser
    try:
        parser.feed_data(data)
    except (httptools.HttpParserError, httptools.HttpParserUpgrade):
        raise Unusual from None
    finally:
        del heard.parser  # It refers back, and nothing here should wait for the collector.
    names, body = {name.lower(): value for name, value in heard.headers.items()}, b"".join(heard.pieces)
    head_bytes, expected = len(data) - len(body), names.get(b"expect")
    if heard.begun > 1 or head_bytes > _MOST_BYTES or b"transfer-encoding" in names:
        raise Unusual
    if expected is not None and not (is_upload and expected == b"100-continue"):
        raise Unusual
    if not (heard.has_head if is_upload else heard.has_ended):
        return None
    authorization = names.get(b"authorization", b"")
    is_plain = b"host" in names and authorization.isascii() and parser.get_http_version() == "1.1"
    # One line for each name, so that no header came twice.
    if not is_plain or data.count(b"\r\n", 0, head_bytes) != len(names) + 2 or len(names) > MAX_HEADERS // 2:
        raise Unusual
    token = authorization.decode().partition(" ")[2].strip()
    return PlainRequest(parser.get_method(), heard.targets[0], names, token, body, heard.keeps_alive)
