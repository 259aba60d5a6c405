"""The manual's settings for nginx, as a load balancer and as a CDN, before two aggregators with TLS."""

import asyncio
import contextlib
import os
import shutil
import ssl
import subprocess
from pathlib import Path
from types import SimpleNamespace

import aiohttp
import numpy as np
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from msgspec.structs import replace
from playwright.async_api import expect
from safetensors.numpy import save_file

from layerfold.client import Client
from layerfold.errors import Unavailable
from layerfold.local.ports import Ports
from layerfold.models.layers import Patterns
from layerfold.models.sources import open_checkpoint
from layerfold.operator import settings as operator_settings
from layerfold.operator.client import OperatorClient
from layerfold.protocol import names, tokens
from layerfold.protocol.messages import Invitation, Profile
from layerfold.protocol.update import encode_update
from layerfold.sim import shapes
from layerfold.trust.authority import Authority
from tests.aggregator.phones import until
from tests.kit import browser

page = browser.page
NGINX = shutil.which("nginx", path=os.environ["PATH"] + ":/usr/sbin")
pytestmark = pytest.mark.skipif(not NGINX, reason="nginx is not installed")
BALANCER = Path(__file__).parents[2] / "deploy/nginx-balancer.conf"
CDN = BALANCER.with_name("nginx-cdn.conf")
AROUND = """daemon off; master_process off; pid nginx.pid; events {{}}
http {{ access_log off; client_body_temp_path a; proxy_temp_path b; fastcgi_temp_path c;
uwsgi_temp_path d; scgi_temp_path e; {} }}"""
VALUES, CUT_BYTES = 1 << 20, 1 << 20


@contextlib.asynccontextmanager
async def balancing(cluster, folder, without=None, settings=None):
    """Gives its port, and the authority of its own certificate."""
    public, ports = Authority.open_or_create(folder / "public"), Ports()
    identity, port = public.issue("nginx", []), ports.reserve()
    settings = settings or BALANCER.read_text()
    for example, ours in {
        **{f"aggregator-{n}:8443": url.removeprefix("https://") for n, url in enumerate(cluster.urls, 1)},
        "listen 443": f"listen 127.0.0.1:{port}",
        "/etc/nginx/public.crt": identity.cert,
        "/etc/nginx/public.key": identity.key,
        "/etc/nginx/ca.crt": operator_settings.load(cluster.config_path).ca,
        "fl.example.com": "localhost",
        **({without: ""} if without else {}),
    }.items():
        assert example in settings
        settings = settings.replace(example, ours)
    (folder / "nginx.conf").write_text(AROUND.format(settings))
    with subprocess.Popen([NGINX, "-p", folder, "-c", "nginx.conf", "-e", "stderr"]) as nginx:
        try:
            yield port, public.ca
        finally:
            nginx.kill()
            ports.release()


@pytest.fixture
async def cluster(start_cluster, tiny_settings, tmp_path):
    path = tmp_path / "model.safetensors"
    save_file({f"blocks.{n}.weight": np.ones((1024, VALUES >> 10), "f4") for n in range(2)}, path)
    checkpoint = open_checkpoint(str(path), Patterns(), {})
    return await start_cluster(replace(tiny_settings, goal=10, quorum=1), checkpoint, aggregators=2, tls=True)


@contextlib.asynccontextmanager
async def invited(cluster, port, ca, name, models=()):
    token = tokens.sign(cluster.maker_keys["maker-0"], "phone", maker="maker-0", subject=name)
    async with Client(f"https://127.0.0.1:{port}", token, ca=ca) as client:
        while not isinstance(invitation := await client.check_in(Profile(2), models), Invitation):
            await asyncio.sleep(0.05)
        layout = (await client.download(invitation)).manifest.layout
        deltas = {
            n: np.random.default_rng(n).normal(size=layout.layers[n].size).astype("f4") for n in range(2)
        }
        yield client, invitation, encode_update(layout, deltas, 1)


async def test_the_web_page_works_over_tls_and_behind_the_balancer_with_a_server_dead(
    cluster, tmp_path, page
):
    """Chromium takes an authority only from its user's own store, so it checks no certificate here."""
    session = await page.context.new_cdp_session(page)
    await session.send("Security.setIgnoreCertificateErrors", {"ignore": True})
    async with balancing(cluster, tmp_path) as (port, _):
        for url in cluster.urls[0], f"https://127.0.0.1:{port}":
            await page.goto(f"{url}/#token={tokens.sign(cluster.operator_key, 'viewer')}")
            await expect(page.locator("#round-number")).to_have_text("Round 1", timeout=60_000)
        await cluster.aggregators[0].kill()
        await expect(page.locator("#nodes .pill.bad")).to_have_text("gone", timeout=60_000)


