"""Uploads in turn between a visitor and a home, on pairs of sockets. The home gives back the body."""

import asyncio
from unittest import mock

import pytest

from layerfold.aggregator.http.passing_on import PassingOn
from layerfold.aggregator.http.taking_in import TakingIn
from layerfold.aggregator.placement.bodies import CONTINUE, Passage, expects_continue
from layerfold.aggregator.placement.messages import Upload
from layerfold.aggregator.placement.tunnels import Tunnels
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.protocol.records import Member
from tests.aggregator.connection import linked
from tests.simulation.world import SEAL_KEY


def echoing(call, digest, tunnel):
    async def work():
        if digest != "wanted":
            tunnel.linger()
            if digest == "refused":
                raise Refusal(Reason.OVERLOADED, "full", 1)
            return b"counted before"
        if expects_continue(call.headers):
            tunnel.say(CONTINUE)
        body = bytearray(int(call.headers[b"content-length"]))
        assert not tunnel.take_over()
        await tunnel.receive(memoryview(body), 0, 60)
        return body

    return work


class Pair:
    def __init__(self):
        self.opened = 0
        self.near, self.far = (
            Tunnels(
                AggregatorSettings(storage=["unused"], name=name), mock.Mock(open_tunnel=self.open), SEAL_KEY
            )
            for name in ("visitor", "home")
        )
        host = mock.MagicMock(served={"de": mock.Mock(serves_soon=mock.AsyncMock())})
        host.settings.fence_after_s = 100
        self.passing = PassingOn(host, self.near)
        line = mock.MagicMock(server=Member("home"), silence_s=60, require_up=mock.AsyncMock())
        line.while_it_lasts = lambda: asyncio.timeout(60)
        self.passing._lines_to = lambda *_: [line]
        self.taking_in = TakingIn(
            host, {"de": mock.MagicMock(upload=echoing)}, self.far, self.far, self.passing
        )

    async def open(self, _, sealed):
        self.opened += 1
        near, far = linked()
        self.far._accept(sealed, far)
        return near

    async def send(self, digest, body, waits, beyond=b""):
        headers = {b"content-length": b"%d" % len(body)} | ({b"expect": b"100-continue"} if waits else {})
        passage = Passage(None, body + beyond, len(body), waits)
        reply = await self.passing._pass(Upload("de", "PUT", "", digest, headers), mock.Mock(), passage)
        return reply.problem.reason if reply.problem else reply.as_a(bytes)


@pytest.fixture
async def pair():
    yield (pair := Pair())
    await pair.taking_in.close()
    pair.near.close()
    pair.far.close()


@pytest.mark.parametrize("waits", [False, True])
async def test_one_tunnel_brings_one_upload_after_another_and_no_byte_beyond_a_body(pair, waits):
    for body in b"first", b"second", b"third":
        assert await pair.send("wanted", body, waits, beyond=b"\r\n") == body
    assert pair.opened == 1


@pytest.mark.parametrize(("digest", "answer"), [("refused", "overloaded"), ("again", b"counted before")])
@pytest.mark.parametrize(("waits", "tunnels"), [(True, 1), (False, 2)])
async def test_an_unread_upload_ends_its_tunnel_only_if_its_body_was_sent(
    pair, digest, answer, waits, tunnels
):
    assert await pair.send(digest, b"unread", waits) == answer
    assert await pair.send("wanted", b"next", waits) == b"next"
    assert pair.opened == tunnels


async def test_a_kept_tunnel_that_the_home_has_closed_is_passed_over(pair):
    await pair.send("wanted", b"first", True)
    await pair.taking_in.close()
    assert await pair.send("wanted", b"second", True) == b"second"
    assert pair.opened == 2
