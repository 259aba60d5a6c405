"""The cluster's line of closes, and the way to the server that keeps it."""

import asyncio
from types import SimpleNamespace

from layerfold.aggregator.closing.cluster_turns import ClusterTurns
from layerfold.aggregator.http.asking_turns import AskingTurns
from layerfold.aggregator.peers.exchange import OutOfReach
from layerfold.aggregator.placement.messages import Turn, giving
from layerfold.protocol.records import Member

FULL = 45_000_000
THIRD = 22_000_000
"""Three such models fill the room."""


def granted(turns, scopes, now_s, values=THIRD):
    return "".join(scope for scope in scopes if turns.ask(scope, 1, values, now_s))


def test_three_models_close_at_once_and_the_rest_follow_in_order_as_layers_are_stored():
    turns = ClusterTurns()
    assert granted(turns, "abcde", 0) == "abc"
    assert granted(turns, "eda", 1) == "a"
    turns.note_left("a", 1, 0, 2)
    assert granted(turns, "ed", 2) == "d"
    turns.note_left("b", 1, THIRD // 2, 3)
    assert granted(turns, "e", 3) == ""
    turns.note_left("c", 1, THIRD // 2, 3)
    assert granted(turns, "e", 3) == "e"


def test_a_full_size_close_begins_once_the_one_before_has_stored_a_third():
    turns = ClusterTurns()
    assert granted(turns, "ab", 0, FULL) == "a"
    turns.note_left("a", 1, 2 * FULL // 3, 1)
    assert granted(turns, "b", 1, FULL) == "b"


def test_a_close_that_waits_for_the_nodes_keeps_its_room_for_a_minute():
    turns = ClusterTurns()
    assert granted(turns, "ab", 0, FULL) == "a"
    for now_s in range(1, 60):
        turns.note_left("a", 1, FULL, now_s)
        assert granted(turns, "b", now_s, FULL) == ""
    assert granted(turns, "b", 60, FULL) == "b"


def test_a_stuck_close_and_a_model_that_has_stopped_asking_keep_nobody_out():
    turns = ClusterTurns()
    assert granted(turns, "abcdef", 0) == "abc"
    for now_s in range(1, 10):
        assert granted(turns, "ghi", now_s) == ""
    assert granted(turns, "ghi", 10) == "ghi"


def test_a_model_larger_than_the_room_closes_and_smaller_ones_pass_it_only_for_a_while():
    turns, passed = ClusterTurns(), []
    assert granted(turns, "abc", 0) == "abc"
    for now_s in range(40):
        for scope in "abc":
            turns.note_left(scope, 1, 20_000_000 - now_s, now_s)
        assert granted(turns, "L", now_s, 10 * FULL) == ""
        passed += [now_s] * turns.ask("small", 1 + now_s, 5_000_000, now_s)
        turns.note_left("small", 1 + now_s, 0, now_s)
    assert passed == list(range(30))
    for scope in "ab":
        turns.note_left(scope, 1, 0, 40)
    assert granted(turns, "L", 40, 10 * FULL) == "L"


async def test_a_server_asks_the_first_models_leader_and_goes_ahead_if_it_cannot(monkeypatch):
    clock = SimpleNamespace(s=0.0)
    monkeypatch.setattr("layerfold.aggregator.http.asking_turns.now_s", lambda: clock.s)
    view = SimpleNamespace(leader="1", members={"1": Member("keeper")})
    first = SimpleNamespace(tracker=SimpleNamespace(state=SimpleNamespace(view=view)))
    host = SimpleNamespace(first=first, settings=SimpleNamespace(name="asker"))
    answers, heard = [False, True, True], []

    async def ask(turn):
        heard.append(turn)
        if not answers:
            raise OutOfReach("frozen")
        return giving(answers.pop(0))

    asking = AskingTurns(host, "de", {"keeper": SimpleNamespace(ask=ask)}, None)
    assert await asking.may_close(1, 1000)
    assert [await asking.may_close(1, FULL) for _ in range(2)] == [False, True]
    for values in FULL, 7, 7:
        asking.note_left(1, values)
    await asyncio.sleep(0)
    assert heard == [Turn("de", 1, FULL), Turn("de", 1, FULL), Turn("de", 1, 7, is_closing=True)]
    assert not await asking.may_close(2, FULL)  # It was refused a moment ago.
    clock.s += 5
    assert await asking.may_close(2, FULL)
    view.leader = None
    assert await asking.may_close(3, FULL)
    assert len(heard) == 5
