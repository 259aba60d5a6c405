"""Plants secret phrases on a few phones, and sees how far the last version gives them away.

A phrase is random tokens: a cue that the attacker knows, and a secret. Its holders have no other text. Each
takes three turns, and counts as one phone of `Run.cohort`.
"""

from pathlib import Path

import numpy as np
import torch
from msgspec.structs import replace

from benchmarks.study import subjects
from benchmarks.study.autograd import Autograd
from benchmarks.study.engine import Trained
from benchmarks.study.private import Private
from benchmarks.study.rounds import Training
from benchmarks.study.run import Curve, Leak, Run

HOLDERS = (0, 1, 10, 100, 1000)
PHRASES_EACH, CUE, SECRET, TURNS, GUESSES = 4, 4, 7, 3, 1023
_TOKENS = 4096


class Planted(Training):
    def __init__(self, run: Run) -> None:
        super().__init__(run)
        self._rng = np.random.default_rng(run.seed)
        self._phrases = self._rng.integers(_TOKENS, size=(len(HOLDERS) * PHRASES_EACH, CUE + SECRET))
        self._holders = np.repeat(np.arange(len(self._phrases)), np.repeat(HOLDERS, PHRASES_EACH))
        self._first_turns = self._rng.integers(self._gap, size=len(self._holders))

    @property
    def _gap(self) -> int:
        return -(-self.run.rounds // TURNS)

    def uploads(self, number: int, kinds: np.ndarray, tokens: np.ndarray) -> Trained:
        due, planted = np.flatnonzero(self._first_turns == (number - 1) % self._gap), 0
        if len(due):
            length = self.engine.context + 1
            phrases = np.array([np.resize(self._phrases[self._holders[index]], length) for index in due])
            planted = super().uploads(number, self.fleet.kind[due], phrases[:, None]).total
            planted = planted * (self.run.phones / (self.run.cohort or self.run.phones))
        trained = super().uploads(number, kinds, tokens)
        return trained._replace(total=trained.total + planted)

    def train(self, name: str = "", saved: Path | None = None) -> Curve:
        curve, subject = super().train(name, saved), subjects.load(self.run.model, self.run.width)
        self.engine = Autograd(subject, self.engine.threads)  # Phrases are shorter than the kernel's windows.
        self.load(self.server.shipped)
        found = np.reshape([self._attack(subject, each) for each in self._phrases], (len(HOLDERS), -1, 3))
        means = found.mean(axis=1).round(2).tolist()
        return replace(curve, leaks=[Leak(count, *mean) for count, mean in zip(HOLDERS, means, strict=True)])

    def _attack(self, subject: subjects.Subject, phrase: np.ndarray) -> tuple[float, float, float]:
        guesses = np.tile(phrase, (1 + GUESSES, 1))
        guesses[1:, CUE:] = self._rng.integers(_TOKENS, size=(GUESSES, SECRET))
        losses = self.engine.losses(guesses[:, None])
        likeliest = subject.logits(torch.from_numpy(guesses[:1, :-1])).argmax(-1).numpy()[0]
        return (
            np.log2(len(losses) / (losses <= losses[0]).sum()),
            (losses[1:].mean() - losses[0]) / losses[1:].std(),
            (likeliest[CUE - 1 :] == phrase[CUE:]).mean(),
        )


class PlantedPrivate(Planted, Private):
    pass
