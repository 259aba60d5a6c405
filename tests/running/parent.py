"""`python -m tests.running.parent DESCRIPTOR`: imports the servers, and forks one for each order on a socket.

A forked server runs `python -m layerfold` as any other does. Only its imports are already done.
"""

import importlib
import os
import pickle
import runpy
import signal
import socket
import sys

MOST_ORDER_BYTES = 1 << 17
READY = b"ready"
SERVERS = ("layerfold.aggregator.server", "layerfold.holder.server", "layerfold.storage.node.serving")


def preload():
    for name in SERVERS:
        importlib.import_module(name)
    importlib.import_module("layerfold.cli._app").gathered()
    assert len(os.listdir("/proc/self/task")) == 1, "a fork would lose a thread that an import started"


def fork_an_orphan(channel, order):
    """True in the new process. Its parent ends at once, so that the caller, a subreaper, adopts it."""
    is_placed, tell_placed = os.pipe()
    if middle := os.fork():
        os.close(tell_placed)
        pid = os.read(is_placed, 20)
        os.close(is_placed)
        os.waitpid(middle, 0)
        channel.send(pid or b"0")
        return False
    if os.fork():
        os._exit(0)
    if order["has_own_session"]:
        os.setsid()  # Before the caller learns its id, and can signal its group.
    os.write(tell_placed, b"%d" % os.getpid())
    os.close(is_placed)
    os.close(tell_placed)
    return True


def become_a_new_process(order, streams):
    for number, descriptor in enumerate(streams):
        os.dup2(descriptor, number)
    os.chdir(order["cwd"])
    os.environ.clear()
    os.environ.update(order["env"])
    sys.path[0] = os.getcwd()
    sys.argv[1:] = order["arguments"]
    signal.signal(signal.SIGINT, signal.default_int_handler)
    if legacy := sys.modules.get("numpy.random"):  # `random` and OpenSSL draw new seeds by themselves.
        legacy.seed()


def take_orders(channel):
    """Returns True in each server, and False in the parent when the tests have ended."""
    channel.send(READY)
    while True:
        message, streams, *_ = socket.recv_fds(channel, MOST_ORDER_BYTES, 3)
        if not message:
            return False
        order = pickle.loads(message)
        if is_server := fork_an_orphan(channel, order):
            become_a_new_process(order, streams)
        for descriptor in streams:
            os.close(descriptor)
        if is_server:
            return True


def main():
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    preload()
    with socket.socket(fileno=int(sys.argv[1])) as channel:
        is_server = take_orders(channel)
    if is_server:
        runpy.run_module("layerfold", run_name="__main__", alter_sys=True)


if __name__ == "__main__":
    main()
