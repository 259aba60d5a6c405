"""What a masked round tells every phone alike. Phones sign its hash, and holders add only those that agree.

So it has all that the operator could vary to set one phone apart from its bucket's others: the model, the
kit, the recipe and the comparison. It is JSON, and its hash is of the bytes as they are served.
"""

import statistics
from typing import Annotated, NamedTuple

import msgspec
from blake3 import blake3
from msgspec import Meta, Struct

from layerfold.errors import LayerfoldError
from layerfold.masks import arithmetic, commitments, lengths, sharing
from layerfold.masks.committee import Name, Offer, Pins, Thresholds
from layerfold.privacy import noised_scores
from layerfold.protocol import formats
from layerfold.protocol.layout import Layout
from layerfold.protocol.learning_settings import MAX_CLIP, MAX_WEIGHT, MIN_CLIP
from layerfold.protocol.masking import LEAST_PHONES, LEAST_RATE, MOST_HOLDERS, TERMS_FORMAT, Hex32
from layerfold.protocol.names import Bytes
from layerfold.protocol.privacy import MAX_EPSILON
from layerfold.protocol.recipe import Recipe

MOST_BYTES = 4 << 20
MOST_PHONES = 250_000
OLDEST_OFFER_S = 7 * 86_400
TOKENS, WORDS, COMPARED, COMPARED_WORDS = PARTS = 1, 2, 4, 8
"""What a phone's report may have, as bits."""
SCORES = -TOKENS
"""A *slot* is a layer's index, or the bits of a report, negated. Those have figures and no key.

A phone sends at most one report, and each kind has buckets of its own. So no sum is of only a few scores, and
no two differ by a few. With a budget there is only this one, which every phone sends: a row of
`privacy/noised_scores.py`.
"""
LAYER_FIGURES, SCORE_FIGURES = 3, 7
WHOLE_FACTOR = 256
DEVICE_CLASSES = 8

Model = tuple[str, str, str]
_Factor = Annotated[int, Meta(ge=1, le=16 * WHOLE_FACTOR)]


class NotMasked(LayerfoldError):
    """A phone must send nothing under these terms."""


class LayerTerms(Struct, frozen=True, omit_defaults=True):
    values: Annotated[int, Meta(ge=1, le=2**34)]
    clip: Annotated[float, Meta(ge=MIN_CLIP, le=MAX_CLIP)]
    scales: Hex32 | None = None
    """Only in format 1: the BLAKE3 hash of the file of its gains."""


class Portion(Struct, frozen=True, omit_defaults=True):
    """One maker's part of one layer."""

    factors: Annotated[tuple[_Factor, ...], Meta(min_length=DEVICE_CLASSES, max_length=DEVICE_CLASSES)]
    """Of the weight, by device class. Servers apply a bucket's mean weight, and phones none."""
    phones: Annotated[int, Meta(ge=0)] = 0
    """How many a cell has room for, if not as many as can be. Only aggregators read it."""
    usual_norm: Annotated[float, Meta(ge=0)] = 0.0
    """For gradient importance, in place of the invitation's."""
    grain: Annotated[int, Meta(ge=1, le=2**40)] = 1
    """With a budget: one part of the modulus is so many of the noise's units."""


class Schedule(Struct, frozen=True):
    """What all rounds of one period of a budget share. The noise has a variance of 2^63."""

    first_version: Annotated[int, Meta(ge=0, le=2**53)]
    rounds: Annotated[int, Meta(ge=1, le=100_000)]
    first_layer: Annotated[int, Meta(ge=0)]
    values: Annotated[int, Meta(ge=1, le=2**50)]
    """How many get noise: those of the layers from that one on, with their padding."""
    decay: Annotated[int, Meta(ge=0, le=1023)]
    """The share of each round's noise that the next takes back, in 1024ths."""
    length: Annotated[int, Meta(ge=0, le=2**40)]
    """The most that an update's norm can be, with each layer's integers times its grain."""
    score_grain: Annotated[int, Meta(ge=0, le=2**24)]
    """0 if the round takes no scores."""


class BudgetTerms(Struct, frozen=True, omit_defaults=True):
    epsilon: Annotated[float, Meta(gt=0, le=MAX_EPSILON)]
    delta: Annotated[float, Meta(gt=0, lt=1)]
    schedule: Schedule
    place: Annotated[int, Meta(ge=0)]
    """Of the round in its period."""
    losses: dict[Name, tuple[float, float]] = {}
    """Only in format 1: the centre and the reach of the range to which each maker's phones cut their loss."""


