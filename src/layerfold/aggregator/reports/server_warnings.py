"""Names each server that is gone or unwell, and what helps. No I/O."""

import statistics
from collections.abc import Iterator, Sequence

from layerfold.protocol.operator import Absence, AggregatorHealth, NodeHealth
from layerfold.storage import etcd_releases, outage, roles

RESTARTS = 4
WRONG_CLOCK_S = 30.0
_OF_A_POOL = "It is one of a pool, so its scaler should replace it."


def warnings(
    aggregators: Sequence[AggregatorHealth],
    absent: Sequence[Absence],
    storage: Sequence[NodeHealth],
    cut_off: str | None = None,
) -> list[str]:
    """`cut_off` names the aggregator that answers, if it alone reports that most nodes are out of reach."""
    found = [f"Aggregator {one.name} is not ready: {one.trouble}." for one in aggregators if one.trouble]
    found += [
        f"On aggregator {one.name}, {words}. It is tried again, and the log has the details. "
        "If that goes on, restart the aggregator."
        for one in aggregators
        for words in one.failing
    ]
    found += [
        f"Aggregator {one.name} is not serving: {one.why}. "
        + (_OF_A_POOL if one.in_pool else f"If it is gone for good, run `layerfold nodes forget {one.name}`.")
        for one in absent
    ]
    if cut_off:
        found.append(outage.one_misses(cut_off, outage.unreached(storage)))
    for node in storage:
        role = outage.kind_of(node).capitalize()
        if node.recent_starts >= RESTARTS:
            found.append(
                f"{role} {node.name} keeps restarting: {node.recent_starts} times in ten minutes. Its "
                "log says why. Stop it until it is mended, or see `layerfold nodes replace --help`."
            )
        elif not node.ready and not (cut_off and node.fault == "down"):
            hint = ". Start it, or see `layerfold nodes replace --help`." if node.fault == "down" else ""
            found.append(f"{role} {node.name} is not ready: {node.detail}{hint}")
        elif node.fault == "disk":
            found.append(
                f"The disk of {role.lower()} {node.name} is nearly full. Make room, or its etcd will stop."
            )
        elif node.cause == "full":
            found.append(
                f"{role} {node.name} is {node.detail}. If most nodes refuse, phones get no receipts. Make "
                "room, or keep fewer versions with `layerfold retention --versions N --thin`."
            )
    if sum(node.holds == "both" for node in storage) > roles.MOST_WITH_LEDGER:
        found.append(
            "So many storage nodes slow the ledger down. Give it machines of its own: "
            "see `layerfold nodes move-ledger --help`."
        )
    elif {"both", "ledger"} <= {node.holds for node in storage}:
        found.append(
            "The ledger is half moved. Run `layerfold nodes move-ledger NAME=URL...` again to finish."
        )
    return [*found, *_cut_off(aggregators), *_wrong_clocks(aggregators, storage), *_old_etcd(storage)]


def shared(names: Sequence[str]) -> list[str]:
    return [f"Several aggregators are named {name}. Give each its own `name`." for name in names]


def _cut_off(aggregators: Sequence[AggregatorHealth]) -> Iterator[str]:
    """One warning, since one firewall rule is the usual cause for all."""
    if found := [one for one in aggregators if one.cut_off_from]:
        first, more = found[0], f" and {len(found) - 1} more" if found[1:] else ""
        where = f"at {first.peer_address}" if first.peer_address else "because it could not open its port"
        yield (
            f"Rounds close more slowly, because the sums of aggregator {first.name}{more} go through "
            f"storage: {first.cut_off_from[0]} cannot reach it {where}. Open that port between "
            "aggregators, or set `peer_address`. The log's `peer_unreachable` has the cause."
        )


def _wrong_clocks(aggregators: Sequence[AggregatorHealth], storage: Sequence[NodeHealth]) -> Iterator[str]:
    """The server that is asked may be the wrong one, so each is held against the middle of them all."""
    ahead_s = {f"aggregator {one.name}": one.clock_ahead_s for one in aggregators}
    ahead_s |= {f"{outage.kind_of(node)} {node.name}": node.clock_ahead_s for node in storage}
    known = {name: seconds for name, seconds in ahead_s.items() if seconds is not None}
    middle_s = statistics.median(known.values() or [0.0])
    for name, seconds in known.items():
        if abs(off_s := seconds - middle_s) > WRONG_CLOCK_S:
            way = "ahead of" if off_s > 0 else "behind"
            yield (
                f"The clock of {name} is {abs(off_s) / 60:,.1f} minutes {way} the others. Rounds keep their "
                "pace, but tokens and certificates go by the date: run `timedatectl set-ntp true` there, "
                "or on the others if its date is the right one."
            )


def _old_etcd(storage: Sequence[NodeHealth]) -> Iterator[str]:
    """Nodes of releases up to 0.7.0 run one. Later ones refuse to."""
    running = [node for node in storage if node.etcd_version and node.holds != "blobs"]
    for version in sorted({node.etcd_version for node in running}):
        if etcd_releases.Release.of(version).has_known_bugs:
            names = ", ".join(node.name for node in running if node.etcd_version == version)
            yield (
                f"etcd {version}, on {names}, has known bugs that can corrupt the ledger. Install the newest "
                "patch of 3.5 or of its own line, as scripts/install-etcd.sh does, and restart those nodes."
            )
