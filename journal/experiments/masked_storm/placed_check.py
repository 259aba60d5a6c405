"""What placement adds to the other two checkers: arrived bodies, waits and refusals. It uses no product code.

placed_check.py RECORD     prints flags, each beside the faults of its time
"""

# ruff: noqa: E501, SIM102

import itertools
import json
import sys
from collections import Counter, defaultdict
from datetime import datetime
from pathlib import Path

of = defaultdict(list)
for line in Path(sys.argv[1]).read_text().splitlines():
    of[(one := json.loads(line))["kind"]].append(one)
ZERO = of["setup"][0]["t0"]


def key(one):
    return one["model"], one["round"], one["maker"], one["phone"], one["digest"]


def during(began, ended):
    near = [f for f in of["fault"] + of["loss"] if f["t0"] < ended and began < f["t1"]]
    short = [",".join(n[0] + n[-1] for n in f["nodes"]) for f in near]
    return [
        f"{f['what']}({n}) {f['t0'] - ZERO:.1f}-{f['t1'] - ZERO:.0f}"
        for f, n in zip(near, short, strict=True)
    ]


steps, errors = {}, Counter()
for path in Path(of["setup"][0]["folder"]).glob("cluster/*/log.txt"):
    for line in path.read_text(errors="replace").splitlines():
        said = (
            json.loads(line)
            if line.startswith("{") and line.endswith("}")
            else {"level": "error", "event": line}
        )
        if said["level"].lower() in ("error", "critical"):
            errors[path.parent.name[:-2], said["event"][:70]] += 1
        elif said["event"] in ("closing", "sealed", "published"):
            name = (
                said["event"],
                said.get("model", "plain").partition(".")[0],
                said.get("round", said.get("version")),
            )
            at = datetime.fromisoformat(said["time"]).timestamp()
            steps[name] = min(steps.get(name, at), at - said.get("write_s", 0))
answers, ways = defaultdict(list), {key(one): one["way"] for one in of["body"]}
for one in of["put"] + of["look_up"] + of["last_look"]:
    answers[key(one)].append(one)
given = {
    name: min(ts) for name, own in answers.items() if (ts := [o["t1"] for o in own if o["status"] == 200])
}
phones, kept = {name[:4] for name in given}, {(one["model"], one["number"]) for one in of["last_version"]}
print("receipts by way:", dict(Counter(ways[name] for name in given)))

tried = in_time = 0
HAS_LAST_BYTES = any("whole_at" in one for one in of["put"])
for name, own in answers.items():
    puts = sorted((one for one in own if one["kind"] == "put"), key=lambda one: one["t0"])
    closing = steps.get(("closing", *name[:2]))
    if puts and closing and name[:2] in kept and ways[name] in ("usual", "twice", "old_app", "new_app"):
        early_s = closing - puts[0]["t0"]
        tried += 0.15 < early_s < 1
        left = [one["whole_at"] for one in puts[0].get("tries") or puts if "whole_at" in one]
        in_time += bool(left) and 0 < closing - min(left) < 1
        if early_s > (0 if HAS_LAST_BYTES else 1 if "app" in ways[name] else 0.15) and name[:4] not in phones:
            told = [
                (round(o["t0"] - ZERO, 1), o["server"], o.get("reason") or o.get("error")) for o in puts[:5]
            ]
            sealed = steps.get(("sealed", *name[:2]), 0) - ZERO
            when = f"closing {closing - ZERO:.1f} sealed {sealed:.1f}"
            if told[0][2] == "maker_full" or any(
                "cut_phones" in one for one in during(puts[0]["t0"], closing)
            ):
                continue  # It was refused for a stated reason, or may never have arrived.
            if tries := puts[0].get("tries") or (puts if HAS_LAST_BYTES else ()):
                times, words = ("t0", "whole_at", "t1"), ("server", "url", "status", "reason", "error")
                told = [
                    {k: round(one[k] - ZERO, 2) for k in times if k in one}
                    | {k: one[k] for k in words if one.get(k) is not None}
                    for one in tries[:5]
                ]
                if "maker_full" in tries[0].get("error", ""):
                    print("MAKER FULL", *name[:2], ways[name], when, told)
                    continue
                if not any(one.get("whole_at", closing) < closing for one in tries):
                    print("NOT SENT IN TIME", *name[:2], ways[name], when, told)
                    continue
            print("UNCOUNTED", *name[:2], ways[name], when, told, during(puts[0]["t0"] - 5, closing))
