"""Asks nodes how they are, without waiting again and again for a host that drops every packet."""

import asyncio
import time
from collections.abc import Collection

from layerfold.storage.client.peers import INFO_S, Peers
from layerfold.storage.messages import NodeInfo
from layerfold.support.sharing import spawn

MUTE_FOR_S = 10.0


class Asker:
    """A start takes six looks or more. Every rule allows for silence, so haste costs one more look."""

    def __init__(self, peers: Peers) -> None:
        self._peers = peers
        self._timed_out_s: dict[str, float] = {}
        self._probes: dict[str, asyncio.Task[NodeInfo | None]] = {}

    def greet(self, urls: Collection[str]) -> None:
        """As a node starts, so that a silent host's time runs out while the node reads its log."""
        self._probes |= {url: spawn(self._ask(url)) for url in urls}

    async def ask(self, urls: Collection[str]) -> dict[str, NodeInfo]:
        """One whose last call timed out counts as silent until a call in the background has ended in time.

        That call's answer is not used, since a race for a place is settled only by answers that are fresh.
        """
        if greetings := [
            self._probes[url] for url in self._probes.keys() & set(urls) - self._timed_out_s.keys()
        ]:
            await asyncio.wait(greetings)
        now_s = time.monotonic()
        self._timed_out_s = {
            url: at_s for url, at_s in self._timed_out_s.items() if now_s - at_s < MUTE_FOR_S
        }
        self._probes = {url: probe for url, probe in self._probes.items() if not probe.done()}
        for url in self._timed_out_s.keys() & set(urls) - self._probes.keys():
            self._probes[url] = spawn(self._ask(url))
        awaited = [url for url in urls if url not in self._timed_out_s]
        answers = await asyncio.gather(*map(self._ask, awaited))
        return {url: info for url, info in zip(awaited, answers, strict=True) if info}

    async def _ask(self, url: str) -> NodeInfo | None:
        began_s = time.monotonic()
        [info] = await self._peers.ask([url], strangers=True)
        if not info and time.monotonic() - began_s > INFO_S / 2:
            self._timed_out_s[url] = time.monotonic()
        else:
            self._timed_out_s.pop(url, None)
        return info

    def close(self) -> None:
        for probe in self._probes.values():
            probe.cancel()
