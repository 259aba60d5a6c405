"""The keyring: an offline root key's word on which keys a cluster signs and serves with. No I/O.

Apps pin only the root. No server holds it, so a key that leaks from one cannot appoint its successor.
"""

import msgspec
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from layerfold.errors import LayerfoldError
from layerfold.protocol import formats, names
from layerfold.protocol.messages import SignedKeyring
from layerfold.protocol.tokens import public_hex

KEYRING_FORMAT = 1
_PURPOSE = b"layerfold keyring\n"


class EarlierKey(msgspec.Struct, frozen=True):
    """Good for the receipts of its own rounds, and for nothing else."""

    key: str
    last_round: int


class Keyring(msgspec.Struct, frozen=True, kw_only=True):
    format: int = KEYRING_FORMAT
    number: int
    """It rises. A phone that has seen one keyring refuses those before it."""
    manifest_key: str
    earlier_keys: tuple[EarlierKey, ...] = ()
    """Oldest first."""
    authorities: str = ""
    """In PEM: what signs the aggregators' certificates, if the system does not trust it already."""

    def receipt_key(self, round_number: int) -> str:
        earlier = (old.key for old in self.earlier_keys if round_number <= old.last_round)
        return next(earlier, self.manifest_key)


def is_signed(public_key_hex: str, signature_hex: str, data: names.Bytes) -> bool:
    try:
        key = Ed25519PublicKey.from_public_bytes(bytes.fromhex(public_key_hex))
        key.verify(bytes.fromhex(signature_hex), data)
    except (InvalidSignature, ValueError):
        return False
    return True


def sign(keyring: Keyring, root: Ed25519PrivateKey) -> SignedKeyring:
    data = msgspec.json.encode(keyring)
    return SignedKeyring(public_hex(root), data.decode(), root.sign(_PURPOSE + data).hex())


def to_countersign(signed: SignedKeyring) -> bytes:
    return b"layerfold earlier keys\n" + signed.text.encode()


def is_of(signed: SignedKeyring, root_key: str) -> bool:
    """Nothing signs `signed.root_key`, so only the signature tells."""
    return is_signed(root_key, signed.signature, _PURPOSE + signed.text.encode())


def verify(signed: SignedKeyring | None, root_key: str) -> Keyring:
    if signed is None:
        raise LayerfoldError("the cluster has no keyring: its operator must run `layerfold keys endorse`")
    if not is_of(signed, root_key):
        raise LayerfoldError("the keyring is not signed by root_key")
    return formats.decode(signed.text.encode(), Keyring, KEYRING_FORMAT, "the keyring")
