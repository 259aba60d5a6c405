"""Which norms a masked round believes. No I/O.

One phone can give its bucket any norm, on each layer that it sends. Norms set the next round's clips and
makers' weights, so a norm counts in full only if some other bucket bears it out.
"""

import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from layerfold.learning import probe, votes
from layerfold.learning.state import LearningState
from layerfold.masks.opening import Judged
from layerfold.masks.plan import Bucket
from layerfold.masks.terms import Terms
from layerfold.protocol.masking import Opening, Pooled

_SLACK = votes.FAR / votes.MAX_FALL
"""Over the usual norm. No maker is cut for so much, even if the usual norm then falls."""
_FIRST_SLACK = votes.OUTSIZED
"""Around the clip, on a layer whose first norm is one maker's."""


def of_maker(buckets: Iterable[Judged], clip: float, usual: float) -> float:
    """The median of its buckets' norms, or 0. Between two middle ones, the usual norm decides.

    Faint phones pull a bucket's geometric mean down, and a low clip its other mean, so it has the larger.
    """
    stated = [
        max(one.norms.norm, clip * one.norms.clipped) for one in buckets if one.norms and one.norms.norm
    ]
    return _median(stated, usual or clip) if stated else 0.0


def _median(norms: Sequence[float], expected: float) -> float:
    return statistics.median(norms if len(norms) % 2 else [*norms, expected])


class Believed(NamedTuple):
    openings: dict[int, Opening]
    doubted: set[str]
    """The makers with a norm that would have mattered, had a second bucket said the same."""


def believed(
    openings: Mapping[int, Opening],
    buckets: Mapping[int, Sequence[Bucket]],
    terms: Terms,
    state: LearningState,
) -> Believed:
    """Bounds each norm that is of only one bucket."""
    lag = terms.recipe.rate / state.phone_rate if state.phone_rate else 1.0
    units, ratios = dict[int, float](), defaultdict[str, dict[int, float]](dict)
    for layer, opening in openings.items():
        stated = {maker: found.norm for maker, found in opening.makers.items() if found.norm}
        clip = terms.layers[layer].clip
        units[layer] = state.median_norms[layer] or (
            _median([*stated.values()], clip) if len(stated) > 1 else clip
        )
        for maker, norm in stated.items():
            ratios[maker][layer] = norm / units[layer]
    recent = {
        name: one for name, one in state.makers.items() if state.rounds - one.last_round < votes.ABSENT_ROUNDS
    }
    has_rivals = len(ratios.keys() | recent.keys()) > 1

    result = Believed({}, set())
    for layer, opening in openings.items():
        here = {maker: own[layer] for maker, own in ratios.items() if layer in own}
        is_outvoted = len(here.keys() | {name for name, one in recent.items() if one.norms[layer]}) > 2
        slack = _least(is_outvoted, has_rivals) * min(lag, 1), _SLACK * max(lag, 1)
        if not state.median_norms[layer] and len(here) == 1:
            slack = 1 / _FIRST_SLACK, _FIRST_SLACK
        makers, opened = dict(opening.makers), _opened(opening, buckets.get(layer, ()))
        for maker, ratio in here.items():
            others = [its for name, its in here.items() if name != maker]
            bounded = _within(ratio, slack, others, sorted(ratios[maker].values()), terms.most_layers)
            if opened[maker] > 1 or bounded == ratio:
                continue
            makers[maker] = _with_norm(makers[maker], bounded * units[layer], terms.layers[layer].clip)
            is_spared, is_held = bounded <= votes.FAR * max(lag, 1) < ratio, _SLACK * ratio < bounded
            if has_rivals and (is_spared or (is_held and not is_outvoted)):
                result.doubted.add(maker)
        result.openings[layer] = replace(opening, makers=makers)
    return result


def for_its_rate(
    layer: int, opening: Opening, buckets: Sequence[Bucket], terms: Terms, state: LearningState
) -> Opening:
    """A layer steps before the others are opened. Up to the clip, a stated norm really does size the sum.

    Beyond it, a norm must be borne out. An outsized one holds the rate until its maker is cut.
    """
    bounded = believed({layer: opening}, {layer: buckets}, terms, state).openings[layer].makers
    makers = {
        maker: replace(found, norm=min(found.norm, max(bounded[maker].norm, terms.layers[layer].clip)))
        for maker, found in opening.makers.items()
    }
    return replace(opening, makers=makers)


def _opened(opening: Opening, buckets: Iterable[Bucket]) -> Counter[str]:
    gone = {str(cell) for one in opening.dropped for cell in one.cells}
    return Counter(one.maker for one in buckets if gone.isdisjoint(one.cells))


def _least(is_outvoted: bool, has_rivals: bool) -> float:
    """Over the usual norm. Of fewer than three makers the lowest sets it, so one bucket must not lower it.

    A maker that is alone has nobody to bear it out. Its norm may fall as fast as it could rise again.
    """
    if is_outvoted:
        return 1 / _SLACK
    return 1.0 if has_rivals else 1 / votes.MAX_RISE


def _within(
    ratio: float, slack: tuple[float, float], others: Sequence[float], own: Sequence[float], most_layers: int
) -> float:
    """It may pass the slack as far as all other makers do, or more of its layers than one phone sends."""
    lows, highs = [slack[0]], [slack[1]]
    if others:
        lows.append(max(others))
        highs.append(min(others))
    if len(own) > most_layers:
        lows.append(own[most_layers])
        highs.append(own[~most_layers])
    return min(max(ratio, min(lows)), max(highs))


def _with_norm(found: Pooled, norm: float, clip: float) -> Pooled:
    """Agreements are parts of the clipped norm."""

    def scaled(agreement: int) -> int:
        return probe.agreement(agreement / probe.ONE * min(found.norm, clip), min(norm, clip))

    return replace(
        found, norm=norm, agreement=scaled(found.agreement), recent_agreement=scaled(found.recent_agreement)
    )
