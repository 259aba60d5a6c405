"""The quick path for check-ins answers as aiohttp does, and leaves it whatever is unusual."""

import asyncio
import base64
import json
import socket
from unittest import mock

import msgspec
import pytest

from layerfold.aggregator.admission.load import Load
from layerfold.aggregator.http import quick_routes
from layerfold.aggregator.http.door import Door
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.protocol.messages import CheckIn, ComeBack
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.support.wire import connection as wire
from layerfold.support.wire.hearing import Hearing
from tests.aggregator.connection import Connection, connect
from tests.kit.ports import free_address
from tests.simulation.world import PROFILE

BODY = msgspec.json.encode(CheckIn(PROFILE))


def check_in(token, body=BODY, more="", version="1.1"):
    head = f"POST /v1/check-in HTTP/{version}\r\nHost: a\r\nAuthorization: Bearer {token}\r\n{more}"
    return f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body


def get(target, token):
    return f"GET {target} HTTP/1.1\r\nhost: a\r\nauthorization: Bearer {token}\r\n\r\n".encode()


def is_quick(answer):
    return "Server" not in answer.headers


async def answer_to(phones, *pieces, pause_s=0.05):
    async with connect(phones) as connection:
        for piece in pieces:
            await connection.send(piece)
            await asyncio.sleep(pause_s * (len(pieces) > 1))
        return await connection.answer()


@pytest.mark.parametrize("phones", ["plain", "tls"], indirect=True)
async def test_both_paths_give_the_same_answers(phones):
    token = phones.token("same")
    requests = [
        check_in(token),
        check_in("forged"),
        check_in(token, b"{"),
        check_in(token, BODY.replace(b'version":0', b'version":99')),
    ]
    requests += [get(target, token) for target in ("/v1/versions/latest", "/v1/versions/latest?seen=99")]
    requests += [get("/v1/release", token), get("/v1/versions/latest?seen=" + "9" * 30, token)]
    requests += [
        get(target, token) for target in ("/v1/info", "/v1/versions/0", "/v1/versions/x", "/v1/versions/9")
    ]
    async with connect(phones) as quick, connect(phones) as full:
        await full.send(get("/healthz", ""))
        await full.answer()
        for request in requests:
            await asyncio.gather(quick.send(request), full.send(request))
            one, other = await quick.answer(), await full.answer()
            assert is_quick(one) and not is_quick(other)
            assert (one.status, json.loads(one.body).keys()) == (other.status, json.loads(other.body).keys())
            for name in other.headers.keys() - {"Server", "Date", "Content-Length"}:
                assert one.headers[name] == other.headers[name]


async def test_a_request_may_come_in_any_pieces(phones):
    request = check_in(phones.token("pieces"))
    head, tail = request[: -len(BODY)], BODY
    for pieces in (
        [head, tail],
        [request[:3], request[3:]],
        [request[i : i + 60] for i in range(0, 900, 60)],
    ):
        assert (await answer_to(phones, *pieces)).status == 200
    late = await answer_to(phones, head, tail, pause_s=1.5)
    assert late.status == 200 and not is_quick(late)


@pytest.mark.parametrize(
    ("changes", "status"),
    [
        ({"body": BODY + b" " * 9000}, 200),
        ({"more": "Authorization: Bearer another\r\n"}, 200),
        ({"more": "Content-Length: 1\r\n"}, 400),
        ({"more": "Transfer-Encoding: chunked\r\n"}, 400),
        ({"more": "".join(f"H{i}: x\r\n" for i in range(70))}, 400),
        ({"more": "Connection: upgrade\r\nUpgrade: h2c\r\n"}, 200),
        ({"more": "Expect: 100-continue\r\n"}, 100),
        ({"version": "1.0"}, 200),
    ],
)
async def test_anything_unusual_is_left_to_aiohttp(phones, changes, status):
    answer = await answer_to(phones, check_in(phones.token("unusual"), **changes))
    assert answer.status == status and (status == 100 or not is_quick(answer))


async def test_requests_sent_ahead_are_answered_in_order(phones):
    token = phones.token("ahead")
    for together in (True, False):
        async with connect(phones) as connection:
            requests = [check_in(token), get("/v1/release", token), check_in("forged"), get("/healthz", "")]
            for piece in [b"".join(requests)] if together else requests:
                await connection.send(piece)
                await asyncio.sleep(0.002)
            assert [(await connection.answer()).status for _ in requests] == [200, 404, 401, 200]


@pytest.mark.parametrize("more", ["", "Connection: close\r\n"])
async def test_the_connection_is_closed_when_idle_or_asked(phones, more):
    async with connect(phones) as connection:
        await connection.send(check_in(phones.token("idle"), more=more))
        answer = await connection.answer()
        assert is_quick(answer) and answer.headers.get("Connection") == ("close" if more else None)
        assert await connection.is_closed_by_the_server()


@pytest.mark.parametrize(
    ("answer", "open_files", "idles"), [({}, 1 << 20, 5), ({}, 16, 1), (ComeBack("paused", 1, 2), 1 << 20, 1)]
)
async def test_a_connection_waits_longer_in_a_turn_while_descriptors_are_plenty(answer, open_files, idles):
    settings = AggregatorSettings(storage=["unused"])
    routes = quick_routes.QuickRoutes(mock.Mock(settings=settings), phones := mock.Mock(), None, open_files)
    phones.route.return_value.got = mock.AsyncMock(return_value=answer)
    door = mock.Mock(idle_s=30)
    routes.welcome(wire.Connection(mock.Mock(fd=100), check_in("token"), door))
    await routes.close()
    assert int(door.greetings.native.answer.call_args.args[2]) == 30 * idles


