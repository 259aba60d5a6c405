import asyncio

import pytest

from layerfold.support.turns import Turns


async def test_a_caller_has_a_short_line_of_its_own_which_leaves_nothing_behind():
    turns, may_end, working = Turns(2, 3, 600, OverflowError), asyncio.Event(), []

    async def work(caller):
        async with turns.of(caller):
            working.append(caller)
            await may_end.wait()

    tasks = [asyncio.create_task(work(caller)) for caller in "aaaba"]
    with pytest.raises(OverflowError):
        await tasks.pop()
    assert working == list("aab")
    may_end.set()
    await asyncio.gather(*tasks)
    assert working == list("aaba") and not turns._places
