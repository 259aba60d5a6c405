"""Downloads and uploads behind awkward proxies, and what they leave in the cache."""

import asyncio
import gzip
from itertools import count
from types import SimpleNamespace

import numpy as np
import pytest
from aiohttp import StreamReader, web
from msgspec.structs import replace

from layerfold.client import Client, Timeouts
from layerfold.client.comparing import compare
from layerfold.client.retry import Backoff, Step
from layerfold.errors import Unavailable
from layerfold.protocol.messages import Compare, Profile
from layerfold.protocol.reasons import Reason
from layerfold.protocol.scores import Score
from tests.client.front_end import front_end

SCORE = Score(1, 0, 0)


async def assert_downloads(fake, **options):
    async with Client(fake.url, "token", **options) as client:
        np.testing.assert_equal((await client.download(fake.ref)).tensors, fake.tensors)


async def test_a_bundle_that_is_dropped_before_its_headers_comes_in_parts(fake):
    async def drop_bundles(request, handler):
        if request.path.endswith("float32"):
            request.transport.abort()
        return await handler(request)

    fake.hook = drop_bundles
    await assert_downloads(fake, timeouts=Timeouts(transfer_patience_s=2))


@pytest.mark.parametrize("spoiled_passes", [1, 100])
async def test_a_second_pass_gets_further_too_but_passes_do_not_go_on_for_ever(
    fake, monkeypatch, spoiled_passes
):
    monkeypatch.setattr("layerfold.client.servers.time", SimpleNamespace(monotonic=count(0, 600).__next__))
    name, passes = fake.layers[0][0].float32.name, count()
    sound = fake.files[name]

    async def spoil(request, handler):
        if request.path.endswith(name) and "Range" not in request.headers:
            fake.files[name] = b"?" + sound[1:] if next(passes) < spoiled_passes else sound
        return await handler(request)

    fake.hook = spoil
    fake.faults |= {"bundle": ["absent"], "file": ["cut_unseen"] * 10_000}
    if spoiled_passes == 1:
        await assert_downloads(fake)
    else:
        with pytest.raises(Unavailable):
            await assert_downloads(fake)


