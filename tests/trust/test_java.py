"""The Java phone of examples/java, against real servers."""

import asyncio
import json
import os
import re
import shutil
import ssl
import subprocess
import time
from contextlib import asynccontextmanager, closing, suppress
from datetime import datetime
from pathlib import Path
from urllib.parse import urlsplit

import msgspec
import numpy as np
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as Server
from msgspec.structs import replace

from layerfold import storage
from layerfold.models import Checkpoint
from layerfold.operator import rekey
from layerfold.protocol import tensors, tokens
from layerfold.protocol.codes import encode_factored, encode_int4
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.messages import Profile, Receipt
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.protocol.recipe import RecipeSettings
from layerfold.trust.authority import Authority
from layerfold.trust.keys import create_key
from tests.client.front_end import front_end
from tests.learning.test_codes import documented
from tests.trust.callers import call, layerfold, model_of, published, run
from tests.trust.test_renewal import sign_again

pytestmark = pytest.mark.skipif(not shutil.which("javac"), reason="needs a JDK, 17 or later")

EXAMPLE = Path(__file__).parents[2] / "examples/java"


def compiled(source, folder):
    flags = ["-J-XX:TieredStopAtLevel=1", "--release", "17"]
    subprocess.run(["javac", *flags, "-d", folder, *source.glob("*.java")], check=True)
    return folder


@pytest.fixture(scope="module")
def classes(tmp_path_factory):
    return compiled(EXAMPLE, tmp_path_factory.mktemp("classes"))


@pytest.fixture
def checkpoint():
    """Files of a few hundred BLAKE3 chunks, with names that JSON must escape."""
    layers = tuple(
        Layer(f"b{i}", (TensorSpec(f'b{i}."é"', (301, 333)), TensorSpec(f"b{i}.a", (7,)))) for i in range(3)
    )
    rng = np.random.default_rng(0)
    tensors = {
        spec.name: rng.standard_normal(spec.shape, np.float32) for layer in layers for spec in layer.tensors
    }
    return Checkpoint(Layout(layers, ()), tensors, {})


async def java_phone(classes, cluster, urls, manifest_key=None, flags=()):
    token = tokens.sign(cluster.maker_keys["maker-0"], "phone", maker="maker-0", subject="java")
    _, info = await call(f"{cluster.urls[0]}/v1/info", tls=cluster.ssl_context)
    return await run(
        *("java", "-XX:TieredStopAtLevel=1", *flags, "-cp", classes, "Phone", ",".join(urls)),
        *(manifest_key or info["manifest_key"], *([cluster.identity.ca] if cluster.identity else [])),
        env=os.environ | {"LAYERFOLD_TOKEN": token},
    )


async def check_round(cluster, checkpoint, done, is_lean=True):
    assert done.returncode == 0, done.stderr
    receipt = json.loads(done.stdout)
    trained = {f"b{layer['layer']}" for layer in receipt["layers"]}
    model = await model_of(cluster, receipt["round"])
    assert len(trained) == 2 and model.manifest.round.phones == 1
    for name, old in checkpoint.tensors.items():
        expected = -old / 1024 * (name.partition(".")[0] in trained)
        moved = model.tensors[name] - old
        if is_lean and old.ndim == 2 and expected.any():
            assert 0.08 < np.linalg.norm(moved - expected) / np.linalg.norm(expected) < 0.095
            assert np.vdot(moved, expected) / np.vdot(expected, expected) == pytest.approx(1, abs=0.003)
        else:
            np.testing.assert_allclose(moved, expected, atol=1e-6)


