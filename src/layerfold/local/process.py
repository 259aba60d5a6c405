"""A process group that cannot outlive us."""

import asyncio
import os
import signal
import subprocess
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path

import psutil

_POLL_S = 0.02
_DEATH_S = 60.0

# Our end of the pipe closes however we die. Unlike PR_SET_PDEATHSIG this reaches grandchildren and
# stopped processes, survives a command prefix, and is not tied to the thread that started the child.
_WATCHDOG = 'read -r group && { read -r _; kill -s KILL -- "-$group"; }'


class ProcessGroup:
    """The leader is reaped only by `kill`, so until then its id cannot pass to a stranger."""

    def __init__(self, command: Sequence[str], env: Mapping[str, str], log_path: Path) -> None:
        with log_path.open("ab") as log:
            self._watchdog = subprocess.Popen(
                ["/bin/sh", "-c", _WATCHDOG],
                stdin=subprocess.PIPE,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
            self._leader = subprocess.Popen(
                command, env=env, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
            )
        self.pid = self._leader.pid
        assert self._watchdog.stdin
        os.write(self._watchdog.stdin.fileno(), b"%d\n" % self.pid)
        self._core_seconds = 0.0

    @property
    def running(self) -> bool:
        return self.returncode is None and is_alive(psutil.Process(self.pid))

    @property
    def returncode(self) -> int | None:
        return self._leader.returncode

    def signal(self, number: int) -> None:
        if self.returncode is None:
            with suppress(ProcessLookupError):
                os.killpg(self.pid, number)

    async def stop(self, grace_s: float) -> None:
        """Only the leader gets SIGTERM: it stops its own children in the order that it needs."""
        if self.running:
            self.core_seconds()
            os.kill(self.pid, signal.SIGTERM)
            self.signal(signal.SIGCONT)
            with suppress(TimeoutError):
                async with asyncio.timeout(grace_s):
                    while self.running:
                        await asyncio.sleep(_POLL_S)
        await self.kill()

    async def kill(self) -> None:
        """Return once every member is dead, so that its ports and file locks are free."""
        if self.returncode is not None:
            return
        self.core_seconds()
        self.signal(signal.SIGKILL)
        self._watchdog.kill()
        self._watchdog.communicate()
        members = members_of(self.pid)
        async with asyncio.timeout(_DEATH_S):
            while any(map(is_alive, members)):
                await asyncio.sleep(_POLL_S)
        self._leader.wait()

    async def ending(self) -> str:
        """Words for a leader that no longer runs. What is left of its group is killed."""
        await self.kill()
        if (status := self._leader.wait()) < 0:
            return f"has exited on signal {-status} ({signal.strsignal(-status)})"
        return f"has exited with status {status}"

    def core_seconds(self) -> float:
        if self.returncode is None:
            total = 0.0
            for process in members_of(self.pid):
                with suppress(psutil.NoSuchProcess):
                    times = process.cpu_times()
                    total += times.user + times.system + times.children_user + times.children_system
            self._core_seconds = max(self._core_seconds, total)
        return self._core_seconds


def members_of(group: int) -> list[psutil.Process]:
    members = []
    for pid in psutil.pids():
        with suppress(OSError, psutil.NoSuchProcess):
            if os.getpgid(pid) == group:
                members.append(psutil.Process(pid))
    return members


def is_alive(process: psutil.Process) -> bool:
    try:
        # The main thread turns zombie first. The others may still hold the sockets.
        return process.is_running() and (
            process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1
        )
    except psutil.NoSuchProcess:
        return False