class Terms(Struct, frozen=True, kw_only=True):
    format: int = TERMS_FORMAT
    cluster: Name
    model: Annotated[str, Meta(max_length=64)]
    scope: Annotated[str, Meta(max_length=64)] = ""
    """Tells the model from any other that has had its name."""
    round: Annotated[int, Meta(ge=0)]
    salt: Annotated[str, Meta(max_length=64)]
    """Random, so that a round that is opened again after a restore has other terms."""
    base: str
    """The name of the manifest to train from."""
    recipe: Recipe
    kit: str = ""
    """The name of the only one that a phone may train with."""
    compared: tuple[str, ...] = ()
    """The two manifests whose scores a comparison subtracts."""
    compared_precision: str = ""
    budget: BudgetTerms | None = None
    """With one, a bucket is opened only together with its maker's noise."""
    holders: Annotated[tuple[Offer, ...], Meta(min_length=1, max_length=MOST_HOLDERS)]
    bits: Annotated[int, Meta(ge=arithmetic.LEAST_BITS, le=arithmetic.MOST_BITS)]
    least_phones: Annotated[int, Meta(ge=3)]
    most_phones: Annotated[int, Meta(le=MOST_PHONES)]
    """In a layer's bucket. It sets the length of a delta, and how tightly keys are packed."""
    most_layers: Annotated[int, Meta(ge=1, le=1000)]
    most_examples: Annotated[int, Meta(ge=1, le=MAX_WEIGHT)]
    layers: Annotated[tuple[LayerTerms, ...], Meta(min_length=1, max_length=65_536)]
    makers: dict[Name, tuple[Portion, ...]]
    pads: bool = False
    """The servers take a body that is padded to the length of `Round.fullest_report`. 0.6.0's do not."""

    @property
    def is_even(self) -> bool:
        """Phones send the length of `lengths.py`. A budget has its own."""
        return self.format > 1 and not self.budget

    def __post_init__(self) -> None:
        if len({offer.holder for offer in self.holders}) < len(self.holders):
            raise ValueError("a holder has two offers")
        if self.most_phones < self.least_phones:
            raise ValueError("most_phones is below least_phones")
        if any(len(portions) != len(self.layers) for portions in self.makers.values()):
            raise ValueError("a maker needs one portion for each layer")
        if budget := self.budget:
            noised = (arithmetic.padded(one.values) for one in self.layers[budget.schedule.first_layer :])
            if sum(noised) != budget.schedule.values or budget.place >= budget.schedule.rounds:
                raise ValueError("the budget's schedule is not for these layers or this round")
        if self.format > 1 and (any(one.scales for one in self.layers) or (budget and budget.losses)):
            raise ValueError("only format 1 has scales, or ranges of losses")


