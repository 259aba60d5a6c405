"""Runs a case, and other programs beside it, with no cluster."""

import asyncio
import contextlib
import os
import socket
import sys
import tempfile
import time
import traceback
from pathlib import Path

os.environ["PATH"] = f"{Path(sys.executable).parent}:{os.environ['PATH']}"

from layerfold.local.process import ProcessGroup

CONTROL = "--control" in sys.argv
now = time.monotonic
_BEGAN = now()


class Bug(Exception):
    """A promise is broken."""


def say(*words):
    print(f"[{now() - _BEGAN:5.1f}]", *words, flush=True)


def run(case):
    """Runs `await case(folder)`, which raises `Bug` or returns what held."""
    try:
        with tempfile.TemporaryDirectory(prefix="layerfold-", ignore_cleanup_errors=True) as folder:
            code, words = 0, f"AS PROMISED: {asyncio.run(asyncio.wait_for(case(Path(folder)), 225))}"
    except Bug as bug:
        code, words = 1, f"BUG: {bug}"
    except Exception as error:
        traceback.print_exc()
        code, words = 2, f"COULD NOT SET UP: {error!r:.300}"
    print(words, flush=True)
    sys.exit(code)


def free_port():
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


@contextlib.asynccontextmanager
async def running(command, log, env=None):
    process = ProcessGroup(
        list(map(str, command)), {"PATH": os.environ["PATH"], "HOME": str(log.parent)} | (env or {}), log
    )
    try:
        yield process
    finally:
        await process.kill()
