"""Gives a cluster a model, whether or not it has one."""

import asyncio
import functools
import os
import time
from collections.abc import Awaitable, Callable, Iterable, Iterator, Sequence
from typing import NamedTuple

from msgspec import json
from msgspec.structs import replace

from layerfold.aggregator import room
from layerfold.errors import LayerfoldError, Missing, Unavailable
from layerfold.models import Checkpoint
from layerfold.operator import coming_back, first_model, kits, models, old_layouts, tokenizers
from layerfold.operator.catalogue import round_to_configure
from layerfold.operator.client import OperatorClient
from layerfold.operator.copies import Source
from layerfold.operator.first_round import first_records
from layerfold.operator.initialise import initialise, write_version_0
from layerfold.privacy import accounting, across_models, choice, worth
from layerfold.privacy.blinding import new_salt
from layerfold.protocol import advice, model_ids, records, weights
from layerfold.protocol.channels import Channel
from layerfold.protocol.messages import Manifest, VersionRef
from layerfold.protocol.privacy import Budget, shown
from layerfold.protocol.settings import check_seated
from layerfold.storage import every_model, ledger_format, scopes, transactions
from layerfold.storage.interfaces import Blobs, Ledger, Snapshot


class ModelExists(LayerfoldError):
    """An earlier try may have added it, although it heard no answer."""


AskForRooms = Callable[[], Awaitable[Sequence[records.Room]]]


class Loaded(NamedTuple):
    ref: VersionRef
    config: records.Config
    notes: list[str]
    is_spent: bool = False
    """It begins with nothing left of its privacy budget."""


async def load(
    ledger: Ledger,
    blobs: Blobs,
    name: str | None,
    source: Checkpoint | Source,
    config: records.Config,
    named_keys: Iterable[tuple[str, str]],
    aggregators: OperatorClient,
    has_new_tokenizer: bool = False,
) -> Loaded:
    """As the first model, or beside it. `named_keys` are makers' keys that it must trust."""
    first, notes = (await ledger.read(records.CONFIG)).decoded(records.CONFIG, records.Config), []

    async def ask_for_rooms() -> Sequence[records.Room]:
        try:
            return await aggregators.rooms(has_a_model=bool(first)) if name or not first else []
        except LayerfoldError:
            return []  # It asks again at the end, and tells of a failure then.

    if first and name:
        if unknown := [maker for maker, key in named_keys if key not in first.makers.get(maker, {}).values()]:
            raise LayerfoldError(
                f"all models share their makers: first run `layerfold makers add {unknown[0]} KEY`"
            )
        if revived := await first_model.revive(ledger, blobs, name, source, has_new_tokenizer):
            return Loaded(*revived, ["It keeps its own settings, and has no kit until `layerfold kit`."])
        if not has_new_tokenizer:
            await _require_the_names_tokenizer(ledger, blobs, name, source)
        ref = await add_model(ledger, blobs, name, source, config, rooms=ask_for_rooms)
        own_ledger, own_blobs = scopes.of(ledger, blobs, model_ids.scope_of(ref.model))
        if isinstance(source, Source) and (kit := source.config.kit):
            try:
                if not (why := await _lack_of_memory(aggregators, kit.size_bytes)):
                    data = bytes(await source.read(blobs, kit.name))
                    await kits.publish(own_ledger, own_blobs, data, kit.window)
            except Missing:
                why = "Its parent's is no longer stored"
            notes += [advice.about(name, f"It has no kit until `layerfold kit`. {why}.")] if why else []
        known, (_, listed) = await models.accounts(ledger, blobs), await models.read(ledger)
        notes += _privacy_notes(known, listed, ref.model, config.settings.budget)
        notes += [advice.about(name, note) for note in _unlike_the_first(config, first)]
    else:
        assert isinstance(source, Checkpoint)
        check_seated(config.settings, len(config.holders))
        own_ledger, own_blobs, model = ledger, blobs, model_ids.of(name or "", "")
        rooms = await ask_for_rooms()
        ref = await initialise(ledger, blobs, source, _held_unless_chosen(config), model=model, rooms=rooms)
    if why := await _lack_of_memory(aggregators, 0):
        notes.append(f"Warning: an aggregator without the memory for this model does not serve it. {why}.")
    stored = (await own_ledger.read(records.CONFIG)).decoded(records.CONFIG, records.Config) or config
    if not (budget := stored.settings.budget):
        return Loaded(ref, stored, notes)
    manifest = weights.decode_manifest(await own_blobs.get(ref.manifest))
    if (spent := manifest.privacy) and spent.rho:
        epsilon = shown(accounting.epsilon_of(spent.rho, budget.delta))
        notes.append(f"In all, it begins with epsilon {epsilon} of {budget.epsilon:g} spent.")
    return Loaded(ref, stored, notes, accounting.plan(budget, spent, manifest.layout, 1) is None)


