"""Forces the race in which a lane's second thread takes the first one's wake-up."""

import ctypes
import os
import socket
import subprocess
import sys
import time
from pathlib import Path

from layerfold.support.wire._wire import Lane, Link
from layerfold.support.wire.lanes import Job

FIRST_IS_KNOWN, FIRST_IS_HELD, STOLEN = 1, 3, 4
DATA = bytes(100_000)


def test_a_lane_wakes_for_later_jobs_after_its_second_thread_took_a_kick(tmp_path):
    shim = tmp_path / "stolen_kick.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", shim, Path(__file__).with_name("stolen_kick.c")], check=True
    )
    command, env = [sys.executable, "-P", __file__], os.environ | {"LD_PRELOAD": str(shim)}
    done = subprocess.run(command, env=env, capture_output=True, text=True, timeout=200, check=False)
    assert done.returncode == 0, done.stderr


def until(is_so, what):
    end_s = time.monotonic() + 30
    while not is_so():
        if time.monotonic() > end_s:
            print(f"gave up waiting for {what}", file=sys.stderr, flush=True)
            os._exit(1)  # A lane that sleeps cannot be stopped.
        time.sleep(0.001)


def main():
    stage = ctypes.c_int.in_dll(ctypes.CDLL(os.environ["LD_PRELOAD"]), "stage")
    lane, pairs, running = Lane("lane", 2, 0, 1 << 30), [socket.socketpair() for _ in range(100)], set()
    links = [Link(ours.fileno(), 0, False) for ours, _ in pairs]

    def send(numbers):
        for number in numbers:
            running.add(number)
            lane.start(links[number], Job.SEND, [DATA], 0, 0, 3600, number)

    def all_have_finished():
        while finished := lane.take_finished():
            running.remove(finished[0])
            pairs[finished[0]][1].recv(1 << 20)
        return not running

    def crowd():
        if all_have_finished() and stage.value == FIRST_IS_KNOWN:
            send(range(len(links)))
        return stage.value > FIRST_IS_KNOWN

    until(crowd, "the second thread")
    until(lambda: all_have_finished() and stage.value >= FIRST_IS_HELD, "the first thread to rest")
    for number in range(3):
        send([number])
        until(all_have_finished, f"job {number}")
        time.sleep(0.1)
    assert stage.value == STOLEN


if __name__ == "__main__":
    main()
