"""The sender's half of RFC 9180, with a key from `os.urandom`. No seed reaches the library's own."""

import hmac
import os

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from layerfold.masks import envelope

KEM, SUITE = b"HPKE-v1KEM\0\x20", b"HPKE-v1HPKE\0\x20\0\1\0\2"
decrypt = envelope._SUITE.decrypt


def _extract(suite, salt, label, data):
    return hmac.digest(salt, suite + label + data, "sha256")


def _expand(suite, key, label, info, size):
    return hmac.digest(key, size.to_bytes(2) + suite + label + info + b"\1", "sha256")[:size]


def encrypt(text, public, info):
    own = X25519PrivateKey.from_private_bytes(os.urandom(32))
    sent, agreed = own.public_key().public_bytes_raw(), _extract(KEM, b"", b"eae_prk", own.exchange(public))
    shared = _expand(KEM, agreed, b"shared_secret", sent + public.public_bytes_raw(), 32)
    context = b"\0" + _extract(SUITE, b"", b"psk_id_hash", b"") + _extract(SUITE, b"", b"info_hash", info)
    secret = _extract(SUITE, shared, b"secret", b"")
    cipher = AESGCM(_expand(SUITE, secret, b"key", context, 32))
    return sent + cipher.encrypt(_expand(SUITE, secret, b"base_nonce", context, 12), text, b"")
