"""Sums the aggregators' own counters over a round, across their restarts."""

import asyncio
import ssl
from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress

import aiohttp
from prometheus_client.parser import text_string_to_metric_families

_SCRAPE_S = 5.0
"""A server that is killed loses this much of its counts at most."""
_PREFIX = "layerfold_"


class Counters:
    def __init__(self, urls: Sequence[str], trust: ssl.SSLContext | None) -> None:
        self._urls = urls
        self._trust = trust
        self._last: dict[str, dict[str, float]] = {}
        self.totals = defaultdict[str, float](float)
        """Since the first scrape. A series with a label is named `name:label`."""

    async def watch(self) -> None:
        while True:
            await self.scrape()
            await asyncio.sleep(_SCRAPE_S)

    async def scrape(self) -> None:
        async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(total=_SCRAPE_S)) as session:
            await asyncio.gather(*(self._scrape(session, url) for url in self._urls))

    async def _scrape(self, session: aiohttp.ClientSession, url: str) -> None:
        """With no token, since one makes the server survey the whole cluster."""
        with suppress(aiohttp.ClientError, TimeoutError):
            async with session.get(
                url + "/metrics", ssl=self._trust or True, raise_for_status=True
            ) as answer:
                self.note(url, await answer.text())

    def note(self, url: str, text: str) -> None:
        now = {
            ":".join([sample.name.removeprefix(_PREFIX), *sample.labels.values()]): sample.value
            for family in text_string_to_metric_families(text)
            for sample in family.samples
            if sample.name.endswith(("_total", "_sum", "_count"))
        }
        was = self._last.get(url, now)
        has_restarted = any(now.get(name, 0) < value for name, value in was.items())
        for name, value in now.items():
            self.totals[name] += value - (0 if has_restarted else was.get(name, 0))
        self._last[url] = now
