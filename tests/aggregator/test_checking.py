"""Bodies that share a visit to a thread each get the verdict that they would get alone."""

import asyncio
import threading
from unittest import mock

import pytest

from layerfold.aggregator.state.scheme import Sent
from layerfold.aggregator.uploads.checking import Checks


def scheme_that(judge):
    return mock.Mock(check_all=mock.Mock(side_effect=lambda bodies: [judge(one.digest) for one in bodies]))


def sent(digest, size_bytes=1):
    return Sent(None, digest, range(size_bytes))


def visits_to(scheme):
    return sorted([one.digest for one in call.args[0]] for call in scheme.check_all.call_args_list)


async def test_bodies_share_a_visit_until_it_has_enough_bytes_or_the_round_changes():
    checks, (first, second) = Checks(), (scheme_that(lambda digest: (digest, [])) for _ in range(2))
    results = [checks.of(first, sent(number, 32 << 20)) for number in range(5)]
    results.append(checks.of(second, sent(5)))
    assert [one.receipt for one in await asyncio.gather(*results)] == list(range(6))
    assert (visits_to(first), visits_to(second)) == ([[0, 1], [2, 3], [4]], [[5]])


async def test_the_small_bodies_of_one_turn_are_checked_together_on_the_loop():
    checks, scheme = Checks(), scheme_that(lambda digest: (threading.current_thread(), []))
    checks.least_for_a_thread_bytes = 10
    results = [checks.of(scheme, sent(number, size)) for number, size in enumerate([1, 9, 10])]
    threads = [one.receipt for one in await asyncio.gather(*results)]
    assert [one is threading.current_thread() for one in threads] == [True, True, False]
    assert visits_to(scheme) == [[0, 1], [2]]


async def test_one_that_fails_or_is_cancelled_leaves_the_others_alone():
    checks, scheme = Checks(), scheme_that(lambda digest: (digest, []) if digest else ValueError())
    results = [checks.of(scheme, sent(number)) for number in range(3)]
    results[1].cancel()
    assert (await results[2]).receipt == 2
    assert isinstance(results[0].exception(), ValueError)
    assert visits_to(scheme) == [[0, 2]]


async def test_a_visit_that_fails_as_a_whole_or_gets_no_thread_tells_everyone():
    checks, scheme = Checks(), scheme_that(lambda digest: 1 / 0)
    results = [checks.of(scheme, sent(number)) for number in range(2)]
    assert [type(one) for one in await asyncio.gather(*results, return_exceptions=True)] == [
        ZeroDivisionError
    ] * 2
    refusing = mock.patch.object(
        asyncio.get_running_loop(), "run_in_executor", side_effect=RuntimeError("no")
    )
    with refusing, pytest.raises(RuntimeError, match="no"):
        await checks.of(scheme, sent(0))
