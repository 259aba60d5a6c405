"""Claims that only one member of the ledger has vouched for never let a phone be counted twice."""

import asyncio

import pytest

from layerfold.aggregator.counting.cadence import Cadence
from layerfold.aggregator.counting.finder import Finder
from layerfold.aggregator.state.tracker import Tracker
from layerfold.protocol import records
from layerfold.protocol.messages import Invitation, Receipt
from layerfold.storage.interfaces import under
from tests.simulation.loop import watched
from tests.simulation.storm import run_seed
from tests.simulation.world import counted, simulated


@pytest.fixture
def always(monkeypatch):
    """As in the middle of a paced round."""
    monkeypatch.setattr(Tracker, "can_wait_for_a_commit", True)
    monkeypatch.setattr(Tracker, "polls_seldom", True)
    monkeypatch.setattr(Cadence, "are_commits_quick", True)


def grant_falsely_once(server, revision):
    """As a damaged member does, which applies a write that the others refuse or never hear of."""
    read = server.link.read

    async def lying(*keys, after=None):
        if not (after and after.is_provisional):
            return await read(*keys, after=after)
        server.link.read = read
        return (await read(*keys))._replace(revision=revision, applied=True)

    server.link.read = lying


@pytest.mark.parametrize("revisions_ahead", [0, 1, 1000])
@simulated
async def test_a_false_grant_of_a_taken_phone_cannot_be_committed(world, always, revisions_ahead):
    """A member that missed the true claim gives the false one the very same revision."""
    holder, fooled = await world.start(goal=2)
    update, committing = world.update("a"), holder.link.trap("commit")
    first = watched(counted(holder, update))
    await committing.sprung.wait()
    claim = world.history.round.claim_key("acme/a")
    grant_falsely_once(fooled, world.ledger.entries[claim].revision + revisions_ahead)
    incarnation = fooled.core.me
    second = watched(fooled.upload(update))
    await asyncio.wait_for(incarnation.retired.wait(), 1)
    await committing.release()
    assert isinstance(receipt := await first, Receipt)
    await second
    assert await counted(fooled, update) == receipt
    await counted(fooled, world.update("b"))
    await world.published(1)
    assert world.history.receipts[1].keys() == {"a", "b"}
    assert not incarnation.has_given_up and not fooled.core.tracker.ledger.has_gone_back


@simulated
async def test_a_claim_before_a_commit_writes_no_beat_and_its_stub_is_swept(world, always):
    [server] = await world.start(servers=1, goal=1)
    written = []
    world.ledger.watchers.append(written.append)
    await counted(server, world.update("a"))
    [claim], [commit] = ([one for one in written if one.label == label] for label in ("claim", "commit"))
    assert claim.is_provisional and not commit.is_provisional
    assert all(key.startswith(records.CLAIMS) for key in claim.puts)
    assert len(claim.puts.keys() & commit.guards.keys()) == 1
    await world.published(1)
    await asyncio.sleep(10)
    assert not world.ledger.read(under(records.CLAIMS)).entries


@pytest.mark.parametrize("seed", range(4))
def test_no_storm_of_them_breaks_a_promise(always, seed):
    assert run_seed(seed)["acknowledged"]


@simulated
async def test_they_begin_once_the_server_has_told_of_an_invitation_in_a_paced_round(world):
    [server] = await world.start(servers=1, goal=5000, invite_s=400, deadline_s=600)
    written = []
    world.ledger.watchers.append(written.append)
    await asyncio.sleep(30)
    for number in range(5):
        await counted(server, world.update(f"a{number}"))
    while not isinstance(await server.check_in(f"p{len(written)}"), Invitation):
        await asyncio.sleep(1)
    await asyncio.sleep(2)
    await counted(server, world.update("b"))
    assert [one.is_provisional for one in written if one.label == "claim"] == [False] * 5 + [True]


@simulated
async def test_a_bookkeeper_finds_a_phones_fate_in_the_one_read_that_a_look_up_needs(
    world, always, monkeypatch
):
    holder, other = await world.start(goal=1000)
    held, lost = world.update("held"), world.update("lost")
    monkeypatch.setattr(Finder, "find", None)
    assert await other.look_up(held) == "not_received"
    committing = holder.link.trap("commit")
    watched(holder.upload(held))
    await committing.sprung.wait()
    assert await other.look_up(held) == "in_progress"
    await committing.release()
    assert isinstance(await other.look_up(held), Receipt)
    committing = holder.link.trap("commit")
    watched(holder.upload(lost))
    await committing.sprung.wait()
    holder.crash()
    await asyncio.sleep(5)
    assert await other.look_up(lost) == "not_received"
    assert (await counted(other, lost)).phone == "lost"
