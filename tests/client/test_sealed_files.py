"""Files that are encrypted once: they need no TLS, show nothing, and no failure of theirs reaches the app."""

import asyncio
import contextlib
import itertools
import os
from urllib.parse import urlsplit

import aiohttp
import msgspec
import numpy as np
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as Server

from layerfold.aggregator.settings import AggregatorSettings
from layerfold.client import Client, Timeouts
from layerfold.client.servers import open_session
from layerfold.errors import LayerfoldError
from layerfold.models import Checkpoint
from layerfold.protocol import names, sealed_files, tokens
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.messages import Profile
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.support import config
from tests.aggregator.phones import Phones

QUICK = {"commit_interval_s": 0.05, "poll_s": 0.1}


@pytest.fixture
def checkpoint():
    """Its layers are large enough for `sendfile`, and no whole number of cipher blocks."""
    rng = np.random.default_rng(0)
    layers = tuple(Layer(f"blocks.{i}", (TensorSpec(f"blocks.{i}.w", (300_001,)),)) for i in range(3))
    tensors = {layer.tensors[0].name: rng.standard_normal(300_001, np.float32) for layer in layers}
    return Checkpoint(Layout(layers, ()), tensors, {})


@contextlib.asynccontextmanager
async def phone_of(cluster, asked, name="p", **options):
    async def note(request, send):
        asked.append(str(request.url))
        return await send(request)

    token = tokens.sign(cluster.maker_keys["maker-0"], "phone", maker="maker-0", subject=name)
    async with (
        open_session(cluster.ssl_context, [note]) as session,
        Client(cluster.urls, token, session=session, **options) as phone,
    ):
        yield phone


def assert_same(model, checkpoint):
    for name, tensor in checkpoint.tensors.items():
        assert np.array_equal(model.tensors[name], tensor)


@pytest.mark.parametrize("start", [0, 1, 15, 16, 17, 4099])
def test_a_file_opens_from_any_byte(start):
    data = os.urandom(5000)
    name = names.version_file(1, "weights", data).name
    sealed = sealed_files.cipher(name).update(data)
    assert sealed_files.cipher(name, start).update(sealed[start:]) == data[start:] != sealed[start:]


def test_the_protocols_example_holds():
    assert sealed_files.hidden("v1-asset.ab") == "40fa4414b52823e486506bf12b4333e0"
    assert sealed_files.cipher("v1-asset.ab").update(b"keyboard").hex() == "7690a1babc4d6b9c"


def test_a_plain_port_that_no_phone_is_told_of_is_refused():
    with pytest.raises(LayerfoldError, match="plain_listen needs sealed_url"):
        config.convert({"storage": ["http://a:1"], "plain_listen": "0.0.0.0:80"}, AggregatorSettings, "it")


async def test_rounds_and_releases_come_whole_from_the_plain_port(start_cluster, checkpoint, tmp_path):
    cluster = await start_cluster(checkpoint=checkpoint, tls=True, sealed_files=True)
    await cluster.operator.release(0)
    asked = []
    async with phone_of(cluster, asked, cache_dir=tmp_path / "cache") as phone:
        invitation = await phone.check_in(Profile(2))
        assert_same(model := await phone.download(invitation, "float32"), checkpoint)
        os.truncate(tmp_path / "cache" / model.manifest.layers[1].float32.name, 70_001)
        assert_same(await phone.download(invitation, "float32"), checkpoint)
    async with phone_of(cluster, asked) as phone:
        assert_same(await phone.download((await phone.release()).target), checkpoint)
    async with phone_of(cluster, asked) as phone:
        assert_same(await phone.download(await phone.latest()), checkpoint)
    assert not [url for url in asked if "/v1/files/" in url]
    plain = [url for url in asked if url.startswith("http://")]
    assert len(plain) == 7, "three manifests, three bundles, and the rest of the cut file"


