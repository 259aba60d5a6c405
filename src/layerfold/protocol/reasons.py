"""Every answer that is not a success, with its stable code."""

from enum import Enum

from msgspec import Struct

from layerfold.errors import LayerfoldError


class Reason(Enum):
    """A code, its HTTP status, and whether it is final: the update never was and never will be counted."""

    status: int
    final: bool

    def __new__(cls, code: str, status: int = 0, final: bool = False) -> "Reason":
        reason = object.__new__(cls)
        reason._value_, reason.status, reason.final = code, status, final
        return reason

    BAD_REQUEST = "bad_request", 400, True
    BAD_TOKEN = "bad_token", 401, True
    BAD_TICKET = "bad_ticket", 401, True
    FORBIDDEN = "forbidden", 403, True
    NOT_FOUND = "not_found", 404, True
    STALE = "stale", 409, True
    CONFLICT = "conflict", 409, True
    TOO_LARGE = "too_large", 413, True
    BAD_RANGE = "bad_range", 416, True
    BAD_FORMAT = "bad_format", 422, True
    BAD_LAYOUT = "bad_layout", 422, True
    TOO_MANY_LAYERS = "too_many_layers", 422, True
    BAD_EXAMPLES = "bad_examples", 422, True
    NOT_FINITE = "not_finite", 422, True

    # Past retention: it may or may not have been counted, and asking again will not help.
    NO_LONGER_KNOWN = "no_longer_known", 410, False

    SHORT_BODY = "short_body", 400, False
    DIGEST_MISMATCH = "digest_mismatch", 400, False
    KEY_REVOKED = "key_revoked", 403, False
    NOT_RECEIVED = "not_received", 404, False
    IDLE_TIMEOUT = "idle_timeout", 408, False
    OFFSET_MISMATCH = "offset_mismatch", 409, False
    RATE_LIMITED = "rate_limited", 429, False
    MAKER_FULL = "maker_full", 429, False
    IN_PROGRESS = "in_progress", 503, False
    ROUND_CLOSING = "round_closing", 503, False
    BEHIND = "behind", 503, False
    OVERLOADED = "overloaded", 503, False
    DRAINING = "draining", 503, False
    UNAVAILABLE = "unavailable", 503, False


class Problem(Struct, frozen=True):
    """The JSON body of every answer with a status of 400 or more."""

    reason: str
    message: str
    final: bool
    retry_after_s: float | None
    """Set exactly when the answer is "try again"."""


class Refusal(LayerfoldError):
    def __init__(self, reason: Reason, message: str, retry_after_s: float = 1.0) -> None:
        message = message.encode(errors="backslashreplace").decode()  # It may quote half a character.
        super().__init__(f"{reason.value}: {message}")
        self.reason = reason
        retry = not reason.final and reason is not Reason.NO_LONGER_KNOWN
        self.problem = Problem(reason.value, message, reason.final, retry_after_s if retry else None)


def whole_number(text: str, what: str) -> int:
    """From a request's path, query or header."""
    if not (text.isascii() and text.isdecimal() and len(text) <= 18):
        raise Refusal(Reason.BAD_REQUEST, f"{what} must be a whole number, not {text!r:.40}")
    return int(text)
