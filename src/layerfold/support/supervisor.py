"""Keeps a server's loops running, and remembers what has lately failed, for `/readyz` and `status`."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Iterator
from typing import NamedTuple

logger = logging.getLogger(__name__)

_FIRST_PAUSE_S, _LONGEST_PAUSE_S = 0.1, 5.0
SHOWN_S = 15.0
"""Longer than any pause, so that what fails at every start is never shown as well."""
_MOST_CHARACTERS = 200
_Kinds = tuple[type[Exception], ...]


class _Failure(NamedTuple):
    words: str
    at_s: float
    logged_s: float
    is_vital: bool


def _now_s() -> float:
    return asyncio.get_running_loop().time()


def _leaves(error: BaseException) -> list[BaseException]:
    if isinstance(error, BaseExceptionGroup):
        return [leaf for each in error.exceptions for leaf in _leaves(each)]
    return [error]


def words_for(error: BaseException) -> str:
    """One short line that any encoder takes."""
    first = _leaves(error)[0]
    return f"{type(first).__name__}: {first}".encode("unicode_escape").decode()[:_MOST_CHARACTERS]


class Supervisor:
    """A name is the subject of a sentence, such as "the scrub". The server needs a *vital* job to serve."""

    def __init__(self, fatal: _Kinds = (), but_not: _Kinds = ()) -> None:
        """`fatal` errors pass through, since they are meant to end the process."""
        self._fatal, self._but_not = fatal, but_not
        self._failures: dict[str, _Failure] = {}
        self.has_noted = asyncio.Event()
        """Set at each failure, for one watcher to clear."""

    @property
    def failing(self) -> list[str]:
        """A sentence for each job that has failed in the last `SHOWN_S`."""
        return [failure.words for failure in self._recent()]

    @property
    def trouble(self) -> str | None:
        """Why the server is not ready, if it is not."""
        return next((failure.words for failure in self._recent() if failure.is_vital), None)

    def _recent(self) -> list[_Failure]:
        return [failure for failure in self._failures.values() if _now_s() - failure.at_s < SHOWN_S]

    async def keep(self, name: str, loop: Callable[[], Awaitable[object]], is_vital: bool = False) -> None:
        """Run `loop` until it returns or this is cancelled. After an error it starts again."""
        pause_s, task = _FIRST_PAUSE_S, asyncio.current_task()
        assert task
        while True:
            began_s = _now_s()
            with self.containing(name, is_vital):
                # A task of its own, since a failing `TaskGroup` may leave its task marked as cancelled.
                await asyncio.ensure_future(loop())
                return
            if task.cancelling():  # The error took a cancellation's place.
                raise asyncio.CancelledError
            pause_s = _FIRST_PAUSE_S if _now_s() - began_s > SHOWN_S else min(_LONGEST_PAUSE_S, 2 * pause_s)
            await asyncio.sleep(pause_s)

    async def keep_for_good(self, name: str, loop: Callable[[], Awaitable[object]]) -> None:
        """For a task that nobody awaits. A fatal error would end only that, and unseen."""
        while True:
            try:
                return await self.keep(name, loop)
            except self._fatal as error:
                self.note(name, error)
            await asyncio.sleep(_LONGEST_PAUSE_S)

    @contextlib.contextmanager
    def containing(self, name: str, is_vital: bool = False) -> Iterator[None]:
        """For one piece of work that the caller can do without. An error is noted, and goes no further."""
        try:
            yield
        except Exception as error:
            for leaf in _leaves(error):
                if isinstance(leaf, self._fatal) and not isinstance(leaf, self._but_not):
                    raise leaf from None
            self.note(name, error, is_vital)

    def note(self, name: str, error: BaseException, is_vital: bool = False) -> None:
        """The same error is logged once in `SHOWN_S`."""
        words, last = f"{name} failed with {words_for(error)}", self._failures.get(name)
        if last and last.words == words and _now_s() - last.logged_s < SHOWN_S:
            logged_s = last.logged_s
        else:
            logged_s = _now_s()
            logger.error("job_failed", exc_info=error, extra={"fields": {"job": name}})
        self._failures[name] = _Failure(words, _now_s(), logged_s, is_vital)
        self.has_noted.set()
