"""Gives weights again to a first model that came back with none. The others need its records, so it stays."""

import contextlib
import time

from msgspec import UNSET, json
from msgspec.structs import replace

from layerfold.errors import LayerfoldError, Missing, Unavailable
from layerfold.models import Checkpoint
from layerfold.operator import dropped_receipts, forgotten, lost_models, models
from layerfold.operator.catalogue import current_round
from layerfold.operator.copies import Source
from layerfold.operator.rescue import round_after
from layerfold.privacy import across_models
from layerfold.privacy.blinding import new_salt
from layerfold.protocol import numbering, records, weights
from layerfold.protocol.messages import Manifest, VersionRef
from layerfold.storage import every_model, garbage, paging, transactions
from layerfold.storage.interfaces import Blobs, Ledger
from layerfold.support.tasks import each


async def revive(
    ledger: Ledger, blobs: Blobs, name: str, source: Checkpoint | Source, has_new_tokenizer: bool
) -> tuple[VersionRef, records.Config] | None:
    """None unless `name` is such a model. It keeps its settings, and still waits for `resume`."""
    seen, listed = await models.read(ledger, records.CONFIG, records.SECRETS, records.STORAGE)
    opened, config = current_round(seen), seen.required(records.CONFIG, records.Config)
    if every_model.name_in(seen) != name or not (loss := config.loss) or loss.standstill != "broken":
        return None
    if not isinstance(source, Source):
        raise LayerfoldError(f"load it under another name first, and then `init --from` that as {name}")
    blobs.use(storage := seen.required(records.STORAGE, records.StorageMap))
    parts = [across_models.parts_of(source.manifest), across_models.of_namesakes(listed, name)]
    inherited_rho = 0.0
    try:
        last = weights.decode_manifest(await blobs.get(opened.base.manifest))
        weights.require_alike(last, source.manifest)
        parts.append(across_models.parts_of(last))
        inherited_rho = _inherited_rho(last)
    except Missing:
        if not has_new_tokenizer:
            raise LayerfoldError(
                f"nothing shows which tokenizer {name} had, and phones keep text in its tokens. "
                "If that does no harm, add --new-tokenizer"
            ) from None
    number = numbering.after_jump(config.release_floor, time.time())
    copy = replace(
        await source.copied(blobs, blobs, storage, number),
        version=number,
        model=opened.base.model or UNSET,
        salt=new_salt(),
        taken_from=source.origin,
        privacy=None,
        inherited=UNSET,
        began_unprotected=True,
    )
    secrets = seen.required(records.SECRETS, records.Secrets)
    copy = across_models.carrying(copy, across_models.largest(*parts))
    ref, data = weights.sign_manifest(copy, secrets)
    await blobs.put({ref.manifest: data}, storage)
    entry = records.VersionEntry(
        ref=ref, published_at=time.time(), service_age_s=opened.service_age_s, first_version=number
    )
    # With no manifest, the rescue had no version under which makers could ask for this list.
    key = records.version_key(opened.base.version)
    dropped = await dropped_receipts.read(blobs, (await ledger.read(key)).decoded(key, records.VersionEntry))
    entry = await dropped_receipts.store(blobs, seen, entry, dropped, number)
    taken_rho = loss.taken_rho + _inherited_rho(copy) - inherited_rho
    loss = replace(loss, manifest=ref.manifest, standstill="", taken_rho=taken_rho)
    config = replace(config, loss=loss, release_floor=number, kit=None, revert=None)
    more = {records.SECRETS: json.encode(secrets.lost(opened.number, number, loss))}
    jump = transactions.jump(seen, entry, round_after(entry, opened, config), config, more)
    if not (
        await lost_models.relist(ledger, seen, await _remains(ledger, blobs)) and await ledger.write(jump)
    ):
        raise Unavailable("the cluster changed meanwhile: run this again")
    return ref, config


def _inherited_rho(manifest: Manifest) -> float:
    return sum((manifest.inherited or {}).values())


async def _remains(ledger: Ledger, blobs: Blobs) -> dict[int, records.VersionEntry]:
    """Its old versions without their weights. Until now the nodes have kept what was left of those."""

    async def if_readable(name: str) -> str:
        with contextlib.suppress(Missing):
            await blobs.get(name)
            return name
        return ""

    async def what_is_left(entry: records.VersionEntry) -> records.VersionEntry | None:
        entry = replace(entry, has_weights=False, has_state=False, kit=None)
        try:
            manifest = weights.decode_manifest(await blobs.get(entry.ref.manifest))
        except Missing:
            return None
        whole = {await if_readable(name) for name in garbage.version_files(entry, manifest)}
        return forgotten.as_whole(entry, manifest, whole)

    found = await each(list((await paging.version_entries(ledger)).values()), what_is_left, at_once=8)
    return {entry.ref.version: entry for entry in found if entry}
