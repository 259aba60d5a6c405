"""A phone's luck. Its lot follows from who it is and a key of the cluster's, so no token changes it."""

import struct
from typing import NamedTuple

import msgspec
from blake3 import blake3

from layerfold.aggregator.state.view import View
from layerfold.protocol import tokens
from layerfold.protocol.messages import Profile
from layerfold.protocol.tickets import phone_key


class _Claims(msgspec.Struct):
    iss: str
    sub: str


_CLAIMS = msgspec.json.Decoder(_Claims)
_WORDS = struct.Struct("<3I")
_RANGE = 2**32


def claimed(token: str) -> tuple[str, str] | None:
    """The maker and the phone that a token names, unchecked. Enough to turn it away, and for nothing more."""
    try:
        claims = _CLAIMS.decode(tokens.bytes_of(token.split(".")[1]))
    except (ValueError, IndexError, RecursionError, msgspec.DecodeError):
        return None
    return claims.iss, claims.sub


class Luck(NamedTuple):
    """Three numbers from 0 to 1, fixed for one round.

    The last two show in an answer that a forger can get, so they go by the token and not by its name.
    """

    lot: float
    recall: float
    wait: float


def _words(key: bytes, text: str) -> tuple[int, ...]:
    # No ticket has a space, so none of these hashes is a ticket's tag.
    return _WORDS.unpack(blake3(text.encode(errors="replace"), key=key).digest(_WORDS.size))


def luck(key: bytes, round_number: int, phone: str, token: str = "") -> Luck:
    lot, recall, wait = _words(key, f"round {round_number} {phone}")
    if token:
        _, recall, wait = _words(key, f"token {round_number} {token}")
    return Luck(lot / _RANGE, recall / _RANGE, wait / _RANGE)


def mark(key: bytes, phone: str) -> int:
    """64 bits, fixed for one phone in all rounds."""
    high, low, _ = _words(key, f"phone {phone}")
    return high * _RANGE + low


class Applicant(NamedTuple):
    maker: str
    phone: str
    """With its maker, as in the book."""
    reach: int
    luck: Luck
    mark: int
    is_proven: bool
    """Its token is genuine. Until that is known, nothing in its name's past may change its answer."""

    @classmethod
    def of(
        cls, view: View, maker: str, subject: str, profile: Profile, is_proven: bool = False, token: str = ""
    ) -> "Applicant":
        key, phone = view.secrets.ticket_key, phone_key(maker, subject)
        return cls(
            maker,
            phone,
            profile.reach,
            luck(key, view.round.number, phone, token),
            mark(key, phone),
            is_proven,
        )
