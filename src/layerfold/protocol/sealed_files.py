"""A version's files, encrypted once for all phones, so that they need neither TLS nor a trusted CDN.

A file's name ends in the hash of its bytes, and only phones learn it: a manifest's inside TLS, and the rest
from the manifest. So the name is the secret. The key and the name on the wire both come from it, which lets
a file that stays the same be cached across versions, and never uses one key for two contents. The hash also
vouches for the bytes, so the cipher needs no tag, and ranges work.
"""

from blake3 import blake3
from cryptography.hazmat.primitives.ciphers import Cipher, CipherContext, algorithms, modes

_BLOCK_BYTES = 16


def _derived(purpose: str, name: str) -> bytes:
    return blake3(f"layerfold sealed {purpose} 1 {name}".encode()).digest()


def hidden(name: str) -> str:
    """What to ask for, in place of a file's or a bundle's name."""
    return _derived("name", name)[:16].hex()


def cipher(name: str, start: int = 0) -> CipherContext:
    """It seals and opens alike, from byte `start` of that file. A bundle is its parts, each sealed apart."""
    block, skipped_bytes = divmod(start, _BLOCK_BYTES)
    counter = modes.CTR(block.to_bytes(_BLOCK_BYTES, "big"))
    context = Cipher(algorithms.AES(_derived("key", name)), counter).encryptor()
    context.update(bytes(skipped_bytes))
    return context