def weight(factors: tuple[int, ...], most_examples: int, device_class: int, examples: int) -> int:
    """In 65,536ths of the most that a phone can weigh."""
    counted = min(min(examples, most_examples) * factors[device_class], most_examples * WHOLE_FACTOR)
    return max(1, counted * 256 // most_examples)


class Shape(NamedTuple):
    """Of a slot's row. Every envelope needs those of its slots, so a round works them out once."""

    groups: commitments.Groups
    share_words: int
    commitment_bytes: int


class Round:
    """Terms with their bytes, and what follows from them."""

    def __init__(self, data: Bytes) -> None:
        if len(data) > MOST_BYTES:
            raise LayerfoldError(f"the terms have over {MOST_BYTES} bytes")
        try:
            self.terms = terms = formats.decode(data, Terms, TERMS_FORMAT, "the terms' file")
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise LayerfoldError(f"the terms cannot be read: {error}") from None
        self.data, self.digest = bytes(data), blake3(data).digest()
        self.thresholds = Thresholds.of(len(terms.holders))
        self.packing = sharing.Packing(terms.most_phones)
        self.positions = {offer.holder: position for position, offer in enumerate(terms.holders)}
        self.date_s = statistics.median_low(offer.date_s for offer in terms.holders)
        """By the holders' clocks. Vouchers are judged by it, so that everyone judges alike, at any time."""
        self.model: Model = terms.cluster, terms.model, terms.scope
        """Holders share out memory by it. Nothing secret may rest on it, since the operator writes it."""
        self.noised_layers = (
            range(terms.budget.schedule.first_layer, len(terms.layers)) if terms.budget else range(0)
        )
        has_scores = bool(terms.budget and terms.budget.schedule.score_grain)
        self.noised_slots = (SCORES,) * has_scores + tuple(self.noised_layers)
        self._shapes: dict[int, Shape] = {}

    @classmethod
    def of(cls, terms: Terms) -> "Round":
        return cls(msgspec.json.encode(terms))

    def has_slot(self, slot: int) -> bool:
        if self.terms.budget:
            return slot in self.noised_layers or slot == self.noised_slots[0]
        return self.report_slots(self.fullest_report)[0] <= slot < len(self.terms.layers)

    @property
    def fullest_report(self) -> int:
        """The bits of all the parts that a report may have, without a budget."""
        return sum(PARTS) if self.terms.compared else TOKENS | WORDS

    def report_slots(self, report: int) -> list[int]:
        """Those of a report with these bits, rising. Format 1 had one for each part."""
        if self.terms.format == 1:
            return [-part.bit_length() for part in reversed(PARTS) if report & part]
        return [-report] if report else []

    def parts(self, slot: int) -> list[int]:
        """Those in the row of a report's slot, in order."""
        return [PARTS[~slot]] if self.terms.format == 1 else [part for part in PARTS if -slot & part]

    def hides_squares(self, slot: int, phones: int) -> bool:
        """A sum and a sum of squares give two phones' scores, so the second takes one phone more."""
        return slot < 0 and self.terms.is_even and phones <= self.terms.least_phones

    def row_words(self, slot: int) -> int:
        """Without its blinds."""
        if slot < 0 and self.terms.budget:
            return noised_scores.PART_WORDS * (1 + bool(self.terms.compared))
        return SCORE_FIGURES * len(self.parts(slot)) if slot < 0 else self.packing.words + LAYER_FIGURES

    def shape(self, slot: int) -> Shape:
        if not (found := self._shapes.get(kind := min(slot, 0))):
            groups = self._groups(kind)
            share_words = self.row_words(kind) + commitments.BLINDS * len(groups)
            found = self._shapes[kind] = Shape(groups, share_words, commitments.POINT_BYTES * len(groups))
        return found

    def groups(self, slot: int) -> commitments.Groups:
        return self.shape(slot).groups

    def _groups(self, slot: int) -> commitments.Groups:
        """A key needs no commitment, since it proves itself by opening its sum. Format 1 had none."""
        words = self.row_words(slot)
        if not self.terms.is_even:
            return commitments.grouped([range(words)] if slot < 0 and self.terms.format > 1 else [], words)
        if slot >= 0:
            return commitments.grouped([range(self.packing.words, words)], words)
        squares = [at for at in range(words) if at % SCORE_FIGURES > SCORE_FIGURES // 2]
        return commitments.grouped([sorted(set(range(words)) - set(squares)), squares], words)

    def share_words(self, slot: int) -> int:
        return self.shape(slot).share_words

    def commitment_bytes(self, slot: int) -> int:
        return self.shape(slot).commitment_bytes

    def code_bytes(self, slot: int) -> int:
        return 0 if slot < 0 else arithmetic.code_bytes(self.terms.layers[slot].values, self.terms.bits)

    def weight(self, maker: str, slot: int, device_class: int, examples: int) -> int:
        if slot < 0:
            return 1
        return weight(
            self.terms.makers[maker][slot].factors, self.terms.most_examples, device_class, examples
        )

    def frame(self, layout: Layout, index: int, gains: Bytes = b"") -> arithmetic.Frame:
        """`gains` is the layer's file of scales, or empty if the terms name none."""
        own = self.terms.layers[index]
        if own.values != layout.layers[index].size or own.scales != hash_of_scales(gains):
            raise NotMasked(f"layer {index} or its scales are not those that the terms name")
        return arithmetic.Frame(
            self.digest, index, layout.layers[index], gains, self.terms.bits, bool(self.terms.budget)
        )

    def require_safe(
        self,
        pins: Pins,
        base: str,
        date_s: float,
        least_holders: int | None = None,
        least_phones: int = LEAST_PHONES,
        is_made: bool = False,
    ) -> None:
        """A phone's rule. `base` is the manifest that it trains from. By default all pinned holders must sit.

        With fewer seats, fewer holders need to collude, and the operator chooses which ones sit.
        An earlier format serves only to send an update that `is_made` already.
        """
        terms = self.terms
        if terms.format != TERMS_FORMAT and not is_made:
            raise NotMasked(f"the terms have format {terms.format}, under which the operator can hush phones")
        if terms.is_even and lengths.usual_steps(terms.bits, terms.most_phones) < lengths.LEAST_STEPS:
            raise NotMasked(f"{terms.bits} bits are too few for buckets of {terms.most_phones}")
        if terms.recipe.rate < LEAST_RATE:
            raise NotMasked(f"the recipe's rate is under {LEAST_RATE}, so deltas could round to zeros")
        self.require_holders(pins, date_s, least_holders, least_phones)
        if terms.base != base:
            raise NotMasked("the terms are for another version than the invitation")

    def require_holders(
        self, pins: Pins, date_s: float, least_holders: int | None, least_phones: int
    ) -> None:
        """The part of that rule which says who can open a body, and in how small a sum."""
        terms, least_holders = self.terms, least_holders or len(pins)
        if unknown := [offer.holder for offer in terms.holders if not offer.is_sound(pins)]:
            raise NotMasked(f"no key that this app pins signed a usable offer of the holder {unknown[0]}")
        if len(terms.holders) < least_holders:
            raise NotMasked(f"the round has {len(terms.holders)} holders, and this app needs {least_holders}")
        # The operator could gather old offers whose keys have leaked since. One that is down has one too.
        old = sum(abs(date_s - offer.date_s) > OLDEST_OFFER_S for offer in terms.holders)
        if old > self.thresholds.holders - self.thresholds.votes:
            raise NotMasked(f"{old} holders' offers are over a week from this phone's date")
        if terms.least_phones < least_phones:
            raise NotMasked(
                f"buckets of {terms.least_phones} would be opened, and this app needs {least_phones}"
            )


def hash_of_scales(gains: Bytes) -> str | None:
    return blake3(gains).hexdigest() if gains else None
