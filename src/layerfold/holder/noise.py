"""The noise that a holder adds to its maker's buckets, masked like a phone's update. No I/O.

Each round takes back most of an earlier one's draw. Were one draw taken back twice at one place, the two sums
could be averaged to find it. So a draw *follows* at most one other, of an earlier place, and is followed at
most once. On each layer it takes back the draw that it follows, or what that one took back.

A disk may be an old one, so draws are only ever in memory: after a restart nothing is taken back. Nor is a
draw taken back before its round has a plan, or the operator could choose that knowing of the draw.
`journal/holders-noise.md` has the proof, which `several-draws.md` and `stand-ins.md` extend.
"""

import os
from collections.abc import Mapping, Sequence
from typing import NamedTuple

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
_MOST_LAYERS = 1000
_DRAWS_A_STRAND = 3
_MOST_DRAWS = 4096
_MOST_BYTES = 256 << 20
NOTHING = plan.digest_of_slots({})
"""The plan of a round that opens no bucket, and no noise."""


def pieces(values: int) -> range:
    return range(-(-values // PIECE_VALUES))


def _derived(secret: bytes, purpose: str) -> bytes:
    return blake3(purpose.encode(), key=secret).digest()


def _chain(round: Round, maker: str, strand: int) -> object:
    """A draw can follow only one that has the same."""
    assert round.terms.budget
    sizes = [round.terms.layers[index].values for index in round.noised_layers]
    return round.model, round.terms.budget.schedule, sizes, maker, strand


def _over(places: int, decay: int) -> int:
    """A holder that missed rounds takes back no more than the account has left of a turn that long ago."""
    left = DECAY_ONE
    for _ in range(min(places, DECAY_ONE)):
        left = left * decay // DECAY_ONE
    return left


def _are_the_holders_own(offers: Sequence[committee.Offer], pins: committee.Pins) -> bool:
    """Noise that is sealed to any others can be read without a plan."""
    return sorted(one.holder for one in offers) == sorted(pins) and all(one.is_sound(pins) for one in offers)


def _goes_back(offers: Sequence[committee.Offer], newest: Mapping[str, committee.Offer]) -> bool:
    """To a box key that its holder had replaced by then, and that may have leaked since."""
    pairs = ((one, newest.get(one.holder, one)) for one in offers)
    return any(one.box_key != last.box_key and one.date_s < last.date_s for one, last in pairs)


class Source(NamedTuple):
    """All that is needed to take a draw back."""

    secret: bytes
    round: int
    place: int


class Draw:
    """For one set of terms, maker and strand. It gives the same bytes however often it is asked."""

    def __init__(
        self,
        round: Round,
        drawer: envelope.Drawer,
        identities: Sequence[Ed25519PrivateKey],
        strand: int,
        parents: Mapping[int, Source],
    ) -> None:
        """`parents` has, by layer, the draw that this one takes back."""
        terms = round.terms
        assert terms.budget
        self.model = round.model
        self.maker = maker = drawer.maker
        self.chain = _chain(round, maker, strand)
        self.strand = strand
        self.digest = round.digest
        self.offers = terms.holders
        self._secret: bytes = os.urandom(32)
        self.source = Source(self._secret, terms.round, terms.budget.place)
        self.parents = parents
        self.followed: Draw | None = None
        """Kept until this draw's round has a plan, since a plan that opens nothing frees it."""
        self.newest_offers: Mapping[str, committee.Offer] = {}
        """By holder, of all the rounds on its chain that have a plan."""
        self.has_plan = False
        self.is_void = False
        self._bits = terms.bits
        self._decay = terms.budget.schedule.decay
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
        self.envelope = envelope.seal(round, envelope.of_holder(round, drawer, identities), rows)
        self.mark = envelope.Head(round, self.envelope).mark

    @property
    def key(self) -> tuple[bytes, str, int]:
        return self.digest, self.maker, self.strand

    def left_to_take_back(self, applied: Mapping[int, int] | None) -> dict[int, Source]:
        """By layer, for a draw that follows this one. `applied` is the operator's word, and may be a lie."""
        own = dict.fromkeys(self._layers, self.source) if self.has_plan else {}
        if applied is None:
            return own
        either = *self.parents.items(), *own.items()
        return {index: source for index, source in either if applied.get(index) == source.round}

    def codes(self, index: int, piece: int) -> bytes:
        if index not in self._layers or piece not in pieces(self._layers[index][0]):
            raise Refusal(Reason.BAD_REQUEST, f"the noise has no piece {piece} of layer {index}")
        (values, grain), first = self._layers[index], piece * PIECE_VALUES
        count = min(PIECE_VALUES, arithmetic.padded(values) - first)

        def drawn(secret: bytes) -> NDArray[np.int64]:
            return gaussian.draw(_derived(secret, f"noise {index} {piece}"), count)

        noise = drawn(self._secret) + grain // 2
        parent = self.parents.get(index)
        if parent and (decay := _over(self.source.place - parent.place, self._decay)):
            noise -= drawn(parent.secret) * decay // DECAY_ONE
        plain = (noise // grain % arithmetic.MODULUS).astype(np.int32)
        seed = _derived(self._secret, f"mask {index}")
        return arithmetic.mask_part(self.digest, index, self._bits, seed, first, plain)


class Draws:
    """Of all models. Call it on one thread."""

    def __init__(self, maker: str) -> None:
        self._maker = maker
        self._draws: dict[tuple[bytes, str, int], Draw] = {}
        """By the terms' hash, maker and strand, oldest first. One that has been followed is gone."""

    def of(
        self,
        round: Round,
        identities: Sequence[Ed25519PrivateKey],
        strand: int = 0,
        applied: Mapping[int, int] | None = None,
        maker: str = "",
    ) -> Draw:
        """The draw is a stand-in's if `maker` names another than the holder's own."""
        maker = maker or self._maker
        if found := self._draws.get((round.digest, maker, strand)):
            return found
        budget = round.terms.budget
        if not budget or maker not in round.terms.makers or len(round.noised_layers) > _MOST_LAYERS:
            raise Refusal(
                Reason.BAD_REQUEST,
                f"the terms need a part for {maker}, and a budget on at most {_MOST_LAYERS} layers",
            )
        chain = _chain(round, maker, strand)
        earlier = [
            one
            for one in self._draws.values()
            if one.chain == chain and one.source.place < budget.place and not one.is_void
        ]
        followed = next((one for one in reversed(earlier) if one.left_to_take_back(applied)), None)
        parents = followed.left_to_take_back(applied) if followed else {}
        drawer = envelope.Drawer(maker, "" if maker == self._maker else self._maker)
        draw = Draw(round, drawer, identities, strand, parents)
        if followed:
            del self._draws[followed.key]
            followed.followed = None
            draw.newest_offers = followed.newest_offers
        draw.followed = followed
        self._draws[draw.key] = draw
        self._forget_the_oldest(draw)
        return draw

    def _forget_the_oldest(self, newest: Draw) -> None:
        alike = [
            key
            for key, one in self._draws.items()
            if (one.model, one.maker, one.strand) == (newest.model, newest.maker, newest.strand)
        ]
        for key in alike[:-_DRAWS_A_STRAND]:
            del self._draws[key]
        while len(self._draws) > _MOST_DRAWS or self._size_bytes > _MOST_BYTES:
            del self._draws[next(iter(self._draws))]

    def close(self, closed: Certificate, pins: committee.Pins) -> None:
        """A draw that nobody can ever open frees the one that it followed.

        Enough box keys open it with no plan. So those must be of holders that still run on the disks that
        have them, and none may be older than a key that the earlier draws were sealed to.
        """
        own = [one for one in self._draws.values() if one.digest == closed.terms_digest and not one.has_plan]
        if not own or not committee.is_certified(
            offers := own[0].offers, closed.terms_digest, closed.plan, closed.votes, pins
        ):
            return
        unbroken = [vote for vote in closed.votes if vote.is_unbroken]
        is_void = closed.plan == NOTHING and _are_the_holders_own(offers, pins)
        is_void &= committee.is_certified(offers, closed.terms_digest, closed.plan, unbroken, pins)
        sound = [one for one in offers if one.is_sound(pins)]
        for draw in own:
            followed = draw.followed
            draw.followed = None
            draw.has_plan = closed.plan != NOTHING and not draw.is_void
            if draw.has_plan:
                by_date = sorted([*draw.newest_offers.values(), *sound], key=lambda one: one.date_s)
                draw.newest_offers = {one.holder: one for one in by_date}
            if is_void and followed and not _goes_back(offers, draw.newest_offers):
                draw.is_void = True
                self._draws[followed.key] = followed

    @property
    def _size_bytes(self) -> int:
        return sum(len(one.envelope) * (2 if one.followed else 1) for one in self._draws.values())

    def named(self, terms: bytes, mark: bytes) -> Draw:
        for draw in self._draws.values():
            if (draw.digest, draw.mark) == (terms, mark):
                return draw
        raise Refusal(Reason.STALE, "this holder no longer has that noise: ask for it anew")
