"""Who may do what, on running clusters."""

import asyncio
import base64
import json
from urllib.parse import urlsplit

import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from layerfold import storage
from layerfold.protocol import records, tokens
from layerfold.trust import keys
from tests.trust.callers import Phone, call, layerfold, marked, model_of, phone_of, published, until


def public(key):
    return tokens.public_hex(key)


async def test_operator_routes_need_an_operators_token(start_cluster):
    cluster = await start_cluster()
    maker_key, stranger = cluster.maker_keys["maker-0"], Ed25519PrivateKey.generate()
    score = {"loss": 1.0, "top1": 0.1, "top3": 0.2}
    routes = [
        ("GET", "status", None),
        ("POST", "resume", None),
        ("POST", "pause", None),
        ("PATCH", "settings", {"goal": 9}),
        ("PATCH", "retention", {"versions": 1}),
        ("PUT", f"makers/maker-0/keys/{public(stranger)}", None),
        ("DELETE", f"makers/maker-0/keys/{tokens.key_id(public(maker_key))}", None),
        ("POST", "release", {"version": 0}),
        ("POST", "evaluations", {"version": 0, "overall": score, "makers": {}}),
    ]
    phone = await phone_of(cluster, "maker-0", "p").train()
    refused = [
        (None, "bad_token"),
        (phone.ticket, "bad_token"),
        (tokens.sign(stranger, "operator"), "bad_token"),
        (tokens.sign(maker_key, "operator", maker="maker-0"), "bad_token"),
        (tokens.sign(cluster.operator_key, "operator", valid_s=-3600), "bad_token"),
        (phone.token, "forbidden"),
        (tokens.sign(maker_key, "maker", maker="maker-0"), "forbidden"),
    ]

    async def state():
        status = await cluster.status()
        return (
            status.paused,
            status.next_settings,
            status.retention,
            status.makers,
            status.release,
            status.history,
        )

    before = await state()
    for method, path, body in routes:
        for credential, reason in refused:
            url, headers = f"{cluster.urls[0]}/v1/admin/{path}", await marked(cluster, path)
            _, answer = await call(url, method, credential, json=body, headers=headers)
            assert answer["reason"] == reason, (method, path)
    assert await state() == before
    for method, path, body in routes:
        url, headers = f"{cluster.urls[0]}/v1/admin/{path}", await marked(cluster, path)
        if method != "GET":
            _, answer = await call(url, method, cluster.operator_token, json=body)
            assert "no Layerfold-Command header" in answer["message"], (method, path)
        code, _ = await call(url, method, cluster.operator_token, json=body, headers=headers)
        assert code in (200, 204), (method, path)
    assert all(old != new for old, new in zip(before, await state(), strict=True))


async def test_a_makers_key_is_rotated_and_revoked_while_a_round_runs(start_cluster, tiny_settings, tmp_path):
    cluster = await start_cluster(replace(tiny_settings, goal=3), aggregators=2)
    new_key, old_id = keys.create_key(tmp_path / "new"), tokens.key_id(public(cluster.maker_keys["maker-0"]))
    counted, holder = phone_of(cluster, "maker-0", "counted"), phone_of(cluster, "maker-0", "holder")
    fresh = Phone(cluster.urls, new_key, "maker-0", "fresh")
    receipt = await counted.take_part()
    await holder.train()

    async def everywhere(path, credential, reason):
        async def probe():
            answers = [await call(url + path, credential=credential) for url in cluster.urls]
            return all(body.get("reason") == reason for _, body in answers)

        await until(probe)

    async def makers(*arguments):
        done = await layerfold("makers", *arguments, "--config", cluster.config_path, "--json")
        return json.loads(done.stdout)["maker-0"]

    await everywhere("/v1/versions/latest", fresh.token, "bad_token")
    assert len(await makers("add", "maker-0", public(new_key))) == 2
    for phone in (fresh, holder):
        await everywhere("/v1/versions/latest", phone.token, None)

    assert await makers("revoke", "maker-0", old_id) == [tokens.key_id(public(new_key))]
    await everywhere("/v1/versions/latest", holder.token, "bad_token")
    for url in cluster.urls:
        assert (await call(url + holder.path, "PUT", holder.ticket, data=holder.body))[1][
            "reason"
        ] == "key_revoked"
    assert await counted.upload() == receipt

    await fresh.take_part()
    await phone_of(cluster, "maker-1", "other").take_part()
    await published(cluster.operator, 1)
    await everywhere(holder.path, holder.ticket, "stale")
    maker = tokens.sign(new_key, "maker", maker="maker-0")
    _, seen = await call(f"{cluster.urls[0]}/v1/receipts/1", credential=maker)
    assert sorted(each["phone"] for each in seen) == ["counted", "fresh"]


async def test_a_maker_cannot_fill_more_than_its_share_of_a_round(start_cluster, tiny_settings):
    cluster = await start_cluster(replace(tiny_settings, goal=6, max_maker_share=0.5), aggregators=2)
    crowd = [await phone_of(cluster, "maker-0", f"p{i}").train() for i in range(12)]

    async def send(index, phone):
        async def settled():
            _, body = await call(cluster.urls[index % 2] + phone.path, "PUT", phone.ticket, data=phone.body)
            return body.get("reason", "counted") in ("counted", "maker_full", "stale") and body

        return (await until(settled)).get("reason", "counted")

    answers = await asyncio.gather(*(send(index, phone) for index, phone in enumerate(crowd)))
    assert sorted(answers) == ["counted"] * 3 + ["maker_full"] * 9
    for index in range(3):
        await phone_of(cluster, "maker-1", f"p{index}").take_part()
    assert (await model_of(cluster, 1)).manifest.round.phones == 6


