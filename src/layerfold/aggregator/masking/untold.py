"""Tells the key holders of the envelopes that a lost aggregator had committed, and may not have passed on.

The close would send them too, but only once each holder had been asked twice in vain.
"""

import asyncio
import contextlib

from layerfold.aggregator.counting import envelopes
from layerfold.aggregator.state.view import View
from layerfold.errors import LayerfoldError
from layerfold.holder.client import Holders
from layerfold.masks.terms import Round
from layerfold.storage.interfaces import Blobs, Ledger
from layerfold.support.sharing import spawn

_LAST_COMMITS = 6
"""An envelope waits up to five seconds for its batch, and commits are seldom under a second apart."""


class Untold:
    """For the leader of one round. Nothing depends on it but the time that the close takes."""

    def __init__(self, holders: Holders, ledger: Ledger, blobs: Blobs) -> None:
        self._holders = holders
        self._ledger = ledger
        self._blobs = blobs
        self._seen: set[str] = set()
        self._telling: asyncio.Task[None] | None = None

    def look(self, view: View, round: Round) -> None:
        """This call waits for nothing, and reads for one lost aggregator at a time."""
        lost = view.sequences.keys() - view.members.keys() - self._seen
        if lost and (self._telling is None or self._telling.done()):
            self._seen.add(owner := min(lost))
            self._telling = spawn(self._tell(round, owner, view.sequences[owner]))

    async def _tell(self, round: Round, owner: str, last: int) -> None:
        with contextlib.suppress(LayerfoldError):
            for sequence in range(last, max(0, last - _LAST_COMMITS), -1):
                for envelope in (
                    await envelopes.of_commit(self._ledger, self._blobs, f"{owner}/{sequence}") or ()
                ):
                    self._holders.tell(round, envelope)

    def end(self) -> None:
        if self._telling:
            self._telling.cancel()