async def test_java_reads_the_documented_6_bit_vector_and_bfloat16_and_packs_as_python_does(classes):
    vector, layer, packed = documented("int6")
    half = tensors.encode({"w": np.array(vector["values"], tensors.DTYPES["BF16"])})
    (classes / "Read.java").write_text("""
        class Read {
            public static void main(String[] args) throws Exception {
                var wanted = Json.parse(args[0].getBytes()).items();
                for (int i = 1; i < args.length; i++) {
                    var read = Safetensors.read(java.util.HexFormat.of().parseHex(args[i]), wanted);
                    System.out.println(java.util.Arrays.toString(read.get(0).values()));
                }
                var shape = Json.parse("[64, 17]".getBytes());
                float[] delta = new float[64 * 17];
                for (int i = 0; i < delta.length; i++) delta[i] = (i * i % 101 - 50) * (i % 17);
                for (var wire : Safetensors.Wire.values()) {
                    var sent = java.util.List.of(new Safetensors.Tensor("w", shape, delta));
                    byte[] body = Safetensors.write(sent, java.util.Map.of(), wire);
                    System.out.println(java.util.HexFormat.of().formatHex(body));
                }
            }
        }""")
    subprocess.run(["javac", "-J-XX:TieredStopAtLevel=1", "-cp", classes, classes / "Read.java"], check=True)
    wanted = msgspec.json.encode(layer.tensors).decode()
    done = await run("java", "-cp", classes, "Read", wanted, packed.hex(), half.hex())
    lines, place = done.stdout.splitlines(), np.arange(64 * 17).reshape(64, 17)
    assert [json.loads(line) for line in lines[:2]] == [vector["values"]] * 2
    delta = np.float32((place**2 % 101 - 50) * (place % 17))
    for line, ours in zip(lines[2:], (delta, encode_int4(delta), encode_factored(delta)), strict=True):
        np.testing.assert_equal(tensors.view(bytes.fromhex(line)).tensors["w"].array(), ours)


async def test_java_completes_a_round_over_tls(classes, start_cluster, tiny_settings, checkpoint):
    cluster = await start_cluster(replace(tiny_settings, goal=1, quorum=1), checkpoint, tls=True)
    wrong_key = tokens.public_hex(cluster.operator_key)
    refused = await java_phone(classes, cluster, cluster.urls, wrong_key)
    assert refused.returncode == 1 and "not signed" in refused.stderr

    never_started = cluster.add_aggregator().url
    before = time.time()
    done = await java_phone(classes, cluster, [never_started, cluster.urls[0]])
    await check_round(cluster, checkpoint, done)
    assert datetime.fromisoformat(re.search("due at (.+)", done.stderr)[1]).timestamp() > before


async def test_java_needs_only_the_root_key(classes, start_cluster, tiny_settings, checkpoint, tmp_path):
    cluster = await start_cluster(replace(tiny_settings, goal=1, quorum=1), checkpoint, tls=True)
    root_key = tokens.public_hex(create_key(tmp_path / "root"))
    await layerfold("keys", "replace", tmp_path / "root", "--config", cluster.config_path)
    cluster.identity = None  # So the phone gets no CA file.
    refused = await java_phone(
        classes, cluster, cluster.urls, f"root:{tokens.public_hex(cluster.operator_key)}"
    )
    assert refused.returncode == 1 and "not signed with the root key" in refused.stderr
    await check_round(
        cluster, checkpoint, await java_phone(classes, cluster, cluster.urls, f"root:{root_key}")
    )


async def test_java_can_require_a_budget(classes, start_cluster, tiny_settings, checkpoint):
    cluster = await start_cluster(tiny_settings, checkpoint)

    async def requiring(epsilon):
        return await java_phone(classes, cluster, cluster.urls, flags=[f"-Dlayerfold.maxEpsilon={epsilon}"])

    assert "no privacy budget" in (await requiring(8)).stderr
    assert (await cluster.status()).round.counted == 0
    await cluster.operator.change_settings({"privacy": {"epsilon": 8}})
    await cluster.operator.end_round(1)
    await published(cluster.operator, 1)
    assert "no privacy budget" in (await requiring(7)).stderr
    assert json.loads((await requiring(8)).stdout)["blinded"]


async def test_java_takes_part_after_a_restore(classes, start_cluster, tiny_settings, checkpoint, tmp_path):
    """A restore makes version numbers too large for an `int`."""
    old, cluster = await asyncio.gather(
        start_cluster(replace(tiny_settings, goal=1, quorum=1), checkpoint), start_cluster(checkpoint=None)
    )
    await layerfold("backup", tmp_path / "backup", "--config", old.config_path)
    await layerfold("restore", tmp_path / "backup", "--config", cluster.config_path)
    await cluster.ready()
    await layerfold("resume", "--without-privacy", "--config", cluster.config_path)
    cluster.maker_keys = old.maker_keys
    done = await java_phone(classes, cluster, cluster.urls)
    await check_round(cluster, checkpoint, done)
    assert f"training version {json.loads(done.stdout)['round'] - 1}" in done.stderr


