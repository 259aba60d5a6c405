"""Finishes a rescue, and takes the operator's word on what a rescue or a restore lost.

The nodes mark a ledger that may have gone back before they serve it, and no aggregator uses it until the last
transaction here has landed. So this can be killed at any point, and run again.
"""

import asyncio
import contextlib
import time
from collections.abc import Collection, Mapping

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec import json
from msgspec.structs import asdict, replace

from layerfold.errors import LayerfoldError, NoRoom, Unavailable
from layerfold.operator import coming_back, dropped_receipts, forgotten, lost_models, models
from layerfold.operator.catalogue import current_round, makers_channels, shipping
from layerfold.operator.restore import renumbered
from layerfold.privacy import across_models, lost_rounds, worth
from layerfold.protocol import channels, numbering, records, scored, tokens
from layerfold.protocol.maker_keys import require_own_keys
from layerfold.protocol.messages import Manifest, VersionRef
from layerfold.protocol.privacy import Loss, Settlement
from layerfold.protocol.settings import check_reachable
from layerfold.protocol.weights import decode_manifest, first_version, sign_manifest, signing_key
from layerfold.storage import (
    Cluster,
    ledger_format,
    listing,
    membership,
    node_releases,
    paging,
    salvage,
    scopes,
    transactions,
)
from layerfold.storage.garbage import number_in
from layerfold.storage.interfaces import Blobs, Ledger, Snapshot, Transaction
from layerfold.trust.keys import trusted
from layerfold.trust.seal import new_salt

REPLACED_KEY = (
    "the ledger's signing key has been replaced since, so it may have leaked, and phones refuse it: "
    "first run `layerfold keys replace ROOT_KEY`"
)
_ATTEMPTS = 10
_PATIENCE_S = 120.0
_OF_A_MODEL = records.ROUND, records.CONFIG, records.SECRETS, records.RELEASE, records.CHANNELS
_KEYS = *_OF_A_MODEL, records.FORMAT, *listing.KEYS


async def declare_lost(
    cluster: Cluster, lost: Collection[str], operator_key: Ed25519PrivateKey, above: int | None = None
) -> bool:
    """Return once the ledger runs. Says whether the cluster now waits for `resume`.

    `above` is the highest number ever used, for when a clock has been wrong.
    """
    await _require_able(cluster.blobs)
    await membership.declare_lost(cluster, lost)
    deadline_s = time.monotonic() + _PATIENCE_S
    while True:
        try:
            seen = await cluster.ledger.read(*_KEYS)
            if (rescue := seen.decoded(records.RESCUE, records.Rescue)) and not rescue.has_nodes:
                await _take_newest_nodes(cluster, seen, rescue)
                continue
            if not records.is_being_rescued(rescue):
                config = seen.decoded(records.CONFIG, records.Config)
                return lost_rounds.holds_the_round(config.loss if config else None)
            cluster.blobs.use(seen.required(records.STORAGE, records.StorageMap))
            if not await _finish_another(cluster, lost, operator_key, above):
                await _finish_the_first(cluster, lost, seen, operator_key, above)
        except NoRoom as error:  # Waiting frees nothing, and each try would use up a version's number.
            raise NoRoom(f"{error}. Free some space on the nodes, and run this again") from None
        except Unavailable as error:
            if time.monotonic() > deadline_s:
                raise Unavailable(f"{error}. See `layerfold nodes list`, and run this again") from None
            # A node that was still starting has not heard, and the others wait for it.
            with contextlib.suppress(LayerfoldError):
                await membership.declare_lost(cluster, lost)
            await asyncio.sleep(0.2)


async def _require_able(blobs: Blobs, shown_format: int = 0) -> int:
    """Returns the highest format that the ledger is known to have had, which no rescue takes back."""
    nodes = await blobs.health()
    highest = max(shown_format, records.OLDEST_WRITTEN_FORMAT, *(node.seen_format for node in nodes))
    ledger_format.require_known(highest, "the lost ledger")
    node_releases.require(nodes, highest)
    return highest


async def _take_newest_nodes(cluster: Cluster, seen: Snapshot, rescue: records.Rescue) -> None:
    """The disk that is left may have missed changes of the nodes, which others remember."""
    storage, (_, found) = seen.required(records.STORAGE, records.StorageMap), await membership.survey(cluster)
    lists = {info.newness: info.map for info in found.values()}
    lists[listing.Listing.read(seen).newness] = storage
    (number, *_), newest = max(lists.items())
    puts = {records.RESCUE: json.encode(replace(rescue, has_nodes=True, number=number + 1))}
    if newest != storage:
        puts |= transactions.reshape(0, newest, {}).puts
    await cluster.ledger.write(transactions.recall(seen, puts))


