"""Causes of a stall, on real servers: what `status` and `/readyz` say, and that the remedy loses nothing."""

import asyncio
import contextlib
import json
import os
import re
import resource
import signal
import time
import tomllib
from pathlib import Path
from types import SimpleNamespace
from urllib.parse import urlsplit

import aiohttp
import numpy as np
import pytest
import tomli_w
from msgspec.structs import replace

from layerfold.client import Client
from layerfold.errors import Unavailable
from layerfold.local.ports import Ports
from layerfold.protocol import tokens
from layerfold.protocol.masking import MaskSettings
from layerfold.protocol.messages import Profile
from layerfold.protocol.weights import decode_manifest
from layerfold.sim.phones.clients import masking
from layerfold.storage import connect, gateway
from layerfold.storage.client.ledger import LedgerClient
from layerfold.storage.interfaces import Transaction
from layerfold.storage.node.datadir import DataDir
from layerfold.storage.settings import StorageSettings
from layerfold.support import config
from tests.kit.forwarder import Forwarder
from tests.kit.node_faults import flip_a_bit
from tests.kit.operating import upload
from tests.storage.rig import until

ROOT = Path(__file__).parents[2]
THREE = {"storage_nodes": 3}
CAUSES, ROWS = {}, set()


def cause(*rows, **cluster):
    """`rows` are words from the manual's rows that it covers."""

    def register(case):
        CAUSES[case] = cluster
        ROWS.update(rows)
        return case

    return register


async def is_ready(node):
    try:
        async with aiohttp.ClientSession() as session, session.get(f"{node.url}/readyz") as response:
            return response.ok
    except aiohttp.ClientError:
        return False


async def readiness_says(node, words):
    async def has_said():
        async with aiohttp.request("GET", f"{node.url}/readyz") as response:
            return response.status == 503 and words in await response.text()

    await until(has_said)


class Case:
    def __init__(self, cli, cluster, start_cluster):
        self.cli, self.cluster, [self.server] = cli, cluster, cluster.aggregators
        self.ends_with = {"version": 1, "phones": 4, "layers_changed": 1, "unhonoured": []}
        self.start_cluster, self.is_filled = start_cluster, False

    async def fill_round(self):
        await asyncio.gather(*(upload(self.cluster, phone, 0) for phone in "abc"))
        self.is_filled = True

    async def first_node_says(self, words, node_is_ready=False):
        """While rounds go on."""
        await self.status_says("Waiting for phones", stalled=False, ready=True, first_node=words)
        assert await is_ready(self.cluster.storage[0]) == node_is_ready

    async def restart_with(self, node, **settings):
        await node.kill()
        node.config_path.write_text(tomli_w.dumps(tomllib.loads(node.config_path.read_text()) | settings))
        await node.start()

    def storage(self, *nodes):
        return connect([node.url for node in nodes or self.cluster.storage])

    async def status_says(self, words, stalled=True, ready=False, first_node=""):
        seen, until_s = None, time.monotonic() + 120
        while seen != (True, stalled, ready):
            status = json.loads((await self.cli.run("status", "--json"))[1])
            said = " ".join([status["waiting_for"], *status.get("aggregator_errors", ())])
            is_named = words in said and first_node in status["storage"][0]["detail"]
            seen = is_named, status["stalled"], await is_ready(self.server)
            assert time.monotonic() < until_s, (seen, said, status["storage"])
            await asyncio.sleep(0.2)
        return status

    async def kill(self, nodes):
        await asyncio.gather(*(node.kill() for node in nodes))

    async def start(self, nodes):
        await asyncio.gather(*(node.start() for node in nodes))


@cause("No aggregator is serving")
async def no_aggregator(case):
    await case.server.kill()
    await case.status_says("no aggregator is serving")
    await case.server.start()


@cause("seal key is not the cluster's")
async def another_seal_key(case):
    key = Path(case.cluster.directory, "keys/seal.key")
    right = key.read_bytes()
    for text in (b"ab" * 32, right):
        await case.server.kill()
        key.write_bytes(text)
        await case.server.start()
        if text != right:
            await case.status_says("seal key")


@cause("no storage node gave a blob")
async def a_lost_blob(case):
    [path] = case.cluster.storage[0].data_dir.glob("blobs/sums/sum-*")
    await case.server.kill()
    aside = path.rename(case.cluster.directory / "aside")
    await case.server.start()
    await case.fill_round()
    await case.status_says("Bring back a disk that has it", ready=True)
    await case.kill(case.cluster.storage)
    aside.rename(path)
    await case.start(case.cluster.storage)


