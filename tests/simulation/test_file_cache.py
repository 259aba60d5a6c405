"""Which files an aggregator sends when its memory for them is short."""

import asyncio
import gc
import weakref

import pytest

from layerfold.aggregator import memory
from layerfold.aggregator.http import file_cache
from layerfold.errors import Missing
from layerfold.protocol import records
from layerfold.protocol.reasons import Refusal
from layerfold.protocol.shipping import EVERYONE, Shipping
from tests.simulation.world import counted, simulate


@pytest.fixture(autouse=True)
def room_for_one_more_layer(monkeypatch):
    def room(tracker, usual=file_cache.room):
        return usual(tracker)._replace(others_bytes=tracker.state.book.base.layers[0].float32.size_bytes)

    monkeypatch.setattr(file_cache, "room", room)
    monkeypatch.setattr(memory, "OLDER_FILES_BYTES", 1)


async def six_versions(world):
    """A cache, and a file of each version's own."""
    [server] = await world.start(servers=1, goal=1)
    for number in range(1, 6):
        await counted(server, world.update("a"))
        await world.published(number)
    world.ledger.set(records.RELEASE, Shipping().release(world.history.refs[1], EVERYONE, 0.0))
    await server.core.tracker.fresh()
    files = [world.history.manifests[number].layers[0].float32 for number in range(6)]
    return file_cache.FileCache(server.core.tracker), files


def test_a_layer_of_the_release_is_sent_while_old_downloads_hold_all_the_room():
    async def main(world):
        cache, files = await six_versions(world)
        downloading = [await cache.get(file.name) for file in (files[0], files[2])]
        with pytest.raises(Refusal, match="no room"):
            await cache.get(files[3].name)
        assert await cache.get(files[1].name) and downloading
        assert cache.may_stay(files[1].name) and not cache.may_stay(files[2].name)

    simulate(main)


def test_current_files_alone_do_not_keep_an_older_version_out():
    async def main(world):
        cache, files = await six_versions(world)
        await cache.get(files[5].name)
        for older in files[2:4]:
            assert len((await cache.get(older.name))[0].data) == older.size_bytes

    simulate(main)


def test_only_so_many_older_files_are_kept_however_small_they_are(monkeypatch):
    monkeypatch.setattr(memory, "OLDER_FILES_BYTES", 1 << 20)
    monkeypatch.setattr(file_cache, "_MOST_OLDER", 2)

    async def main(world):
        cache, files = await six_versions(world)
        kept = [weakref.ref((await cache.get(files[number].name))[0]) for number in (5, 0, 2, 3)]
        gc.collect()
        assert [bool(file()) for file in kept] == [True, False, True, True]

    simulate(main)


def test_the_rounds_own_files_are_sent_while_a_release_holds_all_the_room():
    async def main(world):
        cache, files = await six_versions(world)
        latest, downloading = world.history.refs[5].manifest, await cache.get(files[1].name)
        with pytest.raises(Refusal, match="no room"):
            await cache.get(files[4].name)
        with pytest.raises(Refusal, match="no such file"):
            await cache.get(f"{latest}.bfloat16")
        assert await cache.get(latest) and await cache.get(f"{latest}.int6")
        del downloading
        assert await cache.get(files[4].name)

    simulate(main)


def test_slow_searches_for_missing_files_delay_no_current_file_and_leave_no_queue(monkeypatch):
    async def main(world):
        cache, files = await six_versions(world)
        missing, link = [f"v0-weights.{number:064x}" for number in range(2000)], world.servers[0].link

        async def get(name, usual=link.get, **options):
            if name not in missing:
                return await usual(name, **options)
            await asyncio.sleep(15)
            raise Missing(name)

        monkeypatch.setattr(link, "get", get)
        asking = asyncio.gather(*map(cache.get, missing), return_exceptions=True)
        await asyncio.sleep(0.5)
        async with asyncio.timeout(1):
            for name in files[1].name, f"{world.history.refs[5].manifest}.int6":
                assert await cache.get(name)
        async with asyncio.timeout(16):
            assert {error.reason.value for error in await asking} == {"not_found", "overloaded"}

    simulate(main)


def test_a_released_file_that_is_larger_than_all_the_room_is_sent_alone(monkeypatch):
    monkeypatch.setattr(
        file_cache, "room", lambda tracker, usual=file_cache.room: usual(tracker)._replace(others_bytes=1)
    )

    async def main(world):
        cache, files = await six_versions(world)
        monkeypatch.setattr(memory, "OLDER_FILES_BYTES", files[1].size_bytes)
        downloading = await cache.get(files[1].name)
        with pytest.raises(Refusal, match="no room"):
            await cache.get(files[4].name)
        assert cache.may_stay(files[1].name) and downloading

    simulate(main)


def test_one_callers_missing_files_do_not_shut_out_anothers_older_version(monkeypatch):
    async def main(world):
        cache, files = await six_versions(world)
        link = world.servers[0].link

        async def get(name, usual=link.get, **options):
            await asyncio.sleep(0.1)
            return await usual(name, **options)

        monkeypatch.setattr(link, "get", get)
        flood = [cache.get(f"v0-weights.{number:064x}", "stranger") for number in range(2000)]
        *_, older = await asyncio.gather(*flood, cache.get(files[2].name, "maker"), return_exceptions=True)
        assert not isinstance(older, Exception) and len(older[0].data) == files[2].size_bytes

    simulate(main)
