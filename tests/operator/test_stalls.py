"""Causes of a stall, on real servers: what `status` and `/readyz` say, and that the remedy loses nothing."""

import asyncio
import json
import resource
from pathlib import Path

import aiohttp
import pytest
from msgspec.structs import replace

from layerfold.protocol import tokens
from tests.operator.test_stuck import upload


async def is_ready(node):
    try:
        async with aiohttp.ClientSession() as session, session.get(f"{node.url}/readyz") as response:
            return response.ok
    except aiohttp.ClientError:
        return False


class Case:
    def __init__(self, cli, cluster):
        self.cli, self.cluster, [self.server] = cli, cluster, cluster.aggregators

    async def status_says(self, words, stalled=True, ready=False, first_node=""):
        seen = None
        async with asyncio.timeout(120):
            while seen != (True, stalled, ready):
                status = json.loads((await self.cli.run("status", "--json"))[1])
                said = " ".join([status["waiting_for"], *status.get("aggregator_errors", ())])
                is_named = words in said and first_node in status["storage"][0]["detail"]
                seen = is_named, status["stalled"], await is_ready(self.server)
                print(seen, said)
                await asyncio.sleep(0.2)
        return status

    async def kill(self, nodes):
        await asyncio.gather(*(node.kill() for node in nodes))

    async def start(self, nodes):
        await asyncio.gather(*(node.start() for node in nodes))


async def no_aggregator(case):
    await case.server.kill()
    await case.status_says("no aggregator is serving")
    await case.server.start()


async def another_seal_key(case):
    key = Path(case.cluster.directory, "keys/seal.key")
    right = key.read_bytes()
    for text in (b"ab" * 32, right):
        await case.server.kill()
        key.write_bytes(text)
        await case.server.start()
        if text != right:
            await case.status_says("seal key")


async def a_lost_blob(case):
    [path] = case.cluster.storage[0].data_dir.glob("blobs/sums/sum-*")
    await case.server.kill()
    aside = path.rename(case.cluster.directory / "aside")
    await case.server.start()
    await asyncio.gather(*(upload(case.cluster, phone, 0) for phone in "abc"))
    await case.status_says("Bring back a disk that has it", ready=True)
    await case.kill(case.cluster.storage)
    aside.rename(path)
    await case.start(case.cluster.storage)


async def a_failed_scratch_disk(case):
    folder = case.server.data_dir
    folder.rename(case.server.directory / "aside")
    folder.write_text("")
    token = tokens.sign(case.cluster.maker_keys["maker-0"], "phone", maker="maker-0", subject="slow")

    async def stalling():
        yield bytes(10)
        await asyncio.sleep(3)
        yield bytes(10)
        await asyncio.Future()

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
        await case.status_says(f"mend {folder}")
        sending.cancel()
        await asyncio.gather(sending, return_exceptions=True)
    folder.unlink()


async def no_majority(case):
    await case.kill(down := case.cluster.storage[1:])
    await case.status_says("Start storage-1, storage-2")
    await case.start(down)


async def a_full_stop(case):
    await case.kill(nodes := case.cluster.storage)
    await case.status_says("No storage node answers")
    await case.start(nodes[:2])
    await case.status_says(
        "waits for every storage node. Start storage-2", first_node="waiting for storage-2"
    )
    assert not await is_ready(nodes[0])
    await case.start(nodes[2:])


async def most_storage_nodes_down(case):
    await case.kill(down := case.cluster.storage[1:])
    await case.status_says("most storage nodes are down. Start storage-1, storage-2")
    await case.start(down)


async def disks_that_cannot_write(case):
    def limit_files(most_bytes):
        for node in case.cluster.storage[1:]:
            resource.prlimit(node.pid, resource.RLIMIT_FSIZE, (most_bytes, resource.RLIM_INFINITY))

    limit_files(0)
    status = await case.status_says("too few storage nodes can write. Make room on storage-1, storage-2")
    assert "cannot write" in status["storage"][1]["detail"] and not await is_ready(case.cluster.storage[1])
    limit_files(resource.RLIM_INFINITY)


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


async def one_node_loses_its_disk(case):
    await case.kill([node := case.cluster.storage[0]])
    status = await case.status_says("Waiting for phones", stalled=False, ready=True, first_node="unreachable")
    assert any("storage-0 is not ready" in each and "Start it" in each for each in status["warnings"])
    node.data_dir.rename(node.directory / "lost")
    await node.start()
    await node.ready()


THREE = {"storage_nodes": 3}
CAUSES = {
    no_aggregator: {},
    another_seal_key: {},
    a_lost_blob: {},
    a_failed_scratch_disk: {},
    a_disk_that_is_not_mounted: {},
    no_majority: THREE,
    a_full_stop: THREE,
    most_disks_not_mounted: THREE,
    one_node_loses_its_disk: THREE,
    most_storage_nodes_down: THREE | {"ledger_nodes": 3},
    disks_that_cannot_write: THREE,
}


@pytest.mark.parametrize("cause", CAUSES)
async def test_status_names_the_cause_and_its_remedy_loses_nothing(cli, start_cluster, cause):
    if cause is disks_that_cannot_write and not hasattr(resource, "prlimit"):
        pytest.skip("needs Linux")
    cli.use(cluster := await start_cluster(**CAUSES[cause]))
    case, first = Case(cli, cluster), await upload(cluster, "first", 0)
    await case.status_says("Waiting for phones", stalled=False, ready=True)
    await cause(case)
    if cause is not a_lost_blob:
        await case.status_says("1 of 4 counted", stalled=False, ready=True)
        await asyncio.gather(*(upload(cluster, phone, 0) for phone in "abc"))
    await case.status_says("0 of 4 counted", stalled=False, ready=True)
    ended = await cli.json("end-round", first.round)
    assert ended == {"version": 1, "phones": 4, "layers_changed": 1, "unhonoured": []}


async def test_a_round_with_no_quorum_is_stalled_until_it_is_ended(cli, start_cluster, tiny_settings):
    cli.use(cluster := await start_cluster(replace(tiny_settings, deadline_s=1)))
    case, _ = Case(cli, cluster), await upload(cluster, "first", 0)
    await case.status_says("No layer has its quorum of 2 phones (the best has 1)", ready=True)
    await cli.text("settings", "--set", "quorum=1", "--set", "deadline_s=600")
    assert await cli.json("end-round") == {"version": 1, "phones": 1, "layers_changed": 0, "unhonoured": []}
    await case.status_says("Waiting for phones", stalled=False, ready=True)
