"""`masked_storm/core_check.py` for a record made with `--settings '{"learning.optimiser": "mean"}'`.

It fits each masked step without noise to every delta that was sent in that round and the one before. A counted phone's part
must be its weight's, and any other's nothing. With `--plant` it forgets one phone a layer, and must notice.
"""

# ruff: noqa: E501

import sys
from collections import Counter
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).parent.parent / "masked_storm"))
import core_check


class Check(core_check.Check):
    def step(self, name, one, base, at, parts):
        settings, outcome = self.models[one["model"]], one["manifest"]["round"]["layers"][at]
        self.states.clear()  # `mean` has none.
        super().step(name, one, base, at, parts)
        if "masks.bits" not in settings or "privacy" not in settings:  # Its total is exact, or it has noise.
            return
        number, weight = one["manifest"]["version"], sum(part["weight"] for part in parts.values())
        sent = [*self.sent[one["model"], number], *self.sent[one["model"], number - 1]]
        by_seed = {
            self.bodies[key]["seed"]: key for key in [*sent, *parts] if at in self.bodies[key]["layers"]
        }
        keys = list(by_seed.values())
        deltas = np.array(
            [
                core_check.delta(seed, at, self.width, self.bodies[key]["scale"])
                for seed, key in by_seed.items()
            ],
            "f8",
        )
        step = (self.weights(one, at) - self.weights(base, at)) / outcome["rate"]
        fitted = np.linalg.solve(deltas @ deltas.T, deltas @ step) * len(parts)
        due = np.array([parts[key]["weight"] * len(parts) / weight if key in parts else 0 for key in keys])
        if "--plant" in sys.argv:
            due[due.argmax()] = 0
        self.counts.update(
            {"fitted layers": 1, "fitted parts": len(parts), "fitted absences": len(keys) - len(parts)}
        )
        for key, off in zip(keys, fitted - due, strict=True):
            self.must(self.see("fitted error", abs(off)) < 0.4, "B1 B5 M2", name, key, "is off by", off)


check = Check(core_check.read(sys.argv[1]))
for promises, words in check.wrong[:20]:
    print(f"BROKEN {promises}: {words}")
print(dict(Counter(promises for promises, _ in check.wrong)), dict(check.counts), dict(check.most), sep="\n")
sys.exit(bool(check.wrong))
