"""Whole turns over links that fail, by libcurl and through the Java binding."""

import asyncio
import json
import re
import ssl
import time
from collections import defaultdict
from contextlib import closing, suppress
from urllib.parse import urlsplit

import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as Server

from layerfold.client import Client
from layerfold.protocol import tokens
from layerfold.protocol.messages import Profile, Receipt
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.trust.authority import Authority
from tests.client.front_end import front_end
from tests.kit.apps import by_both_hosts, endorse
from tests.kit.links import Mischief, bad_link, counted, request_in, watched_link
from tests.kit.native import needs_library
from tests.trust.callers import run, sign_again

pytestmark = [needs_library, by_both_hosts]


async def test_it_needs_only_the_root_key_for_tls(phone_in):
    cluster, phone = await phone_in(tls=True)
    refused = await phone.turn(root_key="1" * 64)
    assert refused.status == "unsound" and "not signed by root_key" in refused.message
    never_started = cluster.add_aggregator().url
    await phone.check_round(done := await phone.turn(urls=[never_started, cluster.urls[0]]))
    assert done.next_turn_s >= 0


async def test_its_update_goes_on_a_connection_that_it_already_has(phone_in):
    (cluster, phone), by_connection = await phone_in(), defaultdict(list)

    async def note(data, writer):
        by_connection[writer].extend(filter(None, [request_in(data)]))

    async with watched_link(cluster.urls[0], note) as url:
        await phone.check_round(await phone.turn(urls=[url]))
    (requests,) = [some for some in by_connection.values() if "PUT updates" in some]
    assert requests[0] != "PUT updates"


async def test_it_is_counted_once_over_a_bad_link(phone_in):
    (cluster, phone), events = await phone_in(), []
    async with bad_link(cluster.urls[0], events) as url:
        await phone.check_round(await phone.turn(urls=[url]))
    assert events == ["spoilt", "cut", "resumed", "lost receipt"]


async def test_it_resumes_where_it_was_cut_and_then_leaves_a_silent_server_with_offset_0(phone_in):
    cluster, phone = await phone_in(aggregators=2)
    sends, later, sent_bytes, cuts, is_over = [], [], 0, 0, asyncio.Event()

    async def cut_twice_and_freeze(data, writer):
        nonlocal sent_bytes, cuts
        if cuts == 2:  # A phone that is still waiting after 25 s is refused for good.
            with suppress(TimeoutError):
                await asyncio.wait_for(is_over.wait(), 25)
            writer.write(b"HTTP/1.1 400 Bad Request\r\nContent-Length: 0\r\n\r\n")
            return "cut"
        if data.startswith((b"PUT /v1/", b"PATCH /v1/")):
            sends.append(request_in(data))
            sent_bytes = 0
        if (sent_bytes := sent_bytes + len(data)) > 200_000:
            sent_bytes, cuts = 0, cuts + 1
            return "cut"
        return None

    async def note(data, _):
        later.extend(filter(None, [request_in(data)]))

    async with (
        watched_link(cluster.urls[0], cut_twice_and_freeze) as first,
        watched_link(cluster.urls[1], note) as second,
    ):
        done = await phone.turn(urls=[first, second])
        is_over.set()
    await phone.check_round(done)
    assert re.fullmatch(r"PUT updates,PATCH updates [1-9]\d*", ",".join(sends))
    assert later[-2:] == ["GET updates", "PATCH updates 0"]


