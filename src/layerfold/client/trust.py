"""Which keys and certificate authorities a phone believes."""

import functools
import re
import ssl
from collections.abc import Awaitable, Callable, Sequence
from typing import Protocol, TypeVar
from urllib.parse import urlsplit

import aiohttp
import msgspec

from layerfold.client.retry import Timeouts
from layerfold.client.servers import Servers, Trust, open_session
from layerfold.errors import LayerfoldError
from layerfold.protocol import keyring, names
from layerfold.protocol.messages import PROTOCOL_VERSION, ServerInfo, SignedKeyring
from layerfold.support.tls import is_loopback

_TIMES_ASKED_AGAIN = 2


class _Signed(Protocol):
    @property
    def signature(self) -> str: ...


S = TypeVar("S", bound=_Signed)


@functools.lru_cache(2)
def _trusting(authorities: str) -> ssl.SSLContext:
    """The system's authorities count too, since a CDN's certificate comes from one of them."""
    context = ssl.create_default_context()
    context.load_verify_locations(cadata=authorities)
    return context


def _trusting_anyone() -> ssl.SSLContext:
    """Only to fetch a keyring, which proves itself, with a request that holds no credential."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    return context


def _checked(name: str, key: str | None) -> str | None:
    if key is not None and not re.fullmatch(r"[0-9a-fA-F]{64}", key.strip()):
        raise LayerfoldError(f"{name} must be 64 hex digits")
    return key and key.strip()


class Anchor:
    """Follows the keyring that `root_key` signs, and fetches it again whenever what it has stops working."""

    def __init__(
        self, urls: Sequence[str], root_key: str | None, manifest_key: str | None, saved: str | None
    ) -> None:
        self._urls = urls
        self._root_key, self._pinned = _checked("root_key", root_key), _checked("manifest_key", manifest_key)
        if root_key and manifest_key:
            raise LayerfoldError("give root_key or manifest_key, not both")
        self._key, self._number, self._authorities = self._pinned, 0, ""
        self._own_sessions: list[aiohttp.ClientSession] = []
        self._follows_authorities = False
        self.saved: str | None = None
        if saved and root_key:
            try:
                signed = msgspec.json.decode(saved, type=SignedKeyring)
                # One that was saved before the app shipped with a new root says nothing any more.
                if signed.root_key == root_key.strip().lower():
                    self._adopt(signed)
            except msgspec.DecodeError as error:
                raise LayerfoldError(f"the saved keyring is damaged: {error}") from None

    def connect(self, ca: Trust, shared: aiohttp.ClientSession | None, timeouts: Timeouts) -> Servers:
        """An app that gives its own `ca` or session has chosen whom to trust."""
        self._follows_authorities = bool(self._root_key and not ca and not shared)
        self._servers = Servers(self._urls, shared or self._open(ca), timeouts)
        return self._servers

    async def close(self) -> None:
        while self._own_sessions:
            await self._own_sessions.pop().close()

    async def believed(
        self, answer: S, signed_bytes: Callable[[S], names.Bytes], ask_again: Callable[[], Awaitable[S]]
    ) -> S | None:
        """The first answer whose signature holds. A sound one fails once its key is replaced."""
        asks_left = 0 if self._pinned else _TIMES_ASKED_AGAIN
        while not await self._believes(answer.signature, signed_bytes(answer)):
            if not asks_left:
                return None
            answer, asks_left = await ask_again(), asks_left - 1
        return answer

    async def _believes(self, signature_hex: str, data: names.Bytes) -> bool:
        if self._key and keyring.is_signed(self._key, signature_hex, data):
            return True
        if not self._pinned:
            await self._refresh(self._servers)
        return bool(self._key and keyring.is_signed(self._key, signature_hex, data))

    def _open(self, ca: Trust = None) -> aiohttp.ClientSession:
        if self._follows_authorities:
            trust = _trusting(self._authorities) if self._authorities else None
            session = open_session(trust, [self._on_unknown_certificate])
        else:
            session = open_session(ca)
        self._own_sessions.append(session)
        return session

    async def _on_unknown_certificate(
        self, request: aiohttp.ClientRequest, send: aiohttp.ClientHandlerType
    ) -> aiohttp.ClientResponse:
        try:
            return await send(request)
        except aiohttp.ClientConnectorCertificateError:
            if request.session is self._servers.session:
                async with open_session(_trusting_anyone()) as session:
                    await self._refresh(Servers(self._urls, session, self._servers.timeouts))
            if request.session is self._servers.session:
                raise
            raise aiohttp.ClientConnectionError("the cluster has a new certificate authority") from None

    async def _refresh(self, servers: Servers) -> None:
        if not (self._root_key or all(is_loopback(urlsplit(url).hostname or "") for url in self._urls)):
            raise LayerfoldError(
                "off loopback a server's word on its own key is not believed: pass the cluster's root_key"
            )
        info: ServerInfo = await servers.call("/v1/info", ServerInfo)
        if info.protocol != PROTOCOL_VERSION:
            raise LayerfoldError(f"the server speaks protocol {info.protocol}, not {PROTOCOL_VERSION}")
        if not self._root_key:
            self._key = info.manifest_key
            return
        before = self._authorities
        self._adopt(info.keyring)
        if self._follows_authorities and self._authorities != before:
            self._servers.session = self._open()

    def _adopt(self, signed: SignedKeyring | None) -> None:
        ring = keyring.verify(signed, self._root_key or "")
        if ring.number < self._number:
            raise LayerfoldError(f"the server offers keyring {ring.number}, and {self._number} replaced it")
        self._key, self._number, self._authorities = ring.manifest_key, ring.number, ring.authorities
        self.saved = msgspec.json.encode(signed).decode()
