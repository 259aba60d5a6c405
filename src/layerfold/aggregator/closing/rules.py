"""The decisions of a close. The caller supplies the times, and does the I/O."""

from collections.abc import Collection, Sequence
from typing import Literal

from layerfold.aggregator.state.book import Book
from layerfold.aggregator.state.view import View
from layerfold.protocol import records

Hold = Literal["paused", "spent", "phones", "thin", "any_quorum", "quorum", "reopened"]

_NEARLY_ALL, _SOON_S = 0.95, 10.0
_COMMITS_A_FLUSH = 3
_LONGEST_FLUSH_S = 60.0
_ORPHANS_FLUSHES = 2
_REDUCERS_A_FLUSH = 4
_VALUES_A_FLUSH = 4_000_000
_MOST_GUARDS = 100
MOST_SHARED_REPLAYS = 2
"""Each takes a model's worth of memory and of sending from every reducer. More are replayed one each."""


def hold(view: View, book: Book, due_for_s: float | None) -> Hold | None:
    """What keeps an open round from closing. `due_for_s` is the time since its goal or deadline."""
    if view.is_ended:
        return None
    if view.is_hurried and book.applies_all:
        due_for_s = due_for_s or 0.0
    elif view.config.paused:
        return "paused"
    if book.scheme.is_too_dear:
        return "spent" if book.counted else None
    if book.is_spent:  # Settings are fixed for a round, so a new budget needs the next.
        return "spent" if view.config.settings.privacy == book.settings.privacy else None
    if (book.scheme.is_outdated or book.scheme.is_void) and view.is_booked and not book.counted:
        return None
    if due_for_s is None:
        return "phones"
    if book.lacking and not book.is_idle:
        return "thin"
    if book.is_idle and not book.has_receipts(view):
        return None
    if len(book.shortfalls()) == len(book.open_layers):
        return "any_quorum"
    if len(unflushed(view)) < len(view.beats):
        return "reopened"  # Those beats are of the last close, and would cut the next one short.
    if book.wanted_phones() and due_for_s < book.settings.quorum_wait_s:
        return "quorum"
    return None


def must_reopen(view: View, book: Book) -> bool:
    """Where not every phone counts for Q, those that a close took in can leave no layer with it."""
    would_drop = book.scheme.is_too_dear or (book.is_idle and not book.is_enough)
    if would_drop and book.has_receipts(view) and not view.is_ended:
        return True
    may_be_thin = view.is_ended or book.is_spent or book.is_idle
    return bool(book.counts.toward_quorum) and not (book.is_enough or may_be_thin)


def was_hurried_in_vain(view: View, book: Book, now_s: float) -> bool:
    """A masked round's last uploads have begun a bucket, and only an operator's haste would drop it now."""
    if view.is_ended or not (view.is_hurried and book.counts.toward_quorum) or book.applies_all:
        return False
    due_for_s = book.due_for_s(now_s)
    return view.config.paused or due_for_s is None or due_for_s < book.settings.quorum_wait_s


def may_undo_quorum(view: View, book: Book) -> list[str]:
    """The members whose next commit the seal must not pass over, the likeliest first."""
    members = dict.fromkeys([*unflushed(view), *view.members] if book.counts.toward_quorum else ())
    return list(members)[:_MOST_GUARDS]


def is_nearly_due(book: Book, now_s: float) -> bool:
    soon_share = 1 / (1 + _SOON_S / max(_SOON_S, book.elapsed_s(now_s)))
    return book.counted >= min(_NEARLY_ALL, soon_share) * book.settings.goal or book.is_due(now_s + _SOON_S)


def unflushed(view: View) -> list[str]:
    """The members that may still commit something to a closing round."""
    return [one for one, beat in view.beats.items() if not (beat.round == view.round.number and beat.flushed)]


def may_seal(view: View, quiet_s: float, flush_s: float, fenced_in_s: float) -> bool:
    """`quiet_s` is the time since the round began to close, or since a commit last landed in it.

    The wait for a silent member's phones begins only at its fence, so the seal must not come before that.
    """
    commits_s = [view.beats[member].commit_s for member in unflushed(view)]
    more_s = max(_COMMITS_A_FLUSH * max(commits_s, default=0.0), fenced_in_s - flush_s)
    return not commits_s or quiet_s >= flush_s + min(_LONGEST_FLUSH_S, more_s)


