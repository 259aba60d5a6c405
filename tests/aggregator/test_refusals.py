"""Bad input gets the reason that the protocol gives it, and changes nothing."""

import json
from dataclasses import replace

import numpy as np
import pytest
import safetensors.numpy
import xxhash
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from layerfold.protocol import tickets, tokens
from layerfold.protocol.messages import Profile
from layerfold.protocol.reasons import Reason
from tests.aggregator.connection import connect
from tests.aggregator.phones import DOCUMENTED, Phones, Upload

MIB = 1 << 20


def layer(index, value=0.5, dtype=np.float32):
    return {f"l{index}.weight": np.full((8, 8), value, dtype), f"l{index}.bias": np.full(8, value, dtype)}


def saved(tensors, examples="3", **metadata):
    return safetensors.numpy.save(tensors, ({"examples": examples} if examples else {}) | metadata)


def with_header(text):
    return len(text).to_bytes(8, "little") + text.encode()


EMPTY = {"dtype": "F32", "shape": [0], "data_offsets": [0, 0]}
BAD_BODIES = {
    "bad_format": [
        b"",
        b"PK\x03\x04 a zip file, as torch.save writes",
        saved(layer(1))[:-1],
        saved(layer(1)) + b"\0",
        saved(layer(1, dtype=np.float16)),
        saved(layer(1, 1, np.int8)),
        saved(layer(1, 1, np.int8), **{"scale.1": "-1"}),
        with_header("[" * 100_000),
    ],
    "bad_layout": [
        saved({}),
        saved(layer(1) | layer(9)),
        saved({"l1.weight": layer(1)["l1.weight"]}),
        saved(layer(1) | {"l1.weight": np.zeros(64, np.float32)}),
    ],
    "too_many_layers": [saved(layer(1) | layer(2) | layer(3))],
    "bad_examples": [saved(layer(1), count) for count in (None, "0", "-1", "1.5", "1000000001", "٣")],
    "not_finite": [
        saved(layer(1) | layer(2, np.nan)),
        saved(layer(1, -np.inf)),
        saved(layer(1, 127, np.int8), **{"scale.1": "1e38"}),
        saved(layer(1, 0, np.int8), **{"scale.1": "1e999"}),
    ],
    "too_large": [
        with_header("{}" + " " * (MIB - 1)),
        with_header(json.dumps({str(number): EMPTY for number in range(4097)})),
    ],
}


def test_the_document_lists_every_reason():
    assert {reason.value: (reason.status, reason.final) for reason in Reason} == {
        reason: (status, kind == "Final") for reason, (status, kind) in DOCUMENTED.items()
    }


@pytest.mark.parametrize("reason", BAD_BODIES)
async def test_a_bad_body_is_refused_and_its_phone_can_still_count(phones, reason):
    good = await phones.prepare("p", (1, 2))
    for body in BAD_BODIES[reason]:
        assert (await phones.put(Upload(good.ticket, body))).reason == reason, body[:200]
    await phones.check_alone_in_its_round(good, await phones.deliver(good))


@pytest.mark.parametrize("value", [0.0, 1e-45, 3.4e38])
async def test_extreme_but_finite_values_count(phones, value):
    ticket = (await phones.prepare("p")).ticket
    upload = Upload(ticket, saved(layer(1, value), "1000000000"), {1: np.full(72, value, np.float32)})
    await phones.check_alone_in_its_round(upload, await phones.deliver(upload))


async def test_bad_addresses_and_tickets(phones):
    good = await phones.prepare("p", (1,))
    forged = tickets.issue(tickets.Ticket(1, "maker-0", "p", "0" * 16, Profile(1)), bytes(32))
    for ticket in (None, "x", "ü", forged, phones.token("p"), "A" + good.ticket[1:], good.ticket[:-1]):
        assert (await phones.put(replace(good, ticket=ticket))).reason == "bad_ticket"
        assert (await phones.look_up(replace(good, ticket=ticket))).reason == "bad_ticket"

    async def put(path, **options):
        return (await phones.ask("PUT", path, good.ticket, **{"data": good.body} | options)).reason

    assert await put("/v1/updates/" + "0" * 64) == "digest_mismatch"
    assert await put("/v1/updates/" + "A" * 64) == await put(good.path[:-1]) == "bad_request"
    assert await put(good.path, chunked=True) == "bad_request"
    assert (await phones.ask("PATCH", good.path, good.ticket, data=good.body)).reason == "bad_request"
    assert (await phones.look_up(good)).reason == "not_received"
    await phones.check_alone_in_its_round(good, await phones.deliver(good))


async def test_an_update_may_be_named_by_xxh3(phones):
    upload = await phones.prepare("p", (0,))
    path = "/v1/updates/" + xxhash.xxh3_128_hexdigest(upload.body)
    damaged = upload.body[:-1] + bytes([upload.body[-1] ^ 1])
    assert (await phones.ask("PUT", path, upload.ticket, data=damaged)).reason == "digest_mismatch"
    answer = await phones.insist("PUT", path, upload.ticket, data=upload.body)
    await phones.check_alone_in_its_round(upload, answer)
    assert (await phones.ask("GET", path, upload.ticket)).receipt == answer.receipt


