"""A phone that is invited after the deadline gets time to compare only once the ledger has that promise."""

from layerfold.aggregator.closing import rules
from layerfold.aggregator.state.reads import State
from layerfold.aggregator.state.tracker import Tracker
from layerfold.protocol import records
from layerfold.storage import transactions
from layerfold.support.clock import now_s


def would_lose_its_scores(state: State) -> bool:
    """The masked round needs no more phones, and has no time left for a comparison.

    The few that it invited now would send another kind of report than the rest, which would get no bucket.
    """
    view, book = state
    if not view.comparison or not book.settings.masking or book.settings.budget:
        return False
    is_overdue = book.elapsed_s(now_s()) >= book.settings.deadline_s
    return is_overdue and not rules.hold(view, book, book.due_for_s(now_s()))


async def will_wait_for_a_comparison(tracker: Tracker, state: State) -> bool:
    """Whether every leader of the state's round will wait for one that begins now.

    A round that nothing else holds makes no such promise, or each late phone could put its close off again.
    """
    view, book = state
    if view.round.phase != "open" or not rules.hold(view, book, book.due_for_s(now_s())):
        return False
    if view.overdue is None:
        await tracker.ledger.write(transactions.overdue(view, records.Overdue(book.number)))
        view = (await tracker.fresh()).view
    return view.overdue == records.Overdue(book.number) and view.round.phase == "open"
