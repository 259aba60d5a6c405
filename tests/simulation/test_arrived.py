"""A body that was whole on a server before closing began is counted, and the close is still bounded."""

import asyncio
from unittest import mock

import pytest

from layerfold.aggregator import reach
from layerfold.aggregator.uploads.attempt import Attempt
from layerfold.errors import Unavailable
from layerfold.protocol.messages import Invitation, Receipt
from layerfold.protocol.reasons import Refusal
from layerfold.support.clock import now_s
from tests.kit import senders
from tests.kit.scenes import close_round, lose_a_folded_body
from tests.kit.senders import Sender
from tests.simulation.loop import watched
from tests.simulation.world import counted, simulated


@simulated
async def test_a_first_commit_that_outlasts_the_request_is_waited_for(world):
    leader, other = await world.start(goal=1)
    storing, update = other.link.trap("put"), world.update("arrived")
    sending = watched(other.upload(update))
    await storing.sprung.wait()
    await close_round(world, leader)
    assert await sending == "in_progress"
    await asyncio.sleep(20)
    await storing.release()
    assert (await world.published(1)).round.phones == 2
    assert isinstance(await leader.look_up(update), Receipt)


@simulated
async def test_a_body_that_waits_to_be_read_back_and_hashed_is_in_time(world):
    leader, other = await world.start(goal=1)
    sending = send(other, world.update("arrived"), reading_back_s=20)
    await close_round(world, leader)
    assert isinstance(await sending, Receipt)
    assert (await world.published(1)).round.phones == 2


def send(server, update, **how):
    async def put():
        try:
            return await senders.upload(server.core, update.ticket, update.digest, update.body, **how)
        except Refusal as refusal:
            return refusal.reason.value

    return server.process.start(put())


@pytest.mark.parametrize(
    "how",
    [{"held_s": 20}, {"sending_s": 4, "is_unread": True}, {"held_s": 3, "sending_s": 1.5}],
    ids=["it waits for memory", "it waits for a thread", "the rest waits on the phone behind a full buffer"],
)
@simulated
async def test_a_body_that_the_server_has_not_got_round_to_is_in_time(world, how):
    leader, other = await world.start(goal=1)
    sending = send(other, world.update("arrived"), **how)
    await asyncio.sleep(2)
    await close_round(world, leader)
    assert isinstance(await sending, Receipt)
    assert (await world.published(1, within_s=2)).round.phones == 2


@pytest.mark.parametrize(
    ("how", "early_s", "within_s"),
    [({}, 2, 2), ({"held_s": 4}, 10, 2), ({"is_unread": True}, 2, 7)],
    ids=["slow", "held up long ago", "always has more"],
)
@simulated
async def test_a_slow_phone_holds_the_close_for_a_bounded_time(world, how, early_s, within_s):
    leader, other = await world.start(goal=1)
    sending = send(other, world.update("late"), sending_s=30, **how)
    await asyncio.sleep(early_s)
    await counted(leader, world.update("reaches the goal"))
    assert (await world.published(1, within_s)).round.phones == 1
    assert await sending == "stale"


@pytest.mark.parametrize("answer_s", [60, 3], ids=["in its request", "after it is told to try again"])
@simulated
async def test_a_body_that_waits_for_its_server_to_learn_of_the_round_is_in_time(world, answer_s):
    leader, other = await world.start(goal=1, aggregator={"answer_s": answer_s})
    opening = other.link.trap("get", matches=lambda name: name.startswith("v1-manifest"))
    await counted(leader, world.update("first"))
    await opening.sprung.wait()
    sending = send(other, update := world.update("arrived"))
    await close_round(world, leader)
    await asyncio.sleep(10)
    await opening.release()
    if answer_s < 10:
        assert await sending == "unavailable"
        await asyncio.sleep(3)
        sending = send(other, update)
    assert isinstance(await sending, Receipt)
    assert (await world.published(2)).round.phones == 2


