"""Threads for folding, committing and closing. Nothing else uses them, so no stalled file can take them."""

import asyncio
from collections import deque
from collections.abc import Callable, Mapping
from typing import TypeVar, TypeVarTuple

from layerfold.aggregator.state.incarnation import Incarnation
from layerfold.errors import Unavailable
from layerfold.support.threads import CORES, Pool

K = TypeVar("K")
T = TypeVar("T")
Ts = TypeVarTuple("Ts")

_SLOWEST_BYTES = 4_000_000
"""Work on this many bytes may take `give_up_s`. That is hundreds of times what the optimiser needs."""
_SLOWEST_PASSED_BYTES = 400_000_000
"""The same for work that only passes over its bytes once, as folding, sealing and hashing do."""
_BYTES_A_THREAD = 96 << 20
"""About 15 ms of work. A commit at the usual pace is not worth waking more than two threads."""

_pool = Pool(64, "work")
"""Far more than are used at once, so that threads which overran leave room for the next incarnation's."""
least_for_a_thread_bytes = 0
"""Fewer are passed over on the loop, in less time than a visit to a real thread would take it."""


async def compute(me: Incarnation, size_bytes: int, work: Callable[[*Ts], T], *arguments: *Ts) -> T:
    return await _within(me, size_bytes / _SLOWEST_BYTES, work, *arguments)


async def compute_each(me: Incarnation, sizes_bytes: Mapping[K, int], work: Callable[[K], T]) -> dict[K, T]:
    """Each job once, on as many threads as the bytes are worth. A job passes over its bytes once."""
    # Without a GIL a shared iterator can give one job to two threads. A deque cannot.
    jobs, total_bytes = deque(sizes_bytes), sum(sizes_bytes.values())

    def drain() -> dict[K, T]:
        done = dict[K, T]()
        while True:
            try:
                key = jobs.popleft()
            except IndexError:
                return done
            done[key] = work(key)

    if total_bytes < least_for_a_thread_bytes:
        return drain()
    threads = min(CORES, len(jobs), 1 + total_bytes // _BYTES_A_THREAD)
    draining = (_within(me, total_bytes / _SLOWEST_PASSED_BYTES, drain) for _ in range(threads))
    results = {key: result for done in await asyncio.gather(*draining) for key, result in done.items()}
    return {key: results[key] for key in sizes_bytes}


async def _within(me: Incarnation, give_ups: float, work: Callable[[*Ts], T], *arguments: *Ts) -> T:
    """A thread cannot be stopped. So if one overruns, the incarnation retires and others take its work."""
    limit_s = me.give_up_s * min(40.0, max(1.0, give_ups))
    try:
        async with asyncio.timeout(limit_s):
            return await asyncio.get_running_loop().run_in_executor(_pool, work, *arguments)
    except TimeoutError:
        me.retire(why := f"a thread did not finish in {limit_s:g} s")
        raise Unavailable(why) from None
