"""Seals logs and sums, so that no storage disk shows a phone's update.

Aggregators and the operator hold the key, in a file. The ledger holds only its fingerprint.
"""

import contextlib
import operator
import os
import secrets
from collections.abc import Callable
from pathlib import Path

from blake3 import blake3
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from layerfold.errors import LayerfoldError, Lost
from layerfold.protocol.names import Bytes
from layerfold.support import files
from layerfold.support.pages import recycled_buffer

FILE_NAME = "seal.key"

_KEY_BYTES, _NONCE_BYTES, _TAG_BYTES = 32, 12, 16
_OVERHEAD_BYTES = _NONCE_BYTES + _TAG_BYTES
_PIECE_BYTES = 1 << 30
"""The library takes less than 2 GiB at a time."""
_MASK_CONTEXT = "layerfold: masks of a log's lengths"


def new_salt() -> str:
    return os.urandom(16).hex()


def sealed_bytes(plain_bytes: int) -> int:
    return plain_bytes + _OVERHEAD_BYTES * -(-plain_bytes // _PIECE_BYTES)


class Seal:
    """AES-256-GCM under one round's key. Both calls free the GIL."""

    def __init__(self, key: bytes, is_salted: bool = False) -> None:
        self._key, self._cipher, self._is_salted = key, AESGCM(key), is_salted

    def salted(self, salt: str) -> "Seal":
        """For logs and sums, with the round's salt. A round that an earlier release opened has none.

        Only the ledger has the salt, so a seal key that leaks opens no stray log or sum by itself.
        """
        return Seal(blake3(f"salt {salt}".encode(), key=self._key).digest(), True) if salt else self

    def masked(self, short: Bytes, beside: Bytes) -> bytes:
        """Hides a few bytes, or shows them again. The sealed bytes `beside` them lend their nonce, once."""
        if not self._is_salted:
            return bytes(short)
        nonce = bytes(beside[:_NONCE_BYTES])
        mask = blake3(self._key + nonce, derive_key_context=_MASK_CONTEXT).digest(len(short))
        return bytes(map(operator.xor, short, mask))

    def close(self, plain: Bytes, into: memoryview) -> None:
        """`into` must be `sealed_bytes(len(plain))` long."""
        for start in range(0, len(plain), _PIECE_BYTES):
            piece, target = memoryview(plain)[start:][:_PIECE_BYTES], into[sealed_bytes(start) :]
            target[:_NONCE_BYTES] = nonce = os.urandom(_NONCE_BYTES)
            self._cipher.encrypt_into(nonce, piece, None, target[_NONCE_BYTES : sealed_bytes(len(piece))])

    def open(self, sealed: Bytes, allocate: Callable[[int], memoryview] = recycled_buffer) -> memoryview:
        starts = range(0, len(sealed), sealed_bytes(_PIECE_BYTES))
        plain = allocate(len(sealed) - _OVERHEAD_BYTES * len(starts))
        for number, start in enumerate(starts):
            piece = memoryview(sealed)[start:][: starts.step]
            target = plain[number * _PIECE_BYTES :][:_PIECE_BYTES]
            try:
                self._cipher.decrypt_into(piece[:_NONCE_BYTES], piece[_NONCE_BYTES:], None, target)
            except InvalidTag:
                raise Lost("a sum or a log was sealed with another seal key") from None
        return plain


class SealKey:
    def __init__(self, secret: bytes) -> None:
        self._secret = secret
        self.fingerprint = self.derive("fingerprint")[:8].hex()

    def derive(self, purpose: str) -> bytes:
        """32 secret bytes that are the same on every aggregator."""
        return blake3(purpose.encode(), key=self._secret).digest()

    def for_round(self, number: int) -> Seal:
        """A key for each round keeps the count of random nonces far below the 2^32 that GCM allows."""
        return Seal(self.derive(f"seal of round {number}"))


def load(path: Path) -> SealKey:
    try:
        secret = bytes.fromhex(path.read_text(encoding="utf-8-sig"))
    except OSError as error:
        raise LayerfoldError(f"cannot read the seal key {path}: {error.strerror}") from None
    except ValueError:
        secret = b""
    if len(secret) != _KEY_BYTES:
        raise LayerfoldError(f"the seal key {path} is not 64 hex digits, as `openssl rand -hex 32` writes")
    return SealKey(secret)


def create_if_absent(path: Path) -> Path:
    if not path.exists():
        with contextlib.suppress(FileExistsError):  # another process was first
            files.write(path, f"{secrets.token_hex(_KEY_BYTES)}\n".encode(), secret=True)
    return path
