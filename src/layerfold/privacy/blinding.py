"""An update's digest would confirm a guess at its text, so a private round stores only a keyed hash of it."""

import os

from msgspec.structs import replace

from layerfold.protocol.messages import Receipt
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.trust.seal import SealKey

_SALT_AT = 64


def new_salt() -> str:
    return os.urandom(8).hex()


def _blinded(receipt: Receipt, digest: str, salt: str, key: SealKey) -> str:
    """It differs between phones and rounds, so equal updates do not show.

    It starts by naming the key, and ends in its round's salt.
    """
    keyed = key.derive(f"digest{salt} {receipt.round} {receipt.maker} {receipt.phone} {digest}")
    return key.fingerprint + keyed[:24].hex() + salt


def to_store(receipt: Receipt, key: SealKey) -> Receipt:
    """Until now its `blinded` holds only the salt."""
    blinded = _blinded(receipt, receipt.digest, receipt.blinded, key)
    return replace(receipt, digest=blinded, blinded=blinded)


def to_answer(stored: Receipt, digest: str, key: SealKey) -> Receipt:
    """The receipt has `digest` exactly if those were the bytes counted."""
    if stored.blinded and not stored.blinded.startswith(key.fingerprint):
        raise Refusal(
            Reason.NO_LONGER_KNOWN,
            f"this phone was counted in round {stored.round}, under a seal key that is now gone",
        )
    is_same = stored.blinded and stored.blinded == _blinded(stored, digest, stored.blinded[_SALT_AT:], key)
    return replace(stored, digest=digest) if is_same else stored
