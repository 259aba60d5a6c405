"""What the comparisons of all models, deleted ones too, say against some weights. No I/O.

Their phones may be others, so they can show harm, but neither prove a trial nor clear a model's own verdict.
See journal/verdicts-by-content.md.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from layerfold.protocol.messages import Origin, VersionRef
from layerfold.protocol.scores import GUEST, Comparison, ComparisonResult, Judged

MOST_KEPT = 8
"""Of one model's results against the same weights. One is enough for a question."""


class Weights(NamedTuple):
    ref: VersionRef
    identities: tuple[str, ...]


def _harmed_sides(one: Judged, weights: str) -> list[int]:
    votes = set(map(one.result.leaning_of, one.result.makers))
    harmed = (at for at, bad in enumerate(("worse", "better")) if bad in votes or one.result.unreadable)
    return [at for at in harmed if weights in one.identities(at)]


def _is_same_pair(one: Judged, other: Judged) -> bool:
    def is_same(at: int, others: int) -> bool:
        ours, theirs = one.result.comparison.sides[at], other.result.comparison.sides[others]
        is_named_alike = one.weights[at] == other.weights[others] or one.identities(at) & other.identities(
            others
        )
        return bool(is_named_alike) and ours.precision == theirs.precision

    return (is_same(0, 0) and is_same(1, 1)) or (is_same(0, 1) and is_same(1, 0))


def with_result(kept: Iterable[Judged], new: Judged, weights: str) -> list[Judged]:
    """What one model then holds against those weights, newest first. A maker's last word on a pair stands."""

    def is_only_progress(one: Judged) -> bool:
        return all(_is_first_progress(one.result.comparison, at) for at in _harmed_sides(one, weights))

    def overruled(one: Judged, later: Judged) -> Iterator[str]:
        """Other models may pass over `later`, so it cannot stand for a harm that it confirms."""
        is_weaker = weights in later.identities(1) and _is_first_progress(later.result.comparison, 1)
        for maker in later.result.makers if _is_same_pair(later, one) else ():
            if not (is_weaker and later.result.leaning_of(maker) == "better") or is_only_progress(one):
                yield maker

    by_round, found = {one.result.comparison.round: one for one in (new, *kept)}, list[Judged]()
    for _, one in sorted(by_round.items(), reverse=True):
        since = {maker for later in found for maker in overruled(one, later)}
        makers = {maker: own for maker, own in one.result.makers.items() if maker not in since}
        if makers or not since:
            found.append(replace(one, result=replace(one.result, makers=makers)))
    standing = (one for one in found if _harmed_sides(one, weights))
    return sorted(standing, key=lambda one: (is_only_progress(one), one.result.unreadable))[:MOST_KEPT]


def _is_first_progress(asked: Comparison, at: int) -> bool:
    """Many models begin with one checkpoint, and each improves on it."""
    return at == 1 and asked.against.version == 0 and asked.against.model == asked.candidate.model


def harm(
    judged: Iterable[Judged],
    own: Weights,
    release: Weights | None,
    listed: Sequence[ComparisonResult],
    may_see: Callable[[str], bool],
) -> Iterator[ComparisonResult]:
    """As comparisons of `own.ref` with the release, or with a guest. Its own model still has `listed`."""
    known = {one.comparison.round: one for one in listed}
    told = set[tuple[str, int, int, tuple[str, ...]]]()
    for one in judged:
        result, asked = one.result, one.result.comparison
        is_own = asked.made_in == own.ref.model
        if is_own and asked.round in known and (result.unreadable or not known[asked.round].unreadable):
            continue
        for at in (at for weights in own.identities for at in _harmed_sides(one, weights)):
            if (mark := (asked.made_in, asked.round, at, tuple(result.makers))) in told:
                continue  # It is filed under each of the weights' identities.
            told.add(mark)
            rival = asked.sides[1 - at].ref
            shipped = release.ref if release and one.identities(1 - at) & {*release.identities} else None
            if _is_first_progress(asked, at) and not (shipped or is_own):
                continue
            if not may_see(asked.made_in):
                if not (result.unreadable and at and not shipped):
                    nameless = Comparison(
                        0, own.ref, VersionRef(0, "", "", GUEST), 0, asked.sides[at].precision
                    )
                    yield ComparisonResult(nameless, "worse")
                continue
            guest = asked.guest if rival.model == GUEST else Origin(rival.model, rival.version)
            refs = own.ref, shipped or replace(rival, model=GUEST)
            named = replace(asked, candidate=refs[at], against=refs[1 - at], guest=None if shipped else guest)
            yield replace(result, comparison=named, stands_alone=True)
