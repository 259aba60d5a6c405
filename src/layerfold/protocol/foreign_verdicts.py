"""What comparisons in other models say against a model's weights. No I/O.

Their phones are others, so they can show harm, but neither prove a trial nor clear the model's own verdict.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from msgspec.structs import replace

from layerfold.protocol.messages import Origin, VersionRef
from layerfold.protocol.scores import GUEST, Comparison, ComparisonResult, Judged, verdict_of


class Weights(NamedTuple):
    ref: VersionRef
    identity: str


def _made_in(asked: Comparison) -> tuple[str, int]:
    return (asked.against if asked.candidate.model == GUEST else asked.candidate).model, asked.round


def _last_words(judged: Iterable[Judged]) -> Iterator[Judged]:
    """Each model's newest first, without the makers that have since judged the same pair there."""
    heard = defaultdict[object, set[str]](set)
    once = {_made_in(one.result.comparison): one for one in judged}
    for place in sorted(once, reverse=True):
        result = (one := once[place]).result
        precisions = (side.precision for side in result.comparison.sides)
        since = heard[place[0], frozenset(zip(one.weights, precisions, strict=True))]
        makers = {maker: own for maker, own in result.makers.items() if maker not in since}
        if makers or (result.unreadable and not since):
            yield replace(one, result=replace(result, makers=makers))
        since.update(makers)


def harm(
    judged: Iterable[Judged], own: Weights, release: Weights | None, is_adopted: bool
) -> Iterator[ComparisonResult]:
    """As comparisons of `own.ref` with the release, or with a guest.

    That a model has got better than the weights which it shares with another says nothing against those.
    """
    for one in _last_words(judged):
        result, asked = one.result, one.result.comparison
        if own.identity not in one.weights or _made_in(asked)[0] == own.ref.model:
            continue
        at, refs = one.weights.index(own.identity), [asked.candidate, asked.against]
        side, rival = refs[at], refs[1 - at]
        shipped = release.ref if release and one.weights[1 - at] == release.identity else None
        is_harmed = ("worse", "better")[at] in map(verdict_of, result.makers.values())
        is_heeded = shipped or side.model == GUEST or (is_adopted and side.version > 0)
        if is_heeded and (is_harmed or result.unreadable):
            guest = asked.guest if rival.model == GUEST else Origin(rival.model, rival.version)
            refs[at], refs[1 - at] = own.ref, shipped or replace(rival, model=GUEST)
            named = replace(asked, candidate=refs[0], against=refs[1], guest=None if shipped else guest)
            yield replace(result, comparison=named)