async def test_it_stays_with_its_server_while_each_cut_is_further_on(phone_in):
    cluster, phone = await phone_in()
    sends, sent_bytes, elsewhere = [], 0, []

    async def send_nothing_from_offset_0(head):
        reader, writer = await asyncio.open_connection("127.0.0.1", urlsplit(cluster.urls[0]).port)
        with closing(writer):
            head = re.sub(rb"Upload-Offset: \d+", b"Upload-Offset: 0", head)
            writer.write(head + b"\r\nExpect: 100-continue\r\n\r\n")
            await reader.readuntil(b"100 Continue")
            writer.write_eof()
            await reader.read()

    async def cut_often(data, writer):
        nonlocal sent_bytes
        if data.startswith((b"PUT /v1/", b"PATCH /v1/")):
            sends.append(request_in(data))
            sent_bytes = 0
            if len(sends) == 5:  # The server loses the start, and the second pass must count as well.
                await send_nothing_from_offset_0(data.partition(b"\r\n\r\n")[0])
                writer.write(b"HTTP/1.1 100 Continue\r\n\r\n")
                await writer._reader.read(1)
                return "cut"
        # Many more cuts would meet the limit of ten uploads in 10 s.
        if (sent_bytes := sent_bytes + len(data)) > 100_000 and len(sends) <= 8:
            sent_bytes = 0
            return "cut"
        return None

    async def note(data, _):
        elsewhere.append(request_in(data))

    async with (
        watched_link(cluster.urls[0], cut_often) as first,
        watched_link(cluster.urls[0], note) as second,
    ):
        done = await phone.turn(urls=[first, second])
    await phone.check_round(done)
    assert sends[5] == "PATCH updates 0" and len(sends) == 9 and not elsewhere, done


async def test_it_takes_no_false_answer_for_its_update(phone_in):
    """It gets a forged receipt, and once it is counted a bare 404 and the refusal of a spoiled request."""
    cluster, phone = await phone_in()
    lies = ["forged", "bare", "spoiled"]

    async def lie(request, forward):
        if request.method == "PUT" and lies[:1] == ["forged"]:
            lies.pop(0)
            await request.read()
            receipt = Receipt(
                1, "maker-0", "phone", request.path.rpartition("/")[2], 12, Profile(2), (), "0" * 128
            )
            return web.json_response(msgspec.to_builtins(receipt))
        answer = await forward()
        if lies and answer.status == 200 and request.path.startswith("/v1/updates/"):
            return (
                web.Response(status=404) if lies.pop(0) == "bare" else await forward(Authorization="Bearer x")
            )
        return answer

    async with front_end(cluster.urls[0], lie) as url:
        done = await phone.turn(urls=[url, url])  # With one address, two lies in a row end it.
    assert not lies
    await phone.check_round(done)


@pytest.mark.parametrize("failed_look_ups", [0, 1, 2])
async def test_it_resumes_at_its_server_after_a_moment_offline(phone_in, failed_look_ups):
    (cluster, phone), sent_bytes, cuts, elsewhere = await phone_in(aggregators=2), 0, 0, []

    async def go_offline(data, _):
        nonlocal sent_bytes, cuts
        if (sent_bytes := sent_bytes + len(data)) > 200_000 and cuts <= failed_look_ups:
            cuts += 1
            return "cut"
        return None

    async def note(data, _):
        elsewhere.extend(filter(None, [request_in(data)]))

    async with (
        watched_link(cluster.urls[0], go_offline) as first,
        watched_link(cluster.urls[1], note) as second,
    ):
        await phone.check_round(await phone.turn(urls=[first, second]))
    assert cuts > failed_look_ups and set(elsewhere) <= {"GET updates"}


async def test_it_is_counted_though_the_keys_are_replaced_twice_in_its_round(phone_in):
    """First after its invitation and kit were signed, and then under its upload."""
    (cluster, phone), moments = await phone_in(), ["GET info", "PUT updates"]

    async def replace_keys(data, _):
        if moments[:1] == [request_in(data)]:
            moments.pop(0)
            await endorse(cluster, new_keys=True)

    async with watched_link(cluster.urls[0], replace_keys) as url:
        await phone.check_round(await phone.turn(urls=[url]))
    assert not moments


