"""Ledger formats 1 and 2 had no record of a share, and kept a blob's commit only in its name."""

import functools
from collections import defaultdict
from collections.abc import Mapping

from layerfold.protocol import names, records
from layerfold.protocol.receipt_table import Table
from layerfold.protocol.records import Count, Share
from layerfold.storage.interfaces import Snapshot


def read(
    seen: Snapshot, owner: str, commits: Mapping[int, Table], layers: int
) -> tuple[list[Count], dict[int, Share], dict[int, list[str]]]:
    """What the owner counted, its shares by layer and its logs by commit, in the round open at an upgrade."""

    def counted(through: int) -> list[Count]:
        listed = (table for sequence, table in commits.items() if sequence <= through)
        return functools.reduce(lambda counts, table: table.added_to(counts), listed, [Count()] * layers)

    parts, logs, shares = defaultdict(list), dict[int, list[str]](), {}
    for part in seen.decoded(records.SUMS + owner, list[records.Part]) or []:
        parts[part.layer].append(part)
    for layer in parts.keys() - set(seen.decoded(records.LOST + owner, list[int]) or []):
        through = max(names.sequence_of(part.name) for part in parts[layer])
        shares[layer] = Share(owner, layer, through, counted(through)[layer], tuple(parts[layer]))
    for name in seen.decoded(records.LOG + owner, list[str]) or []:
        logs.setdefault(names.sequence_of(name), []).append(name)
    return counted(names.REPLAY_SEQUENCE), shares, logs
