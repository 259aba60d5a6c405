"""Whose cut uploads make way when the scratch room is full."""

from unittest import mock

import pytest

from layerfold.aggregator.bodies.spool import SpoolRoom, Spools
from layerfold.protocol.reasons import Refusal


def two_models():
    room = SpoolRoom(mock.Mock(), 100, 100)
    return Spools(room, 120), Spools(room, 120)


def cut(spools, phone, size_bytes):
    (spool := spools.open(size_bytes)).held_bytes = 1
    spools.park(key := (1, phone, ""), spool)
    return key


async def test_a_flooded_model_gives_up_only_its_own():
    busy, quiet = two_models()
    kept, own = cut(quiet, "kept", 10), cut(busy, "own", 10)
    busy.open(50)
    busy.open(10)
    with pytest.raises(Refusal):
        busy.open(30)
    assert (quiet.offset(kept), busy.offset(own)) == (1, 0)


async def test_a_quiet_model_takes_the_room_of_one_that_is_past_its_share():
    busy, quiet = two_models()
    key = cut(busy, "large", 90)
    quiet.open(20)
    assert busy.offset(key) == 0
