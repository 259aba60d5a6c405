"""A server's models close a few at a time, and none is kept out for long."""

import pytest

from layerfold.aggregator.closing.turns import Turns

FULL, SMALL = 45_000_000, 450_000


def play(sizes, takes_s):
    """All are due at once, and look twice a second. Return when each began to close."""
    first = Turns()
    models, began_s = [first, *(Turns(first) for _ in sizes[1:])], {}
    for now_s in (tick / 2 for tick in range(400)):
        for index, (turns, values) in enumerate(zip(models, sizes, strict=True)):
            if index not in began_s and turns.may_close(values, now_s):
                began_s[index] = now_s
            is_over = now_s >= began_s.get(index, now_s) + takes_s(index)
            turns.note(
                1 + is_over, None if is_over else "closing" if index in began_s else "ready", values, now_s
            )
    return [began_s[index] for index in range(len(sizes))]


@pytest.mark.parametrize(("values", "at_once"), [(FULL, 2), (10 * FULL, 2), (SMALL, 8)])
def test_models_that_are_due_together_close_in_order_and_a_few_at_once(values, at_once):
    began_s = play([values] * 32, lambda _: 3)
    assert began_s == [3 * (index // at_once) for index in range(32)]


def test_one_stuck_close_delays_no_other_and_several_do_for_a_bounded_time():
    assert play([10 * FULL, FULL], lambda _: 1000) == [0, 0]
    assert play([FULL, FULL, SMALL], lambda _: 1000) == [0, 0, 10]


def test_closes_that_other_servers_lead_cannot_keep_the_first_in_line_out():
    mine = Turns()
    others = Turns(mine), Turns(mine)
    for now_s in range(11):
        for other in others:
            other.note(now_s, "closing", FULL, now_s)
        assert mine.may_close(SMALL, now_s) == (now_s == 10)
        mine.note(1, "ready", SMALL, now_s)


def test_a_model_that_is_served_no_more_leaves_the_line():
    mine = Turns()
    for gone in Turns(mine), Turns(mine):
        gone.note(1, "ready", FULL, 0)
    assert [mine.may_close(FULL, now_s) for now_s in (1, 6)] == [False, True]


def test_only_the_next_to_close_fetch_their_old_weights():
    first = Turns()
    models = [first, *(Turns(first) for _ in range(3))]
    for turns in models:
        turns.note(1, "near", FULL, 0)
    assert [turns.may_fetch_ahead(FULL, 1) for turns in models] == [True, True, False, False]
    models[3].note(1, "ready", FULL, 1)
    assert [turns.may_fetch_ahead(FULL, 1) for turns in models] == [True, False, False, True]