async def _finish_another(
    cluster: Cluster, lost: Collection[str], operator_key: Ed25519PrivateKey, above: int | None
) -> bool:
    """Try the next model that is waiting, if any. The first goes last, and with it the rescue ends."""
    listed = scopes.models(every := await cluster.ledger.read(records.MODELS, records.RESCUE))
    rescue = every.required(records.RESCUE, records.Rescue)
    for scope in () if rescue.is_finished else listed.scopes.values():
        ledger, blobs = scopes.of(cluster.ledger, cluster.blobs, scope)
        seen = await ledger.read(*_KEYS, records.RESCUED)
        if seen.revision_of(records.RESCUE) != every.revision_of(records.RESCUE):
            return True
        if seen.decoded(records.RESCUED, str) == rescue.id:
            continue
        source, mark = await salvage.Witnesses.of(cluster, lost, scope), json.encode(rescue.id)
        try:
            await finish(ledger, blobs, source, seen, operator_key, {records.RESCUED: mark}, above)
        except forgotten.NothingWhole:  # It may have been deleted since, and must not hold up the others.
            after = await lost_models.given_up(ledger, seen, models.remembering(listed, seen), scope, source)
            await cluster.ledger.write(transactions.models(every, after))
        return True
    if rescue.is_finished:
        return False
    known = {*listed.every_scope, *listed.deleted, *listed.lost}
    if added := (await salvage.Witnesses.of(cluster, lost)).scopes() - known:  # after this ledger's time
        ledger = scopes.ledger_of(cluster.ledger, scope := min(added))
        source = await salvage.Witnesses.of(cluster, lost, scope)
        after = await lost_models.given_up(ledger, await ledger.read(*_KEYS), listed, scope, source)
        await cluster.ledger.write(transactions.models(every, after))
    return bool(added)


async def _finish_the_first(
    cluster: Cluster,
    lost: Collection[str],
    seen: Snapshot,
    operator_key: Ed25519PrivateKey,
    above: int | None,
) -> None:
    listed = scopes.models(await cluster.ledger.read(records.MODELS))
    source = await salvage.Witnesses.of(cluster, lost)
    is_needed = bool(listed.scopes or listed.lost)
    await finish(cluster.ledger, cluster.blobs, source, seen, operator_key, above=above, is_needed=is_needed)


def _fresh_number(used: int, above: int | None) -> int:
    """Without a clock, only the operator can know what an earlier rescue from this disk chose."""
    if numbering.is_behind(date_s := time.time(), used) and above is None:
        raise LayerfoldError(
            f"the rescue waits: new numbers come from this machine's clock, which is behind number {used}. "
            "Set it and run this again, or give the highest version or release number ever used with --above"
        )
    return numbering.after_jump(max(used, above or 0), date_s)


def _end_of(seen: Snapshot) -> dict[str, bytes]:
    rescue = replace(seen.required(records.RESCUE, records.Rescue), has_nodes=True, is_finished=True)
    return {records.RESCUE: json.encode(rescue)}


