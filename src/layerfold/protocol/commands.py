"""What makes an operator's command act once, and only on the state that it was given in. No I/O.

The caller first asks for a *mark*, which is the ledger's revision at that moment. Its request names that mark
and an id, and lands only if no change has come since. So a copy that arrives late does nothing, and one that
is sent again is recognised by its id. See journal/one-mark-a-command.md.
"""

import re
from collections.abc import Collection, Sequence
from typing import Any, NamedTuple

from msgspec import Raw, Struct
from msgspec.structs import replace

from layerfold.protocol.reasons import Reason, Refusal

HEADER = "Layerfold-Command"
REMEMBERED = 32
PAUSE, PAUSE_OF_ALL = "pause", "pause of all"
"""Two of `Done.subjects`."""
_FORM = re.compile(r"([0-9A-Za-z_-]{1,64}) ([0-9]{1,18})")


class Marks(Struct, frozen=True):
    """Ask for these before anything that a command is decided on."""

    changes: int
    """For every command but one that records scores."""
    scores: int
    model: str = ""
    """The model's id. As `?model=`, it keeps the command from a later model of the same name."""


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
    """A command that was carried out. One that was refused has only its revisions."""

    follows: int
    """The revision of the change before it."""
    revision: int = 0
    """Its own, which is stored only with the next."""
    id: str = ""
    subjects: tuple[str, ...] = ()
    """What it was about."""
    request: str = ""
    """Equal for commands that ask the same."""
    answer: Raw = Raw(b"null")
    logged: dict[str, Any] = {}
    """The fields of its line in the log."""


class Stale(Refusal):
    """Nothing about the same thing has come up to `mark`. A mark that is asked for anew would not say so."""

    def __init__(self, mark: int) -> None:
        super().__init__(
            Reason.STALE, "a command about something else came first: send this with the new mark"
        )
        self.mark, self.problem = mark, replace(self.problem, mark=mark)


def overtaken(rival: str) -> Refusal:
    return Refusal(Reason.CONFLICT, f"{rival} came first, so this changed nothing: look again")


def dated(done: Sequence[Done], revision: int) -> list[Done]:
    """A stored list, given the revision of its key."""
    return [*done[:-1], *(replace(last, revision=revision) for last in done[-1:])]


def require_no_rival(mark: int, subjects: Collection[str], request: str, done: Sequence[Done]) -> None:
    """For a command whose id is not in `done`."""
    since = [one for one in done if one.revision > mark or one.follows >= mark]
    if len(since) >= REMEMBERED and since[0].follows > mark:
        raise Refusal(Reason.NO_LONGER_KNOWN, "too many commands came since to say whether this one was done")
    for one in since:
        if one.request != request and not set(one.subjects).isdisjoint(subjects):
            raise overtaken(f"{one.logged['method']} {one.logged['path']}")