@cause("none is ready")
async def a_failed_scratch_disk(case):
    folder = case.server.data_dir
    folder.rename(case.server.directory / "aside")
    folder.write_text("")
    token = tokens.sign(case.cluster.maker_keys["maker-0"], "phone", maker="maker-0", subject="slow")

    async def stalling():
        yield bytes(1)  # So little that the body goes to a file without waiting for `idle_s`.

    async with aiohttp.ClientSession(case.server.url) as session, asyncio.timeout(60):
        asked, invitation = {"profile": {"budget": 2}}, {}
        while "ticket" not in invitation:
            answer = await session.post(
                "/v1/check-in", json=asked, headers={"Authorization": f"Bearer {token}"}
            )
            invitation = await answer.json()
        headers = {"Authorization": f"Bearer {invitation['ticket']}", "Content-Length": "400"}
        sending = asyncio.ensure_future(
            session.put(f"/v1/updates/{'0' * 64}", data=stalling(), headers=headers)
        )
        await case.status_says(f"mend {folder}", ready=True)
        sending.cancel()
        await asyncio.gather(sending, return_exceptions=True)
    folder.unlink()


@cause("Storage has no majority", **THREE)
async def no_majority(case):
    await case.kill(down := case.cluster.storage[1:])
    await case.status_says("Start storage-1, storage-2")
    await case.start(down)


@cause("the ledger waits for every node", "waiting for NAMES", **THREE)
async def a_full_stop(case):
    await case.kill(nodes := case.cluster.storage)
    await case.status_says("No storage node answers")
    await case.start(nodes[:2])
    await case.status_says(
        "waits for every storage node. Start storage-2", first_node="waiting for storage-2"
    )
    assert not await is_ready(nodes[0])
    await case.start(nodes[2:])


@cause("most storage nodes are down", **THREE, ledger_nodes=3)
async def most_storage_nodes_down(case):
    await case.kill(down := case.cluster.storage[1:])
    await case.status_says("most storage nodes are down. Start storage-1, storage-2")
    await case.start(down)


@cause("most storage nodes are down", **THREE, ledger_nodes=3, aggregator_settings={})
async def most_storage_nodes_die_beside_two_idle_aggregators(case):
    await (other := case.cluster.add_aggregator()).start()
    await other.ready()
    await case.kill(down := case.cluster.storage[1:])
    status = await case.cli.json("status")
    assert status["stalled"] and "most storage nodes are down" in status["waiting_for"]
    assert not any("cannot reach" in each for each in status["warnings"])
    await case.status_says("most storage nodes are down")
    await until(lambda: is_stalled_by_its_own_word(case.cluster))
    await case.start(down)


async def is_stalled_by_its_own_word(cluster):
    return (await cluster.status()).stalled


@cause("Too few storage nodes", "`cannot write`", **THREE)
async def disks_that_cannot_write(case):
    def limit_files(most_bytes):
        for node in case.cluster.storage[1:]:
            resource.prlimit(node.pid, resource.RLIMIT_FSIZE, (most_bytes, resource.RLIM_INFINITY))

    limit_files(0)
    status = await case.status_says("too few storage nodes can write. Make room on storage-1, storage-2")
    assert "cannot write" in status["storage"][1]["detail"] and not await is_ready(case.cluster.storage[1])
    limit_files(resource.RLIM_INFINITY)


@cause("The nodes belong to another cluster")
async def a_disk_that_is_not_mounted(case):
    [node] = case.cluster.storage
    await node.kill()
    real = node.data_dir.rename(node.directory / "unmounted")
    await node.start()
    await case.status_says("belong to another cluster")
    await node.kill()
    node.data_dir.rename(node.directory / "empty")
    real.rename(node.data_dir)
    await node.start()


@cause("too few nodes have a ledger", **THREE)
async def most_disks_not_mounted(case):
    await case.kill(nodes := case.cluster.storage)
    for node in nodes[1:]:
        node.data_dir.rename(node.directory / "unmounted")
    await case.start(nodes)
    await case.status_says("no ledger on the disk of storage-1, storage-2", first_node="too few nodes have")
    await case.kill(nodes[1:])
    for node in nodes[1:]:
        node.data_dir.rename(node.directory / "empty")
        (node.directory / "unmounted").rename(node.data_dir)
    await case.start(nodes[1:])


@cause("refilling", **THREE)
async def one_node_loses_its_disk(case):
    await case.kill([node := case.cluster.storage[0]])
    status = await case.status_says("Waiting for phones", stalled=False, ready=True, first_node="unreachable")
    assert any("storage-0 is not ready" in each and "Start it" in each for each in status["warnings"])
    node.data_dir.rename(node.directory / "lost")
    (slow := node.directory / "slow link").touch()
    await node.start()
    await case.first_node_says("refilling")
    slow.unlink()


