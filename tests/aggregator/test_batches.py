"""A busy server hears phones in batches, and checks their signatures together. No answer changes by it."""

import asyncio
from unittest import mock

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from layerfold.aggregator.http import quick_routes, signatures
from layerfold.aggregator.http._signatures import check_each
from layerfold.aggregator.http.queueing import batch_period_s
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.protocol import tokens
from layerfold.protocol.messages import ComeBack
from layerfold.protocol.reasons import Refusal
from layerfold.sim.bench.bare import check_in
from layerfold.support.wire.connection import Connection

KEY, OTHER = Ed25519PrivateKey.generate(), Ed25519PrivateKey.generate()
MAKERS = {"acme": {tokens.key_id(tokens.public_hex(KEY)): tokens.public_hex(KEY)}}


def token(name, key=KEY, **more):
    return tokens.sign(key, "phone", maker="acme", subject=name, **more)


def verdict(text, makers=MAKERS):
    try:
        return tokens.verify(text, makers, {})
    except Refusal as refusal:
        return refusal.problem.reason


@pytest.fixture(autouse=True)
def nothing_is_known():
    tokens._genuine.clear()
    yield
    tokens._genuine.clear()


def test_a_busier_server_has_shorter_batches_and_a_lost_member_does_not_end_them():
    periods_s = [batch_period_s(0.5, requests, 100, True, False) for requests in (100, 600, 5000)]
    assert periods_s == [0.5, 0.25, 0.125]
    assert batch_period_s(0.5, 100, 100, True, has_lost_a_member=True) == 0.125


@pytest.mark.parametrize(("turned_away", "are_paced"), [(1, True), (7, False), (400, True)])
def test_scarce_phones_and_a_rush_are_heard_at_once(turned_away, are_paced):
    assert batch_period_s(0.5, 500, turned_away, are_paced, False) == 0


async def test_each_token_has_the_same_verdict_as_alone_and_the_genuine_are_not_checked_again(monkeypatch):
    genuine = [token(f"p{number}") for number in range(8)]
    signed, _, signature = genuine[0].rpartition(".")
    forged = [f"{signed}.{genuine[1].rpartition('.')[2]}", f"{token('q').rpartition('.')[0]}.{signature}"]
    odd = ["", "é", "a.b.c", token("p", OTHER), token("late", valid_s=-5), token("long", cluster="x" * 2000)]
    texts = [forged[0], *genuine, *odd, forged[1]]
    alone = list(map(verdict, texts))
    assert alone.count("bad_token") == len(forged) + len(odd)
    await signatures.check_ahead(texts, MAKERS)
    assert list(map(verdict, texts)) == alone
    monkeypatch.delattr(tokens, "_loaded")
    assert [verdict(one).subject for one in genuine] == [f"p{number}" for number in range(8)]


async def test_a_key_that_was_revoked_after_the_check_admits_nobody():
    await signatures.check_ahead(texts := [token(f"p{number}") for number in range(8)], MAKERS)
    [kid] = MAKERS["acme"]
    for makers in (
        {"acme": {}},
        {"acme": {}, "rival": MAKERS["acme"]},
        {"acme": {kid: tokens.public_hex(OTHER)}},
    ):
        assert verdict(texts[0], makers) == "bad_token"


async def test_only_the_newest_are_kept(monkeypatch):
    monkeypatch.setattr(tokens, "_MOST_KEPT", 5)
    await signatures.check_ahead(texts := [token(f"p{number}") for number in range(20)], MAKERS)
    assert list(tokens._genuine) == texts[-5:]


def test_the_native_check_refuses_what_it_could_overrun():
    for messages, keys in ((b"a",), bytes(31)), (("a",), bytes(32)), ((bytearray(99),), bytes(32)):
        with pytest.raises((TypeError, ValueError)):
            check_each(signatures._SIGN_OPEN, messages, keys)
    assert check_each(signatures._SIGN_OPEN, (b"", bytes(63), bytes(5000)), bytes(96)) == bytes(3)


@pytest.mark.parametrize("fails", [False, True])
async def test_every_check_in_of_a_batch_is_answered_whatever_befalls_the_check(monkeypatch, fails):
    host, phones, door = mock.Mock(settings=AggregatorSettings(storage=["unused"])), mock.Mock(), mock.Mock()
    host.first.tracker.state.view.config.makers, door.idle_s = MAKERS, 30
    phones.route.return_value.got = ComeBack("paused", 1, 2)
    if fails:
        monkeypatch.setattr(signatures._thread, "submit", mock.Mock(side_effect=RuntimeError("no thread")))
    routes = quick_routes.QuickRoutes(host, phones, None, 1000)
    routes._is_batching, count = True, quick_routes._MOST_CHECKED_AHEAD
    for number in range(count + 10):
        routes.welcome(Connection(mock.Mock(fd=100), check_in(token(f"p{number}")), door))
    assert door.greetings.native.answer.call_count == 10
    await asyncio.gather(*routes._tasks)
    assert door.greetings.native.answer.call_count == count + 10
    assert len(tokens._genuine) == (0 if fails else count)