async def finish(
    ledger: Ledger,
    blobs: Blobs,
    source: forgotten.Holdings,
    seen: Snapshot,
    operator_key: Ed25519PrivateKey,
    mark: Mapping[str, bytes] | None = None,
    above: int | None = None,
    is_needed: bool = False,
) -> None:
    """List what is left, and go on from the newest whole version under a new number, unless `seen` is old.

    The last transaction writes `mark`, or else ends the rescue.
    A model whose records others need comes back even with no whole version, and waits for weights.
    """
    if mark and records.ROUND not in seen.entries:  # Its scope must not be given out again.
        raise forgotten.NothingWhole("the model was still being added, and may have had rounds since")
    mark = mark or _end_of(seen)
    if records.ROUND not in seen.entries:
        if markers := await source.markers():
            raise forgotten.NothingWhole(
                f"the disks hold version {max(map(number_in, markers))}, but the ledger that is left has no "
                "model: save it with `layerfold export OUT --without-ledger`, empty every node, and restore"
            )
        await ledger.write(transactions.recall(seen, mark))
        return
    opened, listed = current_round(seen), await paging.version_entries(ledger)
    config = seen.required(records.CONFIG, records.Config)
    secrets = seen.required(records.SECRETS, records.Secrets)
    require_own_keys(trusted(operator_key), config.makers, secrets.keyring)
    filed = {version: scored.filed(entry, config.comparison) for version, entry in listed.items()}
    found = await forgotten.versions(source, filed, opened, secrets)
    highest = await _require_able(blobs, found.ledger_format)
    if highest > max(ledger_format.stated(seen), records.FIRST_ROLLING_FORMAT):
        await ledger.write(transactions.recall(seen, {records.FORMAT: json.encode(highest)}))
        return
    if not (found.is_whole or is_needed):
        raise forgotten.NothingWhole(
            "the storage nodes hold no whole version, so restore a backup. Nothing changed"
        )
    if not await lost_models.relist(ledger, seen, found.entries):
        return

    used = max(found.highest, shipping(seen).number, config.release_floor)
    number = _fresh_number(used, above)
    after = found.shown.over(config)
    shown = found.shown
    dropped = found.dropped + (
        [] if opened.number in found.entries else await dropped_receipts.counted(ledger)
    )
    if start := found.start:
        known = coming_back.with_account(start.known, after.settings.budget)
        entry = await _store(blobs, seen, start.ref, start.weights, known, number)
    else:  # No new version can be made without a manifest, so the ledger's last one stands in for it.
        entry = listed[opened.base.version]
        dropped += await dropped_receipts.read(blobs, entry)
    entry = await dropped_receipts.store(blobs, seen, entry, dropped, number)
    loss = _loss(opened, config, start.known if start else None, entry.ref)
    loss = replace(
        loss,
        replaced_key=_manifest_key(secrets) if found.has_newer_key else loss.replaced_key,
        is_repeated=loss.is_repeated or after.settings.budget != config.settings.budget,
        standstill="" if shown.quorum else coming_back.standstill(config),
        had_masks=shown.had_masks,
    )
    loss = loss if found.is_whole else coming_back.broken(loss)
    after = replace(
        coming_back.paused(after, loss, number, max(found.entries), trusted(operator_key)),
        kit=config.kit if config.kit and await source.whole([config.kit.name]) else None,
    )
    await _jump(ledger, seen, entry, after, mark)


async def _jump(
    ledger: Ledger,
    seen: Snapshot,
    entry: records.VersionEntry,
    config: records.Config,
    mark: Mapping[str, bytes],
) -> None:
    opened, number, unpaid = (
        current_round(seen),
        config.release_floor,
        seen.required(records.CONFIG, records.Config).loss,
    )
    secrets = seen.required(records.SECRETS, records.Secrets).came_back(opened.number, number, unpaid)
    more = {
        **mark,
        records.RELEASE: json.encode(shipping(seen).withdrawn(number, time.time())),
        records.CHANNELS: json.encode(channels.withdrawn(makers_channels(seen), time.time())),
        records.SECRETS: json.encode(secrets),
    }
    # The seal key may have been replaced since, and only the round that is dropped needed it.
    after, config = round_after(entry, opened, config), replace(config, kept_through=number)
    if opened.format >= records.OLDEST_WRITTEN_FORMAT:  # Otherwise the first aggregator raises it.
        after = replace(after, format=max(opened.format, ledger_format.stated(seen)))
    await ledger.write(transactions.jump(seen, entry, after, config, more, records.SEAL))


def _manifest_key(secrets: records.Secrets) -> str:
    return tokens.public_hex(signing_key(secrets))


def _loss(opened: records.Round, config: records.Config, known: Manifest | None, new: VersionRef) -> Loss:
    """`known` is None if no manifest is left."""
    version = known.version if known else opened.base.version
    budget = config.settings.budget
    is_later = version > opened.base.version
    period = known.privacy.period if known and known.privacy else None
    has_changed = period and not (budget and asdict(period.budget) == asdict(budget))
    # The ledger has only the last settings. They price rounds whose manifests are gone only if they stood.
    have_stood = 0 < opened.steady_since <= version + 1 and opened.settings.budget == budget
    lacks_prices = version < opened.base.version and not have_stood
    is_unsure = (has_changed or not known.round) if known and is_later else lacks_prices
    return Loss(
        version=min(version, config.loss.version) if config.loss else version,
        manifest=new.manifest,
        open_budget=budget if is_later else opened.settings.budget,
        next_budget=budget,
        settings_version=config.loss.sure_version if config.loss else opened.base.version,
        is_rescue=True,
        replaced_key=config.loss.replaced_key if config.loss else "",
        is_repeated=config.loss is not None or bool(is_unsure),
    )


