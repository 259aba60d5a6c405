"""A real holder that is told to stop waits for the rounds that hold it."""

import asyncio
import signal

import pytest

from tests.kit.holders import running


@pytest.mark.parametrize("end", ["not held", "let go", "published", "second signal", "time is up"])
async def test_sigterm_waits_while_a_restart_would_stall_a_round(tmp_path, end):
    async with running(tmp_path, 1) as committee:
        if end == "time is up":
            committee.configure("h0", stop_wait_s=0)
            await committee.restart("h0")
        process = committee.processes["h0"]
        async with committee.connect() as holders, asyncio.timeout(60):
            round = (await committee.operator()).round
            assert await holders.keep(round, ["h0"], held=[] if end == "not held" else ["h0"]) == {"h0"}
            process.signal(signal.SIGTERM)
            if end not in ("not held", "time is up"):
                while "stop_delayed" not in committee.log("h0"):
                    await asyncio.sleep(0.05)
                assert await holders.certify(round, bytes(32), 60), "it still votes"
                while not (greetings := await holders.greetings("one")):
                    assert process.running
                assert greetings["h0"].is_stopping
            if end == "let go":
                await holders.keep(round, ["h0"])
            elif end == "published":
                await holders.finish(round)
            elif end == "second signal":
                process.signal(signal.SIGTERM)
            while process.running:
                await asyncio.sleep(0.05)
        await process.kill()
        assert process.returncode == 0
        assert ("stopped_unsafely" in committee.log("h0")) == (end in ("second signal", "time is up"))
