"""Notes in the ledger that it may have gone back, and takes the operator's word on what was lost."""

import asyncio
import contextlib
import math
import time
from collections.abc import Collection

import aiohttp
from msgspec.structs import replace

from layerfold.errors import LayerfoldError, Missing, Unavailable
from layerfold.operator import forgotten
from layerfold.operator.catalogue import current_round
from layerfold.operator.restore import renumbered
from layerfold.operator.settings import Servers
from layerfold.privacy import losses
from layerfold.protocol import records
from layerfold.protocol.messages import VersionRef
from layerfold.protocol.privacy import Loss, Settlement
from layerfold.protocol.weights import decode_manifest, sign_manifest
from layerfold.storage import Cluster, membership, salvage, transactions
from layerfold.storage.interfaces import Blobs, Ledger, Snapshot

_ATTEMPTS = 10
_LEDGER_PATIENCE_S = 300.0
_FILES_PATIENCE_S = 30.0
_ENTRIES_A_WRITE = 100


async def declare_lost(cluster: Cluster, names: Collection[str], servers: Servers) -> bool:
    """Says whether the ledger may have gone back, which it can only if a lost node runs again, empty."""
    if not (await membership.survey(cluster))[1].keys() & set(names):
        await membership.declare_lost(cluster, names)
        return False
    if running := await _running(servers):
        raise LayerfoldError(
            f"stop every aggregator first, since the ledger may go back: {', '.join(running)} still answers"
        )
    await membership.declare_lost(cluster, names)
    insists_until_s = math.inf
    try:
        async with asyncio.timeout(_LEDGER_PATIENCE_S):
            while True:
                try:
                    if await _note_loss(cluster, insists=time.monotonic() < insists_until_s):
                        return True
                except Missing:
                    insists_until_s = min(insists_until_s, time.monotonic() + _FILES_PATIENCE_S)
                except Unavailable:
                    # A node that was still starting has not heard, and the others wait for it.
                    with contextlib.suppress(LayerfoldError):
                        await membership.declare_lost(cluster, names)
                await asyncio.sleep(0.2)
    except TimeoutError:
        raise Unavailable(
            "the ledger has not started: see `layerfold nodes list`. Run this again before any aggregator"
        ) from None


async def _running(servers: Servers) -> list[str]:
    async def answers(url: str) -> bool:
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            async with session.get(f"{url}/healthz", ssl=servers.ssl_context() or True) as response:
                return response.ok
        return False

    async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(total=3)) as session:
        found = await asyncio.gather(*map(answers, servers.aggregators))
    return [url for url, is_up in zip(servers.aggregators, found, strict=True) if is_up]


async def _note_loss(cluster: Cluster, insists: bool) -> bool:
    """Also bring the ledger forward to the newest version that the storage nodes hold."""
    ledger = cluster.ledger
    seen = await ledger.read(records.ROUND, records.CONFIG, records.SECRETS, records.STORAGE)
    if records.ROUND not in seen.entries:
        return True
    opened = current_round(seen)
    config = seen.required(records.CONFIG, records.Config)
    secrets = seen.required(records.SECRETS, records.Secrets)
    cluster.blobs.use(seen.required(records.STORAGE, records.StorageMap))
    source = salvage.Servers(cluster)
    later, skip_above = await forgotten.versions(
        source, await source.manifests(insists), opened, secrets, insists
    )
    if not await ledger.write(transactions.keys(seen, replace(secrets, may_be_replaced=True))):
        return False
    base, earlier = later[-1].ref if later else opened.base, config.loss
    loss = Loss(
        version=base.version,
        manifest=base.manifest,
        open_budget=(config if later else opened).settings.budget,
        next_budget=config.settings.budget,
        settings_version=opened.base.version if later else earlier.settings_version if earlier else None,
        repeats_numbers=skip_above is None,
    )
    noted = replace(
        config,
        paused=True,
        loss=replace(loss, is_repeated=earlier not in (None, loss)),
        release_floor=_above(config.release_floor),
    )
    if skip_above is not None:
        later = [*later, await _renumber(cluster.blobs, seen, base, _above(skip_above))]
    if later:
        return await _roll_forward(ledger, seen, later, noted)
    return bool(
        await ledger.write(transactions.configure(seen, noted, transactions.unchanged(seen, records.ROUND)))
    )


def _above(used: int) -> int:
    """As in a restore, the clock bounds the numbers that nobody knows of."""
    return max(used + 1, int(time.time() * 1000))


async def _renumber(blobs: Blobs, seen: Snapshot, base: VersionRef, number: int) -> records.VersionEntry:
    manifest = decode_manifest(await blobs.get(base.manifest))
    secrets = seen.required(records.SECRETS, records.Secrets)
    ref, data = sign_manifest(renumbered(base, manifest, manifest, number), secrets)
    await blobs.put({ref.manifest: data}, seen.required(records.STORAGE, records.StorageMap))
    age_s = current_round(seen).service_age_s
    return records.VersionEntry(ref=ref, published_at=time.time(), service_age_s=age_s, has_receipts=False)


async def _roll_forward(
    ledger: Ledger, seen: Snapshot, later: list[records.VersionEntry], config: records.Config
) -> bool:
    """Until the newest is listed, the others claim every file, or nodes could sweep one that it shares."""
    early, last = later[:-_ENTRIES_A_WRITE], later[-_ENTRIES_A_WRITE:]
    for start in range(0, len(early), _ENTRIES_A_WRITE):
        whole = [replace(one, has_weights=True, has_state=True) for one in early[start:][:_ENTRIES_A_WRITE]]
        if not await ledger.write(transactions.recall(seen, whole, None)):
            return False
    opened = current_round(seen)
    next_round = records.Round(
        format=opened.format,
        base=last[-1].ref,
        settings=config.settings,
        maker_count=opened.maker_count,
        opened_at=time.time(),
        service_age_s=opened.service_age_s,
    )
    return bool(await ledger.write(transactions.recall(seen, last, (next_round, config))))


async def settle(ledger: Ledger, blobs: Blobs, word: losses.Word) -> Settlement | None:
    """End the open round, so that its version records the cost. None if nothing needs recording.

    If that round's number has been published before, it is dropped, and the numbers skip ahead.
    """
    for _ in range(_ATTEMPTS):
        seen = await ledger.read(records.ROUND, records.CONFIG, records.SECRETS, records.STORAGE)
        opened = current_round(seen)
        config = seen.required(records.CONFIG, records.Config)
        if config.loss is None or config.loss.settlement:
            raise LayerfoldError("no lost rounds are waiting to be paid for: run `layerfold resume` alone")
        loss, number, budget = config.loss, opened.number, config.settings.budget
        if loss.repeats_numbers and word.last_version is None:
            raise LayerfoldError(losses.advice(loss, budget))
        if skips := loss.repeats_numbers and (word.last_version or 0) >= number:
            loss, number = replace(loss, repeats_numbers=False), _above(word.last_version or 0) + 1
        known = decode_manifest(await blobs.get(loss.manifest or opened.base.manifest))
        paid = losses.settle(loss, known, word, number, opened.settings.budget, budget)
        after = replace(config, loss=None)
        if paid:
            after = replace(config, loss=replace(loss, settlement=paid), ended_round=paid.round)
        if skips:
            if await _roll_forward(
                ledger, seen, [await _renumber(blobs, seen, opened.base, number - 1)], after
            ):
                return paid
        elif await ledger.write(
            transactions.configure(seen, after, transactions.unchanged(seen, records.ROUND))
        ):
            return paid
    raise Unavailable("the cluster's settings kept changing: try again")
