"""Changes the list of the models beside the first. `storage/scopes.py` then reaches each one."""

import secrets

from msgspec.structs import replace

from layerfold.errors import LayerfoldError, Unavailable
from layerfold.protocol import records
from layerfold.storage import scopes, transactions
from layerfold.storage.interfaces import Ledger, Snapshot

_ATTEMPTS = 10
_CHANGING = "the list of models kept changing: try again"


async def _read(ledger: Ledger) -> tuple[Snapshot, records.Models]:
    seen = await ledger.read(records.MODELS, records.RESCUE)
    if records.is_being_rescued(seen.decoded(records.RESCUE, records.Rescue)):
        raise LayerfoldError(records.UNFINISHED_RESCUE)
    return seen, scopes.models(seen)


async def add(ledger: Ledger, name: str, scope: str | None = None) -> str:
    """Return the scope of the model of that name. Unless it is listed already, that is `scope` or new."""
    for _ in range(_ATTEMPTS):
        seen, listed = await _read(ledger)
        if name in listed.scopes:
            return listed.scopes[name]
        if len(listed.every_scope) >= records.MOST_MODELS:
            raise LayerfoldError(f"a cluster has at most {records.MOST_MODELS} models")
        if scope in (*listed.scopes.values(), *listed.deleted, *listed.lost):
            scope = None
        longer = replace(listed, scopes=listed.scopes | {name: scope or secrets.token_hex(8)})
        await ledger.write(transactions.models(seen, longer))
    raise Unavailable(_CHANGING)


async def delete(ledger: Ledger, scope: str) -> None:
    """By its scope, so that a second try cannot take a newer model of the same name."""
    for _ in range(_ATTEMPTS):
        seen, listed = await _read(ledger)
        if scope in listed.deleted:
            return
        if scope not in (*listed.scopes.values(), *listed.lost):
            raise LayerfoldError(f"no model that can be deleted has the scope {scope!r}")
        shorter = replace(
            listed,
            scopes={name: other for name, other in listed.scopes.items() if other != scope},
            deleted=(*listed.deleted, scope),
            lost={other: name for other, name in listed.lost.items() if other != scope},
        )
        await ledger.write(transactions.models(seen, shorter, scope))
    raise Unavailable(_CHANGING)
