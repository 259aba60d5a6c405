"""The keyring: an offline root key's word on which keys a cluster signs and serves with. No I/O.

Apps pin only the root. No server holds it, so a key that leaks from one cannot appoint its successor.
"""

import contextlib
import functools
import re

import msgspec
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from layerfold.errors import LayerfoldError
from layerfold.protocol import formats, names
from layerfold.protocol.messages import SignedKeyring
from layerfold.protocol.tokens import public_hex

KEYRING_FORMAT = 1
_CLUSTER_DIGITS = 16
_PURPOSE = b"layerfold keyring\n"


class EarlierKey(msgspec.Struct, frozen=True, omit_defaults=True):
    """Good for the receipts of its own rounds, and for nothing else."""

    key: str
    last_round: int
    """Of the first model."""
    last_rounds: dict[str, int] = {}
    """The same by scope, of each other model that the cluster had then. Take -1 for a missing one."""

    def last_round_in(self, scope: str) -> int:
        return self.last_rounds.get(scope, -1) if scope else self.last_round


class Keyring(msgspec.Struct, frozen=True, kw_only=True):
    format: int = KEYRING_FORMAT
    number: int
    """It rises. Save the keyring, and refuse one with a lower number."""
    manifest_key: str
    """Signs manifests, releases and receipts."""
    earlier_keys: tuple[EarlierKey, ...] = ()
    """Oldest first. A receipt's key is the first whose `last_round` is not below its round, or else
    `manifest_key`."""
    authorities: str = ""
    """Certificates in PEM to trust for TLS, besides the system's."""
    cluster: str = ""
    """16 hex digits. Refuse another cluster's keyring before you look at its number. Releases up to 0.4.0
    left it out: it is then the start of the first of `earlier_keys`, or else of `manifest_key`."""

    @property
    def cluster_id(self) -> str:
        """A cluster is named after its first manifest key, so a keyring without the field tells it too."""
        first = self.earlier_keys[0].key if self.earlier_keys else self.manifest_key
        return self.cluster or first[:_CLUSTER_DIGITS]

    def receipt_key(self, round_number: int, scope: str = names.FIRST_SCOPE) -> str:
        earlier = (old.key for old in self.earlier_keys if round_number <= old.last_round_in(scope))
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
        raise LayerfoldError(
            "the cluster has no keyring: its operator must run `layerfold keys endorse ROOT_KEY`"
        )
    if not is_of(signed, root_key):
        raise LayerfoldError("the keyring is not signed by root_key")
    return formats.decode(signed.text.encode(), Keyring, KEYRING_FORMAT, "the keyring")


@functools.lru_cache(8)
def cluster_id(signed: SignedKeyring | None, first_private_key: bytes) -> str:
    """By a cluster's own records. It stays the same through changes of keys, restores and rescues."""
    with contextlib.suppress(LayerfoldError, msgspec.DecodeError):
        return verify(signed, signed.root_key if signed else "").cluster_id
    return public_hex(Ed25519PrivateKey.from_private_bytes(first_private_key))[:_CLUSTER_DIGITS]


def checked_cluster_id(text: str) -> str:
    if not re.fullmatch(f"[0-9a-f]{{{_CLUSTER_DIGITS}}}", cleaned := text.strip().lower()):
        raise LayerfoldError(f"a cluster's id is {_CLUSTER_DIGITS} hex digits, as in /v1/info, not {text!r}")
    return cleaned
