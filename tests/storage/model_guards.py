"""Each guard of the rules for silent nodes, taken away, for `model_suspending.py` to show its need."""

from unittest.mock import patch

from layerfold.storage.node.etcd import cuts, overlap, suspension
from tests.storage import model_raft


def has_the_same_names(own, best):
    return bool(own and own.settled == best.settled)


def only_unaware_voters(left, reports):
    best = reports[suspension._best(reports)].roll
    return {name for name, one in left.items() if not suspension.knows_the_removals(one.roll, best)}


WEAKENED = {
    "down to any majority": [patch.object(suspension, "outlasts_losses", lambda *_: True)],
    "no commit after the removal": [patch.object(suspension, "_is_proven", lambda *_: True)],
    "not every voter is heard": [patch.object(suspension, "_is_everyone", lambda *_: True)],
    "any log may start": [patch.object(suspension, "knows_the_removals", lambda own, _: bool(own))],
    "a voter may start empty": [
        patch.object(
            suspension, "knows_the_removals", lambda own, best: not own or own.removals >= best.removals
        )
    ],
    "the same names are enough": [patch.object(suspension, "knows_the_removals", has_the_same_names)],
    "an unfit log may run on": [patch.object(suspension, "_may_be_running", lambda *_: [])],
    "a removed member's log is ignored": [patch.object(suspension, "_unfit", only_unaware_voters)],
    "the best log is not told": [patch.object(suspension, "_must_be_told", lambda *_: False)],
    "clients confirm by the voters": [patch.object(model_raft, "is_believed", lambda *_: True)],
    "any three of four may start": [patch.object(overlap, "_agrees", lambda report, _: bool(report.roll))],
    "any log may stand in": [patch.object(cuts, "_count_alike", lambda _: True)],
}
