"""The makers' tokens, as `prepare.py` packed them."""

import lzma
from concurrent.futures import ThreadPoolExecutor

import numpy as np

CONTEXT, MAKERS = 32, 9


def unpack(folder, scratch):
    """Once for all workers."""

    def one(path):
        np.save(scratch / path.stem, np.frombuffer(lzma.decompress(path.read_bytes()), np.int16))

    with ThreadPoolExecutor(12) as pool:
        list(pool.map(one, folder.glob("tokens-*.xz")))


def tokens(scratch, name):
    return np.load(scratch / f"tokens-{name}.npy")


class Dealer:
    """A phone's windows follow each other in its maker's text, and none is read again until all have been."""

    def __init__(self, sizes, job):
        self._firsts = np.cumsum([0, *sizes])
        self._job = job
        self._span = job.windows * CONTEXT
        self._counts = np.array(sizes) // self._span - 2
        self._dealt = np.zeros(MAKERS, int)
        self._orders = {}

    @property
    def passes(self):
        return (self._dealt / self._counts).round(2).tolist()

    def starts(self, writers):
        starts = np.zeros(len(writers), int)
        for maker in range(MAKERS):
            own = np.flatnonzero(writers == maker)
            passes, places = np.divmod(self._dealt[maker] + np.arange(len(own)), self._counts[maker])
            for number in np.unique(passes).tolist():
                starts[own[passes == number]] = self._order(maker, number)[places[passes == number]]
            self._dealt[maker] += len(own)
        return (starts[:, None] + CONTEXT * np.arange(self._job.windows)).ravel()

    def _order(self, maker, number):
        if (maker, number) not in self._orders:
            rng = np.random.default_rng([self._job.seed, 2, maker, number])
            first = self._firsts[maker] + rng.integers(self._span)
            self._orders[maker, number] = first + self._span * rng.permutation(self._counts[maker])
        return self._orders[maker, number]
