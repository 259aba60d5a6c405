# ruff: noqa
"""report.py FETCHED NAME [KILLED_AT] [STEP_S]: a round's course in time, and what each machine did until 90% of receipts."""

import gzip, json, os, sys
from collections import Counter, defaultdict
from pathlib import Path

import msgspec

from layerfold.sim.bench import figures
from layerfold.sim.bench.faults import Struck
from layerfold.sim.bench.load import Record, by_model
from layerfold.sim.bench.timeline import activity, phases, table, watch

root, name = Path(sys.argv[1]), sys.argv[2]
killed_at = float(sys.argv[3]) or None if len(sys.argv) > 3 else None
step = float(sys.argv[4]) if len(sys.argv) > 4 else 12
text = lambda path: gzip.decompress(path.read_bytes()).decode(errors="replace")
found = by_model(
    msgspec.json.decode(line, type=Record)
    for path in root.glob(f"*/slice-{name}.json.gz")
    for line in text(path).splitlines()
)
logs = {path.name[:-7]: text(path) for path in root.glob("*/a*.log.gz")}
outcomes = [one for record in found.values() for one in record.outcomes]
counted = [one for one in outcomes if one.receipt and one.last_byte_at]
t0 = min(one.started_at for record in found.values() for one in record.generators)
timeline = watch.of_records(found, logs, Struck(at=killed_at))
end = t0 + timeline["seconds"]
timeline["warnings"] = phases.warnings(one for one in phases.read_events(logs, t0) if one.at < end)
print(
    "t0",
    t0,
    "counted",
    sum(bool(one.receipt) for one in outcomes),
    "GB",
    round(sum(one.size_bytes for one in counted) / 1e9, 1),
    Counter(one.result for one in outcomes),
)
print(
    "check-ins",
    sum(one.check_ins for r in found.values() for one in r.generators),
    "connections",
    sum(one.connections for r in found.values() for one in r.generators),
    "busiest load loop",
    round(
        max(
            one.loop_core_seconds / (one.published_at - one.started_at)
            for r in found.values()
            for one in r.generators
        ),
        2,
    ),
    watch._of_versions(found),
)
print(
    table.markdown(
        {
            "timeline": timeline,
            "verified": False,
            "problems": "not checked here",
            "kill": figures.of_kill(outcomes, killed_at) | {"at": killed_at - t0} if killed_at else {},
        }
    )
)
closed = phases.closes(found, phases.read_events(logs, t0))
size = lambda model: sum(one.size for one in found[model].manifest.layout.layers) / 1e6
print(
    "model:Mvalues/phones/closing at/close s",
    *(
        f"{m}:{size(m):.1f}/{found[m].manifest.round.phones}/{c.closing - t0:.0f}/{c.published - c.closing:.1f}"
        for m, c in sorted(closed.items(), key=lambda p: size(p[0]))
    ),
)
samples = {
    path.parent.name: rows
    for path in sorted(root.glob("*/samples.jsonl.gz"))
    if (rows := [json.loads(line) for line in text(path).splitlines() if line.endswith("}")])
}
role = lambda rows: next(
    (key.split(":")[0] for row in rows[::20] for key in row["states"] if not key.startswith("etcd")), "other"
)
roles = {host: role(rows) for host, rows in samples.items()}


def flat(row):
    net = max((v for k, v in row["net"].items() if k == os.environ.get("RIG_LINK", "eth0")), default=[0, 0])
    return (
        row["metrics"]
        | {f"cpu.{k}": v for k, v in row["cpu"].items()}
        | {f"th.{k}": v for k, v in row["threads"].items()}
        | {
            "t": row["t"],
            "in": net[0],
            "out": net[1],
            "segs": row["tcp"][0],
            "re": row["tcp"][1],
            "opens": row["tcp"][2],
            "written": row["disk"][0],
            "busy": row["disk"][1],
        }
    )


def grown(host, a, b):
    """Counters' growth, across restarts and failed scrapes."""
    total, last = Counter(), {}
    for row in samples[host]:
        if row["t"] > b:
            break
        if row["t"] > a - 20:
            for key, value in (now := flat(row)).items():
                if row["t"] > a:
                    was = last.get(key, 0 if "{" in key and any("{" in k for k in last) else value)
                    total[key] += value - was if value >= was or key.startswith("cpu") else value
            last |= now
    total["t"] = total["t"] or 1e-9
    return total


def labelled(total, prefix):
    return {
        key.split('"')[1]: round(v) for key, v in total.most_common() if key.startswith(prefix) and v >= 1
    }


