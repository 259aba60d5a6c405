import asyncio
import contextlib

import pytest

from layerfold.support.sharing import within
from layerfold.support.tasks import each


async def test_the_first_failure_is_raised_once_the_rest_have_stopped():
    stopped = []

    async def work(item):
        if item == "fails":
            raise KeyError(item)
        try:
            await asyncio.Event().wait()
        finally:
            await asyncio.sleep(0)
            stopped.append(item)
            raise ValueError(item)

    with pytest.raises(KeyError):
        await each(["a", "b", "fails", "never begun"], work, 3)
    assert stopped == ["a", "b"]


@pytest.mark.parametrize("turns_later", [0, 1])
async def test_a_cancellation_is_not_lost_to_a_failure_at_the_same_moment(turns_later):
    """A replay's thread that overruns does both. Its loop then went on, and the server never joined again."""

    async def work(_):
        loop = asyncio.get_running_loop()
        loop.call_soon(task.cancel) if turns_later else task.cancel()
        raise KeyError

    task = asyncio.create_task(each([0], work))
    await asyncio.wait([task])
    assert task.cancelled()


async def test_work_within_a_limit_ends_as_it_would_without_one():
    async def outlives_its_own_limit(failure):
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(0):
                await asyncio.Future()
        if failure:
            await asyncio.sleep(0)
            raise failure
        return 3

    (done := asyncio.Future()).set_result(1)
    works = done, asyncio.sleep(0.001, 2), outlives_its_own_limit(None)
    assert [await within(3600, work) for work in works] == [1, 2, 3]
    with pytest.raises(KeyError):
        await within(3600, outlives_its_own_limit(KeyError))


@pytest.mark.parametrize("turns", [0, 1])
@pytest.mark.parametrize(("limit_s", "outcome"), [(0.001, TimeoutError), (3600, asyncio.CancelledError)])
async def test_work_is_cancelled_by_its_limit_or_with_its_caller(turns, limit_s, outcome):
    async def endless():
        try:
            for _ in range(turns):
                await asyncio.sleep(0)
            await asyncio.Future()
        finally:
            ended.append(True)

    ended, task = [], asyncio.create_task(within(limit_s, endless()))
    await asyncio.sleep(0.001)
    if outcome is asyncio.CancelledError:
        task.cancel()
    with pytest.raises(outcome):
        await task
    assert ended
