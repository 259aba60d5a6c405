"""Where an operator's command is not guarded."""

import aiohttp
import pytest


@pytest.mark.xfail(
    reason="a request with no Layerfold-Command header names nothing that could show it to be old",
    raises=AssertionError,
    strict=True,
)
async def test_a_late_copy_of_a_request_with_no_mark_changes_nothing(start_cluster):
    cluster = await start_cluster()

    async def resume_as_release_0_3_0():
        headers = {"Authorization": f"Bearer {cluster.operator_token}"}
        async with aiohttp.request("POST", f"{cluster.urls[0]}/v1/admin/resume", headers=headers):
            pass

    await resume_as_release_0_3_0()
    await cluster.operator.pause()
    await resume_as_release_0_3_0()  # The copy that a proxy held.
    assert (await cluster.status()).paused
