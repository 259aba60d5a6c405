"""A scratch disk that loses bytes or stalls."""

import asyncio
import contextlib
import errno
import os
import random
import threading
from unittest.mock import Mock

import pytest

from layerfold.aggregator.bodies import receiving, scratch
from layerfold.aggregator.bodies.reader import BodyReader
from layerfold.aggregator.bodies.receiving import Bodies
from layerfold.aggregator.bodies.spool import SpoolRoom
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.aggregator.state.scheme import Scheme
from layerfold.protocol import names
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.support import pages
from layerfold.support.clock import now_s
from tests.aggregator.phones import until
from tests.simulation.loop import VirtualLoop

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
        Scheme.check_sent(Mock(), None, names.digest(body), received)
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


async def test_a_full_disk_is_trouble_until_it_takes_a_write_again(bodies, monkeypatch, caplog):
    monkeypatch.setattr(scratch, "PATIENCE_S", 1.0)
    with monkeypatch.context() as full:
        full.setattr(os, "pwrite", Mock(side_effect=OSError(errno.ENOSPC, "No space left")))
        with pytest.raises(Refusal, match="scratch disk"):
            await receive(bodies, TOO_LARGE_FOR_MEMORY)
        await asyncio.sleep(1.5)
        assert str(bodies.disk.folder) in bodies.disk.trouble and "disk_failed" in caplog.text

    async def is_sound():
        return bodies.disk.trouble is None

    await until(is_sound)


async def test_a_folder_that_a_cleaner_removed_is_made_again(bodies):
    bodies.disk.folder.rmdir()
    await receive(bodies, TOO_LARGE_FOR_MEMORY)


class Trickle:
    """Gives a few bytes, and then waits to be told how the upload ends."""

    def __init__(self, ending):
        self.ending, self.space_bytes, self._has_begun = ending, 0, False

    async def read_into(self, space, patience_s=None):
        self.space_bytes, has_begun, self._has_begun = len(space), self._has_begun, True
        if has_begun:
            raise Refusal(await self.ending, "it ends")
        return 100


async def trickle(bodies, number, reader):
    with pytest.raises(Refusal, match="it ends"):
        async with bodies.receive(reader, (1, f"acme/{number}", "digest"), 0, 100 << 20):
            pass


def with_settings(tmp_path, most_files=1000, **changes):
    settings, disk = AggregatorSettings(storage=["unused"], **changes), scratch.ScratchDisk(tmp_path)
    return Bodies(settings, disk, bool, SpoolRoom(disk, settings.spool_mb << 20, most_files))


async def test_the_chunks_of_slow_uploads_stay_within_memory_mb(tmp_path):
    bodies, ending = with_settings(tmp_path, memory_mb=64), asyncio.Future()
    readers = [Trickle(ending) for _ in range(200)]
    trickling = asyncio.gather(*(trickle(bodies, *one) for one in enumerate(readers)))
    await asyncio.sleep(0)
    ending.set_result(Reason.SHORT_BODY)
    await trickling
    assert sum(reader.space_bytes for reader in readers) <= (64 << 20) / 10 + 200 * (64 << 10)


@pytest.mark.parametrize(("reason", "kept"), [(Reason.SHORT_BODY, 5), (Reason.ROUND_CLOSING, 0)])
async def test_cut_uploads_keep_no_more_files_than_allowed_and_late_ones_none(tmp_path, reason, kept):
    bodies, ending = with_settings(tmp_path, 5, memory_mb=1), asyncio.Future()
    ending.set_result(reason)
    for number in range(12):
        await trickle(bodies, number, Trickle(ending))
    offsets = [bodies.spools.offset((1, f"acme/{number}", "digest")) for number in range(12)]
    assert offsets == [0] * (12 - kept) + [100] * kept


async def test_a_silent_body_is_timed_from_its_last_byte():
    async def receive(space, following_bytes, wait_s):
        await asyncio.sleep(wait_s)
        return counts.pop() if counts else 0

    async def story():
        began_s = now_s()
        connection = Mock(
            receive=receive, has_ended=False, take_over=bytes, silent_s=lambda: now_s() - began_s
        )
        reader = BodyReader(Mock(idle_s=30), connection, 99, b"", False)
        reader.receive(Mock(key=()), Mock())
        with pytest.raises(Refusal, match="idle_timeout"):
            while True:
                await reader.read_into(memoryview(bytearray(50)))
        assert 30 <= now_s() - began_s < 31.5

    counts = [1]
    await asyncio.to_thread(VirtualLoop(random.Random(0)).run, story())


class Held:
    """A prompt upload that stops a byte short, until it is told to go on."""

    def __init__(self, size_bytes, going_on):
        self.left_bytes, self.going_on, self.upload = size_bytes, going_on, Mock(is_in_close=True)

    async def read_into(self, space, patience_s=None):
        if self.left_bytes == 1:
            await self.going_on.wait()
        self.left_bytes -= (count := max(1, min(len(space), self.left_bytes - 1)))
        return count


@pytest.mark.parametrize("large_mb", [8, 13])
async def test_an_update_over_a_tenth_of_memory_mb_is_read_back_within_it(tmp_path, monkeypatch, large_mb):
    """Of 20 MiB, 14 are for bodies. A resumed upload is always in a file."""

    @contextlib.contextmanager
    def borrowed(size_bytes):
        sizes.append(size_bytes)
        totals.append(sum(sizes))
        yield memoryview(bytearray(size_bytes))
        sizes.remove(size_bytes)

    async def send(name, size_bytes, going_on, offset_bytes=0):
        reader = Held(size_bytes - offset_bytes, going_on)
        async with bodies.receive(reader, (1, name, "digest"), offset_bytes, size_bytes) as body:
            assert len(body) == size_bytes

    sizes, totals, bodies = [], [], with_settings(tmp_path, memory_mb=20)
    monkeypatch.setattr(pages, "borrowed", borrowed)
    await (start := bodies.spools.open(large_mb << 20)).append(memoryview(b"a"))
    bodies.spools.park((1, "large", "digest"), start)
    large = asyncio.create_task(send("large", large_mb << 20, large_ends := asyncio.Event(), 1))
    small_end = asyncio.Event()
    small = asyncio.gather(*(send(f"small-{number}", 1 << 20, small_end) for number in range(12)))
    await asyncio.sleep(0.1)
    large_ends.set()
    await asyncio.wait_for(large, 60)
    small_end.set()
    await small
    assert max(totals) <= 14 << 20


class Slow:
    """It begins so quickly that it may keep its buffer, and then brings nothing."""

    def __init__(self):
        self.has_begun = False

    async def read_into(self, space, patience_s=60):
        if self.has_begun:
            return await asyncio.sleep(patience_s, 0)
        self.has_begun = True
        return len(space) // 50


async def test_slow_uploads_give_their_buffers_up_to_a_large_one_that_is_whole(tmp_path, monkeypatch):
    async def hold(name):
        async with bodies.receive(Slow(), (1, name, "digest"), 0, 3 << 20):
            pass

    monkeypatch.setattr(receiving, "_RECALL_S", 0.1, raising=False)
    monkeypatch.setattr(receiving, "longest_in_memory_s", lambda _: 10_000)
    bodies = with_settings(tmp_path, memory_mb=20)
    holders = [asyncio.create_task(hold(name)) for name in "ab"]
    await asyncio.sleep(1.2)
    try:
        await asyncio.wait_for(receive(bodies, os.urandom(13 << 20)), 30)
    finally:
        for holder in holders:
            holder.cancel()
        await asyncio.wait(holders)
