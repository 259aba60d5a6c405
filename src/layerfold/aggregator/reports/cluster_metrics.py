"""The status as Prometheus metrics. They name makers and their losses, so they need a token."""

import math
import statistics
from collections.abc import Iterator, Mapping, Sequence

from prometheus_client.metrics_core import GaugeMetricFamily, Metric

from layerfold.protocol.model_ids import UNNAMED
from layerfold.protocol.operator import NodeHealth, Status
from layerfold.protocol.scores import Rise, Score

_STALLED = "layerfold_cluster_stalled"


def _gauge(name: str, meaning: str, value: float) -> Metric:
    return GaugeMetricFamily(f"layerfold_cluster_{name}", meaning, value)


def _by(label: str, name: str, meaning: str, values: Mapping[str, float | None]) -> Metric:
    family = GaugeMetricFamily(f"layerfold_cluster_{name}", meaning, labels=[label])
    for key, value in values.items():
        if value is not None:
            family.add_metric([key], value)
    return family


class ClusterMetrics:
    """`status` is None in an outage. Each model's figures have its name, unless it is alone and has none."""

    def __init__(
        self, status: Status | None, storage: Sequence[NodeHealth], others: Sequence[Status] | None = None
    ) -> None:
        self._status, self._storage, self._others = status, storage, others

    def collect(self) -> Iterator[Metric]:
        nodes = self._storage
        yield _gauge("ledger_up", "1 if this aggregator can read a round.", self._status is not None)
        yield _by("node", "storage_ready", "1 if it is ready.", {n.name: n.ready for n in nodes})
        yield _by("node", "storage_free_bytes", "Beyond the reserve.", {n.name: n.free_bytes for n in nodes})
        if self._status:
            yield from _servers(self._status)
            yield from _models([self._status, *(self._others or ())], self._others is not None)


def _models(statuses: Sequence[Status], are_all_wanted: bool) -> Iterator[Metric]:
    families, overview = dict[str, Metric](), statuses[0].overview
    for status in statuses:
        named = {"model": status.model} if overview or status.model != UNNAMED else {}
        for own in _learning(status):
            family = families.setdefault(own.name, Metric(own.name, own.documentation, own.type))
            family.samples += (one._replace(labels=one.labels | named) for one in own.samples)
    served = {one.name for one in overview.models if one.version is not None} if overview else set()
    for unreadable in sorted(served - {status.model for status in statuses}) if are_all_wanted else ():
        families[_STALLED].add_sample(_STALLED, {"model": unreadable}, 1)
    yield from families.values()
    times_s = [status.disks_full_in_s for status in statuses if status.disks_full_in_s is not None]
    full_in_s = statistics.harmonic_mean(times_s) / len(times_s) if times_s else math.inf
    yield _gauge("disks_full_in_seconds", "Until the first disk is full, at the recent pace.", full_in_s)
    if overview and overview.privacy:
        yield _gauge("epsilon_across_models", "The most for one phone.", overview.privacy.epsilon)


def _servers(status: Status) -> Iterator[Metric]:
    fixed = [one for one in status.aggregators if not one.in_pool]
    known = [one.name for one in status.absent if not one.in_pool] + [one.name for one in fixed]
    up = dict.fromkeys(known, False) | {one.name: True for one in fixed if not one.trouble}
    yield _by("aggregator", "aggregator_up", "1 if an aggregator of this name is ready. Not for pools.", up)
    ready = {one.name: not one.trouble for one in status.holders}
    yield _by("holder", "key_holder_ready", "1 if it answers, and would take part.", ready)
    starts = {node.name: node.recent_starts for node in status.storage}
    yield _by("node", "storage_recent_starts", "Starts in the last ten minutes.", starts)
    yield _by("holder", "certificate_expiry_seconds", "In Unix time.", status.certificates)
    due = [(holder, one) for holder, expiries in status.renewals.items() for one in expiries]
    own = {holder: one.due_at for holder, one in due if one.is_own}
    yield _by("holder", "certificate_due_seconds", "When one from `certs` is due, in Unix time.", own)
    outside = {holder: one.due_at for holder, one in due if not one.is_own}
    yield _by("holder", "outside_certificate_due_seconds", "When another issuer's is due.", outside)
    taken_at = status.backup.taken_at if status.backup else 0
    yield _gauge("backup_time_seconds", "The Unix time of the last backup. 0 if there is none.", taken_at)


def _learning(status: Status) -> Iterator[Metric]:
    current = status.round
    yield _gauge("warnings", "How many warnings this server's status has.", len(status.warnings))
    yield _gauge("version", "The latest.", status.version)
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
    by_layer = dict(zip(status.layers, current.by_layer, strict=True))
    yield _by("layer", "layer_phones", "Counted in the open round.", by_layer)
    trained = [summary for summary in status.history if summary.by_layer][-1:]
    by_layer = {name: n for last in trained for name, n in zip(status.layers, last.by_layer, strict=True)}
    yield _by("layer", "last_layer_phones", "Counted in the last published round.", by_layer)
    dropped = trained[0].dropped if trained else {}
    yield _by("why", "last_dropped_layers", "Phones' layers in buckets that it did not apply.", dropped)
    yield _gauge("quorum", "The phones that a layer needs in the open round.", current.quorum)
    figures = status.scores[-1].makers if status.scores else {}
    scored = {maker: f.means for maker, f in figures.items()}
    yield from _scores("", "the phones", scored, status.rises)
    evaluations = [summary.evaluation for summary in status.history if summary.evaluation]
    evaluated = evaluations[-1].makers if evaluations else {}
    yield from _scores("evaluated_", "`layerfold evaluate`", evaluated, status.evaluated_rises)


def _scores(prefix: str, source: str, scores: Mapping[str, Score], rises: Sequence[Rise]) -> Iterator[Metric]:
    for name in Score.__struct_fields__:
        values = {maker: getattr(score, name) for maker, score in scores.items()}
        values = {maker: value for maker, value in values.items() if value is not None}
        yield _by("maker", prefix + name, f"The newest, from {source}.", values)
    above = dict.fromkeys(scores, 0.0) | {rise.maker: rise.loss - rise.best_loss for rise in rises}
    yield _by("maker", f"{prefix}loss_rise", "Above its best, once that has lasted. Else 0.", above)
