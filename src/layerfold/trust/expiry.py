"""When a certificate is due for renewal, and who renews it."""

import contextlib
import functools
import math
from collections.abc import Iterator, Mapping, Sequence
from datetime import UTC, datetime

from cryptography import x509

from layerfold.protocol.operator import Expiry
from layerfold.support import tls
from layerfold.trust.authority import is_ours

_LOOK_EVERY_S = 5.0
_MOST_NOTICE_S = 60 * 86_400
_NOTICE_SHARE = 1 / 4
"""Of another issuer's certificate's life. Clients that renew by themselves do so with a third left."""


def of(*identities: tls.Identity | None) -> tuple[Expiry, ...]:
    """Of the certificates in use, the first that is due of the cluster's own, and the first of any others.

    They are kept apart so that an operator who silences a public one's alert still hears of the cluster's.
    """
    found = sorted(_in_use(identities), key=lambda one: one.due_at, reverse=True)
    return tuple({one.is_own: one for one in found}.values())


def of_own(ends_at: float) -> Expiry:
    """`layerfold certs` is run by hand, so its certificates always get the longest notice."""
    return Expiry(ends_at, ends_at - _MOST_NOTICE_S, is_own=True)


class Due:
    """The certificates in use that are due for renewal. Their files are looked at only every few seconds."""

    def __init__(self, *identities: tls.Identity | None) -> None:
        self._identities = identities
        self._look_at_s = -math.inf
        self._found: tuple[Expiry, ...] = ()

    def at(self, now_s: float, date_s: float) -> tuple[Expiry, ...]:
        if now_s >= self._look_at_s:
            self._found = of(*self._identities)
            self._look_at_s = now_s + _LOOK_EVERY_S
        return tuple(one for one in self._found if one.due_at <= date_s)


def warnings(by_holder: Mapping[str, Sequence[Expiry]], date_s: float) -> list[str]:
    """A holder is named as in "storage node a"."""
    return [
        _warning(holder, one, date_s)
        for holder, expiries in by_holder.items()
        for one in expiries
        if one.due_at <= date_s
    ]


def _warning(holder: str, expiry: Expiry, date_s: float) -> str:
    remedy = (
        "run `layerfold certs FOLDER`, and copy the new files to it"
        if expiry.is_own
        else "it is not from the cluster's authority, so have its issuer renew it, and replace its files"
    )
    return (
        f"A certificate of {holder} {'ran' if expiry.ends_at <= date_s else 'runs'} out on "
        f"{datetime.fromtimestamp(expiry.ends_at, UTC):%Y-%m-%d}: {remedy}. "
        "If they are there, its log's `certificate_not_reloaded` says what is wrong with them."
    )


def _in_use(identities: Sequence[tls.Identity | None]) -> Iterator[Expiry]:
    """Of a file of authorities, only the one that lasts longest counts."""
    for chain, authorities in (one for identity in filter(None, identities) for one in tls.in_use(identity)):
        with contextlib.suppress(ValueError):  # The files are being replaced.
            yield from _each_in(chain)
            if authorities:
                yield max(_each_in(authorities), key=lambda one: one.ends_at)


@functools.lru_cache(16)
def _each_in(pem: bytes) -> tuple[Expiry, ...]:
    return tuple(map(_of_certificate, x509.load_pem_x509_certificates(pem)))


def _of_certificate(certificate: x509.Certificate) -> Expiry:
    ends_at = certificate.not_valid_after_utc.timestamp()
    if is_ours(certificate):
        return of_own(ends_at)
    life_s = ends_at - certificate.not_valid_before_utc.timestamp()
    return Expiry(ends_at, ends_at - min(_MOST_NOTICE_S, _NOTICE_SHARE * life_s), is_own=False)
