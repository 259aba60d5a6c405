"""Turns what phones recorded into a benchmark's figures."""

import itertools
import math
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

from layerfold.sim.bench.load import Generator, Record
from layerfold.sim.phones.outcomes import Outcome

Figures = dict[str, Any]
FOR_RECEIPT = "from the last byte to the receipt"
_KILL_FELT_S = 60.0


def percentile(values: Iterable[float], share: float) -> float | None:
    ordered = sorted(values)
    return ordered[math.ceil(share * len(ordered)) - 1] if ordered else None


def rounded(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: rounded(inner) for key, inner in value.items()}
    if isinstance(value, list):
        return list(map(rounded, value))
    return round(value, 3) if isinstance(value, float) else value


def _waits(outcomes: Iterable[Outcome]) -> list[float]:
    """From the first time that a phone finished sending, so a second attempt counts as waiting."""
    return [one.ended_at - one.last_byte_at for one in outcomes if one.receipt and one.last_byte_at]


def of_waits(outcomes: Iterable[Outcome], until: float | None = None) -> dict[str, list[float | None]]:
    """The median, the p99 and the longest. Waits are cut off at `until`."""
    end = until or math.inf
    counted = [one for one in outcomes if one.receipt]
    spans: dict[str, list[tuple[float | None, float | None]]] = {
        FOR_RECEIPT: [(one.last_byte_at, one.ended_at) for one in counted],
        "from the first try to the first byte": [(one.began_at, one.first_byte_at) for one in counted],
    }
    waits = {
        name: [min(ended, end) - began for began, ended in some if began and ended and began < end]
        for name, some in spans.items()
    }
    return {name: [percentile(some, share) for share in (0.5, 0.99, 1)] for name, some in waits.items()}


def of_restart(records: Mapping[str, Record], killed_at: float) -> Figures:
    """From the death of every server to the receipt of an upload that began later."""
    anew = (
        [one.ended_at for one in record.outcomes if one.receipt and (one.first_byte_at or 0) > killed_at]
        for record in records.values()
    )
    firsts = [min(ends) - killed_at for ends in anew if ends]
    return {"first_model_seconds": min(firsts, default=None), "last_model_seconds": max(firsts, default=None)}


def of_round(record: Record) -> Figures:
    outcomes, ended_at = record.outcomes, min(one.published_at for one in record.generators)
    seconds = ended_at - min(one.started_at for one in record.generators)
    counted = [one for one in outcomes if one.receipt]
    uploaded_gb, waits = sum(one.size_bytes for one in counted) / 1e9, _waits(counted)
    return {
        "acknowledged": len(counted),
        "uploaded_gb": uploaded_gb,
        "round_seconds": seconds,
        "second_half_seconds": ended_at - (percentile((one.ended_at for one in counted), 0.5) or ended_at),
        "uploaded_mb_per_second": 1000 * uploaded_gb / seconds,
        "receipt_p50_seconds": percentile(waits, 0.5),
        "receipt_p99_seconds": percentile(waits, 0.99),
        "sent_gb": sum(one.sent_bytes for one in outcomes) / 1e9,
        "downloaded_gb": sum(one.downloaded_bytes for one in outcomes) / 1e9,
        "downloaded_sealed_gb": sum(one.sealed_bytes for one in outcomes) / 1e9,
        "check_ins": sum(one.check_ins for one in record.generators),
        "results": dict(Counter(one.result for one in outcomes)),
        "generator": _of_generators(record.generators),
    }


def _of_generators(generators: Sequence[Generator]) -> Figures:
    """A worker that is not making an update waits for a server, unless its event loop is saturated."""
    spans = [(one, one.published_at - one.started_at) for one in generators]
    busiest = max(one.loop_core_seconds / seconds for one, seconds in spans)
    making = max(one.making_s / (one.workers * seconds) for one, seconds in spans)
    return {
        "processes": len(generators),
        "core_seconds": sum(one.core_seconds for one in generators),
        "busiest_loop_share": busiest,
        "workers_making_share": making,
        "was_the_limit": busiest > 0.7 or making > 0.5,
    }


def of_timeliness(outcomes: Sequence[Outcome]) -> Figures:
    on_time = Counter(one.maker for one in outcomes if one.on_time)
    counted = Counter(one.maker for one in outcomes if one.on_time and one.receipt)
    return {
        "on_time_counted_share": counted.total() / max(1, on_time.total()),
        "on_time_counted_share_by_maker": {
            maker: counted[maker] / on_time[maker] for maker in sorted(on_time)
        },
    }


def of_kill(outcomes: Sequence[Outcome], killed_at: float) -> Figures:
    """`recovery_seconds` runs until every upload that was open at the kill has its receipt."""
    after = [one for one in outcomes if one.receipt and one.ended_at > killed_at]
    times = sorted([killed_at, *(one.ended_at for one in after)])
    # Later gaps are the round's sparse end, and not the kill's doing.
    gaps = [b - a for a, b in itertools.pairwise(times) if a < killed_at + _KILL_FELT_S]
    caught = [one for one in after if one.first_byte_at and one.first_byte_at <= killed_at]
    were_open = set(map(id, caught))
    spared = [one for one in outcomes if one.receipt and id(one) not in were_open]
    # A duplicate sends twice whether or not a server dies.
    resent = [one.sent_bytes - one.size_bytes for one in after if one.fate != "duplicate"]
    return {
        "receipt_gap_seconds": max(gaps, default=None),
        "recovery_seconds": max((one.ended_at - killed_at for one in caught), default=None),
        "open_uploads": len(caught),
        "their_receipt_p99_seconds": percentile(_waits(caught), 0.99),
        "other_receipt_p99_seconds": percentile(_waits(spared), 0.99),
        "sent_again_gb": sum(resent) / 1e9,
    }
