"""The noise that a holder adds to its maker's buckets, masked like a phone's update. No I/O.

Each round takes back most of the last one's. Were one draw taken back twice, the two sums could be averaged
to find it. A disk may be an old one, so draws are only ever in memory: after a restart nothing is taken back.
Nor is a draw taken back before its round has a plan, or the operator could choose that knowing of the draw.
"""

import os
from collections.abc import Sequence

import numpy as np
from blake3 import blake3
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from numpy.typing import NDArray

from layerfold.holder.messages import Certificate
from layerfold.masks import arithmetic, committee, envelope, plan, sharing
from layerfold.masks.terms import LAYER_FIGURES, SCORES, Round
from layerfold.privacy import gaussian
from layerfold.privacy.accounting import DECAY_ONE
from layerfold.protocol.reasons import Reason, Refusal

PIECE_VALUES = 32 * arithmetic.TILE
"""A piece takes about 30 ms and 30 MB to make, however large its layer is."""
_MOST_LAYERS, _DRAWS_A_MODEL, _MOST_DRAWS, _MOST_BYTES = 1000, 3, 1024, 64 << 20
NOTHING = plan.digest_of_slots({})
"""The plan of a round that opens no bucket, and no noise."""


def pieces(values: int) -> range:
    return range(-(-values // PIECE_VALUES))


def _derived(secret: bytes, purpose: str) -> bytes:
    return blake3(purpose.encode(), key=secret).digest()


def _chain(round: Round) -> object:
    """A draw can be taken back only under terms that have the same."""
    assert round.terms.budget
    sizes = [round.terms.layers[index].values for index in round.noised_layers]
    return round.model, round.terms.budget.schedule, sizes


def _over(places: int, decay: int) -> int:
    """A holder that missed rounds takes back no more than the account has left of a turn that long ago."""
    left = DECAY_ONE
    for _ in range(min(places, DECAY_ONE)):
        left = left * decay // DECAY_ONE
    return left


def _are_the_holders_own(offers: Sequence[committee.Offer], pins: committee.Pins) -> bool:
    """Noise that is sealed to any others can be read without a plan."""
    return sorted(one.holder for one in offers) == sorted(pins) and all(one.is_sound(pins) for one in offers)


class Draw:
    """For one set of terms. It gives the same bytes however often it is asked."""

    def __init__(
        self, round: Round, maker: str, identities: Sequence[Ed25519PrivateKey], before: "Draw | None"
    ) -> None:
        terms = round.terms
        assert terms.budget
        self.model, self.chain, self.place = round.model, _chain(round), terms.budget.place
        self._secret: bytes = os.urandom(32)
        self._before = before._secret if before else None
        self.took_back, self.has_plan, self.offers = before, False, terms.holders
        self.digest, self._bits = round.digest, terms.bits
        self._decay = _over(self.place - before.place, terms.budget.schedule.decay) if before else 0
        self._layers = {
            index: (terms.layers[index].values, terms.makers[maker][index].grain)
            for index in round.noised_layers
        }
        rows, figures = {}, sharing.elements([0] * LAYER_FIGURES)
        for index in self._layers:
            key = arithmetic.draw_key(arithmetic.Stream(_derived(self._secret, f"mask {index}")))
            rows[index] = np.concatenate([round.packing.pack(key), figures])
        if grain := terms.budget.schedule.score_grain:
            drawn = gaussian.draw(_derived(self._secret, "scores"), round.row_words(SCORES))
            rows[SCORES] = sharing.elements(((drawn + grain // 2) // grain).tolist())
        self.envelope = envelope.seal(round, envelope.of_holder(round, maker, identities), rows)
        self.mark = envelope.Head(round, self.envelope).mark

    def codes(self, index: int, piece: int) -> bytes:
        if index not in self._layers or piece not in pieces(self._layers[index][0]):
            raise Refusal(Reason.BAD_REQUEST, f"the noise has no piece {piece} of layer {index}")
        (values, grain), first = self._layers[index], piece * PIECE_VALUES
        count = min(PIECE_VALUES, arithmetic.padded(values) - first)

        def drawn(secret: bytes) -> NDArray[np.int64]:
            return gaussian.draw(_derived(secret, f"noise {index} {piece}"), count)

        noise = drawn(self._secret) + grain // 2
        if self._before and self._decay:
            noise -= drawn(self._before) * self._decay // DECAY_ONE
        plain = (noise // grain % arithmetic.MODULUS).astype(np.int32)
        seed = _derived(self._secret, f"mask {index}")
        return arithmetic.mask_part(self.digest, index, self._bits, seed, first, plain)


class Draws:
    """Of all models. Call it on one thread."""

    def __init__(self, maker: str) -> None:
        self._maker = maker
        self._draws: dict[bytes, Draw] = {}
        """By the terms' hash, oldest first. One that has been taken back is gone."""

    def of(self, round: Round, identities: Sequence[Ed25519PrivateKey]) -> Draw:
        if found := self._draws.get(round.digest):
            return found
        budget = round.terms.budget
        if not budget or self._maker not in round.terms.makers or len(round.noised_layers) > _MOST_LAYERS:
            raise Refusal(
                Reason.BAD_REQUEST,
                f"the terms need a part for {self._maker}, and a budget on at most {_MOST_LAYERS} layers",
            )
        earlier = {
            terms: one for terms, one in self._draws.items() if one.has_plan and one.place < budget.place
        }
        last = [terms for terms, one in earlier.items() if one.chain == _chain(round)]
        before = self._draws.pop(last[-1]) if last else None
        draw = self._draws[round.digest] = Draw(round, self._maker, identities, before)
        for terms in [terms for terms, one in self._draws.items() if one.model == round.model][
            :-_DRAWS_A_MODEL
        ]:
            del self._draws[terms]
        while len(self._draws) > _MOST_DRAWS or self._size_bytes > _MOST_BYTES:
            del self._draws[next(iter(self._draws))]
        return draw

    def close(self, closed: Certificate, pins: committee.Pins) -> None:
        """A draw that nobody can ever open frees the one that it took back."""
        draw = self._draws.get(closed.terms_digest)
        if not draw or draw.has_plan:
            return
        if not committee.is_certified(draw.offers, draw.digest, closed.plan, closed.votes, pins):
            return
        before, draw.took_back = draw.took_back, None
        if closed.plan != NOTHING:
            draw.has_plan = True
        elif before and _are_the_holders_own(draw.offers, pins):
            self._draws[before.digest] = before

    @property
    def _size_bytes(self) -> int:
        return sum(len(one.envelope) * (2 if one.took_back else 1) for one in self._draws.values())

    def named(self, terms: bytes, mark: bytes) -> Draw:
        if (draw := self._draws.get(terms)) is None or draw.mark != mark:
            raise Refusal(Reason.STALE, "this holder no longer has that noise: ask for it anew")
        return draw
