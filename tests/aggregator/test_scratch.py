"""A scratch disk that loses bytes or stalls."""

import asyncio
import os
import threading
from unittest.mock import Mock

import pytest

from layerfold.aggregator.bodies import scratch
from layerfold.aggregator.bodies.receiving import Bodies
from layerfold.aggregator.counting.uploads import _check
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.protocol import names
from layerfold.protocol.reasons import Refusal
from tests.aggregator.phones import until

TOO_LARGE_FOR_MEMORY = os.urandom(3 << 20)


class Reader:
    def __init__(self, body):
        self.left = memoryview(body)

    async def read_into(self, space, patience_s=None):
        space[:], self.left = self.left[: len(space)], self.left[len(space) :]
        return len(space)


@pytest.fixture
async def bodies(tmp_path):
    return Bodies(AggregatorSettings(storage=["unused"], memory_mb=1), scratch.ScratchDisk(tmp_path), bool)


async def receive(bodies, body):
    async with bodies.receive(Reader(body), (1, "acme/a", names.digest(body)), 0, len(body)) as received:
        _check(Mock(), None, names.digest(body), received)
        assert received == body


async def test_a_body_that_the_scratch_disk_changed_is_not_counted(bodies, monkeypatch):
    await receive(bodies, TOO_LARGE_FOR_MEMORY)
    write = os.pwrite
    monkeypatch.setattr(os, "pwrite", lambda file, data, offset: write(file, bytes(len(data)), offset))
    with pytest.raises(Refusal, match="hash"):
        await receive(bodies, TOO_LARGE_FOR_MEMORY)


@pytest.mark.parametrize("call", ["pwrite", "preadv"])
async def test_a_stalled_disk_refuses_only_the_uploads_that_need_it_and_says_so(bodies, monkeypatch, call):
    mended, real = threading.Event(), getattr(os, call)
    monkeypatch.setattr(os, call, lambda *arguments: mended.wait() and real(*arguments))
    monkeypatch.setattr(scratch, "PATIENCE_S", 0.2)
    try:
        crowd = [receive(bodies, TOO_LARGE_FOR_MEMORY) for _ in range(50)]  # more than any pool has threads
        assert all("stalled" in str(one) for one in await asyncio.gather(*crowd, return_exceptions=True))
        assert "scratch_dir" in bodies.disk.trouble
        await receive(bodies, os.urandom(500_000))
    finally:
        mended.set()
    monkeypatch.undo()

    async def is_sound():
        return bodies.disk.trouble is None

    await until(is_sound)
    await receive(bodies, TOO_LARGE_FOR_MEMORY)
