"""Claims stop two servers from folding the same phone, which a sum could not undo."""

import contextlib

import msgspec

from layerfold.aggregator.incarnation import Incarnation
from layerfold.aggregator.tracker import Tracker
from layerfold.aggregator.view import decoded
from layerfold.errors import Unavailable
from layerfold.protocol import records
from layerfold.storage.interfaces import Transaction


async def claim(tracker: Tracker, me: Incarnation, round_number: int, phone: str) -> bool:
    """Whether `me` may fold this phone's update. Only one call for a phone may run in an incarnation.

    This never returns while a write of its own could still land in an open round, so it leaves no claim
    without an owner. If it cannot find out, the incarnation retires, which frees all of its claims.
    """
    key, replaces = records.CLAIM + phone, 0
    view = (await tracker.recent()).view
    async for _ in me.attempts("claim"):
        if view.round.number != round_number or view.round.phase != "open":
            break
        guards = view.unchanged(records.ROUND) | me.guard | {key: replaces}
        with contextlib.suppress(Unavailable):
            if await tracker.ledger.write(Transaction("claim", guards, {key: msgspec.json.encode(me.id)})):
                return True
        with contextlib.suppress(Unavailable):
            # In this order: a holder that is fenced in the later view has all its commits in the book.
            held = await tracker.ledger.read(key)
            view, book = await tracker.fresh()
            holder = decoded(held, key, str)
            if me.is_fenced(view):
                me.retire("fenced")
            if book.number != round_number or phone in book.receipts:
                break
            if holder in view.members:
                return holder == me.id
            replaces = held.revision_of(key)
    return False
