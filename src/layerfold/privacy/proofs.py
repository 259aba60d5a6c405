"""A private round's ticket proves that an aggregator issued it.

The ticket key is in the ledger and in backups. Were it enough, their reader could ask, in any phone's name,
whether a guessed update was the one counted. The proof needs the seal key.
"""

import hmac

from msgspec.structs import replace

from layerfold.privacy.record import unprotected
from layerfold.protocol.messages import Manifest, Receipt
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.protocol.tickets import Ticket
from layerfold.trust.seal import SealKey

_DIGITS = 32
_UNPROVEN = "unproven"


def proof(ticket: Ticket, key: SealKey, salt: str) -> str:
    """It ends by naming the key."""
    keyed = key.derive(f"ticket{salt} {ticket.round} {ticket.maker} {ticket.phone}")
    return keyed.hex()[:_DIGITS] + key.fingerprint


def _unknown(ticket: Ticket) -> Refusal:
    return Refusal(Reason.NO_LONGER_KNOWN, f"round {ticket.round} was lost, or its keys have been replaced")


def checked(ticket: Ticket, key: SealKey, salt: str, base: Manifest, is_private: bool) -> Ticket:
    """`base` and `is_private` are of the open round. No refusal here depends on what the phone sent."""
    if ticket.round > base.version + 1:
        raise Refusal(Reason.BEHIND, f"this server has not seen round {ticket.round}")
    is_open = ticket.round > base.version
    if is_open and not is_private:
        if ticket.layers:  # The ledger went back, and this round's number is in use again.
            raise Refusal(Reason.BAD_TICKET, "the ticket is for a private round, and this one is not")
        return ticket
    if hmac.compare_digest(ticket.proof[:_DIGITS].encode(), proof(ticket, key, salt)[:_DIGITS].encode()):
        return ticket
    if not is_open and any(first <= ticket.round <= last for first, last in unprotected(base)):
        return replace(ticket, proof=_UNPROVEN)
    # Its update may have been counted under an earlier seal key, or by release 0.2.0, which drew no salt.
    if is_open and base.salt and (len(ticket.proof) < _DIGITS or ticket.proof.endswith(key.fingerprint)):
        raise Refusal(Reason.BAD_TICKET, "the ticket was not issued under this cluster's seal key")
    raise _unknown(ticket)


def require_for(stored: Receipt, ticket: Ticket) -> None:
    """The list of unprotected rounds errs on the long side, so the receipt has the last word."""
    if stored.blinded and ticket.proof == _UNPROVEN:
        raise _unknown(ticket)
