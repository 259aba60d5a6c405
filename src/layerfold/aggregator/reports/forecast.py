"""When versions and receipts will have filled a storage node's disk. No I/O."""

import bisect
import math
from collections.abc import Sequence
from itertools import pairwise
from statistics import fmean

from layerfold.aggregator.counting.backlog import LOG_OVER_SUMS
from layerfold.protocol.messages import FileRef, Manifest
from layerfold.protocol.operator import NodeHealth, VersionSummary
from layerfold.protocol.settings import Retention
from layerfold.storage.coding.rule import choose_k
from layerfold.storage.garbage import number_in
from layerfold.storage.messages import majority

DAY_S = 86_400
_WARN_S = 14 * DAY_S
_HORIZON_S = 3650 * DAY_S


def _new_weights(manifest: Manifest) -> list[FileRef]:
    """Optimiser state is left out, because the old goes as the new comes."""
    files = [manifest.learning, *(file for layer in manifest.layers for file in layer.weights())]
    return [file for file in filter(None, files) if number_in(file.name) == manifest.version]


def _records(manifest: Manifest) -> list[FileRef]:
    record = manifest.round
    return list(filter(None, [*record.receipts, record.scores, record.unhonoured] if record else []))


def new_bytes(manifest: Manifest) -> int:
    return sum(file.size_bytes for file in _new_weights(manifest))


def record_bytes(manifest: Manifest, manifest_bytes: int) -> int:
    return manifest_bytes + sum(file.size_bytes for file in _records(manifest))


def new_files(manifest: Manifest) -> int:
    """The manifest and the version's folder each take an inode too."""
    return len(_new_weights(manifest)) + len(_records(manifest)) + 2


def _room_bytes(node: NodeHealth, reserve_bytes: int, file_bytes: float) -> float:
    """A disk of small files runs out of inodes first. `file_bytes` is the mean size of a round's files."""
    by_files = math.inf if node.free_files is None else node.free_files * file_bytes
    return min((node.free_bytes or 0) - reserve_bytes, by_files)


def working_bytes(base: Manifest, sums_bytes: int, aggregators: int, nodes: int) -> int:
    """What a round may hold on a node for a while: its logs and sums, and a version, in pieces and whole."""
    version_bytes = sum(file.size_bytes for layer in base.layers for file in layer.stored())
    in_pieces_bytes = version_bytes + aggregators * (1 + LOG_OVER_SUMS) * sums_bytes
    with_a_site_dark = choose_k(max(majority(nodes), 2 * nodes // 3), nodes)
    return version_bytes + in_pieces_bytes // with_a_site_dark


def _versions_after(rounds: float, retention: Retention) -> float:
    """Thinning adds half of N with each doubling."""
    if retention.versions is None or rounds <= retention.versions:
        return rounds
    return retention.versions * (1 + retention.thin * math.log2(rounds / retention.versions) / 2)


def _rounds_until(count: float, retention: Retention) -> float:
    """The inverse of `_versions_after`."""
    if retention.versions is None or count <= retention.versions:
        return count
    return retention.versions * math.exp2(min(64, 2 * (count / retention.versions - 1)))


def full_in_s(
    history: Sequence[VersionSummary],
    storage: Sequence[NodeHealth],
    retention: Retention,
    kept: int,
    with_receipts: int = 0,
    reserve_bytes: int = 0,
) -> float | None:
    """`kept` is how many versions the retention keeps now, and `with_receipts` how many still have those."""
    steps = [(old, new) for old, new in pairwise(history) if new.version == old.version + 1 and new.new_bytes]
    disks = [node for node in storage if node.free_bytes is not None and node.holds != "ledger"]
    if not steps or not disks:
        return None
    weights, record = fmean(new.new_bytes for _, new in steps), fmean(new.record_bytes for _, new in steps)
    round_s = max(1e-3, fmean(max(0.0, new.published_at - old.published_at) for old, new in steps))
    file_bytes = (weights + record) / max(1.0, fmean(new.new_files for _, new in steps))
    room_bytes = min(_room_bytes(node, reserve_bytes, file_bytes) for node in disks)
    age = _rounds_until(kept, retention)
    more_records = max(0.0, retention.receipt_days * DAY_S / round_s - with_receipts)

    def added_bytes(seconds: int) -> float:
        rounds = seconds / round_s
        more_versions = _versions_after(age + rounds, retention) - _versions_after(age, retention)
        return weights * more_versions + record * min(rounds, more_records)

    seconds = bisect.bisect_left(range(_HORIZON_S), room_bytes, key=added_bytes)
    return float(seconds) if seconds < _HORIZON_S else None


def warnings(seconds: float | None) -> list[str]:
    if seconds is None or seconds >= _WARN_S:
        return []
    when = f"will be full within {_WARN_S // DAY_S} days" if seconds else "may have no room for a busy round"
    return [
        f"A storage disk {when}. "
        "`layerfold retention --versions N --thin` keeps fewer versions, and `--receipt-days` fewer receipts."
    ]