async def _store(
    blobs: Blobs, seen: Snapshot, base: VersionRef, weights: Manifest, known: Manifest, number: int
) -> records.VersionEntry:
    secrets = seen.required(records.SECRETS, records.Secrets)
    ref, data = sign_manifest(renumbered(base, weights, known, number), secrets)
    await blobs.put({ref.manifest: data}, seen.required(records.STORAGE, records.StorageMap))
    age_s = current_round(seen).service_age_s
    return records.VersionEntry(
        ref=ref, published_at=time.time(), service_age_s=age_s, first_version=first_version(weights)
    )


def round_after(entry: records.VersionEntry, opened: records.Round, config: records.Config) -> records.Round:
    return records.Round(
        format=opened.format,
        base=entry.ref,
        settings=config.settings,
        maker_count=opened.maker_count,
        opened_at=time.time(),
        service_age_s=opened.service_age_s,
        seal_salt=new_salt(),
    )


async def settle(ledger: Ledger, blobs: Blobs, word: lost_rounds.Word) -> Settlement | None:
    """Of one model."""
    for _ in range(_ATTEMPTS):
        paid, transaction = await settlement(ledger, blobs, word)
        if await ledger.write(transaction):
            return paid
    raise Unavailable("the cluster's settings kept changing: try again")


async def settlement(
    ledger: Ledger, blobs: Blobs, word: lost_rounds.Word
) -> tuple[Settlement | None, Transaction]:
    """It ends the open round, so that its version records the cost. None if nothing needs recording.

    The numbers first skip ahead if the operator knows of a higher one, as after a wrong clock.
    """
    seen = await ledger.read(*_KEYS, records.MODELS)
    if records.is_being_rescued(seen.decoded(records.RESCUE, records.Rescue)):
        raise LayerfoldError(records.UNFINISHED_RESCUE)
    opened = current_round(seen)
    config = seen.required(records.CONFIG, records.Config)
    if config.loss is None or config.loss.settlement:
        raise LayerfoldError("no lost rounds are waiting to be paid for: run `layerfold resume` alone")
    if coming_back.is_broken(config):
        raise LayerfoldError(f"not resumed. {lost_rounds.BROKEN}")
    loss, latest, said = config.loss, opened.base.version, word.last_version or 0
    if lost_rounds.may_have_lost_masks(config, loss, word.knows_holders) and not word.without_masks:
        raise LayerfoldError(
            "not resumed: there are key holders, so masks may have been switched on since. Run "
            "`layerfold settings --set masks.bits=12` first, or add --without-masks"
        )
    if config.settings.masking:  # They may have come from another time than the other settings.
        check_reachable(config.settings)
    is_bare = bool(config.settings.masking and not opened.settings.masking)
    if skips := loss.repeats_numbers or said > latest or is_bare:
        latest = numbering.after_jump(max(said, opened.number, config.release_floor), time.time())
    known = decode_manifest(await blobs.get(loss.manifest or opened.base.manifest))
    paid = lost_rounds.settle(
        loss,
        known,
        word,
        latest + 1,
        opened.settings.budget,
        config.settings.budget,
        across_models.declared(opened, config),
    )
    paid = across_models.with_namesakes(paid, latest + 1, known, scopes.models(seen))
    secrets = seen.required(records.SECRETS, records.Secrets)
    if loss.replaced_key == _manifest_key(secrets):
        raise LayerfoldError(REPLACED_KEY)
    spent = lost_rounds.settled(known.privacy, paid, known) if paid else known.privacy
    if config.is_public and (why := worth.refusal(config.settings, spent, known.layout)):
        raise LayerfoldError(f"not resumed: first mend this with `layerfold settings`. {why}")
    after = replace(config, loss=None)
    if paid:
        settled = replace(loss, settlement=paid, repeats_numbers=False)
        after = replace(config, loss=settled, ended_round=paid.round)
    if skips:
        base = decode_manifest(await blobs.get(opened.base.manifest))
        entry = await _store(blobs, seen, opened.base, base, base, latest)
        entry = await dropped_receipts.store(
            blobs, seen, entry, await dropped_receipts.counted(ledger), latest
        )
        after = replace(after, release_floor=max(latest, config.release_floor))
        secrets = secrets.lost(opened.number, latest, loss)
        # Phones refuse a release whose number is below one that they have seen.
        release = replace(shipping(seen), number=max(latest, shipping(seen).number))
        more = {records.SECRETS: json.encode(secrets), records.RELEASE: json.encode(release)}
        transaction = transactions.jump(seen, entry, round_after(entry, opened, after), after, more)
    else:
        transaction = transactions.configure(seen, after, transactions.unchanged(seen, records.ROUND))
    return paid, transaction
