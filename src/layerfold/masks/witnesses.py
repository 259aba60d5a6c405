"""Holders' word to each other that they took a maker's noise, which outlasts the identity that signed it.

A *word* is a tag for each position, under the secret that two offers' box keys share. So a holder can check
it for exactly as long as it can open its box. `journal/holders-noise.md` has the proof.

A `head` is its whole hash. A rival holder could find a noise of its own and a forged one with one mark.
"""

import hmac
from collections.abc import Mapping

from blake3 import blake3
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey

from layerfold.masks.terms import Round

_TAG_BYTES = 16


def word_bytes(round: Round) -> int:
    return _TAG_BYTES * round.thresholds.holders


def _at(tags: bytes, position: int) -> bytes:
    return tags[_TAG_BYTES * position :][:_TAG_BYTES]


class Witness:
    """One holder, under one set of terms. It raises ValueError if an offer's key is of small order."""

    def __init__(self, round: Round, position: int, key: X25519PrivateKey) -> None:
        self._round, self._position = round, position
        publics = (X25519PublicKey.from_public_bytes(bytes.fromhex(o.box_key)) for o in round.terms.holders)
        self._secrets = list(map(key.exchange, publics))

    def _tag(self, secret: bytes, sender: int, receiver: int, head: bytes) -> bytes:
        said = secret + self._round.digest + bytes([sender, receiver]) + head
        return blake3(said, derive_key_context="layerfold witness 1").digest(_TAG_BYTES)

    def word(self, head: bytes) -> bytes:
        return b"".join(self._tag(one, self._position, at, head) for at, one in enumerate(self._secrets))

    def believes(self, head: bytes, tags: bytes) -> bool:
        """It takes as many as could open any update anyway."""
        expected = [self._tag(one, at, self._position, head) for at, one in enumerate(self._secrets)]
        true = sum(hmac.compare_digest(tag, _at(tags, at)) for at, tag in enumerate(expected))
        return true >= self._round.thresholds.shares


def joined(round: Round, words: Mapping[str, bytes]) -> bytes:
    """What follows the envelope: for each position, every holder's tag for it."""
    given = [words.get(offer.holder, bytes(word_bytes(round))) for offer in round.terms.holders]
    return b"".join(_at(word, position) for position in range(len(given)) for word in given)