print("bodies sent 0.15 to 1 s before a close:", tried)
print("bodies whose last byte left in the second before a close:", in_time)

for model in of["setup"][0]["models"]:
    times = sorted(at for (step, own, _), at in steps.items() if (step, own) == ("published", model))
    for began, ended in itertools.pairwise(times):
        if ended - began > 30 + of["setup"][0]["models"][model]["deadline_s"]:
            asked = [
                o
                for o in of["check_in"]
                if o["model"] == model and began < o["t0"] < ended and o["status"] == 200
            ]
            note = "(compared)" * any(one["reply"].get("compare") for one in asked)
            print(f"NO VERSION {model} {began - ZERO:.0f}-{ended - ZERO:.0f}", note, during(began, ended))

waits = []
for name, at in given.items():
    if ways[name] in ("old_app", "new_app"):
        waits.append((at - (began := min(one["t0"] for one in answers[name])), began, name[0], ways[name]))
for wait_s, began, *whose in sorted(waits)[::-1][:6]:
    print(f"APP WAITED {wait_s:.1f} s from {began - ZERO:.0f}", *whose, during(began - 3, began + wait_s))

calm, beside = Counter(), defaultdict(list)
for one in itertools.chain(
    *(of[k] for k in ("check_in", "put", "look_up", "latest", "release", "status", "figures"))
):
    reason = one.get("reason") or one.get("error")
    if reason in (
        None,
        "stale",
        "conflict",
        "not_received",
        "round_closing",
        "not_found",
        "in_progress",
        "no_longer_known",
    ):
        continue
    if one.get("parted") or (one["kind"] == "put" and ways[key(one)] == "hang_up"):
        continue
    words = one["kind"], reason, (one.get("reply") or {}).get("message", "")[:70]
    if not during(one["t0"] - 8, one["t1"]):
        calm[words] += 1
    for f in of["fault"]:
        if f["t0"] + 10 < one["t0"] and one["t1"] < f["t1"] and len(during(one["t0"] - 10, one["t1"])) == 1:
            if f"aggregator-{one['server']}" not in f["nodes"] or f["what"] in (
                "cut_peers",
                "cut_one_peer",
                "cut_inward",
                "shut_peer_ports",
            ):
                beside[during(one["t0"], one["t1"])[0], *words].append(round(one["t0"] - ZERO))
for words, count in calm.most_common(8):
    print("WITH NO FAULT", count, *words)
for words, times in sorted(beside.items(), key=lambda item: -len(item[1]))[:10]:
    print("SOUND SERVER, 10 s INTO", *words, f"x{len(times)} {min(times)}-{max(times)}")
for one in of["guest"]:
    if one["receipts"] < 4:
        print("GUEST", one["receipts"], one["errors"][:2], during(one["t0"], one["t1"]))
for one in of["cli"]:
    if (one["code"] and one["words"][0] != "release") or one["words"][:2] == ["nodes", "list"]:
        print(
            "COMMAND",
            *one["words"][:2],
            f"{one['t0'] - ZERO:.0f}",
            one["text"][-300:],
            during(one["t0"], one["t1"]),
        )
print("errors logged:", dict(errors))
print("app errors:", Counter(one["words"][:130] for one in of["app_error"]).most_common(6))
idle = [(b["idle"] - a["idle"]) / (b["all"] - a["all"]) for a, b in itertools.pairwise(of["cores"])]
print(
    f"cores idle {sum(idle) / len(idle):.0%}, and under 5% in {sum(one < 0.05 for one in idle)} of {len(idle)} samples"
)
print("tables:", len(list(itertools.groupby(one["table"] for one in of["table"]))), "ended:", bool(of["end"]))
print("provisional batches of claims:", sum(one["batches"] for one in of["provisional"]))
