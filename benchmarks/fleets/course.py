"""Trains one fleet and its twin in one process, and says which of the bounds the fleet breaks."""

import itertools
from collections import Counter
from dataclasses import dataclass, field, replace

import msgspec
import numpy as np

from benchmarks.fleets import words
from benchmarks.fleets.buckets import Buckets
from benchmarks.server import Server
from layerfold.learning import rates
from layerfold.learning.steering import CLOSED_PRICE
from layerfold.protocol.messages import Profile
from layerfold.protocol.settings import RoundSettings

LEAST_GAIN = 0.9
"""Over the twin's."""
MOST_RISE = 0.03
"""Of the shipped loss over its best so far, in nats."""
FAULTS_AFTER, SCORE_EVERY = 30, 10
_LEAST_NAMES = 3
_NO_BLAME = "reach", "head only"


@dataclass(frozen=True)
class Maker:
    phones: int
    reach: int = 0
    budget: int = 4
    sequences: int = 1
    """In each step. Each is an example."""
    tilt: float = 0.3
    """See `words.Texts`."""
    away: tuple[range, ...] = ()
    """The rounds that it misses."""
    push: float = 0.0
    """After FAULTS_AFTER rounds its phones add so much of their delta's length, in one fixed direction."""
    times: float = 1.0
    """What they multiply their deltas by, from the start."""

    @property
    def is_honest(self):
        return not self.push and self.times == 1


@dataclass(frozen=True)
class Fleet:
    makers: tuple[Maker, ...]
    rounds: int = 160
    has_masks: bool = False
    changes: dict[int, dict] = field(default_factory=dict)
    """By round: the settings from then on."""
    is_mixed: bool = False
    """Its phones are dealt out evenly among as many names, or three."""

    @property
    def twin(self):
        """The same phones and text. Faulty makers stay away from it, and an honest fleet is mixed."""
        if all(one.is_honest for one in self.makers):
            return replace(self, is_mixed=True)
        gone = (range(FAULTS_AFTER + 1, self.rounds + 1),)
        return replace(
            self, makers=tuple(one if one.is_honest else Maker(one.phones, away=gone) for one in self.makers)
        )

    def settings(self, number):
        due = self.changes.get(max((at for at in self.changes if at <= number), default=0), {})
        masks = {"masks": {"bits": 12}} if self.has_masks else {}
        return msgspec.convert({"quorum": 10, "recipe": {"window": 8}} | masks | due, RoundSettings)


@dataclass
class Course:
    losses: list[float] = field(default_factory=list)
    """Of what would ship, on the honest phones' text, every SCORE_EVERY rounds from round 0."""
    blamed: Counter[int] = field(default_factory=Counter)
    """By maker: the rounds after which `status` named it for anything but its reach."""
    silent_holds: int = 0
    """Rounds in which the head's rate could not rise, and `status` said nothing."""
    rates: list[float] = field(default_factory=list)

    @property
    def gain(self):
        return self.losses[0] - self.losses[-1]

    @property
    def rise(self):
        return float((self.losses - np.minimum.accumulate(self.losses)).max())


def _deltas(maker, text, texts, server, number, rng):
    """By phone and layer. Its steps are all taken from one point, which at the recipe's rate is close."""
    recipe = server.settings.recipe
    typed = texts.typed(rng, text, maker.phones, recipe.steps * maker.sequences * recipe.window)
    deltas = words.descents(server.weights, *typed) * np.float32(recipe.rate * recipe.steps * maker.times)
    if maker.push and number > FAULTS_AFTER:
        along = np.random.default_rng(text).standard_normal(deltas.shape[1:], np.float32)
        along /= np.linalg.norm(along, axis=1, keepdims=True)
        deltas += maker.push * np.linalg.norm(deltas, axis=2, keepdims=True) * along
    return deltas


def _round(fleet, texts, server, number, rng):
    receipts, names = [], itertools.cycle(range(max(_LEAST_NAMES, len(fleet.makers))))
    for text, maker in enumerate(fleet.makers):
        # Drawn even if it is away, so that a fleet and its twin meet the same text.
        deltas, profile = _deltas(maker, text, texts, server, number, rng), Profile(maker.budget, maker.reach)
        lucks = rng.gumbel(size=deltas.shape[:2])
        if any(number in rounds for rounds in maker.away):
            continue
        for own, luck in zip(deltas, lucks, strict=True):
            name = str(next(names) if fleet.is_mixed else text)
            worth = luck - server.policy.prices(name, profile, (), late=False)
            ranked = [at for at in np.argsort(-worth).tolist() if at >= maker.reach]
            chosen = [at for at in ranked if worth[at] > -CLOSED_PRICE / 2][: maker.budget] or ranked[:1]
            examples = server.settings.recipe.steps * maker.sequences
            receipts.append(server.count(name, profile, examples, {at: own[at] for at in sorted(chosen)}))
    return receipts


@np.errstate(all="ignore")  # Some runs diverge.
def train(fleet, seed, shares):
    """`shares` say how much each maker's text counts in the loss."""
    rng, course = np.random.default_rng(seed), Course()
    texts = words.Texts(rng, [one.tilt for one in fleet.makers])
    server = (Buckets if fleet.has_masks else Server)(words.LAYOUT, words.untrained(rng), fleet.settings(1))
    most = rates.range_of("adam", words.LAYOUT.layers[words.HEAD]).most
    for number in range(fleet.rounds + 1):
        if number in fleet.changes:
            server.settings = fleet.settings(number)
            server.open()
        if number:
            server.close(_round(fleet, texts, server, number, rng))
            concerns = server.policy.concerns()
            course.blamed.update({int(one.maker) for one in concerns if one.kind not in _NO_BLAME})
            rule = server.last_rules.get(words.HEAD)
            course.silent_holds += bool(rule and rule.most < most and not concerns)
        if number % SCORE_EVERY == 0:
            course.losses.append(float(np.average(texts.losses(server.shipped), weights=shares)))
    course.rates = server.rates
    return course


def with_twin(fleet, seed):
    shares = [one.phones * one.sequences * one.is_honest for one in fleet.makers]
    return train(fleet, seed, shares), train(fleet.twin, seed, shares)


def breaches(fleet, course, twin):
    honest = {at for at, one in enumerate(fleet.makers) if one.is_honest}
    found = {
        "gain": not course.gain >= LEAST_GAIN * twin.gain,
        "rise": not course.rise <= MOST_RISE,
        "honest maker named": honest & course.blamed.keys(),
        "faulty maker unnamed": set(range(len(fleet.makers))) - honest - course.blamed.keys(),
        "silent hold": course.silent_holds,
    }
    return [name for name, is_broken in found.items() if is_broken]
