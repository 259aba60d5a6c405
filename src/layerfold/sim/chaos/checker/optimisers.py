"""The server optimisers, written out again from `docs/reference/formulas.md`, in float64."""

from collections.abc import Callable, Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from layerfold.protocol.layout import Layer
from layerfold.sim.chaos.checker.arithmetic import Floats

Doubles = NDArray[np.float64]

TOLERANCE = 1e-3
"""Of the step's length. The servers work in float32, and their matrix products round as they please."""
SHARE_TOLERANCE = 0.02
"""The servers keep the recent momentum in bfloat16, and a limit can be five times as steep as its cosine."""


class Optimiser:
    """Follows one layer. Its state comes from recomputed means alone: the servers' is never served."""

    def __init__(self, settings: Mapping[str, Any], layer: Layer) -> None:
        kind = settings["optimiser"]
        self._kind = "adam" if (kind, layer.kind) == ("muon", "head") else kind
        self._layer = layer
        self._steps, self._rising = 0, 1.0
        self._momentum = self._recent = self._variance = np.zeros(layer.size)
        self._share = 0.0
        self._covariances: dict[int, tuple[Doubles, Doubles]] = {}

    def knows_state(self, steps: int) -> bool:
        return bool(self._kind == "mean" or steps == self._steps)

    def shrink(self, factor: float, rising: float = 1.0) -> None:
        self._rising = rising
        self._momentum, self._variance = factor * self._momentum, factor**2 * self._variance
        self._recent = factor * self._recent

    def allows_share(self, share: float, mean: Floats, most_examples: float) -> bool:
        """Whether the next step may whiten so much, if the layer usually has at most so many examples."""
        shapes = [sorted(each.shape) for each in matrices(self._layer, self._momentum) if min(each.shape) > 1]
        sides = np.array(shapes).ravel()
        if self._kind != "muon" or not shapes or sides.max() > 2048 or sides @ sides > 5 * self._layer.size:
            return share == 0
        lengths = np.linalg.norm(mean.astype(np.float64)) * np.linalg.norm(self._recent)
        limit = min(
            np.interp(most_examples / sides[::2].max(), (1, 3), (0, 1)),
            np.interp(mean @ self._recent / (lengths or 1), (-0.95, -0.75, 0.3, 0.6), (0, 1, 1, 0)),
        )
        change = max(0.1, 1 / (self._steps + 1))
        least = self._share - change
        most = min(self._share + change, max(self._share - 0.1, limit))
        return 0 <= share <= 1 and bool(least - SHARE_TOLERANCE <= share <= most + SHARE_TOLERANCE)

    def explains(
        self,
        old: Floats,
        new: Floats,
        mean: Floats,
        rate: float,
        damping: float = 1.0,
        whitening: float = 0.0,
    ) -> bool:
        """Take the step, and say whether it leads from `old` to `new`."""
        if self._kind == "mean":
            return (old + np.float32(rate) * mean).tobytes() == new.tobytes()
        if self._kind == "muon":
            pairs = matrices(self._layer, self._momentum), matrices(self._layer, mean.astype(np.float64))
            self._momentum = np.concatenate(
                [by_strip(_limited, *pair).ravel() for pair in zip(*pairs, strict=True)]
            )
        self._steps += 1
        damped = damping * mean.astype(np.float64)
        return is_step(
            old, new, rate * (self._muon(damped, whitening) if self._kind == "muon" else self._other(damped))
        )

    def _other(self, mean: Doubles) -> Doubles:
        self._momentum = 0.9 * self._momentum + 0.1 * mean
        if self._kind == "adam":
            if self._variance.any():
                wanted = (mean**2).sum() * (1 - 0.99 ** (self._steps - 1)) / self._variance.sum()
                self._variance = self._variance * np.clip(wanted, 1, self._rising**2)
            self._variance = 0.99 * self._variance + 0.01 * mean**2
            spread = np.sqrt(self._variance / (1 - 0.99**self._steps))
            spread += 0.03 * spread.mean() + 1e-15
            return np.clip(self._momentum / (1 - 0.9**self._steps) / spread, -3, 3)
        return 0.9 * self._momentum + 0.1 * mean

    def _muon(self, mean: Doubles, w: float) -> Doubles:
        plain = min(0.2, max(0.05, 10 / self._steps))
        b = (1 - w) * plain + w * min(0.2, max(0.01, 5 / self._steps))
        c = (1 - w) * plain + w * 0.25
        noises = matrices(self._layer, mean - self._momentum)
        recent = (1 - plain) * (self._recent if self._share else self._momentum) + plain * mean
        self._momentum = (1 - b) * self._momentum + b * mean
        self._recent = recent if w else self._momentum
        self._share = w
        aheads = matrices(self._layer, (1 - c) * self._momentum + c * mean)
        strip = _even if self._steps > 50 else _orthogonal
        parts = [(1 - w) * by_strip(strip, each) for each in aheads]
        if not w:
            self._covariances.clear()
        for index, part in enumerate(parts if w else ()):
            part += w * self._whitened(index, aheads[index], noises[index])
        return np.concatenate([each.ravel() for each in parts])

    def _whitened(self, index: int, ahead: Doubles, noise: Doubles) -> Doubles:
        if ahead.shape[0] > ahead.shape[1]:
            return self._whitened(index, ahead.T, noise.T).T
        if len(ahead) == 1:
            return _of_length(ahead, 0.75)
        rows, columns = ahead.shape
        left, right = self._covariances.get(index) or (np.zeros((rows, rows)), np.zeros((columns, columns)))
        right = _with_sample(right, noise.T @ _divided(left, noise))
        left = _with_sample(left, noise @ _divided(right, noise.T))
        self._covariances[index] = left, right
        step = _divided(left, _divided(right, ahead.T).T) * np.outer(ahead.any(axis=1), ahead.any(axis=0))
        return _of_length(step, 2.7 * rows**0.5)


