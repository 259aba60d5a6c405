"""Fills an empty cluster from a backup, without giving any number a second meaning."""

import asyncio
import contextlib
import os
import time
from collections.abc import Iterable
from typing import NamedTuple

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec import UNSET, json, msgpack
from msgspec.structs import replace

from layerfold.aggregator.masking.drawing import Drawn
from layerfold.errors import LayerfoldError
from layerfold.operator import coming_back, early_makers, forgotten, models
from layerfold.operator.backup import Backup
from layerfold.operator.backup_folder import Index
from layerfold.operator.first_round import FirstRound, refuse_if_it_has_a_model
from layerfold.privacy import across_models, record
from layerfold.privacy.blinding import new_salt
from layerfold.protocol import channels, model_ids, names, numbering, records, tokens, weights
from layerfold.protocol.maker_keys import require_own_keys
from layerfold.protocol.messages import Manifest, VersionRef
from layerfold.protocol.privacy import Loss
from layerfold.protocol.settings import RoundSettings
from layerfold.protocol.shipping import Shipping
from layerfold.storage import node_releases, paging, scopes, transactions
from layerfold.storage.interfaces import Blobs, Ledger
from layerfold.support.tasks import each
from layerfold.trust.keys import trusted


def fresh_number(backup: Backup, date_s: float, above: int | None = None) -> int:
    """A version and release number above all that were used. `above` is for when a clock has been wrong."""
    backed_up = max(
        max(each.versions[-1].ref.version, (each.release or Shipping()).number, each.config.release_floor)
        for each in backup.of_this_cluster()
    )
    used = max([backed_up, *backup.folder.numbers_under("restored")])
    is_behind = date_s < backup.index.taken_at or numbering.is_behind(date_s, used)
    if is_behind and (above is None or above < backed_up):
        raise LayerfoldError(
            "new numbers come from this machine's clock, which is behind the backup's or an earlier "
            "restore's: set it, or give the highest version or release number ever used with --above. "
            f"That is at least {used}"
        )
    return numbering.after_jump(max(used, above or 0), date_s)


def _format_of(first: Backup) -> int:
    """A restore finishes no upgrade. The newest backup shows whether one was finished, or gone back from."""
    every = first, *first.models.values()
    indexes = (index for one in every for index in (one.index, one.ends()[-1]))
    return max(records.OLDEST_WRITTEN_FORMAT, *(index.ledger_format for index in indexes))


def _replaced_key(backup: Backup) -> str:
    """The backup's manifest key, if the folder shows that another has taken its place."""
    secrets, indexes = backup.index.secrets, backup.of_this_cluster()
    public = tokens.public_hex(weights.signing_key(secrets))
    is_retired = indexes[-1].secrets.ticket_key != secrets.ticket_key or any(
        old.ticket_key == secrets.ticket_key for index in indexes for old in index.secrets.retired
    )
    was_known = any(index.config.loss and index.config.loss.replaced_key == public for index in indexes)
    return public if is_retired or was_known else ""


def _lost_rounds(backup: Backup) -> tuple[Manifest | None, Loss]:
    """By every backup in the folder: the highest account, if any has a manifest, and the loss after it."""
    indexes = backup.of_this_cluster()
    manifests = list[Manifest]()
    for index in (backup.index, *indexes):
        with contextlib.suppress(LayerfoldError):  # If it is the newest, the operator is asked.
            manifests.append(backup.folder.manifest(index))
    known = record.dearest(manifests) if manifests else None
    newest = indexes[-1]
    version = known.version if known else -1
    is_unsure = version != newest.versions[-1].ref.version or bool(backup.listing.damaged_newer())
    is_unsure |= backup.history.ends[-1] not in backup.listing.indexes
    is_unsure |= max(backup.folder.numbers_under("restored"), default=0) > version
    is_unsure |= bool(newest.lost_files)
    loss = Loss(
        version=newest.config.loss.version if newest.config.loss else newest.versions[-1].ref.version,
        manifest="",
        open_budget=(newest.open_settings or newest.config.settings).budget,
        next_budget=newest.config.settings.budget,
        settings_version=newest.config.loss.settings_version if newest.config.loss else None,
        replaced_key=_replaced_key(backup),
        is_repeated=is_unsure or newest.config.loss is not None,
        standstill=coming_back.standstill(newest.config),
    )
    return known, coming_back.broken(loss) if backup.is_broken else loss


