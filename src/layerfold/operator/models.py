"""Finds a model by its name, and changes the list of those beside the first."""

import contextlib
import secrets

from msgspec.structs import replace

from layerfold.errors import LayerfoldError, Missing, Unavailable
from layerfold.operator import tokenizers
from layerfold.operator.catalogue import current_round, makers_channels
from layerfold.operator.rekey import last_signers
from layerfold.privacy import across_models
from layerfold.protocol import commands, model_ids, records
from layerfold.protocol.names import FIRST_SCOPE
from layerfold.protocol.weights import decode_manifest
from layerfold.storage import every_model, scopes, transactions, verdicts
from layerfold.storage.interfaces import Blobs, Ledger, Snapshot

ATTEMPTS = 3 * records.MOST_MODELS
"""Each model that is added beside this one writes the list twice."""
CHANGING = "the list of models kept changing: try again"
_REMEMBERED = records.ROUND, records.CONFIG, records.CHANNELS, records.SECRETS
_COMMANDED = records.CONFIG, records.RELEASE, records.CHANNELS


async def read(ledger: Ledger, *more: str) -> tuple[Snapshot, records.Models]:
    seen = await ledger.read(records.MODELS, records.RESCUE, records.ROUND, *more)
    if records.is_being_rescued(seen.decoded(records.RESCUE, records.Rescue)):
        raise LayerfoldError(records.UNFINISHED_RESCUE)
    return seen, scopes.models(seen)


def _scopes(seen: Snapshot) -> dict[str, str]:
    first = {every_model.name_in(seen): FIRST_SCOPE} if records.ROUND in seen.entries else {}
    return first | scopes.models(seen).scopes


async def find(ledger: Ledger, name: str | None, or_lost: bool = False) -> str:
    """The scope of the model with that name or id. None is the first."""
    if name is None:
        return FIRST_SCOPE
    seen = await ledger.read(records.MODELS, records.ROUND)
    current_round(seen)
    known = [
        *_scopes(seen).items(),
        *((its, scope) for scope, its in scopes.models(seen).lost.items() if or_lost),
    ]
    found = {model_ids.of(its, scope): scope for its, scope in known if name in (its, f"{its}.{scope}")}
    if not found:
        raise LayerfoldError(f"there is no model {name!r:.60}, only: {', '.join(dict(known))}")
    if len(found) > 1:
        raise LayerfoldError(f"a lost model is called {name} too, so write one of: {', '.join(found)}")
    return found.popitem()[1]


async def add(ledger: Ledger, name: str, scope: str | None = None) -> str:
    """List that name, and return its scope. A restore gives the `scope` that the model's manifests name."""
    for _ in range(ATTEMPTS):
        seen, listed = await read(ledger)
        if scope and (listed.scopes.get(name, scope) != scope or scope in (*listed.deleted, *listed.lost)):
            raise LayerfoldError(f"this cluster has had a model {name} that is not that of this backup")
        if name in (known := _scopes(seen)):
            return known[name]
        if twins := [one for one in known if one.lower() == name.lower()]:
            raise LayerfoldError(f"{name} differs from the model {twins[0]} only in case")
        if model_ids.checked_name(name).lower() == model_ids.UNNAMED:
            raise LayerfoldError(f"only a cluster's first model can be called {model_ids.UNNAMED}")
        if len(listed.every_scope) >= records.MOST_MODELS:
            raise LayerfoldError(f"a cluster has at most {records.MOST_MODELS} models")
        longer = replace(listed, scopes=listed.scopes | {name: scope or secrets.token_hex(8)})
        await ledger.write(transactions.models(seen, longer))
    raise Unavailable(CHANGING)


async def delete(
    ledger: Ledger, blobs: Blobs, scope: str, *, if_unfinished: bool = False, mark: int | None = None
) -> None:
    """By its scope, so that a second try cannot take a newer model of the same name.

    `mark` is the ledger's revision when the command began. Any change to the model since then overtakes it.
    """
    keys = [scopes.key_in(scope, key) for key in (*_REMEMBERED, records.RELEASE)]
    its_round, tried_at, has_paused = scopes.key_in(scope, records.ROUND), None, False
    for _ in range(ATTEMPTS):
        seen, listed = await read(ledger, records.STORAGE, *keys)
        if scope in listed.deleted or (if_unfinished and its_round in seen.entries):
            return
        if scope not in (*listed.scopes.values(), *listed.lost):
            raise LayerfoldError(f"no model that can be deleted has the scope {scope!r}")
        if mark is not None and any(seen.revision_of(scopes.key_in(scope, key)) > mark for key in _COMMANDED):
            if has_paused:
                raise LayerfoldError("another change to that model came first, so it was only paused")
            raise commands.overtaken("another change to that model")
        own, is_outrun = scopes.narrowed(seen, scope), tried_at not in (None, seen.revision_of(its_round))
        tried_at = seen.revision_of(its_round)
        if is_outrun and (paused_at := await _pause(scopes.ledger_of(ledger, scope), own)):
            mark, has_paused = None if mark is None else paused_at, True
            continue
        blobs.use(seen.required(records.STORAGE, records.StorageMap))
        await verdicts.catch_up(*scopes.of(ledger, blobs, scope))
        own_blobs = scopes.of(ledger, blobs, scope)[1]
        spent = await _account(own, own_blobs, is_ending=True)
        known = across_models.merged(listed, spent, await _tokenizer(own, own_blobs))
        shorter = replace(
            # A lost model's records are old, and its name may have been held since.
            known if scope in listed.lost else remembering(known, own),
            relisted=tuple(other for other in listed.relisted if other != scope),
            scopes={name: other for name, other in listed.scopes.items() if other != scope},
            deleted=(*listed.deleted, scope),
            lost={other: name for other, name in listed.lost.items() if other != scope},
        )
        await ledger.write(transactions.models(seen, shorter, scope, keys))
    raise Unavailable(CHANGING)


