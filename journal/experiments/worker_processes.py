"""Worker processes behind one port, each a member of its own.  worker_processes.py COUNT aggregator [OPTIONS]

The rival of journal/one-machine.md. The kernel deals connections out among the workers (SO_REUSEPORT). The
first keeps the server's name, and all share its memory evenly. A worker that dies is started again, and
SIGTERM drains them all. It is not fit to ship: the entry lists what it breaks.
"""

import functools
import os
import signal
import socket
import sys
import time

import msgspec

from layerfold.aggregator import server
from layerfold.cli import main

COUNT = int(sys.argv.pop(1))


def work(number):
    real = server.serve

    async def serve(settings, cluster):
        shared = {"memory_gb": settings.memory_bytes / 1e9 / COUNT, "memory_mb": settings.memory_mb // COUNT}
        shared["threads"] = max(1, len(os.sched_getaffinity(0)) // 2 // COUNT + 1)
        if number:
            shared |= {"name": f"{settings.name}-worker-{number}", "peer_address": ""}
        await real(msgspec.structs.replace(settings, **shared), cluster)

    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    server.serve, socket.create_server = serve, functools.partial(socket.create_server, reuse_port=True)
    sys.exit(main())


def start(number):
    workers[os.fork() or work(number)] = number


def stop(*_):
    global is_stopping
    is_stopping = True
    for pid in workers:
        os.kill(pid, signal.SIGTERM)


workers, is_stopping = {}, False
signal.signal(signal.SIGTERM, stop)
for number in range(COUNT):
    start(number)
while workers:
    number = workers.pop(os.wait()[0])
    if not is_stopping:
        time.sleep(1)
        start(number)
