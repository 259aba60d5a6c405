"""The uploads whose last byte this process has not read yet. A close waits for those that it has held up.

A body can be whole in a socket's buffer, or stuck behind a full one, while its request waits for memory, the
ledger, a disk or a thread. So an upload that began in time is late only once the server is waiting for the
phone, and has given back the time that it took.
"""

import contextlib
from collections import Counter
from collections.abc import Callable, Iterator

_LEAST_READING_S = 0.1
"""A thread may have taken the last byte, and not told the loop yet."""


class Coming:
    """One upload. The caller supplies the times."""

    def __init__(self, first_round: int, has_unread: Callable[[], bool], now_s: float) -> None:
        self.first_round = first_round
        """The first round that was not known to be closing when it began."""
        self.key = first_round, ""
        """Its round and its phone, once its ticket has been checked."""
        self.has_reader = False
        self._has_unread = has_unread
        self._is_reading, self._since_s = False, now_s
        self._owed_s = 0.0
        """How long the server has held it up, less the time that it has had since to catch up."""
        self._closing_s: float | None = None
        self._read_in_close_s = 0.0

    @property
    def is_in_close(self) -> bool:
        return self._closing_s is not None

    def note(self, is_reading: bool, now_s: float) -> None:
        """Whether the server is ready for its bytes, from now on."""
        passed_s, self._since_s = now_s - self._since_s, now_s
        if self.is_in_close:
            self._read_in_close_s += passed_s * self._is_reading
        else:
            self._owed_s = max(0.0, self._owed_s + (-passed_s if self._is_reading else passed_s))
        self._is_reading = is_reading

    def is_late(self, longest_s: float, now_s: float) -> bool:
        """Call this only while its round is closing."""
        self.note(self._is_reading, now_s)
        self._closing_s = now_s if self._closing_s is None else self._closing_s
        if self._read_in_close_s >= longest_s:
            return True
        has_had_its_time = self._read_in_close_s >= max(self._owed_s, _LEAST_READING_S)
        return has_had_its_time and self._is_reading and not self._has_unread()

    def waited_s(self, now_s: float) -> float:
        """At least as long as a close has waited for it because of this server."""
        if self._closing_s is not None:
            return self._owed_s + now_s - self._closing_s
        return self._owed_s if self._is_reading else self._owed_s + now_s - self._since_s


class Underway:
    def __init__(self, flush_s: float) -> None:
        self._flush_s = flush_s
        self._uploads: set[Coming] = set()
        self._keys: Counter[tuple[int, str]] = Counter()

    def __contains__(self, key: tuple[int, str]) -> bool:
        return key in self._keys

    @contextlib.contextmanager
    def during(self, upload: Coming) -> Iterator[Coming]:
        self._add(upload)
        try:
            yield upload
        finally:
            self.forget(upload)

    def identify(self, upload: Coming, round_number: int, phone: str) -> None:
        self.forget(upload)
        if round_number >= upload.first_round:
            upload.key = round_number, phone
            self._add(upload)

    def _add(self, upload: Coming) -> None:
        self._uploads.add(upload)
        self._keys[upload.key] += 1

    def forget(self, upload: Coming) -> None:
        if upload in self._uploads:
            self._uploads.remove(upload)
            self._keys[upload.key] -= 1
            if not self._keys[upload.key]:
                del self._keys[upload.key]

    def are_awaited(self, round_number: int, now_s: float) -> bool:
        """By that round, which is closing. This gives up the late ones."""
        for upload in [one for one in self._uploads if one.key[0] == round_number]:
            if upload.is_late(self._flush_s, now_s):
                self.forget(upload)
        return any(one.key[0] == round_number for one in self._uploads)

    def longest_wait_s(self, from_round: int, now_s: float) -> float:
        """This process may be behind, so any round that it knows as open, or not at all, may be closing."""
        return max((one.waited_s(now_s) for one in self._uploads if one.key[0] >= from_round), default=0.0)
