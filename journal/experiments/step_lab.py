"""Today's step with many knobs, each of which is off at its default. journal/better-step.md has the results.

`learning_variants.py` takes them as variants, such as `quarter/balance:1+vectors:4`.
"""

import math
import statistics
from dataclasses import dataclass
from unittest import mock

import numpy as np

from layerfold.learning import optimiser, rates, steering
from layerfold.protocol.weights import split

_direction, _step, _floor = optimiser._direction, optimiser.step, rates.floor
_WEIGHTS = {}


@dataclass(frozen=True)
class Knobs:
    balance: float = 0
    """Within a block, a matrix's step is divided by this power of its momentum's norm."""
    inward: float = 1
    """A factor for the steps of the matrices that read the stream. Those that write it are divided by it."""
    attention: float = 1
    vectors: float = 1
    """Factors for those tensors' steps."""
    white: float = 0
    """The power of KL-Shampoo on blocks, in place of Muon."""
    white_out: float = -1
    """Another power for the side of a matrix's outputs."""
    white_head: float = 0
    """The power by which the head's inputs are whitened. Its rows are then scaled as Adam would."""
    damp: float = 1e-3
    """Added to eigenvalues whose mean is 1."""
    spread_decay: float = 0.95
    refresh: float = 10
    """Steps between two decompositions of a covariance."""
    longest: float = 4096
    """A longer side keeps only its diagonal."""
    tile: float = 0
    """Covariances are kept only within groups of so many rows or columns."""
    stateless: float = 0
    """1 takes the covariances from the round's mean alone, and 2 from the momentum."""
    relative: float = 0
    """Within a block, a matrix's step is multiplied by this power of its weights' typical size."""
    rank: float = 0
    """Only so many of a covariance's strongest directions are followed, and the rest count as equal."""
    diagonal: float = 0
    """With `rank`, rows and columns are first brought to one size, to this power."""
    sandwich: float = 0
    """With `rank`, Muon comes between the two halves of the whitening."""
    memory: float = optimiser.MUON_MOMENTUM[1]
    decay: float = 0
    """Of a block's matrices in each step, over its rate."""
    floors: float = 1
    head_floor: float = 1
    average: float = optimiser.AVERAGE_FROM_LAST
    least_share: float = steering.LEAST_SHARE
    head_odds: float = steering.HEAD_ODDS

    def patches(self):
        def floor(layer, *arguments):
            return (self.floors if layer.kind == "block" else self.head_floor) * _floor(layer, *arguments)

        return [
            mock.patch.multiple(
                optimiser,
                step=self.step,
                _direction=self.direction,
                MUON_MOMENTUM=(optimiser.MUON_MOMENTUM[0], self.memory),
                AVERAGE_FROM_LAST=self.average,
            ),
            mock.patch.multiple(steering, LEAST_SHARE=self.least_share, HEAD_ODDS=self.head_odds),
            mock.patch.object(rates, "floor", floor),
        ]

    def step(self, settings, layer, *arguments):
        _WEIGHTS[layer.name] = arguments[0]
        taken = _step(settings, layer, *arguments)
        if self.decay and layer.kind == "block":
            for tensor in split(layer, taken.weights).values():
                tensor *= 1 - self.decay * taken.rate * (tensor.ndim == 2)
        return taken

    def direction(self, settings, layer, mean, state, steps):
        if layer.kind == "head":
            moved, kept = _direction(settings, layer, mean, state, steps, 0)
            for name, step in split(layer, moved).items() if self.white_head else ():
                if step.ndim == 2:
                    new, ahead = split(layer, mean)[name], split(layer, kept["momentum"])[name]
                    white = self.whitened(name, new, ahead, state, kept, steps, (0.5, self.white_head), 1000)
                    step[:] = white * np.linalg.norm(step)
            return moved, kept
        if self.white:
            keep = optimiser._muon_momenta(steps, 0)[0]
            kept = {"momentum": optimiser._blend(state.get("momentum"), mean, keep)}
            moved = optimiser._blend(kept["momentum"], mean, keep)
            powers = self.white if self.white_out < 0 else self.white_out, self.white
            for (name, step), new in zip(
                split(layer, moved).items(), split(layer, mean).values(), strict=True
            ):
                if step.ndim == 2:
                    white = self.whitened(name, new, step, state, kept, steps, powers, self.longest)
                    step[:] = white * (0.9 * math.sqrt(min(step.shape)))
                else:
                    optimiser._orthogonalise(step[None])
        else:
            moved, kept = _direction(settings, layer, mean, state, steps, 0)
        momenta = split(layer, kept["momentum"])
        logs = {name: math.log(np.linalg.norm(each)) for name, each in momenta.items() if each.ndim == 2}
        weights = split(layer, _WEIGHTS[layer.name])
        logs = {
            name: self.balance * log - self.relative * math.log(weights[name].std())
            for name, log in logs.items()
        }
        for name, step in split(layer, moved).items():
            if step.ndim == 2:
                factor = math.exp(statistics.fmean(logs.values()) - logs[name])
                factor = min(4, max(1 / 4, factor)) * (self.attention if "attention" in name else 1)
                step *= factor * (self.inward if "_in" in name else 1 / self.inward)
            else:
                step *= self.vectors
        return moved, kept

    def whitened(self, name, new, ahead, state, kept, steps, powers, longest):
        """Of length 1. Each side's covariance is taken after whitening the other."""
        fresh = max(1 - self.spread_decay, 2 / (steps + 2))
        ahead, new = ahead / np.abs(ahead).max(), new * np.float32(1e5)
        if self.rank:
            return self.sketched(name, new, ahead, state, kept, fresh, powers)
        if self.stateless:
            left, values, right = np.linalg.svd(new if self.stateless == 1 else ahead, full_matrices=False)
            for vectors in left, right.T:
                cuts = 1 - (1 + values / values.mean() / self.damp) ** -self.white
                ahead = (ahead - (vectors * cuts) @ (vectors.T @ ahead)).T
            return ahead / np.linalg.norm(ahead)
        for side, power in enumerate(powers):
            own, root = f"{name} {side}", state.get(f"{name} {1 - side} root")
            x = new.T if root is None else _from_left(root, new.T)
            seen = x.T @ x if len(new) <= longest else np.einsum("ij,ij->j", x, x)
            if self.tile and seen.ndim == 2:
                groups = np.arange(len(seen)) // self.tile
                seen *= groups == groups[:, None]
            spread = kept[own] = fresh * seen + (1 - fresh) * state.get(own, seen)
            keys = f"{own} root", f"{own} whitener"
            is_due = steps < 10 or steps % self.refresh == 0 or spread.ndim == 1 or keys[0] not in state
            kept |= zip(
                keys, self.powers(spread, -0.5, -power) if is_due else map(state.get, keys), strict=True
            )
            ahead, new = _from_left(kept[keys[1]], ahead).T, new.T
        return ahead / np.linalg.norm(ahead)

    def sketched(self, name, new, ahead, state, kept, fresh, powers):
        def halved(side, matrix, source, power=0.5, is_back=False):
            if f"{name} {side} q" not in source:
                return matrix
            q, values, sizes = (source[f"{name} {side} {part}"] for part in "qvd")
            gains = ((sizes + 0.01) ** (-self.diagonal / 2))[:, None]
            rest = max(0, 1 - values.sum() / len(q)) + self.damp
            matrix = matrix if is_back else gains * matrix
            matrix = matrix - (q * (1 - (1 + values / rest) ** -power)) @ (q.T @ matrix)
            return gains * matrix if is_back else matrix

        for side in 0, 1:
            own, x = f"{name} {side}", halved(1 - side, new.T, state).T
            size, rank = len(x), min(len(x), int(self.rank))
            sizes = np.einsum("ij,ij->i", x, x)
            sizes = kept[f"{own} d"] = fresh * sizes / sizes.mean() + (1 - fresh) * state.get(f"{own} d", 1)
            x = x * ((sizes + 0.01) ** (-self.diagonal / 2))[:, None]
            x *= math.sqrt(size) / np.linalg.norm(x)
            q = state.get(f"{own} q")
            if q is None:
                q = np.linalg.qr(np.eye(rank, dtype=np.float32)[np.arange(size) % rank])[0]
            y = q * ((1 - fresh) * state.get(f"{own} v", 0) + 1e-3 * fresh) + fresh * (x @ (x.T @ q))
            y = y.astype(float)
            b = y @ np.linalg.inv(np.linalg.cholesky(q.T @ y)).T
            values, turn = np.linalg.eigh(b.T @ b)
            kept[f"{own} q"], kept[f"{own} v"] = np.float32(b @ turn / np.sqrt(values)), np.float32(values)
            new = new.T
        for is_back in False, True:
            for side in 0, 1:
                ahead = halved(side, ahead, kept, powers[side] / 2, is_back).T
            if self.sandwich and not is_back:
                optimiser._orthogonalise(ahead if len(ahead) <= ahead.shape[1] else ahead.T)
        return ahead / np.linalg.norm(ahead)

    def powers(self, spread, *powers):
        values, vectors = (spread, None) if spread.ndim == 1 else np.linalg.eigh(spread)
        values = values.clip(0) / values.mean() + self.damp
        return [values**p if vectors is None else (vectors * values**p) @ vectors.T for p in powers]


def _from_left(side, matrix):
    return side[:, None] * matrix if side.ndim == 1 else side @ matrix
