"""A masked close whose scratch disks fail keeps no more cells than its plan allows, and loses no update."""

from unittest import mock
from weakref import WeakValueDictionary

import pytest

from layerfold.aggregator.closing.shares import Shares
from layerfold.aggregator.masking.cells import CellTotals
from layerfold.errors import Missing
from layerfold.support import pages, spill
from layerfold.trust.seal import Seal
from tests.kit import masked_world, noised_world
from tests.kit.masked_scenes import fates, fill

CELL_BYTES = 64 + masked_world.CODE_BYTES
PHONES = 150


@pytest.fixture
def fail_the_disks(monkeypatch, tmp_path):
    """The servers share one process. It gets a pool for the close, with room for so many gathered cells."""
    monkeypatch.setattr(spill, "after", lambda *_: None)
    monkeypatch.setattr(spill, "_LEAST_BYTES", 4096)
    monkeypatch.setattr(pages, "_LEAST_RECYCLED_BYTES", 4096)
    monkeypatch.setattr(spill, "_room", spill._Room())
    monkeypatch.setattr(pages, "_pool", pages._Pool())

    def fail(cells):
        spill._room, pages._pool = spill._Room(), pages._Pool()
        spill._room.spare_bytes, spill._room.folder = 0, str(tmp_path / "missing")
        spill._room.gathering_bytes = cells * CELL_BYTES

    return fail


async def close(world, fail, cells):
    """Returns the most bytes of other servers' cells that the reducers kept at once."""
    spill._room, most_bytes, add, unseal = spill._Room(), [0], CellTotals.add, Seal.open
    fetched, kept = WeakValueDictionary(), WeakValueDictionary()
    await fill(world, PHONES - 1, layers=(1, 2))
    fail(cells)

    def noted(*given):
        plain = unseal(*given)
        fetched[id(plain.obj)] = plain.obj
        return plain

    def measured(total, part):
        add(total, part)
        if id(memory := part.data.obj) in fetched:
            kept[id(memory)] = memory
        most_bytes.append(sum(map(len, kept.values())))

    with mock.patch.object(CellTotals, "add", measured), mock.patch.object(Seal, "open", noted):
        await fill(world, 1, "last", layers=(1, 2))
        manifest = await world.published(1)
    assert [fates(manifest, layer) for layer in (1, 2)] == [(True, PHONES, [])] * 2
    return max(most_bytes)


@pytest.mark.parametrize("cells", [0, 8])
@pytest.mark.parametrize("log_chance", [0, 0.5])
@masked_world.simulated
async def test_a_masked_close_keeps_only_the_cells_that_it_has_room_for(
    world, fail_the_disks, cells, log_chance
):
    await world.start(servers=3, goal=PHONES)
    world.log_chance = log_chance
    assert await close(world, fail_the_disks, cells) <= cells * CELL_BYTES


@noised_world.simulated
async def test_so_does_one_under_a_budget(world, fail_the_disks):
    await world.start(servers=3, goal=PHONES, makers=("acme",))
    await world.until(world.noises)
    assert await close(world, fail_the_disks, 0) == 0


@masked_world.simulated
async def test_a_part_that_cannot_be_read_again_delays_the_close_and_drops_nothing(world, fail_the_disks):
    await world.start(servers=3, goal=PHONES)
    read_again, reads = Shares._read_again, []

    async def missing_once(shares, name):
        reads.append(name)
        if len(reads) % 25 or len(reads) > 50:
            return await read_again(shares, name)
        with mock.patch.object(shares, "_tracker", mock.Mock(**{"blobs.get.side_effect": Missing(name)})):
            return await read_again(shares, name)

    with mock.patch.object(Shares, "_read_again", missing_once):
        await close(world, fail_the_disks, 0)
    assert len(reads) > 50