@asynccontextmanager
async def bad_link(url, events):
    """Spoils one download, cuts one upload part of the way, and loses one receipt."""

    def first(event):
        return event not in events and not events.append(event)

    async def relay(reader, writer, upward):
        sent = 0
        with suppress(ConnectionError):
            while data := await reader.read(65_536):
                sent += len(data)
                if upward and b"PATCH /v1/updates/" in data:
                    first("resumed")
                if upward and sent > 300_000 and first("cut"):
                    break
                if not upward and b'"multiplier"' in data and first("lost receipt"):
                    break
                if not upward and sent > 200_000 and first("spoilt"):
                    data = data[:-1] + bytes([data[-1] ^ 1])
                writer.write(data)
                await writer.drain()
        writer.close()

    async def connect(phone_reader, phone_writer):
        reader, writer = await asyncio.open_connection("127.0.0.1", urlsplit(url).port)
        await asyncio.gather(relay(phone_reader, writer, True), relay(reader, phone_writer, False))

    async with await asyncio.start_server(connect, "127.0.0.1") as server:
        yield f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"


async def test_java_is_counted_once_over_a_bad_link(classes, start_cluster, tiny_settings, checkpoint):
    recipe = RecipeSettings(wire="float32", precision="float32")
    cluster = await start_cluster(replace(tiny_settings, goal=1, quorum=1, recipe=recipe), checkpoint)
    events = []
    async with bad_link(cluster.urls[0], events) as url:
        done = await java_phone(classes, cluster, [url])
    await check_round(cluster, checkpoint, done, is_lean=False)
    assert events == ["spoilt", "cut", "resumed", "lost receipt"]
    assert "does not match its hash" in done.stderr


@asynccontextmanager
async def watched_link(url, watch):
    """`await watch(data, writer)` sees what the phone sends before the server does, and may cut the link."""

    async def relay(reader, writer, back=None):
        with suppress(ConnectionError):
            while (data := await reader.read(65_536)) and not (back and await watch(data, back) == "cut"):
                writer.write(data)
                await writer.drain()
        writer.close()

    async def connect(phone_reader, phone_writer):
        with suppress(ConnectionError), closing(phone_writer):
            reader, writer = await asyncio.open_connection("127.0.0.1", urlsplit(url).port)
            await asyncio.gather(relay(phone_reader, writer, phone_writer), relay(reader, phone_writer))

    async with await asyncio.start_server(connect, "127.0.0.1") as server:
        yield f"{urlsplit(url).scheme}://127.0.0.1:{server.sockets[0].getsockname()[1]}"


def request_in(data):
    """Its method, its route and any `Upload-Offset`."""
    if line := re.match(rb"([A-Z]+) /v1/([a-z-]+)\S* HTTP/1.1\r\n", data):
        return b" ".join([*line.groups(), *re.findall(rb"\r\nUpload-Offset: (\d+)", data)]).decode()
    return None


async def test_java_resumes_where_it_was_cut_and_then_leaves_a_silent_server_with_offset_0(
    classes, start_cluster, tiny_settings, checkpoint
):
    recipe = RecipeSettings(wire="float32", precision="float32")
    settings = replace(tiny_settings, goal=1, quorum=1, recipe=recipe)
    cluster = await start_cluster(settings, checkpoint, aggregators=2)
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
        done = await java_phone(classes, cluster, [first, second])
        is_over.set()
    await check_round(cluster, checkpoint, done, is_lean=False)
    assert re.fullmatch(r"PUT updates,PATCH updates [1-9]\d*", ",".join(sends))
    assert later[-2:] == ["GET updates", "PATCH updates 0"]