async def _lack_of_memory(aggregators: OperatorClient, kit_bytes: int) -> str | None:
    """One that is not running judges that as it starts."""
    try:
        return await aggregators.lack_of_memory(kit_bytes) if await aggregators.is_alive() else None
    except LayerfoldError as error:
        return f"No aggregator could say whether it has room: {error}"


def _unlike_the_first(own: records.Config, first: records.Config) -> Iterator[str]:
    """An operator may think that it chose these for the whole cluster."""
    if first.settings.masking and not own.settings.masking:
        yield "Unlike the first model, it has no masks: see `layerfold settings --set masks.bits=12`."
    if first.retention.versions and not own.retention.versions:
        yield "Unlike the first model, it keeps every version: see `layerfold retention --versions N`."


def _privacy_notes(
    known: records.Models, listed: records.Models, model: str, budget: Budget | None
) -> list[str]:
    if budget is None or not known.spent:
        return []
    spent, name = across_models.overall(known, budget.delta).epsilon_in_all, model_ids.name_of(model)
    notes = [
        f"This is no fresh budget for a phone that also takes part in other models, which together have "
        f"spent epsilon {shown(spent)}. `layerfold status` adds them up."
    ]
    if rho := sum(across_models.of_namesakes(listed, name).values()):
        earlier = shown(accounting.epsilon_of(rho, budget.delta))
        notes.append(
            f"Earlier models called {name} spent epsilon {earlier}, which counts against this one's budget."
        )
    return notes


async def add_model(
    ledger: Ledger,
    blobs: Blobs,
    name: str,
    source: Checkpoint | Source,
    config: records.Config,
    *,
    patience_s: float = 10.0,
    rooms: AskForRooms | None = None,
) -> VersionRef:
    """Publish its version 0, and open its round 1. Safe to run again.

    It takes the cluster's makers, operators and holders in place of those in `config`.
    """
    if isinstance(source, Checkpoint):
        await asyncio.to_thread(source.check, config.settings.max_layers)

    adding, deadline_s, conflicts = _Adding(ledger, blobs, name, source, config), None, 0
    while conflicts < models.ATTEMPTS:
        try:
            if ref := await adding.attempt(rooms):
                return ref
            conflicts += 1
        except Unavailable:
            deadline_s = deadline_s or time.monotonic() + patience_s
            if time.monotonic() >= deadline_s:
                raise
            await asyncio.sleep(0.2)
        except LayerfoldError:
            await adding.withdraw()
            raise
    raise Unavailable(models.CHANGING)


def _is_resumed(config: records.Config) -> bool:
    return not config.loss or bool(config.loss.settlement) or choice.is_about_choice(config.loss)


async def _require_resumed(ledger: Ledger) -> None:
    """Any model will do, since all share the keys. The first may be broken, or stay paused."""
    every = await every_model.read(ledger, records.CONFIG, records.SECRETS)
    configs = [
        seen.required(records.CONFIG, records.Config) for seen in every.having(records.CONFIG).values()
    ]
    if all(map(coming_back.is_broken, configs)):  # None can be resumed until a new one lends it weights.
        if every.cluster.required(records.SECRETS, records.Secrets).may_be_replaced:
            raise LayerfoldError(
                "the cluster's keys may be old ones: first run `layerfold keys replace ROOT_KEY`"
            )
    elif not any(map(_is_resumed, configs)):
        raise LayerfoldError("the cluster's keys may be old ones until `layerfold resume`, so run that first")


async def _require_the_names_tokenizer(
    ledger: Ledger, blobs: Blobs, name: str, source: Checkpoint | Source
) -> None:
    if name not in (listed := (await models.read(ledger))[1]).tokenizers:
        return
    if isinstance(source, Source):
        manifest = await tokenizers.identified(source.manifest, functools.partial(source.read, blobs))
        tokenizers.require_the_same(listed, name, manifest.assets, manifest.tokenizer or None)
    else:
        tokenizers.require_the_same(
            listed, name, source.assets, await asyncio.to_thread(lambda: source.tokenizer)
        )


def _shared_config(own: records.Config, first: records.Config) -> records.Config:
    check_seated(own.settings, len(first.holders))
    own = replace(own, makers=first.makers, operators=first.operators, holders=first.holders)
    own = replace(own, bound_keys=first.bound_keys)
    return _held_unless_chosen(replace(own, is_public=own.is_public or first.is_public))