of = lambda kind: [host for host in samples if roles[host] == kind]
print(
    "\n  t | began/s receipts/s p50 p99 | loops % | commit s | in, out of a node Mbit/s | check-ins | refusals"
)
for a in range(0, int(end - t0) + 1, int(step)):
    a += t0
    waits = [one.ended_at - one.last_byte_at for one in counted if a <= one.last_byte_at < a + step] or [0]
    each = [grown(host, a, a + step) for host in of("aggregator")]
    total = sum(each, Counter())
    nodes = [grown(host, a, a + step) for host in of("storage")]
    print(
        f"{a - t0:4.0f} | {sum(a <= (one.began_at or 0) < a + step for one in outcomes) / step:4.0f} {sum(a <= one.ended_at < a + step for one in counted) / step:4.0f} {figures.percentile(waits, 0.5):4.1f} {figures.percentile(waits, 0.99):5.1f} |",
        *(f"{100 * one['th.loop'] / one['t']:3.0f}" for one in each),
        f"| {total['commit_seconds_sum'] / (total['commit_seconds_count'] or 1):.2f} |",
        *(f"{max(one[way] / one['t'] for one in nodes) * 8e-6:4.0f}" for way in ("in", "out")),
        "|",
        *(f"{k[:7]}={v}" for k, v in labelled(total, "check_ins").items()),
        "|",
        *(f"{k}={v}" for k, v in labelled(total, "refusals").items() if v > 30),
    )
t90 = figures.percentile((one.ended_at for one in counted), 0.9)
print(
    "\nuntil 90%: host role | machine busy%, steal%, iowait% | cores: loop handshakes uploads all etcd | Mbit/s in out, resent % | disk MB/s, busy% | least free GB, most rss GB | updates"
)
for host, rows in samples.items():
    g = grown(host, t0, t90)
    cpu, t = sum(v for k, v in g.items() if k.startswith("cpu.")) or 1, g["t"]
    during = [row for row in rows if t0 <= row["t"] <= end] or rows
    print(
        host,
        roles[host][:4],
        f"| {100 - 100 * (g['cpu.idle'] + g['cpu.iowait'] + g['cpu.steal']) / cpu:.0f} {100 * g['cpu.steal'] / cpu:.0f} {100 * g['cpu.iowait'] / cpu:.0f} |",
        *(f"{g['th.' + k] / t:.2f}" for k in ("loop", "handshakes", "uploads", "all", "etcd")),
        f"| {g['in'] * 8e-6 / t:.0f} {g['out'] * 8e-6 / t:.0f} {100 * g['re'] / (g['segs'] or 1):.1f} | {g['written'] / 1e6 / t:.0f} {g['busy'] / 10 / t:.0f} | {min(row['free'] for row in during) / 1e9:.1f} {max(row['threads'].get('rss', 0) for row in during) / 1e9:.1f} | {g['updates_total']:.0f}",
        *(
            f"{k}={g[p + '_sum'] / g[p + '_count']:.3f}x{g[p + '_count'] / t:.0f}/s"
            for k, p in (
                ("write", "storage_write_seconds"),
                ("wal", "etcd_disk_wal_fsync_duration_seconds"),
                ("commit", "commit_seconds"),
            )
            if g[p + "_count"]
        ),
    )
for kind in "aggregator", "storage":
    total = sum((grown(host, t0, end) for host in of(kind)), Counter())
    print(
        kind,
        "core-s",
        {k[3:]: round(v) for k, v in total.items() if k.startswith("th.") and k != "th.rss"},
        {
            k: round(total[k] / 1e9, 1)
            for k in (
                "commit_bytes_total",
                "upload_bytes_total",
                "spooled_bytes_total",
                "storage_stored_bytes_total",
                "in",
                "out",
            )
            if total[k]
        },
        "commits",
        total["commit_seconds_count"],
        "opens",
        total["opens"],
        labelled(total, "passed_on"),
        labelled(total, "refusals"),
        labelled(total, "check_ins"),
    )
processes = defaultdict(lambda: defaultdict(Counter))
for host, rows in samples.items():
    for row in rows:
        for key, amounts in row["states"].items() if t0 <= row["t"] <= t90 else ():
            processes[key.split(":")[0]][host, key].update(amounts)
print(
    table._activity(
        {kind: activity._shares(kind, [*some.values()]) for kind, some in sorted(processes.items())}
    )
)
if len(sys.argv) > 5:  # The prices of `floors.measure` on one of the machines, and the copies of each byte.
    from types import SimpleNamespace

    from layerfold.sim.bench.timeline import floors

    committed = sum(grown(host, t0, end)["commit_bytes_total"] for host in of("aggregator"))
    work = watch.Watch._work(
        SimpleNamespace(
            _counters=SimpleNamespace(totals={"commit_bytes_total": committed}), _copies=float(sys.argv[6])
        ),
        found,
    )
    print(
        work,
        floors.core_seconds(work, floors.Prices(*json.loads(sys.argv[5]))),
        "last byte",
        timeline["phones_seconds"],
    )