async def test_java_stays_with_its_server_while_each_cut_is_further_on(
    classes, start_cluster, tiny_settings, checkpoint
):
    recipe = RecipeSettings(wire="float32", precision="float32")
    cluster = await start_cluster(replace(tiny_settings, goal=1, quorum=1, recipe=recipe), checkpoint)
    sends, sent_bytes, elsewhere = [], 0, []

    async def send_nothing_from_offset_0(head):
        reader, writer = await asyncio.open_connection("127.0.0.1", urlsplit(cluster.urls[0]).port)
        with closing(writer):
            head = re.sub(rb"Upload-Offset: \d+", b"Upload-Offset: 0", head)
            writer.write(head + b"\r\nExpect: 100-continue\r\n\r\n")
            await reader.readuntil(b"100 Continue")
            writer.write_eof()
            await reader.read()

    async def cut_often(data, _):
        nonlocal sent_bytes
        if data.startswith((b"PUT /v1/", b"PATCH /v1/")):
            sends.append(request_in(data))
            sent_bytes = 0
            if len(sends) == 5:  # The server loses the start, and the second pass must count as well.
                await send_nothing_from_offset_0(data.partition(b"\r\n\r\n")[0])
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
        done = await java_phone(classes, cluster, [first, second])
    await check_round(cluster, checkpoint, done, is_lean=False)
    assert sends[5] == "PATCH updates 0" and len(sends) == 9 and not elsewhere, done.stderr


async def test_java_is_counted_though_the_keys_are_replaced_twice_in_its_round(
    classes, start_cluster, tiny_settings, checkpoint, tmp_path
):
    """Its keyring is older than its invitation, and the next one is newer, which revokes its ticket too."""
    cluster = await start_cluster(replace(tiny_settings, goal=1, quorum=1), checkpoint)
    root, requests = create_key(tmp_path / "root"), []
    async with storage.connect(cluster.storage_urls) as nodes:
        await rekey.endorse(nodes.ledger, root, "", new_keys=False)

        async def replace_keys(data, _):
            if (request := request_in(data)) and requests[-1:] != [request]:
                requests.append(request)
                if len(requests) in (2, 4):
                    await rekey.endorse(nodes.ledger, root, "", new_keys=True)

        async with watched_link(cluster.urls[0], replace_keys) as url:
            done = await java_phone(classes, cluster, [url], f"root:{tokens.public_hex(root)}")
    await check_round(cluster, checkpoint, done)
    assert requests == [
        *("GET info", "POST check-in", "GET files", "GET info", "GET versions", "GET files"),
        *("GET updates", "POST check-in", "GET updates", "PUT updates"),
    ]


async def test_java_follows_a_new_authority(classes, start_cluster, tiny_settings, checkpoint, tmp_path):
    cluster = await start_cluster(replace(tiny_settings, goal=1, quorum=1), checkpoint, tls=True)
    root_key, config = tokens.public_hex(create_key(tmp_path / "root")), ("--config", cluster.config_path)
    await layerfold("keys", "endorse", tmp_path / "root", *config)
    connections, has_keyring, is_replaced = set(), asyncio.Event(), asyncio.Event()

    async def hold_all_but_the_first(_, writer):
        if connections - {writer} and not is_replaced.is_set():
            has_keyring.set()
            await is_replaced.wait()
        connections.add(writer)

    async with watched_link(cluster.urls[0], hold_all_but_the_first) as url:
        cluster.identity = None
        phone = asyncio.create_task(java_phone(classes, cluster, [url], f"root:{root_key}"))
        await asyncio.wait_for(has_keyring.wait(), 90)
        sign_again(cluster, Authority.replace(cluster.directory / "tls"))
        for node in cluster.storage + cluster.aggregators:
            await node.kill()
            await node.start()
        assert (await layerfold("keys", "replace", tmp_path / "root", *config)).returncode == 0
        is_replaced.set()
        done = await phone
    assert done.returncode == 0 and json.loads(done.stdout)["round"] == 1, done.stderr
    assert re.search("SSLHandshakeException.*\nfollowing keyring", done.stderr)


async def test_java_downloads_from_a_public_cdn_that_stalls_and_then_redirects(
    classes, start_cluster, tiny_settings, checkpoint, tmp_path
):
    public, store, ranges = Authority.open_or_create(tmp_path / "public"), tmp_path / "system.p12", []
    identity, context = public.issue("cdn", [], for_phones=True), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(identity.cert, identity.key)
    await run(
        "keytool", "-importcert", "-noprompt", "-file", public.ca, "-keystore", store, "-storepass", "secret"
    )

    async def edge(request):
        name = request.match_info["name"]
        if "manifest" in name:  # The phone gives this endless page up, and asks the aggregator.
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
    await (cdn := Server(app)).start_server(ssl=context)
    try:
        options = {"files_url": str(cdn.make_url("/")), "commit_interval_s": 0.05}
        settings = replace(tiny_settings, goal=1, quorum=1)
        cluster = await start_cluster(settings, checkpoint, tls=True, aggregator_settings=options)
        root_key = tokens.public_hex(create_key(tmp_path / "root"))
        await layerfold("keys", "endorse", tmp_path / "root", "--config", cluster.config_path)
        cluster.identity = None
        flags = (f"-Djavax.net.ssl.trustStore={store}", "-Djavax.net.ssl.trustStorePassword=secret")
        done = await java_phone(
            classes, cluster, cluster.urls, f"root:{root_key}", (*flags, "-Dlayerfold.idleSeconds=1")
        )
    finally:
        await cdn.close()
    assert done.returncode == 0 and json.loads(done.stdout)["round"] == 1, done.stderr
    assert "went silent" in done.stderr and ranges[:2] == [None, "bytes=100-"]
    assert done.stderr.count("trying again") == 1


