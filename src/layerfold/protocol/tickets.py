"""A ticket is a phone's right to upload in one round. Only aggregators can check it."""

import base64
import contextlib
import hmac

import msgspec
from blake3 import blake3

from layerfold.protocol.messages import Profile
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.protocol.records import Secrets


class Ticket(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    round: int
    maker: str
    phone: str
    key_id: str
    profile: Profile
    layers: tuple[int, ...] = ()
    """Those that a private round asks for."""
    proof: str = ""
    """In a private round: see `privacy/proofs.py`."""
    invited_s: float | None = None
    """By the round's clock."""
    scope: str = ""
    """Its model's."""


def phone_key(maker: str, phone: str) -> str:
    """Two makers may give a phone the same name."""
    return f"{maker}/{phone}"


def _tag(payload: str, key: bytes) -> bytes:
    return blake3(payload.encode(errors="replace"), key=key).hexdigest().encode()


def issue(ticket: Ticket, key: bytes) -> str:
    payload = base64.urlsafe_b64encode(msgspec.json.encode(ticket)).decode()
    return f"{payload}.{_tag(payload, key).decode()}"


def peek(text: str) -> Ticket | None:
    """What a ticket says, unchecked. None for text that no aggregator would take."""
    try:
        return _decoded(text.partition(".")[0])
    except (ValueError, RecursionError):
        return None


def verify(text: str, key: bytes) -> Ticket:
    payload, _, tag = text.partition(".")
    if not hmac.compare_digest(tag.encode(errors="replace"), _tag(payload, key)):
        raise Refusal(Reason.BAD_TICKET, "the ticket is missing, altered or from another cluster")
    return _decoded(payload)


def _decoded(payload: str) -> Ticket:
    return msgspec.json.decode(base64.urlsafe_b64decode(payload), type=Ticket)


def verify_any(text: str, secrets: Secrets) -> Ticket:
    """A retired key's ticket may be forged. It gets old answers, and cannot start an upload."""
    for old in secrets.retired:
        with contextlib.suppress(Refusal):
            return msgspec.structs.replace(verify(text, old.ticket_key), key_id="")
    try:
        return verify(text, secrets.ticket_key)
    except Refusal:
        if (ticket := peek(text)) and secrets.was_lost(ticket.round):
            raise Refusal(
                Reason.NO_LONGER_KNOWN, "this ticket's key may have been lost with its round"
            ) from None
        raise