async def test_a_large_upload_that_is_cut_resumes_where_it_began(cluster, tmp_path):
    async with balancing(cluster, tmp_path) as (port, ca):
        trust = ssl.create_default_context(cafile=ca)
        for name in "abc":
            async with invited(cluster, port, ca, name) as (client, invitation, body):
                path, bearer = f"/v1/updates/{names.digest(body)}", f"Bearer {invitation.ticket}"
                _, writer = await asyncio.open_connection("127.0.0.1", port, ssl=trust)
                head = f"PUT {path} HTTP/1.1\r\nHost: a\r\nAuthorization: {bearer}\r\n"
                writer.write(f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + bytes(body)[:CUT_BYTES])
                await writer.drain()
                writer.close()

                async def is_held(url=f"https://127.0.0.1:{port}{path}", bearer=bearer):
                    async with (
                        aiohttp.ClientSession(headers={"Authorization": bearer}) as session,
                        session.get(url, ssl=trust) as answer,
                    ):
                        return int(answer.headers.get("Upload-Offset", 0)) > CUT_BYTES // 2

                await until(is_held)
                assert [await is_held() for _ in range(4)] == [True] * 4
                assert (await client.upload(invitation, body)).phone == name


async def test_a_phone_names_the_default_limit_on_bodies(cluster, tmp_path):
    async with (
        balancing(cluster, tmp_path, without="client_max_body_size 0;") as (port, ca),
        invited(cluster, port, ca, "a") as (client, invitation, body),
    ):
        with pytest.raises(Unavailable, match="load balancer: the update is over its limit"):
            await client.upload(invitation, body)


async def test_the_cdn_passes_only_files_and_outlives_the_aggregators(cluster, tmp_path):
    settings = CDN.read_text().replace("/var/cache/layerfold", "cache")
    async with (
        balancing(cluster, tmp_path, settings=settings) as (port, ca),
        aiohttp.ClientSession(f"https://127.0.0.1:{port}") as session,
    ):

        async def get(path, **headers):
            with contextlib.suppress(aiohttp.ClientConnectorError):
                trust = ssl.create_default_context(cafile=ca)
                async with session.get(path, headers=headers, ssl=trust) as answer:
                    return answer.status, await answer.read()

        assert (await until(lambda: get("/healthz")))[0] == 404
        both = tmp_path / "both.crt"
        both.write_text(Path(ca).read_text() + Path(cluster.identity.ca).read_text())
        token = tokens.sign(cluster.maker_keys["maker-0"], "phone", maker="maker-0", subject="a")
        async with Client(cluster.urls, token, ca=str(both), cache_dir=tmp_path / "phone") as client:
            invitation = await client.invitation(Profile(2))
            invitation = replace(invitation, files_url=f"https://127.0.0.1:{port}/v1/files/")
            for aggregator in cluster.aggregators:
                await aggregator.kill()
                assert (await client.download(invitation, "float32")).tensors[
                    "blocks.1.weight"
                ].sum() == VALUES
                for path in (tmp_path / "phone").iterdir():
                    path.unlink()
        status, whole = await get(path := f"/v1/files/{invitation.base.manifest}.float32")
        assert status == 200 and await get(path, Range="bytes=5-") == (206, whole[5:])


async def test_every_phone_is_answered_while_an_aggregator_is_frozen(cluster, tmp_path):
    async with balancing(cluster, tmp_path) as (port, ca):
        cluster.aggregators[1].pause()

        async def is_answered(name):
            """Within the least time that a phone waits."""
            headers, trust = {"Authorization": f"Bearer {name}"}, ssl.create_default_context(cafile=ca)
            with contextlib.suppress(TimeoutError, aiohttp.ClientConnectorError):
                async with (
                    asyncio.timeout(4),
                    aiohttp.ClientSession(headers=headers) as session,
                    session.get(f"https://127.0.0.1:{port}/healthz", ssl=trust) as answer,
                ):
                    return answer.status == 200

        left = set(range(16))
        for _ in range(12):  # They end before nginx's default patience would.
            answers = await asyncio.gather(*map(is_answered, left))
            left = {name for name, answer in zip(left, answers, strict=True) if not answer}
        cluster.aggregators[1].resume()
        assert not left


async def test_refusals_do_not_make_the_cdn_set_the_aggregators_aside(cluster, tmp_path):
    settings = CDN.read_text().replace("/var/cache/layerfold", "cache")
    async with (
        balancing(cluster, tmp_path, settings=settings) as (port, ca),
        aiohttp.ClientSession() as session,
    ):
        await asyncio.gather(*(node.kill() for node in cluster.storage))
        url, statuses = f"https://127.0.0.1:{port}/v1/files/v0-weights.{'0' * 64}", []

        async def has_heard_three_refusals():
            with contextlib.suppress(aiohttp.ClientConnectorError):
                async with session.get(url, ssl=ssl.create_default_context(cafile=ca)) as answer:
                    statuses.append(answer.status)
            return statuses.count(503) == 3

        await until(has_heard_three_refusals)
        assert 502 not in statuses