async def test_head_gives_the_reason_in_a_header(phones):
    upload = await phones.prepare("p", (1,))
    answer = await phones.ask("HEAD", upload.path, upload.ticket)
    assert (answer.status, answer.headers["Layerfold-Reason"], answer.body) == (404, "not_received", b"")
    await phones.published((await phones.deliver(upload)).receipt.round)
    assert (await phones.ask("HEAD", upload.path, upload.ticket)).status == 200


async def test_the_eleventh_upload_in_ten_seconds_is_rate_limited(phones):
    bad = Upload((await phones.prepare("eager")).ticket, b"junk")
    reasons = [(await phones.put(bad)).reason for _ in range(31)]  # a window may end on the way
    assert reasons[:10] == ["bad_format"] * 10
    assert "rate_limited" in reasons
    other = await phones.prepare("other", (1,))
    await phones.check_alone_in_its_round(other, await phones.put(other))


async def test_bad_tokens(phones):
    stranger = tokens.sign(Ed25519PrivateKey.generate(), "phone", maker="maker-0", subject="p")
    borrowed = tokens.sign(phones.cluster.maker_keys["maker-1"], "phone", maker="maker-0", subject="p")
    await phones.invitation(phones.token("p"))
    for token in (None, "a.b.c", stranger, borrowed, phones.token("p", valid_s=-60), phones.token("a/b")):
        assert (await phones.check_in(token)).reason == "bad_token"
        assert (await phones.ask("GET", "/v1/versions/latest", token)).reason == "bad_token"
    promoted = phones.token("p", role="operator")
    assert (await phones.ask("POST", "/v1/admin/pause", promoted)).reason == "bad_token"
    assert (await phones.check_in(phones.token("p", role="maker"))).reason == "forbidden"
    for method, path in [("GET", "/v1/receipts/1"), ("GET", "/v1/admin/status"), ("POST", "/v1/admin/pause")]:
        assert (await phones.ask(method, path, phones.token("p"))).reason == "forbidden"


async def test_bad_check_ins(phones):
    token, good = phones.token("p"), b'{"profile": {"budget": 4}, "unknown": 1}'
    await phones.invitation(token)

    async def post(data, **options):
        return (await phones.ask("POST", "/v1/check-in", token, data=data, **options)).reason

    assert await post(good.ljust(64 << 10)) is None
    assert await post(good.ljust((64 << 10) + 1)) == "too_large"
    assert await post(good.ljust((64 << 10) + 1), chunked=True) == "too_large"
    for body in (b"", b"{}", b"\xff", good[:-1], b'{"x":' + b"[" * 60_000):
        assert await post(body) == "bad_request"
    for profile in (
        {"budget": 0},
        {"budget": "4"},
        {"budget": 1, "device_class": 8},
        {"budget": 1, "reach": -1},
    ):
        assert (await phones.check_in(token, profile=profile)).reason == "bad_request"
    assert (await phones.check_in(token, seen_version=10**9)).reason == "behind"
    extreme = {"budget": 65_535, "reach": 65_535, "device_class": 7}
    invitation = (await phones.check_in(token, profile=extreme)).json
    upload = phones.trained(invitation["ticket"], (1,))
    await phones.check_alone_in_its_round(upload, await phones.deliver(upload))


async def test_things_that_are_not_there(phones):
    async def reason(path, method="GET"):
        return (await phones.ask(method, path, phones.token("p", role="maker"))).reason

    for path in (
        "/v2/info",
        "/v1/versions/999999",
        "/v1/receipts/999999",
        "/v1/release",
        "/dashboard/..%2fapp.py",
    ):
        assert await reason(path) == "not_found"
    assert await reason("/v1/info", "DELETE") == "not_found"
    for path in ("/v1/versions/-1", "/v1/versions/" + "9" * 5000, "/v1/versions/latest?seen=x"):
        assert await reason(path) == "bad_request"
    assert await reason("/v1/versions/latest?seen=999999") == "behind"


@pytest.mark.parametrize(
    ("headers", "status"),
    [
        ({"X": "x" * 8000}, 200),
        ({"X": "x" * 8191}, 400),
        ({f"X{number}": "x" for number in range(62)}, 200),
        ({f"X{number}": "x" for number in range(63)}, 400),
    ],
)
async def test_limits_on_headers(phones, headers, status):
    async with connect(phones) as connection:
        await connection.head("GET", "/v1/info", "none", headers)  # which adds two
        assert (await connection.answer()).status == status


async def test_a_cluster_with_no_model_or_no_storage_says_try_again(
    start_cluster, tiny_checkpoint, tiny_settings
):
    cluster = await start_cluster(checkpoint=None)
    phones = Phones(cluster, tiny_checkpoint.layout)
    answer = await phones.check_in(phones.token("p"))
    assert (answer.reason, "layerfold init" in answer.json["message"]) == ("unavailable", True)
    await cluster.init(tiny_checkpoint, tiny_settings)
    first, *rest = await phones.cohort((0,), (0,), (0,), (0,))
    await cluster.storage[0].kill()
    assert (await phones.look_up(first)).reason == "unavailable"
    await cluster.storage[0].start()
    await phones.check_version(1, await phones.count([first, *rest]))
