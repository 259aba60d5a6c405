"""Uploads and downloads on real sockets: cut, slow, silent and crowded, with and without TLS."""

import asyncio
import contextlib

import psutil
import pytest

from tests.aggregator.connection import begun, connect
from tests.aggregator.phones import until

pytestmark = pytest.mark.parametrize("phones", ["plain", "tls"], indirect=True)
LARGE = (0,)
SPOOLED = "layerfold_spooled_bytes_total"


async def offset_held(phones, upload, above=0):
    async def probe():
        held_bytes = int((await phones.look_up(upload)).headers.get("Upload-Offset", 0))
        return held_bytes > above and held_bytes

    return await until(probe)


async def finish(phones, upload, offset_bytes=0):
    async with begun(phones, upload, len(upload.body), offset_bytes) as connection:
        await phones.check_alone_in_its_round(upload, await connection.answer())


async def all_uploads_ended(phones):
    async def probe():
        return await phones.metric("layerfold_open_uploads") == 0

    await until(probe)


async def test_what_the_headers_settle_is_answered_before_the_body(phones):
    upload, late = await phones.cohort(LARGE, LARGE)
    other_bytes = phones.trained(upload.ticket, LARGE, seed=1)

    async def offer(offered, size_bytes=None):
        headers = {"Content-Length": size_bytes or len(offered.body), "Expect": "100-continue"}
        async with connect(phones) as connection:
            await connection.head("PUT", offered.path, offered.ticket, headers)
            return await connection.answer()

    most_bytes = 8 + 2**20 + 4 * (phones.layout.layers[0].size + phones.layout.layers[1].size)
    assert (await offer(late, most_bytes)).status == 100
    assert (await offer(late, most_bytes + 1)).reason == (await offer(late, 2**62)).reason == "too_large"
    await finish(phones, upload)
    assert (await offer(upload)).receipt.phone == "p0"
    assert [(await offer(each)).reason for each in (other_bytes, late)] == ["conflict", "stale"]


async def test_a_round_that_closes_during_an_upload_makes_it_stale(phones):
    slow, fast = await phones.cohort(LARGE, LARGE)
    async with begun(phones, slow, 1000) as connection:
        await finish(phones, fast)
        await connection.send(slow.body[1000:])
        assert (await connection.answer()).reason == "stale"


@pytest.mark.parametrize("cuts", [[1], [700_001], [5, 100_000, -1]])
async def test_a_cut_upload_resumes(phones, cuts):
    upload, held_bytes = await phones.prepare("p", LARGE), 0
    for cut in cuts:
        async with begun(phones, upload, cut, held_bytes):
            pass
        held_bytes = await offset_held(phones, upload, held_bytes)
        assert held_bytes == cut % len(upload.body)
    await finish(phones, upload, held_bytes)


@pytest.mark.parametrize("ending", ["close", "abort"])
async def test_an_upload_that_is_cut_before_the_server_wakes_resumes(phones, ending):
    upload, node = await phones.prepare("p", LARGE), phones.cluster.aggregators[0]

    def is_accepted():
        own = connection.writer.get_extra_info("sockname")
        return any(one.raddr == own for one in psutil.Process(node.pid).net_connections())

    async def pause_once_accepted():
        """A slow look can outlast `idle_s`, so only one at a paused server counts."""
        nonlocal connection
        if connection.writer.is_closing() or connection.reader.at_eof():
            connection = await stack.enter_async_context(connect(phones))
        if is_accepted():
            node.pause()
            if is_accepted():
                return True
            node.resume()

    async with contextlib.AsyncExitStack() as stack:
        connection = await stack.enter_async_context(connect(phones))
        try:
            await until(pause_once_accepted)
            await connection.head("PUT", upload.path, upload.ticket, {"Content-Length": len(upload.body)})
            await connection.send(upload.body[:20_000])
            getattr(connection.writer.transport, ending)()
            await asyncio.sleep(0.1)
        finally:
            node.resume()
    await phones.look_up(upload)
    await all_uploads_ended(phones)
    await finish(phones, upload, int((await phones.look_up(upload)).headers["Upload-Offset"]))
    assert "request_failed" not in node.log_path.read_text()


