"""Bounds what one phone's tries at an upload can take from the others. It reads no clock."""

from collections import Counter

from layerfold.aggregator.uploads.awaited import Key
from layerfold.protocol.reasons import Reason, Refusal

_WINDOW_S = 10.0
_TRIES_A_WINDOW = 10
_SPACING_S = _WINDOW_S / _TRIES_A_WINDOW


class Tries:
    def __init__(self) -> None:
        self._window_ends_s, self._bodies = 0.0, Counter[Key]()
        self._kept_out: dict[Key, tuple[int, float]] = {}
        """How often in this window, and when last."""
        self._round, self._let_in = 0, set[Key]()
        self._in_line = Counter[Key]()
        """How often each has been kept out since it was last let in."""

    def require_one_more(self, key: Key, now_s: float) -> None:
        if now_s >= self._window_ends_s:
            self._window_ends_s, self._bodies, self._kept_out = now_s + _WINDOW_S, Counter(), {}
        if self._bodies[key] >= _TRIES_A_WINDOW:
            message = f"a phone may start {_TRIES_A_WINDOW} uploads in {_WINDOW_S:.0f} s"
            raise Refusal(Reason.RATE_LIMITED, message, self._window_ends_s - now_s)
        times, last_s = self._kept_out.get(key, (0, 0.0))
        if times >= _TRIES_A_WINDOW and now_s < last_s + _SPACING_S:  # Or it would pass for a long line.
            raise Refusal(Reason.OVERLOADED, "this server had no room a moment ago", _SPACING_S)

    def note_kept_out(self, key: Key, now_s: float) -> None:
        self._kept_out[key] = self._kept_out.get(key, (0, 0.0))[0] + 1, now_s
        self._follow_round(key)
        self._in_line[key] += 1

    def times_kept_out(self, key: Key) -> int:
        return self._in_line[key]

    def _follow_round(self, key: Key) -> None:
        if key[0] > self._round:
            self._round, self._let_in, self._in_line = key[0], set(), Counter()

    def note_let_in(self, key: Key) -> None:
        self._follow_round(key)
        del self._in_line[key]
        self._let_in.add(key)
        self._bodies[key] += 1

    def was_let_in(self, key: Key) -> bool:
        return key in self._let_in

    def note_counted(self, key: Key) -> None:
        self._let_in.discard(key)
