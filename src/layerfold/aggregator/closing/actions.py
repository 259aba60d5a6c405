"""What a round needs next, as pure functions. `closer.py` does it, and `status` says it.

Every reason for which a round is not yet sealed is a `Wait` that `next_action` returns. To add one, add it to
`Reason`: mypy then asks for its words in `reports/diagnosis.py`.
"""

import math
from collections.abc import Collection, Sequence
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from layerfold.aggregator.closing import plan, revert, rules
from layerfold.aggregator.state.reads import State
from layerfold.aggregator.state.view import View
from layerfold.privacy import across_models, lost_rounds
from layerfold.protocol import records
from layerfold.protocol.scores import OVERDUE_COMPARISON_S
from layerfold.storage import transactions

Reason = rules.Hold | Literal["rescued", "comparisons", "turn", "orphans", "commits"]


class Flushing(Struct, frozen=True):
    """How long the leader has waited for a closing round's last commits, and its limits."""

    quiet_s: float
    """The time since the round began to close, or since a commit last landed in it."""
    left_s: float
    """Until the whole wait is over."""
    flush_s: float
    fenced_in_s: float


class Known(Struct, frozen=True, kw_only=True):
    """What the decision needs beside the state."""

    now_s: float
    due_for_s: float | None
    """The time since the round reached its goal or its deadline."""
    invited: int
    """By the whole cluster. It matters only to a round that has `view.overdue`."""
    awaits_orphans: bool
    """A lost aggregator may have had bodies whose phones are sending them again: `uploads/orphans.py`."""
    has_turn: bool = True
    """There is room for one more close: `queue.py`."""
    flushing: Flushing | None = None

    @classmethod
    def as_told(cls, state: State, invited: int, now_s: float) -> "Known":
        """For any aggregator that wants to say what the leader is doing, from the leader's beat."""
        view, book = state
        said = view.beats.get(view.leader or "")
        said = said if said and said.round == book.number else records.Beat()
        return cls(
            now_s=now_s,
            due_for_s=book.due_for_s(now_s),
            invited=invited,
            awaits_orphans=said.awaits_resends,
            has_turn=not said.awaits_turn,
        )


class Wait(Struct, frozen=True):
    reason: Reason
    is_near: bool = False
    """The seal is near, so the leader plans who will reduce each layer."""
    left_s: float = math.inf
    """The most that a wait for comparisons will still last."""


class Prepare(Struct, frozen=True):
    """The leader draws up a masked round's terms with the key holders."""


class NoteReady(Struct, frozen=True):
    """Only comparisons hold the round now. The leader stores since when, for any later leader."""

    overdue: records.Overdue


class Move(Struct, frozen=True):
    """The leader moves the round to another phase."""

    label: transactions.Move
    to: records.Round
    members: Sequence[str] = ()
    """The move must fail if one of these has committed since the state was read."""


class Finish(Struct, frozen=True):
    """The round is sealed, and each aggregator does what `next_work` gives it."""


Action = Wait | Prepare | NoteReady | Move | Finish


def standstill(view: View, awaits_orphans: bool) -> Wait | None:
    """A wait in which the round cannot move, and which its other limits do not count."""
    if lost_rounds.holds_the_round(view.config.loss):
        return Wait("rescued")
    return Wait("orphans", is_near=True) if awaits_orphans and view.round.phase == "closing" else None


def must_prepare(state: State) -> bool:
    view, book = state
    return not (book.scheme.is_prepared or view.is_ended or view.config.paused or book.failure)


def next_action(state: State, known: Known) -> Action:
    """What the round's leader should do now."""
    if wait := standstill(state.view, known.awaits_orphans):
        return wait
    match state.view.round.phase:
        case "open":
            return Prepare() if must_prepare(state) else _of_an_open_round(state, known)
        case "closing":
            return _of_a_closing_round(state, known)
        case "sealed":
            return Finish()


def _of_an_open_round(state: State, known: Known) -> Wait | NoteReady | Move:
    view, book = state
    is_near = rules.is_nearly_due(book, known.now_s)
    if reason := rules.hold(view, book, known.due_for_s):
        return Wait(reason, is_near)
    if view.overdue and not (view.is_ended or view.is_hurried) and 0 < book.counted < known.invited:
        # A phone that compares must be no later for the close than one that does not.
        age_s = book.elapsed_s(known.now_s)
        if view.overdue.ready_at_s is None:
            return NoteReady(records.Overdue(book.number, age_s))
        if (left_s := view.overdue.ready_at_s + OVERDUE_COMPARISON_S - age_s) > 0:
            return Wait("comparisons", is_near, left_s)
    if not known.has_turn:
        return Wait("turn", is_near=True)
    return Move("close", replace(view.round, phase="closing"))


def _of_a_closing_round(state: State, known: Known) -> Wait | Move:
    view, book = state
    waited = known.flushing
    has_waited = waited and (
        rules.may_seal(view, waited.quiet_s, waited.flush_s, waited.fenced_in_s) or waited.left_s <= 0
    )
    if rules.unflushed(view) and not has_waited:
        return Wait("commits", is_near=True)
    if rules.must_reopen(view, book) or rules.was_hurried_in_vain(view, book, known.now_s):
        return Move("reopen", replace(view.round, phase="open"))
    ended_empty = not any(view.sequences.values())
    is_reverted = bool(book.least_phones and revert.pending(view))
    sealed = replace(
        view.round,
        phase="sealed",
        reducers=view.reducers or plan.reducers(view, book),
        unsettled=tuple(sorted(rules.unflushed(view))),
        least_phones=book.least_phones,
        is_dropped=is_reverted or across_models.overruns(book.base, view.round, view.config, ended_empty),
    )
    return Move("seal", sealed, rules.may_undo_quorum(view, book))


class Replay(Struct, frozen=True):
    """Turn the logs of these incarnations into stored sums."""

    owners: Sequence[str]


class Reduce(Struct, frozen=True):
    layers: Sequence[int]


class Publish(Struct, frozen=True):
    """Every layer has its result."""


def layers_left(state: State, reduced: Collection[int]) -> dict[int, str]:
    """Layer -> its reducer, for those of a sealed round that still need a result."""
    view, book = state
    shares = plan.assignments(book, view.round.reducers)
    return {layer: owner for layer, owner in shares.items() if book.by_layer[layer] and layer not in reduced}


def next_work(
    state: State, me: str, logged: Sequence[str], reduced: Collection[int], quiet_s: float, flush_s: float
) -> Replay | Reduce | Publish | None:
    """One aggregator's part of a sealed round, or None while the rest is the others' work.

    `logged` are the incarnations whose logs must be replayed first, and `reduced` the layers that are done.
    `quiet_s` is the time since either changed.
    """
    view, book = state
    sizes = [layer.size for layer in book.base.layout.layers]
    if logged:
        is_stuck = rules.is_stuck(view, sum(sizes), quiet_s, flush_s)
        return Replay(owners) if (owners := rules.logs_to_replay(view, logged, me, is_stuck)) else None
    left = layers_left(state, reduced)
    is_stuck = rules.is_stuck(view, max((sizes[layer] for layer in left), default=0), quiet_s, flush_s)
    if mine := rules.layers_to_reduce(view, left, me, is_stuck):
        return Reduce(mine)
    return Publish() if view.leader == me and not left else None
