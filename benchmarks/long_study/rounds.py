"""One training of the narrow model, in which every phone of every round takes its own gradient.

The product's policy and optimiser make every decision of the servers, from real receipts.
"""

import sys
import time
from typing import Literal

import numpy as np
from msgspec import Struct

from benchmarks.long_study import text
from benchmarks.long_study.model import BLOCKS, LAYERS, Trained
from benchmarks.long_study.released import Released
from benchmarks.server import Plan, Server
from layerfold.learning import choice, probe
from layerfold.protocol.messages import CountedLayer, Profile, Receipt
from layerfold.protocol.recipe import RecipeSettings
from layerfold.protocol.settings import RoundSettings
from layerfold.sim.phones.population import MAKER_SHARES, MAKERS, Population, battery_costs

PHONE_RATE = RecipeSettings().rate
FLEET = 100_000
"""Rounds draw from so many phones. Each has new text every time."""
PUSHER = MAKER_SHARES.index(0.1)


class Run(Plan, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    width: int = 16
    threads: int = 1
    text: str = "third"
    seed: int = 0
    rounds: int = 600
    phones: int = 5000
    score_every: int = 50
    rule: Literal["ours", "released"] = "ours"
    choice: Literal["importance", "priced", "all"] = "importance"
    """By prices, battery and each phone's own gradient, by the first two, or every layer on every phone."""
    recomputing: float = float(RecipeSettings().recompute)
    shuffled: float = 0.0
    """These two are `Population`'s."""
    push: float = 0.0
    """The share of the clip that each phone of one maker adds along the trace."""
    push_after: int = 0
    push_until: int = 10**9
    push_every: int = 1
    """In which rounds it does."""
    push_swings: bool = False
    """It pushes to and fro along one fixed direction instead, to set off the limit on swings."""
    epsilon: float = 0.0
    """The budget for all of `rounds`. 0 is no privacy."""
    budget_rounds: int = 0
    """If the budget is to last longer than the run."""
    turns: int = 3
    open_layers: int = 4


class Curve(Struct):
    """One entry for each scored round, the first being the pre-trained model."""

    rounds: list[int] = []
    losses: list[list[float]] = []
    """Of the weights that a release would have: held-out nats a token, by maker."""
    raw_losses: list[list[float]] = []
    """Of the weights that phones train from."""
    moved: list[list[float]] = []
    """By layer: how far the first kind moved since the last entry, over their length at the start."""
    rates: list[list[float]] = []
    named: dict[str, int] = {}
    """For how many rounds `status` would have named each maker as steering."""

    def gains(self, since: int, until: int) -> np.ndarray:
        return np.subtract(*(self.losses[self.rounds.index(number)] for number in (since, until)))

    def gain(self, since: int = 0, until: int = 0) -> float:
        return float(self.gains(since, until or self.rounds[-1]) @ MAKER_SHARES)


class Fleet:
    """The phones, as arrays."""

    def __init__(self, run: Run) -> None:
        population = Population(seed=run.seed, shuffled=run.shuffled, recomputing=run.recomputing)
        phones = population.sample(FLEET, 0)
        kinds = {}
        self.kind = np.array([kinds.setdefault((one.maker, one.profile), len(kinds)) for one in phones])
        self.kinds: list[tuple[str, Profile]] = list(kinds)
        self.writer = np.array([one.true_maker for one in phones])
        self.budgets, self.reaches = np.array([(one.budget, one.reach) for _, one in kinds]).T
        self.pushes = np.array([maker == MAKERS[PUSHER] for maker, _ in kinds])


class Training:
    def __init__(self, run: Run) -> None:
        self.run, self.model, self.text = run, text.pretrained(run.width, run.threads), text.Text(run.text)
        self.fleet = Fleet(run)
        # Whatever the rule, one seed meets the same phones with the same text.
        self._phones_rng, self.rng = (np.random.default_rng([run.seed, stream]) for stream in (0, 1))
        quorum = 1 if run.choice == "all" else min(20, max(2, run.phones // 50))
        settings = RoundSettings(goal=run.phones, quorum=quorum, learning=run.learning)
        self.server = self.make_server(self.model.layout, self.model.by_layer(self.model.weights), settings)

    def make_server(self, *arguments) -> Server:
        return Released(*arguments) if self.run.rule == "released" else self.run.server(*arguments)

    @np.errstate(all="ignore")  # Some runs diverge.
    def train(self, name: str = "") -> Curve:
        run, curve, model, start_s = self.run, Curve(), self.model, time.monotonic()
        lengths, last = [np.linalg.norm(each) for each in self.server.weights], model.weights.copy()
        for number in range(run.rounds + 1):
            if number:
                drawn = self._phones_rng.choice(FLEET, run.phones, replace=False)
                self.round(
                    number, self.fleet.kind[drawn], self.text.draw(self.fleet.writer[drawn], self._phones_rng)
                )
                for maker in {
                    each.maker for each in self.server.policy.concerns() if each.kind == "steering"
                }:
                    curve.named[maker] = curve.named.get(maker, 0) + 1
            if number % run.score_every == 0 or number == run.rounds:
                shipped = np.concatenate(self.server.shipped)
                curve.rounds.append(number)
                curve.losses.append(self.text.losses(model, shipped))
                curve.raw_losses.append(self.text.losses(model, model.weights))
                moved = np.divide([np.linalg.norm(each) for each in model.by_layer(shipped - last)], lengths)
                curve.moved.append([float(f"{each:.2g}") for each in moved])
                curve.rates.append([float(f"{rate:.2g}") for rate in self.server.rates])
                last, took_s = shipped, time.monotonic() - start_s
                print(f"{name} round {number}: gained {curve.gain():.4f}, {took_s:.0f} s", file=sys.stderr)
        return curve

    def round(self, number: int, kinds: np.ndarray, tokens: np.ndarray) -> None:
        if self.run.choice == "all":  # With equal weights and no clip, the round can count as one phone.
            mean = self.model.train(tokens, np.full((len(kinds), LAYERS), PHONE_RATE / len(kinds))).total
            self.server.close(
                [self.server.count("all", Profile(LAYERS), 1, dict(enumerate(self.model.by_layer(mean))))]
            )
            return
        policy, layers = self.server.policy, range(LAYERS)
        prices = np.array([policy.prices(*kind, (), late=False) for kind in self.fleet.kinds])[kinds]
        prices += [*battery_costs(BLOCKS), 0]
        weights = np.array(
            [[policy.weight(*kind, layer, 1) for layer in layers] for kind in self.fleet.kinds]
        )
        clips = np.array([policy.clip(layer) for layer in layers]) / PHONE_RATE
        probes = [
            meter.direction() if (meter := policy.meter(layer)) else np.zeros_like(total)
            for layer, total in enumerate(self.server.totals)
        ]
        terms = np.concatenate(probes), *self._push(number, kinds, clips)
        if self.run.choice == "importance" and self.run.rule == "ours":
            weights, trained = self._by_importance(kinds, tokens, prices, weights[kinds], clips, terms)
        else:
            weights = weights[kinds] * self.choose(kinds, prices)
            trained = self.model.train(tokens, weights, clips, *terms)
        for total, found in zip(self.server.totals, self.model.by_layer(trained.total), strict=True):
            total[:] = np.nan_to_num(found) * PHONE_RATE
        self.server.close(self._receipts(kinds, weights, trained))

    def _by_importance(self, kinds, tokens, prices, weights, clips, terms) -> tuple[np.ndarray, Trained]:
        """A phone scales its delta before the servers clip it, so the kernel gets both as one factor."""
        known = [self.server.policy.usual_norms(maker) or np.zeros(LAYERS) for maker, _ in self.fleet.kinds]
        is_reached = np.arange(LAYERS) >= self.fleet.reaches[kinds, None]
        norms = self.model.train(tokens, is_reached, clips, None, *terms[1:]).norms
        plain, luck = np.where(is_reached, -prices, -np.inf), self.rng.gumbel(size=prices.shape)
        ranked = plain + np.log(choice.importance(norms * PHONE_RATE, np.array(known)[kinds]))
        weights = weights * self.choose(kinds, -ranked, luck)
        scales = choice.chance_ratios(plain, ranked, luck, self.fleet.budgets[kinds, None])
        shares = weights * np.minimum(scales, clips / norms)
        trained = self.model.train(tokens, shares, np.full(LAYERS, np.inf), *terms)
        return weights, trained._replace(norms=trained.norms * scales, agreements=trained.agreements * scales)

    def choose(self, kinds: np.ndarray, prices: np.ndarray, luck: np.ndarray | None = None) -> np.ndarray:
        """`layerfold.learning.choice.choose`, for all phones at once."""
        is_reached = np.arange(LAYERS) >= self.fleet.reaches[kinds, None]
        luck = self.rng.gumbel(size=prices.shape) if luck is None else luck
        scores = np.where(is_reached, luck - prices, -np.inf)
        least = np.take_along_axis(np.sort(scores), LAYERS - self.fleet.budgets[kinds, None], axis=1)
        return (scores >= least) & np.isfinite(scores)

    def _push(self, number: int, kinds: np.ndarray, clips: np.ndarray) -> tuple[np.ndarray, ...]:
        """The maker is given the exact trace, which published versions would tell it nearly."""
        run = self.run
        if not run.push or not run.push_after < number <= run.push_until or number % run.push_every:
            return ()
        states = zip(self.server.optimiser_states, self.server.totals, strict=True)
        traces = [state.get("trace", np.zeros_like(total)) for state, total in states]
        if run.push_swings:
            draw = np.random.default_rng(run.seed)
            traces = [(-1) ** number * draw.standard_normal(len(trace), np.float32) for trace in traces]
        push = [
            trace * clip / (np.linalg.norm(trace) or 1) for trace, clip in zip(traces, clips, strict=True)
        ]
        return np.concatenate(push), run.push * self.fleet.pushes[kinds]

    def _receipts(self, kinds: np.ndarray, weights: np.ndarray, trained: Trained) -> list[Receipt]:
        cells = np.nonzero(weights)
        norms, agreements = (np.nan_to_num(each[cells].astype(float), posinf=0) for each in trained[2:])
        cosines = np.rint(probe.ONE * np.clip(agreements / np.maximum(norms, 1e-30), -1, 1)).astype(int)
        columns = cells[1], norms * PHONE_RATE, weights[cells], cosines
        counted = [
            CountedLayer(a, b, c, 0.0, 0, d)
            for a, b, c, d in zip(*(x.tolist() for x in columns), strict=True)
        ]
        ends = np.count_nonzero(weights, axis=1).cumsum().tolist()
        return [
            Receipt(0, maker, "", "", 1, profile, tuple(counted[start:end]))
            for (maker, profile), start, end in zip(
                map(self.fleet.kinds.__getitem__, kinds), [0, *ends], ends, strict=False
            )
        ]