def restored_settings(backup: Backup, first: Backup | None = None) -> RoundSettings:
    """A budget and masks go with the name, whichever model the `first`'s backups knew by it last."""
    own = backup.index.versions[-1].ref.model
    settings = coming_back.with_later(backup.index.config.settings, backup.history.settings())
    namesakes = first.last_called(model_ids.name_of(own)) if first and first is not backup else {}
    for scope, history in namesakes.items():
        if scope != model_ids.scope_of(own):
            settings = coming_back.with_stricter(settings, history.settings())
    return settings


def restored_makers(first: Backup) -> dict[str, dict[str, str]]:
    """Without the keys that may have been revoked. One that was added since may be a thief's."""
    return first.history.unrevoked(first.index.config.makers)


def _holds(accounts: Iterable[records.Models]) -> dict[str, tuple[str, ...]]:
    """By a model's name, the makers that hold its channel in any of them."""
    found = dict[str, tuple[str, ...]]()
    for name, makers in (pair for one in accounts for pair in one.holds.items()):
        found[name] = tuple(dict.fromkeys((*found.get(name, ()), *makers)))
    return found


def renumbered(ref: VersionRef, manifest: Manifest, known: Manifest, number: int) -> Manifest:
    """The same weights, as the version after `ref`. `known` has the privacy account."""
    spent, manifest = record.after_restore(manifest, known), replace(manifest, salt=new_salt())
    inherited = dict.fromkeys(manifest.inherited or (), 0.0) | (known.inherited or {})
    manifest = replace(manifest, inherited=inherited or UNSET, taken_from=UNSET)
    return replace(
        manifest, version=number, previous=ref.manifest, round=None, reverted_to=None, privacy=spent
    )


async def restore(
    ledger: Ledger,
    blobs: Blobs,
    backup: Backup,
    operator_key: Ed25519PrivateKey,
    *,
    above: int | None = None,
    patience_s: float = 10.0,
) -> VersionRef:
    """Republish the backup's latest weights under a new number. Safe to run again.

    The cluster starts paused, and ships nothing, because the backup cannot know which keys and releases have
    been withdrawn since, nor what privacy was promised and spent.
    """
    if model_ids.scope_of(backup.index.versions[-1].ref.model):
        raise LayerfoldError("that is one model's part of a backup: restore the folder that holds models/")
    if backup.folder.fetching.exists():
        raise LayerfoldError(
            f"a fetch into {backup.folder.path} was cut short, so it may lack the newest safeguards: run it "
            f"again. If that copy is gone, delete {backup.folder.fetching}"
        )
    refuse_if_it_has_a_model(await ledger.read(records.ROUND, records.RESCUE), is_restoring=True)
    for each_one in (backup, *backup.models.values()):
        require_own_keys(trusted(operator_key), each_one.index.config.makers, each_one.index.secrets.keyring)
        fresh_number(each_one, time.time(), above)
    node_releases.require(await blobs.health(), _format_of(backup))
    await backup.verify()
    await _take_over(ledger, act := _name_of_act(backup, operator_key))
    # The first model was copied last, so its makers and holders are the newest.
    shared = replace(
        backup.index.config,
        makers=restored_makers(backup),
        holders=backup.history.holders(),
        operators=trusted(operator_key),
    )
    shared = early_makers.added_to(shared, await ledger.read(records.EARLY_MAKERS))
    whole = _Restore(backup, act, shared, above, patience_s)
    # The first model goes last, so a cluster that has it has them all.
    for name, model in backup.models.items():
        own = scopes.of(ledger, blobs, await models.add(ledger, name, backup.index.models[name].scope))
        if not (await own[0].read(records.ROUND)).entries:  # or an earlier try has restored it
            ref = await _restore_one(*own, model, whole)
            with contextlib.suppress(OSError):  # A backup may be read-only.
                model.note_restored(ref.version)
    accounts = (index.accounts for index in backup.of_this_cluster())
    absent = backup.absent_models().values()
    holds = _holds([*(index.accounts for index in backup.ends()), *absent])
    await models.remember(ledger, *accounts, *absent, records.Models(holds=holds))
    return await _restore_one(ledger, blobs, backup, whole)


class _Restore(NamedTuple):
    """What is the same for every model."""

    first: Backup
    act: str
    shared: records.Config
    above: int | None
    patience_s: float


def _name_of_act(backup: Backup, operator_key: Ed25519PrivateKey) -> str:
    """Of all that decides what the models come back as. With one model, another restore can start over."""
    newest = backup.of_this_cluster()[-1]
    rest = names.digest(json.encode([newest.sequence, newest.taken_at, tokens.public_hex(operator_key)]))
    return f"{backup.path.name}/{rest}" if backup.models else ""


