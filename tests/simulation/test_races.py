"""Each test forces one interleaving that a simpler design loses. The history checks the totals throughout."""

import asyncio
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from layerfold.protocol import records
from layerfold.protocol.messages import Receipt
from layerfold.storage import garbage
from layerfold.storage.interfaces import under
from layerfold.support.clock import now_s
from tests.kit.scenes import wipe_a_holder
from tests.simulation.loop import watched
from tests.simulation.world import SETTINGS, counted, simulate, simulated


def live_sums(world):
    return garbage.live_sums(world.ledger.read(under(records.SUMS)))


async def fenced(world, server):
    key = records.MEMBER + server.core.me.id
    await world.until(lambda: key not in world.ledger.entries, what="the fence")


@simulated
async def test_a_write_that_timed_out_cannot_land_later_over_a_newer_one(world):
    [server] = await world.start(servers=1, goal=3)
    late = server.link.trap("commit", "late")
    await counted(server, world.update("first"))
    await counted(server, world.update("second"))
    assert await late.release() is None
    await counted(server, world.update("third"))
    assert (await world.published(1)).round.phones == 3


@pytest.mark.parametrize("step", ["claim", "commit", "close", "seal", "reduce", "publish"])
@simulated
async def test_a_write_that_lands_a_round_late_changes_nothing(world, step):
    [server] = await world.start(servers=1)
    late = server.link.trap(step, "late")
    await asyncio.gather(*(counted(server, world.update(phone)) for phone in "ab"))
    await world.published(1)
    await counted(server, world.update("b"))
    assert late.sprung.is_set()
    assert await late.release() is None
    await counted(server, world.update("a"))
    await world.published(2)


@pytest.mark.parametrize("step", ["claim", "commit", "close", "seal", "reduce", "publish"])
@simulated
async def test_a_write_whose_reply_is_lost_is_not_done_twice(world, step):
    [server] = await world.start(servers=1, goal=1)
    lost, incarnation = server.link.trap(step, "reply_lost"), server.core.me
    await counted(server, world.update("a"))
    await world.published(1)
    await asyncio.sleep(5)
    assert lost.result is not None
    assert (world.history.landed[step], server.core.me) == (1, incarnation)


@simulated
async def test_a_late_claim_does_not_block_its_phone(world):
    first, second = await world.start(aggregator={"give_up_s": 1.0})
    update, late = world.update("a"), first.link.trap("claim", "late")
    first.link.refuses = lambda label: label in ("claim", "join")
    assert await first.upload(update) == "unavailable"
    assert await late.release() is not None, "the claim lands after its server gave up on it"
    assert await second.upload(update) == "in_progress"
    first.link.refuses = lambda label: False
    await counted(second, update)


@simulated
async def test_a_late_claim_is_adopted_by_its_holder(world):
    [server] = await world.start(servers=1)
    late, resent = server.link.trap("claim", "late"), server.link.trap("claim")
    sending = watched(server.upload(world.update("a")))
    await resent.sprung.wait()
    assert await late.release() is not None
    assert await resent.release() is None
    assert isinstance(await sending, Receipt)


@simulated
async def test_a_node_wiped_before_the_commit_does_not_leave_too_few_copies(world):
    [server] = await world.start(servers=1)
    commit = server.link.trap("commit")
    sending = watched(server.upload(world.update("a")))
    await commit.sprung.wait()
    [name] = {name for node in world.storage.nodes for name in node.disk if name.startswith("sum-")}
    await wipe_a_holder(world, name)
    assert await commit.release() is None
    assert isinstance(await sending, Receipt)
    assert live_sums(world) == {name}
    assert world.storage.is_safe(name)


@pytest.mark.parametrize(
    ("step", "kind"), [("reduce", "weights"), ("publish", "weights"), ("publish", "manifest")]
)
@simulated
async def test_a_node_wiped_before_the_publish_does_not_leave_too_few_copies(world, step, kind):
    [server] = await world.start(servers=1, goal=1)
    trap = server.link.trap(step)
    await counted(server, world.update("a"))
    await trap.sprung.wait()
    name = min(name for node in world.storage.nodes for name in node.disk if name.startswith(f"v1-{kind}"))
    await wipe_a_holder(world, name)
    # A result is kept across epochs, and the publisher makes up its copies.
    assert (await trap.release() is None) == (step == "publish")
    await world.published(1)
    assert sum(name in node.disk for node in world.storage.nodes) >= world.storage.majority


