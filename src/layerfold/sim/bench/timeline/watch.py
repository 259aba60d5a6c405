"""Watches a round on a local cluster, and puts its timeline together."""

import asyncio
import os
from collections.abc import Mapping, Sequence

from layerfold.local import LocalCluster, Node
from layerfold.protocol.layout import Layer
from layerfold.protocol.messages import LayerFiles, Manifest
from layerfold.protocol.settings import RoundSettings
from layerfold.sim.bench import figures
from layerfold.sim.bench.faults import Struck
from layerfold.sim.bench.load import Record
from layerfold.sim.bench.timeline import floors, phases
from layerfold.sim.bench.timeline.activity import Activity
from layerfold.sim.bench.timeline.counters import Counters
from layerfold.storage.coding.rule import choose_k


def of_records(
    records: Mapping[str, Record],
    logs: Mapping[str, str],
    struck: Struck,
    rules: Mapping[str, RoundSettings] | None = None,
) -> figures.Figures:
    """The part that needs no access to the servers' machines. `logs` has the aggregators', by name."""
    began_at = min(one.started_at for record in records.values() for one in record.generators)
    events = phases.read_events(logs, began_at)
    closed = phases.closes(records, events)
    outcomes = [one for record in records.values() for one in record.outcomes]
    late = (
        {"goal or deadline to published, over models": phases.overdue(records, closed, rules)}
        if rules
        else {}
    )
    return {
        "seconds": max(one.published for one in closed.values()) - began_at,
        "phones_seconds": max(one.last_byte_at or 0 for one in outcomes if one.receipt) - began_at,
        "phases": phases.ends(records, closed, began_at) | late,
        "waits": figures.of_waits(outcomes, struck.all_killed_at),
        "slowest_receipts": phases.slowest_receipts(records, closed, struck),
        "last_phones": phases.last_phones(records),
        "slowest_closes": phases.slowest_closes(records, closed, events),
        "warnings": phases.warnings(events),
    }


def _changed(manifest: Manifest) -> list[tuple[Layer, LayerFiles]]:
    outcomes = manifest.round.layers if manifest.round else ()
    every = zip(manifest.layout.layers, manifest.layers, outcomes, strict=True)
    return [(layer, files) for layer, files, outcome in every if outcome.applied]


def _of_versions(records: Mapping[str, Record]) -> figures.Figures:
    changed = [one for record in records.values() for one in _changed(record.manifest)]
    return {
        "changed_layers": len(changed),
        "whitened": sum(floors.is_whitened(*one) for one in changed),
        "averaged": sum(bool(files.average) for _, files in changed),
        "gb": sum(one.size_bytes for _, files in changed for one in files.stored()) / 1e9,
    }


class Watch:
    def __init__(self, cluster: LocalCluster, lit: Sequence[Node]) -> None:
        self._cluster = cluster
        self._aggregators = [node for node in cluster.aggregators if node in lit]
        usable = sum(node in lit for node in cluster.storage)
        self._copies = usable / choose_k(usable, len(cluster.storage))
        self._activity = Activity(lambda: {node.pid: node.name.partition("-")[0] for node in lit})
        self._counters = Counters([node.url for node in self._aggregators], cluster.ssl_context)

    async def until(self, ended: asyncio.Event) -> None:
        async with asyncio.TaskGroup() as group:
            watching = [group.create_task(one.watch()) for one in (self._activity, self._counters)]
            await ended.wait()
            for task in watching:
                task.cancel()
        await self._counters.scrape()

    async def timeline(
        self, records: Mapping[str, Record], struck: Struck, rules: Mapping[str, RoundSettings]
    ) -> figures.Figures:
        """Call it once the load has ended, because it measures this machine."""
        logs = {node.name: node.log_path.read_text(errors="replace") for node in self._aggregators}
        found = of_records(records, logs, struck, rules)
        totals = self._counters.totals
        prices = await asyncio.to_thread(floors.measure, self._cluster.directory)
        work = self._work(records)
        receipts = (one.ended_at for each in records.values() for one in each.outcomes if one.receipt)
        return found | {
            "cores": len(os.sched_getaffinity(0)),
            "versions": _of_versions(records),
            "work": work._asdict(),
            "prices_ns": {name: 1e9 * price for name, price in prices._asdict().items()},
            "floor_core_seconds": floors.core_seconds(work, prices),
            "activity": self._activity.shares(until=figures.percentile(receipts, 0.9) or 0),
            "commits": totals["commit_seconds_count"],
            "mean_commit_seconds": totals["commit_seconds_sum"] / (totals["commit_seconds_count"] or 1),
            "mean_receipt_seconds": totals["receipt_seconds_sum"] / (totals["receipt_seconds_count"] or 1),
            "refusals": {
                name.partition(":")[2]: round(count)
                for name, count in totals.items()
                if name.startswith("refusals_total:") and count
            },
        }

    def _work(self, records: Mapping[str, Record]) -> floors.Work:
        outcomes = [one for record in records.values() for one in record.outcomes]
        counted = [one for one in outcomes if one.receipt]
        sizes = {name: [one.size for one in each.manifest.layout.layers] for name, each in records.items()}
        check_ins = sum(one.check_ins for record in records.values() for one in record.generators)
        changed = [one for record in records.values() for one in _changed(record.manifest)]
        return floors.Work(
            downloaded_bytes=sum(one.downloaded_bytes for one in outcomes),
            uploaded_bytes=sum(one.size_bytes for one in counted),
            uploaded_values=sum(
                sizes[name][layer]
                for name, record in records.items()
                for one in record.outcomes
                for layer in (one.layers if one.receipt else ())
            ),
            committed_bytes=self._counters.totals["commit_bytes_total"],
            parameters=sum(layer.size for layer, _ in changed),
            step_flops=sum(floors.step_flops(*one) for one in changed),
            version_bytes=sum(floors.needed_bytes(files) for _, files in changed),
            copies=self._copies,
            connections=sum(one.connections for record in records.values() for one in record.generators),
            check_ins=check_ins,
            receipts=len(counted),
        )
