"""Both ends of a line between two servers, on a pair of sockets."""

import asyncio
import math
from unittest import mock

import pytest

from layerfold.aggregator.http.passing_on import PassingOn
from layerfold.aggregator.http.taking_in import TakingIn
from layerfold.aggregator.peers.exchange import OutOfReach
from layerfold.aggregator.placement.lines import MOST_ASKS, Answering, Asking, Line
from layerfold.aggregator.placement.messages import Admit, HandOver, LookUp, Reply, Upload, giving
from layerfold.aggregator.placement.tunnels import Refused
from layerfold.protocol.messages import CheckIn, Profile
from layerfold.protocol.reasons import Refusal
from layerfold.protocol.records import Member
from layerfold.support.clock import now_s
from tests.aggregator.connection import linked


@pytest.fixture
async def line():
    ends = []

    def join(answer, silence_s=60):
        links = linked()
        ends.extend([Asking(links[0], silence_s), Answering(links[1], answer, silence_s)])
        return ends

    yield join
    for end in ends:
        end.close()


async def test_a_line_that_is_full_both_ways_goes_on(line):
    asking, _ = line(lambda ask: giving(ask.ticket * 3))
    asks = [LookUp("de", f"{number:04}" * 500, "") for number in range(MOST_ASKS)]
    async with asyncio.timeout(50):
        replies = await asyncio.gather(*map(asking.ask, asks))
    assert [reply.as_a(str) for reply in replies] == [ask.ticket * 3 for ask in asks]


async def test_abandoned_asks_keep_their_places_and_leave_other_models_theirs(line):
    may_answer = asyncio.Event()

    async def later():
        await may_answer.wait()
        return Reply()

    asking, _ = line(lambda ask: later() if ask.scope == "de" and isinstance(ask, LookUp) else Reply())
    abandoned = [asyncio.create_task(asking.ask(LookUp("de", "", ""))) for _ in range(MOST_ASKS)]
    await asyncio.sleep(0)
    for task in abandoned:
        task.cancel()
    with pytest.raises(Refusal, match="overloaded"):
        await asking.ask(LookUp("de", "", ""))
    assert await asking.ask(LookUp("fr", "", "")) == await asking.ask(HandOver("de")) == Reply()
    may_answer.set()
    await asking.ask(HandOver("de"))
    await asking.ask(HandOver("de"))
    assert await asking.ask(LookUp("de", "", "")) == Reply()


async def test_an_ask_that_cannot_be_sent_takes_no_place(line):
    asking, _ = line(lambda ask: Reply())
    for _ in range(MOST_ASKS):
        with pytest.raises(UnicodeError):
            await asking.ask(LookUp("de", "", "\ud800"))
    assert await asking.ask(LookUp("de", "", "")) == Reply()


async def test_an_ask_that_an_earlier_release_did_not_check_is_refused_and_the_line_goes_on(line):
    asking, _ = line(lambda ask: Reply())
    reply = await asking.ask(Admit("de", "", CheckIn(Profile(2), terms_format=-1), None))
    assert reply.problem.reason == "bad_request"
    assert await asking.ask(LookUp("de", "", "")) == Reply()


@pytest.fixture
async def kept():
    """A whole `Line`, and the far end of each tunnel that it has opened."""
    far = []

    async def open_tunnel(*_):
        near, other = linked()
        far.append(Answering(other, lambda ask: giving([]), 3))
        return near

    line = Line(mock.Mock(open=open_tunnel), "me", Member("other"), 3)
    await line.require_up()
    yield line, far
    line.close()
    await asyncio.sleep(0)
    for end in far:
        end.close()


async def test_a_close_waits_for_the_phones_of_a_visitor_that_is_back_already(kept):
    line, far = kept
    host = mock.MagicMock(**{"settings.flush_s": 5})
    out = mock.Mock(lines={"other": line}, lost_s={}, passages={})
    taking_in, noted = TakingIn(host, {}, mock.AsyncMock(), mock.Mock(), out), host.served.get().orphans
    await taking_in.hear_all("de")
    noted.note_lost_visitor.assert_called_with(-math.inf)

    crashed_s = now_s()
    far[0].close()
    while not (far[1:] and line.is_up):
        await asyncio.sleep(0.01)
    await taking_in.hear_all("de")
    assert noted.note_lost_visitor.call_args.args[0] >= crashed_s


async def test_a_tunnel_that_fails_leaves_a_sound_line_to_the_other_models(kept):
    line, _ = kept
    passing = PassingOn(
        mock.MagicMock(), mock.Mock(for_upload=mock.AsyncMock(side_effect=OutOfReach("busy")))
    )
    passing.silence_s = 3
    assert await passing._accepted(line, Upload("de", "PUT", "", "", {}), None) is None
    assert line.is_up


async def test_silence_ends_a_line_and_a_long_task_does_not(line):
    asking, answering = line(lambda ask: asyncio.sleep(5, Reply()), silence_s=3)
    assert await asking.ask(HandOver("de")) == Reply()
    answering.loop.remove_reader(answering._fd)
    with pytest.raises(OutOfReach):
        await asking.ask(HandOver("de"))


@pytest.mark.parametrize(
    ("was_up", "error", "deaths"), [(True, Refused, 1), (True, OutOfReach, 0), (False, Refused, 0)]
)
async def test_only_a_line_that_was_up_and_is_refused_shows_a_death_and_only_once(was_up, error, deaths):
    far, failures, dead = [], asyncio.Queue(), []

    async def open_tunnel(*_):
        if far or not was_up:
            failures.put_nowait(None)
            raise error("no")
        near, other = linked()
        far.append(Answering(other, lambda ask: giving([]), 3))
        return near

    line = Line(mock.Mock(open=open_tunnel), "me", Member("other"), 3, dead.append)
    if was_up:
        await line.require_up()
        far[0].close()
    for _ in range(2):
        await failures.get()
    line.close()
    assert dead == [Member("other")] * deaths
