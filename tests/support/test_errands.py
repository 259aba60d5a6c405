"""Jobs that share a visit to a thread each get their own outcome."""

import asyncio
import threading
from unittest import mock

import pytest

from layerfold.support.errands import Errands


async def test_the_jobs_of_one_turn_share_a_visit_until_it_has_enough_bytes():
    errands, loop = Errands(), asyncio.get_running_loop()
    with mock.patch.object(loop, "run_in_executor", wraps=loop.run_in_executor) as visits:
        jobs = [errands.run(lambda number=number: number, 4 << 20) for number in range(20)]
        assert await asyncio.gather(*jobs) == list(range(20))
        assert await errands.run(threading.get_ident, 1 << 30) != threading.get_ident()
    assert visits.call_count == 4


async def test_a_job_that_fails_or_is_cancelled_leaves_the_others_alone():
    errands, unwanted = Errands(), mock.Mock()
    jobs = [errands.run(work, 1) for work in (lambda: 1 / 0, unwanted, lambda: "done")]
    jobs[1].cancel()
    assert await jobs[2] == "done"
    assert isinstance(jobs[0].exception(), ZeroDivisionError)
    unwanted.assert_not_called()


async def test_a_job_for_which_no_thread_can_be_started_says_so():
    refusing = mock.patch.object(
        asyncio.get_running_loop(), "run_in_executor", side_effect=RuntimeError("no")
    )
    with refusing, pytest.raises(RuntimeError, match="no"):
        await Errands().run(int, 1)
