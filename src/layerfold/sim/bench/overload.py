"""Floods a round with check-ins, and probes how the servers answer during an overload and after it."""

import asyncio
import itertools
import math
import time
from collections import Counter
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import NamedTuple

from layerfold.operator.settings import OperatorSettings
from layerfold.protocol import tokens
from layerfold.sim.bench import children, flood
from layerfold.sim.bench.figures import Figures
from layerfold.sim.phones.line import Dialler
from layerfold.sim.phones.population import Population

_A_PROCESS_PER_S = 1000
_TOKENS_A_PROCESS = 3000
_PROBE_EVERY_S = 0.1
_NORMAL_S = 1.0
_AFTERMATH_S = 8.0


class _Probe(NamedTuple):
    verdict: flood.Verdict
    seconds: float
    ended_s: float


class Overload:
    def __init__(self, cluster: OperatorSettings, flooders: list[children.Child], flood_s: float) -> None:
        self._cluster, self._flooders, self._flood_s = cluster, flooders, flood_s
        self._probes: list[_Probe] = []

    async def run(self, bundle: str, published: asyncio.Event) -> Figures:
        """A flood takes the middle half of the round. Without one, the overload ends with the round."""
        async with asyncio.TaskGroup() as group:
            probing = group.create_task(self._probe_forever(bundle, group))
            figures: Figures = {}
            if self._flooders:
                await asyncio.sleep(self._flood_s / 2)
                over_s, figures["flood"] = time.monotonic() + self._flood_s, await self.flood()
            else:
                await published.wait()
                over_s = time.monotonic()
            await asyncio.sleep(_AFTERMATH_S)
            probing.cancel()
        bad = [one for one in self._probes if one.verdict != "served" or one.seconds > _NORMAL_S]
        return figures | {
            "probes": dict(Counter(one.verdict for one in self._probes)),
            "longest_answer_seconds": max(one.seconds for one in self._probes),
            "normal_again_seconds": max([0.0, *(one.ended_s - over_s for one in bad)]),
        }

    async def flood(self) -> Figures:
        results = await asyncio.gather(*(child.run(flood.Result, print) for child in self._flooders))
        verdicts = sum((Counter(result.verdicts) for result in results), Counter[flood.Verdict]())
        return {f"{verdict}_per_second": count / self._flood_s for verdict, count in verdicts.items()} | {
            "busiest_generator_share": max(result.core_seconds for result in results) / self._flood_s
        }

    async def _probe_forever(self, bundle: str, group: asyncio.TaskGroup) -> None:
        dialler = Dialler(self._cluster.ssl_context())
        heads = "GET /v1/info HTTP/1.1", f"GET /v1/files/{bundle} HTTP/1.1\r\nRange: bytes=0-200000"

        async def probe(url: str, head: str) -> None:
            began_s = time.monotonic()
            verdict = await flood.ask(dialler, url, f"{head}\r\nHost: layerfold\r\n\r\n".encode())
            self._probes.append(_Probe(verdict, time.monotonic() - began_s, time.monotonic()))

        for url, head in itertools.cycle(itertools.product(self._cluster.aggregators, heads)):
            group.create_task(probe(url, head))
            await asyncio.sleep(_PROBE_EVERY_S)


@asynccontextmanager
async def prepare(cluster: OperatorSettings, per_s: float, round_s: float) -> AsyncIterator[Overload]:
    """The flood's phones are real, and never upload."""
    keys, count = cluster.load_maker_keys(), math.ceil(per_s / _A_PROCESS_PER_S)
    phones = map(Population().phone, itertools.count(1 << 40))
    signed = (tokens.sign(keys[one.maker], "phone", maker=one.maker, subject=one.name) for one in phones)
    jobs = (
        flood.Job(cluster, list(itertools.islice(signed, _TOKENS_A_PROCESS)), per_s / count, round_s / 2)
        for _ in range(count)
    )
    async with children.spawn(flood.__name__, jobs) as flooders:
        yield Overload(cluster, flooders, round_s / 2)