@pytest.mark.parametrize("looks_after_s", [0, 3], ids=["in the close", "after the seal"])
@simulated
async def test_a_body_that_found_no_seat_is_not_told_that_it_came_late(world, looks_after_s):
    async def slowly(*arguments):
        await asyncio.sleep(looks_after_s)
        return await look_up(*arguments)

    leader, other = await world.start(goal=2, makers=("acme", "bolt"), max_maker_share=0.5)
    await counted(leader, world.update("a", maker="bolt"))
    await counted(leader, world.update("b"))
    await world.published(1)
    await world.until(lambda: other.core.tracker.state.book.number == 2)
    asking = other.link.trap("seats")
    sending = send(other, world.update("one too many"))
    await asking.sprung.wait()
    await counted(leader, world.update("has the seat"))
    await counted(leader, world.update("reaches the goal", maker="bolt"))
    await world.until(lambda: other.core.tracker.state.view.round.phase == "closing")
    look_up, other.core.uploads.verdicts.look_up = other.core.uploads.verdicts.look_up, slowly
    await asking.release()
    assert await sending == "maker_full"


@pytest.mark.parametrize("goes_to", [0, 1], ids=["another server", "the same server"])
@simulated
async def test_a_phone_whose_aggregator_gave_up_may_send_again_during_the_close(world, goes_to):
    servers = await world.start(goal=1)
    update = await lose_a_folded_body(world, *servers)
    await asyncio.sleep(8)
    assert isinstance(await servers[goes_to].upload(update, sending_s=5), Receipt)
    assert (await world.published(1, within_s=5)).round.phones == 2


@pytest.mark.parametrize("fault", ["cut off", "crashed"])
@simulated
async def test_a_phone_whose_aggregator_is_fenced_in_the_close_may_send_again(world, fault):
    leader, other = await world.start(goal=1)
    storing, update = other.link.trap("put"), world.update("arrived")
    watched(other.upload(update))
    await storing.sprung.wait()
    await close_round(world, leader)
    other.link.refuses = lambda label: True
    if fault == "crashed":
        other.crash()
    await asyncio.sleep(8)
    assert world.history.landed["fence"] == 1
    other.link.refuses = lambda label: False
    await asyncio.sleep(0 if fault == "crashed" else 12)
    assert isinstance(await leader.upload(update), Receipt)
    assert (await world.published(1, within_s=10)).round.phones == 2


@pytest.mark.parametrize("fence_after_s", [2.5, 8])
@simulated
async def test_a_phone_whose_aggregator_died_before_a_beat_could_tell_of_it_may_send_again(
    world, fence_after_s
):
    leader, other = await world.start(goal=1, aggregator={"fence_after_s": fence_after_s})
    for phone in ("arrived", "another"):
        assert isinstance(await leader.check_in(phone), Invitation)
    await asyncio.sleep(2)
    other.link.refuses = lambda label: True
    watched(other.upload(update := world.update("arrived")))
    await asyncio.sleep(0.1)
    other.crash()
    await close_round(world, leader)
    await asyncio.sleep(6.5 + fence_after_s)
    assert isinstance(await leader.upload(update), Receipt)
    assert (await world.published(1, within_s=5)).round.phones == 2


@pytest.mark.parametrize("first_at", [0, 1], ids=["its first invitation", "a later one"])
@simulated
async def test_a_close_waits_for_a_phone_that_a_dead_aggregator_had_just_invited(world, first_at):
    leader, other = servers = await world.start(goal=1)
    assert isinstance(await servers[first_at].check_in("first"), Invitation)
    await asyncio.sleep(2)
    assert isinstance(await other.check_in("arrived"), Invitation)
    other.link.refuses = lambda label: True
    watched(other.upload(update := world.update("arrived")))
    await asyncio.sleep(0.1)
    other.crash()
    await counted(leader, world.update("first"))
    await world.until(lambda: world.history.round.phase != "open")
    await asyncio.sleep(7)
    assert isinstance(await leader.upload(update), Receipt)


@simulated
async def test_a_phone_that_does_not_send_again_holds_the_close_for_a_bounded_time(world):
    servers = await world.start(goal=1)
    update = await lose_a_folded_body(world, *servers)
    assert (await world.published(1, within_s=25)).round.phones == 1
    assert await servers[1].look_up(update) == "stale"


