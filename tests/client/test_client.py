import asyncio
import errno
import socket
import subprocess
import sys
from itertools import count
from pathlib import Path
from types import SimpleNamespace

import ml_dtypes
import numpy as np
import pytest
from msgspec.structs import replace
from xxhash import xxh3_128_hexdigest

from layerfold.client import Body, Client, Timeouts, open_session
from layerfold.client.body import Piece
from layerfold.errors import LayerfoldError, Unavailable
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.trust.authority import Authority
from tests.client.fake_aggregator import MANIFEST_KEY
from tests.support.python_tls import server_context

BODY = np.random.default_rng(0).bytes(3_000_000)
IMPATIENT = Timeouts(call_patience_s=0, transfer_patience_s=0)


def weight_requests(fake):
    return [(path, byte_range) for _, path, byte_range in fake.requests if "weights" in path]


def test_importing_the_client_does_not_import_torch():
    subprocess.run(
        [sys.executable, "-c", "import layerfold.client, sys; assert 'torch' not in sys.modules"], check=True
    )


@pytest.mark.parametrize("faults", [[], ["cut"], ["corrupt"], ["cut", None, "ignore_range"], ["cut"] * 3])
async def test_a_download_gives_the_published_tensors_whatever_goes_wrong(fake, faults):
    fake.faults |= {"bundle": ["absent"], "file": list(faults)}
    async with Client(fake.url, "token", manifest_key=MANIFEST_KEY) as client:
        model = await client.download(await client.latest())
    np.testing.assert_equal(model.tensors, fake.tensors)
    assert not fake.faults["file"]
    assert ("bytes=1000-" in dict(map(reversed, weight_requests(fake)))) == ("cut" in faults)


