"""An aggregator's Prometheus metrics."""

from prometheus_client import CollectorRegistry, Counter, Gauge, Histogram, ProcessCollector

from layerfold.support import pages

registry = CollectorRegistry()
ProcessCollector(registry=registry)
_SECONDS = (0.05, 0.1, 0.25, 0.5, 1, 2, 3, 5, 10, 30)


def _counter(name: str, meaning: str, *labels: str) -> Counter:
    return Counter(f"layerfold_{name}", meaning, labels, registry=registry)


def _gauge(name: str, meaning: str) -> Gauge:
    return Gauge(f"layerfold_{name}", meaning, registry=registry)


def _histogram(name: str, meaning: str) -> Histogram:
    return Histogram(f"layerfold_{name}", meaning, buckets=_SECONDS, registry=registry)


check_ins = _counter("check_ins", "Check-ins, by answer.", "answer")
passed_on = _counter("passed_on", "Requests that were passed on to the home of their model.", "kind")
refusals = _counter("refusals", "Answers that were not a success, by reason.", "reason")
updates = _counter("updates", "Updates that this aggregator committed.")
upload_bytes = _counter("upload_bytes", "Bytes of whole upload bodies received.")
sealed_bytes = _counter("sealed_bytes", "Bytes of encrypted files that were asked for and found.")
spooled_bytes = _counter("spooled_bytes", "Bytes of upload bodies written to scratch files.")
commit_bytes = _counter("commit_bytes", "Bytes of logs and sums committed, before copying.")
log_bytes = _counter("log_bytes", "Those of them that were logs.")
incarnations = _counter("incarnations", "Times that this aggregator joined, counting each model.")
receipt_seconds = _histogram("receipt_seconds", "From an upload's last byte to its receipt.")
commit_seconds = _histogram("commit_seconds", "The length of a commit.")
version = _gauge("version", "The first model's latest version.")
round_phones = _gauge("round_phones", "Phones counted in the first model's round, on all aggregators.")
round_seconds = _gauge("round_seconds", "Time since the first model's round opened.")
starved_layers = _gauge("layers_below_quorum", "Layers of the first model's round that are below Q.")
load = _gauge("load", "How full this server has been for 30 s, from 0 to 1. Scale to keep it near 0.4.")
open_uploads = _gauge("open_uploads", "Uploads that are arriving or waiting for a receipt.")
upload_kernel_bytes = _gauge("upload_kernel_bytes", "The most that the kernel is gathering for uploads.")
least_memory_bytes = _gauge("least_memory_bytes", "The least `memory_gb` that the round needs, in bytes.")
_gauge("memory_overflow_bytes", "All that was ever taken beyond its planned memory.").set_function(
    pages.overflow_bytes
)
is_leader = _gauge("is_leader", "1 if this aggregator leads.")
certificate_expiry = _gauge("certificate_expiry_seconds", "In Unix time. Infinite without TLS.")
