"""Models close in turn, none is kept out for long, and the queue outlives the server that keeps it."""

import asyncio
import itertools
import math
import random
from types import SimpleNamespace

import pytest

from layerfold.aggregator.closing.queue import Place, Queue, Turn
from layerfold.aggregator.http.asking_turns import AskingTurns
from layerfold.aggregator.peers.exchange import OutOfReach
from layerfold.aggregator.placement.messages import giving
from layerfold.protocol.records import Member

FULL, HALF, TENTH, SMALL = 45_000_000, 13_000_000, 4_500_000, 450_000


def granted(queue, scopes, now_s, values=FULL):
    return "".join(scope for scope in scopes if queue.answer(Turn(scope, 1, values), now_s))


def renew(queue, scope, values, now_s):
    queue.answer(Turn(scope, 1, values, is_closing=True), now_s)


def play(sizes, takes_s):
    """All are due at once, and look twice a second. Return when each began to close."""
    queue, began_s = Queue(), {}
    for now_s in (tick / 2 for tick in range(2000)):
        for index, values in enumerate(sizes):
            if index in began_s:
                left = max(0, round(values * (1 - (now_s - began_s[index]) / takes_s)))
                renew(queue, str(index), left, now_s)
            elif queue.answer(Turn(str(index), 1, values), now_s):
                began_s[index] = now_s
    return [began_s[index] for index in range(len(sizes))]


@pytest.mark.parametrize("takes_s", [4, 20])
def test_a_full_size_close_begins_when_the_last_is_nearly_done_however_slow_the_disks(takes_s):
    began_s = play([FULL] * 32, takes_s)
    assert all(0.7 * takes_s <= later - earlier < takes_s for earlier, later in itertools.pairwise(began_s))


@pytest.mark.parametrize(("values", "at_once"), [(FULL, 1), (HALF, 2), (TENTH, 3), (SMALL, 16), (1, 16)])
def test_models_of_every_size_take_room(values, at_once):
    assert play([values] * 20, 30).count(0) == at_once


def test_small_models_pass_large_ones_that_wait():
    assert [at_s == 0 for at_s in play([10 * FULL, FULL, SMALL, SMALL], 20)] == [True, False, True, True]


def test_those_that_wait_keep_their_order():
    queue = Queue()
    assert granted(queue, "abcd", 0, HALF) == "ab"
    renew(queue, "a", 0, 1)
    assert granted(queue, "dcb", 1, HALF) == "cb"


