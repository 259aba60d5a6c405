"""One federated training on real text, in forked processes that share memory.

A phone takes one SGD step on its maker's text, and chooses its layers by the prices and its battery. To add a
variant, give `Run` a field and override `Training`'s `download`, `upload` or `make_server`.
"""

import ctypes
import math
import multiprocessing
import sys
import time
from collections.abc import Sequence
from concurrent.futures import Executor, ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from typing import Literal

import numpy as np
import torch
from msgspec import Struct

from benchmarks.server import Plan, Server
from benchmarks.text_study import corpora, subjects
from benchmarks.text_study.gradients import Gradients
from layerfold.learning.choice import choose
from layerfold.learning.policy import Policy
from layerfold.protocol.messages import Profile, Receipt
from layerfold.protocol.privacy import Budget
from layerfold.protocol.recipe import RecipeSettings
from layerfold.protocol.settings import RoundSettings
from layerfold.protocol.weights import Floats, join
from layerfold.sim.phones.population import MAKER_SHARES, Phone, Population, battery_costs

WINDOW = 32
PHONE_RATE = RecipeSettings().rate
TOKENS_AT_ONCE = 512


class Run(Plan, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    model: str = "standin"
    text: str = "first"
    seed: int = 0
    rounds: int = 300
    phones: int = 1024
    windows: int = 1
    """Each phone's, of 32 tokens."""
    score_every: int = 10
    scored_windows: int = 128
    """Each maker's."""
    change_at: int = 0
    """After this round every maker writes the other text's language. 0 is never."""
    recomputing: float = float(RecipeSettings().recompute)
    """The share of phones that do, and so reach every block."""
    choice: Literal["priced", "random", "all"] = "priced"
    epsilon: float = 8.0
    cohort: int = 5000
    open_layers: int = Budget(epsilon=8).layers
    """These three are for private rounds, whose `phones` stand for a `cohort`."""


class Leak(Struct):
    """What a version tells of planted phrases, on average over those with so many holders."""

    holders: int
    exposure_bits: float
    """The log of the guesses that ranking them by loss saves. Chance gives 1.4, and first place 10."""
    deviations: float
    """How far its loss is below that of a guess."""
    recited: float
    """The share of its tokens that are the likeliest, after those before them."""


class Curve(Struct):
    """One entry for each scored round, the first being the pre-trained model."""

    rounds: list[int] = []
    losses: list[list[float]] = []
    """Held-out nats a token, by maker."""
    uploaded_bytes: list[int] = []
    rates: list[list[float]] = []
    epsilon: float | None = None
    leaks: list[Leak] = []

    @property
    def overall(self) -> np.ndarray:
        return np.array(self.losses) @ np.array(MAKER_SHARES)


class Training:
    forked: "Training"
    """How a worker finds its copy."""

    def __init__(self, run: Run) -> None:
        self.run = run
        _keep_freed_memory()
        torch.set_num_threads(1)
        self.subject = subject = subjects.load(run.model)
        self.layout = layout = subject.layout
        tensors = {name: tensor.numpy() for name, tensor in subject.module.state_dict().items()}
        weights = [join(layer, tensors).copy() for layer in layout.layers]
        quorum = 1 if run.choice == "all" else min(20, max(2, run.phones // 50))
        self.server = self.make_server(
            weights, RoundSettings(goal=run.phones, quorum=quorum, learning=run.learning)
        )
        self.gradients = Gradients(subject)
        blocks = sum(layer.kind == "block" for layer in layout.layers)
        self.population = Population(seed=run.seed, layers=blocks, recomputing=run.recomputing)
        self.battery_costs = np.array(battery_costs(blocks) + [0.0] * (len(weights) - blocks))
        self.texts = [self._texts(run.text)]
        if run.change_at:
            self.texts.append(self._texts(next(name for name in corpora.TEXTS if name != run.text)))

    def make_server(self, weights: list[Floats], settings: RoundSettings) -> Server:
        return self.run.server(self.layout, weights, settings)

    def sample(self, number: int) -> list[Phone]:
        return self.population.sample(self.run.phones, number)

    def download(self, layer: int, flat: Floats) -> Floats:
        """What phones get for a layer's weights. Scoring uses those that a release would have."""
        return flat

    def upload(self, deltas: dict[int, Floats], rng: np.random.Generator) -> tuple[dict[int, Floats], int]:
        """What the servers get for one phone's deltas, and the bytes that it takes. Runs in a worker."""
        return deltas, sum(delta.nbytes for delta in deltas.values())

    @np.errstate(all="ignore")  # Tuning tries rates that diverge.
    def train(self, workers: int, name: str = "") -> Curve:
        run, curve, uploaded_bytes, start = self.run, Curve(), 0, time.monotonic()
        Training.forked = self
        processes = ProcessPoolExecutor(workers, multiprocessing.get_context("fork"))
        with processes, ThreadPoolExecutor(workers) as threads:
            processes.submit(int).result()  # Fork before there are threads.
            for number in range(run.rounds + 1):
                if number:
                    uploaded_bytes += self._round(number, processes, threads)
                if number % run.score_every == 0 or number in (1, 2, 3, 5, run.rounds):
                    self._load(threads, lambda layer, _: self.server.shipped[layer])
                    curve.rounds.append(number)
                    scores = processes.map(partial(_call, "_score", number), range(len(MAKER_SHARES)))
                    curve.losses.append(list(scores))
                    curve.uploaded_bytes.append(uploaded_bytes)
                    curve.rates.append([float(f"{rate:.2g}") for rate in self.server.rates])
                    took_s = time.monotonic() - start
                    print(f"{name} round {number}: {curve.overall[-1]:.4f}, {took_s:.0f} s", file=sys.stderr)
        return curve

    def _text(self, number: int, maker: int) -> tuple[np.ndarray, np.ndarray]:
        return self.texts[0 < self.run.change_at < number][maker]

    def _texts(self, name: str) -> list[tuple[np.ndarray, np.ndarray]]:
        return [subjects.tokens(self.run.model, source) for source in corpora.TEXTS[name]]

    def _load(self, pool: Executor, view) -> None:
        weights = self.server.weights
        list(pool.map(lambda i: self.gradients.load(i, view(i, weights[i])), range(len(weights))))

    def _score(self, number: int, maker: int) -> float:
        held_out = self._text(number, maker)[1]
        starts = np.linspace(0, len(held_out) - WINDOW - 1, self.run.scored_windows, dtype=int)
        tokens = torch.from_numpy(held_out[starts[:, None] + np.arange(WINDOW + 1)].astype(np.int64))
        loss = float(torch.cat([self.gradients.losses(each) for each in tokens.split(16)]).mean())
        return round(loss, 4) if loss < 99 else 99.0

    def _round(self, number: int, processes: Executor, threads: Executor) -> int:
        run, rng = self.run, np.random.default_rng([self.run.seed, number])
        self._load(threads, self.download)
        phones = self.sample(number)
        # Phones that stop at about the same depth share a pass.
        work = sorted(((phone, self._choose(phone, rng)) for phone in phones), key=lambda each: each[1][0])
        size = math.ceil(TOKENS_AT_ONCE / (WINDOW * run.windows))
        batches = (work[start : start + size] for start in range(0, len(work), size))
        trained = processes.map(partial(_call, "_train", number, self.server.policy), batches)
        receipts, sizes = zip(*(each for batch in trained for each in batch), strict=True)
        self.server.close(receipts, threads.map)
        return sum(sizes)

    def _profile(self, phone: Phone) -> Profile:
        return Profile(len(self.layout.layers)) if self.run.choice == "all" else phone.profile

    def _choose(self, phone: Phone, rng: np.random.Generator) -> list[int]:
        profile, prices = self._profile(phone), np.zeros(len(self.layout.layers))
        if self.run.choice == "priced":
            prices = self.battery_costs + self.server.policy.prices(phone.maker, profile, (), late=False)
        return choose(self.layout, profile, prices, None, len(prices), rng)

    def _train(
        self, number: int, policy: Policy, work: Sequence[tuple[Phone, list[int]]]
    ) -> list[tuple[Receipt, int]]:
        self.server.policy = policy
        rngs = [np.random.default_rng([phone.seed, number]) for phone, _ in work]
        tokens = [
            subjects.windows(self._text(number, phone.true_maker)[0], self.run.windows, WINDOW, rng)
            for (phone, _), rng in zip(work, rngs, strict=True)
        ]
        chosen = [layers for _, layers in work]
        if self.run.choice == "all":  # With equal weights and no clip, the batch can count as one phone.
            (deltas,) = self.gradients.deltas(
                torch.from_numpy(np.concatenate(tokens)), chosen[:1], PHONE_RATE
            )
            size_bytes = len(work) * sum(delta.nbytes for delta in deltas.values())
            return [(self.server.count("all", self._profile(work[0][0]), len(work), deltas), size_bytes)]
        trained = self.gradients.deltas(torch.from_numpy(np.concatenate(tokens)), chosen, PHONE_RATE)
        counted = []
        for (phone, _), rng, deltas in zip(work, rngs, trained, strict=True):
            received, size_bytes = self.upload(deltas, rng)
            receipt = self.server.count(phone.maker, self._profile(phone), self.run.windows, received)
            counted.append((receipt, size_bytes))
        return counted


def _call(method: str, *arguments):
    return getattr(Training.forked, method)(*arguments)


def _keep_freed_memory() -> None:
    """glibc would hand each large array back to the kernel, and fault it in again."""
    trim_threshold, top_pad, mmap_max = -1, -2, -4
    for option, value in ((trim_threshold, 2**31 - 1), (top_pad, 2**26), (mmap_max, 0)):
        ctypes.CDLL(None).mallopt(option, value)
