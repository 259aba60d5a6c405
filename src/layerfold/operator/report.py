"""What the operator's commands show to people."""

import re
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence

from msgspec.structs import asdict
from rich.filesize import decimal

from layerfold.operator import score_report
from layerfold.operator.survey import Outage
from layerfold.operator.tables import table
from layerfold.protocol import shipping_report, wording
from layerfold.protocol.layout import Layout, TensorSpec
from layerfold.protocol.operator import (
    AggregatorHealth,
    HolderHealth,
    NodeHealth,
    Overview,
    Status,
    VersionSummary,
)
from layerfold.protocol.privacy import shown
from layerfold.protocol.turn_reports import Turns

_BAR_CELLS = 30
_FAILURES_SHOWN = 12
_KEPT_BYTES_A_VALUE = 12
"""The weights in every precision, and their average."""


def layout_lines(layout: Layout, assets: Iterable[str]) -> list[str]:
    def columns(specs: Sequence[TensorSpec]) -> list[object]:
        return [len(specs), sum(spec.size for spec in specs), " ".join(sorted({s.dtype for s in specs}))]

    rows = [
        [index, layer.name, *columns(layer.tensors), decimal(4 * layer.size)]
        for index, layer in enumerate(layout.layers)
    ]
    lines = table(["Layer", "Name", "Tensors", "Values", "Type", "In float32"], rows)
    if layout.frozen:
        alike = defaultdict(list)
        for spec in layout.frozen:
            alike[re.sub(r"(?<=\.)\d+(?=\.)", "*", spec.name)].append(spec)
        frozen = [[name if specs[1:] else specs[0].name, *columns(specs)] for name, specs in alike.items()]
        lines += ["", *table(["Frozen", "Tensors", "Values", "Type"], frozen)]
    lines += ["", *(f"Tied: {alias} = {name}" for alias, name in layout.tied.items())]
    return [*lines, f"Other files, which phones can download: {', '.join(assets) or 'none'}"]


def disk_line(layout: Layout, deadline_s: float) -> str:
    version_bytes = _KEPT_BYTES_A_VALUE * sum(layer.size for layer in layout.layers)
    return (
        f"Each version takes up to about {decimal(version_bytes)} on every storage node. That is "
        f"{decimal(round(version_bytes * 86_400 / deadline_s))} a day if rounds last their {deadline_s:g} s, "
        "and more if they are quicker. Every version is kept until you run `layerfold retention`."
    )


def overview_lines(overview: Overview) -> list[str]:
    rows = [
        [
            one.id if one.state == "lost" else one.name,
            one.state,
            *("" if number is None else str(number) for number in (one.version, one.released)),
            shipping_report.utc(one.published_at) if one.published_at else "",
            one.spending,
            "on" * one.has_masks,
        ]
        for one in overview.models
    ]
    lines = table(["Model", "State", "Version", "Release", "Published (UTC)", "Epsilon", "Masks"], rows)
    return [*lines, *overview.privacy_lines]


