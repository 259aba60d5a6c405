"""Judges a record of `pressure.py`: all that `core_check.py` does, and the promises about pressure."""

import json
import sys
from collections import Counter, defaultdict
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "masked_storm"))
import core_check

IDLE_S, SLACK_S = 30, 6
FINAL = {"garbage": {"bad_format", "too_large"}, "forged": {"bad_ticket"}, "huge": {"too_large"}}


class Check(core_check.Check):
    def __init__(self, events):
        super().__init__(events)
        self.bad_phones()
        self.bounds()

    def bad_phones(self):
        hashed = defaultdict(list)
        for one in self.of["bad"]:
            way, reason, took_s = one["way"], one.get("reason"), one["t1"] - one["t0"]
            name = way, one["model"], one.get("reply") or one.get("error"), f"{took_s:.1f} s", self.at(one)
            self.counts[f"{way}: {reason or one.get('error')}"] += 1
            self.must(one["status"] != 200, "K5 W12 W13", *name)
            self.must(not one.get("final") or reason in {"stale", *FINAL.get(way, ())}, "W3 W4", *name)
            self.must(reason != "idle_timeout" or took_s >= IDLE_S - 1, "K24 early", *name)
            if reason == "digest_mismatch":
                hashed[one["phone"]].append(one)
            if self.is_hit(one):
                continue
            if way in ("stall", "silent", "last_byte"):
                self.must(self.see("s of a stalled upload", took_s) < IDLE_S + SLACK_S, "K24 late", *name)
            if way in ("huge", "forged"):
                self.must(self.see("s to refuse by headers", took_s) < 4, "W5 W14", *name)
            self.must(way != "trickle" or reason != "idle_timeout", "K24 moving", *name)
        for phone, own in hashed.items():  # Two windows can meet.
            is_quick = own[-1]["t1"] - own[0]["t0"] < 10 and not self.is_hit(own[-1], 10)
            self.must(not is_quick or len(own) <= 20, "K24 rate", phone, len(own))
        for one in self.of["slow_read"]:
            self.counts[f"stalled reads with {one['code']}"] += 1
            self.must(one["name"].endswith(one["digest"]) or one["code"] in (429, 503), "V3 W8", one)
        for one in self.of["driver_error"]:
            self.must(False, "the driver", one["words"])

    def bounds(self):
        most_gb = json.loads(self.setup["options"]["aggregator"]).get("memory_gb", 4)
        for one in self.of["memory"]:
            self.must(self.see("GB of an aggregator", one["bytes"] / 1e9) <= most_gb, "C30", one)
        for one in self.of["put"]:
            if one.get("reason") == "overloaded":
                self.counts[f"{one['model']} overloaded: {one['reply'].get('message')}"] += 1
        self.counts.update(f"fault {one['what']}" for one in self.of["fault"])
        logged = json.dumps(self.logs)
        self.must(not any(one["reply"]["ticket"] in logged for one in self.invited[::10]), "K6", "a ticket")


if __name__ == "__main__":
    check, shown = Check(core_check.read(sys.argv[1])), Counter()
    for name, value in sorted({**check.counts, **check.most}.items()):
        print(f"{value:>10} {name}")
    for promises, words in check.wrong:
        shown[promises] += 1
        if shown[promises] <= 4:
            print(f"BROKEN {promises}: {words}")
    print("violations:", dict(shown))
    sys.exit(bool(shown))
