"""Masked bodies, each with the secrets that let the checker open its bucket again."""

import random
from collections.abc import Mapping
from typing import NamedTuple

import msgspec
import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from layerfold.errors import Unavailable
from layerfold.masks import body, envelope, vouchers
from layerfold.masks.arithmetic import MODULUS, Frame
from layerfold.masks.terms import SCORES, TOKENS, Round
from layerfold.protocol.messages import Manifest
from layerfold.protocol.weights import Floats
from layerfold.sim.chaos.bare_http import Wire
from layerfold.sim.chaos.record import Secrets


class Masker(NamedTuple):
    """For one round."""

    round: Round
    frames: list[Frame]

    @classmethod
    async def fetch(cls, wire: Wire, terms_and_manifest: tuple[str, str]) -> "Masker":
        async def read(name: str) -> bytes:
            if (await wire.file(wire.server(), name)).status != 200:
                raise Unavailable(f"{name} did not come")
            return wire.recorder.read(name)

        terms, data = [await read(name) for name in terms_and_manifest]
        round, base = Round(terms), msgspec.json.decode(data, type=Manifest)
        return cls(round, [round.frame(base.layout, at) for at in range(len(base.layers))])

    def mask(
        self,
        key: Ed25519PrivateKey,
        maker: str,
        phone: str,
        deltas: Mapping[int, Floats],
        rng: random.Random,
        is_hostile: bool = False,
    ) -> tuple[bytes, Secrets]:
        """`key` is the maker's."""
        round, own = self.round, Ed25519PrivateKey.generate()
        voucher = vouchers.sign(key, maker, phone, own.public_key())
        sender = envelope.Sender(voucher, own, 1 if round.terms.budget else rng.randint(30, 60))
        contents, secrets = body.of_report({TOKENS: (rng.uniform(1, 9), 0, 0)}), {}
        if round.terms.budget:
            contents[SCORES] = body.Content([0] * round.row_words(SCORES))
        for at, delta in deltas.items():
            frame, seed = self.frames[at], rng.randbytes(32)
            if not (made := body.of_delta(round, maker, at, frame, delta, len(deltas))):
                continue
            assert made.plain is not None
            if is_hostile:
                made.plain[:] = np.random.default_rng(list(seed)).integers(MODULUS, size=len(made.plain))
            contents[at] = made._replace(seed=seed)
            codes, alone = memoryview(bytearray(round.code_bytes(at))), np.empty(len(made.plain), np.float32)
            frame.unmask(alone, codes, secret := frame.mask(codes, made.plain, seed))
            secrets[at] = secret.tobytes(), alone.tobytes(), float(np.linalg.norm(delta.astype(np.float64)))
        data = body.encode(round, sender, contents)
        mark = envelope.Head(round, data).mark
        return data, Secrets(round.digest.hex(), mark, sender.examples, secrets, is_hostile)