@pytest.mark.parametrize("seed", range(5))
def test_no_stream_of_smaller_closes_keeps_a_large_one_out(seed):
    queue, rng = Queue(), random.Random(seed)
    sizes = {str(index): rng.choice([HALF, HALF // 2, TENTH, SMALL]) for index in range(12)}
    ends_s = {}
    for now_s in range(1000):
        for scope, values in sizes.items():
            if ends_s.get(scope) == now_s:
                renew(queue, scope, 0, ends_s.pop(scope))
            if scope not in ends_s and granted(queue, [scope], now_s, values):
                ends_s[scope] = now_s + rng.randint(2, 4)
        if now_s >= 10 and granted(queue, "L", now_s, 10 * FULL):
            break
    assert now_s <= 10 + 4 * (12 + 3)  # Each that was ahead, and then ever smaller ones.


def test_a_close_that_crawls_keeps_its_room_for_a_minute():
    assert play([FULL, FULL], math.inf) == [0, 60]


def test_a_stuck_close_and_a_model_that_has_stopped_asking_keep_nobody_out():
    queue = Queue()
    assert granted(queue, "ab", 0) == "a"
    assert [granted(queue, "c", now_s) for now_s in range(1, 11)] == [""] * 9 + ["c"]


def test_the_end_of_one_round_does_not_free_the_next_ones_room():
    queue = Queue()
    assert queue.answer(Turn("a", 2, FULL), 0)
    renew(queue, "a", 0, 1)
    assert granted(queue, "b", 1) == ""


async def test_only_the_next_to_close_fetches_its_old_weights():
    queue = Queue()
    under_way, *places = (Place(queue, scope) for scope in "abcd")
    assert await under_way.may_close(1, FULL)
    assert [place.may_fetch_ahead(1, FULL) for place in places] == [True, False, False]
    assert not await places[2].may_close(1, FULL)
    assert [place.may_fetch_ahead(1, FULL) for place in places] == [False, False, True]


class Servers:
    """`leader` leads the first model. Any server that is not in `queues` is out of reach."""

    def __init__(self, monkeypatch):
        self.now_s = 0.0
        for module in "http.asking_turns", "closing.queue":
            monkeypatch.setattr(f"layerfold.aggregator.{module}.now_s", lambda: self.now_s)
        self.queues = {name: Queue() for name in ("first", "second", "x", "y")}
        self.view = SimpleNamespace(leader="first", members={name: Member(name) for name in self.queues})

    def place(self, server, scope):
        first = SimpleNamespace(tracker=SimpleNamespace(state=SimpleNamespace(view=self.view)))
        host = SimpleNamespace(first=first, settings=SimpleNamespace(name=server), closes=self.queues[server])
        place = Place(host.closes, scope)
        place.ask_the_cluster = AskingTurns(host, {name: self._line(name) for name in self.queues}).ask
        return place

    def _line(self, name):
        async def ask(turn):
            if name not in self.queues:
                raise OutOfReach("frozen")
            return giving(self.queues[name].answer(turn, self.now_s))

        return SimpleNamespace(ask=ask)

    async def renew(self, place, values=FULL):
        self.now_s += 1
        place.note_left(1, values, is_moving=True)
        await asyncio.sleep(0)


@pytest.mark.parametrize("server", ["y", "first"])
async def test_a_close_on_another_server_takes_room_until_it_is_over(monkeypatch, server):
    servers = Servers(monkeypatch)
    closing, due = servers.place("x", "a"), servers.place(server, "b")
    assert await closing.may_close(1, FULL)
    for _ in range(20):
        await servers.renew(closing)
        assert not await due.may_close(1, FULL)
    closing.leave(is_over=True)
    await asyncio.sleep(0)
    assert await due.may_close(1, FULL)


async def test_a_new_leader_learns_of_the_closes_under_way(monkeypatch):
    servers = Servers(monkeypatch)
    closing, waiting, later = servers.place("x", "a"), servers.place("y", "b"), servers.place("y", "c")
    assert [await one.may_close(1, FULL) for one in (closing, waiting)] == [True, False]
    servers.view.leader = "second"
    assert not await waiting.may_close(1, FULL)
    for _ in range(20):
        await servers.renew(closing)
        assert [await one.may_close(1, FULL) for one in (waiting, later)] == [False, False]


async def test_a_new_leader_gives_no_close_a_second_minute(monkeypatch):
    servers = Servers(monkeypatch)
    closing = servers.place("x", "a")
    assert await closing.may_close(1, FULL)
    for _ in range(60):
        await servers.renew(closing)
    servers.view.leader = "second"
    await servers.renew(closing)
    assert await servers.place("y", "b").may_close(1, FULL)


async def test_a_server_that_cannot_reach_the_leader_goes_by_its_own_closes_but_not_just_after_a_refusal(
    monkeypatch,
):
    servers = Servers(monkeypatch)
    closing, beside, elsewhere = servers.place("x", "a"), servers.place("x", "b"), servers.place("y", "c")
    assert [await one.may_close(1, FULL) for one in (closing, beside, elsewhere)] == [True, False, False]
    del servers.queues["first"]
    for second in range(1, 9):
        await servers.renew(closing)
        assert [await one.may_close(1, FULL) for one in (beside, elsewhere)] == [False, second >= 5]


async def test_a_frozen_leader_is_not_waited_for(monkeypatch):
    servers = Servers(monkeypatch)
    monkeypatch.setattr("layerfold.aggregator.http.asking_turns._ANSWER_S", 0.01)
    servers._line = lambda _: SimpleNamespace(ask=lambda _: asyncio.Event().wait())
    assert await servers.place("x", "a").may_close(1, SMALL)
