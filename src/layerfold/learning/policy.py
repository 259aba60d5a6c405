"""Every learning decision of a round, as a pure function of the state published with its base version."""

import math
from collections.abc import Mapping, Sequence

import numpy as np
from msgspec.structs import replace

from layerfold.learning import grid, old_reach, rates, splits, steering, votes, weighting, whitening
from layerfold.learning.cohort import DEVICE_CLASSES, Cohort, Reals, Receipts, tally
from layerfold.learning.gathering import Crowd, unheld
from layerfold.learning.leans import Pushes
from layerfold.learning.optimiser import method
from layerfold.learning.paces import paces_for, set_aside
from layerfold.learning.probe import Meter
from layerfold.learning.state import LearningState
from layerfold.protocol.layout import Layout
from layerfold.protocol.learning_settings import MAX_CLIP, MAX_WEIGHT, MIN_CLIP
from layerfold.protocol.messages import Profile
from layerfold.protocol.pace import Pace
from layerfold.protocol.settings import RoundSettings

LATE_DISCOUNT = 30.0
"""Enough to outweigh any price and any plausible difference in gradients."""
WEIGHT_PER_EXAMPLE = 16
LEAST_USUAL_WEIGHT = 256
"""No weight is below 1, so this bounds how far a maker can be cut."""
NAMED_ROUNDS = 3
NAMED_FREEDOM = 0.9
"""Of the top block. No block may then rise over nine times its first rate, which few do in any case."""
OUTGROWN_CLIP = 0.95
"""Deltas that fill so much of it, on average, will grow as it does."""
LAST_OLD_FORMAT = 7
"""Of the ledger. Release 0.7.0 may take part in such a round, so a pace gets no field that it would drop."""