def with_a_backlog(view: View, closing_s: float) -> list[str]:
    """The members that have held an upload since before the close. A later incarnation has only resends."""
    began = view.revision_of(records.ROUND)
    old = (one for one in unflushed(view) if view.revision_of(records.MEMBER + one) < began)
    return [one for one in old if view.beats[one].commit_s >= closing_s]


def left_to_seal_s(closing_s: float, stuck_s: float, cleared_s: float, flush_s: float) -> float:
    """Only a backlog that moves prolongs a close. If its server is lost, the phones may still send again.

    The times are since the round began to close, since a member with a backlog last committed, and since any
    had one.
    """
    longest_s = flush_s + _LONGEST_FLUSH_S
    return min(longest_s - stuck_s, max(longest_s - closing_s, 2 * _ORPHANS_FLUSHES * flush_s - cleared_s))


def do_others_await_orphans(view: View, my_id: str) -> bool:
    """A leader that joined after a fence never saw them. A member with bodies of its own is not flushed."""
    others = (beat for one, beat in view.beats.items() if one != my_id and beat.round == view.round.number)
    return any(beat.awaits_resends and beat.flushed for beat in others)


def may_await_orphans(left_s: float, flush_s: float) -> bool:
    return left_s > -_ORPHANS_FLUSHES * flush_s


def patience_s(largest_values: int, flush_s: float) -> float:
    return flush_s * max(1.0, largest_values / _VALUES_A_FLUSH)


def is_stuck(view: View, largest_values: int, quiet_s: float, flush_s: float) -> bool:
    """Whether the leader should do the others' work, `quiet_s` after they last finished any.

    Redoing the layers of reducers that are only slow would slow them further, and nothing is heard from one
    until it has finished a whole layer. In a crowd, that is nearly all of its work.
    """
    crowd = 2 if len(view.round.reducers) > _REDUCERS_A_FLUSH else 1
    return quiet_s >= crowd * patience_s(largest_values, flush_s)


def runs(sequences: Collection[int], helpers: Sequence[str]) -> dict[str, tuple[int, ...]]:
    """Helper -> the logs that it replays. They are dealt in turn, since the oldest have few layers owed."""
    ordered = tuple(sorted(sequences))
    return {helper: ordered[i :: len(helpers)] for i, helper in enumerate(helpers[: len(ordered)])}


def out_of_reach(view: View, owners: Collection[str]) -> list[str]:
    """The owners of a sealed round whose live sums are gone, or may hold what no commit lists."""
    return [one for one in owners if one not in view.members or one in view.round.unsettled]


def stepped_aside(view: View) -> set[str]:
    """The members that keep stalling. A close reads their sums from storage, and does their layers."""
    return {one for one, beat in view.beats.items() if beat.is_stalling and beat.trouble}


def layers_to_reduce(view: View, left: dict[int, str], me: str, stuck: bool) -> list[int]:
    """This server's layers, then some of a fenced or stalling one's. The leader takes any that are stuck."""
    if mine := [layer for layer, owner in left.items() if owner == me]:
        return mine
    if stuck and view.leader == me:
        return list(reversed(left))
    able = view.members.keys() - stepped_aside(view)
    heirs = [one for one in view.round.reducers if one in able] or [view.leader or ""]
    everyone = len(view.round.reducers)
    return [
        layer
        for layer, owner in left.items()
        if owner not in able and heirs[-1 - layer // everyone % len(heirs)] == me
    ]


def logs_to_replay(view: View, owners: Collection[str], me: str, stuck: bool = False) -> list[str]:
    """Of the incarnations that have logs, those whose logs this member should turn into sums now."""
    if stuck and view.leader == me:
        return list(owners)
    if view.round.phase == "closing" and len(owners) <= MOST_SHARED_REPLAYS and not view.awaits_resends:
        return []  # The seal would overtake it, and it would slow the last commits.
    sealed = view.round.phase == "sealed"
    # One that gave up during the close has a new id, so it is not asked twice.
    able = sorted(one for one in view.members if not sealed or one in view.round.reducers) or [
        view.leader or ""
    ]
    # Not every member knows who is in trouble, so the choice stays, and the leader steps in.
    troubled = [one for one, beat in view.beats.items() if beat.trouble and view.leader == me]
    return [
        one
        for one in owners
        if (sealed or one not in view.members) and able[int(one, 16) % len(able)] in (me, *troubled)
    ]
