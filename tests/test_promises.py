"""The five promises, on real processes and real etcd."""

import asyncio
import shutil

import pytest
from msgspec.structs import replace

from tests.aggregator.phones import Phones

pytestmark = pytest.mark.real_starts

TOP = (2, 3)


@pytest.fixture
def phones(cluster, tiny_checkpoint):
    return Phones(cluster, tiny_checkpoint.layout)


async def test_an_acknowledged_update_lands_in_exactly_one_round_exactly_once(cluster, phones):
    first, raced, *rest = await phones.cohort(TOP, TOP, (0, 3), (0, 2))
    counted = await phones.count([first], server=0)
    answers = await asyncio.gather(*(phones.deliver(raced, server) for server in (0, 1, 0, 1)))
    assert len({answer.receipt for answer in answers}) == 1
    counted.append((answers[0].receipt, raced.deltas))

    await cluster.aggregators[0].kill()
    assert await phones.count([first, raced], server=1) == counted
    assert (await phones.deliver(phones.trained(first.ticket, TOP, seed=1), 1)).reason == "conflict"
    counted += await phones.count(rest, server=1)
    await phones.check_version(1, counted, server=1)

    await cluster.aggregators[0].start()
    assert await phones.count([first, raced, *rest], server=0) == counted
    await phones.check_version(2, await phones.count(await phones.cohort(TOP, TOP, TOP, TOP)))


async def test_published_versions_are_numbered_immutable_and_never_go_backward(cluster, phones):
    token = phones.token("reader")
    refs = [await phones.published(0)]
    for version in (1, 2):
        server, sleeper = version % 2, 1 - version % 2
        uploads = await phones.cohort(TOP, TOP, TOP, TOP, server=server)
        cluster.aggregators[sleeper].pause()
        await phones.count(uploads, server)
        refs.append(await phones.published(version, server))
        assert (await phones.manifest(version, server)).previous == refs[-2]["manifest"]
        # Its first answer after waking, from a memory that predates the version.
        asked = asyncio.create_task(phones.insist("GET", "/v1/versions/latest", token, sleeper))
        await asyncio.sleep(0.05)
        cluster.aggregators[sleeper].resume()
        assert (await asked).json == refs[-1]

    nodes = cluster.aggregators + cluster.storage
    await asyncio.gather(*(node.kill() for node in nodes))
    await asyncio.gather(*(node.start() for node in nodes))
    for server in (0, 1):
        assert (await phones.insist("GET", "/v1/versions/latest", token, server)).json == refs[2]
        assert [await phones.published(version, server) for version in range(3)] == refs
        assert [(await phones.manifest(version, server)).version for version in range(3)] == [0, 1, 2]


async def test_a_layer_changes_only_if_q_clients_trained_it(start_cluster, tiny_checkpoint, tiny_settings):
    cluster = await start_cluster(replace(tiny_settings, quorum=3), storage_nodes=3, aggregators=2)
    phones = Phones(cluster, tiny_checkpoint.layout)
    uploads = await phones.cohort((1, 2, 3), (1, 2, 3), (2, 3), (3,))
    counted = await phones.count(uploads[:2], server=0)
    await phones.count(uploads[:2], server=1)  # repeats must not bring layer 1 up to Q
    counted += await phones.count(uploads[2:], server=1)

    before, after = await phones.manifest(0), await phones.check_version(1, counted)
    assert [outcome.phones for outcome in after.round.layers] == [0, 2, 3, 4]
    changed = [new.float32 != old.float32 for new, old in zip(after.layers, before.layers, strict=True)]
    assert changed == [False, False, True, True]


async def test_an_upload_based_on_an_older_version_is_refused_with_a_reason(phones):
    late, *prompt = await phones.cohort(TOP, TOP, TOP, TOP, TOP)
    await phones.check_version(1, await phones.count(prompt))

    for server in (0, 1):
        for answer in (await phones.deliver(late, server), await phones.look_up(late, server)):
            assert (answer.status, answer.reason, answer.json["final"]) == (409, "stale", True)
            assert "round 1" in answer.json["message"]
    await phones.check_version(2, await phones.count(await phones.cohort(TOP, TOP, TOP, TOP)))


async def test_versions_and_acknowledged_updates_survive_the_loss_of_a_minority(
    start_cluster, tiny_checkpoint
):
    cluster = await start_cluster(storage_nodes=5)
    phones = Phones(cluster, tiny_checkpoint.layout)
    first_round = await phones.count(await phones.cohort(TOP, TOP, (0, 1), (0, 1)))
    await phones.published(1)
    uploads = await phones.cohort(TOP, TOP, (0, 1), (0, 1))
    second_round = await phones.count(uploads[:3])

    # The aggregator goes too, so that nothing can come from its memory.
    for node in (*cluster.storage[:2], cluster.aggregators[0]):
        await node.kill()
        shutil.rmtree(node.data_dir)
    await cluster.aggregators[0].start()

    await phones.check_version(1, first_round)
    assert await phones.count(uploads[:3]) == second_round
    await phones.check_version(2, second_round + await phones.count(uploads[3:]))
