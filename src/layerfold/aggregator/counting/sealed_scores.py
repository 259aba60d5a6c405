"""A commit's reports are sealed together. They name their makers, and not their phones."""

import contextlib
from collections import defaultdict
from collections.abc import Iterable, Sequence

import msgspec

from layerfold.errors import Lost
from layerfold.protocol.messages import Receipt
from layerfold.protocol.receipt_table import Table
from layerfold.trust.seal import Seal, sealed_bytes


def of(receipts: Sequence[Receipt], seal: Seal) -> bytes:
    by_maker = defaultdict[str, list[bytes]](list)
    for maker, report in sorted((one.maker, one.scores) for one in receipts if one.scores):
        by_maker[maker].append(report)
    if not by_maker:
        return b""
    plain = msgspec.msgpack.encode(by_maker)
    seal.close(plain, memoryview(sealed := bytearray(sealed_bytes(len(plain)))))
    return bytes(sealed)


def opened(tables: Iterable[Table], seal: Seal) -> dict[str, list[bytes]]:
    """Each maker's packed reports, in the same order on every aggregator. Another seal key's are left out."""
    by_maker = defaultdict[str, list[bytes]](list)
    for table in tables:
        for maker, sealed in table.single_scores:
            with contextlib.suppress(Lost):
                by_maker[maker].append(bytes(seal.open(sealed)))
        if table.scores:
            with contextlib.suppress(Lost):
                found = msgspec.msgpack.decode(seal.open(table.scores), type=dict[str, list[bytes]])
                for maker, reports in found.items():
                    by_maker[maker] += reports
    return {maker: sorted(by_maker[maker]) for maker in sorted(by_maker) if by_maker[maker]}