async def test_the_plain_port_gives_nothing_readable_and_nothing_else(start_cluster, checkpoint):
    cluster = await start_cluster(checkpoint=checkpoint, tls=True, sealed_files=True)
    async with phone_of(cluster, []) as phone:
        invitation = await phone.check_in(Profile(2))
        name = (await phone.manifest(invitation)).layers[0].float32.name
    data, address = await cluster.operator.file(name), urlsplit(invitation.sealed_url)

    async def ask(*requests):
        reader, writer = await asyncio.open_connection(address.hostname, address.port)
        writer.write("".join(f"{line}\r\nHost: a\r\n{more}\r\n" for line, more in requests).encode())
        answer = await asyncio.wait_for(reader.read(), 20)
        writer.close()
        return answer

    wanted, close = f"GET /v1/sealed/{sealed_files.hidden(name)} HTTP/1.1", "Connection: close\r\n"
    head, _, body = (await ask((wanted, close))).partition(b"\r\n\r\n")
    assert sealed_files.cipher(name).update(body) == data
    assert name.rpartition(".")[2].encode() not in head
    assert np.mean(np.frombuffer(body, np.uint8) == np.frombuffer(data, np.uint8)) < 0.01
    for as_proxies_ask in (wanted.replace("/1.1", "/1.0"), ""), (wanted, "Via: 1.1 a\r\nVia: 1.1 b\r\n"):
        assert (await ask(as_proxies_ask)).partition(b"\r\n\r\n")[2] == body
    head, _, body = (await ask((wanted.replace("GET", "HEAD"), ""))).partition(b"\r\n\r\n")
    assert b"Content-Length: %d" % len(data) in head and not body
    bearer = f"Authorization: Bearer {phone.token}\r\n"
    for line in (
        f"GET /v1/files/{name} HTTP/1.1",
        f"GET /v1/files/{name} HTTP/1.0",
        f"GET /v1/sealed/{name} HTTP/1.1",
        f"GET /v1/sealed/../files/{name} HTTP/1.1",
        f"GET /v1/sealed/../files/{name} HTTP/1.0",
        "GET /v1/info HTTP/1.1",
        "GET /v1/versions/latest HTTP/1.1",
        "GET /metrics HTTP/1.1",
        "POST /v1/check-in HTTP/1.1",
        f"PUT /v1/updates/{'0' * 32} HTTP/1.1",
    ):
        assert (await ask((line, bearer + close))).startswith(b"HTTP/1.1 404"), line
    # A connection that was served once is still the plain port's.
    async with aiohttp.ClientSession() as session:
        for path in "sealed/00", "info", "sealed/00", f"files/{name}":
            async with session.get(f"http://{address.netloc}/v1/{path}") as answer:
                assert answer.status == 404


async def test_a_refusal_does_not_name_the_file(start_cluster, checkpoint):
    cluster = await start_cluster(checkpoint=checkpoint, sealed_files=True)
    async with phone_of(cluster, []) as phone:
        invitation = await phone.check_in(Profile(2))
        name = (await phone.manifest(invitation)).layers[0].float32.name
    await cluster.storage[0].kill()
    async with aiohttp.request("GET", invitation.sealed_url + sealed_files.hidden(name)) as answer:
        assert answer.status == 503
        assert name.rpartition(".")[2] not in await answer.text()


FAULTS = ["shut", "silent", "busy", "final", "page", "redirect", "flipped", "cut", "forged and cut", "long"]
FAULTS += ["nested", "trickling", "trickling its head"]