async def test_a_cut_file_that_is_kept_gzipped_is_fetched_afresh(fake):
    name, cuts = fake.layers[0][0].float32.name, [True]
    packed = gzip.compress(fake.files[name])

    async def store(request, handler):
        if not request.path.endswith(name):
            return await handler(request)
        start = request.http_range.start or 0
        response = web.StreamResponse(status=206 if start else 200, headers={"Content-Encoding": "gzip"})
        response.content_length = len(packed) - start
        await response.prepare(request)
        await response.write(packed[: len(packed) // 2] if cuts else packed[start:])
        if cuts and cuts.pop():
            await asyncio.sleep(0.2)
            request.transport.close()
        return response

    fake.hook, fake.faults["bundle"] = store, ["absent"]
    await assert_downloads(fake, timeouts=Timeouts(transfer_patience_s=5))


async def test_the_cache_holds_one_version_after_a_rollback(fake, tmp_path):
    old, old_files = fake.ref, {refs.float32.name for refs, _ in fake.layers.values()}
    fake.publish(2)
    (tmp_path / "tmpofanapp").mkdir()
    async with Client(fake.url, "token", cache_dir=tmp_path) as client:
        await client.download(fake.ref)
        await client.download(old)
    assert {path.name for path in tmp_path.iterdir()} == {old.manifest, *old_files, "tmpofanapp"}


async def test_a_comparison_leaves_the_bases_files_in_the_cache(fake, tmp_path):
    invitation = fake.invitation()
    fake.publish(2, has_average=True)
    async with Client(fake.url, "token", cache_dir=tmp_path) as client:
        await client.download(invitation)
        held = set(tmp_path.glob("*-weights.*"))
        asking = replace(invitation, compare=Compare((fake.ref,), "average"))
        assert await compare(client, asking, lambda _: SCORE) == {2: SCORE}
    assert set(tmp_path.glob("*-weights.*")) == held


async def test_a_comparison_is_dropped_once_training_has_used_the_rounds_time(fake, monkeypatch):
    clock = SimpleNamespace(time=lambda: 1000.0)
    monkeypatch.setattr("layerfold.client.servers.RealClock.unix_s", lambda _: clock.time())
    async with Client(fake.url, "token") as client:
        invitation = replace(await client.check_in(Profile(2)), compare=Compare((fake.ref,), "float32"))
        assert await compare(client, invitation, lambda _: SCORE) == {1: SCORE}
        clock.time = lambda: 1000.0 + invitation.deadline_s
        assert await compare(client, invitation, lambda _: SCORE) == {1: None}


async def test_an_upload_goes_without_expect_if_a_proxy_refuses_it(fake):
    async def refuse_expect(request, forward):
        return web.Response(status=417) if "Expect" in request.headers else await forward()

    async with front_end(fake.url, refuse_expect) as url, Client(url, "token") as client:
        assert (await client.upload("ticket", b"an update")).digest in fake.receipts


async def test_an_invitations_files_come_from_under_the_servers_path(fake):
    async def under_a_path(request, forward):
        rest = request.path_qs.removeprefix("/fold")
        return await forward(rest) if rest != request.path_qs else web.Response(status=404)

    async with front_end(fake.url, under_a_path) as url, Client(url + "/fold", "token") as client:
        np.testing.assert_equal((await client.download(fake.invitation())).tensors, fake.tensors)


async def test_a_phone_that_queued_long_resends_a_cut_body_at_once(fake, monkeypatch):
    waits_s, after = [], Backoff.after

    def longest(backoff, setback, now_s, _):
        waits_s.append(after(backoff, setback, now_s, 1.0).wait_s - setback.retry_after_s)
        return Step(0, move=False)

    monkeypatch.setattr(Backoff, "after", longest)
    fake.faults |= {"headers": [Reason.OVERLOADED] * 8, "body": ["cut", "cut"]}
    async with Client(fake.url, "token") as client:
        await client.upload("ticket", bytes(500_000))
    assert waits_s[-3:] == pytest.approx([4, 0.1, 0.1])


async def test_an_upload_stays_with_its_server_while_each_cut_is_further_on(serve, in_order):
    first, second = await serve(), await serve()
    first.faults["body"] = ["cut"] * 9
    async with Client([first.url, second.url], "token") as client:
        await client.upload("ticket", bytes(1_000_000))
    assert (first.body_bytes, second.requests) == (1_000_000, [])


@pytest.mark.parametrize("offline_for", [1, 3])
async def test_a_phone_that_was_offline_after_a_cut_goes_back_to_its_start(serve, in_order, offline_for):
    first, second, look_ups = await serve(), await serve(), count()

    async def offline(request, handler):
        # aiohttp asks twice when a connection breaks.
        if request.method == "GET" and "/updates/" in request.path and next(look_ups) < 2 * offline_for:
            request.transport.abort()
        return await handler(request)

    first.hook = second.hook = offline
    first.faults["body"] = ["cut", "cut"]
    async with Client([first.url, second.url], "token") as client:
        await client.upload("ticket", bytes(500_000))
    assert (first.body_bytes, second.body_bytes) == (500_000, 0)


async def test_a_server_that_keeps_losing_an_uploads_start_is_left(serve, in_order):
    first, second = await serve(), await serve()

    async def forgets(request, handler):
        if request.method == "GET" and len(first.held) >= 200_000:
            first.held.clear()
        return await handler(request)

    first.hook, first.faults["body"] = forgets, ["cut"] * 100
    async with Client([first.url, second.url], "token") as client:
        await client.upload("ticket", bytes(250_000))
    assert first.faults["body"] and second.body_bytes == 250_000


async def test_a_download_that_is_cancelled_in_a_bundles_first_file_keeps_its_start(
    fake, tmp_path, monkeypatch
):
    name, reads, is_waiting = fake.layers[0][0].float32.name, count(), asyncio.Event()

    async def stalls(request, handler):
        if not request.path.endswith("float32"):
            return await handler(request)
        monkeypatch.setattr(StreamReader, "readany", read_and_tell)
        await (response := web.StreamResponse()).prepare(request)
        await response.write(fake.files[name][:1000])
        await fake.thawed.wait()
        return response

    def read_and_tell(stream, read=StreamReader.readany):
        if next(reads):
            is_waiting.set()
        return read(stream)

    fake.hook = stalls
    async with Client(fake.url, "token", cache_dir=tmp_path) as client:
        download = asyncio.create_task(client.download(fake.ref))
        await is_waiting.wait()
        download.cancel()
        await asyncio.wait([download])
    fake.hook = None
    fake.thawed.set()
    await assert_downloads(fake, cache_dir=tmp_path)
    assert ("GET", f"/v1/files/{name}", "bytes=1000-") in fake.requests
