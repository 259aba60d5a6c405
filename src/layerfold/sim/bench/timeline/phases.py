"""When each phase of a round ended, and why the last were last. It reads phones' records and logs."""

import itertools
import json
import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from datetime import datetime
from typing import Any, NamedTuple

from layerfold.protocol import model_ids
from layerfold.protocol.settings import RoundSettings
from layerfold.sim.bench.faults import Struck
from layerfold.sim.bench.figures import Figures, percentile
from layerfold.sim.bench.load import Record
from layerfold.sim.phones.outcomes import Outcome

_FELT_S = 5.0
"""After a fault's end."""
_SLOWEST_SHOWN = 3


class Event(NamedTuple):
    at: float
    server: str
    name: str
    model: str
    fields: dict[str, Any]


class Close(NamedTuple):
    """Unix seconds. A step whose line died with its server has the next step's time."""

    closing: float
    sealed: float
    reduced: float
    published: float
    reducers: list[Event]


def read_events(logs: Mapping[str, str], since: float) -> list[Event]:
    """`logs` has each aggregator's text, by its name."""
    events = []
    for server, text in logs.items():
        for line in text.splitlines():
            with suppress(ValueError, KeyError, TypeError):  # A traceback, or a line that a kill cut short.
                fields = json.loads(line)
                at = datetime.fromisoformat(fields["time"]).timestamp()
                model = fields.get("model", "")
                events.append(Event(at, server, fields["event"], model_ids.name_of(model), fields))
    return sorted((one for one in events if one.at >= since), key=lambda one: one.at)


def closes(records: Mapping[str, Record], events: Sequence[Event]) -> dict[str, Close]:
    found = {}
    for model, record in records.items():
        steps = defaultdict[str, list[Event]](list)
        for one in events:
            number = one.fields.get("round", one.fields.get("version"))
            if (one.model, number) == (model, record.manifest.version):
                steps[one.name].append(one)
        seen_at = min(one.published_at for one in record.generators)
        published = min((one.at for one in steps["published"]), default=seen_at)
        reducers = [one for one in steps["reduced"] if one.at <= published]
        reduced = max((one.at for one in reducers), default=published)
        sealed = min((one.at for one in steps["sealed"]), default=reduced)
        closing = min((one.at for one in steps["closing"]), default=sealed)
        found[model] = Close(closing, sealed, reduced, published, reducers)
    return found


def spread(values: Iterable[float]) -> list[float | None]:
    """Half, 90% and the last."""
    every = list(values)
    return [percentile(every, share) for share in (0.5, 0.9, 1.0)]


def _counted(record: Record) -> list[Outcome]:
    return [one for one in record.outcomes if one.receipt and one.last_byte_at]


def ends(records: Mapping[str, Record], closed: Mapping[str, Close], began_at: float) -> Figures:
    """The first four are from the start of the load. The others are lengths."""
    counted = [_counted(record) for record in records.values()]
    every = closed.values()
    reducing = defaultdict[str, list[float]](list)
    for close in every:
        for one in close.reducers:
            reducing[one.server].append(one.at - close.sealed)
    return {
        "receipts, over phones": spread(one.ended_at - began_at for some in counted for one in some),
        "last receipt, over models": spread(
            max(one.ended_at for one in some) - began_at for some in counted if some
        ),
        "sealed, over models": spread(one.sealed - began_at for one in every),
        "published, over models": spread(one.published - began_at for one in every),
        "closing to sealed, over models": spread(one.sealed - one.closing for one in every),
        "sealed to reduced, over models": spread(one.reduced - one.sealed for one in every),
        "sealed to reduced, over aggregators": spread(map(max, reducing.values())),
        "reduced to published, over models": spread(one.published - one.reduced for one in every),
        "the whole close, over models": spread(one.published - one.closing for one in every),
    }


def overdue(
    records: Mapping[str, Record], closed: Mapping[str, Close], rules: Mapping[str, RoundSettings]
) -> list[float | None]:
    """From a round's goal or deadline to its version. It includes waits for a quorum, or a turn to close."""

    def due_at(model: str) -> float:
        record, settings = records[model], rules[model]
        full_at = sorted(one.ended_at for one in _counted(record))[settings.goal - 1 :][:1]
        deadline_at = min(one.started_at for one in record.generators) + settings.deadline_s
        return min(*full_at, deadline_at, closed[model].closing)

    return spread(close.published - due_at(model) for model, close in closed.items())


def _cause(outcome: Outcome, struck: Struck, closed: Iterable[Close]) -> str:
    """The first that fits. All but the phone's own doing are coincidences in time, and no proof."""
    began_at = outcome.first_byte_at or outcome.ended_at
    if struck.at and outcome.ended_at > struck.at and began_at < (struck.over_at or struck.at) + _FELT_S:
        return "in the fault"
    if outcome.fate == "lost_receipt":
        return "lost its answer"
    if any(began_at < one.published and outcome.ended_at > one.closing for one in closed):
        return "in a close"
    return "sent again" if outcome.sent_bytes > outcome.size_bytes else "waited for its commit"


def slowest_receipts(records: Mapping[str, Record], closed: Mapping[str, Close], struck: Struck) -> Figures:
    """The slowest hundredth, by cause, until every server was killed."""
    end = struck.all_killed_at or math.inf
    counted = [one for record in records.values() for one in _counted(record) if one.ended_at < end]
    counted.sort(key=lambda one: (one.last_byte_at or 0) - one.ended_at)
    slowest = counted[: 1 + len(counted) // 100]
    return dict(Counter(_cause(one, struck, closed.values()) for one in slowest).most_common())


def last_phones(records: Mapping[str, Record]) -> Figures:
    """Medians for the last tenth of the phones, and for the rest."""
    counted = sorted(
        (one for each in records.values() for one in _counted(each)), key=lambda one: one.ended_at
    )
    cut = len(counted) * 9 // 10

    def medians(some: Sequence[Outcome]) -> Figures:
        times = [(one.began_at or 0, one.last_byte_at or 0, one.ended_at) for one in some]
        return {
            "sending_s": statistics.median(sent - began for began, sent, _ in times),
            "receipt_s": statistics.median(ended - sent for _, sent, ended in times),
        }

    return {"last": medians(counted[cut:]), "rest": medians(counted[:cut] or counted)}


def slowest_closes(
    records: Mapping[str, Record], closed: Mapping[str, Close], events: Sequence[Event]
) -> list[Figures]:
    def account(model: str, close: Close) -> Figures:
        last = max(close.reducers, key=lambda one: one.at, default=None)
        during = [one for one in events if one.model == model and close.closing <= one.at <= close.published]
        return {
            "model": model,
            "parameters": sum(layer.size for layer in records[model].manifest.layout.layers),
            "phones": len(_counted(records[model])),
            "steps_s": [after - before for before, after in itertools.pairwise(close[:4])],
            "beside": sum(
                one.closing < close.published and close.closing < one.published for one in closed.values()
            )
            - 1,
            "last_reducer": last and {"name": last.server} | _lengths(last),
            "warnings": warnings(during),
        }

    ordered = sorted(closed.items(), key=lambda pair: pair[1].closing - pair[1].published)
    return [account(model, close) for model, close in ordered[:_SLOWEST_SHOWN]]


def _lengths(event: Event) -> Figures:
    return {name: value for name, value in event.fields.items() if name.endswith("_s") or name == "replayed"}


def warnings(events: Iterable[Event]) -> dict[str, int]:
    return dict(Counter(one.name for one in events if one.fields.get("level") in ("warning", "error")))
