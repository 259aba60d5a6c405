"""Opens the buckets of a masked round without a budget that release 0.5.0 left open.

Under terms of format 1 a phone applied its own weight and length, in steps that the terms gave its maker.
"""

import functools

import msgspec
from msgspec import Struct

from layerfold.masks import figures
from layerfold.masks.arithmetic import ROOM
from layerfold.masks.opening import Opener
from layerfold.masks.plan import Bucket
from layerfold.protocol.weights import Floats

_WRAPPING = 1.5
"""Over the deviation that the step was chosen for. Past it, over one value in a thousand has wrapped."""


class _Portion(Struct, frozen=True):
    step: float
    fills: bool = False
    """Each phone brought its delta to the clip's length."""


class _Terms(Struct, frozen=True):
    makers: dict[str, list[_Portion]]


class OldOpener(Opener):
    @functools.cached_property
    def _portions(self) -> dict[str, list[_Portion]]:
        return msgspec.json.decode(self._round.data, type=_Terms).makers

    def _norms(self, sums: list[int], phones: int) -> figures.Norms | None:
        """Deltas of zeros were sent and not counted, and the last figure was another."""
        return (0 < sums[0] <= phones and figures.norms([*sums[:2], 0], sums[0])) or figures.Norms(0, 0)

    def _is_honest(self, bucket: Bucket, plain: Floats, variance: float) -> bool:
        return variance <= (_WRAPPING * 2.0 ** (self._frame.bits - 1) / ROOM) ** 2

    def _step_worth(self, bucket: Bucket, norms: figures.Norms) -> float:
        portion, clip = self._portions[bucket.maker][self._index], self._round.terms.layers[self._index].clip
        return portion.step * (min(clip, norms.norm) if portion.fills else clip)
