"""What happened in the demo, and whether that is what Layerfold promises."""

from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec import UNSET

from layerfold.protocol.operator import Evaluation
from layerfold.protocol.reasons import Problem, Reason
from layerfold.sim.fleet import RoundReport
from layerfold.sim.phones.outcomes import receipts_of


@dataclass
class Story:
    reports: list[RoundReport] = field(default_factory=list)
    evaluations: list[Evaluation] = field(default_factory=list)
    """From version 0 on."""
    killed_at: float | None = None
    late_refusal: Problem | None = None


class Check(NamedTuple):
    passed: bool
    claim: str


def checks(story: Story) -> list[Check]:
    first, last = story.evaluations[0], story.evaluations[-1]
    better = sum(last.makers[maker].loss < score.loss for maker, score in first.makers.items())
    receipts = sum(len(receipts_of(report.outcomes)) for report in story.reports)
    problems = [f"version {each.manifest.version}: {why}" for each in story.reports for why in each.problems]
    return [
        Check(
            last.overall.loss < first.overall.loss,
            f"Held-out loss fell: {first.overall.loss:.3f} to {last.overall.loss:.3f} nats a word, "
            f"and for {better} of {len(first.makers)} makers.",
        ),
        Check(
            any(_spans(report, story.killed_at) for report in story.reports),
            "A round gave receipts both before and after an aggregator was killed, and was published.",
        ),
        Check(
            story.late_refusal is not None and story.late_refusal.reason == Reason.STALE.value,
            "The late phone was refused as stale.",
        ),
        Check(
            receipts > 0 and not problems,
            f"Each of {receipts} receipts was counted exactly once: totals recomputed from what the "
            "phones sent match the signed manifests bit for bit.",
        ),
        *_buckets(story),
        *(Check(False, problem) for problem in problems),
    ]


def _buckets(story: Story) -> list[Check]:
    layers = [layer for each in story.reports if each.manifest.round for layer in each.manifest.round.layers]
    if all(layer.opened is UNSET for layer in layers):
        return []
    opened, dropped = (
        sum(layer.toward_quorum for layer in layers),
        [one for layer in layers for one in layer.dropped or ()],
    )
    claim = (
        f"Without the killed key holder, every bucket still opened that had the phones for it: {opened:,} "
        f"layers of phones. The records name the other {sum(one.phones for one in dropped):,}."
    )
    return [Check(opened > 0 and all(one.why == "too_small" for one in dropped), claim)]


def _spans(report: RoundReport, moment: float | None) -> bool:
    times = [outcome.ended_at for outcome in report.outcomes if outcome.receipt]
    return moment is not None and bool(times) and min(times) <= moment < max(times)
