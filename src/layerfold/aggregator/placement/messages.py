"""What a server asks of another for a phone, and the answers."""

from typing import TypeVar

from msgspec import Raw, Struct, msgpack

from layerfold.protocol.messages import CheckIn
from layerfold.protocol.reasons import Problem
from layerfold.protocol.tokens import Caller

T = TypeVar("T")


class Admit(Struct, frozen=True, tag=True, array_like=True):
    """Gives an `Invitation` or a `ComeBack`."""

    scope: str
    token: str
    request: CheckIn
    caller: Caller | None
    """If the asker has found the token genuine."""


class Weigh(Struct, frozen=True, tag=True, array_like=True):
    """Gives the model's `Need` of a phone that offers several."""

    scope: str
    request: CheckIn
    caller: Caller


class LookUp(Struct, frozen=True, tag=True, array_like=True):
    """Gives a `Receipt`."""

    scope: str
    ticket: str
    digest: str


class HandOver(Struct, frozen=True, tag=True, array_like=True):
    """The round is closing. It is answered once the bodies that had reached the receiver are passed on.

    It gives a list of those that the receiver has `GivenUp`.
    """

    scope: str


class Rouse(Struct, frozen=True, tag=True, array_like=True):
    """The asker has had a request for a model that it only visits, so the members should not doze.

    With no `awake_s`, the asker is a member with a complaint, and a visitor is to read the model now.
    """

    scope: str
    awake_s: float


class Turn(Struct, frozen=True, tag=True, array_like=True):
    """A `closing.queue.Turn`. Gives whether that round has room to close."""

    scope: str
    round: int
    values: int
    is_closing: bool = False


Ask = Admit | Weigh | LookUp | HandOver | Rouse | Turn


class Reply(Struct, frozen=True, omit_defaults=True):
    value: Raw = Raw(msgpack.encode(None))
    problem: Problem | None = None
    headers: dict[str, str] = {}
    """Of the problem."""
    is_unfit: bool = False
    """The receiver cannot serve that model now, and has done nothing. Another may."""
    keeps_tunnel: bool = False
    """No byte of the body is left in it, so the tunnel may bring another `Upload`."""

    def as_a(self, kind: type[T]) -> T:
        return msgpack.decode(self.value, type=kind)


def giving(value: object) -> Reply:
    return Reply(Raw(msgpack.encode(value)))


class Upload(Struct, frozen=True):
    """The head of a phone's request. Its body follows in the tunnel."""

    scope: str
    method: str
    ticket: str
    digest: str
    headers: dict[bytes, bytes]


class Hello(Struct, frozen=True):
    """Begins a tunnel, sealed. With no upload, the tunnel is a line for any number of asks."""

    sender: str
    receiver: str
    upload: Upload | None = None
