"""Stores a version's manifest and receipts. One transaction then publishes it and opens the next round."""

import logging
import time
from collections.abc import Mapping
from functools import partial

import msgspec

from layerfold.aggregator.closing import revert
from layerfold.aggregator.closing.listing import BYTES_A_RECEIPT, Listing
from layerfold.aggregator.state.book import Book
from layerfold.aggregator.state.incarnation import Incarnation
from layerfold.aggregator.state.reads import Booked
from layerfold.aggregator.state.view import View
from layerfold.aggregator.state.workers import compute
from layerfold.errors import Missing
from layerfold.migrations import old_layers, old_runs
from layerfold.privacy import accounting, across_models, lost_rounds, record
from layerfold.protocol import names, records
from layerfold.protocol.messages import (
    CountedLayer,
    FileRef,
    LayerFiles,
    LayerOutcome,
    Manifest,
    Receipt,
    RoundRecord,
    Unhonoured,
    VersionRef,
)
from layerfold.protocol.privacy import UNCHOSEN, Runs
from layerfold.protocol.tickets import phone_key
from layerfold.protocol.weights import decode_manifest, first_version, sign_manifest
from layerfold.storage import ledger_format, paging, transactions
from layerfold.storage.interfaces import Blobs, Ledger
from layerfold.support import logs
from layerfold.support.clock import now_s
from layerfold.trust.seal import new_salt

logger = logging.getLogger(__name__)


def _keyed_below(quorum: int, outcomes: tuple[LayerOutcome, ...], book: Book) -> tuple[LayerOutcome, ...]:
    thin = {one.total_hash for one in outcomes if one.total_hash and one.phones < quorum}
    digests = sorted(book.receipts.whole().digests) if thin else []
    return tuple(
        msgspec.structs.replace(one, total_hash=None, keyed_hash=names.keyed_hash(one.total_hash, digests))
        if one.total_hash and one.phones < quorum
        else one
        for one in outcomes
    )


def _given_up(book: Book, results: Mapping[int, records.Reduced]) -> list[tuple[Receipt, list[CountedLayer]]]:
    """The receipts that have layers in no total, with those layers."""

    def is_lost(owner: str, commit: int, result: records.Reduced) -> bool:
        return owner in result.lost and commit in result.lost_commits.get(owner, [commit])

    found = (
        (receipt, layers)
        for owner, commit, table in book.receipts.commits
        if any(owner in result.lost for result in results.values())
        for receipt in table
        if (layers := [one for one in receipt.layers if is_lost(owner, commit, results[one.layer])])
    )
    return sorted(found, key=lambda one: phone_key(one[0].maker, one[0].phone))


def version_files(
    state: Booked,
    results: Mapping[int, records.Reduced],
    older: Manifest | None,
    listing: Listing,
    once_private: Runs = (),
    completed: Mapping[int, LayerFiles] = {},
) -> tuple[VersionRef, dict[str, bytes]]:
    """All of the new version but its layers and its receipts, which are stored already."""
    view, book = state
    blobs, scored = dict[str, bytes](), listing.scored

    def add(kind: names.Kind, data: bytes) -> FileRef:
        file = names.version_file(book.number, kind, data)
        blobs[file.name] = data
        return file

    scheme, honoured = book.scheme, list(map(records.Count, book.by_layer, book.layer_weights()))
    lost = list[Unhonoured]()
    for receipt, layers in _given_up(book, results):
        lost.append(Unhonoured(receipt.maker, receipt.phone, receipt.digest, [one.layer for one in layers]))
        for one in layers:
            honoured[one.layer] += records.Count(-1, -one.weight)
    quorum = max(book.quorum, book.least_phones) if book.lacking and not book.is_enough else book.quorum
    outcomes = tuple(
        msgspec.structs.replace(
            scheme.outcome(book.final, layer, count, results.get(layer), quorum),
            lost=book.by_layer[layer] - count.phones,
        )
        for layer, count in enumerate(honoured)
    )
    if not (book.settings.budget or scheme.has_terms):
        outcomes = _keyed_below(quorum, outcomes, book)
    if book.is_withheld:
        outcomes = tuple(msgspec.structs.replace(one, applied=False) for one in outcomes)
    spent, loss = None, view.config.loss
    if view.config.privacy_choice == "fresh" and not book.receipts:
        loss = loss or UNCHOSEN  # Nobody has been invited yet, so correcting the choice costs nothing.
    else:
        spent, files = scheme.spending(state.sealed())
        blobs |= files
    budget = book.settings.budget
    round_rho = spent.rho - accounting.rho_before(budget, book.base.privacy) if spent and budget else 0.0
    learning = scheme.learnt(listing.learning, results) if listing.learning else scheme.learning
    failed = [f"layer {layer}" for layer in sorted(results) if results[layer].failed]
    failed += ["scores"] * listing.lacks_scores + ["learning"] * (listing.learning is None)
    privacy = record.after_round(book.base, spent, loss, len(book.receipts))
    if privacy and privacy.unprotected:
        privacy = msgspec.structs.replace(
            privacy, unprotected=old_runs.without(privacy.unprotected, once_private)
        )
    manifest = msgspec.structs.replace(
        book.base,
        version=book.number,
        previous=view.round.base.manifest,
        reverted_to=None,
        taken_from=msgspec.UNSET,
        salt=book.base.salt or names.digest(b"salt" + view.secrets.first_key)[:16],  # 0.3.0 drew none.
        privacy=privacy,
        ledger_format=ledger_format.in_a_manifest(view.round.format),
        layers=tuple(results[i].files if i in results else old for i, old in enumerate(book.base.layers)),
        learning=add("learning", msgspec.json.encode(learning)),
        round=RoundRecord(
            len(book.receipts),
            quorum,
            book.settings.learning.optimiser,
            outcomes,
            listing.shards,
            listing.list_hashes,
            ended=view.is_ended
            or (view.is_hurried and book.applies_all)
            or book.is_spent
            or (book.is_idle and not book.is_enough)
            or (scheme.has_terms and not book.receipts),
            unhonoured=add("receipts", msgspec.json.encode(lost)) if lost else None,
            scores=add("scores", msgspec.json.encode(scored)) if scored else None,
            failed=tuple(failed),
            recipe=book.settings.recipe,
            goal=book.settings.goal if book.settings.budget else msgspec.UNSET,
            fleet=book.settings.fleet if book.settings.budget else msgspec.UNSET,
            least_phones=masks.least_phones if (masks := book.settings.masking) else msgspec.UNSET,
        ),
    )
    if (paid := lost_rounds.paid_with(loss, book.base)) and paid.carried:
        manifest = across_models.carrying(manifest, paid.carried)
    manifest = across_models.standing(manifest, view.round, view.config, round_rho)
    manifest = revert.reverted(manifest, older) if older else manifest
    layers_now = tuple(completed.get(index, files) for index, files in enumerate(manifest.layers))
    ref, data = sign_manifest(msgspec.structs.replace(manifest, layers=layers_now), view.secrets)
    return ref, blobs | {ref.manifest: data}


