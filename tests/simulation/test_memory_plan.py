"""How `memory_gb` is shared out, and that the least of everything still gives exact rounds."""

import asyncio

import pytest
from msgspec.structs import replace

from layerfold.aggregator import memory
from layerfold.aggregator.closing import reduce, stepping
from layerfold.aggregator.counting.draft import Draft
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.errors import LayerfoldError
from layerfold.protocol import records
from layerfold.support import spill
from tests.kit import masked_world
from tests.kit.masked_scenes import fates, fill
from tests.simulation.world import World, counted, simulate


def test_room_is_kept_for_an_update_that_is_too_large_for_memory_mb():
    async def main(world):
        [server] = await world.start(servers=1)
        settings, book = replace(server.core.settings, memory_mb=1), server.core.tracker.state.book
        book.format.max_bytes = 10**10
        assert "memory_gb of 11" in memory.shortage(replace(settings, memory_gb=10), book)
        assert memory.shortage(replace(settings, memory_gb=12), book) is None
        assert memory.shortage(replace(settings, memory_gb=12), book, kit_bytes=2 * 10**9)

    simulate(main)


def test_the_least_plan_has_room_for_a_release_with_another_frozen_file():
    async def main(world):
        [server] = await world.start(servers=1)
        book = server.core.tracker.state.book
        book.base = replace(book.base, frozen=replace(book.base.layers[0].float32, size_bytes=10**9))
        assert memory.plan(replace(server.core.settings, memory_gb=0.1), book).parts.files_bytes >= 2 * 10**9

    simulate(main)


@pytest.mark.parametrize("count", [3, 8])
@pytest.mark.parametrize("borrowed", [0, 2])
@pytest.mark.parametrize("dies", [False, True])
def test_a_round_closes_with_one_of_everything_at_a_time(monkeypatch, dies, borrowed, count):
    grown = memory._grown
    monkeypatch.setattr(
        memory, "_grown", lambda _, *wanted: grown(0, *wanted)._replace(borrowed_layers=borrowed)
    )

    async def main(world):
        servers = await world.start(count, layers=8)
        world.log_chance = 1
        world.configure(paused=True)
        await asyncio.gather(
            *(counted(servers[i % count], world.update(f"p{i}", range(8))) for i in range(24))
        )
        sealing = servers[0].link.trap("seal")
        world.configure(paused=False)
        await sealing.sprung.wait()
        if dies:
            servers[-1].crash()
        await sealing.release()
        assert (await world.published(1)).round.phones == 24
        assert any(server.link.logs_read for server in servers) == dies

    for seed in range(3):
        simulate(main, seed)


def two_budgets(monkeypatch, settings):
    """With models whose books are only the gigabytes that they need."""

    def plan(settings, book, kit_bytes=0, others_bytes=0, kept_bytes=0):
        share = book * 1e9 / (book * 1e9 + others_bytes)
        return memory.Plan(
            None, 0, 0, round(100 * share), memory._common_bytes(settings) + book * 10**9, 0, 0
        )

    monkeypatch.setattr(memory, "plan", plan)
    monkeypatch.setattr(memory.pages, "_pool", memory.pages._Pool())
    monkeypatch.setattr(memory.spill, "after", lambda *_: None)
    budgets = [memory.Budget(settings, pot := memory.Pot()), memory.Budget(settings, pot)]
    for budget, open_gb in zip(budgets, (3, 1), strict=True):
        budget.open_round = lambda open_gb=open_gb: (open_gb, 0)
        budget.foresee = lambda changes: changes.get("gb", 1)
        budget.take(budget.plan(open_gb, 0))
    return budgets


def test_a_new_model_takes_its_part_from_the_others_at_once(monkeypatch):
    two_budgets(monkeypatch, AggregatorSettings(storage=["unused"], memory_gb=7))
    assert memory.pages._pool.size_bytes == 100


def test_a_change_must_fit_beside_another_models_open_round_though_its_next_is_cheaper(monkeypatch):
    _, second = two_budgets(monkeypatch, AggregatorSettings(storage=["unused"], memory_gb=7))
    second.require_room([], {"gb": 2}, is_shared=False)
    with pytest.raises(LayerfoldError, match="not changed"):
        second.require_room([], {"gb": 4}, is_shared=False)


def test_no_log_is_larger_than_the_smallest_aggregator_has_room_to_replay(monkeypatch):
    grown, logs_bytes, finish = memory._grown, [], Draft.finish

    def plan(memory_bytes, *wanted):
        return grown(memory_bytes, *wanted)._replace(log_bytes=1 << 20 if memory_bytes > 2e9 else 1)

    async def noted(draft):
        jobs = await finish(draft)
        logs_bytes.append(len(draft.log))
        return jobs

    monkeypatch.setattr(memory, "_grown", plan)
    monkeypatch.setattr(Draft, "finish", noted)

    async def main(world):
        [large] = await world.start(servers=1, layers=8, aggregator={"memory_gb": 8})
        world.log_chance = 1
        await counted(large, world.update("a"))
        assert logs_bytes.pop()
        world._aggregator["memory_gb"] = 1
        world.new_server(1)
        await asyncio.sleep(10)
        await counted(large, world.update("b"))
        assert logs_bytes == [0]

    simulate(main)