async def test_it_follows_a_new_authority(phone_in):
    cluster, phone = await phone_in(tls=True)
    assert (await phone.release()).reason == "not_found"
    sign_again(cluster, Authority.replace(cluster.directory / "tls"))
    for node in cluster.storage + cluster.aggregators:
        await node.kill()
        await node.start()
    await endorse(cluster, new_keys=True)
    assert (done := await phone.turn()).status == "ok" and done.receipt["round"] == 1, done


async def test_it_downloads_from_a_public_cdn_that_stalls_and_then_redirects(phone_in, host, tmp_path):
    """Only Java can be told what the system trusts, so libcurl gets plain HTTP."""
    public, store, ranges = Authority.open_or_create(tmp_path / "public"), tmp_path / "system.p12", []
    identity, context = public.issue("cdn", [], for_phones=True), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(identity.cert, identity.key)
    if host == "java":
        await run(
            "keytool",
            "-importcert",
            "-noprompt",
            "-file",
            public.ca,
            "-keystore",
            store,
            "-storepass",
            "secret",
        )

    async def edge(request):
        name = request.match_info["name"]
        if "manifest" in name and "float32" not in name:  # The phone leaves this page for the aggregator.
            await (page := web.StreamResponse()).prepare(request)
            while True:
                await page.write(b"wait ")
                await asyncio.sleep(0.2)
        ranges.append(request.headers.get("Range"))
        if len(ranges) > 1:
            raise web.HTTPTemporaryRedirect(f"{cluster.urls[0]}/v1/files/{name}")
        data = await cluster.operator.file(name)
        stalled = web.StreamResponse(headers={"Content-Length": str(len(data))})
        await stalled.prepare(request)
        await stalled.write(data[:100])
        return stalled

    app = web.Application()
    app.router.add_get("/{name}", edge)
    await (cdn := Server(app)).start_server(ssl=context if host == "java" else None)
    try:
        options = {"files_url": str(cdn.make_url("/")), "commit_interval_s": 0.05}
        cluster, phone = await phone_in(tls=True, aggregator_settings=options)
        phone.java_flags = [
            f"-Djavax.net.ssl.trustStore={store}",
            "-Djavax.net.ssl.trustStorePassword=secret",
        ]
        await phone.check_round(await phone.turn())
    finally:
        await cdn.close()
    assert ranges[:2] == [None, None] and "bytes=100-" in ranges


async def test_it_waits_out_a_busy_keyring_a_drain_and_a_balancer(phone_in):
    (cluster, phone), asked, drained_at_s = await phone_in(), [], []

    async def hinder(request, forward):
        asked.append(kind := (request.method, request.path.split("/")[2]))
        if kind in (("GET", "info"), ("PUT", "updates")) and asked.count(kind) == 1:
            return web.Response(status=503)
        if request.path == "/v1/check-in" and len(drained_at_s) < 3:
            drained_at_s.append(time.monotonic())
            return web.json_response(
                msgspec.to_builtins(Refusal(Reason.DRAINING, "on cue", 0.3).problem), status=503
            )
        answer = await forward()
        if "Upload-Offset" in answer.headers:  # As if another server held the start.
            answer.headers["Upload-Offset"] = "100"
        return answer

    async with front_end(cluster.urls[0], hinder) as url:
        await phone.check_round(await phone.turn(urls=[url]))
    assert drained_at_s[2] - drained_at_s[0] >= 0.6 and asked.count(("PATCH", "updates")) >= 2


async def test_it_does_not_check_in_again_once_its_manifest_has_used_its_patience(phone_in):
    (cluster, phone), asked = await phone_in(), []

    async def without_files(request, forward):
        asked.append(request.path.split("/")[2])
        return web.Response(status=503) if asked[-1] == "files" else await forward()

    async with front_end(cluster.urls[0], without_files) as url:
        done = await phone.turn(urls=[url], patience_s=20)
    assert done.status == "unavailable" and "the invitation's manifest" in done.message
    assert set(asked[asked.index("files") :]) == {"files"}


