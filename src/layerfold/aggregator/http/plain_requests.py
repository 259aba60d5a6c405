"""Reads a request if it is one of a phone's usual few and is plain in every way, and writes its answer.

This is no parser of HTTP. It knows one narrow form, on which all parsers agree, and refuses nothing.
"""

import re
from collections.abc import Mapping
from http import HTTPStatus
from urllib.parse import parse_qsl

import msgspec

from layerfold.aggregator.http.answers import JSON_HEADERS, MAX_HEADERS, headers_of
from layerfold.protocol.reasons import Refusal

_UPLOADS = (b"PUT /v1/updates/", b"PATCH /v1/updates/")
_OPENINGS = b"POST /v1/check-in ", b"GET /v1/", *_UPLOADS
_HEAD = re.compile(rb"(\w+) ([\w./~-]+)(?:\?([\w.~=&%+-]*))? HTTP/1\.1\r\n((?:[\w-]+:[ -~]*\r\n)+)\r\n")
_FROM_A_PROXY = re.compile(
    rb"(GET|HEAD) (/v1/sealed/[\w./~-]+)(?:\?\S*)? HTTP/1\.[01]\r\n((?:[^\r\n]+\r\n)*)\r\n"
)
_MOST_BYTES = 8000
"""Less than aiohttp allows one line. An upload's body does not count."""
_ODD_HEADERS = frozenset([b"transfer-encoding", b"upgrade", b"proxy-connection"])
_KEEPS_ALIVE = {b"keep-alive": True, b"close": False}
_STATUS_LINES = {one.value: f"HTTP/1.1 {one.value} {one.phrase}\r\n".encode() for one in HTTPStatus}


class Unusual(Exception):
    """The request is for aiohttp to judge."""


class Call(msgspec.Struct, gc=False):
    """A phone's request, whoever read it."""

    method: str
    path: str
    query: Mapping[str, str]
    headers: dict[bytes, bytes]
    """By their names in lower case."""
    token: str
    body: bytes
    """Of an upload, only what came with its head."""
    keeps_alive: bool


def parse(data: bytes) -> Call | None:
    """None if more of it is to come."""
    is_upload = data.startswith(_UPLOADS)
    if not (is_upload or (len(data) <= _MOST_BYTES and data.startswith(_OPENINGS))):
        raise Unusual
    if not (head := _HEAD.match(data, 0, _MOST_BYTES)):
        if len(data) >= _MOST_BYTES or b"\n\r\n" in data or b"\n\n" in data:
            raise Unusual
        return None
    (method, path, query, fields), body, headers = head.groups(), data[head.end() :], {}
    for line in (lines := fields.splitlines()):
        name, _, value = line.partition(b":")
        headers[name.lower()] = value.strip()
    length, expected = headers.get(b"content-length", b"0"), headers.get(b"expect")
    keeps_alive = _KEEPS_ALIVE.get(headers.get(b"connection", b"keep-alive").lower())
    if not (
        len(lines) == len(headers) <= MAX_HEADERS // 2
        and b"host" in headers
        and _ODD_HEADERS.isdisjoint(headers)
        and keeps_alive is not None
        and (expected is None or (is_upload and expected == b"100-continue"))
        and length.isdigit()
        and len(length) < 19
        and len(body) <= int(length)
    ):
        raise Unusual
    if not is_upload and len(body) < int(length):
        return None
    token = headers.get(b"authorization", b"").partition(b" ")[2].strip().decode()
    asked = dict(reversed(parse_qsl(query.decode(), keep_blank_values=True))) if query else {}
    return Call(method.decode(), path.decode(), asked, headers, token, body, keeps_alive and not is_upload)


def parse_sealed(data: bytes) -> Call | None:
    """For the plain port, which has no other parser. Nothing may follow, so it need not agree with one."""
    if not (head := _FROM_A_PROXY.match(data)):
        return None
    fields = (line.partition(b":") for line in reversed(head[3].splitlines()))
    headers = {name.lower(): value.strip() for name, _, value in fields}
    return Call(head[1].decode(), head[2].decode(), {}, headers, "", b"", False)


def lines_of(headers: Mapping[str, str]) -> bytes:
    return "".join([f"{name}: {value}\r\n" for name, value in headers.items()]).encode()


_JSON = lines_of(JSON_HEADERS)


def head(status: int, lines: bytes, size_bytes: int, keeps_alive: bool) -> bytes:
    length = b"" if status == 304 else b"Content-Length: %d\r\n" % size_bytes
    closing = b"" if keeps_alive else b"Connection: close\r\n"
    return b"%b%b%b%b\r\n" % (_STATUS_LINES[status], lines, closing, length)


def message(content: object, lines: bytes, keeps_alive: bool, status: int = 200) -> bytes:
    body = msgspec.json.encode(content)
    return head(status, _JSON + lines, len(body), keeps_alive) + body


def refusal(why: Refusal, lines: bytes, keeps_alive: bool) -> bytes:
    return message(why.problem, lines_of(headers_of(why)) + lines, keeps_alive, why.reason.status)