def status_lines(status: Status) -> list[str]:
    current, settings = status.round, status.round.settings
    release, reach = status.release, shipping_report.reach(status.shipping, status.held, status.makers)
    lines = [
        *([*overview_lines(status.overview), "", f"Model {status.model}"] if status.overview else []),
        f"Version {status.version}"
        + (f" (release {release.number} is version {release.target.version})" if release else ""),
        f"Round {current.number} is {current.phase}{', paused' if status.paused else ''}: "
        f"{current.counted:,} of {settings.goal:,} phones counted, {current.invited:,} invited, "
        f"{current.elapsed_s:.0f} of {settings.deadline_s:.0f} s",
        status.waiting_for,
        *shipping_report.trial_lines(status.shipping, reach),
        *shipping_report.held_lines(status.held),
        *([score_report.headline(status.comparison)] if status.comparison else []),
        *_privacy(status),
        *_masks(status),
        *([f"Kit: {status.kit}"] if status.kit else []),
        *([status.upgrade] if status.upgrade else []),
        *(f"Warning: {warning}" for warning in status.warnings),
    ]
    most = max(current.quorum, *current.by_layer)
    coverage = [
        [index, name, count, "below Q" if count < current.quorum else "", "#" * (count * _BAR_CELLS // most)]
        for index, (name, count) in enumerate(zip(status.layers, current.by_layer, strict=True))
    ][current.first_layer :]
    lines += ["", *table(["Layer", "Name", "Phones", f"Q = {current.quorum}", ""], coverage), ""]
    for title, counts in (("By maker", current.by_maker), ("Refusals", status.refusals)):
        listed = ", ".join(f"{name} {count:,}" for name, count in sorted(counts.items()))
        lines.append(f"{title}: {listed or 'none'}")
    lines += status.dropped_lines + turn_lines(status.last_turns)
    medians = {
        each.version: f"{each.median.loss:.4f}{score_report.basis_note(each, status.scores)}"
        for each in status.scores
        if each.median
    }
    history = [
        [
            str(old.version),
            shipping_report.utc(old.published_at),
            old.phones,
            _layers_at_quorum(old),
            f"{old.close_s:.1f} s" if old.phones else "",
            medians.get(old.version, ""),
            f"{old.evaluation.overall.loss:.4f}" if old.evaluation else "",
            old.evaluation.text if old.evaluation else "",
        ]
        for old in status.history
    ]
    if history:
        header = ["Version", "Published (UTC)", "Phones", "Layers at Q", "Close", "On phones", "Loss", "Text"]
        lines += ["", *table(header, history)]
    servers = [[a.name, a.open_uploads, _role(a)] for a in status.aggregators]
    servers += [[gone.name, 0, f"GONE since {shipping_report.utc(gone.since)} UTC"] for gone in status.absent]
    lines += ["", *table(["Aggregator", "Open uploads", ""], servers), "", *_storage(status.storage)]
    if status.holders:
        lines += ["", *holder_lines(status.holders), ""]
    if (full_in_s := status.disks_full_in_s) is not None:
        hours = full_in_s / 3600
        when = f"{hours:.1f} hours" if hours < 48 else f"{hours / 24:,.0f} days"
        whose = "the pace and retention of this model alone" if status.overview else "this pace and retention"
        lines.append(f"At {whose}, the first disk will be full in {when}.")
    if last := status.backup:
        return [*lines, f"Last backup: version {last.version}, at {shipping_report.utc(last.taken_at)} UTC."]
    return [*lines, "Last backup: none."]


def turn_lines(by_maker: Mapping[str, Sequence[Turns]]) -> list[str]:
    rows = [(maker, row) for maker, turns in by_maker.items() for row in turns]
    if not rows:
        return []
    failed = sorted((one for one in rows if one[1].outcome != "finished"), key=lambda one: -one[1].phones)
    count, total = (sum(row.phones for _, row in some) for some in (failed, rows))
    cells = [[maker, row.app, row.outcome, row.stage, row.phones] for maker, row in failed[:_FAILURES_SHOWN]]
    commonest = ["", *table(["Maker", "App", "Outcome", "During", "Phones"], cells)] if failed else []
    return [
        f"Turns that phones have reported since yesterday: {total:,}, of which {count:,} failed",
        *commonest,
    ]


def _privacy(status: Status) -> list[str]:
    budget, coming = status.round.settings.budget, status.next_settings.budget
    epsilon, rounds = (status.privacy.epsilon, status.privacy.rounds) if status.privacy else (0.0, 0)
    if budget:
        lines = [
            f"Privacy: epsilon {shown(epsilon)} of {budget.epsilon:g}, in {rounds:,} of {budget.rounds:,} "
            f"rounds, at delta {budget.delta:g}."
        ]
    else:
        lines = ["Privacy: off." + f" Earlier rounds spent epsilon {shown(epsilon)}." * bool(status.privacy)]
    if status.unsettled:
        lines.append("Unsettled since a recovery: more may have been spent.")
    if coming != budget:
        before, after = (asdict(each) if each else {} for each in (budget, coming))
        changes = ", ".join(f"{name} {value:g}" for name, value in after.items() if before.get(name) != value)
        lines.append(f"From round {status.round.number + 1}, privacy changes: {changes or 'off'}.")
    if status.unprotected:
        runs = (str(first) if first == last else f"{first} to {last}" for first, last in status.unprotected)
        lines.append(f"Rounds that had, or may have had, no privacy: {', '.join(runs)}.")
    return lines


def _masks(status: Status) -> list[str]:
    masks, coming = status.round.settings.masking, status.next_settings.masking
    lines = (
        [f"Masks: {status.round.mask_bits} bits, in buckets of {masks.least_phones} phones or more."]
        if masks
        else []
    )
    if bool(coming) != bool(masks):
        lines.append(f"From round {status.round.number + 1}, masks are {'on' if coming else 'off'}.")
    if coming and not masks:
        lines.append("Run `layerfold backup FOLDER` now, since an older backup does not know of them.")
    return lines


def holder_lines(holders: Sequence[HolderHealth]) -> list[str]:
    rows = [[one.name, one.url, f"NOT READY: {one.trouble}" if one.trouble else "ready"] for one in holders]
    return table(["Key holder", "Address", "State"], rows)


def _role(aggregator: AggregatorHealth) -> str:
    return "NOT READY" if aggregator.trouble else "leader" if aggregator.leader else ""


def _layers_at_quorum(version: VersionSummary) -> str:
    if event := wording.event(version.reverted_to, version.taken_from, version.recovered_from):
        return event
    reached = sum(count >= version.quorum for count in version.by_layer)
    return f"{reached} of {len(version.by_layer) - version.first_layer}" if version.phones else ""


def outage_lines(outage: Outage) -> list[str]:
    version = [] if outage.version is None else [f"Version {outage.version}"]
    return [
        *version,
        outage.waiting_for,
        "",
        *outage.aggregator_errors,
        "",
        *_storage(outage.storage),
    ]


def _storage(nodes: Sequence[NodeHealth]) -> list[str]:
    own = [node for node in nodes if node.holds == "ledger"]
    lines = _nodes("Storage", [node for node in nodes if node not in own])
    return [*lines, "", *_nodes("Ledger", own)] if own else lines


def _nodes(title: str, nodes: Sequence[NodeHealth]) -> list[str]:
    rows = [
        [
            "?" if node.name == node.url else node.name,
            node.url,
            "" if node.free_bytes is None else decimal(node.free_bytes),
            node.detail if node.ready else f"NOT READY: {node.detail}",
        ]
        for node in nodes
    ]
    return table([title, "Address", "Free", "State"], rows)
