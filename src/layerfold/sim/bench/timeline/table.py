"""A timeline as Markdown."""

from collections.abc import Iterable, Mapping, Sequence
from typing import Any

from layerfold.sim.bench.figures import Figures

_SHARES = {
    "computing": "Computing",
    "kernel": "Sending, and other kernel work",
    "queued": "Waiting for a core",
    "disk": "On disk",
    "stopped": "Frozen",
    "waiting": "Waiting for others",
    "loop_running": "Busiest event loop: ready or running",
    "loop_locked": "Busiest event loop: waiting for a lock",
}
_COUNTED = {
    "downloads": "{downloaded_gb} GB × (cipher + send)",
    "uploads": "{uploaded_gb} GB × (receive + cipher + hash), and one add for each value",
    "commits": "{committed_gb} GB × (cipher + hash + {copies} copies over TLS to disk)",
    "requests": "{connections} handshakes, {check_ins} checks and {receipts} signatures",
    "closes": "{parameters} values × 12 passes, {step_gflop} GFLOP, and {version_gb} GB saved as commits are",
}


def _cell(value: Any) -> str:
    if isinstance(value, Mapping):
        return ", ".join(f"{name} {_cell(inner)}" for name, inner in value.items()) or "none"
    if isinstance(value, list):
        return " + ".join(map(_cell, value))
    if isinstance(value, int | float):
        return f"{value:,.0f}" if abs(value) >= 100 else f"{value:.3g}"
    return "" if value is None else str(value)


def _table(heads: Sequence[str], rows: Iterable[Sequence[Any]]) -> str:
    lines = [heads, ["---"] * len(heads), *([_cell(value) for value in row] for row in rows)]
    return "\n".join(f"| {' | '.join(line)} |" for line in lines)


def _limits(result: Figures, timeline: Figures) -> str:
    floor, work = timeline["floor_core_seconds"], timeline["work"]
    least_s = sum(floor.values())
    amounts = work | {
        name.replace("bytes", "gb"): amount / 1e9 for name, amount in work.items() if "bytes" in name
    }
    amounts["step_gflop"] = work["step_flops"] / 1e9
    words = {name: _cell(amount) for name, amount in amounts.items()}
    cores = timeline["cores"]
    return _table(
        ["", "Measured", "Limit", "How it is counted"],
        [
            [
                "Seconds",
                timeline["seconds"],
                timeline["phones_seconds"],
                "The last counted phone's last byte",
            ],
            ["... if phones were instant", None, least_s / cores, f"The next row's limit over {cores} cores"],
            ["Core-seconds", result["server_core_seconds"], least_s, "The sum of these:"],
            *([f"... {name}", None, floor[name], _COUNTED[name].format(**words)] for name in floor),
        ],
    )


def _activity(activity: Mapping[str, Figures]) -> str:
    rows = (
        [title, *(f"{100 * shares[name]:.1f}" if name in shares else None for shares in activity.values())]
        for name, title in _SHARES.items()
    )
    return _table(["% of the time, until 90% of receipts", *activity], rows)


def markdown(result: Figures) -> str:
    """`result` is a bench's, with its `timeline`. That of slices has no figures from /proc."""
    timeline = result["timeline"]
    closes = timeline["slowest_closes"]
    notes = {
        "Verified": "yes" if result["verified"] else f"NO: {result['problems']}",
        "The slowest 1% of receipts": timeline["slowest_receipts"],
        "The last tenth of the phones": timeline["last_phones"]["last"],
        "The other phones": timeline["last_phones"]["rest"],
        "Aggregators' warnings": timeline["warnings"],
        "The fault": result.get("kill", {}),
        "The restart": result.get("restart", {}),
    }
    parts = [
        _table(
            ["Seconds", "Half", "90%", "Last"], ([name, *ends] for name, ends in timeline["phases"].items())
        ),
        _table(
            ["Waits, s", "Typical", "Slowest 1%", "Longest"],
            ([name, *waits] for name, waits in timeline["waits"].items()),
        ),
        _table(
            [
                "Slowest closes",
                "Values",
                "Phones",
                "Seal + reduce + publish, s",
                "Beside",
                "Last reducer",
                "Warnings",
            ],
            (list(one.values()) for one in closes),
        ),
    ]
    if "activity" in timeline:
        parts = [_limits(result, timeline), *parts, _activity(timeline["activity"])]
        notes |= {
            "The new versions": timeline["versions"],
            "Core-seconds by role": result["core_seconds_by_role"],
            "Aggregators' core-seconds by thread": result["aggregator_core_seconds_by_thread"],
            "At the servers": {
                name: timeline[name] for name in ("commits", "mean_commit_seconds", "mean_receipt_seconds")
            },
            "Refusals": timeline["refusals"],
            "Prices, ns": timeline["prices_ns"],
            "The busiest load process's loop": result["generator"]["busiest_loop_share"],
        }
    return "\n\n".join([*parts, "\n".join(f"- {name}: {_cell(value)}" for name, value in notes.items())])
