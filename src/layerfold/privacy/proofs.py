"""A private round's ticket proves that an aggregator issued it.

The ticket key is in the ledger and in backups. Were it enough, their reader could ask, in any phone's name,
whether a guessed update was the one counted. The proof needs the seal key.
"""

import hmac
from collections.abc import Callable

from layerfold.privacy.record import unprotected
from layerfold.protocol.messages import Manifest
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.protocol.tickets import Ticket
from layerfold.trust.seal import SealKey


def proof(ticket: Ticket, key: SealKey, salt: str) -> str:
    return key.derive(f"ticket{salt} {ticket.round} {ticket.maker} {ticket.phone}")[:16].hex()


def check(
    ticket: Ticket, expected: Callable[[], str], base: Manifest, is_private: bool, proofs_from: int | None
) -> None:
    """`base` and `is_private` are of the open round. No refusal here depends on what the phone sent."""
    if ticket.round > base.version + 1:
        raise Refusal(Reason.BEHIND, f"this server has not seen round {ticket.round}")
    is_open = ticket.round > base.version
    if not is_open:
        is_private = not any(first <= ticket.round <= last for first, last in unprotected(base))
    if not is_private:
        if is_open and ticket.layers:  # The ledger went back, and this round's number is in use again.
            raise Refusal(Reason.BAD_TICKET, "the ticket is for a private round, and this one is not")
        return
    if hmac.compare_digest(ticket.proof.encode(), expected().encode()):
        return
    # Release 0.2.0 gave no proofs. Its tickets pass until their key is retired, which blanks `key_id`.
    if not ticket.proof and ticket.key_id and ticket.round < (proofs_from or ticket.round + 1):
        return
    if is_open:
        raise Refusal(Reason.BAD_TICKET, "the ticket was not issued under this cluster's seal key")
    raise Refusal(Reason.NO_LONGER_KNOWN, f"round {ticket.round} was lost, or its keys have been replaced")