async def test_a_resume_must_fit_what_the_server_holds(phones):
    upload, other = await phones.cohort(LARGE, LARGE)
    async with begun(phones, upload, len(upload.body) - 100):
        pass
    held_bytes = await offset_held(phones, upload)

    async def patch(ticket, offset_bytes, rest):
        headers = {"Upload-Offset": str(offset_bytes)}
        return (await phones.ask("PATCH", upload.path, ticket, headers=headers, data=rest)).reason

    assert await patch(upload.ticket, held_bytes - 1, upload.body[-101:]) == "offset_mismatch"
    assert await patch(upload.ticket, held_bytes, upload.body[-99:]) == "offset_mismatch"
    assert await patch(other.ticket, held_bytes, upload.body[-100:]) == "offset_mismatch"
    assert await patch(upload.ticket, held_bytes, bytes(100)) == "digest_mismatch"
    assert (await phones.look_up(upload)).headers["Upload-Offset"] == "0"
    await finish(phones, upload)


async def test_a_wrong_offset_is_refused_before_the_body(phones):
    upload = await phones.prepare("p", LARGE)
    headers = {"Content-Length": len(upload.body) - 7, "Upload-Offset": 7, "Expect": "100-continue"}
    async with connect(phones) as connection:
        await connection.head("PATCH", upload.path, upload.ticket, headers)
        assert (await connection.answer()).reason == "offset_mismatch"


async def test_a_body_that_ends_early_is_told_so(phones):
    if phones.cluster.ssl_context:
        pytest.skip("TLS has no half-closed connections")
    upload = await phones.prepare("p", LARGE)
    async with begun(phones, upload, 1000) as connection:
        connection.writer.write_eof()
        assert (await connection.answer()).reason == "short_body"
    await finish(phones, upload, 1000)


async def test_a_phone_that_leaves_after_its_last_byte_is_counted(phones):
    upload = await phones.prepare("p", LARGE)
    async with begun(phones, upload, len(upload.body)):
        pass
    await phones.check_alone_in_its_round(upload, await phones.insist("GET", upload.path, upload.ticket))


async def test_bytes_after_the_body_are_no_part_of_it(phones):
    for layers in (LARGE, (1,)):
        upload = await phones.prepare("p", layers)
        async with connect(phones) as connection:
            await connection.head("PUT", upload.path, upload.ticket, {"Content-Length": len(upload.body)})
            await connection.send(upload.body + b"\r\n")
            await phones.check_alone_in_its_round(upload, await connection.answer())


async def test_a_body_that_is_all_there_before_the_server_wakes_is_read_whole(phones):
    upload, node = await phones.prepare("p", LARGE), phones.cluster.aggregators[0]
    async with connect(phones) as connection:
        node.pause()
        await connection.head("PUT", upload.path, upload.ticket, {"Content-Length": len(upload.body)})
        connection.writer.write(upload.body)
        await asyncio.sleep(0.2)
        node.resume()
        await phones.check_alone_in_its_round(upload, await connection.answer())


async def test_a_trickle_is_not_silence_and_goes_to_a_file(phones):
    upload, before = await phones.prepare("p", LARGE), await phones.metric(SPOOLED)
    async with begun(phones, upload) as connection:
        for position in range(40):  # for longer than the idle limit
            await connection.send(upload.body[position : position + 1])
            await asyncio.sleep(0.1)
        await connection.send(upload.body[40:])
        await phones.check_alone_in_its_round(upload, await connection.answer())
    assert await phones.metric(SPOOLED) - before == len(upload.body)