@simulated
async def test_a_phone_that_only_keeps_asking_holds_the_close_for_a_bounded_time(world):
    servers = await world.start(goal=1)
    update, lost_s = await lose_a_folded_body(world, *servers), now_s()
    while await servers[1].look_up(update) != "stale":
        await asyncio.sleep(1)
        assert now_s() - lost_s < 70


@simulated
async def test_a_commit_that_never_ends_holds_the_close_for_a_bounded_time(world):
    leader, other = await world.start(goal=1)
    storing = other.link.trap("put")
    watched(other.upload(world.update("arrived")))
    await storing.sprung.wait()
    await close_round(world, leader)
    await world.until(lambda: world.history.round.phase != "closing", within_s=70)


@simulated
async def test_a_body_that_ends_after_closing_began_does_not_hold_it(world):
    leader, other = await world.start(goal=1)
    sending = watched(other.upload(world.update("late"), sending_s=10))
    await counted(leader, world.update("reaches the goal"))
    assert (await world.published(1, within_s=5)).round.phones == 1
    assert await sending == "stale"


@simulated
async def test_an_outage_of_the_ledger_does_not_use_up_the_wait_for_a_commit(world):
    leader, other = await world.start(goal=1)
    storing = other.link.trap("put")
    sending = watched(other.deliver(world.update("arrived")))
    await storing.sprung.wait()
    await close_round(world, leader)
    await asyncio.sleep(0.7)
    leader.link.refuses = other.link.refuses = lambda label: True
    await asyncio.sleep(12)
    leader.link.refuses = lambda label: False
    await asyncio.sleep(1.5)
    other.link.refuses = lambda label: False
    await storing.release()
    assert isinstance(await sending, Receipt)


@simulated
async def test_an_aggregator_that_reaches_no_storage_node_soon_lets_a_close_go_on(world):
    leader, other = await world.start(goal=1)
    other.link.refuses, storing = lambda label: label in ("put", "health"), other.link.trap("put")
    update = world.update("arrived")
    sending = watched(other.upload(update))
    await storing.sprung.wait()
    await close_round(world, leader)
    began_s = now_s()
    assert await sending == "unavailable"
    await counted(leader, update)
    assert (await world.published(1)).round.phones == 2 and now_s() - began_s < 15


@pytest.mark.parametrize("hangs", [0, 1], ids=["the leader", "another"])
@simulated
async def test_an_aggregator_whose_writes_hang_while_the_nodes_answer_soon_lets_a_close_go_on(world, hangs):
    async def time_out(*_):
        await asyncio.sleep(15)
        raise Unavailable("no answer")

    servers = await world.start(goal=1)
    hung, sound, update = servers[hangs], servers[1 - hangs], world.update("arrived")
    hung.link.put = time_out
    sending = watched(hung.upload(update))
    await close_round(world, sound)
    began_s = now_s()
    assert await sending == "unavailable"
    await counted(sound, update)
    assert (await world.published(1)).round.phones == 2 and now_s() - began_s < 20


@simulated
async def test_an_aggregator_whose_link_is_only_full_stays_in_a_close(world):
    async def slowly(blobs, storage):
        is_trial = [len(data) for data in blobs.values()] == [reach._TRIAL_BYTES]
        await asyncio.sleep(6 if is_trial else 25)
        await put(blobs, storage)

    leader, other = await world.start(goal=1)
    put, other.link.put = other.link.put, slowly
    sending = watched(other.upload(world.update("arrived")))
    await close_round(world, leader)
    assert isinstance(await sending, Receipt)


@simulated
async def test_an_aggregator_that_could_not_store_holds_no_more_closes(world):
    other, sound = await world.start(goal=1)
    other.link.refuses = lambda label: label == "put"
    await other.upload(world.update("lost"))
    await asyncio.sleep(30)
    for number in (1, 2, 3):
        assert "store" in other.core.fitness.trouble
        assert (
            await other.upload(world.update("refused"), patience_s=3, awaits_continue=True) == "unavailable"
        )
        await counted(sound, world.update("a", (0, 1, 2)))
        await world.published(number, within_s=4)
    other.link.refuses = lambda label: False
    await counted(other, world.update("b"))


