"""A private round's ticket proves that an aggregator issued it.

The ticket key is in the ledger and in backups. Were it enough, their reader could ask, in any phone's name,
whether a guessed update was the one counted. The proof needs the seal key.
"""

from layerfold.protocol.tickets import Ticket
from layerfold.trust.seal import SealKey


def proof(ticket: Ticket, key: SealKey) -> str:
    return key.derive(f"ticket {ticket.round} {ticket.maker} {ticket.phone}")[:16].hex()
