"""Backups, restores and rescues in any order, under wrong clocks, with an operator who tells the truth."""

import asyncio

import pytest
from msgspec.structs import replace

from layerfold.errors import LayerfoldError
from layerfold.operator.backup import Backup
from layerfold.protocol import records, shipping_report
from layerfold.protocol.messages import VersionRef
from layerfold.protocol.settings import Retention
from layerfold.protocol.shipping import EVERYONE, Shipping
from tests.kit.recovery import (
    BUDGET,
    Operator,
    no_syncs,  # noqa: F401
)
from tests.simulation.world import counted, simulate


@pytest.mark.parametrize("seed", range(12))
def test_no_number_or_budget_comes_back_and_nothing_spared_is_deleted(seed, tmp_path):
    async def main(world):
        operator = Operator(world, tmp_path)
        await operator.start(**{"privacy": BUDGET} if seed % 2 else {})
        steps = [operator.train] * 4 + [operator.let_a_disk_fall_behind, operator.back_up] * 2
        steps += [operator.release, operator.pin, operator.set_a_retention, operator.set_the_clock]
        steps += [operator.restore, operator.rescue, operator.rescue]
        for step in world.rng.choices(steps, k=30):
            await step()
            operator.check()
        for path, _ in operator.backups:
            await Backup(path).verify()

    simulate(main, seed)


def test_a_rescue_takes_the_budget_that_the_lost_rounds_had(tmp_path):
    async def main(world):
        operator = Operator(world, tmp_path)
        await operator.start(privacy=BUDGET)
        stale = world.ledger.revision, dict(world.ledger.entries)
        world.configure(settings=replace(world.config.settings, privacy=replace(BUDGET, epsilon=6)))
        for _ in range(3):
            await operator.train()
        await operator.rescue(stale)
        assert operator.latest.privacy.period.budget.epsilon == 6

    simulate(main)


def test_a_backup_keeps_the_receipts_that_lost_disks_took_until_they_expire(tmp_path):
    async def main(world):
        operator = Operator(world, tmp_path)
        await operator.start()
        world.configure(retention=Retention(receipt_days=200 / 86_400))
        await world.until(lambda: not world.ledger.versions()[0].has_receipts, 300)
        await operator.train()
        await operator.back_up()
        (saved,) = tmp_path.glob("files/v1-receipts.*")
        for node in world.storage.nodes:
            for name in [name for name in node.disk if name.startswith("v1-receipts.")]:
                del node.disk[name]
        await operator.rescue()
        assert not world.ledger.versions()[1].has_receipts
        await operator.back_up()
        assert saved.exists()
        await asyncio.sleep(200)
        await operator.back_up()
        assert not saved.exists()

    simulate(main)


def test_a_rollback_goes_to_no_release_from_before_a_restore():
    one, two, three = (VersionRef(number, f"v{number}", "") for number in (1, 2, 3))
    restored = Shipping().release(one, EVERYONE, 0).release(two, EVERYONE, 0).withdrawn(9, 0)
    with pytest.raises(LayerfoldError, match="version 2 was released before a restore"):
        (again := restored.release(one, EVERYONE, 0)).rollback_version()
    assert again.protected() == {1, 2}
    assert not any("rollback" in line for line in shipping_report.lines(again))
    assert again.release(three, EVERYONE, 0).rollback_version() == 1


def test_an_aggregator_that_was_cut_off_through_a_rescue_gives_no_forgotten_receipt():
    async def main(world):
        [server] = await world.start(servers=1)
        entries, update = dict(world.ledger.entries), world.update("a")
        await counted(server, update)
        world.ledger.watchers = []
        server.link.refuses = lambda label: True
        await asyncio.sleep(20)
        assert await server.look_up(update) == "unavailable"
        world.ledger.entries = entries  # and its revision has caught up again
        world.ledger.set(records.RESCUE, records.Rescue("an id", is_finished=True))
        server.link.refuses = lambda label: False
        await asyncio.sleep(60)

    with pytest.raises(LayerfoldError, match="the ledger has gone back"):
        simulate(main)
