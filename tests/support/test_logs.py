"""A log that nobody reads stops no server."""

import json
import select
import subprocess
import sys

import pytest

LINES = 20_000
PROGRAM = f"""
import logging, sys
from layerfold.support import logs
logs.configure()
for number in range({LINES}):
    logs.event(logging.getLogger(), "line", number=number)
print(flush=True)
sys.stdin.read()
logs.event(logging.getLogger(), "line", number={LINES})
print(flush=True)
"""


def started(program=PROGRAM):
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    process = subprocess.Popen([sys.executable, "-c", program], text=True, **pipes)
    if not select.select([process.stdout], [], [], 60)[0]:
        process.kill()
    return process


@pytest.mark.parametrize("read_before_the_last", [1000, 0])
def test_a_full_pipe_holds_nothing_up_and_every_line_is_written_or_counted(read_before_the_last):
    """A writer that gets little time drops several runs of lines, and a count stands in for each."""
    with started(PROGRAM + "logs._LAST_PATIENCE_S = 60") as process:
        lines = [json.loads(process.stderr.readline()) for _ in range(read_before_the_last)]
        process.stdin.close()
        assert process.stdout.readline() and process.stdout.readline()
        lines += map(json.loads, process.stderr)
    due = 0
    for line in lines:
        assert line["event"] == "logs_dropped" or line["number"] == due
        due += line.get("lines", 1)
    assert due == LINES + 1 > len(lines)
    assert not read_before_the_last or lines[-1].get("number") == LINES


def test_a_process_ends_while_its_log_is_stuck():
    with started() as process:
        process.stdin.close()
        assert process.wait(60) == 0
