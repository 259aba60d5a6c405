"""How far one update points along a layer's earlier steps, from a sample of its values.

The servers keep only one total for each layer, so this is all that they know of each maker's direction. The
whole trace would be 2 bytes a weight for every aggregator to fetch. A sample of its signs is 2 kB.
"""

import math
from typing import NamedTuple

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from layerfold.protocol.layout import Layer
from layerfold.protocol.pace import Probe
from layerfold.protocol.weights import Floats

RUN = 32
"""So many values in a row are sampled together. That is one group of a packed tensor."""
RUNS = 512
ONE = 10_000
"""The agreement of an update that is exactly the trace's signs."""
RECENT_KINDS = 2
"""The last mean shows a faint push that reverses in every round. The momentum shows one of any rhythm."""
_SEED_VALUES = 4096


class Sample(NamedTuple):
    runs: NDArray[np.uint32]
    """Their numbers, counting through the layer's tensors."""
    starts: NDArray[np.int64]
    lengths: NDArray[np.int64]

    @classmethod
    def of(cls, layer: Layer, seed: bytes) -> "Sample":
        """One run from each of RUNS equal parts of the layer, or all of a small layer."""
        sizes = np.array([tensor.size for tensor in layer.tensors], np.int64)
        counts = -(-sizes // RUN)
        last_runs, ends, total = counts.cumsum(), sizes.cumsum(), int(counts.sum())
        wanted = min(RUNS, total)
        edges = np.arange(wanted + 1) * total // max(1, wanted)
        runs = edges[:-1] + np.frombuffer(blake3(seed).digest(4 * wanted), "<u4") % np.diff(edges)
        tensor = np.searchsorted(last_runs, runs, "right")
        starts = (ends - sizes)[tensor] + RUN * (runs - (last_runs - counts)[tensor])
        return cls(runs.astype(np.uint32), starts, np.minimum(RUN, ends[tensor] - starts))


def take(layer: Layer, trace: Floats, mean: Floats, momentum: Floats) -> Probe:
    """The trace's last bits choose the sample. Published weights do not give those away."""
    seed = blake3(trace[:: 1 + len(trace) // _SEED_VALUES].tobytes()).digest(16)
    return take_by_seed(layer, trace, mean, momentum, seed)


def take_by_seed(layer: Layer, trace: Floats, mean: Floats, momentum: Floats, seed: bytes) -> Probe:
    places = Sample.of(layer, seed).starts[:, None] + np.arange(RUN)

    def signs(values: Floats) -> bytes:
        return np.packbits(values.take(places, mode="clip") < 0, bitorder="little").tobytes()

    return Probe(seed, signs(trace), signs((mean, momentum)[_recent_kind(seed)]))


def _recent_kind(seed: bytes) -> int:
    return sum(seed) % RECENT_KINDS


def agreement(length: float, norm: float) -> int:
    """An estimate of the cosine between an update's layer and the trace's signs, in parts of ONE.

    `length` is its product with `Meter.direction`.
    """
    return round(ONE * max(-1.0, min(1.0, length / norm))) if norm else 0


class Meter:
    def __init__(self, layer: Layer, probe: Probe) -> None:
        self._size, self._sample = layer.size, Sample.of(layer, probe.seed)
        self._signs = probe.signs, probe.recent_signs or probe.signs
        self.recent_kind = _recent_kind(probe.seed) if probe.recent_signs else None
        self._gain = math.sqrt(layer.size) / max(1, int(self._sample.lengths.sum()))
        self.runs_and_signs = self._sample.runs, *self._signs

    def agreement_of(self, product: float, norm: float) -> int:
        """`agreement`, from an update's product with the bare signs of the sample."""
        return agreement(product * self._gain, norm)

    def direction(self, is_recent: bool = False) -> Floats:
        """The sample's signs, scaled so that a product with it estimates a length along the layer's."""
        bits = np.unpackbits(np.frombuffer(self._signs[is_recent], np.uint8), bitorder="little").reshape(
            -1, RUN
        )
        inside, flat = np.arange(RUN) < self._sample.lengths[:, None], np.zeros(self._size, np.float32)
        flat[(self._sample.starts[:, None] + np.arange(RUN))[inside]] = self._gain * (1 - 2.0 * bits[inside])
        return flat
