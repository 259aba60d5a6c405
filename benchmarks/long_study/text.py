"""The makers' text in the narrow model's 1,024 words, and that model after pre-training. Both are cached."""

import copy
from functools import partial
from pathlib import Path

import numpy as np
from tokenizers import ByteLevelBPETokenizer, Tokenizer

from benchmarks.long_study.model import TOKENS, WORDS, Model, windows
from benchmarks.text_study import corpora

SCORED_WINDOWS = 1024
"""Each maker's."""


class Text:
    def __init__(self, name: str) -> None:
        training, held_out = zip(*map(_tokens, corpora.TEXTS[name]), strict=True)
        self._stream, self._sizes = np.concatenate(training), np.array([len(each) for each in training])
        self.held_out = np.concatenate(
            [
                windows(each, np.linspace(0, len(each) - TOKENS - 1, SCORED_WINDOWS, dtype=int))
                for each in held_out
            ]
        )

    def draw(self, makers: np.ndarray, rng: np.random.Generator) -> np.ndarray:
        firsts = self._sizes.cumsum() - self._sizes
        return windows(self._stream, firsts[makers] + rng.integers(self._sizes[makers] - TOKENS))

    def losses(self, model: Model, weights: np.ndarray) -> list[float]:
        """Held-out nats a token, by maker."""
        scored = copy.copy(model)
        scored.weights = weights
        by_maker = scored.train(self.held_out).losses.reshape(-1, SCORED_WINDOWS).mean(axis=1, dtype=float)
        return np.nan_to_num(by_maker, nan=99).round(4).tolist()


def pretrained(width: int, threads: int = 1) -> Model:
    model = Model(width, threads)
    with np.load(corpora.cached(f"narrow-{width}.npz", partial(_pretrain, width, threads))) as stored:
        model.weights[:], model.embedding[:] = stored.values()
    return model


def _pretrain(width: int, threads: int, path: Path) -> None:
    model = Model(width, threads)
    model.pretrain(_encode(corpora.generic_text()))
    np.savez(path, model.weights, model.embedding)


def _tokens(source: str) -> tuple[np.ndarray, np.ndarray]:
    def make(path: Path) -> None:
        np.savez(path, _encode(corpora.training_text(source)), _encode(corpora.held_out_text(source)))

    with np.load(corpora.cached(f"tokens-narrow-{source}.npz", make)) as stored:
        return stored["arr_0"], stored["arr_1"]


def _encode(text: str) -> np.ndarray:
    return corpora.encode(Tokenizer.from_file(str(corpora.cached("narrow-tokenizer.json", _train))), text)


def _train(path: Path) -> None:
    tokenizer = ByteLevelBPETokenizer()
    tokenizer.train_from_iterator(corpora.pieces(corpora.generic_text()), WORDS, show_progress=False)
    tokenizer.save(str(path))