async def test_a_download_goes_on_for_as_long_as_it_gets_further(fake, monkeypatch):
    """Each answer is cut with no sign of it, and comes a whole patience after the last."""
    monkeypatch.setattr("layerfold.client.servers.time", SimpleNamespace(monotonic=count(0, 600).__next__))
    fake.faults |= {"bundle": ["absent"], "file": ["cut_unseen"] * 1000}
    async with Client(fake.url, "token") as client:
        np.testing.assert_equal((await client.download(fake.ref)).tensors, fake.tensors)
    sizes = [refs.float32.size_bytes for refs, _ in fake.layers.values()]
    assert len(weight_requests(fake)) == sum(-(-size // 20_000) for size in sizes) > 6


async def test_a_range_other_than_the_one_asked_for_lands_where_it_says(fake):
    fake.faults |= {"bundle": ["cut_late"], "file": ["slice"]}
    async with Client(fake.url, "token") as client:
        np.testing.assert_equal((await client.download(fake.ref)).tensors, fake.tensors)
    assert len(weight_requests(fake)) == 1


@pytest.mark.parametrize("fault", [None, "cut", "cut_late", "corrupt"])
async def test_a_cold_download_takes_a_bundle_and_then_only_what_that_lacked(fake, fault):
    fake.faults["bundle"] = [fault]
    async with Client(fake.url, "token") as client:
        np.testing.assert_equal((await client.download(fake.ref)).tensors, fake.tensors)
    first, last = (refs.float32 for refs, _ in fake.layers.values())
    expected = {
        None: {},
        "cut": {first.name: "bytes=1000-", last.name: None},
        "cut_late": {last.name: f"bytes={last.size_bytes - 1000}-"},
        "corrupt": {last.name: None},
    }[fault]
    assert sorted(weight_requests(fake)) == sorted((f"/v1/files/{n}", part) for n, part in expected.items())


async def test_a_bfloat16_download_is_widened(fake):
    async with Client(fake.url, "token") as client:
        model = await client.download(fake.ref, "bfloat16")
    for name, array in fake.tensors.items():
        assert model.tensors[name].dtype == np.float32
        np.testing.assert_equal(model.tensors[name], array.astype(ml_dtypes.bfloat16).astype(np.float32))


async def test_a_file_that_is_always_wrong_is_named(fake):
    fake.faults |= {"bundle": ["corrupt"], "file": ["corrupt"] * 100}
    async with Client(fake.url, "token") as client:
        with pytest.raises(Unavailable, match="do not match its hash"):
            await client.download(fake.ref)


async def test_a_manifest_needs_the_pinned_key_and_its_own_version(fake):
    async with Client(fake.url, "token", manifest_key="ab" * 32) as client:
        with pytest.raises(LayerfoldError, match="not signed by manifest_key"):
            await client.download(fake.ref)
    async with Client(fake.url, "token", manifest_key=MANIFEST_KEY) as client:
        with pytest.raises(LayerfoldError, match="came with the manifest of version 1"):
            await client.download(replace(fake.ref, version=5))
        with pytest.raises(LayerfoldError, match="not the name of a version's file"):
            await client.download(replace(fake.ref, manifest="../" + fake.ref.manifest))
    assert not weight_requests(fake)


async def test_the_cache_spares_unchanged_layers_and_drops_replaced_ones(fake, tmp_path):
    (tmp_path / "notes.txt").write_text("mine")
    async with Client(fake.url, "token", cache_dir=tmp_path) as client:
        await client.download(fake.ref)
        fake.publish(2)
        model = await client.download(fake.ref)
    np.testing.assert_equal(model.tensors, fake.tensors)
    assert weight_requests(fake) == [(f"/v1/files/{fake.layers[0][0].float32.name}", None)]
    current = {fake.ref.manifest, *(refs.float32.name for refs, _ in fake.layers.values())}
    assert {path.name for path in tmp_path.iterdir()} == current | {"notes.txt"}


async def test_room_for_one_version_is_enough_and_none_at_all_loses_nothing(fake, tmp_path, monkeypatch):
    layers = {refs.float32.name: refs.float32.size_bytes for refs, _ in fake.layers.values()}
    room_bytes, write = 1.2 * sum(layers.values()), Path.write_bytes

    def write_if_room(path, data, **options):
        if sum(each.stat().st_size for each in tmp_path.glob("v*")) + len(data) > room_bytes:
            raise OSError(errno.ENOSPC, "No space left on device")
        write(path, data, **options)

    async def download(cache_dir):
        async with Client(fake.url, "token", cache_dir=cache_dir) as client:
            np.testing.assert_equal((await client.download(fake.ref)).tensors, fake.tensors)

    monkeypatch.setattr(Path, "write_bytes", write_if_room)
    await download(tmp_path)
    fake.publish(2)
    await download(tmp_path)
    assert all((tmp_path / refs.float32.name).exists() for refs, _ in fake.layers.values())
    await download(tmp_path / fake.ref.manifest / "under-a-file")
    room_bytes = 0
    fake.publish(3)
    await download(tmp_path)


async def test_a_cached_start_is_resumed_and_a_damaged_file_is_fetched_again(fake, tmp_path):
    cut, damaged = (refs.float32.name for refs, _ in fake.layers.values())
    (tmp_path / cut).write_bytes(fake.files[cut][:500])
    (tmp_path / damaged).write_bytes(bytes(len(fake.files[damaged])))
    async with Client(fake.url, "token", cache_dir=tmp_path) as client:
        np.testing.assert_equal((await client.download(fake.ref)).tensors, fake.tensors)
    assert sorted(weight_requests(fake)) == sorted(
        [(f"/v1/files/{cut}", "bytes=500-"), (f"/v1/files/{damaged}", None)]
    )
    assert (tmp_path / damaged).read_bytes() == fake.files[damaged]


async def test_latest_and_release_never_go_backward(serve, in_order):
    behind, ahead = await serve(), await serve()
    ahead.publish(3)
    ahead.release_number = 2
    async with Client([behind.url, ahead.url], "token", seen_version=3) as client:
        assert (await client.latest()).version == 3
    async with Client([behind.url, ahead.url], "token", seen_release=2) as client:
        assert (await client.release()).number == 2
        assert client.seen_version == 3
    async with Client(behind.url, "token", seen_version=3, timeouts=IMPATIENT) as client:
        with pytest.raises(Unavailable, match="older than one already seen"):
            await client.latest()


async def test_a_release_comes_with_its_averaged_weights_and_any_other_version_without(fake):
    fake.publish(2, has_average=True)
    async with Client(fake.url, "token") as client:
        trained = (await client.download(await client.latest())).tensors
        shipped = (await client.download((await client.release()).target)).tensors
    for name, tensor in fake.tensors.items():
        assert (trained[name] == tensor).all()
        assert (shipped[name] == tensor / (2 if name in fake.layers[0][1] else 1)).all()


async def test_a_stale_phone_sends_no_body(fake):
    class Untouched(Body):
        def pieces(self, offset):
            pytest.fail("the body was read")

    fake.faults["headers"] = [Reason.STALE]
    async with Client(fake.url, "token") as client:
        with pytest.raises(Refusal) as refusal:
            await client.upload("ticket", Untouched([Piece(memoryview(BODY))]))
    assert refusal.value.reason is Reason.STALE


@pytest.mark.parametrize("fault", ["cut", "lose_receipt", "silence"])
async def test_no_byte_that_arrived_is_sent_again(serve, in_order, fault):
    fake, other = await serve(), await serve()
    fake.faults["body"] = [fault]
    async with Client([fake.url, other.url], "token", timeouts=Timeouts(receipt_s=1)) as client:
        await client.latest()  # On a reused connection aiohttp would like to repeat the PUT itself.
        receipt = await client.upload("ticket", BODY)
        assert await client.receipt("ticket", receipt.digest) == receipt
        assert await client.receipt("ticket", "0" * 64) is None
    assert receipt.digest == xxh3_128_hexdigest(BODY)
    asked = [("GET", f"/v1/updates/{receipt.digest}", None)] * (fault == "silence")
    assert (fake.body_bytes, other.requests) == (len(BODY), asked)


async def test_an_upload_that_was_begun_elsewhere_says_so(serve, in_order):
    full, dying, other = await serve(), await serve(), await serve()
    full.faults["headers"], dying.faults["body"] = [Reason.OVERLOADED], ["cut"]
    dying.faults["headers"] = [None, Reason.DRAINING]
    async with Client([full.url, dying.url, other.url], "token") as client:
        await client.upload("ticket", BODY)
    sent = [[method for method, *_ in one.requests if method != "GET"] for one in (full, dying, other)]
    assert sent == [["PUT"], ["PUT", "PATCH"], ["PATCH"]]
    assert other.held == BODY


async def test_a_body_in_parts_resumes_in_the_middle_of_one(fake):
    fake.faults["body"] = ["cut"]
    async with Client(fake.url, "token") as client:
        await client.upload("ticket", Body([Piece(memoryview(BODY[:10])), Piece(memoryview(BODY[10:]))]))
    assert (fake.held, fake.body_bytes) == (BODY, len(BODY))


async def test_an_upload_passes_dead_silent_and_draining_servers(serve, dead_url, in_order):
    draining, good = await serve(), await serve()
    draining.faults["headers"] = [Reason.DRAINING]
    with socket.create_server(("127.0.0.1", 0)) as silent:
        urls = [dead_url, f"http://127.0.0.1:{silent.getsockname()[1]}", draining.url, good.url]
        async with Client(urls, "token", timeouts=Timeouts(answer_s=1)) as client:
            await client.upload("ticket", BODY)
    assert (draining.body_bytes, good.body_bytes) == (0, len(BODY))


async def test_a_body_goes_though_a_proxy_drops_100_continue(fake):
    fake.faults["headers"] = ["no_continue"]
    async with Client(fake.url, "token", timeouts=IMPATIENT) as client:
        await client.upload("ticket", BODY)
    assert fake.body_bytes == len(BODY)


@pytest.mark.parametrize("body", [BODY[:1000], BODY * 10], ids=["all taken", "stuck"])
async def test_an_upload_leaves_a_frozen_server_by_the_first_limits(serve, in_order, body):
    frozen, good = await serve(), await serve()
    frozen.faults["body"] = ["freeze"]
    timeouts = Timeouts(first_s=0.5, answer_s=3600, idle_s=3600, receipt_s=3600)
    async with Client([frozen.url, good.url], "token", timeouts=timeouts) as client, asyncio.timeout(60):
        receipt = await client.upload("ticket", body)
    frozen.thawed.set()
    assert receipt == good.receipts[xxh3_128_hexdigest(body)]


async def test_giving_up_names_the_server(dead_url, fake):
    async with Client(dead_url, "token", timeouts=IMPATIENT) as client:
        with pytest.raises(Unavailable, match=dead_url):
            await client.upload("ticket", BODY)
    async with Client(fake.url + "/wrong", "token") as client:
        with pytest.raises(Unavailable, match="404 without a reason"):
            await client.latest()


async def test_tls_trusts_the_given_ca_and_no_other(serve, tmp_path):
    authority = Authority.open_or_create(tmp_path)
    fake = await serve(server_context(authority.issue("fake", ["127.0.0.1"], for_phones=True)))
    async with Client(fake.url, "token", ca=authority.ca) as client:
        assert (await client.upload("ticket", BODY)).digest == xxh3_128_hexdigest(BODY)
    async with Client(fake.url, "token") as client:
        with pytest.raises(Unavailable, match="CERTIFICATE_VERIFY_FAILED"):
            await client.latest()


async def test_phones_share_a_session_and_leave_it_open(fake):
    async def visit():
        async with Client(fake.url, "token", session=session) as client:
            return await client.latest()

    async with open_session() as session:
        assert await asyncio.gather(*(visit() for _ in range(20))) == [fake.ref] * 20
        assert not session.closed


@pytest.mark.parametrize(
    ("urls", "options", "cause"),
    [
        ([], {}, "http://"),
        ("localhost:7300", {}, "http://"),
        ("http://localhost", {"manifest_key": "x"}, "64 hex"),
    ],
)
def test_bad_arguments_are_named(urls, options, cause):
    with pytest.raises(LayerfoldError, match=cause):
        Client(urls, "token", **options)