@simulated
async def test_a_result_whose_files_are_all_gone_is_redone(world):
    [server] = await world.start(servers=1, goal=1)
    trap = server.link.trap("reduce")
    await counted(server, world.update("a"))
    await trap.sprung.wait()
    name = min(name for node in world.storage.nodes for name in node.disk if name.startswith("v1-weights"))
    for _ in range(world.storage.majority):
        await wipe_a_holder(world, name)
    assert await trap.release()
    await world.published(1)
    assert world.history.landed["redo"] == 1


@simulated
async def test_two_sums_with_the_same_bytes_are_not_deleted_together(world, monkeypatch):
    monkeypatch.setattr("layerfold.trust.seal.os", SimpleNamespace(urandom=bytes))  # equal nonces
    first, second = await world.start(
        goal=4, learning=replace(SETTINGS.learning, weights="examples", max_examples=1)
    )
    ones, zeros = {0: np.ones(4, np.float32)}, {0: np.zeros(4, np.float32)}
    await counted(first, world.update("a", deltas=ones))
    await counted(second, world.update("b", deltas=ones))
    await counted(first, world.update("c", deltas=zeros))  # replaces a sum with its own bytes
    await asyncio.sleep(5)
    assert len(live_sums(world)) == 2
    assert len({name.rpartition(".")[2] for name in live_sums(world)}) == 1
    await counted(second, world.update("d"))
    await world.published(1)


@pytest.mark.parametrize("step", ["commit", "reduce", "publish"])
@simulated
async def test_a_sweep_just_before_a_commit_or_publish_deletes_nothing_live(world, step):
    [server] = await world.start(servers=1)
    await counted(server, world.update("a"))
    trap = server.link.trap(step)
    sending = watched(server.upload(world.update("b")))
    await trap.sprung.wait()
    await asyncio.sleep(10)  # every node sweeps twice or more
    assert await trap.release() is not None
    await sending
    await world.published(1)


@simulated
async def test_a_retry_is_not_refused_while_the_closing_round_may_still_count_it(world):
    leader, holder = await world.start(goal=1)
    update, commit = world.update("slow"), holder.link.trap("commit")
    sending = watched(holder.upload(update))
    await commit.sprung.wait()
    await counted(leader, world.update("fast"))
    await world.until(lambda: leader.core.tracker.state.view.round.phase == "closing")
    assert await leader.upload(update) == await leader.look_up(update) == "round_closing"
    await commit.release()
    assert isinstance(await sending, Receipt)
    assert await leader.deliver(update) == await sending
    assert (await world.published(1)).round.phones == 2


@simulated
async def test_a_commit_that_misses_the_seal_is_stale(world):
    leader, holder = await world.start(goal=1)
    commit, publish = holder.link.trap("commit"), leader.link.trap("publish")
    sending = watched(holder.upload(slow := world.update("slow")))
    await commit.sprung.wait()
    await counted(leader, world.update("fast"))
    await publish.sprung.wait()
    assert await commit.release() is None
    assert await sending == "in_progress"  # the close outlasts a request
    assert await holder.look_up(slow) == "stale"
    await publish.release()
    assert (await world.published(1)).round.phones == 1


@pytest.mark.parametrize("goal", [1, 2])
@simulated
async def test_a_fenced_aggregator_does_not_refuse_what_another_committed(world, goal):
    other, sleeper = await world.start(goal=goal)
    update, commit = world.update("a"), sleeper.link.trap("commit")
    sending = watched(sleeper.upload(update))
    await commit.sprung.wait()
    sleeper.pause()
    await fenced(world, sleeper)
    receipt = await counted(other, update)
    assert await commit.release() is None
    await asyncio.sleep(5)
    sleeper.resume()
    assert await sending == receipt


