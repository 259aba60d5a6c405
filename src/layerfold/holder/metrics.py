"""A holder's Prometheus metrics. Anyone may read them, so they name no maker."""

from prometheus_client import CollectorRegistry, Counter, Gauge, ProcessCollector

registry = CollectorRegistry()
ProcessCollector(registry=registry)


def _counter(name: str, meaning: str, *labels: str) -> Counter:
    return Counter(f"layerfold_holder_{name}", meaning, labels, registry=registry)


envelopes = _counter("envelopes", "Envelopes that it was sent, by outcome.", "outcome")
votes = _counter("votes", "Votes that it gave, by whether it had restarted since the terms.", "kind")
second_plans = _counter("second_plans", "Requests for another plan than the one that it voted for.")
buckets = _counter("buckets", "Buckets that it was asked for, by outcome.", "outcome")
refusals = _counter("refusals", "Answers that were not a success, by reason.", "reason")
shares_bytes = Gauge("layerfold_holder_shares_bytes", "Memory that shares take.", registry=registry)
certificate_expiry = Gauge(
    "layerfold_certificate_expiry_seconds", "In Unix time. Infinite without TLS.", registry=registry
)
certificate_due = Gauge(
    "layerfold_holder_certificate_due_seconds",
    "The Unix time from which its certificate is warned of. Infinite without TLS.",
    registry=registry,
)
