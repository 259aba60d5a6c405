"""Blobs on a full link take turns. What that does for the ledger: `python -m benchmarks.links crowd`."""

import asyncio
import contextlib
import itertools
import os
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import pytest

from layerfold.storage import messages, pacing
from layerfold.storage.node import server, turns
from layerfold.trust.authority import Authority
from tests.kit.node_faults import one_node_in_this_process
from tests.storage.rig import Rig, a_sum, until


@contextlib.contextmanager
def writers(count, was_full, arrived_bytes):
    """Gives those that were let in, and those that were told to wait. None ends before the block."""
    node, sending, told, may_end = turns.Turns(), set(), set(), threading.Event()

    word = messages.LINK_WAS_FULL if was_full else messages.LINK_WAS_CLEAR

    def write(number):
        with node.take(word, arrived_bytes, lambda: told.add(number)):
            sending.add(number)
            may_end.wait()

    with ThreadPoolExecutor(count) as pool:
        writes = pool.map(write, range(count))
        try:
            yield sending, told
        finally:
            may_end.set()
    assert len(list(writes)) == len(sending) == count


@pytest.mark.parametrize("was_full", [True, False])
async def test_few_of_a_hundred_writers_send_at_once_unless_they_find_the_link_clear(was_full):
    with writers(100, was_full, itertools.count(0, 10**12).__next__) as (sending, told):
        await until(lambda: len(sending | told) == 100)
        if was_full:
            assert len(sending) == turns.FEWEST
        else:
            await until(lambda: len(sending) > 5 * turns.FEWEST)


async def test_writers_that_have_stalled_keep_nobody_waiting(monkeypatch):
    monkeypatch.setattr(turns, "LOOK_S", 0.01)
    with writers(20, True, int) as (sending, _):
        await until(lambda: len(sending) == 20)


def test_a_writer_asks_for_turns_only_while_its_share_is_too_small_to_pace_or_others_queue():
    def word(bytes_per_s, loss, waited_s=0.0):
        after = pacing.Counts(50_000, 0, 50_000, 10**6, bytes_per_s, loss * bytes_per_s)
        (crowding := pacing.Crowding()).observe(pacing.Counts(), after, waited_s)
        return crowding.word

    assert word(25e6 / 8 / 100, 0.25) == messages.LINK_WAS_FULL
    assert word(1e6, 0, waited_s=2) == messages.LINK_WAS_CLEAR
    assert word(1e6, 0.25, waited_s=2) == pacing.Crowding().word == messages.LINK_IS_UNKNOWN
    assert word(30e3, 0.001) is word(10e6, 0.25) is None


async def test_a_real_node_stores_writes_that_wait_for_their_turns(tmp_path, monkeypatch):
    monkeypatch.setattr(pacing, "is_far", lambda _: True)
    identity = Authority.open_or_create(tmp_path / "tls").issue("node", ["127.0.0.1"])
    async with Rig(tmp_path, 1, identity, ledger="sqlite") as rig:
        link = rig.peers.at(rig.nodes[0].url).link
        blobs = {a_sum(data): memoryview(data) for data in map(os.urandom, [500_000] * 20)}
        await asyncio.gather(*(link.put({name: data}, []) for name, data in blobs.items()))
        assert {name: path.read_bytes() for name, path in rig.nodes[0].blobs().items()} == blobs


async def test_readers_wait_for_their_turns_and_are_then_served(tmp_path, monkeypatch):
    identity = Authority.open_or_create(tmp_path / "tls").issue("node", ["127.0.0.1"])
    blobs = {a_sum(data): memoryview(data) for data in map(os.urandom, [500_000] * 8)}
    sending, told, may_end = [], set(), threading.Event()
    send, tell = server._Handler._send_files, server._Handler._tell

    def send_later(*arguments):
        sending.append(arguments)
        may_end.wait(100)
        send(*arguments)

    rig = Rig(tmp_path, 1, identity, ledger="sqlite")
    async with rig, one_node_in_this_process(rig, rig.nodes[0]):
        await rig.ready()
        await (link := rig.peers.at(rig.nodes[0].url).link).put(blobs, [])
        monkeypatch.setattr(pacing, "is_far", lambda _: True)
        monkeypatch.setattr(turns, "STALLED_BYTES_PER_S", 0)
        monkeypatch.setattr(server._Handler, "_send_files", send_later)
        monkeypatch.setattr(server._Handler, "_tell", lambda to, status: (tell(to, status), told.add(to)))
        reads = asyncio.gather(*(link.get(name, True, Mock()) for name in blobs))
        await until(lambda: len(sending) + len(told) == len(blobs))
        at_once = len(sending)
        may_end.set()
        assert [answer.sound for answer in await reads] == [dict([one]) for one in blobs.items()]
        assert at_once == turns.FEWEST


async def test_the_pacer_watches_until_the_kernel_has_sent_everything_and_no_longer():
    pacer = pacing._Pacer()
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as sender,
        listener.accept()[0] as receiver,
    ):
        with pacer.watching(sender, False):
            sent_bytes = sender.send(bytes(64 << 20), socket.MSG_DONTWAIT)
        pacer._adjust = looks = Mock(wraps=pacer._adjust)
        await until(lambda: looks.call_count > 3 or not pacer.watched)
        assert pacer.watched == {sender}
        receiver.recv(sent_bytes, socket.MSG_WAITALL)
        await until(lambda: not pacer.watched)