@simulated
async def test_a_claim_does_not_pass_on_if_its_holder_committed_just_before_the_fence(world):
    other, holder = await world.start()
    update, commit = world.update("a"), holder.link.trap("commit")
    watched(holder.upload(update))
    await commit.sprung.wait()
    holder.crash()
    reading = other.link.trap("read", matches=lambda keys: keys[0] == world.history.round.claim_key("acme/a"))
    retry = watched(other.upload(update))
    await reading.sprung.wait()
    assert await commit.release() is not None
    await fenced(world, holder)
    await reading.release()
    assert isinstance(await retry, Receipt)
    await asyncio.sleep(5)
    assert world.history.landed["claim"] == world.history.landed["commit"] == 1


@simulated
async def test_a_retry_finds_its_receipt_as_receipts_move_from_the_ledger_to_a_blob(world):
    leader, other = await world.start(goal=1, aggregator={"flush_s": 0.5})
    # It learns that there is a commit, which is gone by the time that it reads it.
    reading = other.link.trap("read", matches=lambda keys: str(keys[0]).startswith(records.COMMIT))
    receipt = await counted(leader, update := world.update("a"))
    await reading.sprung.wait()
    retry = watched(other.look_up(update))
    await world.published(1)
    assert (await reading.release()).entries == {}
    assert await retry == receipt


@simulated
async def test_an_unreachable_blob_of_receipts_means_try_again(world):
    [server] = await world.start(servers=1, goal=1)
    receipt = await counted(server, update := world.update("a"))
    await world.until(lambda: server.core.tracker.state.book.number == 2)
    server.link.refuses = lambda label: label == "get"
    assert await server.upload(update) == await server.look_up(update) == "unavailable"
    server.link.refuses = lambda label: False
    assert await server.look_up(update) == receipt


@pytest.mark.parametrize(("phones", "layers"), [(6400, 1), (270, 200)])
def test_a_batch_stays_within_the_ledgers_limits(phones, layers):
    async def main(world):
        """The ledger asserts its own limits."""
        [server] = await world.start(servers=1, layers=layers, goal=phones, max_layers=layers)
        updates = [world.update(f"{number:064}", range(layers)) for number in range(phones)]
        disks = server.link.trap("put")
        sending = [watched(server.upload(update)) for update in updates]
        await disks.sprung.wait()
        await asyncio.sleep(5)
        await disks.release()
        answers = await asyncio.gather(*sending)
        refused = [update for update, answer in zip(updates, answers, strict=True) if answer == "overloaded"]
        assert 0 < len(refused) == phones - sum(isinstance(answer, Receipt) for answer in answers) < phones
        await asyncio.gather(*(counted(server, update) for update in refused))
        assert (await world.published(1)).round.phones == phones

    simulate(main)


@pytest.mark.parametrize("how", ["before", "after"])
@pytest.mark.parametrize("step", ["claim", "put", "commit", "delete", "close", "seal", "reduce", "publish"])
@simulated
async def test_the_leader_can_crash_at_any_step(world, step, how):
    leader, other = await world.start(goal=1)
    update, trap = world.update("a"), leader.link.trap(step, how)
    watched(leader.upload(update))
    await trap.sprung.wait()
    leader.crash()
    crashed_s = now_s()
    await counted(other, update)
    assert now_s() - crashed_s < 5
    await world.published(1, within_s=10)


@simulated
async def test_a_leader_that_cannot_read_the_new_version_gives_way(world):
    leader, other = await world.start(goal=1)
    publish = leader.link.trap("publish", "after")
    await counted(other, world.update("a"))
    await publish.sprung.wait()
    leader.link.refuses = lambda label: label == "get"
    await publish.release()
    await counted(other, world.update("b"))
    await world.published(2)


@pytest.mark.parametrize("cut", ["read", "put", "get", "close", "seal", "reduce", "publish"])
@simulated
async def test_a_leader_that_beats_but_cannot_work_gives_way(world, cut):
    leader, other = await world.start(goal=1)
    leader.link.refuses = lambda label: label == cut
    await counted(other, world.update("a"))
    await world.published(1)


@simulated
async def test_quick_rounds_do_not_wait_for_a_beat(world):
    [server] = await world.start(servers=1, goal=1, aggregator={"fence_after_s": 300, "poll_s": 0.05})
    for version in (1, 2, 3):
        await counted(server, world.update("a"))
        await world.published(version, within_s=2)