@simulated
async def test_a_request_that_waited_for_its_batch_is_in_time(world):
    leader, other = await world.start(goal=1)
    update, sending = world.update("arrived"), []

    async def hear_all():
        await asyncio.sleep(0.001)
        sending.append(send(other, update))
        await asyncio.sleep(0)

    other.core.uploads.hear_all = hear_all
    await close_round(world, leader)
    assert (await world.published(1)).round.phones == 2
    assert isinstance(await sending[0], Receipt)


@pytest.mark.parametrize("beats_for_s", [0, 2])
@simulated
async def test_an_aggregator_that_died_before_its_first_beat_of_a_round_is_waited_for(world, beats_for_s):
    leader, other = await world.start(goal=1)
    await counted(leader, world.update("first"))
    await world.published(1)
    await asyncio.sleep(beats_for_s)
    other.link.refuses = lambda label: True
    for phone in ("arrived", "another"):
        while not isinstance(await leader.check_in(phone), Invitation):
            await asyncio.sleep(0.05)
    watched(other.upload(update := world.update("arrived")))
    await asyncio.sleep(0.1)
    other.crash()
    await close_round(world, leader)
    await asyncio.sleep(7)
    assert isinstance(await leader.upload(update), Receipt)


@pytest.mark.parametrize("servers", [1, 2])
@simulated
async def test_the_phones_of_aggregators_that_all_died_are_waited_for(world, servers):
    first, *_ = await world.start(servers=servers, goal=1)
    for phone in ("arrived", "another"):
        assert isinstance(await first.check_in(phone), Invitation)
    await asyncio.sleep(2)
    first.link.refuses = lambda label: True
    watched(first.upload(update := world.update("arrived")))
    await asyncio.sleep(0.1)
    for server in world.servers:
        server.crash()
    world.servers[:] = [world.new_server(index) for index in range(servers)]
    await world.until(lambda: not world.servers[0].core.fitness.trouble)
    await close_round(world, world.servers[0])
    await asyncio.sleep(7)
    assert isinstance(await world.servers[0].upload(update), Receipt)


@pytest.mark.parametrize("pause_s", [2, 5])
@simulated
async def test_an_aggregator_that_dies_at_each_start_does_not_hold_a_close(world, pause_s):
    leader, _, sick = await world.start(servers=3, goal=1)
    for phone in ("vanishes", "another"):
        assert isinstance(await leader.check_in(phone), Invitation)

    async def die_again_and_again(server):
        while True:
            server.crash()
            await asyncio.sleep(pause_s)
            world.servers[2] = server = world.new_server(2)
            server.core.uploads.hear_all = lambda: asyncio.sleep(60)  # It never gets to say that it is done.
            await world.until(lambda server=server: server.core.me)
            await asyncio.sleep(0.2)

    dying = watched(die_again_and_again(sick))
    await asyncio.sleep(10)
    await close_round(world, leader)
    await world.published(1, within_s=35)
    dying.cancel()


@simulated
async def test_a_phone_that_asks_while_no_ticket_can_be_checked_is_still_awaited(world):
    _, server = servers = await world.start(goal=1)
    update, core = await lose_a_folded_body(world, *servers), server.core
    text = core.notary.issue(core.tracker.state.view, update.ticket)
    with mock.patch.object(core.notary, "ticket", side_effect=Unavailable("no ledger")):
        for _ in range(6):
            with pytest.raises(Unavailable):
                await core.uploads.look_up(text, update.digest)
            await asyncio.sleep(5)
    await counted(server, update)


def test_a_starved_server_does_not_take_its_own_absence_for_time_spent_reading():
    attempt = Attempt("", "", None, Sender(b"body", is_unread=True), 0)
    attempt.note_reading(True, 0)
    assert [attempt.is_late(0.5, at_s) for at_s in (0.1, 3.6, 3.7)] == [False] * 3
    assert [attempt.is_late(0.5, at_s) for at_s in (3.8, 3.9, 4.0)] == [False, False, True]
