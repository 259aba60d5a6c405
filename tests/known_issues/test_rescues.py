"""Bugs of the rescue that are still open."""

import asyncio
import signal

import pytest

from layerfold.operator import losses
from layerfold.protocol import records
from layerfold.storage import connect, membership
from layerfold.storage.node.datadir import read_memory
from tests.operator.test_rescue import lose
from tests.storage.rig import Rig, until
from tests.storage.test_unheard import declared


@pytest.mark.xfail(
    reason="an empty etcd waits for a frozen member's answer",
)
async def test_a_rescue_does_without_a_declared_node_that_is_only_frozen(tmp_path):
    async with Rig(tmp_path, 3) as rig:
        survivor, emptied, frozen = rig.nodes
        frozen.signal(signal.SIGSTOP)
        survivor.kill()
        emptied.wipe()
        survivor.start()
        emptied.start()
        await asyncio.gather(survivor.says("waiting for s2"), emptied.says("waiting for s2"))

        async def has_started():
            await membership.declare_lost(rig.cluster, ["s1", "s2"])
            return (await rig.cluster.peers.info(emptied.url)).serving

        await until(has_started, 30)


@pytest.mark.xfail(reason="the start-up rule counts by the newest list, and etcd by the old")
async def test_a_rescue_goes_on_from_a_ledger_node_that_missed_a_retirement(cli, start_cluster):
    cli.use(cluster := await start_cluster(storage_nodes=1, ledger="etcd", ledger_nodes=4))
    lagging, *lost, retired = cluster.ledger_nodes
    await lagging.kill()
    await cli.text("nodes", "retire", retired.name)
    await until(lambda: retired.name not in read_memory(cluster.storage[0].data_dir).ledger_nodes)
    await asyncio.gather(retired.kill(), cluster.aggregators[0].kill())
    await lose(cluster, lost)
    await lagging.start()
    async with (
        connect([node.url for node in (*cluster.storage, lagging, *lost)]) as storage,
        asyncio.timeout(30),
    ):
        assert await losses.declare_lost(storage, [node.name for node in lost], cluster.operator_key)


@pytest.mark.xfail(reason="it must join as a learner, and one voter is missing already")
async def test_every_emptied_node_joins_a_rescue_beside_a_dead_host_after_a_change_of_nodes(tmp_path):
    async with Rig(tmp_path, 5) as rig:
        *emptied, _ = lost = rig.nodes[2:]
        listed = await rig.get(records.STORAGE)
        await rig.set({records.RESHAPED: b"{}", records.STORAGE: listed})
        await asyncio.sleep(5)  # for each node to note it
        for node in rig.nodes:
            node.wipe() if node in emptied else node.kill()
        for node in rig.nodes[:4]:
            node.start()
        await declared(rig, lost, lambda info: info.serving or "to join first" in info.detail)
        await until(emptied[0].is_ready, 30)
