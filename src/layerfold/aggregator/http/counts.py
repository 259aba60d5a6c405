"""Keeps counts that may be far behind from whoever asks for them."""

import asyncio

from layerfold.aggregator.state.reads import State
from layerfold.aggregator.state.tracker import Tracker
from layerfold.protocol.reasons import Reason, Refusal

_PATIENCE_S = 5.0


async def with_counts(tracker: Tracker, state: State) -> State:
    """A server that keeps no books and hears from no leader reads the commits itself."""
    try:
        async with asyncio.timeout(_PATIENCE_S):
            while not tracker.has_counts(state):
                tracker.keep_books(_PATIENCE_S)
                state = await tracker.fresh_soon()
    except TimeoutError:
        raise Refusal(Reason.UNAVAILABLE, "this server has not heard the round's counts yet", 1) from None
    return state
