"""Adds what invited phones say of their last turn to the ledger's notes. No decision rests on it."""

import asyncio
import contextlib
import random
import time
from collections import Counter, defaultdict

from layerfold.errors import Unavailable
from layerfold.protocol import records, turn_reports
from layerfold.protocol.messages import TurnReport
from layerfold.protocol.turn_reports import Day
from layerfold.storage import transactions
from layerfold.storage.interfaces import Ledger

_POLLS_BETWEEN_WRITES = 120
_ATTEMPTS = 5


class TurnCounts:
    def __init__(self, ledger: Ledger, poll_s: float) -> None:
        self._ledger, self._rest_s = ledger, _POLLS_BETWEEN_WRITES * poll_s
        self._unsaved = defaultdict[str, Counter[TurnReport]](Counter)
        self._news = asyncio.Event()

    def add(self, maker: str, report: TurnReport) -> None:
        turn_reports.add(self._unsaved[maker], report)
        self._news.set()

    async def run(self) -> None:
        """A write with no answer may have landed, so its reports are dropped sooner than counted twice."""
        while True:
            await self._news.wait()
            self._news.clear()
            for maker in list(self._unsaved):
                with contextlib.suppress(Unavailable):
                    await self._save(records.TURNS + maker, self._unsaved.pop(maker))
            await asyncio.sleep(self._rest_s * random.uniform(0.5, 1))

    async def _save(self, key: str, more: Counter[TurnReport]) -> None:
        for _ in range(_ATTEMPTS):
            seen = await self._ledger.read(key, records.ROUND)
            days = turn_reports.merged(seen.decoded(key, list[Day]) or [], more, time.time())
            if records.ROUND not in seen.entries or await self._ledger.write(
                transactions.turns(seen, key, days)
            ):
                return