async def _take_over(ledger: Ledger, act: str) -> int:
    """From any earlier try. Returns the revision of the mark, beside which `init` and `makers` refuse."""
    seen, mark = await ledger.read(records.RESTORE), f"{act} {os.urandom(16).hex()}".encode()
    earlier = seen.entries.get(records.RESTORE)
    if (begun := bytes(earlier.value).decode().rpartition(" ")[0] if earlier else "") not in ("", act):
        raise LayerfoldError(
            f"a restore of {begun.partition('/')[0]} has begun here. Run that again, with the same folder "
            "and operator's key, or empty the nodes first"
        )
    await ledger.write(transactions.begin_restore(seen, mark))
    entry = (await ledger.read(records.RESTORE)).entries.get(records.RESTORE)
    if entry is None or entry.value != mark:
        raise LayerfoldError("another restore or init of this cluster got ahead of this one")
    return entry.revision


def _channels(backup: Backup, first: Backup) -> dict[str, channels.Channel]:
    """With the holds that other backups know. Those go with the name, whichever model had it last."""
    model, found = backup.index.versions[-1].ref.model, backup.index.channels | backup.history.held()
    for end in first.ends():
        if model_ids.scope_of(model) not in (part.scope for part in end.models.values()):
            for maker in _holds([end.accounts, *end.if_lost.values()]).get(model_ids.name_of(model), ()):
                found[maker] = replace(found.get(maker, channels.Channel()), is_held=True)
    return found


async def _restore_one(ledger: Ledger, blobs: Blobs, backup: Backup, whole: _Restore) -> VersionRef:
    index, settings = backup.index, restored_settings(backup, whole.first)
    number, latest = fresh_number(backup, time.time(), whole.above), index.versions[-1].ref
    ref, new_files, first_version = latest, dict[str, bytes](), 0
    known, loss = _lost_rounds(backup)
    declared_rho = max(across_models.declared(None, one.config) for one in backup.of_this_cluster())
    if known and index.base.ref.manifest not in index.lost_files:
        known = coming_back.with_account(known, settings.budget)
        base = weights.decode_manifest(backup.folder.read(index.base.ref.manifest))
        manifest = renumbered(index.base.ref, forgotten.to_go_on_from(index.base, base), known, number)
        ref, data = weights.sign_manifest(manifest, index.secrets)
        new_files[ref.manifest], first_version = data, weights.first_version(manifest)
        loss = replace(loss, manifest=ref.manifest)
    elif known and known.privacy:  # No new version can state the account of a newer backup.
        declared_rho = max(declared_rho, known.privacy.rho)

    async def write_files(storage: records.StorageMap) -> VersionRef:
        async def put(batch: list[str]) -> None:
            await blobs.put(
                await asyncio.to_thread(lambda: {name: backup.folder.read(name) for name in batch}), storage
            )

        await each(list(filter(None, backup.batches())), put)
        if new_files:
            await blobs.put(new_files, storage)
        return ref

    shipping = (index.release or Shipping()).withdrawn(number, time.time())
    config = replace(
        coming_back.paused(index.config, loss, number, latest.version, whole.shared.operators),
        settings=settings,
        makers=whole.shared.makers,
        bound_keys=whole.shared.bound_keys,
        holders=whole.shared.holders,
        declared_rho=declared_rho,
    )
    return await FirstRound(
        config,
        index.secrets.came_back(latest.version + 1, number, index.config.loss),
        write_files,
        service_age_s=index.service_age_s,
        first_version=first_version,
        ledger_format=_format_of(whole.first),
        restore_revision=await _write_history(ledger, replace(index, verdicts=backup.verdicts()), whole.act),
        more_records={
            records.RELEASE: json.encode(shipping),
            records.CHANNELS: json.encode(channels.withdrawn(_channels(backup, whole.first), time.time())),
        },
    ).open(ledger, blobs, whole.patience_s)


async def _write_history(ledger: Ledger, index: Index, act: str) -> int:
    """Write the old versions' records, and return our mark's revision."""
    revision = await _take_over(ledger, act)
    puts = [(records.version_key(old.ref.version), json.encode(old)) for old in index.versions]
    puts += [
        (records.version_key(old.version, records.EVALUATION), json.encode(old)) for old in index.evaluations
    ]
    puts += [(key, json.encode(judged)) for key, judged in index.verdicts.items()]
    drawn = [{records.TERMS: msgpack.encode(Drawn(index.terms.encode(), {}))}] if index.terms else []
    for batch in (*paging.in_batches(dict(puts)), *drawn):
        if await ledger.write(transactions.restore(revision, batch)) is None:
            raise LayerfoldError("another restore of this cluster took over from this one")
    return revision
