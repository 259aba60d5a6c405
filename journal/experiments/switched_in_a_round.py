"""Times a change against itself, by switching it on and off inside every aggregator of one round.

Put this in a folder as sitecustomize.py, write the change in `switch`, and run
PYTHONPATH=FOLDER layerfold bench --models 1 --phones 80000 --seconds 90 --kill none
Each line of ./switched.log has a server, a spell, whether the change was on, and its loop's nanoseconds.
Add them up over the spells in which phones came.
"""

import os
import re
import sys
import threading
import time
from pathlib import Path

SPELL_S = 1.5
LOG = Path(os.environ["PWD"], "switched.log")


def switch(is_on):
    from layerfold.aggregator.http import door

    door._A_FIRST_TURN_OF_A_BATCH = 128 if is_on else 16


def loop_ns():
    return int(Path(f"/proc/self/task/{os.getpid()}/schedstat").read_text().split()[0])


def run(server):
    time.sleep(8)  # until the aggregator has imported its modules
    while True:
        time.sleep(SPELL_S - time.time() % SPELL_S)
        spell = round(time.time() / SPELL_S)
        switch(is_on := (spell + server) % 2)
        before_ns = loop_ns()
        time.sleep(SPELL_S - 0.05)
        with LOG.open("a") as log:
            print(server, spell, is_on, loop_ns() - before_ns, file=log)


if found := re.search(r"aggregator --config .*aggregator-(\d+)", " ".join(sys.orig_argv)):
    threading.Thread(target=run, args=[int(found[1])], daemon=True).start()
