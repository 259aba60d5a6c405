"""A masked commit's envelopes, in a blob of their own. Logs go sooner, and holders may ask until the publish.

Phones have sealed them to the holders already.
"""

from collections.abc import Sequence

import msgspec

from layerfold.protocol import names, records
from layerfold.protocol.messages import Receipt
from layerfold.storage.interfaces import Blobs, Ledger

_SEGMENT = 999_999_999
"""It is named as a part of the commit's log, so that storage nodes keep and sweep it in the same way."""


def blob(commit: names.SumName, receipts: Sequence[Receipt]) -> dict[str, memoryview]:
    """In the order of the commit's table. Empty unless the round is masked."""
    if not (receipts and receipts[0].envelope):
        return {}
    data = msgspec.msgpack.encode([receipt.envelope for receipt in receipts])
    return {names.log_file(commit, _SEGMENT, data): memoryview(data)}


def read(data: names.Bytes) -> list[memoryview]:
    return msgspec.msgpack.decode(data, type=list[memoryview])


async def of_commit(ledger: Ledger, blobs: Blobs, commit: str) -> list[memoryview] | None:
    """`commit` is its owner and number. None if the ledger lists none, as once the round is published."""
    key = records.ENVELOPES + commit
    named = (await ledger.read(key)).decoded(key, list[str])
    return read(await blobs.get(named[0])) if named else None