@cause("No layer has its quorum", settings={"deadline_s": 1})
async def no_quorum(case):
    await case.status_says("No layer has its quorum of 2 phones (the best has 1)", ready=True)
    await case.cli.text("settings", "--set", "quorum=1", "--set", "deadline_s=600")
    await case.cli.text("end-round", "--yes")
    case.is_filled, case.ends_with = True, case.ends_with | {"phones": 1, "layers_changed": 0}


@cause("a step, the scores or the learning state failed")
async def a_failed_step(case):
    (case.server.directory / "failing step").touch()
    await case.fill_round()
    await case.status_says("ZeroDivisionError: planted. Publish it without that", ready=True)
    await case.cli.text("end-round", "--yes")
    case.ends_with["layers_changed"] = 0


@cause("Most storage nodes are out of reach", **THREE)
async def nodes_out_of_reach(case):
    """The ledger is read until its members must be vouched for again, and then has no majority either."""
    for node in (silent := case.cluster.storage[1:]):
        os.kill(node.pid, signal.SIGSTOP)  # Not its etcd.
    await case.status_says("Mend the network to storage-1, storage-2")
    await case.server.kill()
    await case.server.start()
    await case.status_says(
        "has no majority. Start storage-1, storage-2. Mend the network to storage-1, storage-2"
    )
    for node in silent:
        node.resume()


@cause("an aggregator cannot reach some", **THREE, ledger_nodes=1)  # so that it goes on reading the ledger
async def one_aggregator_is_cut_off(case):
    await (other := case.cluster.add_aggregator()).start()
    await other.ready()
    (wall := other.directory / "firewall").write_text(" ".join(node.url for node in case.cluster.storage[1:]))
    status = await case.status_says("Waiting for phones", stalled=False, ready=True)
    words = "aggregator-1 cannot reach storage-1, storage-2, though others can: mend its network"
    assert words in " ".join(status["warnings"]) and all(node["ready"] for node in status["storage"])
    wall.unlink()


@cause(**THREE)
async def one_aggregator_is_cut_off_from_the_ledger_too(case):
    await (other := case.cluster.add_aggregator()).start()
    await other.ready()
    (wall := other.directory / "firewall").write_text(" ".join(case.cluster.storage_urls[1:]))
    while await is_ready(other):
        await asyncio.sleep(0.2)
    status = await case.status_says("Waiting for phones", stalled=False, ready=True)
    assert status["warnings"] and all(node["ready"] for node in status["storage"])
    wall.unlink()


@cause(
    "The ledger is full",
    "space alarm",
    ledger="etcd",
    storage_nodes=1,
    storage_settings={"etcd_quota_mb": 16},
)
async def a_full_ledger(case):
    [node] = case.cluster.storage
    async with case.storage() as storage:
        for number in range(100):
            try:
                await storage.ledger.write(Transaction("fill", {}, {f"big/{number}": os.urandom(1 << 20)}))
            except Unavailable as error:
                if "space exceeded" in str(error):
                    break
    await case.status_says("raise etcd_quota_mb on every node", first_node="the ledger is full")
    assert not await is_ready(node)
    await case.restart_with(node, etcd_quota_mb=256)


@cause("the disk is full")
async def a_full_disk(case):
    (full := case.cluster.storage[0].directory / "full disk").touch()
    await case.status_says("Make room on storage-0", first_node="the disk is full")
    assert not await is_ready(case.cluster.storage[0])
    full.unlink()


@cause("failed with", **THREE)
async def a_failing_loop(case):
    (failing := case.cluster.storage[0].directory / "failing loop").touch()
    await case.first_node_says("failed with ZeroDivisionError")
    failing.unlink()


@cause("cannot read the ledger", **THREE)
async def an_unreadable_ledger(case):
    await case.kill(nodes := case.cluster.storage)
    (unreadable := nodes[0].data_dir / f"etcd/member/wal/{9:016x}-{9:016x}.wal").mkdir()
    await case.start(nodes)
    await case.status_says("storage-0 says: cannot read the ledger", first_node="cannot read the ledger")
    unreadable.rmdir()


