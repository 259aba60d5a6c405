"""One federated training on real text, in which every phone of every round takes its own gradient.

The product's policy and optimiser make every decision of the servers, from real receipts. Whatever the rule,
one seed meets the same phones with the same text.
"""

import ctypes
import math
import sys
import time
from pathlib import Path

import numpy as np

from benchmarks.server import Server
from benchmarks.study import checkpoint, corpora, subjects
from benchmarks.study.autograd import Autograd
from benchmarks.study.engine import Engine, Terms, Trained
from benchmarks.study.kernel import Kernel
from benchmarks.study.run import Curve, Run
from benchmarks.study.text import Text
from layerfold.learning import choice, probe
from layerfold.learning.steering import CLOSED_PRICE
from layerfold.protocol import codes
from layerfold.protocol.layout import Layer
from layerfold.protocol.messages import CountedLayer, Profile, Receipt
from layerfold.protocol.recipe import RecipeSettings
from layerfold.protocol.settings import RoundSettings
from layerfold.protocol.weights import Floats, decode_layer, encode_layer
from layerfold.sim.phones.population import MAKER_SHARES, MAKERS, Population, battery_costs

PHONE_RATE = RecipeSettings().rate
FLEET = 100_000
"""Rounds draw from so many phones. Each has new text every time."""
PUSHER = MAKER_SHARES.index(0.1)
SAVE_EVERY_S = 180


class Fleet:
    """The phones, as arrays. Those of one kind have one maker's label and one profile."""

    def __init__(self, run: Run, blocks: int) -> None:
        population = Population(
            seed=run.seed, layers=blocks, shuffled=run.shuffled, recomputing=run.recomputing
        )
        phones, kinds = population.sample(FLEET, 0), {}
        self.kind = np.array([kinds.setdefault((one.maker, one.profile), len(kinds)) for one in phones])
        self.kinds: list[tuple[str, Profile]] = list(kinds)
        self.writer = np.array([one.true_maker for one in phones])
        self.budgets, self.reaches = np.array([(one.budget, one.reach) for _, one in kinds]).T
        self.pushes = np.array([maker == MAKERS[PUSHER] for maker, _ in kinds])


