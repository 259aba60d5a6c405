"""Reads and writes the same records of every model. See journal/operating-several-models.md."""

import dataclasses
import functools
from collections.abc import Mapping
from typing import NamedTuple

from msgspec import json

from layerfold.errors import LayerfoldError
from layerfold.protocol import model_ids, records
from layerfold.protocol.names import FIRST_SCOPE
from layerfold.storage import gateway, scopes, transactions
from layerfold.storage.interfaces import Ledger, Snapshot, Span, Transaction

_MOST_BYTES = gateway.MAX_WRITE_BYTES * 2 // 3


class EveryModel(NamedTuple):
    """It may take several reads, so only guards can show that they are of one moment."""

    cluster: Snapshot
    """Has the list of models and the rescue's mark."""
    seen: dict[str, Snapshot]
    """By scope, the first model first. One that is still being added has no records."""

    @property
    def listed(self) -> records.Models:
        return scopes.models(self.cluster)

    def having(self, key: str) -> dict[str, Snapshot]:
        return {scope: seen for scope, seen in self.seen.items() if key in seen.entries}

    def open_round_of(self, scope: str) -> str:
        """In words."""
        seen = self.seen[scope]
        return f"round {open_round(seen).number}" + f" of {name_in(seen)}" * (len(self.seen) > 1)

    def as_one(self, changes: Mapping[str, Transaction]) -> Transaction:
        """Of each scope's own. A model that is added meanwhile fails it."""
        whole = functools.reduce(transactions.together, map(_in_scope, changes, changes.values()))
        return dataclasses.replace(
            whole, guards={**whole.guards, **transactions.unchanged(self.cluster, records.MODELS)}
        )


def _own(scope: str, key: str | Span) -> str | Span:
    if isinstance(key, str):
        return scopes.key_in(scope, key)
    return key._replace(start=records.prefix_of(scope) + key.start, end=records.prefix_of(scope) + key.end)


def _in_scope(scope: str, change: Transaction) -> Transaction:
    return dataclasses.replace(
        change,
        guards={scopes.key_in(scope, key): revision for key, revision in change.guards.items()},
        puts={scopes.key_in(scope, key): value for key, value in change.puts.items()},
        deletes=[_own(scope, key) for key in change.deletes],
        witness=change.witness and scopes.key_in(scope, change.witness),
    )


def fits(change: Transaction) -> bool:
    """With room for a command's own record."""
    operations = max(len(change.guards), len(change.puts) + len(change.deletes))
    size_bytes = sum(map(len, change.puts.values()))
    return operations <= gateway.MAX_OPERATIONS - 4 and size_bytes <= _MOST_BYTES


def require_room(config: records.Config, models: int) -> None:
    """A key must always be revoked in one transaction."""
    if models * len(json.encode(config)) > _MOST_BYTES:
        raise LayerfoldError(f"{models} models cannot each hold so many makers' keys: revoke unused ones")


async def read(ledger: Ledger, *keys: str | Span) -> EveryModel:
    """A cluster of one model takes one call. Each model's own records are of one moment."""
    cluster = await ledger.read(records.MODELS, records.RESCUE, *keys)
    seen, others = {FIRST_SCOPE: cluster}, list(scopes.models(cluster).scopes.values())
    for start in range(0, len(others), step := (gateway.MAX_OPERATIONS - 1) // len(keys)):
        some = others[start : start + step]
        found = await ledger.read(*(_own(scope, key) for scope in some for key in keys))
        seen |= {scope: scopes.narrowed(found, scope) for scope in some}
    return EveryModel(cluster, seen)


def open_round(seen: Snapshot) -> records.Round:
    return records.decode_round(seen.entries[records.ROUND].value)


def name_in(seen: Snapshot) -> str:
    """Of the model whose round that has."""
    return model_ids.name_of(open_round(seen).base.model)


def parts(every: EveryModel, changes: Mapping[str, Transaction]) -> list[Mapping[str, Transaction]]:
    """One, if that fits in a transaction. Otherwise one for each model, and the first model's last."""
    if changes and fits(every.as_one(changes)):
        return [changes]
    return [{scope: changes[scope]} for scope in reversed([*changes])]


async def write(ledger: Ledger, every: EveryModel, changes: Mapping[str, Transaction]) -> bool:
    """False may leave some of the `parts` done."""
    for part in parts(every, changes):
        if not await ledger.write(every.as_one(part)):
            return False
    return True