@cause("its copy of the ledger is damaged", **THREE)
async def a_damaged_ledger(case):
    (first, _, down), text = case.cluster.storage, b"a value to keep"
    async with case.storage() as storage:
        await storage.ledger.write(Transaction("test", {}, {"x": text}))
        await down.kill()
        await flip_a_bit(SimpleNamespace(data=first.data_dir), text)

        async def is_refused():
            try:
                await LedgerClient(storage.peers, only=first.url, deadline_s=1).read("x")
            except Unavailable:  # An election refuses it too, before anyone has read the damage.
                return not await is_ready(first) and "damaged" in (await storage.peers.info(first.url)).detail

        await until(is_refused)
    words = "its copy of the ledger is damaged"
    status = await case.status_says(f"storage-0 says: {words}", first_node=words)
    assert not await is_ready(case.cluster.storage[0])
    assert status["waiting_for"].endswith("Start storage-2.")
    await down.start()


@cause("no other node's can decide", **THREE, storage_settings={"suspend_vote_after_s": 3600})
async def two_ledgers_that_differ(case):
    (first, _, down), text = case.cluster.storage, b"a value to keep"
    async with case.storage() as storage:
        url = (await storage.peers.info(first.url)).ledger_url + gateway.TXN
        without_checksum = gateway.Request([], [gateway.Operation(request_put=gateway.Put(b"x", text))])
        await storage.peers.call(url, without_checksum, dict, 10)
        await down.kill()
        await flip_a_bit(SimpleNamespace(data=first.data_dir), text)

        async def is_doubted():
            with contextlib.suppress(Unavailable):
                await LedgerClient(storage.peers, only=first.url, deadline_s=1).read("x")
            # An election makes it unready too, before anyone has read the record.
            return not await is_ready(first) and "differs" in (await storage.peers.info(first.url)).detail

        await until(is_doubted)
    status = await case.status_says("no other node's can decide. Start storage-2.")
    assert "declare-lost" not in status["waiting_for"]
    await down.start()


@cause("parted by a rescue", **THREE)
async def disks_of_two_rescues(case):
    """Each disk only remembers a rescue. Real ones would have dropped the round."""
    await case.kill(nodes := case.cluster.storage)
    for node, rescue in zip(nodes, ("older", "newer", "newer"), strict=True):
        async with DataDir(config.load(StorageSettings, node.config_path, {})) as disk:
            disk.remember(follows=frozenset([rescue]))
    await case.start(nodes[:2])
    status = await case.status_says("Start storage-2.", first_node="were parted by a rescue")
    assert "declare-lost" not in status["waiting_for"]
    await nodes[0].kill()
    nodes[0].data_dir.rename(nodes[0].directory / "older")
    await case.start(nodes)


@cause("which its disk has never known", **THREE)
async def settings_that_list_later_nodes(case):
    await case.kill(nodes := case.cluster.storage)
    listed = tomllib.loads(nodes[0].config_path.read_text())["nodes"]
    with contextlib.ExitStack() as stack:
        stack.callback((ports := Ports()).release)
        later = {name: f"http://127.0.0.1:{ports.reserve()}" for name in "xyz"}
        await case.restart_with(nodes[0], nodes=listed | later)
        await readiness_says(nodes[0], "waiting for x, y, z, which its disk has never known")
    await case.restart_with(nodes[0], nodes=listed)
    await case.start(nodes[1:])


@cause("its address leads to NAME", **THREE)
async def an_address_that_leads_to_another_node(case):
    first, second, _ = case.cluster.storage
    await first.kill()
    async with Forwarder(second.url).at(first.url):
        await case.status_says(
            "Waiting for phones", stalled=False, ready=True, first_node="leads to storage-1"
        )
    await first.start()


@cause("another node answers at URL", **THREE)
async def a_second_host_with_a_nodes_settings(case):
    first, twin = case.cluster.storage[0], case.cluster.add_storage()
    case.cluster.storage.remove(twin)
    port = urlsplit(twin.url).port
    own = {"listen": f"127.0.0.1:{port}", "etcd_client_port": port + 1, "etcd_peer_port": port + 2}
    twin.config_path.write_text(first.config_path.read_text())
    try:
        await case.restart_with(twin, data_dir=str(twin.data_dir), **own)
        await readiness_says(twin, f"another node answers at {first.url}")
        await case.first_node_says("ready", node_is_ready=True)
    finally:
        await twin.kill()


@cause("not in the cluster", "is out of date", **THREE)
async def a_new_node(case):
    await (new := case.cluster.add_storage()).start()
    await readiness_says(
        new, f"not in the cluster: it joins after `layerfold nodes add {new.name} {new.url}`"
    )
    await case.cli.text("nodes", "add", new.name, new.url)
    await case.first_node_says("`nodes` in its settings is out of date", node_is_ready=True)
    await case.restart_with(
        first := case.cluster.storage[0], nodes={one.name: one.url for one in case.cluster.storage}
    )
    await first.ready()
    assert (await case.cli.json("status"))["storage"][0]["detail"] == "ready"


