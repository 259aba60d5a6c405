"""Both ends of a line between two servers, on a pair of sockets."""

import asyncio
import socket

import pytest

from layerfold.aggregator.peers.exchange import OutOfReach
from layerfold.aggregator.placement.lines import MOST_ASKS, Answering, Asking
from layerfold.aggregator.placement.messages import HandOver, LookUp, Reply, giving
from layerfold.protocol.reasons import Refusal
from layerfold.support.wire._wire import Link


@pytest.fixture
async def line():
    ends = []

    def join(answer, silence_s=60):
        links = []
        for one in socket.socketpair():
            one.setblocking(False)
            one.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 8192)
            links.append(Link(one.detach(), 0, False))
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


async def test_silence_ends_a_line_and_a_long_task_does_not(line):
    asking, answering = line(lambda ask: asyncio.sleep(5, Reply()), silence_s=3)
    assert await asking.ask(HandOver("de")) == Reply()
    answering.loop.remove_reader(answering._fd)
    with pytest.raises(OutOfReach):
        await asking.ask(HandOver("de"))
