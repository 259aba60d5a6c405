"""What to do after an attempt fails. Nothing here does I/O or reads a clock."""

from collections import deque
from dataclasses import dataclass
from typing import NamedTuple

from layerfold.errors import LayerfoldError
from layerfold.protocol.reasons import Problem, Reason, Refusal

_SILENCES_REMEMBERED_S = 300.0
_LARGEST_SITE = 6
PROGRESS_BYTES = 16 << 10
"""A link that gives less than this for each connection is as good as down."""
_UPLOAD_PASSES = 4
_FIRST_BACKOFF_S = 0.1
_LONGEST_BACKOFF_S = (4.0, 60.0)
"""Between these, a quarter of the time spent failing. A long outage then ends in no stampede."""
_PAUSE_SHARE = 1 / 20
"""Of the patience, so 3 to 6 s, after each turn in which no server said a word. Full ones cannot say when
to come back."""
_ABOUT_ONE_SERVER = {
    reason.value
    for reason in (Reason.BEHIND, Reason.OVERLOADED, Reason.DRAINING, Reason.UNAVAILABLE, Reason.MAKER_FULL)
}
"""Another server may still hold some of a full maker's places."""
_OF_A_FRONT_END = {
    413: "from a proxy or load balancer: the update is over its limit on a body's size, which must be raised",
    502: "from a proxy or load balancer, which cannot reach an aggregator or does not trust it",
    504: "from a proxy or load balancer, which stopped waiting for an aggregator",
}
"""An aggregator's own refusals have a reason."""


@dataclass(frozen=True, kw_only=True)
class Timeouts:
    first_s: float = 4.0
    """A server answers in 3 s, so a silence is first given only this long. That doubles with every third
    time-out in five minutes, up to the next three limits, and begins a few later with over five addresses.
    A manifest that a CDN does not give in this time comes from an aggregator. An upload's first server has a
    quarter of it to ask for the body, if there is another to go to."""
    answer_s: float = 10.0
    """For a connection and a short answer."""
    idle_s: float = 30.0
    """Silence within a transfer. A download of under 16 KiB in this time counts as silent. Outside Linux, an
    upload has this limit and the next from the start, and must move 256 KiB in this time."""
    receipt_s: float = 60.0
    """From an upload's last byte to its receipt."""
    call_patience_s: float = 60.0
    """How long after its first failure a check-in or a look-up is given up."""
    transfer_patience_s: float = 600.0
    """The same for an upload, or for a download that is getting no further."""


class Setback(Exception):
    """An attempt failed, and another may succeed."""

    is_wordless = False
    """No answer came."""

    def __init__(
        self,
        message: str,
        *,
        reason: str = "",
        retry_after_s: float = 0.0,
        stay: bool = False,
        hopeless: bool = False,
        silent: bool = False,
        unsound: bool = False,
        is_last: bool = False,
    ) -> None:
        super().__init__(message)
        self.reason, self.retry_after_s = reason, retry_after_s
        self.stay = stay
        """The same server is the best one to ask next."""
        self.hopeless = hopeless or unsound
        """Waiting will not mend this server: its certificate is wrong, say, or it is no aggregator."""
        self.silent = silent
        self.unsound = unsound
        """The answer's signature or format does not hold."""
        self.is_last = is_last
        """The attempt has itself tried every server for as long as the call may."""
        self.keeps_to_the_named = False
        """Any server but those that the invitation named would only pass the request on to them."""
        self.progressed = False
        """The attempt got further than any before it, so the call's patience starts afresh."""


