"""Reads a request with httptools, if it is one of a phone's usual few and is plain in every way."""

from collections.abc import Mapping
from typing import NamedTuple
from urllib.parse import parse_qsl

from layerfold.aggregator.http.answers import MAX_HEADERS
from layerfold.support.heard import Heard, NotHttp

_UPLOADS = (b"PUT /v1/updates/", b"PATCH /v1/updates/")
_OPENINGS = b"POST /v1/check-in ", b"GET /v1/", *_UPLOADS
_MOST_BYTES = 8000
"""Less than aiohttp allows one line. An upload's body does not count."""


class Unusual(Exception):
    """The request is for aiohttp to judge."""


class Call(NamedTuple):
    """A phone's request, whichever parser read it."""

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
    try:
        heard = Heard(data, is_request=True)
    except NotHttp:
        raise Unusual from None
    if heard.offers_upgrade or heard.messages_begun > 1:
        raise Unusual
    names = {name.lower(): value.rstrip(b" \t") for name, value in heard.headers.items()}
    body = b"".join(heard.body_pieces)
    head_bytes, expected = len(data) - len(body), names.get(b"expect")
    if head_bytes > _MOST_BYTES or b"transfer-encoding" in names:
        raise Unusual
    if expected is not None and not (is_upload and expected == b"100-continue"):
        raise Unusual
    if not (heard.has_head if is_upload else heard.has_ended):
        return None
    authorization = names.get(b"authorization", b"")
    is_plain = b"host" in names and authorization.isascii() and heard.version == "1.1"
    # One line for each name, so that no header came twice.
    if not is_plain or data.count(b"\r\n", 0, head_bytes) != len(names) + 2 or len(names) > MAX_HEADERS // 2:
        raise Unusual
    token = authorization.decode().partition(" ")[2].strip()
    path, _, query = heard.target_pieces[0].decode("latin-1").partition("?")
    if "%" in path or "#" in query:
        raise Unusual
    asked = dict(reversed(parse_qsl(query, keep_blank_values=True))) if query else {}
    return Call(heard.method.decode(), path, asked, names, token, body, heard.keeps_alive)
