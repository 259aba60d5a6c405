"""Without its round's salt, a log or a sum shows nothing, even to one who later gets the seal key."""

import struct
from unittest import mock

import pytest

from layerfold.aggregator.counting import log
from layerfold.errors import Lost
from layerfold.protocol.update import UpdateFormat
from tests.simulation.link import Link
from tests.simulation.world import SEAL_KEY, counted, simulated


@simulated
async def test_the_seal_key_alone_opens_no_log_and_no_sum(world):
    found, put = [], Link.put

    async def noting(link, blobs, storage):
        opened = world.history.round
        found.extend((name, bytes(b), opened) for name, b in blobs.items())
        await put(link, blobs, storage)

    server, _ = await world.start(goal=4, quorum=1)
    with mock.patch.object(Link, "put", noting):
        for number in (1, 2):
            for phone in range(4):
                world.log_chance = phone % 2
                await counted(server, world.update(f"p{phone}", number=number))
            await world.published(number)

    assert len({opened.seal_salt for *_, opened in found} - {""}) == 2
    assert {name[:3] for name, *_ in found if not name.startswith("v")} == {"log", "sum"}
    for name, data, opened in found:
        unsalted = SEAL_KEY.for_round(opened.number)
        seal = unsalted.salted(opened.seal_salt)
        assert opened.seal_salt.encode() not in data
        if name.startswith("log"):
            assert list(log.read(data, seal, UpdateFormat(world.layout, 3), {0}))
            assert min(lengths := struct.unpack_from("<QQ", data)) > len(data), f"{lengths} are not masked"
            data = data[16:][: struct.unpack("<QQ", seal.masked(data[:16], data[16:]))[0]]
        if not name.startswith("v"):
            assert seal.open(data)
            with pytest.raises(Lost):
                unsalted.open(data)
