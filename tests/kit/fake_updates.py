"""A root key and deltas for the fake aggregator."""

import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from layerfold.protocol import tokens

ROOT = Ed25519PrivateKey.from_private_bytes(b"r" * 32)
ROOT_KEY = tokens.public_hex(ROOT)


def deltas_for(fake):
    return {i: np.ones(sum(a.size for a in arrays.values()), "f4") for i, (_, arrays) in fake.layers.items()}
