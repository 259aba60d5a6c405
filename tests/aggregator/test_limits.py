"""What a server answers when it, a maker or a round has no room left."""

import asyncio
import contextlib
import itertools

from msgspec.structs import replace

from layerfold.local import Placement
from tests.aggregator.connection import begun, connect
from tests.aggregator.phones import Phones, until


async def test_a_crowd_of_connections_leaves_descriptors_for_the_uploads_under_way(
    start_cluster, tiny_checkpoint
):
    few_descriptors = Placement(prefix=["sh", "-c", 'ulimit -n 256 && exec "$@"', "sh"])
    cluster = await start_cluster(placements={"aggregator-0": few_descriptors})
    phones = Phones(cluster, tiny_checkpoint.layout)
    upload, *others = await phones.cohort((0,), (0,), (0,), (0,))
    async with contextlib.AsyncExitStack() as stack:
        sending = await stack.enter_async_context(begun(phones, upload, 100))
        crowd = await asyncio.gather(*(stack.enter_async_context(connect(phones)) for _ in range(300)))
        # The kernel hands over silent connections in any order, so any of them may be those past the limit.
        ends = [asyncio.create_task(one.is_closed_by_the_server(20)) for one in crowd]
        for end in itertools.islice(asyncio.as_completed(ends), 300 - 256 * 7 // 8):
            assert await end
        for end in ends:
            end.cancel()
        await sending.send(upload.body[100:])
        receipt = (await sending.answer()).receipt
    await cluster.ready()
    await phones.check_version(1, [(receipt, upload.deltas), *await phones.count(others)])
    assert "out of system resource" not in cluster.aggregators[0].log_path.read_text()


async def test_a_maker_past_its_share_is_told_to_try_again(start_cluster, tiny_checkpoint, tiny_settings):
    cluster = await start_cluster(replace(tiny_settings, max_maker_share=0.5))
    phones = Phones(cluster, tiny_checkpoint.layout)
    *within, extra = await phones.cohort((0,), (0,), (0,))
    counted = await phones.count(within)
    assert (await phones.put(extra)).reason == (await phones.look_up(extra)).reason == "maker_full"
    others = [await phones.prepare(name, (0,), maker="maker-1") for name in "ab"]
    await phones.check_version(1, counted + await phones.count(others))
    assert (await phones.put(extra)).reason == "stale"


async def test_a_revoked_key_stops_new_uploads_and_keeps_old_receipts(start_cluster, tiny_checkpoint):
    cluster = await start_cluster()
    phones = Phones(cluster, tiny_checkpoint.layout)
    before, after = await phones.cohort((0,), (0,))
    counted = await phones.count([before])
    await cluster.operator.revoke_key("maker-0", *(await cluster.status()).makers["maker-0"])
    assert (await phones.put(after)).reason == (await phones.look_up(after)).reason == "key_revoked"
    assert (await phones.put(before)).receipt == counted[0][0]
    await phones.count([await phones.prepare(name, (0,), maker="maker-1") for name in "abc"])
    assert (await phones.deliver(after)).reason == "stale"


async def test_a_round_that_waits_for_a_flush_says_that_it_is_closing(start_cluster, tiny_checkpoint):
    patient = {"commit_interval_s": 0, "poll_s": 0.1, "fence_after_s": 3600, "flush_s": 3600}
    cluster = await start_cluster(aggregators=2, aggregator_settings=patient)
    phones = Phones(cluster, tiny_checkpoint.layout)
    *uploads, late = await phones.cohort(*[(0,)] * 5)

    async def leader():
        return [member.name for member in (await cluster.status()).aggregators if member.leader]

    leads = [node.name for node in cluster.aggregators].index(*await until(leader))
    cluster.aggregators[1 - leads].pause()
    counted = await phones.count(uploads, leads)

    async def is_closing():
        return (await phones.look_up(late, leads)).reason == "round_closing"

    await until(is_closing)
    assert (await phones.put(late, leads)).reason == "round_closing"
    assert (await phones.check_in(phones.token("new"), leads)).json["reason"] == "round_closing"
    cluster.aggregators[1 - leads].resume()
    assert (await phones.deliver(late, leads)).reason == "stale"
    await phones.check_version(1, counted, leads)


async def test_a_body_that_trickles_past_its_round_is_ended(phones):
    slow, fast = await phones.cohort((0,), (0,))
    async with begun(phones, slow) as connection:
        answer, overtaking = (
            asyncio.create_task(connection.answer()),
            asyncio.create_task(phones.deliver(fast)),
        )
        for position in range(len(slow.body)):
            await connection.send(slow.body[position : position + 1])
            if (await asyncio.wait([answer], timeout=0.1))[0]:
                break
    assert (await answer).reason == "stale"
    await phones.check_alone_in_its_round(fast, await overtaking)
    assert (await phones.look_up(slow)).reason == "stale"


async def test_an_upload_that_is_still_arriving_does_not_hide_that_it_is_stale(phones):
    slow, fast = await phones.cohort((0,), (0,))

    async def trickle(connection):
        for position in range(len(slow.body)):
            await connection.send(slow.body[position : position + 1])
            await asyncio.sleep(0.02)

    async with begun(phones, slow) as connection:
        trickling = asyncio.create_task(trickle(connection))
        await phones.check_alone_in_its_round(fast, await phones.deliver(fast))
        assert (await phones.look_up(slow)).reason == "stale"
        trickling.cancel()
