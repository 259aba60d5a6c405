"""The copy of the turns on a scratch disk answers as the record does, or not at all."""

import asyncio
import errno
import os
import random
import tracemalloc

import numpy as np
import pytest

from layerfold.aggregator.bodies.scratch import ScratchDisk
from layerfold.aggregator.schemes.turn_files import TurnFiles
from layerfold.errors import Unavailable
from layerfold.privacy.turns import Entries, Turns
from layerfold.protocol.privacy import TurnFile

GAP, PHONES = 20, 17_000
"""Two rounds make a file that is just large enough for the disk."""


class Storage(dict):
    async def get(self, name):
        return bytearray(self[name])


class Disk(ScratchDisk):
    def __init__(self, folder):
        super().__init__(folder)
        self.files, self.is_full = [], False

    def new_file(self):
        if self.is_full:
            raise OSError(errno.ENOSPC, "full")
        self.files.append(file := super().new_file())
        return file


@pytest.fixture(scope="module")
def record():
    """Seven rounds, in four files."""
    storage, files = Storage(), ()
    for place in range(7):
        turns = Turns(files, {file.name: Entries(storage[file.name]) for file in files}, GAP, place)
        files, new = turns.after([f"acme/{place}-{index}" for index in range(PHONES)], place + 1)
        storage |= new
    return storage, files


@pytest.fixture
async def copy(record, tmp_path):
    copy = TurnFiles(record[0])
    copy.disk = Disk(tmp_path)
    yield copy
    for file in copy.disk.files:
        file.close()


async def opened(copy, record):
    return Turns(record[1], await copy.read(record[1]), GAP, 7)


async def test_every_phone_on_the_disk_waits_its_gap_and_no_other_does(copy, record):
    turns = await opened(copy, record)
    assert len(copy.disk.files) == 3 and turns.resting() == 7 * PHONES
    for place in 0, 1, 4, 6:
        assert {turns.rounds_to_wait(f"acme/{place}-{i}") for i in range(PHONES)} == {place + GAP - 7}
    assert not any(turns.rounds_to_wait(f"acme/new-{index}") for index in range(2000))
    assert await copy.ask(lambda: turns.rounds_to_wait("acme/2-5")) == GAP - 5


@pytest.mark.parametrize(
    "spoil",
    [
        lambda file: file.truncate(0),
        lambda file: os.pwrite(file.fileno(), bytes(16 * PHONES), 0),
        lambda file: os.pwrite(file.fileno(), os.pread(file.fileno(), 16 * PHONES, 4096), 0),
        lambda file: file.close(),
    ],
    ids=["cut", "zeroed", "shifted", "unreadable"],
)
async def test_a_spoiled_file_gives_no_turn_and_is_fetched_again(copy, record, spoil):
    turns = await opened(copy, record)
    for file in copy.disk.files:
        spoil(file)
    refusals = 0
    async with asyncio.timeout(60):
        while True:
            try:
                assert await asyncio.to_thread(turns.rounds_to_wait, "acme/0-1") == GAP - 7
                break
            except Unavailable:
                refusals += 1
    assert refusals >= 3


async def test_turns_stay_in_memory_while_the_disk_is_full(copy, record):
    copy.disk.is_full = True
    assert (await opened(copy, record)).rounds_to_wait("acme/0-1") == GAP - 7
    copy.disk.is_full = False
    assert (await opened(copy, record)).rounds_to_wait("acme/0-1") == GAP - 7
    assert len(copy.disk.files) == 3


async def test_a_close_needs_no_disk(copy, record):
    storage, files = record
    turns = await opened(copy, record)
    for file in copy.disk.files:
        file.close()
    in_memory = Turns(files, {name: Entries(data) for name, data in storage.items()}, GAP, 7)
    assert turns.after(["acme/new"], 8) == in_memory.after(["acme/new"], 8)


async def test_only_the_newest_file_takes_memory_and_old_ones_leave_the_disk(tmp_path):
    size = 1 << 20
    data = np.sort(np.frombuffer(random.randbytes(size), "<u8") << np.uint64(16)).tobytes()
    files = [TurnFile(first, str(first)) for first in range(17)]
    copy = TurnFiles(Storage.fromkeys((file.name for file in files), data))
    copy.disk = Disk(tmp_path)
    tracemalloc.start()
    try:
        await copy.read(files)
        # The last two may still be in the hands of the threads that wrote them.
        assert tracemalloc.get_traced_memory()[0] < 6 * size
    finally:
        tracemalloc.stop()
    await copy.read(())
    async with asyncio.timeout(60):
        while not all(file.closed for file in copy.disk.files):
            await asyncio.sleep(0.01)