async def test_an_upload_that_takes_a_few_seconds_stays_in_memory(phones):
    upload, before = await phones.prepare("p", LARGE), await phones.metric(SPOOLED)
    async with begun(phones, upload, len(upload.body) // 2) as connection:
        await asyncio.sleep(1.5)
        await connection.send(upload.body[len(upload.body) // 2 :])
        await phones.check_alone_in_its_round(upload, await connection.answer())
    assert await phones.metric(SPOOLED) == before


async def test_silence_ends_every_kind_of_request(phones):
    upload = await phones.prepare("p", LARGE)
    async with contextlib.AsyncExitStack() as stack:
        body = await stack.enter_async_context(begun(phones, upload, 1000))
        check_in, mid_header, mute = [await stack.enter_async_context(connect(phones)) for _ in range(3)]
        await check_in.head("POST", "/v1/check-in", "token", {"Content-Length": 10})
        await mid_header.send(b"GET /v1/info HT")
        assert (await body.answer()).reason == (await check_in.answer()).reason == "idle_timeout"
        assert await mid_header.is_closed_by_the_server(30)
        assert await mute.is_closed_by_the_server(30)
    await finish(phones, upload, await offset_held(phones, upload))


async def test_too_many_open_uploads_are_told_to_try_again(phones):
    await all_uploads_ended(phones)
    *uploads, extra = await phones.cohort(*[(1,)] * 7)
    async with contextlib.AsyncExitStack() as stack:
        for upload in uploads:
            await stack.enter_async_context(begun(phones, upload))
        assert (await phones.put(extra)).reason == "overloaded"
    await all_uploads_ended(phones)
    await finish(phones, extra)


async def test_slow_uploads_beyond_the_scratch_budget_are_told_to_try_again(phones):
    await all_uploads_ended(phones)
    *slow, fast = await phones.cohort(*[LARGE] * 5)
    async with contextlib.AsyncExitStack() as stack:
        connections = [await stack.enter_async_context(begun(phones, upload, 10)) for upload in slow]
        answers = [asyncio.create_task(connection.answer()) for connection in connections]
        # One that fell silent would give its room to the next, so all trickle until one is answered.
        for position in range(10, 600):
            if (await asyncio.wait(answers, timeout=0.1, return_when=asyncio.FIRST_COMPLETED))[0]:
                break
            for connection, upload in zip(connections, slow, strict=True):
                await connection.send(upload.body[position : position + 1])
        reasons = [answer.reason for answer in await asyncio.gather(*answers)]
    assert sorted(reasons) == ["idle_timeout"] * 3 + ["overloaded"]
    await finish(phones, fast)


async def test_ranges_and_conditions_on_a_download(phones):
    name = (await phones.manifest(0)).layers[0].float32.name
    whole = await phones.file(name)

    async def get(method="GET", **headers):
        headers = {key.replace("_", "-"): value for key, value in headers.items()}
        return await phones.ask(method, f"/v1/files/{name}", headers=headers)

    head, size = await get("HEAD"), len(whole)
    assert (head.headers["Content-Length"], head.body) == (str(size), b"")
    assert "immutable" in head.headers["Cache-Control"]
    ranges = {"0-0": (0, 1), "5-600000": (5, 600_001), "9-": (9, size), "-7": (size - 7, size)}
    for text, (start, end) in (ranges | {f"3-{2 * size}": (3, size), f"-{2 * size}": (0, size)}).items():
        answer = await get(Range=f"bytes={text}")
        assert (answer.status, answer.body) == (206, whole[start:end])
        assert answer.headers["Content-Range"] == f"bytes {start}-{end - 1}/{size}"
    for spelling in ("bytes=9- \t", "Bytes=9-"):
        assert (await get(Range=spelling))[::2] == (206, whole[9:])
    assert (await get(Range=f"bytes={size}-")).reason == "bad_range"
    for unreadable in ("lines=1-2", "bytes=5-1", "bytes=0-1,4-5"):
        assert (await get(Range=unreadable))[::2] == (200, whole)

    tag = head.headers["ETag"]
    assert (await get(Range="bytes=9-", If_Range=tag)).status == 206
    assert (await get(Range="bytes=9-", If_Range='"other"'))[::2] == (200, whole)
    for tags in (tag, f"W/{tag}", f'"other", {tag}'):
        assert (await get(If_None_Match=tags))[::2] == (304, b"")
    assert (await get(If_None_Match='"other"')).status == 200


async def test_downloads_that_share_a_file_or_are_cut_do_not_disturb_each_other(phones):
    name = (await phones.manifest(0)).layers[0].float32.name

    async def leave_early():
        async with connect(phones) as connection:
            await connection.head("GET", f"/v1/files/{name}", "none", {})
            await connection.reader.readexactly(1000)
            connection.writer.transport.abort()

    results = await asyncio.gather(*(each for _ in range(8) for each in (phones.file(name), leave_early())))
    assert len(set(results[::2])) == 1


async def test_a_bundle_is_the_layer_files_of_one_of_the_two_newest_versions(phones):
    for phone in "abc":
        newest = (await phones.deliver(await phones.prepare(phone, (1,)))).receipt.round
        await phones.published(newest)  # or the next phone may be invited in the moment before the close
    await phones.prepare("d", (1,))  # so the server has seen the last of them published
    manifest, before = await phones.manifest(newest), await phones.manifest(newest - 1)
    for precision in ("float32", "bfloat16"):
        whole = b"".join([await phones.file(file.name) for file in before.layer_files(precision)])
        path = f"/v1/files/{manifest.previous}.{precision}"
        assert (await phones.ask("GET", path))[::2] == (200, whole)
        assert (await phones.ask("GET", path, headers={"Range": "bytes=9-"}))[::2] == (206, whole[9:])
    for name in (
        f"{before.previous}.float32",
        f"{manifest.previous}.int5",
        f"{manifest.learning.name}.float32",
    ):
        assert (await phones.ask("GET", f"/v1/files/{name}")).reason == "not_found"


async def test_requests_sent_ahead_of_a_download_are_answered_in_order(phones):
    name = (await phones.manifest(0)).layers[0].float32.name
    whole = await phones.file(name)
    async with connect(phones) as connection:
        for _ in range(12):
            await connection.head("GET", f"/v1/files/{name}", "none", {})
        await asyncio.sleep(0.2)
        for _ in range(12):
            assert (await connection.answer())[::2] == (200, whole)


async def test_private_and_unknown_files_are_not_served(phones):
    upload = await phones.prepare("p", (1,))
    manifest = await phones.manifest((await phones.deliver(upload)).receipt.round)
    private = [manifest.learning.name, manifest.round.receipts[0].name]
    for name in [*private, "v0-weights." + "0" * 64, "..%2fnode.json", "v0-weights"]:
        assert (await phones.ask("GET", f"/v1/files/{name}")).reason == "not_found"


async def test_a_look_up_after_a_silent_cut_gives_the_bytes_that_are_held(phones):
    upload = await phones.prepare("p", LARGE)
    async with begun(phones, upload, 700_001):
        assert await offset_held(phones, upload) == 700_001
        await finish(phones, upload, 700_001)


async def test_a_phone_has_one_upload_open(phones):
    upload = await phones.prepare("p", LARGE)
    async with begun(phones, upload) as first:
        second = asyncio.create_task(phones.put(phones.trained(upload.ticket, LARGE, seed=1)))
        sent_bytes = 0
        while not second.done():
            await first.send(upload.body[sent_bytes : (sent_bytes := sent_bytes + 1)])
            await asyncio.sleep(0.02)
        assert second.result().reason == "in_progress"
        await first.send(upload.body[sent_bytes:])
        await phones.check_alone_in_its_round(upload, await first.answer())


async def test_a_request_that_is_framed_wrongly_gets_no_final_word_on_a_sound_update(phones):
    [upload] = await phones.cohort(LARGE)

    async def offer(method, headers):
        async with connect(phones) as connection:
            await connection.head(method, upload.path, upload.ticket, headers)
            return await connection.answer()

    resumed = {"Upload-Offset": len(upload.body) - 1, "Content-Length": len(upload.body)}
    assert (await offer("PATCH", resumed)).reason == "offset_mismatch"
    receipt = (await phones.deliver(upload)).receipt
    assert (await offer("PUT", {"Transfer-Encoding": "chunked"})).receipt == receipt
    assert (await offer("PATCH", resumed | {"Upload-Offset": "half"})).receipt == receipt
    await phones.published(receipt.round)
