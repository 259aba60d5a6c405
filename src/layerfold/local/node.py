"""One server of a local cluster."""

import asyncio
import signal
import ssl
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import aiohttp

from layerfold.errors import LayerfoldError
from layerfold.local.process import ProcessGroup

START_S = 120.0
STOP_S = 60.0


@dataclass
class Node:
    name: str
    url: str
    directory: Path
    command: Sequence[str]
    """Without `--config`."""
    env: Mapping[str, str] = field(repr=False)
    ssl_context: ssl.SSLContext | None = None
    _process: ProcessGroup | None = field(default=None, init=False, repr=False)
    _earlier_core_seconds: float = field(default=0.0, init=False, repr=False)

    @property
    def config_path(self) -> Path:
        return self.directory / "settings.toml"

    @property
    def log_path(self) -> Path:
        return self.directory / "log.txt"

    @property
    def data_dir(self) -> Path:
        """A storage node's disk, or an aggregator's scratch space."""
        return self.directory / "data"

    @property
    def pid(self) -> int:
        """The id of its latest process, and of that process's group."""
        return self._started().pid

    @property
    def running(self) -> bool:
        return self._process is not None and self._process.running

    @property
    def returncode(self) -> int | None:
        """Set by `stop` and `kill`."""
        return self._started().returncode

    async def start(self, wait: bool = True) -> None:
        """Start it unless it is running, and wait until it answers. It may not be `ready` yet."""
        if not self.running:
            await self.kill()
        # Another caller may have started it while the last one's remains were being cleared.
        if not self.running:
            self._earlier_core_seconds = self.core_seconds()
            command = [*self.command, "--config", str(self.config_path)]
            self._process = ProcessGroup(command, self.env, self.log_path)
        if wait:
            await self._wait_for("/healthz", START_S)

    async def ready(self, timeout_s: float = START_S) -> None:
        await self._wait_for("/readyz", timeout_s)

    async def stop(self, grace_s: float = STOP_S) -> None:
        """SIGTERM, and SIGKILL after `grace_s`."""
        if self._process:
            await self._process.stop(grace_s)

    async def kill(self) -> None:
        """SIGKILL to the whole process group."""
        if self._process:
            await self._process.kill()

    def interrupt(self) -> None:
        """SIGINT, without a wait. With a `stop` after it, a key holder waits for no round."""
        if self._process:
            self._process.signal(signal.SIGINT)

    def pause(self) -> None:
        self._started().signal(signal.SIGSTOP)

    def resume(self) -> None:
        self._started().signal(signal.SIGCONT)

    def core_seconds(self) -> float:
        return self._earlier_core_seconds + (self._process.core_seconds() if self._process else 0.0)

    async def ending(self) -> str:
        return await self._started().ending()

    def failure(self, what: str) -> LayerfoldError:
        lines = self.log_path.read_text(errors="replace").splitlines()[-20:]
        return LayerfoldError("\n".join([f"{self.name} {what}. The end of {self.log_path}:", *lines]))

    def _started(self) -> ProcessGroup:
        if self._process is None:
            raise LayerfoldError(f"{self.name} has not been started")
        return self._process

    async def _wait_for(self, path: str, timeout_s: float) -> None:
        process, deadline, answer = self._started(), time.monotonic() + timeout_s, ""
        async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(total=5)) as session:
            while time.monotonic() < deadline:
                if not process.running:
                    raise self.failure(await process.ending())
                try:
                    async with session.get(self.url + path, ssl=self.ssl_context or True) as response:
                        if response.ok:
                            return
                        answer = await response.text()
                except (aiohttp.ClientError, TimeoutError) as error:
                    answer = str(error)
                await asyncio.sleep(0.1)
        raise self.failure(f"did not pass {path} in {timeout_s:g} s ({answer})")
