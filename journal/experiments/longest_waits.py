"""The longest waits for a final answer in a kept run of `layerfold chaos`, with every request and the faults.

python journal/experiments/longest_waits.py DIR/RUN [HOW_MANY]
"""

import json
import sys
from collections import defaultdict
from pathlib import Path

run, most = Path(sys.argv[1]), int(sys.argv[2]) if sys.argv[2:] else 3
RESTS_S = 1.05
"""A phone that is still trying rests no longer than this."""


def read(folder):
    return [json.loads(line) for line in (folder / "record.jsonl").read_text().splitlines()]


def problem(one):
    return json.loads(one["answer"]) if one.get("status", 0) not in (0, 200) else {}


def is_settled(one):
    return one.get("status") == 200 or (problem(one) and problem(one).get("retry_after_s") is None)


def origin_s(folder):
    """Each model's record has its own clock. Its first file is written a moment after that starts."""
    return min(one.stat().st_mtime for one in (folder / "files").iterdir())


waits, notes = [], [one for one in read(run) if one["type"] == "Note"]
for folder in run, *run.glob("models/*"):
    by_update, later_s = defaultdict(list), origin_s(folder) - origin_s(run)
    for one in read(folder):
        if one["type"] == "Exchange" and one["ask"] in ("upload", "lookup"):
            by_update[one["subject"]].append(
                one | {key: one[key] + later_s for key in ("began_s", "ended_s")}
            )
    for asks in by_update.values():
        tries = []
        for one in sorted(asks, key=lambda one: one["began_s"]):
            tries = [*tries, one] if tries and one["began_s"] < tries[-1]["ended_s"] + RESTS_S else [one]
            if is_settled(one):
                waits.append((one["ended_s"] - tries[0]["began_s"], folder.name, tries))
                break
waits.sort(key=lambda wait: -wait[0])
print(
    len(waits), "updates; longest:", [(round(s, 1), round(tries[0]["began_s"])) for s, _, tries in waits[:15]]
)
for wait_s, model, tries in waits[:most]:
    print(f"\n{wait_s:.1f} s in {model}")
    began_s, ended_s = tries[0]["began_s"], tries[-1]["ended_s"]
    lines = [(one["at_s"], f"# {one['clock']} {one['text']}") for one in notes]
    lines = [line for line in lines if began_s - 8 < line[0] < ended_s + 2]
    for one in tries:
        said = " ".join(str(problem(one).get(key, "")) for key in ("reason", "message"))
        took = f"{one['ended_s'] - one['began_s']:.1f} s"
        lines.append(
            (one["began_s"], f"{one['ask']} {one['server'][7:]} {took} {one.get('status', 0)} {said}")
        )
    for at_s, text in sorted(lines):
        print(f"  {at_s:6.1f} {text[:170]}")
