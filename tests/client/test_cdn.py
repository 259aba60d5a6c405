"""Every download goes through the CDN, even one that caches only by extension."""

import asyncio
from collections import Counter

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as Server

from layerfold.aggregator.settings import AggregatorSettings
from layerfold.client import Client, Timeouts
from layerfold.client.machine import fetching
from layerfold.client.servers import Servers, open_session
from layerfold.errors import LayerfoldError, Unavailable
from layerfold.protocol import names, tokens
from layerfold.protocol.messages import Profile
from layerfold.protocol.reasons import Reason
from layerfold.support import config
from tests.client.fake_aggregator import refuse


@pytest.mark.parametrize("slash", ["", "/"])
async def test_invitations_releases_and_versions_all_use_the_cdn(start_cluster, slash):
    cached, asked, misses = {}, Counter(), Counter()

    async def edge(request):
        asked[name := request.match_info["name"]] += 1
        if name not in cached or not name.endswith(".bin"):
            misses[name] += 1
            async with aiohttp.request("GET", f"{cluster.urls[0]}/v1/files/{name}") as answer:
                if answer.status != 200:
                    return web.Response(status=answer.status, body=await answer.read())
                cached[name] = await answer.read()
        return web.Response(body=cached[name])

    app = web.Application()
    app.router.add_get("/models/{name}", edge)
    async with Server(app) as cdn:
        cluster = await start_cluster(aggregator_settings={"files_url": f"{cdn.make_url('/models')}{slash}"})
        await cluster.operator.release(0)
        token = tokens.sign(cluster.maker_keys["maker-0"], "phone", maker="maker-0", subject="p")
        for ask in ("check_in", "release", "latest"):
            async with Client(cluster.urls, token) as phone:
                answer = await getattr(phone, ask)(*[Profile(2)] * (ask == "check_in"))
                if ask == "check_in":
                    assert answer.files_url.endswith("/models/"), "older clients only join the two"
                await phone.download(getattr(answer, "target", answer), "float32")
    assert len(asked) == 4, "the manifest, the frozen tensors, an asset and the bundle"
    assert (set(asked.values()), set(misses.values())) == ({3}, {1})


@pytest.mark.parametrize("fault", ["busy", "silent", "trickling", "spoiling", "forgetful", "apologising"])
async def test_check_in_and_latest_answer_while_the_cdn_is_down(start_cluster, fault):
    async def edge(request):
        if fault == "silent":
            await asyncio.Event().wait()
        if fault == "forgetful":
            return refuse(Reason.NOT_FOUND)
        if fault == "apologising":  # With no length, its page looks like the start of the file.
            await (answer := web.StreamResponse()).prepare(request)
            await answer.write(b"<p>Back soon</p>")
            return answer
        if fault == "trickling":
            await (answer := web.StreamResponse()).prepare(request)
            for byte in await cluster.operator.file(request.match_info["name"].removesuffix(".bin")):
                await answer.write(bytes([byte]))
                await asyncio.sleep(0.2)
        return web.Response(status=503 if fault == "busy" else 200, text="down")

    app = web.Application()
    app.router.add_get("/{name}", edge)
    async with Server(app) as cdn:
        cluster = await start_cluster(aggregator_settings={"files_url": str(cdn.make_url("/"))})
        token = tokens.sign(cluster.maker_keys["maker-0"], "phone", maker="maker-0", subject="p")
        phone, reader = (Client(cluster.urls, token, timeouts=Timeouts(first_s=1)) for _ in range(2))
        async with phone, reader, asyncio.timeout(30):
            answer, latest = await asyncio.gather(phone.check_in(Profile(2)), reader.latest())
    assert answer.base == latest and phone.next_check_in_at


TRICKLES = {
    "head": (b"200 OK\r\nA: ", b"a"),
    "file": (b"200 OK\r\n\r\n", b"a"),
    "refusal": (b"503 Busy\r\n\r\n", b" "),
    "empty blocks": (b"200 OK\r\nContent-Encoding: deflate\r\n\r\nx\x9c", b"\0\0\0\xff\xff"),
}


@pytest.mark.parametrize("what", TRICKLES)
async def test_a_cdn_that_trickles_is_given_up(what):
    async def edge(request):
        request.transport.write(b"HTTP/1.1 " + TRICKLES[what][0])
        while True:
            request.transport.write(TRICKLES[what][1])
            await asyncio.sleep(0.05)

    app, name = web.Application(), names.version_file(0, "weights", b"{}").name
    app.router.add_get("/{name}", edge)
    async with Server(app) as cdn, open_session() as session, asyncio.timeout(30):
        timeouts = Timeouts(first_s=0.3, idle_s=0.3, transfer_patience_s=0)
        servers = Servers([str(cdn.make_url(""))], session, timeouts)
        with pytest.raises(Unavailable, match="no answer in time"):
            await fetching.fetch(servers, None, fetching.Source("/", ""), name, 100_000)


async def test_a_manifest_waits_for_the_cdn_if_a_front_end_passes_no_files():
    name, asked = names.version_file(0, "manifest", b"{}").name, Counter()

    async def answer(request):
        asked[place := request.match_info["place"]] += 1
        status = 403 if place == "v1/files" else 503 if asked[place] < 5 else 200
        return web.Response(status=status, body=b"{}")

    app = web.Application()
    app.router.add_get("/{place:cdn|v1/files}/{name}", answer)
    async with Server(app) as front, open_session() as session:
        servers, cdn = Servers([str(front.make_url(""))], session, Timeouts()), fetching.Source("/cdn/", "")
        assert await fetching.fetch(servers, None, cdn, name, 100, may_fall_back=True) == b"{}"
    assert asked == {"cdn": 5, "v1/files": 4}


@pytest.mark.parametrize("url", ["cdn.example.com/files", "https://", "https://cdn.example.com/?key=1", ""])
def test_a_files_url_that_no_phone_could_use_is_refused(url):
    with pytest.raises(LayerfoldError, match="files_url"):
        config.convert({"storage": ["http://127.0.0.1:1"], "files_url": url}, AggregatorSettings, "file")
