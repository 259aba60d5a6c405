"""Key files: Ed25519 in PEM, as `openssl genpkey -algorithm ed25519` and `openssl pkey -pubout` write."""

import os
import re
from pathlib import Path

from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from layerfold.errors import LayerfoldError
from layerfold.protocol import tokens
from layerfold.support import files, paths

_UNREADABLE = (OSError, ValueError, TypeError, UnsupportedAlgorithm)


def create_key(path: Path) -> Ed25519PrivateKey:
    """Write a new private key that only its owner can read. An existing file is never replaced."""
    key = Ed25519PrivateKey.generate()
    pem = key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    try:
        files.write(path, pem, secret=True)
    except OSError as error:
        raise LayerfoldError(f"cannot write the key {path}: {error.strerror}") from None
    return key


def public_pem(key: Ed25519PrivateKey) -> bytes:
    return key.public_key().public_bytes(
        serialization.Encoding.PEM, serialization.PublicFormat.SubjectPublicKeyInfo
    )


def _one_key(path: Path, kind: bytes) -> bytes:
    """The library reads a file's first key, and ignores the rest."""
    if (count := len(re.findall(rb"-----BEGIN [A-Z ]*%b KEY-----" % kind, pem := path.read_bytes()))) > 1:
        raise LayerfoldError(f"{path} holds {count} keys: give each in a file of its own")
    return pem


def load_key(path: Path) -> Ed25519PrivateKey:
    try:
        key = serialization.load_pem_private_key(_one_key(path, b"PRIVATE"), password=None)
    except _UNREADABLE as error:
        raise LayerfoldError(f"cannot read an unencrypted PEM private key from {path}: {error}") from None
    if not isinstance(key, Ed25519PrivateKey):
        raise LayerfoldError(f"{path} is not an Ed25519 key")
    return key


def load_root_key(path: Path) -> Ed25519PrivateKey:
    """What it has signed is noted beside it. `/dev/stdin` may lead to a file, but has nothing beside it."""
    folder = path.absolute().parent.resolve()
    is_a_descriptor = folder in (Path("/dev"), Path("/dev/fd")) or folder.is_relative_to("/proc")
    if is_a_descriptor or (path.exists() and not path.is_file()):
        raise LayerfoldError(
            f"the root key must be a regular file, and {path} is not: its last keyring's number and its "
            "clusters are kept beside it"
        )
    return load_key(path)


def load_public_key(hex_or_path: str, folder: Path = Path()) -> str:
    """Return a public key in hex, given in hex or as a PEM file, whose path starts from `folder`."""
    if re.fullmatch(r"[0-9a-fA-F]{64}", hex_or_path):
        return hex_or_path.lower()
    paths.refuse_url(hex_or_path, "a public key")
    try:
        key = serialization.load_pem_public_key(_one_key(folder / os.path.expanduser(hex_or_path), b"PUBLIC"))
    except _UNREADABLE as error:
        raise LayerfoldError(
            f"{hex_or_path} is neither 64 hex digits nor a PEM file with a public key: {error}"
        ) from None
    if not isinstance(key, Ed25519PublicKey):
        raise LayerfoldError(f"{hex_or_path} is not an Ed25519 key")
    return key.public_bytes_raw().hex()


def trusted(key: Ed25519PrivateKey) -> dict[str, str]:
    """The key as the ledger holds it: its id, and its public half."""
    public = tokens.public_hex(key)
    return {tokens.key_id(public): public}


def check_name(what: str, name: str) -> str:
    if not tokens.NAME.fullmatch(name):
        raise LayerfoldError(f"{name!r} cannot be the name of {what}: write {tokens.NAME_IN_WORDS}")
    return name
