"""An error in any part of an aggregator stops no round for good, and is never made into a version."""

import asyncio
import contextlib
import inspect
from unittest import mock

import pytest

from layerfold.aggregator.admission.gate import Admission
from layerfold.aggregator.admission.quota import Quota
from layerfold.aggregator.admission.returns import Returns
from layerfold.aggregator.closing import summarise
from layerfold.aggregator.closing.closer import Closer
from layerfold.aggregator.closing.replay import Replayer
from layerfold.aggregator.core import Aggregator
from layerfold.aggregator.fitness import Ailment
from layerfold.aggregator.peers.exchange import Exchange
from layerfold.aggregator.presence import Presence
from layerfold.aggregator.reports import model_state, server_warnings
from layerfold.aggregator.state import commits
from layerfold.errors import LayerfoldError
from layerfold.learning import optimiser
from layerfold.learning.policy import Policy
from layerfold.learning.total import Total
from layerfold.privacy.rounds import PrivateRound
from layerfold.protocol import records
from layerfold.protocol.messages import Invitation
from tests.kit.scenes import BUDGET
from tests.simulation.world import counted, simulate, simulated, why_late


def planted(owner, name, kind=ZeroDivisionError, when=lambda *_: True):
    sound = getattr(owner, name)

    def failing(*arguments, **named):
        if when(*arguments):
            raise kind("planted")
        return sound(*arguments, **named)

    async def failing_later(*arguments):
        return await failing(*arguments)

    return mock.patch.object(owner, name, failing_later if inspect.iscoroutinefunction(sound) else failing)


async def fill_round(world):
    return [
        await counted(server, world.update(f"p{i}", (0, 1))) for i, server in enumerate(world.servers[-2:])
    ]


async def warnings(server):
    view = (await server.core.tracker.with_every_beat(await server.core.tracker.fresh())).view
    return " ".join(server_warnings.warnings(model_state.members_of(view, 0.0), [], []))


FAILURES = {
    "step": (optimiser, "step", lambda _, layer, *__: layer.name == "l1", ("layer 1",)),
    "rules": (Policy, "rules", lambda *_: True, ("layer 0", "layer 1")),
    "scores": (summarise, "summarise", lambda *_: True, ("scores",)),
    "learning": (Policy, "advance", lambda *_: True, ("learning",)),
}


@pytest.mark.parametrize("failure", FAILURES)
@pytest.mark.parametrize("bookkeepers", [1, 3])
@pytest.mark.parametrize("command", ["end-round", "revert"])
@simulated
async def test_what_cannot_be_computed_is_named_and_an_operator_passes_it(
    world, failure, bookkeepers, command
):
    servers = await world.start(aggregator={"bookkeepers": bookkeepers})
    owner, name, when, world.history.failed = FAILURES[failure]
    with planted(owner, name, when=when):
        await fill_round(world)
        await asyncio.sleep(30)
        assert world.history.round.number == 1
        why = await why_late(servers[0])
        assert "ZeroDivisionError: planted" in why and "`layerfold end-round`" in why
        revert = records.Revert("id", 1, world.history.refs[0]) if command == "revert" else None
        world.configure(ended_round=1, revert=revert)
        assert (await world.published(1)).round.phones == 2
    world.history.failed = ()
    await fill_round(world)
    await world.published(2)


def restart(world):
    for index, server in enumerate(world.servers):
        server.stop()
        world.servers[index] = world.new_server(index)


@pytest.mark.parametrize("command", ["end-round", "revert"])
@pytest.mark.parametrize("has_receipts", [False, True])
@simulated
async def test_a_stored_state_that_gives_no_policy_is_named_and_an_operator_passes_it(
    world, has_receipts, command
):
    """As after an upgrade in mid-round to a release that cannot use what the last one stored."""
    await world.start()
    await fill_round(world)
    await world.published(1)
    if has_receipts:
        await counted(world.servers[0], world.update("early", (0,)))
    with planted(Policy, "__init__", when=lambda _, state, *__: state.rounds == 1):
        restart(world)
        await asyncio.sleep(10)
        why = await why_late(server := world.servers[0])
        assert "ZeroDivisionError: planted" in why and "`layerfold end-round`" in why
        assert await server.check_in("new") == await server.upload(world.update("new")) == "unavailable"
        world.history.failed = ("layer 0",) * has_receipts + ("learning",)
        revert = records.Revert("id", 2, world.history.refs[0]) if command == "revert" else None
        world.configure(ended_round=2, revert=revert)
        assert (await world.published(2)).round.phones == has_receipts
        world.history.failed = ()
        await fill_round(world)
        await world.published(3)


