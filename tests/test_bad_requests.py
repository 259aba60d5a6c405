"""Every server refuses what is malformed, and what is too large without waiting for the body."""

import asyncio
import base64
import json
from urllib.parse import urlsplit

import msgspec
import psutil
import pytest

from layerfold.protocol import commands, tokens
from tests.aggregator.phones import Phones, until
from tests.kit.several import play

ODD_NAMES = ["%00", "%ff", "a%2f%2e%2e", "a.b.c", "-1", "9" * 5000, "%E2%91%A0", "0" * 16]
NOT_JSON = [b"", b"\xff", b'"\xff"', b"null", b"[]", b"{}", b'{"a":', b'{"a":' + b"[" * 60_000]
DEEP_TICKET = base64.urlsafe_b64encode(b'[1,"","","",{"a":'.ljust(3000, b"[")).decode()


async def status_of(*request):
    async def decided():
        return (status := await ask_once(*request)) != 503 and status

    return await until(decided)


async def ask_once(url, line, body=b"", headers=None):
    """A number for `body` is a length that is announced and never sent, so no server may wait for it."""
    fields = {"Host": "a", "Content-Length": body if isinstance(body, int) else len(body)} | (headers or {})
    head = "\r\n".join([f"{line} HTTP/1.1", *(f"{name}: {value}" for name, value in fields.items()), "", ""])
    reader, writer = await asyncio.open_connection(urlsplit(url).hostname, urlsplit(url).port)
    try:
        writer.write(head.encode() + (b"" if isinstance(body, int) else body))
        return int((await asyncio.wait_for(reader.readline(), 50)).split()[1])
    finally:
        writer.transport.abort()


@pytest.fixture
async def cluster(start_cluster):
    """No server may map another 2 GiB. Afterwards all still run, and a round is published."""
    cluster = await start_cluster(holders=1, sealed_files=True)
    for process in (psutil.Process(node.pid) for node in cluster.nodes):
        process.rlimit(psutil.RLIMIT_DATA, [process.memory_info().data + 2**31] * 2)
    yield cluster
    await play(cluster, "default")
    assert all(node.running for node in cluster.nodes)


async def test_an_aggregator(cluster):
    phones, operator = Phones(cluster, None), cluster.operator_token
    phone, shipper = phones.token("p"), phones.token("", role="shipper")

    async def ask(line, token, body=b""):
        async def attempt():
            headers = {"Authorization": f"Bearer {token}"}
            if who := {operator: "admin", shipper: "maker"}.get(token):
                mark = (await phones.insist("GET", f"/v1/{who}/marks", token)).json["changes"]
                headers[commands.HEADER] = commands.Command("ab" * 8, mark)
            status = await ask_once(cluster.urls[0], line, body, headers)
            assert "request_failed" not in cluster.aggregators[0].log_path.read_text(), line[:80]
            return status != 503 and status

        return await until(attempt)

    seat = {"url": cluster.holders[0].url, "keys": [tokens.public_hex(cluster.operator_key)]}
    order, check_in = {"action": "approve", "number": 0}, {"profile": {"budget": 1}}
    unsound = {
        ("PUT /v1/admin/holders/h", operator): [
            *(
                seat | {"url": url}
                for url in ("", "http://[", "http://127.0.0.1:99999", "http://" + "a" * 256)
            ),
            *(seat | {"keys": keys} for keys in ([], ["ab"], seat["keys"] * 5)),
        ],
        ("POST /v1/maker/channel", shipper): [
            *(order | {"version": version} for version in (-1, 0.5, 2**63, 10**400)),
            *(order | wrong for wrong in ({"share": 0}, {"share": 2}, {"precision": "int4"}, {"action": ""})),
        ],
        ("POST /v1/check-in", phone): [
            *(
                check_in | {"models": [{"model": name}]}
                for name in ("\0", "a/../b", "a.b.c", "a" * 60_000, 1)
            ),
            check_in | {"models": [{"model": "default"}] * 17},
            *(check_in | wrong for wrong in ({"masks": 1}, {"last_turn": []}, {"last_turn": {"outcome": 1}})),
        ],
    }
    for (line, token), messages in unsound.items():
        for body in *NOT_JSON, *(json.dumps(message).encode() for message in messages):
            assert await ask(line, token, body) in (400, 404), (line, body[:80])
    for line, token in (
        *unsound,
        ("POST /v1/admin/models/pause", operator),
        ("DELETE /v1/admin/holders/h", operator),
    ):
        assert [await ask(line, token, size) for size in (2**16 + 1, 2**40)] == [413, 413], line
    for path in (
        "models",
        "admin/models",
        "admin/makers",
        "maker/channel",
        "maker/marks",
        f"updates/{'0' * 32}",
    ):
        for token in "", phone, DEEP_TICKET, f"{DEEP_TICKET}.{DEEP_TICKET}.{'A' * 86}":
            assert await ask(f"GET /v1/{path}", token) in (401, 403), (path, token[:20])
    for name in ODD_NAMES:
        for path in "info?model={}", "release?model={}", "admin/status?model={}", "files/{}/a", "sealed/{}/a":
            assert await ask(f"GET /v1/{path.format(name)}", operator) in (400, 404), (path, name[:20])
        assert await ask(f"DELETE /v1/admin/holders/{name}", operator) == 404
        assert await ask(f"PUT /v1/admin/holders/%20{name}", operator, json.dumps(seat).encode()) == 400


