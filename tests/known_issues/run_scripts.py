"""Each script in `scripts/` as an expected failure. Only `make test-known-issues` runs them."""

import os
import re
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest

HERE = Path(__file__).parent
ROOT = HERE.parents[1]
HOLDS, SHOWS, NO_SETUP = 0, 1, 2
LIMIT_S = 900


def run(script, log):
    with log.open("w") as output:
        process = subprocess.Popen(
            [sys.executable, script],
            cwd=ROOT,
            env=os.environ | {"PYTHONPATH": str(ROOT)},
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            start_new_session=True,
        )
    try:
        return process.wait(LIMIT_S)
    finally:
        process.send_signal(signal.SIGINT)  # So that it stops its servers, and thaws its disks.
        with suppress(subprocess.TimeoutExpired):
            process.wait(30)
        with suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)


@pytest.mark.timeout(LIMIT_S + 60)
@pytest.mark.xfail(raises=AssertionError, reason="an open bug")
@pytest.mark.parametrize(
    "script", sorted(HERE.glob("scripts/*/*.py")), ids=lambda path: f"{path.parent.name}/{path.stem}"
)
def test_the_promise_holds(script, tmp_path):
    status = run(script, log := tmp_path / "output")
    last_line = log.read_text(errors="replace").strip().rpartition("\n")[2]
    if status == NO_SETUP:
        pytest.skip(f"{script.stem} showed nothing: {last_line}")
    if status not in (HOLDS, SHOWS) or re.match(r"[\w.]+(Error|Exception)\b", last_line):
        pytest.fail(f"the script itself failed: {last_line}")
    assert status == HOLDS, last_line