class Policy:
    """Build one for each round. The calls made for each phone only look things up."""

    def __init__(
        self,
        state: LearningState,
        layout: Layout,
        settings: RoundSettings,
        ledger_format: int = LAST_OLD_FORMAT + 1,
    ) -> None:
        makers = votes.at_rate(state.makers, state.last_phone_rate, settings.recipe.rate)
        self._state = state = replace(state, makers=makers)
        self._layers = layout.layers
        self._blocks = [index for index, layer in enumerate(layout.layers) if layer.kind == "block"]
        self._quorum, self._masks = settings.quorum, settings.masking
        self._phone_rate = settings.recipe.rate
        # Apps count examples as they please, so no more than one is believed for each of a phone's steps.
        self._examples = min(state.median_examples, settings.recipe.steps)
        self._max_share, self._most_layers = settings.max_maker_share, settings.max_layers
        self._learning = learning = settings.learning
        self._paces = paces_for(state, learning, layout.layers)
        self._is_old = ledger_format <= LAST_OLD_FORMAT
        self.suspects = splits.suspects(state.splits)
        """The makers whose buckets are judged one by one."""
        self._text = self._examples * settings.recipe.window

        self._controllers = state.controllers if learning.steering_gain else {}
        zeros = [0.0] * len(layout.layers)
        known = [controller.prices for controller in self._controllers.values()]
        self._newcomer = steering.Controller(np.median(known or [zeros], axis=0).tolist(), zeros)

        # Until the usual number is known all weigh alike, unless release 0.1 may have weighed some already.
        unknown = learning.max_examples if state.format == 1 else 1
        most = weighting.MOST_USUAL_PHONES * state.median_examples or unknown
        self._max_examples = min(learning.max_examples, most)
        least = (
            LEAST_USUAL_WEIGHT / state.median_examples if state.format > 2 and state.median_examples else 0
        )
        self._weight_per_example = min(max(WEIGHT_PER_EXAMPLE, least), MAX_WEIGHT / self._max_examples)
        self._factors = weighting.factors(state.coverage, by_device=learning.weights == "device")
        self._lag = self._phone_rate / state.phone_rate if state.phone_rate else 1.0
        self._sound_norms = votes.sound_norms(state.makers, state.median_norms, self._lag)
        self._credits = votes.credits(state.makers, self._sound_norms)
        self._usual_norms = votes.shown_norms(
            state.makers if settings.recipe.importance else {}, state.median_norms
        )
        self._meters = {
            index: Meter(layout.layers[index], pace.probe)
            for index, pace in self._paces.items()
            if pace.probe
        }

    def prices(self, maker: str, profile: Profile, by_layer: Sequence[int], late: bool) -> list[float]:
        """The prices for one invitation. `late` says that the round only waits for layers below Q.

        Until then `by_layer` is not used: it lags invitations by minutes, and prices would oscillate.
        """
        prices = list(self._controllers.get(maker, self._newcomer).prices)
        for layer in self.closed_layers(maker):
            prices[layer] = steering.CLOSED_PRICE
        if not late:
            return prices
        return [
            price - LATE_DISCOUNT * (count < self._quorum)
            for price, count in zip(prices, by_layer, strict=True)
        ]

    def closed_layers(self, maker: str) -> list[int]:
        return self._controllers.get(maker, self._newcomer).closed if self._masks else []

    def usual_norms(self, maker: str) -> tuple[float, ...]:
        """What a phone measures its gradients' importance against. Empty to go by prices alone."""
        return self._usual_norms.get(maker, ())

    def usual_norm(self, layer: int) -> float:
        return self._state.median_norms[layer]

    def weight(self, maker: str, profile: Profile, layer: int, examples: int) -> int:
        if self._learning.weights == "examples":
            return max(1, min(examples, self._learning.max_examples))
        factors, credits = self._factors.get(maker), self._credits.get(maker)
        factor = factors[profile.device_class][layer] if factors else 1.0
        counted = min(min(examples, self._max_examples) * factor, self._max_examples)
        return max(1, round(counted * self._weight_per_example * (credits[layer] if credits else 1.0)))

    @property
    def most_examples(self) -> int:
        """This, `factors` and `credit` are the parts of `weight`. A masked round's terms have two."""
        return math.ceil(self._max_examples)

    def factors(self, maker: str, layer: int) -> list[float]:
        """By device class."""
        factors = self._factors.get(maker) if self._learning.weights != "examples" else None
        return [own[layer] for own in factors] if factors else [1.0] * DEVICE_CLASSES

    def credit(self, maker: str, layer: int) -> float:
        credits = self._credits.get(maker) if self._learning.weights != "examples" else None
        return credits[layer] if credits else 1.0

    def clip(self, layer: int) -> float:
        """A change to this rule needs a new format of the state, since an upgrade can come in mid-round."""
        learning, norms = self._learning, self._state.median_norms
        if self._state.format == 1:
            # Release 0.1 may have begun this round, and the clip that it used is the unit of its sums.
            adaptive, guess = learning.clip_factor * norms[layer], 1.0
        else:
            adaptive = learning.clip_factor * (norms[layer] or max(norms))
            # Momentum remembers a large mean for dozens of rounds, so guess low: one step on a gradient of 1.
            guess = self._phone_rate if learning.clip_factor and learning.optimiser != "mean" else 1.0
        return min(MAX_CLIP, max(MIN_CLIP, adaptive or learning.first_clip or guess))

    def grid_exponent(self, layer: int) -> int | None:
        """A plain mean has no grid, since that rounds a very quiet tensor to zeros."""
        if self._learning.optimiser == "mean" and not self._learning.clip_factor:
            return None
        state, clip = self._state, self.clip(layer)
        examples = min(state.median_examples or 1, self._max_examples)
        weight = examples * (1 if self._learning.weights == "examples" else self._weight_per_example)
        norm = min(clip, state.median_norms[layer] or clip)
        return grid.exponent(norm, weight, self._layers[layer].size, state.evenness.get(layer, 0.0))

    def meter(self, layer: int) -> Meter | None:
        """What measures an update's agreement. None until the layer has stepped with feedback."""
        return self._meters.get(layer)

    def _pushes(self, cohort: Cohort) -> Pushes:
        layers = range(len(self._layers))
        clips, freedom = np.array([self.clip(i) for i in layers]), self._freedom(self._state.makers)
        limits = np.array([rates.held_back(freedom[i], self._paces.get(i) or Pace(0.0)) for i in layers])
        return Pushes.of(cohort, np.array(self._state.median_norms), clips, self._meters, limits)

    def _excess(self, cohort: Cohort) -> Reals:
        """`weighting.excess`. Its sums are of integers, so their order does not matter."""
        layers, shape = range(len(self._layers)), (len(cohort.makers), len(self._layers))
        factors = np.reshape(
            [self.factors(m, at) for m in cohort.makers for at in layers], (*shape, DEVICE_CLASSES)
        )
        cells, most = (cohort.maker[cohort.phone], cohort.layer), self._max_examples
        factor, examples = factors[*cells, cohort.device_class[cohort.phone]], cohort.examples[cohort.phone]
        uncut, usual = (
            tally(
                shape,
                cells,
                np.ceil(LEAST_USUAL_WEIGHT * np.minimum(np.minimum(each, most) * factor, most)).astype(
                    np.int64
                ),
            )
            for each in (examples, self._state.median_examples or most)
        )
        is_open = np.reshape([~np.isin(layers, self.closed_layers(maker)) for maker in cohort.makers], shape)
        return weighting.excess(cohort, uncut, usual, is_open)

    def _observe(self, cohort: Cohort, pushes: Pushes) -> tuple[dict[str, votes.Maker], list[float]]:
        """The makers and the usual norms, with this round added."""
        state = self._state
        known = votes.without_stale_norms(state.makers, state.coverage)
        seen = votes.observe(known, cohort, pushes, self._excess(cohort), state.rounds + 1)
        return seen, votes.usual_norms(state.median_norms, known, seen, self._phone_rate, self._quorum)

    def concerns(self) -> list[votes.Concern]:
        """For `status`. A maker that has fallen silent is soon left out."""
        state = self._state
        found = votes.concerns(state.makers, self._sound_norms, state.median_examples)
        found = [each for each in found if state.rounds - state.makers[each.maker].last_round < NAMED_ROUNDS]
        is_held = self._top_freedom(state.makers) < NAMED_FREEDOM and self._learning.optimiser != "mean"
        return found + [votes.Concern("", "head only")] * is_held

    def rules(self, receipts: Receipts) -> list[rates.Rule]:
        """How `optimiser.step` is to set each layer's rate."""
        cohort = Cohort.of(receipts, len(self._layers))
        weights = cohort.by_maker_and_layer(cohort.weight)
        shares = weights / np.maximum(weights.sum(axis=0), 1)
        # A maker may have as much of a layer as it has of the round, so silent and cut makers slow nobody.
        phones = cohort.by_maker_and_reach().sum(axis=1, keepdims=True) / max(1, len(receipts))
        credits = [self.credit(maker, at) for maker in cohort.makers for at in range(len(self._layers))]
        due = phones * np.reshape(credits, shares.shape)
        over_cap = (shares / np.maximum(self._max_share, due / due.sum(axis=0))).max(axis=0, initial=1)
        factors = (self._learning.rate / over_cap).tolist()
        if self._learning.optimiser == "mean":
            return [rates.Rule(factor) for factor in factors]

        pushes = self._pushes(cohort)
        seen, usual = self._observe(cohort, pushes)
        sound = votes.sound_norms(seen, usual, self._lag)
        faulty = np.array([votes.outsized(each, sound) for each in cohort.median_norms()], bool)
        faulty &= self._learning.weights != "examples"  # No cut would ever end the wait.
        is_held = (faulty.reshape(shares.shape) & (shares > phones / 10)).any(axis=0)
        ranges = [rates.range_of(method(self._learning.optimiser, layer), layer) for layer in self._layers]
        paces = [
            rates.anchored(self._paces.get(i) or Pace(each.first), each) for i, each in enumerate(ranges)
        ]
        if not self._is_old:
            paces = [rates.suited(pace, self._learning.rate, self._text) for pace in paces]
        units, is_linear = self._units(cohort, paces, usual), self._learning.optimiser == "momentum"
        current = [rates.converted(pace, *unit, is_linear) for pace, unit in zip(paces, units, strict=True)]
        trainers = weighting.usual_trainers(self._state.coverage, cohort)
        whitened = self._most_whitening(trainers)
        floors = self._floors(cohort, trainers, current, ranges)
        within_reach = self._most_by_reach(seen, trainers, current, ranges)
        ample = float(trainers[self._blocks].max(initial=0)) / steering.AMPLE_PHONES
        return [
            rates.Rule(
                factors[index] * rates.fullness(pace, len(cohort), self._text, ample),
                paces[index],
                least=max(within.least, floors[index]),
                most=min(
                    within.most,
                    max(pace.rate, within.least, floors[index]) if is_held[index] else math.inf,
                    within_reach[index],
                ),
                believed=(lowest, highest),
                damping=float(pushes.damping[index]),
                calm=within.first,
                unit=units[index][0],
                rescaling=units[index][1],
                is_linear=is_linear,
                phones=len(cohort),
                whitening=whitened[index],
            )
            for index, (pace, within, (lowest, highest)) in enumerate(
                zip(current, ranges, pushes.believed.tolist(), strict=True)
            )
        ]

    def _units(
        self, cohort: Cohort, paces: Sequence[Pace], usual: Sequence[float]
    ) -> list[tuple[float, float]]:
        """By layer, as `rates.measured` gives them. Manifests show how lengths change, so they are rough."""
        clips, found = [self.clip(index) for index in range(len(paces))], []
        lengths = cohort.lengths(np.array(clips)).tolist()
        rate = max(self._phone_rate, votes.LEAST_PHONE_RATE)
        for pace, length, clip, norm in zip(paces, lengths, clips, usual, strict=True):
            # One maker's faint deltas must not wipe the state out. A first step's clip may be a low guess.
            least = norm / votes.FAINT if pace.unit else norm
            is_imposed = self._lag != 1 or length > OUTGROWN_CLIP * clip
            found.append(
                rates.measured(pace, length and rate * votes.rough(max(length, least) / rate), is_imposed)
            )
        return found

    def _most_whitening(self, trainers: Reals) -> list[float]:
        if self._learning.optimiser != "muon":
            return [0.0] * len(trainers)
        return list(map(whitening.most_share, self._layers, (trainers * self._examples).tolist()))

    def _floors(
        self, cohort: Cohort, trainers: Reals, paces: Sequence[Pace], ranges: Sequence[rates.Range]
    ) -> list[float]:
        """The reach limit may have held a block's own search back, so it can borrow the top blocks'."""
        anchors, blocks = [pace.anchor for pace in paces], self._blocks
        top = rates.usual_anchor([paces[index] for index in blocks[2 * len(blocks) // 3 :]])
        supply = steering.supply(trainers[blocks])
        for index, share in zip(blocks, supply.tolist(), strict=True):
            anchors[index] = share * max(anchors[index], min(top, ranges[index].first))
        plenty = self._plenty(cohort, rates.FLOOR_ROUNDS)
        whitened = sum(paces[index].whitening for index in blocks) / max(1, len(blocks))
        by_kind = {"block": plenty, "head": max(plenty, rates.WHITENED_PLENTY * whitened)}
        return [
            rates.floor(layer, pace, anchor, by_kind[layer.kind])
            for layer, pace, anchor in zip(self._layers, paces, anchors, strict=True)
        ]

    def _most_by_reach(
        self,
        makers: Mapping[str, votes.Maker],
        trainers: Reals,
        paces: Sequence[Pace],
        ranges: Sequence[rates.Range],
    ) -> list[float]:
        """A block that has too few phones to step is no measure for the others."""
        moving = [index for index in self._blocks if 2 * trainers[index] >= self._quorum] or self._blocks
        fastest = max((paces[index].rate for index in moving), default=0.0)
        freedom, over_first = self._freedom(makers), rates.most_over_first(self._top_freedom(makers))
        most = [math.inf] * len(paces)
        for index in self._blocks:
            over_fastest = rates.most_over_fastest(freedom[index], paces[index])
            most[index] = min(fastest * over_fastest, ranges[index].first * over_first)
        return most

    def _top_freedom(self, makers: Mapping[str, votes.Maker]) -> float:
        reach = votes.reach(makers, len(self._layers))[self._blocks[-1]] if self._blocks else 1.0
        return float(reach**self._learning.reach_power)

    def _freedom(self, makers: Mapping[str, votes.Maker]) -> Reals:
        """Each layer's most rate, as a share of the fastest block's.

        The mean of a block that some phones cannot reach is biased, and feedback cannot see a bias.
        """
        reach = (old_reach.reach if self._is_old else votes.reach)(makers, len(self._layers))
        freedom = np.ones(len(self._layers))
        for index in self._blocks:
            if reach[index] < reach[self._blocks[-1]]:
                freedom[index] = (reach[index] / reach[self._blocks[-1]]) ** self._learning.reach_power
        return freedom

    def _plenty(self, cohort: Cohort, rounds: int) -> float:
        weights = sum(layer.size for layer in self._layers)
        return steering.plenty(cohort, self._examples, rounds, weights)

    def _targets(self, cohort: Cohort, unused: Sequence[int] = ()) -> Reals:
        freedom = self._freedom(self._state.makers)
        plenty = self._plenty(cohort, min(self._state.rounds, steering.REMEMBERED_ROUNDS))
        plenty = max(plenty, self._whitening_if_even(cohort))
        slope = steering.loosened(self._learning.coverage_slope, freedom, plenty, self._state.rounds)
        heads = [index for index, layer in enumerate(self._layers) if layer.kind == "head"]
        heads = heads if self._learning.coverage_slope else []
        return steering.targets(cohort, self._aimed_quorum(cohort), slope, heads, unused)

    def _whitening_if_even(self, cohort: Cohort) -> float:
        """A whitened block makes good use of its phones wherever it lies, so those are spread evenly."""
        trainers = np.full(len(self._layers), cohort.slots.sum() / len(self._layers))
        return sum(self._most_whitening(trainers)) / max(1, len(self._blocks))

    def _aimed_quorum(self, cohort: Cohort) -> int:
        if not (self._masks and cohort):
            return self._quorum
        by_maker = weighting.usual_phones(self._state.coverage, cohort)
        return max(self._quorum, steering.bucket_quorum(by_maker, self._masks.least_phones))

    def _gathered(self, cohort: Cohort, targets: Reals, unused: list[int]) -> tuple[Reals, list[list[int]]]:
        """By maker: its targets on the layers that were open to it, and the layers to close next."""
        if not self._masks:
            return targets, [[] for _ in cohort.makers]
        served = np.flatnonzero(2 * targets.sum(axis=0) >= self._aimed_quorum(cohort))
        served, targets, to_close = np.setdiff1d(served, np.array(unused, int)), targets.copy(), []
        usual = weighting.usual_phones(self._state.coverage, cohort)
        for index, closed in enumerate(map(self.closed_layers, cohort.makers)):
            crowd = Crowd(cohort, index, self._masks.least_phones)
            targets[index] = crowd.targets(targets[index], closed, unused)
            to_close.append(crowd.to_close(served, unused, usual[index], self._state.rounds))
        return targets, to_close

    def _aims(self, cohort: Cohort) -> tuple[Reals, list[int]]:
        """The targets, and the layers that they leave out because phones pass them over at any price."""
        targets = self._targets(cohort)
        prices = [self._controllers.get(maker, self._newcomer).prices for maker in cohort.makers]
        unused = steering.passed_over(np.reshape(prices, targets.shape), cohort.by_maker_and_layer(), targets)
        return self._targets(cohort, unused) if unused else targets, unused

    def targets(self, receipts: Receipts) -> list[float]:
        """How many of these phones the prices aim to have on each layer."""
        by_maker, _ = self._aims(Cohort.of(receipts, len(self._layers)))
        return [float(count) for count in by_maker.sum(axis=0)]

    def advance(self, receipts: Receipts, paces: Mapping[int, Pace | None]) -> LearningState:
        """The state to publish with the version that these receipts made. `paces` come from its steps."""
        state = self._state
        cohort = Cohort.of(receipts, len(self._layers))
        coverage = weighting.observe(state.coverage, cohort)
        controllers = {maker: each for maker, each in self._controllers.items() if maker in coverage}
        if gain := self._learning.steering_gain:
            offered = unheld(cohort, [*map(self.closed_layers, cohort.makers)], self._most_layers)
            targets, unused = self._aims(offered)
            targets, to_close = self._gathered(offered, targets, unused)
            counts = cohort.by_maker_and_layer()
            shared = steering.signal(counts.sum(axis=0), targets.sum(axis=0))
            short = steering.shortfall(counts.sum(axis=0), targets.sum(axis=0), self._quorum)
            for index, maker in enumerate(cohort.makers):
                controller = controllers.get(maker, self._newcomer)
                controller = steering.steer(
                    controller, counts[index], targets[index], gain, shared, short, unused
                )
                controllers[maker] = replace(controller, closed=to_close[index])
        seen, usual = self._observe(cohort, self._pushes(cohort))
        found = self._paces | {layer: pace for layer, pace in paces.items() if pace}
        return LearningState(
            rounds=state.rounds + 1,
            median_norms=usual,
            phone_rate=votes.followed_rate(state.phone_rate, self._phone_rate),
            last_phone_rate=self._phone_rate,
            median_examples=votes.usual_examples(state.median_examples, seen, self._quorum),
            controllers=dict(sorted(controllers.items())),
            coverage=coverage,
            makers=seen,
            optimiser=self._learning.optimiser,
            paces=dict(sorted(found.items())),
            resting=set_aside(state, self._learning.optimiser),
            evenness=state.evenness,
        )
