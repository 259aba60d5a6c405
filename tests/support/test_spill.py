"""What has no room in the plan goes to files, and only borrows memory if the disk fails."""

import asyncio
import errno
import os
import signal
import subprocess
import sys
import tempfile
from types import SimpleNamespace

import numpy as np
import pytest

from layerfold.aggregator import server
from layerfold.aggregator.bodies.scratch import ScratchDisk
from layerfold.aggregator.fitness import Ailment
from layerfold.errors import Unavailable
from layerfold.learning import fixed_point
from layerfold.learning.sums import RunningSum
from layerfold.protocol.learning_settings import MAX_WEIGHT
from layerfold.support import pages, spill
from layerfold.support.stash import Stash

MEGABYTE, VALUES = 1 << 20, 300_000


@pytest.fixture(autouse=True)
def own_room(monkeypatch):
    monkeypatch.setattr(spill, "_room", spill._Room())
    monkeypatch.setattr(pages, "_pool", pages._Pool())


def test_beside_a_failed_disk_cells_borrow_from_the_pool_until_it_says_that_it_is_full(tmp_path):
    spill.after(MEGABYTE, str(tmp_path / "missing"))
    held = [spill.buffer(MEGABYTE // 2) for _ in range(6)]
    assert sum(spill._room.lent.values()) <= MEGABYTE and not pages.overflow_bytes() and spill.is_full()
    held.clear()
    assert not spill.is_full()


def test_a_sum_that_outgrows_the_plan_is_exact_in_a_sealed_file_and_damage_shows(tmp_path):
    spill.after(0, str(tmp_path))
    planned, unplanned = RunningSum(VALUES), RunningSum(VALUES, is_wide_planned=False)
    (delta := np.zeros(VALUES, np.float32))[[0, -1]] = 1.4, -1.4
    update = fixed_point.scale(0, [(delta.data.cast("B"), VALUES, 1.0)], MAX_WEIGHT, 1.99)
    while len(planned.whole()) < 3:
        planned.add(update)
        unplanned.add(update)
    assert planned.whole() == unplanned.whole() and not spill._room.lent
    file = unplanned._wide[0]._memory
    assert spill.is_a_file(file) and bytes(16) not in bytes(file)
    file[-1] ^= 1
    with pytest.raises(Unavailable, match="scratch_dir"):
        unplanned.parts()


async def test_a_disk_that_fails_only_sums_is_reported_so_that_closes_go_to_other_servers(tmp_path):
    (tmp_path / "file").touch()
    disk, noted = ScratchDisk(tmp_path / "file" / "scratch"), {}
    host = SimpleNamespace(tick_s=0.01, note=noted.__setitem__)
    spill.after(0, str(disk.folder))
    spill.buffer(MEGABYTE)
    watching = asyncio.create_task(server._watch_scratch(disk, host))
    while not noted:
        await asyncio.sleep(0.01)
    watching.cancel()
    assert "its scratch disk failed" in str(noted[Ailment.SCRATCH_FAILED])


def test_beside_a_failed_disk_a_close_is_refused_what_the_plan_has_no_room_for(tmp_path):
    pages.keep_at_most(8 * MEGABYTE)
    spill.after(MEGABYTE, str(tmp_path / "missing"), gathering_bytes=2 * MEGABYTE)
    gathered = [spill.beyond_the_pool(MEGABYTE) for _ in range(3)]
    with pytest.raises(spill.NoRoom):
        spill.beyond_the_pool(MEGABYTE)
    assert pages.recycled_buffer(6 * MEGABYTE) and not pages.overflow_bytes()
    gathered.pop()
    assert spill.beyond_the_pool(MEGABYTE)


def test_a_file_whose_disk_fails_is_damage_and_the_process_lives(tmp_path, monkeypatch):
    """Pages that a file has lost give the same signal as those that a disk cannot read."""

    def kept_open(**where):
        descriptors.append(os.dup((file := temporary_file(**where)).fileno()))
        return file

    descriptors, temporary_file = [], tempfile.TemporaryFile
    monkeypatch.setattr(tempfile, "TemporaryFile", kept_open)
    spill.after(0, str(tmp_path))
    stash, cells = Stash(VALUES, is_planned=False), spill.buffer(MEGABYTE)
    for _, values in stash.to_change():
        values += 1
    np.asarray(cells).fill(1)
    for descriptor in descriptors:
        os.ftruncate(descriptor, 0)
        os.close(descriptor)
    with pytest.raises(Unavailable, match="scratch_dir"):
        stash.read()
    assert not any(spill.steady(cells))
    assert spill.new_failure().errno == errno.EIO and not spill.is_a_file(spill.buffer(MEGABYTE))


def test_any_other_mapping_that_fails_still_ends_the_process(tmp_path):
    program = f"""
import mmap, resource
from layerfold.support import spill
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
spill.after(0, {str(tmp_path)!r})
assert spill.is_a_file(spill.buffer(1 << 20))
with open({str(tmp_path / "other")!r}, "w+b") as file:
    file.truncate(1 << 20)
    other = mmap.mmap(file.fileno(), 0)
    file.truncate(0)
other[0]
"""
    assert subprocess.run([sys.executable, "-c", program]).returncode == -signal.SIGBUS