async def test_in_batches_a_peer_waits_for_the_next_one_and_a_crowd_ends_them():
    hearing, heard, pairs = Hearing(), asyncio.Queue(), [socket.socketpair() for _ in range(200)]
    for _, own in pairs:
        hearing.add(own.fileno(), lambda own=own: heard.put_nowait(own.recv(1)))
    hearing.batch(3600)
    pairs[0][0].send(b"a")
    await asyncio.sleep(0.05)
    assert heard.empty()
    hearing.batch(0)
    assert await heard.get() == b"a"

    hearing.batch(0.01)
    hearing.batch(3600)  # after the first
    for peer, _ in pairs:
        peer.send(b"b")
    assert [await heard.get() for _ in pairs] == [b"b"] * 200
    hearing.close()
    for pair in pairs:
        pair[0].close(), pair[1].close()


async def both_answers(phones, request):
    answers = []
    for first in (get("/v1/release", ""), get("/healthz", "")):
        async with connect(phones) as connection:
            await connection.send(first)
            await connection.answer()
            await connection.send(request)
            answers.append(await connection.answer())
            # After an unread body the server lingers, which test_lingering.py waits for.
            if answers[-1].headers.get("Connection") == "close" and len(request) < 2000:
                assert await connection.is_closed_by_the_server()
    quick, full = answers
    assert is_quick(quick) and not is_quick(full)
    assert (quick.status, quick.body) == (full.status, full.body)
    for name in {*quick.headers, *full.headers} - {"Server", "Date"}:
        assert quick.headers[name] == full.headers[name]
    return quick


def put(upload, method="PUT", more="", ticket=None):
    head = (
        f"{method} {upload.path} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {ticket or upload.ticket}\r\n"
    )
    return f"{head}{more}Content-Length: {len(upload.body)}\r\n\r\n".encode() + upload.body


@pytest.mark.parametrize("phones", ["plain", "tls"], indirect=True)
async def test_both_paths_give_the_same_answers_to_transfers(phones):
    large, small = await phones.cohort((0,), (1,))
    assert (await both_answers(phones, get(large.path, large.ticket))).headers["Upload-Offset"] == "0"
    assert (await both_answers(phones, put(large, ticket="forged"))).reason == "bad_ticket"
    resumed = put(small, "PATCH", "Upload-Offset: 5\r\n")
    assert (await both_answers(phones, resumed)).reason == "offset_mismatch"
    receipt = (await both_answers(phones, put(large))).receipt
    assert (await both_answers(phones, get(large.path, large.ticket))).receipt == receipt
    manifest = await phones.manifest(receipt.round)
    assert (await both_answers(phones, put(small))).reason == "stale"
    for file in manifest.layer_files("float32")[:2]:
        assert len((await both_answers(phones, get(f"/v1/files/{file.name}", ""))).body) == file.size_bytes
    whole = get(f"/v1/files/{file.name}", "").removesuffix(b"\r\n")
    for header, status in (
        ("Range: bytes=5-9", 206),
        ("Range: bytes=-3", 206),
        ("Range: bytes=99999999-", 416),
    ):
        assert (await both_answers(phones, whole + f"{header}\r\n\r\n".encode())).status == status
    assert (await both_answers(phones, get("/v1/files/nothing", ""))).reason == "not_found"


async def test_an_upload_that_aiohttp_has_parsed_is_counted_alike(phones):
    upload = await phones.prepare("twice-named")
    answer = await answer_to(phones, put(upload, more="Via: a\r\nVia: b\r\n"))
    assert not is_quick(answer)
    await phones.check_alone_in_its_round(upload, answer)


async def test_a_token_that_holds_half_a_character_is_a_bad_token_on_both_paths(phones):
    header = base64.urlsafe_b64encode(rb'{"alg":"EdDSA","kid":"k","crit":["\ud800"]}').decode().rstrip("=")
    for target in ("/v1/versions/latest", "/v1/admin/status"):
        assert (await answer_to(phones, get(target, f"{header}.e30.AA"))).reason == "bad_token"


@pytest.mark.parametrize("fails_in", ["route", "answer", "cancelled"])
async def test_an_error_in_a_refusal_ends_its_connection(monkeypatch, caplog, fails_in):
    settings = AggregatorSettings(storage=["unused"])
    door = Door(settings, Load(settings), 1000)
    routes = quick_routes.QuickRoutes(mock.Mock(settings=settings), phones := mock.Mock(), None, 1000)
    failing = mock.AsyncMock(
        side_effect=asyncio.CancelledError if fails_in == "cancelled" else Refusal(Reason.BAD_TOKEN, "no")
    )
    phones.route = mock.Mock(
        return_value=mock.Mock(got=failing), side_effect=(fails_in == "route" and failing.side_effect) or None
    )
    monkeypatch.setattr(quick_routes, "note_refusal", mock.Mock(side_effect=ValueError))
    address = free_address()
    door.listen(*address, routes.welcome)
    try:
        reader, writer = await asyncio.open_connection(*address)
        writer.write(get("/v1/release", "token"))
        assert await Connection(reader, writer).is_closed_by_the_server(20)
        writer.close()
    finally:
        door.stop_listening()
        door.close()
    assert ("connection_failed" in caplog.messages) == (fails_in != "cancelled")
