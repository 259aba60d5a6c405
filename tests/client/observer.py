"""Records all that a server can observe of a phone's turn, but for times and for what is drawn at random."""

import json
import re
import struct
from collections import Counter
from contextlib import asynccontextmanager

from msgspec.structs import replace

from layerfold.masks.envelope import MAGIC
from layerfold.protocol import tickets
from tests.client.front_end import front_end

_OF_THIS_PHONE = re.compile(r"[\w.=-]{32,}")
"""A token, a ticket or a digest. Only its length is kept."""


def _length(text):
    """A ticket has the time of its invitation, which gains a digit as the round goes on."""
    if ticket := tickets.peek(text):
        text = tickets.issue(replace(ticket, invited_s=0.0), bytes(32))
    return len(text)


def _blurred(text):
    return _OF_THIS_PHONE.sub(lambda found: f"<{_length(found[0])}>", text)


def _in_the_clear(body):
    """A masked body's count of examples and its slots, or the header of any other but for its scores."""
    if body.startswith(MAGIC):
        examples, count = struct.unpack_from("<IH", body, 37)
        slots = struct.unpack_from(f"<{count}i", body, 45)
        return examples, slots
    header = json.loads(body[8 : 8 + int.from_bytes(body[:8], "little")])
    metadata = header.pop("__metadata__")
    return metadata.pop("examples"), {key: len(value) for key, value in metadata.items()}, header


@asynccontextmanager
async def observing(upstream):
    """Gives its URL, and a count of each request as a server sees it.

    A check-in that is told to come back is counted once, since the round's state decides how many there are.
    """
    seen = Counter()

    async def note(request, forward):
        body = await request.read()
        headers = {name: _blurred(value) for name, value in request.headers.items() if name != "Host"}
        if request.method == "PUT":
            told = _blurred(request.path_qs), len(body), _in_the_clear(body)
        else:
            told = request.path_qs, body.decode()
        key = repr((request.method, *told, sorted(headers.items())))
        seen[key] = 1 if request.path == "/v1/check-in" else seen[key] + 1
        answer = await forward()
        if b'"servers":' in answer.body and request.path == "/v1/check-in":  # The turn would go round us.
            answer.body = json.dumps(json.loads(answer.body) | {"servers": [url]}).encode()
            answer.headers.pop("Content-Length", None)
        return answer

    async with front_end(upstream, note) as url:
        yield url, seen


def uploads(seen):
    return sum(count for request, count in seen.items() if request.startswith("('PUT'"))
