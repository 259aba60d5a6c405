import asyncio
import json
import os
import signal
import subprocess
import sys

import numpy as np
import psutil
import pytest
from safetensors.numpy import save_file

from layerfold.errors import LayerfoldError
from layerfold.local import LocalCluster, Placement
from layerfold.local.ports import BLOCK, BLOCKS, Ports
from layerfold.trust.hosts import peer_port
from tests.storage.rig import until


async def up(folder, *options):
    command = [sys.executable, "-m", "layerfold", "up", "--json", "--aggregators=1", *options]
    process = await asyncio.create_subprocess_exec(*command, cwd=folder, stdout=subprocess.PIPE)
    started = json.loads(await process.stdout.readline())
    return process, started, psutil.Process(process.pid).children(recursive=True)


async def all_end(processes):
    def running(process):
        try:
            return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return False

    async with asyncio.timeout(60):
        while any(map(running, processes)):
            await asyncio.sleep(0.05)


async def test_up_leaves_no_process_however_it_ends_and_carries_on_from_its_disks(cli, tmp_path):
    process, first, children = await up(tmp_path)
    try:
        assert [child.name() for child in children].count("etcd") == 3
        save_file({"h.0.weight": np.ones(4, np.float32)}, "m.safetensors")
        loaded = await cli.json("init", "m.safetensors")
        with pytest.raises(LayerfoldError, match="already running"):
            await LocalCluster(tmp_path / ".layerfold").__aenter__()
        os.killpg(first["nodes"][-1]["pid"], signal.SIGSTOP)
    finally:
        process.kill()
    await all_end(children)
    await process.wait()

    process, second, children = await up(tmp_path)
    try:
        assert [node["url"] for node in second["nodes"]] == [node["url"] for node in first["nodes"]]
        assert (await cli.json("release", 0))["target"]["manifest"] == loaded["manifest"]
    finally:
        process.send_signal(signal.SIGINT)
    assert await process.wait() == 0
    await all_end(children)
    assert "has 3 storage nodes" in await cli.error("up", "--storage-nodes", 5)


async def test_a_round_over_tls_with_a_placed_node_that_restarts(start_cluster, train_round):
    place = Placement(prefix=["env", "PLACED=yes"])
    cluster = await start_cluster(tls=True, placements={"aggregator-0": place})
    node = cluster.aggregators[0]
    assert node.url.startswith("https://") and psutil.Process(node.pid).environ()["PLACED"] == "yes"
    spent = node.core_seconds()
    await node.kill()
    assert not node.running and node.core_seconds() >= spent > 0
    await node.start()
    assert node.core_seconds() > spent
    assert [receipt.round for _, receipt in await train_round(cluster)] == [1] * 4


async def test_a_node_that_cannot_start_says_why_and_the_rest_stop(tmp_path):
    cluster = LocalCluster(tmp_path, aggregators=1, ledger="sqlite", aggregator_settings={"pol_s": 1})
    with pytest.raises(LayerfoldError, match=r"(?s)aggregator-0 has exited with status 1.*pol_s"):
        await cluster.__aenter__()
    assert not cluster.storage[0].running


async def test_a_node_that_crashes_leaves_its_stacks_and_the_signal_is_named(start_cluster):
    node = (await start_cluster(checkpoint=None, aggregators=0)).storage[0]
    os.kill(node.pid, signal.SIGSEGV)
    await until(lambda: not node.running)
    with pytest.raises(LayerfoldError, match=r"storage-0 has exited on signal 11 \(Segm"):
        await node.ready()
    assert "Fatal Python error: Segmentation fault" in node.log_path.read_text()


def test_without_etcd_one_node_stands_in_but_never_silently(tmp_path, monkeypatch, capsys):
    monkeypatch.setattr("layerfold.local.cluster.find_etcd", lambda: None)
    plan = LocalCluster(tmp_path).plan
    assert (plan.ledger, plan.storage_nodes) == ("sqlite", 1)
    assert "nothing is replicated" in capsys.readouterr().err
    with pytest.raises(LayerfoldError, match="needs etcd"):
        LocalCluster(tmp_path, ledger="etcd")


def test_ports_stay_reserved_while_nothing_listens():
    ours, theirs = Ports(), Ports()
    port = ours.reserve()
    with pytest.raises(LayerfoldError, match="in use"):
        theirs.reserve(port)
    ours.release()


def test_a_released_block_is_drawn_last_and_can_be_taken_back(monkeypatch):
    ours, theirs = Ports(), Ports()
    # On another address, where no cluster beside this test can take a block.
    monkeypatch.setattr("layerfold.local.ports._HOST", own_loopback_address())
    monkeypatch.setattr("layerfold.local.ports.BLOCKS", BLOCKS[:20])
    port = ours.reserve()
    ours.release()
    assert {theirs.reserve() for _ in range(19)} == set(BLOCKS[:20]) - {port}
    assert ours.reserve(port) == port
    ours.release()
    assert theirs.reserve() == port
    theirs.release()


def own_loopback_address():
    return "127.200.{}.{}".format(*divmod(os.getpid() % 60_000, 250))


def test_no_block_holds_the_port_on_which_an_aggregator_of_another_hears_its_peers():
    ports = {block + offset for block in BLOCKS for offset in range(BLOCK)}
    assert ports.isdisjoint(map(peer_port, ports))