class Training:
    def __init__(self, run: Run) -> None:
        _keep_freed_memory()
        self.run, self.engine = run, self.make_engine(run)
        layout, context = self.engine.layout, self.engine.context
        self.layers = len(layout.layers)
        blocks = sum(layer.kind == "block" for layer in layout.layers)
        self.fleet = Fleet(run, blocks)
        self.battery_costs = np.array(battery_costs(blocks) + [0.0] * (self.layers - blocks))
        self.texts = [Text(run.model, run.text, context, run.seed)]
        if run.change_at:
            other = next(name for name in corpora.TEXTS if name != run.text)
            self.texts.append(Text(run.model, other, context, run.seed))
        quorum = 1 if run.choice == "all" else min(20, max(2, run.phones // 50))
        settings = RoundSettings(goal=run.phones, quorum=quorum, learning=run.learning)
        self.server = self.make_server(layout, self.engine.by_layer(self.engine.weights.copy()), settings)
        self._upload_bytes = np.array([upload_bytes(layer, run.codes) for layer in layout.layers])
        self.progress = checkpoint.Progress(
            last_scored=self.engine.weights,
            dealt=np.zeros(len(MAKERS), int),
            fewest=np.zeros(self.layers, int),
        )

    def make_engine(self, run: Run) -> Engine:
        subject, threads = subjects.load(run.model, run.width), max(1, run.threads)
        is_plain = run.model not in subjects.HUB and run.windows == 1
        return Kernel(subject.module, threads) if is_plain else Autograd(subject, threads)

    def make_server(self, *arguments) -> Server:
        return self.run.server(*arguments)

    @np.errstate(all="ignore")  # Some runs diverge.
    def train(self, name: str = "", saved: Path | None = None) -> Curve:
        """With `saved`, it goes on from the state in that file, and keeps its own there."""
        run, progress = self.run, self.progress
        if saved and saved.exists():
            progress = self.progress = checkpoint.restore(saved, run, self.server)
        start_s = saved_s = time.monotonic()
        for number in range(progress.done + 1, run.rounds + 1):
            if number:
                self._play(number)
            progress.done = number
            if (
                number % run.score_every == 0
                or number == run.rounds
                or (number <= 5 and run.score_every <= 10)
            ):
                self._score(number)
                took_s = time.monotonic() - start_s
                print(
                    f"{name} round {number}: {progress.curve.overall[-1]:.4f}, {took_s:.0f} s",
                    file=sys.stderr,
                )
            if saved and (number == run.rounds or time.monotonic() > saved_s + SAVE_EVERY_S):
                checkpoint.save(saved, run, self.server, progress)
                saved_s = time.monotonic()
        return progress.curve

    def text(self, number: int) -> Text:
        return self.texts[0 < self.run.change_at < number]

    def load(self, weights: list[Floats]) -> None:
        list(self.engine.pool.map(self.engine.load, range(self.layers), weights))

    def download(self, layer: int) -> Floats:
        """What phones get for a layer's weights."""
        server, spec = self.server, self.engine.layout.layers[layer]
        if not self.run.codes:
            return server.weights[layer]
        momentum = server.optimiser_states[layer].get("momentum")
        files, blobs = encode_layer(server.state.rounds, spec, server.weights[layer], momentum)
        return decode_layer(spec, blobs[files.int6.name])

    def _play(self, number: int) -> None:
        run, progress = self.run, self.progress
        drawn = np.random.default_rng([run.seed, 0, number]).choice(FLEET, run.phones, replace=False)
        tokens = self.text(number).draw(self.fleet.writer[drawn], run.windows, progress.dealt)
        self.load(list(self.engine.pool.map(self.download, range(self.layers))))
        counts = self.round(number, self.fleet.kind[drawn], tokens)
        is_first = progress.curve.rounds[-1] == number - 1
        progress.fewest = counts if is_first else np.minimum(progress.fewest, counts)
        progress.uploaded_bytes += int(counts @ self._upload_bytes)
        for maker in {each.maker for each in self.server.policy.concerns() if each.kind == "steering"}:
            progress.curve.named[maker] = progress.curve.named.get(maker, 0) + 1

    def _score(self, number: int) -> None:
        progress, curve, engine = self.progress, self.progress.curve, self.engine
        held_out, shipped = (
            self.text(number).held_out(self.run.scored_windows),
            np.concatenate(self.server.shipped),
        )

        def losses(weights: list[Floats]) -> list[float]:
            self.load(weights)
            by_maker = engine.losses(held_out).reshape(len(MAKERS), -1).mean(axis=1, dtype=float)
            return np.fmin(by_maker, 99).round(4).tolist()

        curve.rounds.append(number)
        curve.raw_losses.append(losses(self.server.weights))
        is_averaged = any(a is not b for a, b in zip(self.server.shipped, self.server.weights, strict=True))
        curve.losses.append(losses(self.server.shipped) if is_averaged else curve.raw_losses[-1])
        moved = zip(
            engine.by_layer(shipped - progress.last_scored), engine.by_layer(engine.weights), strict=True
        )
        curve.moved.append([float(f"{np.linalg.norm(a) / np.linalg.norm(b):.2g}") for a, b in moved])
        curve.rates.append([float(f"{rate:.2g}") for rate in self.server.rates])
        curve.uploaded_bytes.append(progress.uploaded_bytes)
        curve.fewest.append(progress.fewest.tolist())
        curve.passes, progress.last_scored = self.text(number).passes(progress.dealt), shipped

    def round(self, number: int, kinds: np.ndarray, tokens: np.ndarray) -> np.ndarray:
        """Returns how many phones trained each layer."""
        if self.run.choice == "all":  # Every phone counts as having sent the mean.
            deltas = self.engine.by_layer(self.engine.sum(tokens) * (PHONE_RATE / len(kinds)))
            receipt = self.server.count("all", Profile(self.layers), 1, dict(enumerate(deltas)))
            for total in self.server.totals:
                total *= len(kinds)
            self.server.close([receipt] * len(kinds), self.engine.pool.map)
            return np.full(self.layers, len(kinds))
        trained = self.uploads(number, kinds, tokens)
        for total, found in zip(self.server.totals, self.engine.by_layer(trained.total), strict=True):
            total[:] = found
        self.server.close(self._receipts(kinds, trained), self.engine.pool.map)
        return np.count_nonzero(trained.weights, axis=0)

    def uploads(self, number: int, kinds: np.ndarray, tokens: np.ndarray) -> Trained:
        run, policy, layers, known = self.run, self.server.policy, range(self.layers), self.fleet.kinds
        prices = np.array([policy.prices(*kind, (), late=False) for kind in known]) + self.battery_costs
        plain = self.within_reach(kinds, 0 if run.choice == "random" else -prices[kinds])
        weights = np.array([[policy.weight(*kind, layer, run.windows) for layer in layers] for kind in known])
        usual = np.array([policy.usual_norms(maker) or np.zeros(self.layers) for maker, _ in known])
        luck, is_open = self.luck(number, len(kinds)), plain > -CLOSED_PRICE / 2
        budgets = np.minimum(self.fleet.budgets[kinds], np.maximum(1, is_open.sum(axis=1)))[:, None]

        def decide(some: slice, norms: Floats) -> tuple[np.ndarray, np.ndarray]:
            """As `Trainer` does, for many phones at once."""
            ranked, scales = plain[some], PHONE_RATE
            if run.choice == "importance":
                ranked = ranked + np.log(choice.importance(norms * PHONE_RATE, usual[kinds[some]]))
                scales = scales * choice.chance_ratios(plain[some], ranked, luck[some], budgets[some])
            return scales * best(ranked + luck[some], budgets[some]), weights[kinds[some]]

        clips = np.array([policy.clip(layer) for layer in layers])
        probes = [
            meter.direction(is_recent) if (meter := policy.meter(layer)) else np.zeros_like(total)
            for is_recent in (False, True)
            for layer, total in enumerate(self.server.totals)
        ]
        pushes = self._push(number, kinds, clips)
        terms = Terms(clips, run.codes, np.concatenate(probes).reshape(2, -1), *pushes)
        if run.choice != "importance":
            return self.engine.train_chosen(tokens, *decide(slice(None), np.zeros(0, np.float32)), terms)
        return self.engine.train(tokens, np.isfinite(plain).argmax(axis=1), decide, terms)

    def within_reach(self, kinds: np.ndarray, worth: np.ndarray | float) -> np.ndarray:
        return np.where(np.arange(self.layers) >= self.fleet.reaches[kinds, None], worth, -np.inf)

    def luck(self, number: int, phones: int) -> np.ndarray:
        return np.random.default_rng([self.run.seed, 1, number]).gumbel(size=(phones, self.layers))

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
        lengths = clips / PHONE_RATE
        push = [
            trace * length / (np.linalg.norm(trace) or 1)
            for trace, length in zip(traces, lengths, strict=True)
        ]
        return np.concatenate(push), run.push * self.fleet.pushes[kinds]

    def _receipts(self, kinds: np.ndarray, trained: Trained) -> list[Receipt]:
        cells = np.nonzero(trained.weights)
        norms, *agreements = (np.nan_to_num(each[cells].astype(float), posinf=0) for each in trained[2:])
        cosines = np.rint(probe.ONE * np.clip(np.array(agreements) / np.maximum(norms, 1e-30), -1, 1)).astype(
            int
        )
        columns = cells[1], norms, trained.weights[cells].astype(int), *cosines
        counted = [
            CountedLayer(a, b, c, 0.0, 0, d, e)
            for a, b, c, d, e in zip(*(x.tolist() for x in columns), strict=True)
        ]
        ends = np.count_nonzero(trained.weights, axis=1).cumsum().tolist()
        return [
            Receipt(0, maker, "", "", self.run.windows, profile, tuple(counted[start:end]))
            for (maker, profile), start, end in zip(
                map(self.fleet.kinds.__getitem__, kinds), [0, *ends], ends, strict=False
            )
        ]


def best(scores: np.ndarray, budgets: np.ndarray) -> np.ndarray:
    """Whether each is among its phone's highest, as in `layerfold.learning.choice.choose`."""
    least = np.take_along_axis(np.sort(scores), scores.shape[1] - budgets, axis=1)
    return (scores >= least) & np.isfinite(scores)


def upload_bytes(layer: Layer, is_coded: bool) -> int:
    def coded(shape: tuple[int, ...]) -> int:
        is_packed = codes.is_worth_packing(shape)
        return (
            codes.encode_factored(np.zeros(shape, np.float32)).nbytes if is_packed else 2 * math.prod(shape)
        )

    return sum(coded(tensor.shape) for tensor in layer.tensors) if is_coded else 4 * layer.size


def _keep_freed_memory() -> None:
    """glibc would hand each large array back to the kernel, and fault it in again."""
    trim_threshold, top_pad, mmap_max, arena_max = -1, -2, -4, -8
    for option, value in ((trim_threshold, 2**31 - 1), (top_pad, 2**26), (mmap_max, 0), (arena_max, 1)):
        ctypes.CDLL(None).mallopt(option, value)
