"""The status as Prometheus metrics. They name makers and their losses, so they need a token."""

import math
from collections.abc import Iterator, Mapping, Sequence

from prometheus_client.metrics_core import GaugeMetricFamily, Metric

from layerfold.protocol.operator import NodeHealth, Status


def _gauge(name: str, meaning: str, value: float) -> Metric:
    return GaugeMetricFamily(f"layerfold_cluster_{name}", meaning, value)


def _by(label: str, name: str, meaning: str, values: Mapping[str, float | None]) -> Metric:
    family = GaugeMetricFamily(f"layerfold_cluster_{name}", meaning, labels=[label])
    for key, value in values.items():
        if value is not None:
            family.add_metric([key], value)
    return family


class ClusterMetrics:
    """`status` is None in an outage."""

    def __init__(self, status: Status | None, storage: Sequence[NodeHealth]) -> None:
        self._status, self._storage = status, storage

    def collect(self) -> Iterator[Metric]:
        nodes = self._storage
        yield _gauge("ledger_up", "1 if this aggregator can read a round.", self._status is not None)
        yield _by("node", "storage_ready", "1 if it is ready.", {n.name: n.ready for n in nodes})
        yield _by("node", "storage_free_bytes", "Beyond the reserve.", {n.name: n.free_bytes for n in nodes})
        if self._status:
            yield from _servers(self._status)
            yield from _learning(self._status)


def _servers(status: Status) -> Iterator[Metric]:
    down = [one.name for one in status.absent] + [one.name for one in status.aggregators if one.trouble]
    up = {one.name: True for one in status.aggregators} | dict.fromkeys(down, False)
    yield _by("aggregator", "aggregator_up", "0 if it has gone, or is not ready.", up)
    starts = {node.name: node.recent_starts for node in status.storage}
    yield _by("node", "storage_recent_starts", "Starts in the last ten minutes.", starts)
    full_in_s = math.inf if status.disks_full_in_s is None else status.disks_full_in_s
    yield _gauge("disks_full_in_seconds", "Until the first disk is full, at the recent pace.", full_in_s)
    yield _by("holder", "certificate_expiry_seconds", "In Unix time.", status.certificates)
    taken_at = status.backup.taken_at if status.backup else 0
    yield _gauge("backup_time_seconds", "The Unix time of the last backup. 0 if there is none.", taken_at)
    yield _gauge("warnings", "How many warnings this server's status has.", len(status.warnings))


def _learning(status: Status) -> Iterator[Metric]:
    current = status.round
    yield _gauge("paused", "1 if an operator has paused the rounds.", status.paused)
    yield _gauge("stalled", "1 if the round is unlikely to end until an operator acts.", status.stalled)
    late_s = current.elapsed_s - current.settings.deadline_s - current.settings.quorum_wait_s
    yield _gauge("round_late_seconds", "Past the deadline and the wait for Q.", max(0.0, late_s))
    if budget := current.settings.budget:
        spent = status.privacy.epsilon if status.privacy else 0.0
        yield _gauge("epsilon_spent", "Only while privacy is on.", spent)
        yield _gauge("epsilon_budget", "Only while privacy is on.", budget.epsilon)
    phones = {maker: current.by_maker.get(maker, 0) for maker in status.makers}
    yield _by("maker", "maker_phones", "Counted in the open round.", phones)
    scored = status.scores[-1].makers if status.scores else {}
    yield _by("maker", "loss", "The newest, from the phones.", {m: f.loss.mean for m, f in scored.items()})
    rises = dict.fromkeys(scored, 0.0) | {rise.maker: rise.loss - rise.best_loss for rise in status.rises}
    yield _by("maker", "loss_rise", "Above its best, once that has lasted for some rounds. Else 0.", rises)
    evaluations = [summary.evaluation for summary in status.history if summary.evaluation]
    losses = {maker: score.loss for last in evaluations[-1:] for maker, score in last.makers.items()}
    yield _by("maker", "evaluated_loss", "The newest, from `layerfold evaluate`.", losses)
