"""Who holds shares, how many of them it takes, and their votes. `journal/masks-one-plan.md` has the proof."""

import contextlib
import functools
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import Annotated, NamedTuple

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from msgspec import Meta, Struct, structs
from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

from layerfold.protocol import tokens
from layerfold.protocol.masking import MOST_IDENTITIES, Hex32
from layerfold.support.patterns import described

Name = Annotated[str, described(rf"^{tokens.NAME.pattern}\Z", f"a name of {tokens.NAME_IN_WORDS}")]
Signatures = Annotated[
    tuple[Annotated[str, Meta(pattern=r"^[0-9a-f]{128}\Z")], ...], Meta(max_length=MOST_IDENTITIES)
]
"""One by each of a holder's identity keys. It has two while it changes from one to the other."""
Pins = Mapping[str, Collection[str]]
"""A holder's name -> the public keys, in hex, that may speak for it. Never taken from the operator."""


class Thresholds(NamedTuple):
    holders: int
    shares: int
    """This many open a bucket. So any minority may collude, or be lost."""
    votes: int
    """Two sets this large have more holders in common than may collude."""

    @classmethod
    def of(cls, holders: int) -> "Thresholds":
        return cls(holders, holders // 2 + 1, (holders + holders // 2) // 2 + 1)

    def are_met(self, voters: int, unbroken: int) -> bool:
        """A holder that has restarted cannot know that its disk is not an old one, and nor can anyone else.

        So its vote counts only when every holder votes, and any one that remembers another plan can refuse.
        """
        return unbroken >= self.votes or voters == self.holders


class Offer(Struct, frozen=True):
    """A holder's word that phones may seal shares to `box_key`."""

    holder: Name
    box_key: Hex32
    life: Hex32
    """A public key that is drawn at each start, and never stored."""
    date_s: Annotated[int, Meta(ge=0, le=2**53)]
    signatures: Signatures = ()

    def _statement(self) -> bytes:
        return f"layerfold offer 1 {self.holder} {self.box_key} {self.life} {self.date_s}".encode()

    def signed(self, identities: Iterable[Ed25519PrivateKey]) -> "Offer":
        return structs.replace(self, signatures=_sign(self._statement(), identities))

    def is_sound(self, pins: Pins) -> bool:
        return _is_sound(self, tuple(pins.get(self.holder, ())))


@functools.lru_cache(64)
def _is_sound(offer: Offer, publics: tuple[str, ...]) -> bool:
    """An aggregator's models share their greetings, and each judges them."""
    try:  # No phone could seal to a point of small order.
        X25519PrivateKey.generate().exchange(X25519PublicKey.from_public_bytes(bytes.fromhex(offer.box_key)))
    except ValueError:
        return False
    return is_signed(offer._statement(), map(bytes.fromhex, offer.signatures), publics)


class Vote(Struct, frozen=True):
    holder: Name
    is_unbroken: bool
    """It has run without a stop since it made the offer in the terms."""
    signatures: Signatures = ()

    def _statement(self, terms: bytes, plan: bytes) -> bytes:
        return f"layerfold vote 1 {self.holder} {terms.hex()} {plan.hex()} {self.is_unbroken:d}".encode()

    def signed(self, terms: bytes, plan: bytes, identities: Iterable[Ed25519PrivateKey]) -> "Vote":
        return structs.replace(self, signatures=_sign(self._statement(terms, plan), identities))

    def is_for(self, terms: bytes, plan: bytes, pins: Pins) -> bool:
        signatures = map(bytes.fromhex, self.signatures)
        return is_signed(self._statement(terms, plan), signatures, pins.get(self.holder, ()))


def _sign(statement: bytes, identities: Iterable[Ed25519PrivateKey]) -> tuple[str, ...]:
    return tuple(key.sign(statement).hex() for key in identities)


def is_signed(statement: bytes, signatures: Iterable[bytes], publics: Collection[str]) -> bool:
    for signature in signatures:
        for public in publics:
            with contextlib.suppress(BadSignatureError):
                VerifyKey(bytes.fromhex(public)).verify(statement, signature)
                return True
    return False


def is_certified(
    offers: Sequence[Offer], terms: bytes, plan: bytes, votes: Iterable[Vote], pins: Pins
) -> bool:
    seated = {offer.holder for offer in offers}
    valid = [vote for vote in votes if vote.holder in seated and vote.is_for(terms, plan, pins)]
    voters, unbroken = {vote.holder for vote in valid}, {vote.holder for vote in valid if vote.is_unbroken}
    return Thresholds.of(len(offers)).are_met(len(voters), len(unbroken))
