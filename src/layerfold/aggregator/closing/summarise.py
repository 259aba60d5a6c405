"""Sums up the phones' scores when their round is published.

A report is sealed inside its update's commit, so it counts exactly when the update does.
Publishing deletes the commits, and only figures over Q phones remain.
"""

import contextlib

import msgspec

from layerfold.aggregator.closing import revert
from layerfold.aggregator.counting import sealed_scores
from layerfold.aggregator.state.reads import Booked
from layerfold.aggregator.state.view import View
from layerfold.errors import Missing
from layerfold.learning import scoring, trends
from layerfold.privacy import noised_scores
from layerfold.protocol.messages import RoundRecord
from layerfold.protocol.scores import ComparisonResult, Figures, RoundScores, Trend
from layerfold.storage.interfaces import Blobs
from layerfold.trust.seal import SealKey


async def stored(blobs: Blobs, record: RoundRecord | None) -> RoundScores:
    """Empty if the file is lost, because no round should wait for it."""
    with contextlib.suppress(Missing):
        if record and record.scores:
            return msgspec.json.decode(await blobs.get(record.scores.name), type=RoundScores)
    return RoundScores()


def _basis(view: View) -> str:
    recipe = view.round.settings.recipe
    return f"{recipe.precision} {recipe.window}"


def centres(view: View, before: RoundScores) -> dict[str, Trend]:
    """The loss of weights that were given up may be so far off that its range would cut every score."""
    since = revert.fresh_start(view.config, view.round.base.version)
    known = before.trends if before.basis == _basis(view) else {}
    return {maker: trend for maker, trend in known.items() if trend.recent[-1].version >= since}


def summarise(state: Booked, key: SealKey, before: RoundScores) -> RoundScores | None:
    """None if there is nothing to store."""
    view, book = state
    comparison, quorum, basis = view.comparison, book.settings.quorum, _basis(view)
    known = before.trends if before.basis == basis else {}
    since = revert.fresh_start(view.config, book.base.version)
    is_unread = bool(book.base.round and book.base.round.scores and not before.basis)
    commits = (one.table for one in book.receipts.commits)
    reports = {} if book.is_withheld else sealed_scores.opened(commits, key.for_round(book.number))
    enough = {maker: own for maker, own in reports.items() if len(own) >= quorum}
    by_maker = book.scheme.figures(state.sealed(), enough, None if is_unread else centres(view, before))
    if by_maker is None:
        return None
    makers: dict[str, Figures] = {}
    differences: dict[str, Figures] = {}
    for maker, found in by_maker.items():
        for into, figures in zip((makers, differences), found, strict=False):
            into.update({maker: figures} if figures else {})
    verdict = scoring.verdict(
        differences, len(view.config.makers), comparison.judge_by if comparison else "loss"
    )
    compared = ComparisonResult(comparison, verdict, differences) if comparison else None
    if not differences and (book.is_withheld or not book.scheme.has_read_reports(view)):
        compared = (
            None  # An empty result would say that too few phones compared, and `release` would not ask.
        )
    losses = {maker: figures.loss for maker, figures in makers.items()}
    after = trends.advance(known, book.base.version, losses, trends.PHONES, since)
    if book.settings.budget:
        seen = centres(view, before)
        makers = {
            m: one for m, one in makers.items() if not noised_scores.is_a_sighting(one.loss, seen.get(m))
        }
    base = scoring.version_scores(book.base.version, makers)
    return RoundScores(base=base, compared=compared, trends=after, basis=basis) if after or compared else None
