"""Connections whose callers are known only by their addresses. It reads no clock."""

from collections import OrderedDict
from typing import Generic, NamedTuple, TypeVar

T = TypeVar("T")


class Caller(NamedTuple):
    host: str
    since_s: float


class Lobby(Generic[T]):
    def __init__(self) -> None:
        self.callers = OrderedDict[T, Caller]()
        """The oldest first."""
        self._by_host: dict[str, OrderedDict[T, None]] = {}

    def add(self, connection: T, caller: Caller) -> None:
        self.callers[connection] = caller
        self._by_host.setdefault(caller.host, OrderedDict())[connection] = None

    def discard(self, connection: T) -> None:
        if caller := self.callers.pop(connection, None):
            del self._by_host[caller.host][connection]
            if not self._by_host[caller.host]:
                del self._by_host[caller.host]

    def first_to_go(self) -> T:
        """The oldest of the address that has most."""
        return next(iter(max(self._by_host.values(), key=len)))