def judge(status: int, problem: Problem | None) -> Setback | LayerfoldError:
    """Turn an answer that is no success into the exception to raise. Only a `Setback` is retried."""
    if problem is None:
        hopeless = status < 500 and status not in (408, 429)
        what = _OF_A_FRONT_END.get(status, "without a reason")
        if status // 100 == 3:
            what = "is a redirect, which a credential does not follow"
        return Setback(f"HTTP status {status} {what}", hopeless=hopeless)
    text = f"{problem.reason}: {problem.message}"
    if problem.retry_after_s is not None:
        stay = problem.stay is True or problem.reason not in _ABOUT_ONE_SERVER
        return Setback(text, reason=problem.reason, retry_after_s=problem.retry_after_s, stay=stay)
    try:
        return Refusal(Reason(problem.reason), problem.message)
    except ValueError:
        return LayerfoldError(text)


class Silences:
    """A phone's recent time-outs. One dead server can cost two: the transfer, and then the look-up."""

    def __init__(self, servers: int = 1) -> None:
        self._times_s: deque[float] = deque(maxlen=30)
        self._excused = min(max(1, servers // 3), _LARGEST_SITE) - 1
        """A dark site's servers say no more of this phone's link than one of them does."""

    def add(self, now_s: float) -> None:
        self._times_s.append(now_s)

    def stretch(self, now_s: float) -> int:
        """How many times `first_s` the next silence may last."""
        recent = sum(now_s - at_s < _SILENCES_REMEMBERED_S for at_s in self._times_s)
        return 1 << max(0, recent - self._excused) // 3


class Gains:
    """Whether an upload's attempts are getting further, by what servers say that they hold of it."""

    def __init__(self, size_bytes: int) -> None:
        self._offsets: dict[str, int] = {}
        self._left_bytes = _UPLOAD_PASSES * size_bytes
        """A server that keeps losing the start must not hold the phone for good."""
        self.count = 0

    def is_further(self, url: str, offset: int) -> bool:
        return self._left_bytes > 0 and offset >= self._offsets.get(url, 0) + PROGRESS_BYTES

    def sending_from(self, url: str, offset: int) -> None:
        if self.is_further(url, offset):
            self._left_bytes -= offset - self._offsets.get(url, 0)
            self.count += 1
        self._offsets[url] = offset


class Step(NamedTuple):
    wait_s: float
    move: bool
    """Go on to the next server."""


class Backoff:
    """One call's retries. Every server is tried before the waits begin to double, or the call gives up."""

    def __init__(self, servers: int, patience_s: float) -> None:
        self._servers, self._patience_s = servers, patience_s
        self._failures = self._hopeless = self._stays = self._wordless = 0
        self._first_failure_at: float | None = None

    def after(self, setback: Setback, now_s: float, jitter: float) -> Step | None:
        """`jitter` is a random number from 0 to 1. None means that it is time to give up."""
        if self._first_failure_at is None or setback.progressed:
            self._first_failure_at, self._failures, self._stays, self._wordless = now_s, 0, 0, 0
        least_s, most_s = _LONGEST_BACKOFF_S
        longest_s = min(most_s, max(least_s, (now_s - self._first_failure_at) / 4))
        backoff_s = min(longest_s, _FIRST_BACKOFF_S * 2 ** min(16, self._failures // self._servers))
        wait_s = setback.retry_after_s + backoff_s * jitter
        self._wordless = self._wordless + 1 if setback.is_wordless and not setback.stay else 0
        if self._wordless > self._servers and (self._wordless - 1) % self._servers == 0:
            wait_s = max(wait_s, _PAUSE_SHARE * min(self._patience_s, _LONGEST_BACKOFF_S[1]) * (1 + jitter))
        self._failures += 1
        self._hopeless = self._hopeless + 1 if setback.hopeless else 0
        is_late = now_s + wait_s > self._first_failure_at + self._patience_s
        if setback.is_last or self._hopeless > self._servers or (is_late and self._failures >= self._servers):
            return None
        if is_late:
            return Step(0.0, move=True)
        # A server that keeps failing in a way that invites us back must not hold us for good.
        self._stays = (self._stays + 1) % 4 if setback.stay else 0
        return Step(wait_s, move=self._stays == 0)