async def test_its_body_goes_though_a_proxy_drops_100_continue(phone_in):
    cluster, phone = await phone_in()

    async def drop_it(_, writer):
        writer.write = lambda data: writer.transport.write(
            data.removeprefix(b"HTTP/1.1 100 Continue\r\n\r\n")
        )

    async with watched_link(cluster.urls[0], drop_it) as url:
        await phone.check_round(await phone.turn(urls=[url]))


async def test_what_it_reports_is_what_was_counted(phone_in, tmp_path):
    (cluster, phone), statuses = await phone_in({"goal": 2}, aggregators=2), []
    mischief = Mischief(cluster.urls[1])
    async with front_end(cluster.urls[0], mischief) as one, front_end(cluster.urls[1], mischief) as other:
        for number in range(1, 7):
            done = await phone.turn(urls=[one, other], folder=str(tmp_path / str(number)))
            listed = await counted(cluster)
            if done.status == "ok":
                assert done.receipt["digest"] == listed[number, "phone"].digest
            elif done.status == "refused":
                assert (number, "phone") not in listed, done
            statuses.append(done.status)
    assert "ok" in statuses


async def test_both_clients_leave_a_slow_sealed_place(phone_in):
    """Each file but the manifest would take it a second for every 16 KiB."""
    (cluster, phone), plain = await phone_in(sealed_files=True), []
    await cluster.operator.release(0)

    async def slow(request, forward):
        whole = await forward()
        plain.extend([request.path] * ("/files/" in request.path))
        if request.path == "/v1/release":
            whole.body = json.dumps(json.loads(whole.body) | {"sealed_url": f"{url}/v1/sealed/"}).encode()
        if "/sealed/" not in request.path or len(whole.body) < 100_000:
            return whole
        await (answer := web.StreamResponse()).prepare(request)
        for start in range(0, len(whole.body), 16 << 10):
            await answer.write(whole.body[start : start + (16 << 10)])
            await asyncio.sleep(1)
        return answer

    token = tokens.sign(cluster.maker_keys["maker-0"], "phone", maker="maker-0", subject="python")
    async with front_end(cluster.urls[0], slow) as url, Client(url, token) as client:
        target = (await client.release()).target
        done, _ = await asyncio.gather(phone.release(urls=[url]), client.download(target))
    assert done.status == "ok" and len(plain) > len(set(plain))


@pytest.mark.parametrize("servers_have_files", [True, False])
async def test_both_clients_leave_a_slow_cdn_unless_the_servers_do_no_better(phone_in, servers_have_files):
    """The CDN takes a second for every 16 KiB, until that phone has asked the servers."""
    (cluster, phone), asked = await phone_in(), defaultdict(list)
    await cluster.operator.release(0)

    async def slow(request, forward):
        whole, ranges = await forward(), asked[request.host]
        if request.path == "/v1/release":
            cdn = {"files_url": f"http://{request.host}/v1/files/", "files_suffix": ".bin"}
            whole.body = json.dumps(json.loads(whole.body) | cdn).encode()
        elif "/files/" in request.path and not request.path.endswith(".bin"):
            ranges.append(request.headers.get("Range"))
            return whole if servers_have_files else web.Response(status=404)
        if ranges or len(whole.body) < 100_000:
            return whole
        await (answer := web.StreamResponse(status=whole.status, headers=whole.headers)).prepare(request)
        for start in range(0, len(whole.body), 16 << 10):
            await answer.write(whole.body[start : start + (16 << 10)])
            await asyncio.sleep(not ranges)
        return answer

    token = tokens.sign(cluster.maker_keys["maker-0"], "phone", maker="maker-0", subject="python")
    async with (
        front_end(cluster.urls[0], slow) as url,
        front_end(cluster.urls[0], slow) as other,
        Client(other, token) as client,
    ):
        target = (await client.release()).target
        done, _ = await asyncio.gather(phone.release(urls=[url]), client.download(target))
    assert done.status == "ok" and [any(ranges) for ranges in asked.values()] == [True, True]
