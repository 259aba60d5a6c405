"""One plan for each set of terms, for ever. `tests/holder/test_one_plan.py` walks every history of this."""

import secrets
from typing import Protocol

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from layerfold.protocol import tokens
from layerfold.protocol.reasons import Reason, Refusal

_MOST_IN_A_LIFE = 100_000


class Votes(Protocol):
    def first_plan(self, terms: bytes, plan: bytes) -> bytes:
        """The plan that is recorded for these terms, which becomes this one if none is. Synced."""


class Voter:
    """A disk may be an old one, so only memory is proof of what was not voted for. Call it on one thread."""

    def __init__(self, disk: Votes) -> None:
        self._disk = disk
        self._begin_life()

    def _begin_life(self) -> None:
        self._secret = secrets.token_bytes(32)
        self.life = tokens.public_hex(self.key)
        self._plans: dict[bytes, bytes] = {}

    @property
    def key(self) -> Ed25519PrivateKey:
        """A life is named by a public key, so that the holder can sign as the one that made an offer."""
        return Ed25519PrivateKey.from_private_bytes(self._secret)

    def commit(self, terms: bytes, plan: bytes, life_in_terms: str) -> bool:
        """Comes before any vote or share for the plan. Returns whether such a vote is unbroken."""
        if terms not in self._plans:
            if len(self._plans) >= _MOST_IN_A_LIFE:
                self._begin_life()
            self._plans[terms] = self._disk.first_plan(terms, plan)
        if self._plans[terms] != plan:
            raise Refusal(Reason.CONFLICT, "this holder has voted for another plan under these terms")
        return life_in_terms == self.life
