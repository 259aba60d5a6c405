"""Raises a format that this release cannot write, unless a server of an earlier release is still running.

The step cannot be undone, and ends every earlier server. So one new aggregator that is started by mistake
must not take it. The watch below goes by a clock, but only to spare servers: the transaction fences them all.
"""

import asyncio
import logging
from collections.abc import Sequence

from layerfold.aggregator.settings import AggregatorSettings
from layerfold.aggregator.state.view import round_in
from layerfold.errors import Unavailable
from layerfold.protocol import records
from layerfold.protocol.operator import NodeHealth
from layerfold.storage import ledger_format, node_releases, transactions
from layerfold.storage.interfaces import Ledger, Snapshot, under
from layerfold.support import logs
from layerfold.support.clock import now_s

logger = logging.getLogger(__name__)

_KEYS = records.ROUND, records.FORMAT, under(records.MEMBER), under(records.BEAT)
_REST_MARGIN = 1.25
"""A dozing aggregator's next beat may come a little after the time that it announced."""


def _heard_from(first: Snapshot, later: Snapshot) -> list[str]:
    """The names of the aggregators that have beaten between the two reads."""
    return [
        member.name
        for one, member in later.decoded_under(records.MEMBER, records.Member).items()
        if later.revision_of(records.BEAT + one) > first.revision
    ]


async def raise_format(ledger: Ledger, nodes: Sequence[NodeHealth], settings: AggregatorSettings) -> None:
    """Return once the ledger has a format that this release writes. Another may be first to raise it."""
    node_releases.require(nodes, records.OLDEST_WRITTEN_FORMAT)
    first = seen = await ledger.read(*_KEYS)
    beats = first.decoded_under(records.BEAT, records.Beat).values()
    silences_s = (settings.fence_after_s + _REST_MARGIN * beat.rest_s for beat in beats)
    until_s = now_s() + max(silences_s, default=0.0)
    while (opened := round_in(seen)).format < records.OLDEST_WRITTEN_FORMAT:
        if running := _heard_from(first, seen):
            raise node_releases.still_running("aggregator", running)
        if now_s() >= until_s:
            raised = ledger_format.to_write(seen)
            if not await ledger.write(transactions.upgrade(seen, opened, raised)):
                raise Unavailable("the ledger changed while its format was being raised")
            return logs.event(logger, "upgraded", ledger_format=raised, round=opened.number)
        await asyncio.sleep(settings.poll_s)
        seen = await ledger.read(*_KEYS)
