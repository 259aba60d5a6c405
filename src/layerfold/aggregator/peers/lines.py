"""Lets the aggregators of all a server's models share its one address. A request begins with the scope."""

from layerfold.aggregator.peers.exchange import Answerer, Transport
from layerfold.protocol.names import Bytes
from layerfold.protocol.records import Member


class Lines:
    def __init__(self, transport: Transport) -> None:
        self.transport, self.answerers = transport, dict[bytes, Answerer]()

    def of(self, scope: str) -> Transport:
        return _Line(self, scope.encode())

    def drop(self, scope: str) -> None:
        self.answerers.pop(scope.encode(), None)

    async def answer(self, data: Bytes) -> list[Bytes]:
        scope, _, request = bytes(data).partition(b" ")
        return await self.answerers[scope](request) if scope in self.answerers else []


class _Line:
    def __init__(self, lines: Lines, scope: bytes) -> None:
        self._lines, self._scope = lines, scope

    async def listen(self, name: str, answer: Answerer) -> Member:
        self._lines.answerers[self._scope] = answer
        return await self._lines.transport.listen(name, self._lines.answer)

    async def call(self, member: Member, request: Bytes) -> list[Bytes]:
        return await self._lines.transport.call(member, b" ".join([self._scope, request]))