@pytest.mark.parametrize("command", ["end-round", "revert", "nothing"])
@simulated
async def test_a_private_rounds_step_that_fails_is_named_and_spends_its_budget_once(world, command):
    """The history checks the noise, the turns and the account of each version."""
    [server, _] = await world.start(privacy=BUDGET)
    with planted(PrivateRound, "step", when=lambda _, layer, *__: layer == 1):
        await fill_round(world)
        await asyncio.sleep(30)
        assert world.history.round.number == 1 and "ZeroDivisionError: planted" in await why_late(server)
        if command != "nothing":
            world.history.failed = ("layer 1",)
            revert = records.Revert("id", 1, world.history.refs[0]) if command == "revert" else None
            world.configure(ended_round=1, revert=revert)
            await world.published(1)
    assert (await world.published(1)).round.phones == 2
    world.history.failed = ()
    for phone in "ab":
        await counted(server, world.update(phone, (0, 1)))
    assert (await world.published(2)).round.layers[1].applied


@pytest.mark.parametrize(
    ("owner", "name", "kind"), [(optimiser, "step", MemoryError), (Total, "mean", ZeroDivisionError)]
)
@simulated
async def test_neither_a_lack_of_memory_nor_an_error_in_a_total_is_passed_over(world, owner, name, kind):
    [server, _] = await world.start()
    with planted(owner, name, kind):
        await fill_round(world)
        world.configure(ended_round=1)
        await asyncio.sleep(60)
        assert world.history.round.number == 1
        assert f"counting failed with {kind.__name__}: planted" in await warnings(server)
    assert [layer.applied for layer in (await world.published(1)).round.layers] == [True, True, False]


@pytest.mark.parametrize(
    ("owner", "name"),
    [
        (Quota, "reckon"),
        (Quota, "_next_aim"),
        (Returns, "next_window"),
        (Admission, "own_invitations"),
        (Admission, "traffic"),
        (Exchange, "greet_forever"),
        (Aggregator, "_prune"),
    ],
)
@simulated
async def test_rounds_go_on_while_advice_and_chores_fail(world, owner, name):
    with planted(owner, name):
        [server, _] = await world.start()
        for number in (1, 2):
            answers = []
            for phone in range(20):
                answers.append(await server.check_in(f"new-{phone}"))
                await asyncio.sleep(0.2)
            assert any(isinstance(answer, Invitation) for answer in answers)
            await fill_round(world)
            await world.published(number)
        await asyncio.sleep(3)
        assert "failed with ZeroDivisionError: planted" in await warnings(server)


@pytest.mark.parametrize(
    ("owner", "name"),
    [
        (Presence, "police"),
        (Aggregator, "_with_flushing"),
        (Closer, "step"),
        (Replayer, "run"),
        (Presence, "join"),
    ],
)
@simulated
async def test_an_error_in_the_counting_ends_the_incarnation_and_loses_nothing(world, owner, name):
    first, second = await world.start()
    receipt, incarnation = await counted(first, update := world.update("early")), first.core.me
    with planted(owner, name):
        if name in ("run", "join"):
            incarnation.retire("so that it starts its loops again")
        await asyncio.sleep(20)
        assert incarnation.retired.is_set() and "planted" in first.core.supervisor.failing[0]
    await counted(second, world.update("late"))
    assert (await world.published(1)).round.phones == 2
    assert await first.deliver(update) == receipt


def test_an_aggregator_that_recorded_half_a_commit_stops():
    async def main(world):
        [server] = await world.start(servers=1)
        with planted(commits.Receipts, "add", MemoryError), contextlib.suppress(TimeoutError):
            await server.deliver(world.update("a"), within_s=30)

    with pytest.raises(LayerfoldError, match="spoiled"):
        simulate(main)


@simulated
async def test_a_failed_scratch_disk_stops_invitations_only_while_another_server_is_well(world):
    first, second = await world.start()
    first.core.fitness.note(Ailment.SCRATCH_FAILED, "its scratch disk failed")
    await asyncio.sleep(2)
    assert await first.check_in("a") == "unavailable"
    second.core.fitness.note(Ailment.SCRATCH_FAILED, "its scratch disk failed")
    await asyncio.sleep(2)
    for phone, server in zip("ab", world.servers, strict=True):
        assert isinstance(await server.check_in(phone), Invitation)
        await counted(server, world.update(phone))
    await world.published(1)


@simulated
async def test_failed_scratch_disks_do_not_take_the_last_server_from_a_balancer(world):
    first, second = (server.core for server in await world.start())

    async def unready():
        await asyncio.sleep(2)
        return [bool(core.why_unready) for core in (first, second)]

    first.fitness.note(Ailment.SCRATCH_FAILED, "its scratch disk failed")
    assert await unready() == [True, False]
    second.fitness.note(Ailment.SCRATCH_FAILED, "its scratch disk failed")
    assert await unready() == [False, False]
    first.fitness.note(Ailment.SCRATCH_HANGS, "its scratch disk has stalled")
    assert await unready() == [True, False]
    for ailment in Ailment.SCRATCH_FAILED, Ailment.SCRATCH_HANGS:
        first.fitness.note(ailment, None)
    assert await unready() == [False, True]
    world.servers[0].crash()
    await asyncio.sleep(10)
    assert second.why_unready is None
