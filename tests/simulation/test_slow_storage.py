"""When the links to storage are full, nobody may answer the delay by sending more."""

import asyncio

import pytest

from layerfold.protocol.messages import Receipt
from layerfold.protocol.reasons import Refusal
from tests.kit import senders
from tests.simulation.loop import watched
from tests.simulation.world import counted, simulated


@simulated
async def test_no_server_asks_for_a_body_that_another_is_saving(world):
    first, second = await world.start()
    update, commit = world.update("a"), first.link.trap("commit")
    sending = watched(first.upload(update))
    await commit.sprung.wait()
    assert await second.look_up(update) == "in_progress"
    await commit.release()
    assert isinstance(await sending, Receipt)
    assert await second.look_up(update) == await sending


@simulated
async def test_a_phone_hears_of_a_slow_commit_in_time_and_admission_still_sees_it_wait(world):
    [server] = await world.start(servers=1)
    update, commit = world.update("a"), server.link.trap("commit")
    assert await server.upload(update, patience_s=4, says_it_waits_s=4) == "in_progress"
    assert len(server.core.load.commits.waiting) == 1
    asking = watched(server.look_up(update))
    await commit.release()
    assert isinstance(await asyncio.wait_for(asking, 0.1), Receipt)
    await asyncio.sleep(0.1)
    assert not server.core.load.commits.waiting
    assert isinstance(await server.upload(world.update("b"), says_it_waits_s=4), Receipt)


@simulated
async def test_the_body_is_asked_for_once_its_holder_is_fenced(world):
    first, second = await world.start()
    update, commit = world.update("a"), first.link.trap("commit")
    watched(first.upload(update))
    await commit.sprung.wait()
    first.crash()
    await asyncio.sleep(5)
    assert await second.look_up(update) == "not_received"


@pytest.mark.parametrize(("servers", "gap_s"), [(4, 3.0), (8, 7.0)])
@simulated
async def test_the_leader_redoes_no_layer_while_results_keep_arriving(world, servers, gap_s):
    leader, *others = await world.start(servers, layers=servers, goal=1, aggregator={"give_up_s": 600.0})
    held = [other.link.trap("reduce") for other in others]
    await counted(leader, world.update("a", range(servers)))
    for result in held:
        await result.sprung.wait()
    for result in held:
        await asyncio.sleep(gap_s)
        assert await result.release() is not None
    await world.published(1)


@simulated
async def test_a_commit_that_has_stored_its_sums_gets_its_full_time_to_land(world):
    (server,) = await world.start(1)
    me = server.core.me
    server.link.trap("put", "late")
    slow = server.link.trap("put")
    server.link.trap("commit", "late")
    sending = watched(server.upload(world.update("a")))
    await slow.sprung.wait()
    await asyncio.sleep(me.give_up_s + 5)
    await slow.release()
    assert isinstance(await sending, Receipt)
    assert not me.retired.is_set()


@simulated
async def test_a_server_that_reaches_only_the_ledger_stays_out_until_it_reaches_storage(world):
    sound, cut = await world.start(goal=1)
    cut.link.refuses = lambda label: label in ("put", "get", "held", "health")
    watched(cut.upload(world.update("a")))
    await asyncio.sleep(30)
    assert list((await sound.core.tracker.fresh()).view.members) == [sound.core.me.id]
    assert await cut.upload(world.update("b")) == "unavailable"
    await counted(sound, world.update("a"))
    await world.published(1, within_s=5)
    cut.link.refuses = lambda label: False
    await asyncio.sleep(5)
    await counted(cut, world.update("c"))


@pytest.mark.parametrize("has_ledger", [True, False])
@simulated
async def test_a_phone_hears_in_time_while_its_claim_hangs(world, has_ledger):
    [server] = await world.start(servers=1)
    update, claim = world.update("a"), server.link.trap("claim")
    server.link.refuses = lambda label: not has_ledger
    answer = await server.upload(update, patience_s=4, says_it_waits_s=4)
    assert answer == ("in_progress" if has_ledger else "unavailable")
    server.link.refuses = lambda label: False
    await claim.release()
    assert isinstance(await server.deliver(update), Receipt)
    await world.until(lambda: not server.core.entrance.open)


@simulated
async def test_a_phone_that_names_no_wait_is_answered_within_30_s(world):
    [server] = await world.start(servers=1, aggregator={"give_up_s": 100})
    server.link.trap("claim")
    assert await server.upload(world.update("a"), patience_s=30) == "in_progress"


@simulated
async def test_a_hasty_phone_hears_its_refusal_and_is_not_sent_away_from_a_sound_server(world, monkeypatch):
    async def slowly(work, *arguments):
        await asyncio.sleep(5)
        return work(*arguments)

    [server] = await world.start(servers=1)
    update = world.update("a")
    with monkeypatch.context() as patch:
        patch.setattr(asyncio, "to_thread", slowly)
        with pytest.raises(Refusal, match="hash is not the digest"):
            await senders.upload(server.core, update.ticket, update.digest, b"spoiled", says_it_waits_s=0)
    server.link.trap("commit")
    assert await server.upload(update, patience_s=1, says_it_waits_s=0) == "in_progress"
