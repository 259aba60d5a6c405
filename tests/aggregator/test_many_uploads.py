"""More uploads at once than memory has room for, in virtual time."""

import asyncio
import random
from pathlib import Path

import pytest

from layerfold.aggregator.bodies import scratch
from layerfold.aggregator.bodies.receiving import Bodies
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.protocol.reasons import Refusal
from tests.simulation.loop import VirtualLoop

BODY_BYTES = 200_000
"""Memory has room for 18, of which 2 are kept for bodies that are read back from files."""


class Phone:
    is_in_close = False

    def __init__(self, sending_s):
        self._bytes_per_s = BODY_BYTES / sending_s

    async def read_into(self, space, patience_s=30.0):
        count = min(len(space), max(1, int(patience_s * self._bytes_per_s)))
        await asyncio.sleep(count / self._bytes_per_s)
        return count


class InstantDisk(scratch.ScratchDisk):
    async def run(self, work):
        return work()

    def close_later(self, close):
        close()


def bodies_in(folder: Path, is_lagging=False):
    settings = AggregatorSettings(storage=["unused"], memory_mb=4)
    return Bodies(settings, InstantDisk(folder), lambda: is_lagging)


def refused(bodies, sending_s, held_s):
    """Of 300 phones that come at ten a second."""

    async def upload(number):
        await asyncio.sleep(number / 10)
        try:
            async with bodies.receive(Phone(sending_s), (1, str(number), ""), 0, BODY_BYTES):
                await asyncio.sleep(held_s)
        except Refusal:
            return True
        return False

    async def crowd():
        return sum(await asyncio.gather(*map(upload, range(300))))

    return VirtualLoop(random.Random(0)).run(crowd())


@pytest.mark.parametrize("sending_s", [3, 6, 20])
def test_phones_whose_own_links_fill_the_memory_go_to_files(tmp_path, sending_s):
    assert refused(bodies_in(tmp_path), sending_s, held_s=0.1) == 0


def test_a_server_that_is_itself_the_limit_refuses_what_its_memory_cannot_hold(tmp_path):
    assert refused(bodies_in(tmp_path), sending_s=0.1, held_s=6) > 100
    assert refused(bodies_in(tmp_path, is_lagging=True), sending_s=6, held_s=0.1) > 100