async def test_java_takes_no_false_answer_for_its_update(classes, start_cluster, tiny_settings, checkpoint):
    """It gets a forged receipt, and once it is counted a bare 404 and the refusal of a spoiled request."""
    cluster = await start_cluster(replace(tiny_settings, goal=1, quorum=1), checkpoint)
    lies = ["forged", "bare", "spoiled"]

    async def lie(request, forward):
        if request.method == "PUT" and lies[:1] == ["forged"]:
            lies.pop(0)
            await request.read()
            receipt = Receipt(
                1, "maker-0", "java", request.path.rpartition("/")[2], 12, Profile(2), (), "0" * 128
            )
            return web.json_response(msgspec.to_builtins(receipt))
        answer = await forward()
        if lies and answer.status == 200 and request.path.startswith("/v1/updates/"):
            return (
                web.Response(status=404) if lies.pop(0) == "bare" else await forward(Authorization="Bearer x")
            )
        return answer

    async with front_end(cluster.urls[0], lie) as url:
        done = await java_phone(classes, cluster, [url, url])  # With one address, two lies in a row end it.
    assert not lies
    await check_round(cluster, checkpoint, done)


async def test_java_waits_out_a_busy_keyring_a_drain_and_a_balancer(
    classes, start_cluster, tiny_settings, checkpoint, tmp_path
):
    cluster = await start_cluster(replace(tiny_settings, goal=1, quorum=1), checkpoint)
    root, asked, drained_at_s = create_key(tmp_path / "root"), [], []
    async with storage.connect(cluster.storage_urls) as nodes:
        await rekey.endorse(nodes.ledger, root, "", new_keys=False)

    async def hinder(request, forward):
        asked.append(request.path)
        if len(asked) == 1:
            return web.Response(status=503)
        if request.path == "/v1/check-in" and len(drained_at_s) < 3:
            drained_at_s.append(time.monotonic())
            problem = msgspec.to_builtins(Refusal(Reason.DRAINING, "on cue", 0).problem)
            return web.json_response(problem, status=503, headers={"Layerfold-Reason": "draining"})
        answer = await forward()
        if "Upload-Offset" in answer.headers:  # As if another server held the start.
            answer.headers["Upload-Offset"] = "100"
        return answer

    async with front_end(cluster.urls[0], hinder) as url, asyncio.timeout(100):
        done = await java_phone(classes, cluster, [url], f"root:{tokens.public_hex(root)}")
    await check_round(cluster, checkpoint, done)
    assert drained_at_s[2] - drained_at_s[0] >= 0.6


async def test_java_does_not_check_in_again_once_its_manifest_has_used_every_attempt(
    start_cluster, tiny_settings, checkpoint, tmp_path
):
    """Thirty attempts take a quarter of an hour, so this phone is built with three."""
    source = shutil.copytree(EXAMPLE, tmp_path / "java")
    client = source / "Client.java"
    client.write_text(client.read_text("utf-8").replace("MAX_ATTEMPTS = 30", "MAX_ATTEMPTS = 3"), "utf-8")
    classes, asked = compiled(source, source), []
    cluster = await start_cluster(tiny_settings, checkpoint)

    async def without_files(request, forward):
        asked.append(request.path.split("/")[2])
        return web.Response(status=503) if asked[-1] == "files" else await forward()

    async with front_end(cluster.urls[0], without_files) as url:
        done = await java_phone(classes, cluster, [url])
    assert done.returncode == 1 and "the invitation's manifest" in done.stderr
    assert asked[asked.index("files") :] == ["files"] * 3
