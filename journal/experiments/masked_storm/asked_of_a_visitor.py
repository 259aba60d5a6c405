"""Status, metrics, revocation, deletion and cut uploads, asked of each of three aggregators with six models."""

# ruff: noqa: E501, RUF059

import asyncio
import json
from collections import Counter

import rig

# isort: split
import aiohttp
import xxhash

WIDTH = 1024
SETTINGS = rig.ROUNDS | {
    "goal": 40,
    "quorum": 2,
    "deadline_s": 600,
    "recipe.wire": "float32",
    "return_rate": 0.1,
}


async def case(folder, control):
    connector, wrong = aiohttp.TCPConnector(force_close=True), []
    async with (
        rig.Cluster(folder, 0, 3, 1, ("a", "b")) as cluster,
        aiohttp.ClientSession(connector=connector) as session,
    ):

        async def ask(method, url, token="", body=None, limit_s=20, **headers):
            headers = {k.replace("_", "-"): str(v) for k, v in headers.items()} | {
                "Authorization": f"Bearer {token}"
            }
            try:
                async with (
                    asyncio.timeout(limit_s),
                    session.request(method, url, data=body, headers=headers) as got,
                ):
                    text = await got.text()
                    said = json.loads(text) if text.startswith("{") else {"text": text}
                    return said | {"code": got.status, "offset": int(got.headers.get("Upload-Offset", 0))}
            except (aiohttp.ClientError, OSError, TimeoutError) as error:
                return {"code": None, "reason": type(error).__name__}

        async def prepared(model, maker="a"):
            async with cluster.phone(maker, masked=False) as client:
                while not isinstance(
                    got := await client.check_in(rig.Profile(budget=1), [model]), rig.Invitation
                ):
                    await asyncio.sleep(0.5)
                body = await client.encode(got, {0: rig.delta(next(cluster._numbers), 0, WIDTH**2)}, 50)
            return got.ticket, f"/v1/updates/{xxhash.xxh3_128_hexdigest(body)}", body

        async def compare(when):
            pages = [
                (await ask("GET", url + "/metrics", cluster.operator_token)).get("text", "")
                for url in cluster.urls
            ]
            rows = [
                dict(line.rsplit(" ", 1) for line in p.splitlines() if line.startswith("layerfold_cluster"))
                for p in pages
                if p
            ]
            for name in sorted(set().union(*rows)):
                own = [one.get(name) for one in rows]
                if len(set(own)) > 1 and (None in own or not any(w in name for w in ("seconds", "bytes"))):
                    rig.say(when, "metrics differ", name, own)
            rig.say(
                when,
                {
                    k[18:]: v
                    for k, v in rows[0].items()
                    if "aggregator_up" in k or ("stalled" in k and v != "0.0")
                },
            )
            for model in ("m1", "m2"):
                for url in cluster.urls:
                    got = await ask("GET", f"{url}/v1/admin/status?model={model}", cluster.operator_token)
                    if got["code"] == 200:
                        rig.say(
                            when,
                            model,
                            got["waiting_for"],
                            [one["name"][-1] for one in got["aggregators"]],
                            [w[:60] for w in got["warnings"]],
                        )

        rig.write_model(path := folder / "model.safetensors", 1, WIDTH)
        for name in ["first", *(f"m{at}" for at in range(5))]:
            await cluster.command(
                "init", path, "--yes", "--name", name, *(f"--set={k}={v}" for k, v in SETTINGS.items())
            )
        await asyncio.sleep(15)
        home = await cluster.leader("m1")
        visitors = [node for node in cluster.aggregators if node is not home]

        async def parts(body, at, pause_s):
            yield body[:at]
            await asyncio.sleep(pause_s)
            yield body[at:]

        for first, second in [
            (visitors[0], visitors[0]),
            (visitors[0], visitors[1]),
            (home, visitors[1]),
            (visitors[1], home),
            (home, home),
        ]:
            ticket, route, body = await prepared("m1")
            await ask(
                "PUT", first.url + route, ticket, parts(body, 3_000_000, 9), 2, Content_Length=len(body)
            )
            await asyncio.sleep(1)
            at = (await ask("GET", second.url + route, ticket))["offset"]
            got = await ask("PATCH", second.url + route, ticket, body[at:], Upload_Offset=at)
            rig.say(
                "cut at", first.name, "resumed at", second.name, "from", at, got["code"], got.get("reason")
            )
            # With two homes, another server may not find the start. The phone then sends it all again.
            wrong += ["resume"] * ((first is second and at < 2_000_000) or got["code"] != 200)
        for node in (home, visitors[0]):
            ticket, route, body = await prepared("m1")
            reader, writer = await asyncio.open_connection("127.0.0.1", rig.port_of(node.url))
            writer.write(
                f"PUT {route} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {ticket}\r\nContent-Length: {len(body)}\r\n\r\n".encode()
                + body
            )
            await writer.drain()
            writer.close()
            await asyncio.sleep(3)
            got = await ask("GET", home.url + route, ticket)
            rig.say("whole body, then hung up at", node.name, got["code"], got.get("reason"), got["offset"])
            wrong += ["hang up"] * (got["code"] != 200)
            for what, headers in {
                "no length": {},
                "huge": {"Content_Length": 10**12},
                "bad offset": {"Upload_Offset": "x"},
            }.items():
                ticket, route, body = await prepared("m1")
                method = "PATCH" if "offset" in what else "PUT"
                got = await ask(
                    method,
                    node.url + route,
                    ticket,
                    body if "offset" in what else parts(body, 9, 0),
                    5,
                    **headers,
                )
                rig.say(what, "at", node.name, got["code"], got.get("reason"))
        await compare("calm")

        token = rig.tokens.sign(cluster.maker_keys["b"], "phone", maker="b", subject="x", valid_s=999)
        await asyncio.sleep(30)
        listed = json.loads((await cluster.command("makers", "list", "--json"))[1])
        rig.say(listed)
        ticket, route, body = await prepared("m2", "b")
        rig.say(await cluster.command("makers", "rotate", "b", rig.public(rig.new_key()), check=False))
        for url in cluster.urls:
            for models in (["m1"], ["m1", "m2", "m3"]):
                asked = {"profile": {"budget": 1}, "models": [{"model": one} for one in models]}
                got = await ask("POST", url + "/v1/check-in", token, json.dumps(asked))
                rig.say("revoked", models, got["code"], got.get("status"), got.get("reason"))
                wrong += ["revoked"] * (got.get("status") == "invited")
            got = await ask("PUT", url + route, ticket, body)
            rig.say("revoked ticket", got["code"], got.get("reason"))
            rig.say("revoked latest", (await ask("GET", url + "/v1/versions/latest?model=m4", token))["code"])

        uploads, told, is_over = [await prepared("m3") for _ in range(9)], Counter(), False
        token = rig.tokens.sign(cluster.maker_keys["a"], "phone", maker="a", subject="x", valid_s=999)

        async def hammer(url, upload):
            while not is_over:
                asked = {"profile": {"budget": 1}, "models": [{"model": "m3"}]}
                for got in await asyncio.gather(
                    ask("POST", url + "/v1/check-in", token, json.dumps(asked)),
                    ask(
                        "PUT",
                        url + upload[1],
                        upload[0],
                        parts(upload[2], 99, 1),
                        Content_Length=len(upload[2]),
                    ),
                    ask("GET", url + upload[1], upload[0]),
                ):
                    told[got["code"], got.get("reason")] += 1

        hammers = asyncio.gather(*map(hammer, cluster.urls * 3, uploads))
        await cluster.command("models", "delete", "m3", "--yes")
        await asyncio.sleep(8)
        is_over = True
        await hammers
        rig.say("around a deletion", dict(told))
        wrong += [one for one in told if one[0] in (None, 500)]
        await visitors[0].kill()
        await asyncio.sleep(10)
        await compare("one dead")
        await visitors[0].start()
        await visitors[1].stop()
        await asyncio.sleep(15)
        await compare("one back, one drained")
        for node in cluster.aggregators:
            for line in node.log_path.read_text().splitlines():
                if '"error"' in line[:70] or not line.startswith("{"):
                    rig.say(node.name, line[:900])
    return bool(wrong), str(wrong)


rig.main(case, 400)
