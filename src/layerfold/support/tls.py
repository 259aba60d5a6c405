"""TLS settings, and the rule that nothing leaves loopback in the clear by accident."""

import asyncio
import contextlib
import functools
import ipaddress
import itertools
import logging
import os
import ssl
import threading
import time
import weakref
from collections.abc import Callable
from datetime import UTC, datetime
from pathlib import Path
from typing import Any, Generic, NamedTuple, TypeVar

from msgspec import Struct

from layerfold.errors import LayerfoldError
from layerfold.support import hanging_up, logs

logger = logging.getLogger(__name__)

T = TypeVar("T")

LOOK_EVERY_S = 2.0
_NO_CHECK_TIME = 0x200000
"""OpenSSL's X509_V_FLAG_NO_CHECK_TIME, for which `ssl` has no name."""
_MOST_FLIGHTS = 4
HAS_PASSPHRASE = "the key has a passphrase; remove it with `openssl pkey -in OLD -out NEW`"


class Identity(Struct, frozen=True, forbid_unknown_fields=True):
    """Paths of PEM files."""

    cert: str
    """The certificate."""
    key: str
    """Its private key."""
    ca: str | None = None
    """With this, a server also demands a certificate signed by it."""


class Public(NamedTuple):
    """An identity's certificates, in PEM."""

    chain: bytes
    authorities: bytes | None


def _read_public(identity: Identity) -> Public | None:
    with contextlib.suppress(OSError):
        return Public(
            Path(identity.cert).read_bytes(), Path(identity.ca).read_bytes() if identity.ca else None
        )
    return None


_FOLLOWED: "weakref.WeakValueDictionary[int, Following[Any]]" = weakref.WeakValueDictionary()


def catch_up(identity: Identity) -> "list[Following[Any]]":
    """Have all that use the identity in this process load any new files now. Returns them."""
    users = [user for ref in _FOLLOWED.valuerefs() if (user := ref()) and user.identity == identity]
    stamps = stamps_of(identity)
    for user in users:
        user.catch_up(stamps)
    return users


async def keep_up(identity: Identity) -> None:
    """So that a new authority ends the old one's connections even while no new one is made."""
    while True:
        await asyncio.sleep(LOOK_EVERY_S)
        catch_up(identity)


def in_use(identity: Identity) -> list[Public]:
    """What this process has loaded, which a failed renewal leaves as it was. Or else what it would load."""
    return list(filter(None, {user.public for user in catch_up(identity)} or [_read_public(identity)]))


class Following(Generic[T]):
    """What `load` makes of an identity's files, made again when they change. The one place that reloads.

    Files that are half copied, or that no peer would accept, leave the last sound ones in use. A peer's
    certificate is checked only at the handshake, so no connection may outlive the authority that let it in.
    """

    def __init__(self, identity: Identity, load: Callable[[Identity], T]) -> None:
        self.identity, self._load = identity, load
        self._stamps = stamps_of(identity)
        self._look_at_s = time.monotonic() + LOOK_EVERY_S
        self._failed_stamps: object = None
        """Those files are tried again, since the cause may be a lack of descriptors, but logged once."""
        self.public = _read_public(identity)
        self._loaded = [load(identity)]
        """Older ones stay, because a native thread may be about to use one."""
        self._first_trusted = 0
        """The first of them that has the present authority."""
        self._connections, self._lock = hanging_up.Opened(), threading.RLock()
        _FOLLOWED[id(self)] = self

    def catch_up(self, stamps: object) -> None:
        """Try any files that have not been tried yet, without waiting for the next look."""
        if stamps not in (self._stamps, self._failed_stamps):
            self._look_at_s = 0.0
        if stamps != self._stamps:
            self.current()

    def current(self) -> T:
        if time.monotonic() >= self._look_at_s:
            with self._lock:
                self._look_at_s = time.monotonic() + LOOK_EVERY_S
                if (stamps := stamps_of(self.identity)) != self._stamps:
                    self._reload(stamps)
        return self._loaded[-1]

    def for_connection(self, descriptor: int) -> T:
        """The connection is ended before any other is made under a new authority."""
        with self._lock:
            loaded = self.current()
            self._connections.add(descriptor)
            return loaded

    def trusts(self, loaded: T) -> bool:
        """Whether the authority is still the one with which that was loaded."""
        self.current()
        return loaded in self._loaded[self._first_trusted :]

    def _reload(self, stamps: list[tuple[int, int, int]]) -> None:
        try:
            _require_in_date(self.identity)
            public, loaded = _read_public(self.identity), self._load(self.identity)
        except LayerfoldError as error:
            if stamps != self._failed_stamps:
                logs.event(logger, "certificate_not_reloaded", logging.WARNING, why=str(error))
            self._failed_stamps = stamps
            return
        if not public or stamps != stamps_of(self.identity):  # `loaded` may have another authority.
            return
        if public.authorities != (self.public and self.public.authorities):
            self._connections.end()
            self._first_trusted = len(self._loaded)
        self._loaded.append(loaded)
        self._stamps, self.public = stamps, public
        logs.event(logger, "certificate_reloaded", file=self.identity.cert)


def cannot_load(identity: Identity, why: object) -> LayerfoldError:
    return LayerfoldError(f"cannot load the TLS files in {identity}: {why}")