async def _once_private(ledger: Ledger, blobs: Blobs, base: Manifest) -> Runs:
    """Only in the first close after an upgrade. The new manifest's list is then right, and is handed on."""
    if base.salt or not (base.privacy and record.unprotected(base)):
        return ()

    async def read(ref: VersionRef) -> Manifest:
        return decode_manifest(await blobs.get(ref.manifest))

    entries = await paging.version_entries(ledger)
    try:
        return await old_runs.private([entry.ref for entry in entries.values()], read)
    except Missing as error:
        logs.event(logger, "old_manifest_missing", logging.WARNING, why=str(error))
        return ()


async def _completed(
    blobs: Blobs, me: Incarnation, view: View, carried: Manifest, results: Mapping[int, records.Reduced]
) -> dict[int, LayerFiles]:
    """The layers that would have no 8-bit file. One at a time, which bounds the memory."""
    found = {}
    for index, layer in enumerate(carried.layout.layers):
        if not (files := results[index].files if index in results else carried.layers[index]).int8:
            given = view.storage, view.round.number, layer, files, partial(compute, me, 4 * layer.size)
            found[index] = await old_layers.with_8_bits(blobs, *given)
    return found


async def publish(
    ledger: Ledger,
    blobs: Blobs,
    me: Incarnation,
    state: Booked,
    results: Mapping[int, records.Reduced],
    sealed_s: float,
    listing: Listing,
) -> None:
    view, book = state
    older = await revert.wanted(view, blobs)
    if older and (splits := book.scheme.learning.splits):
        older = await revert.keeping_splits(older, splits, view, blobs)
    once_private = await _once_private(ledger, blobs, book.base)
    completed = await _completed(blobs, me, view, older or book.base, {} if older else results)
    ref, files = await compute(
        me,
        BYTES_A_RECEIPT * book.counted,
        version_files,
        state,
        results,
        older,
        listing,
        once_private,
        completed,
    )
    await listing.stored.store(view)
    await blobs.put(files, view.storage)
    date_s, close_s = time.time(), now_s() - sealed_s
    age_s = view.round.service_age_s + book.served.elapsed_s(now_s())
    made = decode_manifest(files[ref.manifest])
    entry = records.VersionEntry(
        ref=ref,
        published_at=date_s,
        service_age_s=age_s,
        close_s=close_s,
        first_version=first_version(made),
        taken_from=made.taken_from,
        kit=view.config.kit,
    )
    is_steady = view.config.settings.budget == view.round.settings.budget and not (older or view.config.loss)
    next_round = records.Round(
        format=await ledger_format.of_the_next_round(ledger, view.round),
        base=ref,
        settings=view.config.settings,
        maker_count=len(book.by_maker) or max(1, len(view.config.makers)),
        opened_at=date_s,
        service_age_s=age_s,
        seal_salt=new_salt(),
        last_noise_secret=book.scheme.noise_secret_to_keep(made) or msgspec.UNSET,
        steady_since=(view.round.steady_since or book.number) if is_steady else book.number + 1,
    )
    if await ledger.write(transactions.publish(view, entry, next_round)):
        carried = sorted(book.shortfalls())
        logs.event(
            logger,
            "published",
            version=ref.version,
            phones=len(book.receipts),
            carried=carried,
            close_s=round(close_s, 3),
        )