@cause("`belongs to another cluster`", **THREE)
async def a_disk_of_another_cluster(case):
    first, other = case.cluster.storage[0], await case.start_cluster(checkpoint=None, aggregators=0, **THREE)
    await case.kill([first, *other.storage])
    own = first.data_dir.rename(first.directory / "own")
    other.storage[0].data_dir.rename(first.data_dir)
    await first.start()
    await case.first_node_says("belongs to another cluster")
    await first.kill()
    first.data_dir.rename(first.directory / "other")
    own.rename(first.data_dir)
    await first.start()


@cause("cannot call the etcd peer port", **THREE)
async def a_closed_peer_port(case):
    first, second, _ = case.cluster.storage
    async with case.storage() as storage:
        (wall := first.directory / "firewall").write_text((await storage.peers.info(second.url)).peer_url)
    await case.restart_with(first)
    # It says the rest of this while it joins, too.
    await case.first_node_says(
        "ready, but it cannot call the etcd peer port of storage-1", node_is_ready=True
    )
    wall.unlink()


@cause("blobs are on no node")
async def a_file_that_no_node_has(case):
    [node] = case.cluster.storage
    manifest = decode_manifest(
        await case.cluster.operator.file((await case.cluster.operator.version()).manifest)
    )
    await node.kill()
    aside = (path := next(node.data_dir.rglob(manifest.layers[-1].float32.name + "*"))).rename(
        node.directory / "aside"
    )
    await node.start()
    await case.first_node_says("1 blobs are on no node", node_is_ready=True)
    await node.kill()
    aside.rename(path)
    await node.start()


@pytest.mark.parametrize("cause", CAUSES)
async def test_status_names_the_cause_and_its_remedy_loses_nothing(
    cli, start_cluster, tiny_settings, monkeypatch, cause
):
    if cause is disks_that_cannot_write and not hasattr(resource, "prlimit"):
        pytest.skip("needs Linux")
    monkeypatch.setenv("PYTHONPATH", str(ROOT), os.pathsep)
    options = CAUSES[cause] | {"settings": replace(tiny_settings, **CAUSES[cause].get("settings", {}))}
    cli.use(cluster := await start_cluster(**options, module="tests.operator.faulty"))
    case, first = Case(cli, cluster, start_cluster), await upload(cluster, "first", 0)
    if cause is not no_quorum:
        await case.status_says("Waiting for phones", stalled=False, ready=True)
    await cause(case)
    await cluster.ready()
    if not case.is_filled:
        await case.status_says("1 of 4 counted", stalled=False, ready=True)
        await case.fill_round()
    await case.status_says("0 of 4 counted", stalled=False, ready=True)
    assert await cli.json("end-round", "--yes", first.round) == case.ends_with


ROWS.add("Key holders are awaited")


async def test_status_names_the_key_holders_that_are_awaited_and_their_return_loses_nothing(
    cli, start_cluster, maskable_settings
):
    cli.use(
        cluster := await start_cluster(replace(maskable_settings, goal=10, masks=MaskSettings()), holders=3)
    )
    case, key = Case(cli, cluster, start_cluster), cluster.maker_keys["maker-0"]
    for name in "abcdefghij":
        token = tokens.sign(key, "phone", maker="maker-0", subject=name)
        async with Client(cluster.urls, token, masking=masking(cluster.seats, key, "maker-0", name)) as phone:
            await phone.submit(await phone.invitation(Profile(2)), {0: np.full(72, 0.01, np.float32)}, 1)
        if name == "a":
            await case.kill(cluster.holders[1:])
    status = await case.status_says("all key holders must vote", ready=True)
    assert all(name in status["waiting_for"] for name in list(cluster.seats)[1:])
    await case.start(cluster.holders[1:])
    await case.status_says(": 0 of 10 counted", stalled=False, ready=True)
    assert (await cluster.operator.manifest(1)).round.layers[0].opened == 10


@pytest.mark.parametrize("heading", ["## A round that will not close", "## A node that is not ready"])
def test_every_row_of_the_manuals_tables_has_a_case(heading):
    text = (ROOT / "docs/runbook.md").read_text().partition(heading)[2]
    table = re.search(r"\| It says \| Do \|\n.*\n((?:\|.*\n)+)", text)[1]
    said = [row.split("|")[1] for row in table.splitlines()]
    assert len(said) >= 10 and [row for row in said if not any(words in row for words in ROWS)] == []
