"""The phones of a lost server have waited long already, and no others are hurried. Times are virtual."""

import asyncio
from unittest import mock

import pytest

from layerfold.aggregator.counting.finder import Finder
from layerfold.aggregator.http.phone_routes import PhoneRoutes
from layerfold.protocol import names, records
from layerfold.protocol.messages import Receipt
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.storage import transactions
from layerfold.support.clock import now_s
from tests.simulation.loop import watched
from tests.simulation.world import counted, simulated


@pytest.mark.parametrize(("is_lost", "offset"), [(True, "0"), (True, None), (False, "0")])
@simulated
async def test_only_a_resend_soon_after_a_fence_is_committed_early(world, is_lost, offset):
    frozen, other = await world.start(goal=1000, aggregator={"commit_interval_s": 1.5})
    if is_lost:
        frozen.pause()
    await asyncio.sleep(5)
    await counted(other, world.update("first"))
    began_s = now_s()
    assert (await other.upload(world.update("second"), offset=offset)).phone == "second"
    assert (now_s() - began_s < 0.7) == (is_lost and offset == "0")
    await asyncio.sleep(15)
    assert not other.core.tracker.has_lost_a_member


def tell_of_a_death(world, told, dead):
    """As a line to it does, once a new connection is refused."""
    told.core.server.served[names.FIRST_SCOPE] = told.core
    member = world.ledger.get(records.MEMBER + dead.core.me.id, records.Member)
    told.process.start(asyncio.sleep(0)).add_done_callback(lambda _: told.core.server.note_dead(member))


async def claimed_by(world, server, update):
    """That server has claimed the update, and its commit hangs."""
    trap = server.link.trap("commit")
    watched(server.upload(update))
    await trap.sprung.wait()
    return trap


@simulated
async def test_a_dead_servers_phone_is_counted_with_one_claim_and_no_wait_for_a_silence(world):
    dead, other = await world.start(goal=1000, aggregator={"fence_after_s": 600})
    await claimed_by(world, dead, update := world.update("phone"))
    await other.core.tracker.fresh()
    dead.crash()
    tell_of_a_death(world, other, dead)
    await asyncio.sleep(0.01)
    died_s = now_s()
    assert await other.process.start(other.core.serves_soon())
    assert await other.look_up(update) == "not_received"
    with mock.patch.object(transactions, "claim", wraps=transactions.claim) as claims:
        assert isinstance(await other.upload(update, offset="0"), Receipt)
    assert claims.call_count == 1 and now_s() - died_s < 1


@simulated
async def test_a_wrong_word_of_a_death_counts_no_phone_twice(world):
    alive, other = await world.start(goal=2)
    trap = await claimed_by(world, alive, update := world.update("phone"))
    await other.core.tracker.fresh()
    tell_of_a_death(world, other, alive)
    await world.until(lambda: world.history.landed["fence"])
    assert await other.look_up(update) == "not_received"
    await counted(other, update)
    await trap.release()
    await asyncio.sleep(10)
    await counted(alive, world.update("last"))
    assert (await world.published(1)).round.phones == 2
    assert world.history.landed["fence"] == 1, "its next incarnation was taken for dead too"


@simulated
async def test_a_join_waits_for_no_silent_node_once_most_have_answered(world):
    await world.start(servers=1, goal=1000)
    newcomer = world.new_server(1)
    newcomer.link.health = lambda: asyncio.sleep(3600)
    await asyncio.sleep(5)
    assert not newcomer.core.me
    newcomer.link.unproven_s = lambda: 0.0
    await world.until(lambda: newcomer.core.is_serving, within_s=1)


@simulated
async def test_the_claim_of_one_that_is_fenced_and_booked_is_found_free_in_one_read(world):
    dead, other = await world.start(goal=1000)
    await counted(dead, world.update("counted"))
    await claimed_by(world, dead, world.update("claimed"))
    before = await other.core.tracker.fresh()
    dead.crash()
    await world.until(lambda: world.history.landed["fence"])
    after = await other.core.tracker.fresh()
    for state, reads in (before, 2), (after, 1):
        ledger = mock.Mock(read=mock.AsyncMock(wraps=other.link.read))
        fate = await Finder(ledger).find(state, "acme/claimed")
        assert fate.claim_revision and not (fate.holder or fate.receipt) and ledger.read.call_count == reads
        assert (await Finder(ledger).find(state, "acme/counted")).receipt


@pytest.mark.parametrize("is_lost", [False, True])
@simulated
async def test_a_late_look_up_keeps_its_phone_only_while_the_server_takes_over(world, is_lost):
    dead, other = await world.start(goal=1000)
    if is_lost:
        dead.crash()
    await asyncio.sleep(5)
    other.core.uploads.look_up = mock.AsyncMock(side_effect=Refusal(Reason.UNAVAILABLE, "late"))
    with pytest.raises(Refusal) as refused:
        await PhoneRoutes(other.core, mock.Mock(), mock.Mock()).look_up("ticket", "digest")
    assert (refused.value.problem.stay is True) == is_lost


@pytest.mark.parametrize("is_lost", [False, True])
@simulated
async def test_only_a_resend_just_after_a_loss_passes_a_full_window(world, is_lost):
    dead, other = await world.start(goal=1000)
    if is_lost:
        dead.crash()
    await asyncio.sleep(5)
    other.core.load.has_room_for_upload = mock.Mock(return_value=False)

    async def is_let_in(phone, **more):
        answer = await other.upload(world.update(phone), **more)
        assert isinstance(answer, Receipt) or answer == Reason.OVERLOADED.value
        return isinstance(answer, Receipt)

    assert (await is_let_in("resent", offset="0"), await is_let_in("new")) == (is_lost, False)
    await asyncio.sleep(30)
    assert not await is_let_in("late", offset="0")


@simulated
async def test_a_leader_that_never_saw_the_lost_server_waits_for_its_phones_on_anothers_word(world):
    servers = await world.start(3, goal=2)
    await asyncio.sleep(2)
    leader = next(one for one in servers if one.core.me.id == one.core.tracker.state.view.leader)
    dead, other = (one for one in servers if one is not leader)
    leader.core.orphans.are_awaited = lambda *_: False  # as if it had joined after the fence
    await claimed_by(world, dead, update := world.update("late"))
    await asyncio.sleep(2)
    dead.crash()
    for phone in "first", "second":
        await counted(other, world.update(phone))
    await asyncio.sleep(7)
    assert isinstance(await other.deliver(update), Receipt)