async def test_no_phone_is_kept_on_an_aggregator_that_answers_and_cannot_serve(cluster, tmp_path):
    async with balancing(cluster, tmp_path) as (port, ca):
        well, ill = cluster.aggregators
        await ill.stop()
        ill.config_path.write_text("memory_gb = 0.1\n" + ill.config_path.read_text())
        await ill.start()
        operator = OperatorClient([ill.url], "", cluster.ssl_context)
        await until(operator.is_alive)
        for name in "abcdefghi":
            async with asyncio.timeout(120), invited(cluster, port, ca, name) as (client, invitation, body):
                assert (await client.upload(invitation, body)).phone == name

        await well.kill()
        url, trust = f"https://127.0.0.1:{port}/v1/updates/0", ssl.create_default_context(cafile=ca)
        async with aiohttp.ClientSession() as session, session.put(url, data=b"0", ssl=trust) as answer:
            assert (await answer.json())["reason"], "with none ready, an aggregator still answers"


async def test_no_phone_is_kept_on_an_aggregator_that_serves_only_other_models(
    cluster, tiny_settings, tmp_path
):
    await (small := cluster.aggregators[1]).stop()
    huge = shapes.filled(shapes.of_sizes([72, 72, 9_000_000]), 0)
    await cluster.add_model("huge", huge, replace(tiny_settings, goal=10))
    small.config_path.write_text("memory_gb = 1\n" + small.config_path.read_text())
    await small.start()

    async def leaves_it_out():
        async with aiohttp.ClientSession() as session:
            answer = await session.get(f"{small.url}/readyz", ssl=cluster.ssl_context)
            return answer.ok and "memory_gb" in await answer.text()

    await small.ready()
    await until(leaves_it_out)
    async with balancing(cluster, tmp_path) as (port, ca), asyncio.timeout(120):
        await until(
            OperatorClient([f"https://127.0.0.1:{port}"], "", ssl.create_default_context(cafile=ca)).is_alive
        )
        for name in "abcdef":
            async with invited(cluster, port, ca, name, ["huge"]) as (client, invitation, body):
                assert (await client.upload(invitation, body)).phone == name


async def test_a_dead_aggregator_does_not_hide_the_others_refusal(cluster, tmp_path):
    async with balancing(cluster, tmp_path) as (port, ca), aiohttp.ClientSession() as session:
        await cluster.aggregators[1].kill()
        url, trust = f"https://127.0.0.1:{port}", ssl.create_default_context(cafile=ca)
        await until(OperatorClient([url], "", trust).is_alive)
        for name in "abcdefghijkl":
            token = tokens.sign(cluster.maker_keys["maker-0"], "phone", maker="maker-0", subject=name)
            headers, asked = (
                {"Authorization": f"Bearer {token}"},
                {"profile": {"budget": 1}, "seen_version": 5},
            )
            async with session.post(f"{url}/v1/check-in", json=asked, headers=headers, ssl=trust) as answer:
                assert answer.status == 503 and (await answer.json())["reason"]


async def test_phones_share_one_slow_fetch_of_the_cdn_and_get_bytes_before_it_ends(tmp_path):
    data, sent_bytes, all_have_begun = os.urandom(5 << 19), [], asyncio.Barrier(4)
    may_go_on = asyncio.Event()

    async def origin(request):
        """Its first answer outlasts nginx's default wait. It sends no more until each phone has bytes."""
        wanted = range(len(data))[request.http_range]
        sent_bytes.append(len(wanted))
        await (may_go_on.wait() if wanted.start else asyncio.sleep(6))
        headers = {"Content-Range": f"bytes {wanted.start}-{wanted.stop - 1}/{len(data)}"}
        headers["Cache-Control"] = "public, max-age=60"
        status = 206 if "Range" in request.headers else 200
        return web.Response(status=status, body=data[wanted.start : wanted.stop], headers=headers)

    async def phone(session, url, trust):
        async with session.get(url, ssl=trust) as answer:
            start = await answer.content.readexactly(16)
            await all_have_begun.wait()
            may_go_on.set()
            return start + await answer.read()

    (app := web.Application()).router.add_get("/v1/files/{name}", origin)
    own = Authority.open_or_create(tmp_path / "own").issue("origin", [])
    (context := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)).load_cert_chain(own.cert, own.key)
    (config := tmp_path / "operator.toml").write_text(
        f'aggregators = ["https://unused"]\nca = "{own.ca}"\ntoken_file = "unused"'
    )
    await (server := TestServer(app)).start_server(ssl=context)
    origins = SimpleNamespace(urls=[f"https://127.0.0.1:{server.port}"] * 2, config_path=config)
    settings = CDN.read_text().replace("/var/cache/layerfold", "cache")
    settings = settings.replace("proxy_read_timeout 10s", "proxy_read_timeout 10m")
    async with (
        server,
        balancing(origins, tmp_path, settings=settings) as (port, ca),
        aiohttp.ClientSession() as session,
    ):
        url, trust = f"https://127.0.0.1:{port}", ssl.create_default_context(cafile=ca)

        async def is_listening():
            with contextlib.suppress(aiohttp.ClientConnectorError):
                return (await session.get(url, ssl=trust)).status == 404

        await until(is_listening)
        got = await asyncio.gather(*(phone(session, f"{url}/v1/files/a", trust) for _ in range(4)))
    assert sum(sent_bytes) == len(data) and got == [data] * 4
