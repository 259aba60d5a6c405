"""A log that nobody reads stops no server."""

import json
import select
import subprocess
import sys

LINES = 20_000
PROGRAM = f"""
import logging, sys
from layerfold.support import logs
logs.configure()
for number in range({LINES}):
    logs.event(logging.getLogger(), "line", number=number)
print(flush=True)
sys.stdin.read()
logs.event(logging.getLogger(), "last")
"""


def started():
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    process = subprocess.Popen([sys.executable, "-c", PROGRAM], text=True, **pipes)
    if not select.select([process.stdout], [], [], 60)[0]:
        process.kill()
    return process


def test_a_full_pipe_holds_nothing_up_and_every_line_is_written_or_counted():
    with started() as process:
        lines = [json.loads(process.stderr.readline()) for _ in range(1000)]
        process.stdin.close()
        lines += map(json.loads, process.stderr)
    *kept, dropped, last = lines
    assert [line["number"] for line in kept] == list(range(LINES - dropped["lines"]))
    assert (dropped["event"], last["event"]) == ("logs_dropped", "last")


def test_a_process_ends_while_its_log_is_stuck():
    with started() as process:
        process.stdin.close()
        assert process.wait(60) == 0
