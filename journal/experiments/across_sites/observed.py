# ruff: noqa
"""Runs `layerfold`, and prints every 3 s why it refused, and the state of each window that has a line."""

import json, runpy, sys, threading, time, weakref
from collections import Counter
from layerfold.aggregator.admission import commits
from layerfold.protocol.reasons import Refusal

why, windows, kept_out = Counter(), weakref.WeakSet(), Counter()
refuse, make, admits = Refusal.__init__, commits.Commits.__init__, commits.Commits.admits


def counted(self, reason, message, *more, **named):
    why[f"{reason.value}: {message[:60]}"] += 1
    refuse(self, reason, message, *more, **named)


def noted(self, *given):
    make(self, *given)
    windows.add(self)


def judged(self, *given, **named):
    kept_out[id(self), answer := admits(self, *given, **named)] += 1
    return answer


def tell():
    while not time.sleep(3):
        lines = [
            {
                "id": id(w) % 99991,
                "out": kept_out[id(w), False],
                "in": kept_out[id(w), True],
                "places": round(w._places, 1),
                "wait_s": round(w._wait_s, 1),
                "waiting": len(w.waiting),
                "coming": len(w._coming),
                "others_s": round(w._others_s, 2),
                "servers": w._servers,
                "commits": [(c.updates, round(c.seconds, 2)) for c in w.speed.recent[-4:]],
            }
            for w in list(windows)
            if kept_out[id(w), False]
        ]
        if why:
            print("observed", json.dumps({"t": round(time.time()), "why": why, "windows": lines}), flush=True)
        why.clear(), kept_out.clear()


Refusal.__init__, commits.Commits.__init__, commits.Commits.admits = counted, noted, judged
threading.Thread(target=tell, daemon=True).start()
runpy.run_module("layerfold", run_name="__main__")
