"""Processes that train simulated phones, with one thread each. They end with their parent."""

import asyncio
import multiprocessing
import os
import signal
import threading
from collections.abc import AsyncIterator, Callable
from concurrent.futures import ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from contextlib import asynccontextmanager
from typing import TypeVar, TypeVarTuple

from layerfold.errors import LayerfoldError

T = TypeVar("T")
Ts = TypeVarTuple("Ts")


class Workers:
    def __init__(self, pool: ProcessPoolExecutor, count: int) -> None:
        self._pool = pool
        self.count = count

    async def run(self, work: Callable[[*Ts], T], *arguments: *Ts) -> T:
        """On whichever process is free next."""
        try:
            return await asyncio.wrap_future(self._pool.submit(work, *arguments))
        except BrokenProcessPool:
            raise LayerfoldError("a training process died: with little memory, use fewer workers") from None


def _start(prepare: Callable[[], object] | None) -> None:
    def follow_parent() -> None:
        if parent := multiprocessing.parent_process():
            parent.join()
        os._exit(1)

    threading.Thread(target=follow_parent, daemon=True).start()
    import torch

    torch.set_num_threads(1)
    if prepare:
        prepare()


def _start_all(pool: ProcessPoolExecutor, count: int) -> None:
    """Ctrl-C reaches the whole process group. Workers are born deaf to it, and the parent stops them."""
    before = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT])
    try:
        for _ in range(count):
            pool.submit(os.getpid)
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, before)


@asynccontextmanager
async def started(count: int, prepare: Callable[[], object] | None = None) -> AsyncIterator[Workers]:
    """Each process first calls `prepare`, while the caller goes on."""
    pool = ProcessPoolExecutor(count, multiprocessing.get_context("spawn"), _start, (prepare,))
    try:
        _start_all(pool, count)
        yield Workers(pool, count)
    finally:
        await asyncio.to_thread(pool.shutdown, cancel_futures=True)
