"""Vouches for a body that is ciphertext already, and follows its request's head outside TLS.

The head carries a key that is used for no other request, and a GMAC for each chunk, whose number is its
nonce. So the head's TLS decides who sent the body, and which bytes belong where: journal/bare-pieces.md.
"""

import hmac
import os
from collections.abc import Iterable

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from layerfold.errors import LayerfoldError

HEADER = "Layerfold-Tags"
"""In hex: the key, and then the tags."""
CHUNK_BYTES = 8 << 20
"""Each part of a body is cut into these from its own start. A node takes one at a time."""
_KEY_BYTES, _NONCE_BYTES, _TAG_BYTES = 32, 12, 16


class Altered(LayerfoldError):
    pass


def _tag(mac: AESGCM, number: int, chunk: memoryview) -> bytes:
    return mac.encrypt(number.to_bytes(_NONCE_BYTES), b"", chunk)


def header_for(parts: Iterable[memoryview]) -> str:
    mac = AESGCM(key := os.urandom(_KEY_BYTES))
    chunks = (part[at : at + CHUNK_BYTES] for part in parts for at in range(0, len(part), CHUNK_BYTES))
    return b"".join([key, *(_tag(mac, number, chunk) for number, chunk in enumerate(chunks))]).hex()


class Tags:
    def __init__(self, header: str) -> None:
        """`ValueError` if it is not hex, or has no key."""
        given = bytes.fromhex(header)
        if len(given) < _KEY_BYTES:
            raise ValueError(f"{HEADER} has no key")
        self._mac, self._tags, self._number = AESGCM(given[:_KEY_BYTES]), given[_KEY_BYTES:], 0

    def require(self, chunk: memoryview) -> None:
        """That it is the sender's next."""
        at = self._number * _TAG_BYTES
        if not hmac.compare_digest(_tag(self._mac, self._number, chunk), self._tags[at : at + _TAG_BYTES]):
            raise Altered("a piece was changed on its way")
        self._number += 1
