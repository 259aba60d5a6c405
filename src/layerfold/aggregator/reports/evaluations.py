"""Puts the evaluator's scores before the watch on the loss.

The watch's state is a record of its own, written with each score, so that it outlasts the versions that
retention deletes, and a status reads one key.
"""

import asyncio
from collections.abc import Sequence

import msgspec

from layerfold.aggregator.closing import revert
from layerfold.aggregator.state.view import View
from layerfold.learning import trends
from layerfold.protocol import records
from layerfold.protocol.operator import Evaluation, EvaluationWatch, VersionSummary
from layerfold.protocol.scores import Estimate, Rise
from layerfold.protocol.wording import listed
from layerfold.storage import paging
from layerfold.storage.interfaces import Ledger, Snapshot

OVERALL = "all makers"
_MOST_REPLAYED = 1000
_MOST_NAMES = 128
_MOST_LOSS = 1e30
"""Sums of such losses are still numbers."""


def _losses(evaluation: Evaluation) -> dict[str, Estimate]:
    scores = [*sorted(evaluation.makers.items())[:_MOST_NAMES], (OVERALL, evaluation.overall)]
    return {name: Estimate(max(-_MOST_LOSS, min(one.loss, _MOST_LOSS)), 0.0) for name, one in scores}


async def watch_after(ledger: Ledger, view: View, new: Evaluation) -> EvaluationWatch | None:
    """It follows the text of the newest version. Scores come in any order, so later ones are gone over again.

    None if it stays as it is.
    """
    old = (await ledger.read(records.WATCH)).decoded(records.WATCH, EvaluationWatch)
    since = revert.fresh_start(view.config)
    known = old.trends if old and old.text == new.text else {}
    first = max(new.version if known else 0, since, view.round.base.version - _MOST_REPLAYED)
    stored = await paging.by_version(ledger, records.EVALUATION, first)
    found = {version: msgspec.json.decode(entry.value, type=Evaluation) for version, entry in stored.items()}
    found[new.version] = new
    is_outdated = old and old.version > max(found)  # Retention has deleted a later score.
    if new.version < since or is_outdated or (old and found[max(found)].text != new.text):
        return None
    text = found[max(found)].text
    series = {version: found[version] for version in sorted(found) if found[version].text == text}
    known = trends.rewound(known, series)
    for version, evaluation in series.items():
        losses = _losses(evaluation)
        known = trends.advance(known, version, losses, trends.EVALUATOR, since)
        await asyncio.sleep(0)
    return EvaluationWatch(text, max(series), {name: known[name] for name in losses})


def rises(notes: Snapshot, view: View) -> list[Rise]:
    watch = notes.decoded(records.WATCH, EvaluationWatch)
    return trends.rises(watch.trends, trends.EVALUATOR, revert.fresh_start(view.config)) if watch else []


def unwatched(history: Sequence[VersionSummary]) -> list[str]:
    """The watch's record is bounded, so it follows only the first makers by name."""
    scored = [one.evaluation for one in history if one.evaluation]
    left_out = sorted(scored[-1].makers)[_MOST_NAMES:] if scored else []
    told = f"Only {_MOST_NAMES} makers' held-out losses are watched for a rise, and not {listed(left_out)}."
    return [told] if left_out else []


def warnings(found: Sequence[Rise]) -> list[str]:
    said = [
        f"{rise.maker} (+{rise.loss - rise.best_loss:.3f} since version {rise.best_version})"
        for rise in sorted(found, key=lambda rise: rise.maker != OVERALL)
    ]
    return [f"Held-out loss is rising for {listed(said)}."] if said else []
