"""Servers started from the folders of `layerfold certs`, untouched, and servers that must not start."""

import asyncio
import os
import ssl
import sys
import tomllib
from contextlib import AsyncExitStack

import aiohttp
import pytest
import tomli_w
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from layerfold import storage
from layerfold.errors import LayerfoldError
from layerfold.local import Node
from layerfold.local.ports import Ports
from layerfold.operator import settings
from layerfold.operator.client import OperatorClient
from layerfold.operator.initialise import first_config, initialise
from layerfold.storage import gateway, messages
from layerfold.storage.node.etcd.child import find_etcd
from layerfold.support import tls
from layerfold.trust import keys
from layerfold.trust.authority import Authority
from tests.trust.callers import Phone, call, layerfold, published


@pytest.fixture
async def start_server():
    async with AsyncExitStack() as stack:

        async def start(role, url, directory, context=None):
            node = Node(role, url, directory, [sys.executable, "-m", "layerfold", role], os.environ, context)
            stack.push_async_callback(node.kill)
            await node.start()
            return node

        yield start


@pytest.fixture
def ports():
    ports = Ports()
    yield ports.reserve(), ports.reserve()
    ports.release()


@pytest.mark.skipif(
    not find_etcd() or sys.platform != "linux", reason="needs etcd, and 127.0.0.2 on loopback"
)
async def test_a_round_over_tls_and_no_way_in_without_a_certificate(
    tmp_path, ports, start_server, tiny_checkpoint, tiny_settings
):
    hosts, folder = ["localhost", "127.0.0.2", "127.0.0.3"], tmp_path / "certs"
    made = await layerfold(
        *("certs", folder, "--data-dir", tmp_path / "data"),
        *("--storage", ",".join(f"{host}:{ports[0]}" for host in hosts)),
        *("--aggregator", ",".join(f"{host}:{ports[1]}" for host in hosts[:2])),
    )
    assert made.returncode == 0, made.stderr
    operator = settings.load(folder / "operator/operator.toml")
    inside, outside = tls.client_context(operator.cluster_tls), operator.ssl_context()

    def start(role, host, url):
        place = folder / "hosts" / host
        copy = tmp_path / f"{role}-{host}"
        copy.mkdir()
        for file in place.iterdir():
            (copy / ("settings.toml" if file.stem == role else file.name)).write_bytes(file.read_bytes())
        return start_server(role, url, copy, inside)

    nodes = await asyncio.gather(
        *(start("storage", host, url) for host, url in zip(hosts, operator.storage, strict=True)),
        *(start("aggregator", host, url) for host, url in zip(hosts, operator.aggregators, strict=False)),
    )
    key = Ed25519PrivateKey.generate()
    config = first_config(tiny_settings, keys.load_key(folder / "operator/operator.key"), {"acme": key})
    async with storage.connect(operator.storage, operator.cluster_tls) as cluster:
        await initialise(cluster.ledger, cluster.blobs, tiny_checkpoint, config, patience_s=120)
    await asyncio.gather(*(node.ready() for node in nodes))

    phones = [Phone([operator.aggregators[i % 2]], key, "acme", f"p{i}", outside) for i in range(4)]
    receipts = await asyncio.gather(*(phone.take_part() for phone in phones))
    assert [receipt.round for receipt in receipts] == [1] * 4
    client = OperatorClient(operator.aggregators, operator.operator_token(), outside)
    await published(client, 1)
    assert (await client.status()).history[-1].by_layer == [4, 0, 0, 0]

    def showing(identity):
        return tls.client_context(tls.Identity(str(identity[0]), str(identity[1]), operator.ca))

    stranger = Authority.open_or_create(tmp_path / "other").issue("stranger", hosts)
    for_phones = folder / "hosts/localhost/phones.crt", folder / "hosts/localhost/phones.key"
    visitors = outside, showing((stranger.cert, stranger.key)), showing(for_phones)
    for host in hosts:
        doors = {ports[0]: "/v1/node", ports[0] + 1: "/version", ports[0] + 2: "/version"}
        for port, path in doors.items():
            assert (await call(f"https://{host}:{port}{path}", tls=inside))[0] == 200
            # The blob server lets a caller with no certificate in, for the health checks alone.
            for visitor in visitors[port == ports[0] :]:
                with pytest.raises((aiohttp.ClientError, ssl.SSLError)):
                    await call(f"https://{host}:{port}{path}", tls=visitor)
            with pytest.raises(aiohttp.ClientError):
                await call(f"http://{host}:{port}{path}", raise_for_status=True)
    routes = [path for path in vars(messages).values() if isinstance(path, str) and path.startswith("/")]
    async with aiohttp.ClientSession(operator.storage[0]) as monitor:
        for path in (*routes, gateway.TXN, f"{messages.BLOBS}/x", "/metrics", "/healthz", "/readyz"):
            for method in ("GET", "HEAD", "POST"):
                async with monitor.request(method, path, ssl=outside) as answer:
                    is_health = method != "POST" and path in ("/healthz", "/readyz")
                    assert answer.status == (200 if is_health else 403), (method, path)
    with pytest.raises(aiohttp.ClientError):
        await call(f"http://localhost:{ports[1]}/v1/info", raise_for_status=True)


