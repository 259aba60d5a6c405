"""Records a reducer's results in the ledger. Those that must wait for a write share the next one.

Each call that is under way needs a connection of its own, and between sites a new one takes four round trips.
"""

import asyncio

from layerfold.aggregator.state.view import View
from layerfold.protocol import records
from layerfold.storage import transactions
from layerfold.storage.interfaces import Entry, Ledger
from layerfold.support.sharing import shielded, spawn

_WRITES_AT_ONCE = 2
"""With one, the last result would always wait for the write before it."""
_MOST_A_WRITE = 32


class Results:
    """For one sealed round, as `view` has it."""

    def __init__(self, ledger: Ledger, view: View) -> None:
        self._ledger = ledger
        self._view = view
        self._turns = asyncio.Semaphore(_WRITES_AT_ONCE)
        self._next: tuple[dict[int, records.Reduced], asyncio.Task[None]] | None = None
        self.standing: dict[str, Entry] = {}
        """The ledger's record of each layer that was offered, by key. Another's may have been first."""

    async def offer(self, layer: int, result: records.Reduced) -> None:
        if self._next is None or len(self._next[0]) >= _MOST_A_WRITE:
            gathered = dict[int, records.Reduced]()
            self._next = gathered, spawn(self._write(gathered))
        self._next[0][layer] = result
        await shielded(self._next[1])

    async def _write(self, results: dict[int, records.Reduced]) -> None:
        async with self._turns:
            if self._next and self._next[0] is results:
                self._next = None
            while results:
                writing = transactions.reduce(self._view, results)
                seen = await self._ledger.read(records.ROUND, *writing.puts, after=writing)
                if seen.revision_of(records.ROUND) != self._view.revision_of(records.ROUND):
                    return  # It is published, and any results are a later round's.
                self.standing |= {key: seen.entries[key] for key in writing.puts if key in seen.entries}
                left = {one: results[one] for one in results if f"{records.REDUCED}{one}" not in seen.entries}
                results = left if len(left) < len(results) else {}
