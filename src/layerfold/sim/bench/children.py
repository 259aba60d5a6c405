"""Load processes. Each reads a job, says that it is ready, waits for the word, and ends with a result."""

import asyncio
import gc
import signal
import sys
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from typing import Any, TypeVar

import msgspec

from layerfold.errors import LayerfoldError
from layerfold.support import descriptors

T = TypeVar("T")
_LONGEST_LINE_BYTES = 1 << 30


class Child:
    def __init__(self, process: asyncio.subprocess.Process) -> None:
        self._process = process

    def tell(self, message: object) -> None:
        assert self._process.stdin
        self._process.stdin.write(msgspec.json.encode(message) + b"\n")

    async def listen(self, kind: Any) -> Any:
        assert self._process.stdout
        if line := await self._process.stdout.readline():
            return msgspec.json.decode(line, type=kind)
        raise LayerfoldError(f"a load process failed with status {await self._process.wait()}")

    async def run(self, kind: type[T], on_note: Callable[[str], object]) -> T:
        self.tell("go")
        while isinstance(heard := await self.listen(str | kind), str):
            on_note(heard)
        result: T = heard
        return result

    async def end(self) -> None:
        with suppress(ProcessLookupError):
            self._process.kill()
        await self._process.wait()


@asynccontextmanager
async def spawn(module: str, jobs: Iterable[msgspec.Struct]) -> AsyncIterator[list[Child]]:
    """Entering waits until every process could send at once."""
    descriptors.raise_limit()
    pipe, children = asyncio.subprocess.PIPE, []
    async with AsyncExitStack() as stack:
        for job in jobs:
            process = await asyncio.create_subprocess_exec(
                sys.executable, "-m", module, stdin=pipe, stdout=pipe, limit=_LONGEST_LINE_BYTES
            )
            children.append(Child(process))
            stack.push_async_callback(children[-1].end)
            children[-1].tell(job)
        for child in children:
            await child.listen(str)
        yield children


def say(message: object) -> None:
    sys.stdout.buffer.write(msgspec.json.encode(message) + b"\n")
    sys.stdout.buffer.flush()


def wait_for_the_word() -> None:
    gc.freeze()  # Collections took a tenth of a load process's time.
    gc.set_threshold(50_000)
    say("ready")
    if not sys.stdin.buffer.readline():
        raise LayerfoldError("the benchmark ended before its load began")


def main(kind: type[T], work: Callable[[T], Coroutine[Any, Any, object]]) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The parent gets Ctrl-C too, and ends us.
    try:
        say(asyncio.run(work(msgspec.json.decode(sys.stdin.buffer.readline(), type=kind))))
    except LayerfoldError as error:
        sys.exit(f"layerfold: {error}")
