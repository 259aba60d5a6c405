import asyncio
import random

import pytest

from layerfold.support.supervisor import SHOWN_S, Supervisor
from tests.simulation.loop import VirtualLoop


def run(story):
    return VirtualLoop(random.Random(0)).run(story)


def test_a_loop_that_fails_is_logged_shown_and_started_again(caplog):
    async def story():
        supervisor, starts = Supervisor(), []

        async def loop():
            starts.append(None)
            if len(starts) < 4:
                async with asyncio.TaskGroup() as group:
                    group.create_task(fail(OSError("no \x1b\n")))
            await asyncio.Event().wait()

        task = asyncio.create_task(supervisor.keep("the scrub", loop, is_vital=True))
        await asyncio.sleep(5)
        assert len(starts) == 4 and supervisor.trouble == r"the scrub failed with OSError: no \x1b\n"
        await asyncio.sleep(SHOWN_S)
        assert (supervisor.trouble, supervisor.failing) == (None, [])
        task.cancel()

    run(story())
    assert [record.fields for record in caplog.records] == [{"job": "the scrub"}]


async def fail(error):
    raise error


def test_a_job_that_always_fails_is_always_shown_and_only_a_vital_one_makes_the_server_unready():
    async def story():
        supervisor = Supervisor()
        task = asyncio.create_task(supervisor.keep("pruning", lambda: fail(ValueError("x"))))
        for _ in range(100):
            await asyncio.sleep(1)
            assert (supervisor.trouble, supervisor.failing) == (None, ["pruning failed with ValueError: x"])
        task.cancel()

    run(story())


def test_a_fatal_error_passes_through_even_from_a_group():
    with pytest.raises(KeyError):
        run(Supervisor((KeyError,)).keep("it", lambda: fail(ExceptionGroup("", [ValueError(), KeyError()]))))


def test_an_error_in_place_of_a_cancellation_still_ends_the_loop():
    async def loop():
        try:
            await asyncio.Event().wait()
        finally:
            raise ValueError

    async def story():
        task = asyncio.create_task(Supervisor().keep("it", loop))
        await asyncio.sleep(1)
        task.cancel()
        await asyncio.sleep(1)
        assert task.cancelled()

    run(story())