@pytest.mark.parametrize("spoiled", ["manifest", "weights"])
async def test_a_phone_falls_back_on_any_failure(start_cluster, checkpoint, spoiled, tmp_path):
    strays = []

    async def edge(request):
        async with aiohttp.request("GET", cluster.urls[0] + request.path) as origin:
            body = await origin.read()
        if (len(body) < 100_000) != (spoiled == "manifest"):
            return web.Response(body=body)
        if fault == "shut":
            request.transport.abort()
        if fault == "silent":
            await asyncio.Event().wait()
        if fault in ("busy", "final"):
            refusal = (
                Refusal(Reason.OVERLOADED, "", 3600) if fault == "busy" else Refusal(Reason.NOT_FOUND, "")
            )
            return web.Response(status=refusal.reason.status, body=msgspec.json.encode(refusal.problem))
        if fault == "nested":
            return web.Response(status=404, text='{"a":' + "[" * 200_000)
        if fault.startswith("trickling"):
            start = b"HTTP/1.1 200 OK\r\n" + (b"A: " if fault.endswith("head") else b"\r\n")
            for piece in itertools.chain([start], itertools.repeat(b"a")):
                request.transport.write(piece)
                await asyncio.sleep(0.1)
        if fault == "redirect":
            raise web.HTTPFound("/stray")
        if fault.endswith("cut"):
            await (answer := web.StreamResponse(headers={"Content-Length": str(len(body))})).prepare(request)
            await answer.write((body if fault == "cut" else bytes(len(body)))[: len(body) // 2])
            await asyncio.sleep(0.05)
            request.transport.close()
            return answer
        flipped = body[:-1] + bytes([body[-1] ^ 1])
        return web.Response(body={"flipped": flipped, "long": flipped * 2}.get(fault, b"<p>Log in</p>"))

    async def stray(request):
        strays.append(request)
        return web.Response()

    app = web.Application()
    app.add_routes([web.get("/v1/sealed/{name}", edge), web.get("/stray", stray)])
    async with Server(app) as cdn:
        settings = QUICK | {"sealed_url": str(cdn.make_url("/v1/sealed"))}
        cluster = await start_cluster(checkpoint=checkpoint, aggregator_settings=settings)
        for fault in FAULTS:
            asked, cache = [], tmp_path / fault
            async with phone_of(cluster, asked, cache_dir=cache, timeouts=Timeouts(first_s=1)) as phone:
                assert_same(await phone.download(await phone.latest(), "float32"), checkpoint)
            assert any("/v1/sealed/" in url for url in asked), fault
            assert any("/v1/files/" in url for url in asked), fault
            assert all(names.matches(path.name, path.read_bytes()) for path in cache.iterdir()), fault
    assert not strays


async def test_each_new_version_is_sealed_and_an_old_one_is_fetched_by_name(start_cluster, tiny_checkpoint):
    cluster = await start_cluster(sealed_files=True)
    first = await cluster.operator.version()
    for number in (1, 2, 3):
        for name in "abcd":
            async with phone_of(cluster, [], name) as phone:
                invitation = await phone.check_in(Profile(2))
                await phone.submit(invitation, {0: np.full(72, 0.01, np.float32)}, 10)
        await Phones(cluster, tiny_checkpoint.layout).published(number)
        async with phone_of(cluster, asked := []) as phone:
            await phone.download(await phone.latest())
        assert not [url for url in asked if "/v1/files/" in url]
    async with phone_of(cluster, asked := []) as phone:
        assert_same(await phone.download(first), tiny_checkpoint)
    assert [url for url in asked if "/v1/files/" in url]


@pytest.mark.parametrize("setting", ["files_url", "sealed_url"])
async def test_no_download_through_a_cdn_is_larger_than_it_caches(
    start_cluster, checkpoint, tmp_path, setting
):
    sizes = []

    async def relay(request):
        ranged = {name: request.headers[name] for name in ["Range"] if name in request.headers}
        async with aiohttp.request("GET", cluster.urls[0] + request.path, headers=ranged) as answer:
            sizes.append(len(body := await answer.read()))
            return web.Response(body=body, status=answer.status, headers=answer.headers)

    (app := web.Application()).router.add_get("/{path:.*}", relay)
    async with Server(app) as cdn:
        place = {setting: str(cdn.make_url(f"/v1/{setting[:-4]}/")), "cdn_file_mb": 1}
        cluster = await start_cluster(checkpoint=checkpoint, aggregator_settings=QUICK | place)
        async with phone_of(cluster, [], cache_dir=tmp_path / "cache") as phone:
            invitation = await phone.invitation(Profile(2))
            assert_same(model := await phone.download(invitation, "float32"), checkpoint)
            file = model.manifest.layers[1].float32
            os.truncate(tmp_path / "cache" / file.name, file.size_bytes - 77)
            assert_same(await phone.download(invitation, "float32"), checkpoint)
    assert max(sizes) == 1 << 20 and sizes[-1] == 77
    assert names.matches(file.name, await cluster.operator.file(file.name)), "for phones that know no parts"
    for absent in f"{invitation.base.manifest}.float32", f"{file.name}.5-5", f"{file.name}.0-9999999":
        async with aiohttp.request("GET", f"{cluster.urls[0]}/v1/files/{absent}") as answer:
            assert answer.status == 404
