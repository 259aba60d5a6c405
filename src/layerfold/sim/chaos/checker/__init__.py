"""Judges a record against the promises. It imports the message shapes, and none of the servers' logic."""

import math
from typing import NamedTuple

from layerfold.sim.chaos.checker import answers, models, rounds, versions
from layerfold.sim.chaos.checker.history import History, Violation
from layerfold.sim.chaos.record import Record


class Verdict(NamedTuple):
    acknowledged: int
    """Updates with a receipt whose round was published and recomputed."""
    receipts_unchecked: int
    versions: int
    layers_stepped: int
    layers_carried_over: int
    layers_not_recomputed: int
    """Their optimiser's state dates from before the record."""
    largest_bucket: int
    answers: dict[str, int]
    violations: list[Violation]
    is_deleted: bool


def check(record: Record) -> Verdict:
    history = History(record)
    manifests = versions.published(history)
    audit = rounds.Audit(history, manifests)
    violations = [
        *history.malformed,
        *versions.violations(history, manifests),
        *answers.violations(history),
        *audit.violations(),
        *models.violations(history, manifests),
    ]
    return Verdict(
        acknowledged=sum(history.updates[digest].round in audit.recomputed for digest in history.receipts),
        receipts_unchecked=0 if history.end else len(history.receipts),
        versions=len(audit.recomputed),
        layers_stepped=audit.tally["stepped"],
        layers_carried_over=audit.tally["carried_over"],
        layers_not_recomputed=audit.tally["not_recomputed"],
        largest_bucket=audit.tally["largest_bucket"],
        answers=dict(sorted(history.outcomes.items())),
        violations=list(dict.fromkeys(violations)),
        is_deleted=history.doomed_s < math.inf,
    )
