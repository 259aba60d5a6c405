"""Waiting for work that others share."""

import asyncio

import pytest

from layerfold.support.sharing import shielded


@pytest.mark.parametrize("end", ["result", "error", "cancellation"])
async def test_a_shielded_waiter_that_leaves_changes_nothing_for_the_others_and_logs_nothing(end, caplog):
    work = asyncio.get_running_loop().create_future()
    leaving, staying = shielded(work), shielded(work)
    leaving.cancel()
    await asyncio.sleep(0)
    assert not work.done()
    if end == "cancellation":
        work.cancel()
    else:
        work.set_result(7) if end == "result" else work.set_exception(KeyError())
    found = await asyncio.gather(staying, shielded(work), return_exceptions=True)
    wanted = {"result": int, "error": KeyError, "cancellation": asyncio.CancelledError}[end]
    assert [type(one) for one in found] == [wanted] * 2
    assert not caplog.records