def test_a_visitor_lends_its_room_to_a_member_in_mid_round_and_takes_it_back_when_it_joins(monkeypatch):
    grown, logs_bytes, finish = memory._grown, [], Draft.finish

    def plan(memory_bytes, needs, least, ample):
        """Only a model that has most of the server's memory has room for a log."""
        return grown(0, needs, least, ample)._replace(log_bytes=1 << 20 if memory_bytes > 6e9 else 1)

    async def noted(draft):
        jobs = await finish(draft)
        logs_bytes.append(len(draft.log))
        return jobs

    monkeypatch.setattr(memory, "_grown", plan)
    monkeypatch.setattr(Draft, "finish", noted)

    async def main(world):
        own = {"memory_gb": 8}
        [member] = await world.start(servers=1, goal=4, aggregator=own)
        world.log_chance, other = 1, World(world.rng)
        [home] = await other.start(servers=1, aggregator=own)
        beside = other.new_server(1, beside=member.core).core

        async def has_a_log(phone):
            await asyncio.sleep(10)
            await counted(member, world.update(phone))
            return bool(logs_bytes[-1])

        assert not await has_a_log("a")
        beside.residence.follow(records.Place((home.core.settings.name,), ""))
        assert await has_a_log("b")
        assert beside.tracker.is_visiting
        beside.residence.follow(None)
        assert not await has_a_log("c")
        await counted(member, world.update("d"))
        assert (await world.published(1)).round.phones == 4

    simulate(main)


@masked_world.simulated
async def test_a_masked_round_stops_growing_when_it_has_neither_memory_nor_a_scratch_disk(world, monkeypatch):
    monkeypatch.setattr(spill, "is_full", lambda: True, raising=False)
    [server] = await world.start(servers=1, goal=100, quorum=3, deadline_s=60)
    await world.terms()
    await fill(world, 3, "a")
    await asyncio.sleep(5)
    assert await server.upload(world.update("more")) == "overloaded"
    assert fates(await world.published(1, within_s=200)) == (True, 3, [])


@masked_world.simulated
async def test_bits_that_a_round_takes_beyond_its_setting_need_no_more_memory(world):
    [server] = await world.start(
        servers=1, layers=16, makers="abcd", masks=replace(masked_world.MASKS, bits=8, most_phones=74)
    )
    settings, foresee = server.core.settings, server.core.tracker.budget.foresee
    book, as_set = foresee({}), foresee({})
    as_set.scheme._due_bits = 8
    assert book.scheme.sum_bytes(0) > as_set.scheme.sum_bytes(0)
    assert memory.plan(settings, book).least_bytes == memory.plan(settings, as_set).least_bytes


def test_logs_are_not_sized_for_a_server_that_is_too_small_to_take_the_model():
    async def main(world):
        [server] = await world.start(servers=1)
        settings, book = replace(server.core.settings, memory_gb=8), server.core.tracker.state.book
        least_bytes = memory.plan(settings, book).least_bytes

        def plan_beside(memory_bytes):
            pot = memory.Pot(lambda: [records.Member("other", memory_bytes=memory_bytes)])
            return memory.Budget(settings, pot).plan_for_logs(book, 0, ())

        assert plan_beside(least_bytes // 10) == plan_beside(settings.memory_bytes) != plan_beside(10**9)

    simulate(main)


@pytest.mark.parametrize(("slots", "share", "most"), [(1, 1 / 4, 1), (2, 1 / 4, 5), (3, 1 / 2, 5), (2, 2, 2)])
def test_a_layer_that_is_being_stored_keeps_only_the_memory_of_its_files(monkeypatch, slots, share, most):
    grown, encode, sizes_bytes = memory._grown, stepping.encode, []

    def plan(*wanted):
        found = grown(*wanted)
        return found._replace(parts=found.parts._replace(layers_at_once=slots), borrowed_layers=0)

    def encoded(*given):
        files, blobs = encode(*given)
        sizes_bytes.append(sum(map(len, blobs.values())))
        return files, blobs

    monkeypatch.setattr(memory, "_grown", plan)
    monkeypatch.setattr(stepping, "encode", encoded)
    monkeypatch.setattr(reduce, "step_bytes", lambda _: sizes_bytes[-1] / share)

    async def main(world):
        [server] = await world.start(servers=1, layers=8, goal=1)
        puts = [server.link.trap("put", matches=lambda names: "weights" in str(names)) for _ in range(8)]
        await counted(server, world.update("a", range(8)))
        await asyncio.sleep(3)
        assert sum(put.sprung.is_set() for put in puts) == len(sizes_bytes) == most
        for put in puts:
            await put.sprung.wait()
            await put.release()
        assert (await world.published(1)).round.phones == 1

    simulate(main)