async def test_an_aggregator_that_wants_client_certificates_answers_health_checks_without_one(start_cluster):
    cluster = await start_cluster(tls=True)
    node = cluster.aggregators[0]
    await node.kill()
    values = tomllib.loads(node.config_path.read_text())
    values["tls"]["ca"] = cluster.identity.ca
    node.config_path.write_text(tomli_w.dumps(values))
    await node.start()
    await node.ready()
    for path, status in {"/healthz": 200, "/readyz": 200, "/v1/info": 403, "/metrics": 403, "/": 403}.items():
        assert (await call(node.url + path, tls=cluster.ssl_context))[0] == status, path
    status, problem = await call(f"{node.url}/v1/updates/{'0' * 32}", tls=cluster.ssl_context)
    assert (status, problem["final"]) == (503, False) and "client certificate" in problem["message"]
    assert (await call(node.url + "/v1/info", tls=tls.client_context(cluster.identity)))[0] == 200


# 0.0.0.0 is not loopback, and yet is this machine: a guard that fails sends nothing elsewhere.
@pytest.mark.parametrize(
    ("role", "listen_on", "storage_on", "statement"),
    [
        ("storage", "0.0.0.0", "127.0.0.1", "private_network"),
        ("aggregator", "0.0.0.0", "127.0.0.1", "proxy_ends_tls"),
        ("aggregator", "127.0.0.1", "0.0.0.0", "private_network"),
    ],
)
async def test_off_loopback_a_server_needs_tls_or_the_operators_statement(
    tmp_path, ports, start_server, role, listen_on, storage_on, statement
):
    storage_url, port = f"http://{storage_on}:{ports[0]}", ports[role == "aggregator"]
    values = {"name": "a", "listen": f"{listen_on}:{port}"} | {
        "storage": {"data_dir": "data", "nodes": {"a": storage_url}, "ledger": "sqlite"},
        "aggregator": {"scratch_dir": "data", "storage": [storage_url], "seal_key": "seal.key"},
    }[role]
    (tmp_path / "seal.key").write_text("ab" * 32)

    async def start_with(**more):
        (tmp_path / "settings.toml").write_text(tomli_w.dumps(values | more))
        return await start_server(role, f"http://127.0.0.1:{port}", tmp_path)

    with pytest.raises(LayerfoldError, match=rf"(?s)has exited.*{statement}"):
        await start_with()
    if statement == "private_network" and role == "aggregator":
        with pytest.raises(LayerfoldError, match="has exited"):
            await start_with(proxy_ends_tls=True)
    assert (await start_with(**{statement: True})).running
