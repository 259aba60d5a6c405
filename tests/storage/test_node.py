"""Settings, the data directory and the operator's view of a node."""

import json
import os
import signal
import socket
import struct
import subprocess
import sys

import aiohttp
import pytest
from msgspec.structs import replace

from layerfold.errors import LayerfoldError
from layerfold.storage.node import datadir
from layerfold.storage.node.datadir import DataDir
from layerfold.storage.node.serving import serve
from layerfold.storage.settings import StorageSettings, address
from layerfold.support.tls import Identity
from tests.storage.rig import Node, Rig, a_sum

ONE = {"a": "http://127.0.0.1:7400"}


@pytest.mark.parametrize(
    ("changes", "cause"),
    [
        ({"name": "b"}, "must include this node"),
        ({"nodes": {"a": "127.0.0.1:7400"}}, "looks like https://HOST:PORT"),
        ({"nodes": ONE | {"b,c": "http://127.0.0.1:1"}}, "begins with a letter or a digit"),
        ({"nodes": ONE | {"b": ONE["a"] + "/"}}, "the same URL"),
        ({"nodes": ONE | {"b": "http://127.0.0.1:1"}, "ledger": "sqlite"}, "not replicated"),
        ({"listen": "0.0.0.0:7400"}, "not loopback"),
        ({"listen": "7400"}, "HOST:PORT"),
        ({"cluster_tls": Identity("c", "k")}, "needs ca"),
        ({"cluster_tls": Identity("c", "k", "ca")}, "must start with https://"),
    ],
)
async def test_bad_settings_are_named_and_change_nothing(tmp_path, changes, cause):
    settings = StorageSettings(name="a", data_dir=str(tmp_path / "data"), nodes=ONE)
    with pytest.raises(LayerfoldError, match=cause):
        await serve(replace(settings, **changes))
    assert not list(tmp_path.iterdir())


async def test_a_data_directory_serves_one_node_of_one_format(tmp_path, monkeypatch):
    settings = StorageSettings(name="a", data_dir=str(tmp_path), nodes=ONE)

    async def refused(other, cause):
        with pytest.raises(LayerfoldError, match=cause):
            await DataDir(other).__aenter__()

    async with DataDir(settings) as data:
        data.etcd.mkdir()
        await refused(settings, "another storage node is using")
    await refused(replace(settings, name="b"), "belongs to node 'a'")
    await refused(replace(settings, ledger="sqlite"), "this node's ledger is in")
    monkeypatch.setattr(datadir, "DATA_FORMAT", 1)
    await refused(settings, "has format 2, and this release reads 1")


async def test_a_node_shows_its_state_to_monitors_and_operators(tmp_path):
    async with Rig(tmp_path, 1, ledger="sqlite") as rig, aiohttp.ClientSession() as session:
        (node,) = rig.nodes
        for path, words in (("healthz", "ok"), ("readyz", "ready"), ("metrics", "layerfold_storage_ready 1")):
            async with session.get(f"{node.url}/{path}", raise_for_status=True) as response:
                assert words in await response.text()
        assert all("event" in json.loads(line) for line in node.log.read_text().splitlines())

        config = tmp_path / "operator.toml"
        config.write_text(f'storage = ["{node.url}"]\naggregators = ["{node.url}"]\noperator_key = "unused"')

        def nodes(*arguments):
            command = [sys.executable, "-m", "layerfold", "nodes", *arguments, "--config", config]
            return subprocess.run(command, capture_output=True, text=True)

        [listed] = json.loads(nodes("list", "--json").stdout)
        assert listed.pop("free_bytes") > 0
        assert listed.items() >= {"name": "s0", "url": node.url, "ready": True, "detail": "ready"}.items()
        assert "no storage node 's9'. The nodes are s0" in nodes("retire", "s9").stderr


async def test_a_client_that_resets_is_not_taken_for_a_failed_disk(tmp_path):
    async with Rig(tmp_path, 1, ledger="sqlite") as rig, aiohttp.ClientSession() as session:
        (node,), name = rig.nodes, a_sum(data := os.urandom(100))
        await rig.blobs.put({name: data}, await rig.storage())
        write = f"POST /v1/blobs HTTP/1.1\r\nLayerfold-Blobs: {name}:100\r\nContent-Length: 100"
        node.signal(signal.SIGSTOP)
        for head in (f"GET /v1/blobs/{name} HTTP/1.1", write, "POST /v1/held HTTP/1.1\r\nContent-Length: 9"):
            with socket.create_connection(address(node.url)) as client:
                client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                client.sendall(f"{head}\r\n\r\n".encode())
        node.signal(signal.SIGCONT)
        assert [await rig.blobs.get(name) for _ in range(20)] == [data] * 20
        async with session.get(f"{node.url}/metrics") as response:
            assert "layerfold_storage_disk_errors_total 0.0" in await response.text()


async def test_a_second_host_with_a_nodes_settings_starts_no_ledger(tmp_path):
    async with Rig(tmp_path, 3) as rig:
        real, twin = rig.nodes[2], Node(rig, "s2")
        port = address(twin.url)[1]
        twin.data, life = tmp_path / "twin", (await real.info()).life
        rig.settings = {
            "listen": f"127.0.0.1:{port}",
            "etcd_client_port": port + 1,
            "etcd_peer_port": port + 2,
        }
        twin.start()
        try:
            await twin.says(f"another node answers at {real.url}")
        finally:
            twin.kill()
        assert not (twin.data / "etcd").exists()
        assert (await real.info()).life == life
