"""Logs as one JSON object a line, so that no value can forge a line or a field."""

import contextvars
import faulthandler
import json
import logging
import os
import queue
import select
import threading
from datetime import UTC, datetime

_MOST_LINES, _PATIENCE_S, _LAST_PATIENCE_S = 10_000, 0.1, 2.0
_FIELDS = contextvars.ContextVar[dict[str, object]]("fields")


class _JsonLines(logging.Formatter):
    def format(self, record: logging.LogRecord) -> str:
        line: dict[str, object] = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "logger": record.name,
            "event": record.getMessage(),
            **_FIELDS.get({}),
            **getattr(record, "fields", {}),
        }
        if record.exc_info and record.exc_info[0]:
            # aiohttp's parser quotes the offending header, which may hold a token.
            quotes_input = record.exc_info[0].__module__ == "aiohttp.http_exceptions"
            line["error"] = (
                record.exc_info[0].__name__ if quotes_input else self.formatException(record.exc_info)
            )
        return json.dumps(line, default=str)


class _Writer(logging.Handler):
    """Writes on a thread, since a full pipe or a hung disk would stop a server's loop.

    The caller waits a moment for its line, unless the thread is behind already, so a kill seldom loses one.
    """

    def __init__(self, descriptor: int) -> None:
        super().__init__()
        self._descriptor, self._dropped, self._counting = descriptor, 0, threading.Lock()
        self._lines = queue.SimpleQueue[tuple[str, threading.Event]]()
        self._last_written = threading.Event()
        self._last_written.set()
        threading.Thread(target=self._write_forever, name="logs", daemon=True).start()

    def emit(self, record: logging.LogRecord) -> None:
        if self._lines.qsize() >= _MOST_LINES:
            return self._count_a_drop()
        try:
            text = self._what_was_dropped() + self.format(record) + "\n"
        except Exception:
            return self.handleError(record)
        was_idle, self._last_written = self._last_written.is_set(), threading.Event()
        self._lines.put((text, self._last_written))
        if was_idle:
            self._last_written.wait(_PATIENCE_S)

    def flush(self) -> None:
        self._last_written.wait(_LAST_PATIENCE_S)

    def _count_a_drop(self) -> None:
        with self._counting:
            self._dropped += 1

    def _what_was_dropped(self) -> str:
        with self._counting:
            lines, self._dropped = self._dropped, 0
        if not lines:
            return ""
        note = {"name": __name__, "levelname": "WARNING", "msg": "logs_dropped", "fields": {"lines": lines}}
        return self.format(logging.makeLogRecord(note)) + "\n"

    def _write_forever(self) -> None:
        while True:
            text, written = self._lines.get()
            if not self._write(text):
                self._count_a_drop()
            elif self._lines.empty():  # No later line may come to carry the count.
                self._write(self._what_was_dropped())
            written.set()

    def _write(self, text: str) -> bool:
        left = text.encode()
        while left:
            try:
                left = left[os.write(self._descriptor, left) :]
            except BlockingIOError:
                select.select([], [self._descriptor], [])
            except OSError:
                return False
        return True


def configure(level: int = logging.INFO) -> None:
    handler = _Writer(2)
    handler.setFormatter(_JsonLines())
    logging.basicConfig(level=level, handlers=[handler], force=True)
    faulthandler.enable(2)  # A crash in native code would leave no word. Its stacks are not JSON.


def context_with(**fields: object) -> contextvars.Context:
    """Every line that is logged in it, or in a task that it starts, has these fields."""
    (context := contextvars.copy_context()).run(_FIELDS.set, fields)
    return context


def event(logger: logging.Logger, name: str, /, level: int = logging.INFO, **fields: object) -> None:
    logger.log(level, name, extra={"fields": fields})
