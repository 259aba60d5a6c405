import pytest

from layerfold.client.machine.world import Broken
from layerfold.client.retry import Backoff, Setback, Silences, judge
from layerfold.errors import LayerfoldError
from layerfold.protocol.reasons import Problem, Reason, Refusal


@pytest.mark.parametrize("reason", Reason)
def test_only_try_again_is_retried(reason):
    verdict = judge(reason.status, Refusal(reason, "why", 2.5).problem)
    if reason.final or reason is Reason.NO_LONGER_KNOWN:
        assert verdict.reason is reason
    else:
        assert Backoff(2, 60).after(verdict, 0, jitter=0).wait_s == 2.5


def test_a_reason_from_a_newer_server_is_judged_by_its_fields():
    assert isinstance(judge(503, Problem("new", "why", False, 1.0)), Setback)
    assert isinstance(judge(409, Problem("new", "why", True, None)), LayerfoldError)


def test_every_server_is_tried_before_waits_grow_and_they_stop_growing():
    backoff = Backoff(servers=3, patience_s=60)
    steps = [backoff.after(Setback("down"), 0, jitter=1) for _ in range(60)]
    assert [step.wait_s for step in steps[:4]] == [0.1, 0.1, 0.1, 0.2]
    assert steps[-1].wait_s == 4
    assert all(step.move for step in steps)


def test_waits_reach_a_minute_only_in_a_long_outage():
    backoff = Backoff(servers=1, patience_s=3600)
    waits_s = {now_s: backoff.after(Setback("down"), now_s, jitter=1).wait_s for now_s in range(1000)}
    assert [waits_s[now_s] for now_s in (10, 100, 240, 999)] == [4, 25, 60, 60]


@pytest.mark.parametrize(("reason", "moves"), [(Reason.MAKER_FULL, True), (Reason.IN_PROGRESS, False)])
def test_a_phone_moves_on_when_another_server_may_answer_otherwise(reason, moves):
    assert Backoff(2, 60).after(judge(reason.status, Refusal(reason, "why").problem), 0, 0).move == moves


def test_no_server_holds_a_phone_for_good():
    backoff = Backoff(servers=2, patience_s=60)
    assert [backoff.after(Setback("cut", stay=True), 0, 0).move for _ in range(4)] == [
        False,
        False,
        False,
        True,
    ]


def test_patience_runs_from_the_first_failure():
    backoff = Backoff(servers=1, patience_s=10)
    backoff.after(Setback("down"), 1000, 0)
    assert backoff.after(Setback("down"), 1009, 0)
    assert backoff.after(Setback("down"), 1011, 0) is None


def test_a_call_with_no_patience_still_tries_every_server():
    backoff = Backoff(servers=3, patience_s=0)
    assert [backoff.after(Setback("down"), 0, 1) for _ in range(3)] == [(0, True), (0, True), None]


def test_silences_stretch_the_limits_only_while_they_keep_coming():
    silences, stretches = Silences(), []
    for now_s in range(7):
        silences.add(now_s)
        stretches.append(silences.stretch(now_s))
    assert [*stretches, silences.stretch(1000)] == [1, 1, 2, 2, 2, 4, 4, 1]


def test_one_hopeless_server_does_not_end_the_call():
    backoff = Backoff(servers=2, patience_s=60)
    for _ in range(10):
        assert backoff.after(Setback("bad certificate", hopeless=True), 0, 0).move
        assert backoff.after(Setback("down"), 0, 0).move


@pytest.mark.parametrize("servers", [1, 2, 5])
def test_once_no_server_has_said_a_word_each_turn_through_them_waits_seconds(servers):
    backoff = Backoff(servers, patience_s=60)
    waits_s = [backoff.after(Broken("reset"), 0, jitter=0).wait_s for _ in range(3 * servers)]
    assert waits_s == [0] * servers + [3, *[0] * (servers - 1)] * 2
    backoff.after(Setback("overloaded", reason="overloaded"), 0, 0)
    assert backoff.after(Broken("reset"), 0, jitter=0).wait_s == 0
