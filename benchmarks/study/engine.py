"""What takes the phones' gradients for the round loop: `kernel.py` on the stand-in, or `autograd.py`."""

from abc import ABC, abstractmethod
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple

import numpy as np

from layerfold.protocol.layout import Layout
from layerfold.protocol.weights import Floats

Decide = Callable[[slice, Floats], tuple[np.ndarray, np.ndarray]]
"""From some of the phones and their gradients' norms: what each multiplies its gradient by, which is 0 where
it does not train, and the weight that the servers give it. All three are by phone and layer."""


class Terms(NamedTuple):
    clips: Floats
    """By layer."""
    is_coded: bool = False
    """Whether uploads go through the default recipe's 4-bit code."""
    probes: Floats | None = None
    """An upload's agreements are its products with these two rows, each laid out as the weights are."""
    push: Floats | None = None
    pushes: Floats | None = None
    """A phone adds its own multiple of `push` to its gradient."""


class Trained(NamedTuple):
    total: Floats
    """The weighted sum of the clipped uploads."""
    weights: Floats
    norms: Floats
    agreements: Floats
    recent_agreements: Floats
    """These four are by phone and layer, and from before the clip."""


class Engine(ABC):
    """Gradients point downhill. `tokens` always has a row for each phone, of one or more windows."""

    at_once: int
    """Phones in one pass."""

    def __init__(self, layout: Layout, weights: Floats, context: int, threads: int) -> None:
        self.layout, self.context, self.threads = layout, context, threads
        self.weights = weights
        """Flat, as pre-training left them."""
        self._ends = np.cumsum([layer.size for layer in layout.layers])
        self._totals = [np.zeros_like(weights) for _ in range(threads)]
        self.pool = ThreadPoolExecutor(threads)

    def by_layer(self, flat: Floats) -> list[Floats]:
        return np.split(flat, self._ends[:-1])

    @abstractmethod
    def load(self, layer: int, flat: Floats) -> None:
        """Phones have these weights from now on. Threads may load different layers at once."""

    def losses(self, tokens: np.ndarray) -> Floats:
        losses = np.zeros(len(tokens), np.float32)

        def score(thread: int, some: slice) -> None:
            losses[some] = self._losses(thread, tokens[some])

        self._each_pass(len(tokens), score)
        return losses

    def sum(self, tokens: np.ndarray) -> Floats:
        """Of every phone's whole gradient. Like any total, it holds only until the next is taken."""
        return self._total(len(tokens), lambda thread, some: self._add_all(thread, tokens[some]))

    def train(self, tokens: np.ndarray, lowest: np.ndarray, decide: Decide, terms: Terms) -> Trained:
        """Each phone has gradients from its `lowest` layer up."""
        found, prepared = np.zeros((4, len(tokens), len(self._ends)), np.float32), self._prepare(terms)
        pushes = np.zeros(len(tokens)) if terms.pushes is None else terms.pushes

        @np.errstate(all="ignore")  # Some runs diverge.
        def add(thread: int, some: slice) -> None:
            scales, weights = decide(some, self._pass(thread, tokens[some], lowest[some]))
            found[0, some] = weights * (scales != 0)
            found[1:, some] = self._upload(thread, prepared, scales, weights, pushes[some])

        return Trained(self._total(len(tokens), add), *found)

    def train_chosen(
        self, tokens: np.ndarray, scales: np.ndarray, weights: np.ndarray, terms: Terms
    ) -> Trained:
        """For phones that choose their layers without a look at their gradients."""
        lowest = (scales != 0).argmax(axis=1)
        return self.train(tokens, lowest, lambda some, _: (scales[some], weights[some]), terms)

    def _each_pass(self, phones: int, work: Callable[[int, slice], None]) -> None:
        """Each thread has its own phones, so that sums come out the same every time."""

        def part(thread: int) -> None:
            for first in range(thread * self.at_once, phones, self.threads * self.at_once):
                work(thread, slice(first, first + self.at_once))

        list(self.pool.map(part, range(self.threads)))

    def _total(self, phones: int, add: Callable[[int, slice], None]) -> Floats:
        list(self.pool.map(lambda total: total.fill(0), self._totals))
        self._each_pass(phones, add)
        for total in self._totals[1:]:
            self._totals[0] += total
        return self._totals[0]

    def _prepare(self, terms: Terms) -> Any:
        return terms

    @abstractmethod
    def _losses(self, thread: int, tokens: np.ndarray) -> Floats: ...

    @abstractmethod
    def _add_all(self, thread: int, tokens: np.ndarray) -> None: ...

    @abstractmethod
    def _pass(self, thread: int, tokens: np.ndarray, lowest: np.ndarray) -> Floats:
        """The norms. What `_upload` needs is kept until the thread's next pass."""

    @abstractmethod
    def _upload(self, thread: int, terms: Any, scales, weights, pushes) -> np.ndarray:
        """Adds to the thread's total, and gives the uploads' norms and agreements."""
