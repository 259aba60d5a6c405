"""Saves each server's second of imports, by forking it from a process that has done them.

While a test runs, `subprocess.Popen` forks the command `python -m layerfold ROLE ...`, whoever asks for it.
The server is still the test's own child. Whenever a fork could differ from a real start, the start is real.
journal/quick-tests.md has the measurements, and the ways in which a fork could differ.
"""

import contextlib
import ctypes
import inspect
import os
import pickle
import select
import socket
import subprocess
import sys
import threading
from pathlib import Path

import psutil
import pytest

from layerfold.local.process import is_alive
from tests.running.parent import MOST_ORDER_BYTES, READY

ROLES = ("aggregator", "holder", "storage")
MOST_PARENTS = 6
"""Enough for five servers of one role, and for one of them to start again with another hash seed."""
READ_AFTER_IMPORTS = ("PYTEST_CURRENT_TEST", "XDG_STATE_HOME", "LAYERFOLD_CONFIG")
"""The only variables in which a forked server's environment may differ from its parent's."""
USUAL_OPTIONS = {"executable": None, "preexec_fn": None, "close_fds": True, "pass_fds": (), "shell": False}
USUAL_OPTIONS |= {"gid": None, "gids": None, "uid": None, "umask": -1, "process_group": -1}
ANSWER_S = 120
_PR_SET_CHILD_SUBREAPER = 36
_start_really = subprocess.Popen._execute_child


def as_imports_see(env):
    return {name: value for name, value in env.items() if name not in READ_AFTER_IMPORTS}


@contextlib.contextmanager
def adopting_orphans():
    prctl = ctypes.CDLL(None).prctl
    if prctl(_PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(1)):
        raise OSError("this process cannot adopt a forked server: use --real-starts")
    try:
        yield
    finally:
        prctl(_PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(0))


class Parent:
    """One preloaded process. All its servers have its hash seed."""

    def __init__(self, env):
        self._channel, theirs = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        self._channel.settimeout(ANSWER_S)
        with theirs:
            self._process = subprocess.Popen(
                [sys.executable, "-m", "tests.running.parent", str(theirs.fileno())],
                cwd=Path(__file__).parents[2],
                env=env,
                stdin=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL,
                pass_fds=[theirs.fileno()],
            )
        self._has_loaded = False
        self.latest_of_role = {}

    def has_loaded(self, wait_s=0):
        if not self._has_loaded:
            poll = select.poll()
            poll.register(self._channel, select.POLLIN)
            if poll.poll(wait_s * 1000):
                assert self._channel.recv(len(READY)) == READY, "a parent could not import the servers"
                self._has_loaded = True
        return self._has_loaded

    def has_live(self, role):
        return role in self.latest_of_role and is_alive(self.latest_of_role[role])

    def fork(self, order, streams):
        message = pickle.dumps(order)
        assert len(message) <= MOST_ORDER_BYTES
        with adopting_orphans():
            socket.send_fds(self._channel, [message], streams)
            pid = int(self._channel.recv(20) or 0)
        if not pid:
            raise OSError("the preloaded parent could not fork")
        self.latest_of_role[order["arguments"][0]] = psutil.Process(pid)
        return pid

    def close(self):
        self._process.kill()
        self._process.wait()
        self._channel.close()


class Forks:
    """Chooses a parent for each server.

    Servers must agree though their sets differ in order. So no two live servers of one role share a hash
    seed, and a server that starts again gets another one.
    """

    def __init__(self):
        self.parents = []
        self.count = 0
        self._env = None
        self._parent_of_command = {}
        self._lock = threading.RLock()

    def begin_test(self):
        """A library that was imported meanwhile may have set a variable."""
        self._parent_of_command.clear()
        if (env := as_imports_see(os.environ)) != self._env:
            self.close()
            self._env = env

    def close(self):
        while self.parents:
            self.parents.pop().close()

    def fork(self, command, env, cwd, streams, has_own_session):
        """The server's process id, or None if it must start really. This never waits for a parent to load."""
        if command[:3] != [sys.executable, "-m", "layerfold"] or not set(command[3:4]) & set(ROLES):
            return None
        if as_imports_see(env) != self._env:
            return None
        with self._lock:
            earlier = self._parent_of_command.pop(tuple(command), None)
            free = [one for one in self.parents if one is not earlier and not one.has_live(command[3])]
            if not (parent := next((one for one in free if one.has_loaded()), None)):
                if not free and len(self.parents) < MOST_PARENTS:
                    self.parents.append(Parent(self._env))
                return None
            self._parent_of_command[tuple(command)] = parent
            self.count += 1
            order = {"arguments": command[3:], "env": env, "cwd": cwd, "has_own_session": has_own_session}
            return parent.fork(order, streams)

    def start(self, *arguments):
        """Stands in for `Popen._execute_child`, which asyncio's processes also go through."""
        given = inspect.signature(_start_really).bind(*arguments).arguments
        popen, pid = given["self"], None
        if given.items() >= USUAL_OPTIONS.items() and isinstance(given["args"], list | tuple):
            theirs = given["p2cread"], given["c2pwrite"], given["errwrite"]
            pid = self.fork(
                [os.fsdecode(word) for word in given["args"]],
                dict(os.environ if given["env"] is None else given["env"]),
                os.path.abspath(given["cwd"] or "."),
                [number if descriptor == -1 else descriptor for number, descriptor in enumerate(theirs)],
                given["start_new_session"],
            )
        if pid is None:
            return _start_really(*arguments)
        popen.pid = pid
        popen._child_created = True
        ends = "p2cread", "p2cwrite", "c2pread", "c2pwrite", "errread", "errwrite"
        return popen._close_pipe_fds(*(given[name] for name in ends))


FORKS = Forks()


def pytest_addoption(parser):
    parser.addoption("--real-starts", action="store_true", help="fork no server from a preloaded parent")


def pytest_configure(config):
    config.addinivalue_line(
        "markers", "real_starts: its servers start as an operator's do, and not by a fork"
    )
    config.add_cleanup(FORKS.close)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_protocol(item):
    if sys.platform != "linux" or item.config.option.real_starts or item.get_closest_marker("real_starts"):
        return (yield)
    FORKS.begin_test()
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(subprocess.Popen, "_execute_child", lambda *arguments: FORKS.start(*arguments))
        return (yield)