def _of_length(matrix: Doubles, length: float) -> Doubles:
    return np.asarray(length * matrix / (np.linalg.norm(matrix) or 1))


def _with_sample(covariance: Doubles, sample: Doubles) -> Doubles:
    return np.asarray(0.95 * covariance + 0.05 * len(sample) * sample / (sample.trace() or 1))


def _divided(covariance: Doubles, matrix: Doubles) -> Doubles:
    ridge = 0.05 * (covariance.diagonal().mean() or 1)
    return np.asarray(np.linalg.solve(covariance + ridge * np.eye(len(covariance)), matrix), np.float64)


def is_average(age: int, old: Floats, weights: Floats, new: Floats | None) -> bool:
    """Whether `new` is the layer's average at this age. `old` is the last, or the old weights."""
    if age <= 50:
        return new is None
    share = max(1 / 256, 8 / (age - 42))
    wanted = (1 - share) * old.astype(np.float64) + share * weights.astype(np.float64)
    return new is not None and bool(
        (np.abs(new - wanted) <= 4 * np.spacing(np.abs([old, weights]).max(0))).all()
    )


def is_step(old: Floats, new: Floats, step: Doubles) -> bool:
    wanted = old + step
    error = np.maximum(np.abs(wanted - new) - np.spacing(np.abs(wanted).astype(np.float32)), 0)
    return bool(np.linalg.norm(error) <= TOLERANCE * np.linalg.norm(step))


def matrices(layer: Layer, values: Doubles) -> list[Doubles]:
    tensors = np.split(values, np.cumsum([spec.size for spec in layer.tensors])[:-1])
    return [
        tensor.reshape(next((length for length in spec.shape if length > 1), 1), -1)
        for spec, tensor in zip(layer.tensors, tensors, strict=True)
        if spec.size
    ]


def by_strip(change: Callable[..., Doubles], *alike: Doubles) -> Doubles:
    rows, columns = alike[0].shape
    if rows > columns:
        return by_strip(change, *(matrix.T for matrix in alike)).T
    return np.concatenate(list(map(change, *(np.array_split(matrix, -(-rows // 512)) for matrix in alike))))


def _limited(momentum: Doubles, mean: Doubles) -> Doubles:
    kept = momentum * np.outer(mean.any(axis=1), mean.any(axis=0))
    return np.asarray(kept * min(1.0, 4 * float(np.linalg.norm(mean)) / (float(np.linalg.norm(kept)) or 1)))


def _even(strip: Doubles) -> Doubles:
    if len(strip) == 1 or not strip.any():
        return _orthogonal(strip)
    columns = (strip**2).sum(axis=0)
    lengths = np.sqrt(columns / columns.mean() + 0.01)
    once = _orthogonal(strip / lengths)
    return np.asarray(once / lengths * np.linalg.norm(once) / np.linalg.norm(once / lengths))


def _orthogonal(matrix: Doubles) -> Doubles:
    """Newton-Schulz acts on each singular value alone, so this needs none of the servers' products."""
    if not matrix.any():
        return matrix
    if len(matrix) == 1:
        return np.asarray(0.25 * matrix / np.linalg.norm(matrix))
    left, values, right = np.linalg.svd(matrix / np.linalg.norm(matrix), full_matrices=False)
    for _ in range(5):
        values = 3.4445 * values - 4.7750 * values**3 + 2.0315 * values**5
    return np.asarray(left * values @ right)
