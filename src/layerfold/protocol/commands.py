"""What makes an operator's command act once, and only on the state that it was given in. No I/O.

The caller first asks for the *mark*, which every change moves. Its request names that mark and an id, and
lands only while the mark stands. So a copy that arrives late does nothing, and one that is sent again is
recognised by its id.
"""

import re
from collections.abc import Collection, Sequence
from typing import Any, NamedTuple

from msgspec import Raw, Struct

from layerfold.protocol.reasons import Reason, Refusal

HEADER = "Layerfold-Command"
REMEMBERED = 32
_FORM = re.compile(r"([0-9A-Za-z_-]{1,64}) ([0-9]{1,18})")


class Marks(Struct, frozen=True):
    """Scores have their own, so that a scorer cannot keep an operator's command from landing."""

    changes: int
    """For every command but one that records scores."""
    scores: int


class Command(NamedTuple):
    id: str
    follows: int

    def __str__(self) -> str:
        return f"{self.id} {self.follows}"


def parse(header: str | None) -> Command:
    if header is None:
        raise Refusal(
            Reason.BAD_REQUEST,
            f"not changed: a request with no {HEADER} header could act late. Upgrade layerfold on this "
            f"machine, or send `{HEADER}: ID MARK` with a random ID and a mark from GET /v1/admin/marks",
        )
    if found := _FORM.fullmatch(header):
        return Command(found[1], int(found[2]))
    raise Refusal(Reason.BAD_REQUEST, f"{HEADER} is an id and a mark, not {header!r:.100}")


class Done(Struct, frozen=True, kw_only=True):
    """A command that moved the mark. One that was refused has only `follows`."""

    follows: int
    id: str = ""
    subjects: tuple[str, ...] = ()
    """What it was about."""
    request: str = ""
    """A hash of what it asked."""
    answer: Raw = Raw(b"null")
    logged: dict[str, Any] = {}
    """The fields of its line in the log."""


def overtaken(command: Command, subjects: Collection[str], request: str, done: Sequence[Done]) -> Refusal:
    """For a command whose mark has moved, and whose id is not in `done`. It can never land now."""
    since = [one for one in done if one.follows >= command.follows]
    if len(since) >= REMEMBERED and since[0].follows > command.follows:
        return Refusal(
            Reason.NO_LONGER_KNOWN, "too many commands came since to say whether this one was done"
        )
    for one in since:
        if one.request != request and not set(one.subjects).isdisjoint(subjects):
            rival = f"{one.logged['method']} {one.logged['path']}"
            return Refusal(Reason.CONFLICT, f"{rival} came first, so this changed nothing: look again")
    return Refusal(Reason.STALE, "a command about something else came first: send this with the new mark")
