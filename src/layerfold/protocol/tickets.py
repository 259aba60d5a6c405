"""A ticket is a phone's right to upload in one round. Only aggregators read it."""

import base64
import hmac

import msgspec
from blake3 import blake3

from layerfold.protocol.messages import Profile
from layerfold.protocol.reasons import Reason, Refusal


class Ticket(msgspec.Struct, frozen=True, array_like=True):
    round: int
    maker: str
    phone: str
    key_id: str
    profile: Profile


def phone_key(maker: str, phone: str) -> str:
    """Two makers may give a phone the same name."""
    return f"{maker}/{phone}"


def _tag(payload: str, key: bytes) -> bytes:
    return blake3(payload.encode(errors="replace"), key=key).hexdigest().encode()


def issue(ticket: Ticket, key: bytes) -> str:
    payload = base64.urlsafe_b64encode(msgspec.json.encode(ticket)).decode()
    return f"{payload}.{_tag(payload, key).decode()}"


def verify(text: str, key: bytes) -> Ticket:
    payload, _, tag = text.partition(".")
    if not hmac.compare_digest(tag.encode(errors="replace"), _tag(payload, key)):
        raise Refusal(Reason.BAD_TICKET, "the ticket is missing, altered or from another cluster")
    return msgspec.json.decode(base64.urlsafe_b64decode(payload), type=Ticket)