async def test_a_maker_cannot_outweigh_its_share_of_a_layer(start_cluster, tiny_settings, tiny_checkpoint):
    cluster = await start_cluster(replace(tiny_settings, max_maker_share=0.25))
    await phone_of(cluster, "maker-0", "boaster", delta=2**-6).take_part(examples=10**9)
    for index in (1, 2, 3):
        await phone_of(cluster, f"maker-{index}", "p", delta=0).take_part(examples=10)
    moved = (await model_of(cluster, 1)).tensors["blocks.0.bias"] - tiny_checkpoint.tensors["blocks.0.bias"]
    np.testing.assert_allclose(moved, 0.25 * 2**-6, rtol=1e-3)


async def test_a_maker_sees_its_own_receipts_and_no_others(start_cluster):
    cluster = await start_cluster(makers=("acme", "acme-2", "idle"))
    phones = [phone_of(cluster, maker, name) for maker in ("acme", "acme-2") for name in ("p1", "p2")]
    for phone in phones:
        await phone.take_part()
    manifest, url = (await model_of(cluster, 1)).manifest, cluster.urls[0]

    async def receipts(key_of, claims_to_be):
        token = tokens.sign(cluster.maker_keys[key_of], "maker", maker=claims_to_be)
        return (await call(f"{url}/v1/receipts/1?maker=acme-2", credential=token))[1]

    for maker, own in {"acme": ["p1", "p2"], "acme-2": ["p1", "p2"], "idle": []}.items():
        seen = sorted((each["maker"], each["phone"]) for each in await receipts(maker, maker))
        assert seen == [(maker, name) for name in own]
    assert (await receipts("acme", "acme-2"))["reason"] == "bad_token"
    assert (await call(f"{url}/v1/receipts/1", credential=phones[0].token))[1]["reason"] == "forbidden"
    # The public manifest names the files that hold everyone's receipts.
    assert manifest.round.receipts
    for file in (*manifest.round.receipts, manifest.learning):
        assert (await call(f"{url}/v1/files/{file.name}"))[1]["reason"] == "not_found"


async def test_a_phones_update_leaves_the_disks_with_its_round(start_cluster, tiny_settings):
    cluster = await start_cluster(replace(tiny_settings, goal=2))

    def sums():
        return list(cluster.storage[0].data_dir.rglob("sum-*"))

    async def gone():
        return not sums()

    await phone_of(cluster, "maker-0", "first").take_part()
    assert sums()
    await phone_of(cluster, "maker-0", "second").take_part()
    await published(cluster.operator, 1)
    await until(gone)
    assert list(cluster.aggregators[0].data_dir.rglob("*")) == []


async def test_no_token_ticket_or_key_reaches_a_log(start_cluster):
    cluster = await start_cluster(tls=True)
    url, trust = cluster.urls[0], cluster.ssl_context
    phones = [await phone_of(cluster, "maker-0", f"p{i}").train() for i in range(4)]
    credentials = [
        cluster.operator_token,
        *(text for phone in phones for text in (phone.token, phone.ticket)),
    ]
    async with storage.connect(cluster.storage_urls, cluster.identity) as nodes:
        stored = json.loads((await nodes.ledger.read(records.SECRETS)).entries[records.SECRETS].value)

    # A client's usual slips: a credential in the wrong place, a stray line break, a body cut short.
    for text in credentials[:3]:
        await call(f"{url}/v1/admin/status?token={text}", tls=trust)
        await call(f"{url}/v1/updates/{text}", "PUT", text, trust, data=text)
        await call(f"{url}/v1/check-in", "POST", text + "x", trust, json={"profile": text})
        await call(f"{url}/v1/admin/settings", "PATCH", text, trust, json={text: 1})
        for request in (
            f"GET /v1/info HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer\n{text}\r\n\r\n",
            f"GET /v1/info HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {text * 100}\r\n\r\n",
            f"GET /v1/info {text}\r\n\r\n",
            f"PUT {phones[0].path} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {text}\r\n"
            "Content-Length: 999\r\n\r\ncut",
        ):
            _, writer = await asyncio.open_connection("127.0.0.1", urlsplit(url).port, ssl=trust)
            writer.write(request.encode())
            await writer.drain()
            writer.close()
    for phone in phones:
        await phone.upload()
    await published(cluster.operator, 1)
    await cluster.storage[0].stop()
    await call(url + phones[0].path, credential=phones[0].ticket, tls=trust)
    await cluster.aggregators[0].stop(grace_s=3)

    raw_keys = [key.private_bytes_raw() for key in (cluster.operator_key, *cluster.maker_keys.values())]
    raw_keys += map(base64.b64decode, stored.values())
    secrets = [part[:24] for text in credentials for part in text.split(".")[-1:]] + [
        "PRIVATE KEY",
        "eyJhbGc",
    ]
    secrets += [text[:24] for key in raw_keys for text in (key.hex(), base64.b64encode(key).decode())]
    secrets += [path.read_text().splitlines()[2] for path in cluster.directory.glob("tls/*.key")]
    for node in cluster.storage + cluster.aggregators:
        log = node.log_path.read_text()
        assert log and all("event" in json.loads(line) for line in log.splitlines())
        assert [secret for secret in secrets if secret in log] == []
