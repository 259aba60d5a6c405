"""All that the protocol asks of whatever runs it."""

from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Mapping, Sequence
from contextlib import AbstractAsyncContextManager
from dataclasses import dataclass
from typing import Any, NamedTuple, Protocol, TypeVar, TypeVarTuple

from layerfold.client.body import Body
from layerfold.client.retry import Setback, Timeouts
from layerfold.protocol.messages import FileRef

T = TypeVar("T")
Ts = TypeVarTuple("Ts")


class Broken(Setback):
    """The link failed or fell silent, so the answer is missing or cut."""

    is_wordless = True


class UnknownCertificate(Broken):
    pass


class Limits(NamedTuple):
    """None is no limit."""

    whole_s: float | None = None
    head_s: float | None = None
    """Until the answer's headers."""
    connect_s: float | None = None
    idle_s: float | None = None
    """While no byte moves."""
    receipt_s: float | None = None
    """From when the other end has an update's last byte."""
    asked_s: float | None = None
    """Until an update's first byte may go, or its refusal has come."""


@dataclass
class Sending:
    """An update from `offset` on. The world notes here how far it came."""

    body: Body
    offset: int
    unwatched: Timeouts
    """The limits for a world that cannot see what the other end has taken."""
    has_begun: bool = False
    was_unasked: bool = False
    """It went without the "100 Continue" that the request expected."""


class Request(NamedTuple):
    method: str
    url: str
    headers: dict[str, str]
    limits: Limits
    data: bytes | Sending | None = None
    follows_redirects: bool = False
    authorities: str | None = ""
    """In PEM: whom to trust for TLS besides the system. None is anyone."""


class Answer(NamedTuple):
    status: int
    headers: Mapping[str, str]
    chunks: AsyncIterator[bytes]


class Event(Protocol):
    def set(self) -> None: ...
    async def wait(self) -> object: ...


class Clock(Protocol):
    def now_s(self) -> float:
        """It never goes back."""

    def unix_s(self) -> float: ...
    def draw(self) -> float:
        """From 0 to 1."""

    def shuffled(self, urls: Sequence[str]) -> list[str]: ...
    async def sleep(self, wait_s: float) -> None: ...
    def within(self, limit_s: float | None) -> AbstractAsyncContextManager[Any]:
        """Ends its block with `TimeoutError`."""


class World(Clock, Protocol):
    def exchange(self, request: Request) -> AbstractAsyncContextManager[Answer]:
        """It and the answer's chunks raise `Broken`."""

    async def aside(self, work: Callable[[*Ts], T], *arguments: *Ts) -> T:
        """Do what takes the processor or the disk for long."""

    async def together(self, jobs: Sequence[Callable[[], Awaitable[None]]]) -> None:
        """The first failure stops the rest. A job waits only for earlier ones, so they may run in order."""

    def slots(self, count: int) -> AbstractAsyncContextManager[Any]: ...
    def event(self) -> Event: ...


class Store(Protocol):
    """Holds whole files and the starts of cut ones. Nothing in it is trusted before it is hashed."""

    def has_any(self, wanted: Sequence[FileRef]) -> bool: ...
    def read_into(self, name: str, buffer: memoryview) -> int: ...
    def write(self, name: str, data: memoryview, kept_bytes: int = 0) -> bool:
        """In place, after the start that it may have already. Returns whether the disk took it."""

    def make_room(self, wanted: Collection[str], purpose: str) -> None:
        """Delete every other version's files, but for those of a cut download with another `purpose`."""

    def finish(self, purpose: str) -> None:
        """The download for which room was made is whole."""

    def of_model(self, name: str) -> "Store":
        """A store of its own, for a model beside the first."""

    def read_only(self) -> "Store":
        """For a version that is wanted once, and must not push out the one that will be wanted again."""
