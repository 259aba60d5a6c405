"""One process of a storm."""

import asyncio
import itertools
import random
import time
from collections import Counter
from collections.abc import Iterator
from typing import Literal

from msgspec import Struct

from layerfold.operator.settings import OperatorSettings
from layerfold.sim.bench import bare, children

Kind = Literal["check-ins", "stale", "slow"]

_SLOW_BYTES_S = 8192
_OPENING_S = 5.0
_ANSWER_S = 30.0
_WAITS_KEPT = 20_000


class Job(Struct, frozen=True, kw_only=True):
    cluster: OperatorSettings
    kind: Kind
    credentials: list[str]
    """Phones' tokens for check-ins, and tickets otherwise."""
    connections: int
    seconds: float
    per_s: float | None
    reconnect: bool
    upload_bytes: int


class Result(Struct, frozen=True):
    answers: dict[str, int]
    waits_s: list[float]
    """A sample. Each runs from when its request was due, so time spent queueing counts."""
    core_seconds: float


def opening_s(seconds: float) -> float:
    """How long the slow uploads of a storm take to begin."""
    return min(_OPENING_S, seconds / 4)


def _request(job: Job, credential: str) -> bytes:
    if job.kind == "check-ins":
        return bare.check_in(credential)
    return bare.upload_head(credential, random.randbytes(32).hex(), job.upload_bytes)


async def _answer(reader: asyncio.StreamReader) -> str:
    return (await bare.answer(reader))[0]


class _Pelter:
    def __init__(self, job: Job) -> None:
        self._job, self._connect = job, bare.Dialler(job.cluster).connect
        self._requests = itertools.cycle([_request(job, credential) for credential in job.credentials])
        self.answers: Counter[str] = Counter()
        self.waits_s: list[float] = []

    async def ask(self, number: int, schedule: Iterator[float], ends_at: float) -> None:
        link = None
        while max(due := next(schedule), now := time.monotonic()) < ends_at:
            if due > now:
                await asyncio.sleep(due - now)
            try:
                link = link or await self._connect(number)
                link[1].write(next(self._requests))
                verdict = await _answer(link[0])
            except bare.BROKEN:
                verdict = "broken"
            self.answers[verdict] += 1
            self.waits_s.append(time.monotonic() - due)
            if link and (self._job.reconnect or self._job.kind == "stale" or verdict == "broken"):
                link[1].transport.abort()
                link = None

    async def trickle(self, number: int, ends_at: float) -> None:
        """Keep one upload open to the end, and then vanish."""
        await asyncio.sleep(random.uniform(0, opening_s(self._job.seconds)))
        started = time.monotonic()
        try:
            reader, writer = await self._connect(number)
            writer.write(next(self._requests))
            if (verdict := await _answer(reader)) == "status_100":
                self.waits_s.append(time.monotonic() - started)
                early = asyncio.create_task(_answer(reader))
                while time.monotonic() < ends_at and not early.done():
                    writer.write(bytes(_SLOW_BYTES_S))
                    await asyncio.sleep(1)
                verdict = "held_open" if early.cancel() else early.result()
            writer.transport.abort()
        except bare.BROKEN:
            verdict = "broken"
        self.answers[verdict] += 1


async def _work(job: Job) -> Result:
    pelter = _Pelter(job)
    children.wait_for_the_word()
    started, cpu_s = time.monotonic(), time.process_time()
    schedule = itertools.count(started, 1 / job.per_s) if job.per_s else iter(time.monotonic, None)
    ends_at = started + job.seconds
    tasks = [
        asyncio.create_task(
            pelter.trickle(i, ends_at) if job.kind == "slow" else pelter.ask(i, schedule, ends_at)
        )
        for i in range(job.connections)
    ]
    done, waiting = await asyncio.wait(tasks, timeout=job.seconds + _ANSWER_S)
    await asyncio.gather(*done)
    waits_s = random.sample(pelter.waits_s, min(_WAITS_KEPT, len(pelter.waits_s)))
    return Result(pelter.answers + Counter(unanswered=len(waiting)), waits_s, time.process_time() - cpu_s)


if __name__ == "__main__":
    children.main(Job, _work)
