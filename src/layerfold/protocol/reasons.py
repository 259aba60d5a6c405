"""Every answer that is not a success, with its stable code."""

from enum import Enum

from msgspec import UNSET, Struct, UnsetType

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
    """The JSON, the address or a header is malformed."""
    BAD_TOKEN = "bad_token", 401, True
    """The token, or a masked update's voucher, is malformed, expired, for another cluster, or signed with an
    unknown or revoked key. Get a new one."""
    BAD_TICKET = "bad_ticket", 401, True
    """The ticket is missing, altered or from another cluster."""
    FORBIDDEN = "forbidden", 403, True
    """The token's role or models do not allow this, or the privacy budget allows the phone no turn."""
    NOT_FOUND = "not_found", 404, True
    """There is no such route, model, release or file, or the version is unpublished or past retention."""
    STALE = "stale", 409, True
    """The ticket's round was sealed without this phone. Check in again."""
    CONFLICT = "conflict", 409, True
    """Other bytes from this phone were counted in this round."""
    TOO_LARGE = "too_large", 413, True
    """The request is past a [limit](docs/protocol.md#limits)."""
    BAD_RANGE = "bad_range", 416, True
    """A download's `Range` starts past the end of the file."""
    BAD_FORMAT = "bad_format", 422, True
    """The body is not a safetensors file, has an unsupported type or lacks a scale. In a masked round, its
    envelope is malformed, or a layer's checksum is wrong."""
    BAD_LAYOUT = "bad_layout", 422, True
    """The update has an unknown or missing tensor, a wrong shape, no layer, or other layers than
    `private_layers`."""
    TOO_MANY_LAYERS = "too_many_layers", 422, True
    """The update has more than `max_layers`."""
    BAD_EXAMPLES = "bad_examples", 422, True
    """`examples` is missing or out of range."""
    NOT_FINITE = "not_finite", 422, True
    """A value is NaN or infinite. A private round counts such a layer as zeros instead."""

    NO_LONGER_KNOWN = "no_longer_known", 410, False
    """The cluster cannot tell whether it was counted, so stop asking. The round's receipts are past
    retention, its model was deleted, a restore or a rescue lost the round or its ticket key, or it was
    private and its storage encryption key was replaced or release 0.2.0 opened it."""

    SHORT_BODY = "short_body", 400, False
    """The body ended before `Content-Length`."""
    DIGEST_MISMATCH = "digest_mismatch", 400, False
    """The body's hash is not the digest in the address."""
    KEY_REVOKED = "key_revoked", 403, False
    """The key that signed the phone's token was revoked, or the ticket key was replaced. Check in again at
    once, at the same server. If the new invitation has the same base, `private_layers` and `terms`, send the
    same bytes under its ticket. Otherwise go on asking with the old one, since an earlier attempt may have
    been counted. This becomes `stale` when the round is sealed. A voucher gets it in the round in which its
    key was revoked, and `bad_token` in later ones."""
    NOT_RECEIVED = "not_received", 404, False
    """The round is open and does not have this update. Send it at once. With the header
    `Layerfold-Server-Lost`, the cluster has just lost a server, so do not go back to one that failed."""
    IDLE_TIMEOUT = "idle_timeout", 408, False
    """The body stopped arriving, for 30 s by default."""
    OFFSET_MISMATCH = "offset_mismatch", 409, False
    """This server does not hold `Upload-Offset` bytes, as may happen behind a load balancer. Resume from
    0."""
    RATE_LIMITED = "rate_limited", 429, False
    """This phone began over 10 uploads to this server in 10 s."""
    MAKER_FULL = "maker_full", 429, False
    """The phone's maker has its share of this round. Another server may still hold a place for it."""
    IN_PROGRESS = "in_progress", 503, False
    """Another attempt by this phone is arriving or being saved, so ask the same server again. It first waits
    up to 2 s for that receipt. Asking ends an attempt that has been silent for a second."""
    ROUND_CLOSING = "round_closing", 503, False
    """The round takes no new updates, or closed while the body was arriving."""
    BEHIND = "behind", 503, False
    """The server knows no version as high as the one that the phone has seen. Use another."""
    OVERLOADED = "overloaded", 503, False
    """The server has no room now. Any route may say this, downloads too."""
    DRAINING = "draining", 503, False
    """The server is stopping. Use another."""
    UNAVAILABLE = "unavailable", 503, False
    """The ledger or too many storage nodes did not answer, or the cluster has no model yet."""


class Problem(Struct, frozen=True):
    """The JSON body of every answer with a status of 400 or more."""

    reason: str
    """It is also in the header `Layerfold-Reason`, for `HEAD`."""
    message: str
    """For people. Do not act on it."""
    final: bool
    retry_after_s: float | None
    """Set exactly when the answer is "try again". It is also in the header `Retry-After`."""
    mark: int | UnsetType = UNSET
    """Only for an operator's or a maker's command that is `stale`: the mark to send it with."""
    stay: bool | UnsetType = UNSET
    """Ask this same server again. It is the model's only home, or is taking over from a lost one."""


class Refusal(LayerfoldError):
    """An answer with a `reason`. A client raises it only when asking again will not help."""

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
