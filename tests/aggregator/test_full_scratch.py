"""Cut uploads that fill the scratch disk must give way, as they do when `spool_mb` is reached."""

import contextlib
import errno
import os

import pytest

from layerfold.aggregator.bodies import scratch
from layerfold.aggregator.bodies.receiving import Bodies
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.protocol.reasons import Reason, Refusal

DISK_BYTES, BODY_BYTES = 16 << 20, 3 << 20


class CutNearItsEnd:
    def __init__(self, left_bytes=BODY_BYTES - 1000):
        self.left_bytes = left_bytes

    async def read_into(self, space, patience_s=None):
        if not (count := min(len(space), self.left_bytes)):
            raise Refusal(Reason.SHORT_BODY, "the body ended early")
        self.left_bytes -= count
        return count


@pytest.fixture
async def bodies(tmp_path, monkeypatch):
    files, real_new_file, real_write = [], scratch.ScratchDisk.new_file, os.pwrite

    def new_file(disk):
        files.append(file := real_new_file(disk))
        return file

    def write(descriptor, data, offset):
        if sum(os.fstat(one.fileno()).st_size for one in files if not one.closed) + len(data) > DISK_BYTES:
            raise OSError(errno.ENOSPC, "No space left on device")
        return real_write(descriptor, data, offset)

    monkeypatch.setattr(scratch.ScratchDisk, "new_file", new_file)
    monkeypatch.setattr(os, "pwrite", write)
    monkeypatch.setattr(scratch, "PATIENCE_S", 300)
    return Bodies(AggregatorSettings(storage=["unused"], memory_mb=1), scratch.ScratchDisk(tmp_path), bool)


async def cut(bodies, count):
    keys = [(1, f"acme/{number}", "digest") for number in range(count)]
    for key in keys:
        with contextlib.suppress(Refusal):
            async with bodies.receive(CutNearItsEnd(), key, 0, BODY_BYTES):
                pass
    return keys


async def test_an_upload_that_resumes_onto_a_full_disk_keeps_its_start_and_ends(bodies):
    await cut(bodies, 5)
    await (start := bodies.spools.open(BODY_BYTES)).append(memoryview(b"start"))
    bodies.spools.park(key := (1, "acme/resumes", "digest"), start)
    async with bodies.receive(CutNearItsEnd(BODY_BYTES - 5), key, 5, BODY_BYTES) as body:
        assert (body[:5], len(body), bodies.disk.trouble) == (b"start", BODY_BYTES, None)


async def test_cut_uploads_that_fill_the_scratch_disk_do_not_keep_a_server_unready(bodies, caplog):
    keys = await cut(bodies, 8)
    trouble = bodies.disk.trouble
    for key in keys:
        bodies.spools.forget(key)
    assert trouble is None and "disk_failed" not in caplog.text
