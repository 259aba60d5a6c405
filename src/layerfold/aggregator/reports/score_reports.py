"""Reads the phones' scores back, for operators and makers."""

import asyncio
import bisect
import contextlib
import copy
import math
import statistics
from collections.abc import Iterable, Mapping, Sequence
from itertools import chain
from typing import NamedTuple, Self

from msgspec.structs import replace

from layerfold.aggregator.closing import revert
from layerfold.aggregator.state.reads import State
from layerfold.aggregator.state.tracker import Tracker
from layerfold.errors import Missing, Unavailable
from layerfold.learning import scoring, trends
from layerfold.protocol import records, scored
from layerfold.protocol.foreign_verdicts import Weights
from layerfold.protocol.messages import VersionRef
from layerfold.protocol.operator import Baseline, Evaluation
from layerfold.protocol.scores import (
    GUEST,
    Comparison,
    ComparisonResult,
    Rise,
    RoundScores,
    VersionScores,
)
from layerfold.protocol.weights import decode_manifest, identities, identity
from layerfold.storage import paging, verdicts
from layerfold.storage.interfaces import Span
from layerfold.support.clock import now_s
from layerfold.support.sharing import Memo

_KEPT = 512
_READS_AT_ONCE = 16
_PATIENCE_S = 5.0


class Alerts(NamedTuple):
    rises: list[Rise]
    warnings: list[str]


