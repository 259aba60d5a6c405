"""Deals the makers' text out to their phones, so that none is read twice until all of it has been."""

from functools import lru_cache

import numpy as np

from benchmarks.study import corpora, subjects


class Text:
    def __init__(self, model: str, name: str, context: int, seed: int) -> None:
        self._context, self._seed = context, seed
        self._sources = [[subjects.tokens(model, each) for each in maker] for maker in corpora.sources(name)]
        self._streams = [np.concatenate([training for training, _ in maker]) for maker in self._sources]
        self._sizes = np.array([len(stream) // context - 1 for stream in self._streams])
        self._starts = lru_cache(2 * len(self._streams))(self._shuffled)

    def held_out(self, count: int) -> np.ndarray:
        """So many windows for each maker, from its sources in proportion to their training text."""
        windows = []
        for maker in self._sources:
            ends = np.cumsum([0, *(len(training) for training, _ in maker)])
            for (_, stream), share in zip(maker, np.diff(ends * count // ends[-1]), strict=True):
                windows.append(
                    self._cut(stream, np.linspace(0, len(stream) - self._context - 1, share, dtype=int))
                )
        return np.concatenate(windows)[:, None]

    def draw(self, makers: np.ndarray, each: int, dealt: np.ndarray) -> np.ndarray:
        """`each` windows for every phone. `dealt` counts each maker's so far, and is brought up to date."""
        tokens = np.zeros((len(makers), each, self._context + 1), np.int32)
        for maker, stream in enumerate(self._streams):
            count = each * np.count_nonzero(makers == maker)
            passes, places = np.divmod(dealt[maker] + np.arange(count), self._sizes[maker])
            starts = np.zeros(count, int)
            for number in np.unique(passes).tolist():
                starts[passes == number] = self._starts(maker, number)[places[passes == number]]
            tokens[makers == maker] = self._cut(stream, starts).reshape(-1, each, self._context + 1)
            dealt[maker] += count
        return tokens

    def passes(self, dealt: np.ndarray) -> list[float]:
        return (dealt / self._sizes).round(3).tolist()

    def _shuffled(self, maker: int, number: int) -> np.ndarray:
        rng = np.random.default_rng([self._seed, 2, maker, number])
        return rng.integers(self._context) + self._context * rng.permutation(self._sizes[maker])

    def _cut(self, stream: np.ndarray, starts: np.ndarray) -> np.ndarray:
        return stream[starts[:, None] + np.arange(self._context + 1)]