async def test_the_plain_port(cluster):
    url = (await Phones(cluster, None).invitation(Phones(cluster, None).token("p")))["sealed_url"]
    for name in ODD_NAMES:
        for path in name, f"{name}/{'0' * 32}", f"{'0' * 32}.{name}-{name[:99]}":
            assert await status_of(url, f"GET /v1/sealed/{path}") == 404, path[:80]
    for line in "GET /v1/sealed/a", "POST /v1/check-in", "PUT /v1/updates/a":
        assert await status_of(url, line, 2**40) in (404, 413), line
    for headers in {"A": "a" * 20_000}, {f"A{at}": at for at in range(200)}, {"Content-Length": -1}:
        assert await status_of(url, "GET /v1/sealed/a", b"", headers) in (400, 404, 431)


async def test_a_storage_node(cluster):
    url = cluster.storage_urls[0]
    for body in *NOT_JSON[:-1], b'[{"a":' + b"[" * 60_000, b'[{"nodes":[]}]', 2**22 + 1, 2**40:
        assert await status_of(url, "POST /v1/grown", body) == 400
    for name in ODD_NAMES[:-1]:
        assert await status_of(url, f"GET /v1/receipts/{name}") == 404
    assert await status_of(url, "POST /v1/walk", 2**40) == 400


async def test_a_key_holder(cluster):
    url = cluster.holders[0].url
    unsound = [{}, [], {"terms_digest": b"short"}, {"terms_digest": bytes(32), "terms": 1}]
    endless = [
        b"\x81\xa1a" + rest for rest in (b"\x91" * 100_000, b"\xdd\xff\xff\xff\xff", b"\xc6\xff\xff\xff\xff")
    ]
    endless += [b"\x81\xa5%s\xdd\xff\xff\xff\xff" % field for field in (b"parts", b"rolls", b"votes")]
    endless += [b"\x81\xa5rolls\x91\x93\xa1a\xdd\xff\xff\xff\xff"]
    for route in "hear", "noise", "codes", "vote", "release", "finish":
        for body in b"", b"\xc1", b"\x81\xa1\xff\0", *endless, *map(msgspec.msgpack.encode, unsound):
            assert await status_of(url, f"POST /v1/{route}", body) == 400, (route, body[:20])
        assert [await status_of(url, f"POST /v1/{route}", size) for size in (2**25 + 1, 2**40)] == [413, 413]
