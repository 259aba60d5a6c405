"""Bugs of the aggregators that are still open."""

import asyncio
import contextlib
import socket

import pytest

from benchmarks.admission_model import PROFILES, Cluster, WalkIns, play
from layerfold.aggregator.admission.lots import Applicant
from layerfold.aggregator.bodies.buffers import BufferPool
from layerfold.aggregator.http.door import Door
from layerfold.aggregator.load import Load
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.support.wire._wire import Link
from layerfold.support.wire.connection import Connection
from tests.aggregator.phones import until
from tests.simulation.test_capacity import SMALL


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("no server can tell a phone that was cut off elsewhere from one that only says so")
def test_a_phone_cannot_pass_a_full_door_by_saying_that_it_was_cut_off():
    load = Load(AggregatorSettings(storage=["unused"]))
    load.plan(SMALL)
    uploads = [load.let_upload_in(1000) for _ in range(100)]
    load.observe(0, 100_000 / load.uploads.allowed_s * 0.9, 1, 1)
    load.uploads.observe(100_000 / load.uploads.allowed_s * 0.9 * 3, 3)
    uploads.append(load.let_upload_in(1000))
    if load.has_room_for_upload(0, False, 4):
        pytest.fail("the door should be shut")
    assert not load.has_room_for_upload(0, True, 4)


@known("a body must be whole in memory to be checked before any of it is folded")
async def test_a_body_larger_than_memory_mb_is_read_back_within_it():
    async with BufferPool(1 << 20).lend_to_read_back(2 << 20, lambda: True) as buffer:
        assert len(buffer) <= 1 << 20


@known("no aggregator can tell a phone that has just asked another from one that is late")
def test_a_phone_that_was_told_to_wait_by_one_aggregator_is_held_to_that_by_another():
    play(cluster := Cluster(SMALL, 2), crowds := [WalkIns(cluster, 100)], seconds=20)
    first, second = (server.admission for server in cluster.servers)
    phone = Applicant.of(cluster.view, "maker-0", "asks-each", PROFILES[0], is_proven=True)
    wait_s = first.send_away_s(cluster.servers[0].view, cluster.book, phone, lambda: True, cluster.now_s)
    play(cluster, crowds, seconds=min(8, wait_s / 2))
    if not first._returns.is_barred(phone, cluster.now_s):
        pytest.fail("the first should hold it to its time")
    assert second._returns.is_barred(phone, cluster.now_s)


@known("bytes that the kernel has taken come back only with the connection, which has `idle_s`")
async def test_a_hundred_stalled_readers_leave_others_a_tenth_of_the_kernels_budget():
    async def are_all_stalled():
        moved.append(door.downloads.figures().moved_bytes)
        return len(moved) > 10 and 0 < moved[-10] == moved[-1]

    door = Door(settings := AggregatorSettings(storage=["unused"], idle_s=600), Load(settings), 1000)
    file, moved, sending = memoryview(bytes(32 << 20)), [], []
    with (
        contextlib.closing(door),
        socket.create_server(("127.0.0.1", 0)) as listener,
        contextlib.ExitStack() as phones,
    ):
        for _ in range(100):
            phones.enter_context(socket.create_connection(listener.getsockname()))
            (own := listener.accept()[0]).setblocking(False)
            sending.append(
                asyncio.create_task(Connection(Link(own.detach(), 0, True), b"", door).send([file]))
            )
        await until(are_all_stalled)
        held_bytes = door.downloads.figures().gathering_bytes
        for task in sending:
            task.cancel()
        await asyncio.wait(sending)
    assert held_bytes <= 0.9 * settings.kernel_bytes