class ScoreReports:
    def __init__(self, tracker: Tracker, insists: bool = False) -> None:
        """Unless it `insists`, it does without what storage cannot give now, as the rest of a status must."""
        self._tracker, self._insists, self._turns = tracker, insists, asyncio.Semaphore(_READS_AT_ONCE)
        self._file, self._kept = Memo(self._load, _KEPT), Memo(self._load_kept, 1)
        self._identity = Memo(self._load_identity, _KEPT)
        self._until_s = math.inf

    def until(self, at_s: float) -> Self:
        """The same reports, for a request that can wait for storage only so long in all."""
        bounded = copy.copy(self)
        bounded._until_s = at_s
        return bounded

    async def curves(self, versions: Sequence[int]) -> list[VersionScores]:
        """`versions` are in rising order, with none left out. Each holds the scores of the one before it."""
        return [each.base for each in await self._scored(versions) if each.base]

    async def from_baseline(
        self, state: State, versions: Sequence[int]
    ) -> tuple[list[VersionScores], Baseline]:
        """Every median is of the makers of the newest scores, so that any two can be compared."""
        version = target.version if (target := state.view.shipping.target) else 0
        key = records.version_key(version, records.EVALUATION)
        rounds, first, found = await asyncio.gather(
            self._scored(versions), self._scored([version + 1]), self._tracker.ledger.read(key)
        )
        newest = (rounds or first or [RoundScores()])[-1]

        def restated(some: Iterable[RoundScores]) -> list[VersionScores]:
            makers = newest.base.makers if newest.base else {}
            return [
                replace(scoring.on_same_makers(each.base, makers), basis=each.basis)
                for each in some
                if each.base
            ]

        base = restated(each for each in first if each.basis == newest.basis)
        return restated(rounds), Baseline(version, base[0] if base else None, found.decoded(key, Evaluation))

    async def _scored(self, versions: Sequence[int]) -> list[RoundScores]:
        if not versions:
            return []
        span = Span(records.version_key(versions[0]), records.version_key(versions[-1] + 1))
        entries = (await self._tracker.ledger.read(span)).decoded_under(records.VERSION, records.VersionEntry)
        found = await asyncio.gather(*(self._of(entries[key].ref.manifest) for key in sorted(entries)))
        return [each for each in found if each and each.base]

    async def alerts(self, state: State) -> Alerts:
        view, book = state
        if (last := await self._of(view.round.base.manifest)) is None:
            return Alerts(
                [], ["The phones' last scores cannot be read, so a rise in their loss would not show."]
            )
        known = trends.reporting(last.trends, book.base.version)
        admitted = {maker: trend for maker, trend in known.items() if maker in view.config.makers}
        rises = trends.rises(admitted, trends.PHONES, revert.fresh_start(view.config))
        if scoring.is_majority(len(rises), len(known), len(view.config.makers)):
            best = sorted(rise.best_version for rise in rises)[len(rises) // 2]
            sound = await self._sound_version(state, last, rises, best)
            return Alerts(rises, [_shared_rise(rises, len(known), best, sound)])
        found = await asyncio.gather(
            *(self._sound_version(state, last, [rise], rise.best_version) for rise in rises)
        )
        return Alerts(rises, list(map(_own_rise, rises, found)))

    async def _sound_version(
        self, state: State, last: RoundScores, rises: Sequence[Rise], best: int
    ) -> int | None:
        """`best`, or once that is deleted a kept neighbour that most of those makers scored clearly lower.

        Age alone says nothing: an older version may be less trained, or one that a revert gave up.
        """
        kept = await self._kept((state.book.number, state.view.revision_of(records.PRUNED)))
        if best in kept:
            return best
        place = bisect.bisect(kept, best)
        neighbours = kept[max(0, place - 1) : place + 1]
        now = {rise.maker: last.trends[rise.maker].recent[-1].loss for rise in rises}
        gains: dict[int, float] = {}
        for one in chain(*await asyncio.gather(*(self._scored([version + 1]) for version in neighbours))):
            if one.base and one.basis == last.basis:
                pairs = [(now[m], then.loss) for m, then in one.base.makers.items() if m in now]
                if 2 * sum(trends.is_above(*pair, trends.PHONES) for pair in pairs) > len(rises):
                    gains[one.base.version] = statistics.median(a.mean - b.mean for a, b in pairs)
        return max(gains, key=gains.__getitem__, default=None)

    async def comparison(self, state: State) -> ComparisonResult | None:
        """The last one that was asked for."""
        asked = state.view.config.comparison
        return await self.result(state, asked) if asked else None

    async def filed(
        self, state: State, entry: records.VersionEntry, asked: Comparison
    ) -> records.VersionEntry:
        """With that comparison, and without those of the same pair that no longer say anything."""
        entry = scored.filed(entry, asked)
        if len(pair := [one for one in entry.comparisons if one.repeats(asked)]) < 2:
            return entry
        outdated = scored.outdated(await asyncio.gather(*(self.result(state, one) for one in pair)))
        return replace(entry, comparisons=tuple(one for one in entry.comparisons if one not in outdated))

    async def comparisons(
        self, state: State, entries: Mapping[int, records.VersionEntry], version: int
    ) -> list[ComparisonResult]:
        """Those of its weights under any number, the newest first.

        The same weights are given one number in all of them: `version`, the release's, or their newest.
        """
        if version not in entries:
            return []
        filed = scored.every(entries, state.view.config.comparison)
        own = (side for one in filed for side in (one.candidate, one.against) if side.model != GUEST)
        asked_about = [ref for ref in (state.view.shipping.target, entries[version].ref) if ref]
        adopters = {entry.taken_from: entry.ref for entry in entries.values() if entry.taken_from}
        refs = [*sorted({*own, *adopters.values()}, key=lambda ref: ref.version), *asked_about]
        weights = await self._identities(refs, entries) if filed else {}
        if any(one.guest for one in filed) and weights[version].isdecimal():
            raise Unavailable(f"version {version} cannot be read just now, so its comparisons are not known")
        standing_for = {weights.get(ref.version): ref for ref in refs}

        def weights_of(one: Comparison, side: VersionRef) -> str:
            if side.model != GUEST:
                return weights[side.version]
            return one.guest_weights or (
                weights[adopters[one.guest].version] if one.guest in adopters else ""
            )

        def renamed(one: Comparison, side: VersionRef, precision: str) -> VersionRef:
            is_asked_about = side.model != GUEST and side.version in (ref.version for ref in asked_about)
            is_asked_about &= precision == state.view.shipping.precision_of(side.version)
            return side if is_asked_about else standing_for.get(weights_of(one, side), side)

        async def result(one: Comparison) -> ComparisonResult:
            candidate, against = (renamed(one, *side) for side in one.sides)
            guest = one.guest if GUEST in (candidate.model, against.model) else None
            named = replace(one, candidate=candidate, against=against, guest=guest)
            return replace(await self.result(state, one), comparison=named)

        its = (one for one in filed if weights[version] in (weights_of(one, ref) for ref, _ in one.sides))
        return await asyncio.gather(*map(result, sorted(its, key=lambda one: -one.round)))

    async def weights(self, ref: VersionRef) -> Weights:
        """A lost manifest equals no other."""
        try:
            return Weights(ref, identities(decode_manifest(await self._tracker.blobs.get(ref.manifest))))
        except Missing:
            return Weights(ref, ())

    async def _identities(
        self, refs: Sequence[VersionRef], entries: Mapping[int, records.VersionEntry]
    ) -> dict[int, str]:
        """By version. Weights of which no manifest can be read go by the first number that they had."""

        async def read(ref: VersionRef) -> str:
            with contextlib.suppress(Missing, Unavailable, TimeoutError):
                async with asyncio.timeout(_PATIENCE_S):
                    return await self._identity(ref.manifest)
            return ""

        def first(ref: VersionRef) -> int:
            entry = entries.get(ref.version)
            return ref.version if entry is None or entry.first_version is None else entry.first_version

        found = await asyncio.gather(*map(read, refs))
        known = {first(ref): one for ref, one in zip(refs, found, strict=True) if one}
        return {ref.version: known.get(first(ref), str(first(ref))) for ref in refs}

    async def result(self, state: State, asked: Comparison) -> ComparisonResult:
        return ComparisonResult(asked) if asked.round >= state.book.number else await self._published(asked)

    async def _published(self, asked: Comparison) -> ComparisonResult:
        key = records.version_key(asked.round)
        entry = (await self._tracker.ledger.read(key)).decoded(key, records.VersionEntry)
        return scored.result(asked, await self._of(entry.ref.manifest) if entry else RoundScores())

    async def _of(self, manifest: str) -> RoundScores | None:
        """None if it cannot be read."""
        try:
            async with asyncio.timeout_at(min(self._until_s, now_s() + _PATIENCE_S)):
                return await self._file(manifest)
        except Missing:
            return None
        except (Unavailable, TimeoutError):
            if self._insists:
                raise Unavailable("the phones' scores cannot be read just now") from None
            return None

    async def _load_kept(self, _: tuple[int, int]) -> list[int]:
        """The versions that have their weights. The key changes whenever those may."""
        entries = await paging.version_entries(self._tracker.ledger)
        return [version for version, entry in entries.items() if entry.has_weights]

    async def _load_identity(self, manifest: str) -> str:
        async with self._turns:
            return identity(decode_manifest(await self._tracker.blobs.get(manifest)))

    async def _load(self, manifest: str) -> RoundScores:
        async with self._turns:
            return await verdicts.scores_in(self._tracker.blobs.get, manifest)


def _advice(words: str, best: int, sound: int | None) -> str:
    if sound is not None:
        return words.format(sound)
    return (
        f"Retention has deleted version {best}, and no kept version near it is known to be better than the "
        "latest. `layerfold compare VERSION` can judge those left, and a backup may hold an older one."
    )


def _shared_rise(rises: list[Rise], makers: int, best: int, sound: int | None) -> str:
    return (
        f"The phones' loss has risen and stayed up for {len(rises)} of {makers} makers, so the model is "
        "getting worse. `layerfold scores` shows the curves. "
    ) + _advice(
        "`layerfold revert {}` goes back to the kept version that is nearest their best.", best, sound
    )


def _own_rise(rise: Rise, sound: int | None) -> str:
    words = (
        "To tell a worse model from a change in its text or app, run `layerfold compare latest --against {}`."
    )
    return (
        f"The loss on the phones of {rise.maker} has stayed up for {trends.SUSTAINED} rounds: "
        f"{rise.loss:.3f}, from {rise.best_loss:.3f} at version {rise.best_version}. "
    ) + _advice(words, rise.best_version, sound)
