import asyncio

import pytest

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