def _held_unless_chosen(config: records.Config) -> records.Config:
    return choice.waiting(config) if config.is_public and config.privacy_choice == "none" else config


class _Adding:
    def __init__(
        self, ledger: Ledger, blobs: Blobs, name: str, source: Checkpoint | Source, config: records.Config
    ) -> None:
        self._ledger, self._blobs, self._name = ledger, blobs, name
        self._source, self._config = source, config
        self._ticket_key, self._salt = os.urandom(32), new_salt()
        self._scope: str | None = None
        self._was_listed = False
        self._written: dict[int, Manifest] = {}
        """By the storage epoch that was read before its files were written."""
        self._ref: VersionRef | None = None

    async def attempt(self, rooms: AskForRooms | None) -> VersionRef | None:
        """None if something that it rested on has changed."""
        if self._scope is None:
            seen, _ = await models.read(self._ledger, records.CONFIG)
            round_to_configure(seen)
            await _require_resumed(self._ledger)
            first = seen.required(records.CONFIG, records.Config)
            every_model.require_room(_shared_config(self._config, first), len(scopes.models(seen).scopes) + 2)
            self._was_listed = self._name in scopes.models(seen).scopes
            self._scope = await models.add(self._ledger, self._name)
        scope = self._scope
        own_secrets = scopes.key_in(scope, records.SECRETS)
        seen, listed = await models.read(
            self._ledger,
            records.CONFIG,
            records.STORAGE,
            records.SEAL,
            records.FORMAT,
            *{records.SECRETS, own_secrets},
        )
        if scope not in listed.every_scope:
            raise LayerfoldError(f"the model {self._name} was deleted while it was being added")
        if found := seen.decoded(own_secrets, records.Secrets):
            if found.salt == self._salt:
                return self._ref
            raise ModelExists(f"this cluster already has a model {self._name}. Nothing was changed")
        await _require_resumed(self._ledger)
        config = _shared_config(self._config, seen.required(records.CONFIG, records.Config))
        secrets = self._secrets(seen.required(records.SECRETS, records.Secrets))
        manifest = await self._stored(seen, scope, secrets)
        if config.is_public and (why := worth.refusal(config.settings, manifest.privacy, manifest.layout)):
            raise LayerfoldError(why)
        self._ref, _ = weights.sign_manifest(manifest, secrets)
        puts = first_records(config, secrets, self._ref, ledger_format.to_write(seen))
        # Asked after the read, so the write fails if another model has taken some of that room since.
        await room.require(
            await rooms() if rooms else (), *scopes.of(self._ledger, self._blobs, scope), seen, puts
        )
        if held := listed.holds.get(self._name):
            puts[records.CHANNELS] = json.encode(dict.fromkeys(held, Channel(is_held=True)))
        change = transactions.add_model(seen, scope, puts)
        return self._ref if await self._ledger.write(change) else None

    async def withdraw(self) -> None:
        """Unlist a name that this has listed, unless another `init` has given it a model meanwhile."""
        if self._scope and not self._was_listed:
            await models.delete(self._ledger, self._blobs, self._scope, if_unfinished=True)

    def _secrets(self, first: records.Secrets) -> records.Secrets:
        """The earlier keys signed none of its rounds, but the oldest names the cluster."""
        retired = tuple(replace(old, ticket_key=os.urandom(32), last_round=-1) for old in first.retired)
        return replace(first, ticket_key=self._ticket_key, salt=self._salt, retired=retired, lost_rounds=())

    async def _stored(self, seen: Snapshot, scope: str, secrets: records.Secrets) -> Manifest:
        if (epoch := seen.revision_of(records.STORAGE)) not in self._written:
            blobs, source = scopes.of(self._ledger, self._blobs, scope)[1], self._source
            blobs.use(storage := seen.required(records.STORAGE, records.StorageMap))
            if isinstance(source, Source):
                written = await source.as_version_0(self._blobs, blobs, storage)
            else:
                shared = across_models.known_here(scopes.models(seen), source.spent_parts)
                written = replace(await write_version_0(blobs, storage, source), inherited=shared)
                in_old_files = await old_layouts.identities(self._ledger, self._blobs, source)
                written = weights.loaded_from(written, [*source.identities, *in_old_files])
            manifest = across_models.carrying(
                replace(written, salt=self._salt, model=model_ids.of(self._name, scope)),
                across_models.of_namesakes(scopes.models(seen), self._name),
            )
            ref, data = weights.sign_manifest(manifest, secrets)
            await blobs.put({ref.manifest: data}, storage)
            self._written = {epoch: manifest}
        return self._written[epoch]
