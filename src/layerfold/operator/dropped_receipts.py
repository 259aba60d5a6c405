"""The list, for makers, of the receipts in a round that a rescue dropped.

That round's number may have been published already, so its updates cannot be applied.
"""

from msgspec import json
from msgspec.structs import replace

from layerfold.errors import Missing
from layerfold.protocol import names, receipt_table, records
from layerfold.protocol.messages import Unhonoured
from layerfold.storage import paging
from layerfold.storage.interfaces import Blobs, Ledger, Snapshot


async def counted(ledger: Ledger) -> list[Unhonoured]:
    """The receipts of the open round."""
    return [
        Unhonoured(receipt.maker, receipt.phone, receipt.digest, [one.layer for one in receipt.layers])
        for commit in await paging.values_under(ledger, records.COMMIT)
        for receipt in receipt_table.decode(commit)
    ]


async def of_a_lost_model(ledger: Ledger) -> list[Unhonoured]:
    """The receipts of its open round, unless the disks show that this was published. Nothing serves them."""
    if not (entry := (await ledger.read(records.ROUND)).entries.get(records.ROUND)):
        return []
    published = await ledger.read(records.version_key(records.decode_round(entry.value).number))
    return [] if published.entries else await counted(ledger)


async def read(blobs: Blobs, entry: records.VersionEntry | None) -> list[Unhonoured]:
    """The receipts that `entry` lists as dropped, unless that file went with the lost disks."""
    if not (entry and entry.has_receipts and entry.unhonoured):
        return []
    try:
        return json.decode(await blobs.get(entry.unhonoured.name), type=list[Unhonoured])
    except Missing:
        return []


async def store(
    blobs: Blobs, seen: Snapshot, entry: records.VersionEntry, dropped: list[Unhonoured], number: int
) -> records.VersionEntry:
    """Store the list as a file of version `number`, and return `entry` with it."""
    if not dropped:
        return entry
    data = json.encode(list({(one.maker, one.phone, one.digest): one for one in dropped}.values()))
    file = names.version_file(number, "receipts", data)
    await blobs.put({file.name: data}, seen.required(records.STORAGE, records.StorageMap))
    return replace(entry, has_receipts=True, unhonoured=file)