def _require_in_date(identity: Identity) -> None:
    from cryptography import x509

    try:
        own = x509.load_pem_x509_certificate(Path(identity.cert).read_bytes())
    except (OSError, ValueError) as error:
        raise cannot_load(identity, error) from None
    begins, ends = own.not_valid_before_utc, own.not_valid_after_utc
    if not begins <= datetime.now(UTC) <= ends:
        raise cannot_load(identity, f"the certificate is valid only from {begins} to {ends}")


class FollowingContext(ssl.SSLContext):
    """Each new connection gets the certificate and authority that are now on disk."""

    files: Following[ssl.SSLContext]

    def wrap_socket(self, *args: Any, **options: Any) -> ssl.SSLSocket:
        return self.files.current().wrap_socket(*args, **options)

    def wrap_bio(self, *args: Any, **options: Any) -> ssl.SSLObject:
        return self.files.current().wrap_bio(*args, **options)


def _load(identity: Identity, is_server: bool = False) -> ssl.SSLContext:
    def refuse() -> bytes:  # or OpenSSL would ask at the terminal, and wait
        raise cannot_load(identity, HAS_PASSPHRASE)

    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
    context.verify_mode = ssl.CERT_OPTIONAL if is_server else ssl.CERT_REQUIRED
    try:
        if identity.ca:
            context.load_verify_locations(identity.ca)
        else:
            context.load_default_certs()
        context.load_cert_chain(identity.cert, identity.key, refuse)
    except OSError as error:
        raise cannot_load(identity, error) from None
    return context


def client_context(identity: Identity) -> FollowingContext:
    """For Python's own TLS. It only wraps connections: its own options and certificates are not used."""
    context = FollowingContext(ssl.PROTOCOL_TLS_CLIENT)
    context.files = Following(identity, _load)
    return context


def operator_context(ca: str | None) -> ssl.SSLContext:
    """It offers only what servers take. So at a full door it has a line apart from Python's phones."""
    context = ssl.create_default_context(cafile=ca)
    context.set_ciphers("@SECLEVEL=2:ECDHE+AESGCM:ECDHE+CHACHA20")
    return context


def server_context(identity: Identity) -> FollowingContext:
    """The same for a server. It lets a caller without a certificate in, so look at each one's `peercert`."""
    context = FollowingContext(ssl.PROTOCOL_TLS_SERVER)
    context.files = Following(identity, lambda files: _load(files, is_server=True))
    return context


def stamps_of(identity: Identity) -> list[tuple[int, int, int]]:
    try:
        found = [os.stat(path) for path in (identity.cert, identity.key, identity.ca) if path]
    except OSError:
        return []
    return [(stat.st_ino, stat.st_ctime_ns, stat.st_size) for stat in found]


@functools.lru_cache(16)
def _ends(pem: bytes) -> tuple[float, ...]:
    from cryptography import x509

    return tuple(one.not_valid_after_utc.timestamp() for one in x509.load_pem_x509_certificates(pem))


def expires_at(*identities: Identity | None) -> float | None:
    """When the first certificate in use runs out, in Unix seconds. An authority file's last one counts."""
    known: list[float] = []
    for chain, authorities in itertools.chain.from_iterable(map(in_use, filter(None, identities))):
        with contextlib.suppress(ValueError):  # They are being replaced.
            known += _ends(chain)
            known += [max(_ends(authorities))] if authorities else []
    return min(known, default=None)


def is_from_others(identity: Identity, authorities: str) -> bool:
    """None of these authorities, in PEM, signed a certificate of its chain."""
    from cryptography import x509
    from cryptography.exceptions import InvalidSignature

    try:
        chain = x509.load_pem_x509_certificates(b"".join(each.chain for each in in_use(identity)))
        issuers = x509.load_pem_x509_certificates(authorities.encode())
    except ValueError:  # It is being replaced.
        return False
    for certificate, issuer in itertools.product(chain, issuers):
        with contextlib.suppress(ValueError, TypeError, InvalidSignature):
            certificate.verify_directly_issued_by(issuer)
            return False
    return True


def is_trusted_by_the_system(identity: Identity) -> bool | None:
    """Whether a client with this system's authorities accepts the chain, whatever its names and dates.

    None while the files cannot be loaded, as when they are being replaced.
    """
    try:
        return _passes_a_handshake(Identity(identity.cert, identity.key), tuple(stamps_of(identity)))
    except LayerfoldError:
        return None


@functools.lru_cache(4)
def _passes_a_handshake(identity: Identity, stamps: object) -> bool:
    """OpenSSL is asked, in memory, since a store that is a folder cannot be listed.

    `stamps` only keeps the answer from outlasting the files.
    """
    trusting = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    trusting.load_default_certs()
    trusting.check_hostname = False
    trusting.verify_flags |= _NO_CHECK_TIME
    to_client, to_server = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = trusting.wrap_bio(to_client, to_server)
    server = _load(identity, is_server=True).wrap_bio(to_server, to_client, server_side=True)
    with contextlib.suppress(ssl.SSLError):
        for _ in range(_MOST_FLIGHTS):
            with contextlib.suppress(ssl.SSLWantReadError):
                client.do_handshake()
                return True
            with contextlib.suppress(ssl.SSLWantReadError):
                server.do_handshake()
    return False


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