async def _pause(ledger: Ledger, own: Snapshot) -> int | None:
    """Its last account rests on its round, so no delete lands while rounds are shorter than one try."""
    if not (config := own.decoded(records.CONFIG, records.Config)) or config.paused:
        return None
    uncommanded = transactions.unchanged(own, *_COMMANDED)
    return await ledger.write(transactions.configure(own, replace(config, paused=True), uncommanded))


async def _tokenizer(own: Snapshot, blobs: Blobs) -> records.Models:
    """The note of a model's tokenizer, with its ids even if its manifest lacks them."""
    if records.ROUND in own.entries:
        with contextlib.suppress(Missing):
            base = decode_manifest(await blobs.get(current_round(own).base.manifest))
            return tokenizers.noting(records.Models(), await tokenizers.identified(base, blobs.get))
    return records.Models()


def remembering(listed: records.Models, own: Snapshot) -> records.Models:
    """With the holds and the public keys of a model that is leaving the list."""
    if records.ROUND not in own.entries:
        return listed
    held = tuple(maker for maker, channel in makers_channels(own).items() if channel.is_held)
    holds = listed.holds | {every_model.name_in(own): held}
    return replace(
        listed,
        holds={name: makers for name, makers in holds.items() if makers},
        signers=listed.signers | {model_ids.scope_of(current_round(own).base.model): last_signers(own)},
    )


async def if_lost(ledger: Ledger, blobs: Blobs) -> dict[str, records.Models]:
    """By id: what to remember of each model beside the first, should a restore not bring it back.

    Nobody is then asked how far it got, so its whole budget counts as spent.
    """
    every, found = await every_model.read(ledger, *_REMEMBERED), {}
    for scope, own in every.having(records.ROUND).items():
        if scope:
            opened, config = current_round(own), own.required(records.CONFIG, records.Config)
            budgets, model = (opened.settings.budget, config.settings.budget), opened.base.model
            spent = await _account(
                own, scopes.of(ledger, blobs, scope)[1], True, across_models.all_of(*budgets)
            )
            if not all(budgets):
                spent = replace(spent, unprotected=(model_ids.name_of(model),))
            found[model] = remembering(spent, own)
    return found


async def accounts(ledger: Ledger, blobs: Blobs) -> records.Models:
    """What every model has spent, deleted ones too. Empty for a cluster that has only ever had one."""
    every = await every_model.read(ledger, records.ROUND, records.CONFIG)
    if every.listed == records.Models():
        return every.listed
    found = [await _account(seen, scopes.of(ledger, blobs, scope)[1]) for scope, seen in every.seen.items()]
    return across_models.merged(records.Models(), every.listed, *found)


async def _account(
    own: Snapshot, blobs: Blobs, is_ending: bool = False, at_least: float = 0.0
) -> records.Models:
    if records.ROUND not in own.entries:
        return records.Models()
    opened, config = current_round(own), own.required(records.CONFIG, records.Config)
    try:
        base = decode_manifest(await blobs.get(opened.base.manifest))
    except Missing:
        whole = across_models.all_of(opened.settings.budget, config.settings.budget)
        declared = across_models.declared(opened, config)
        return across_models.unknown(opened.base.model, max(declared, whole if is_ending else 0.0))
    at_least = max(at_least, across_models.declared(opened, config))
    if not is_ending:
        return across_models.account(base, at_least)
    last = max(at_least, across_models.at_its_end(base, opened, config))
    return tokenizers.noting(across_models.last_account(base, last), base)


async def remember(ledger: Ledger, *known: records.Models) -> None:
    """Take in what a ledger that has gone back may have forgotten of privacy."""
    for _ in range(ATTEMPTS):
        seen, listed = await read(ledger)
        if (after := across_models.merged(listed, *known)) == listed:
            return
        await ledger.write(transactions.models(seen, after))
    raise Unavailable(CHANGING)
