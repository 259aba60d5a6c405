"""Unequal makers on a transformer and real text: `journal/unequal-makers.md`. It prints one line of JSON.

    python -m journal.experiments.unequal_on_text CASE SEED [twin] [FIELD=JSON ...]

For release 0.7.0's rule, put that checkout's `src` first in PYTHONPATH.
The case `usual` is the study's own fleet.
"""

import json
import sys
from collections import Counter

import msgspec
import numpy as np

from benchmarks.study import masked, rounds
from benchmarks.study.run import Run
from layerfold.protocol.masking import MaskSettings
from layerfold.protocol.messages import Profile
from layerfold.sim.phones.population import MAKER_SHARES

CHEAP, PUSHER = 16, 2
CASES = {  # For each maker: its share of the phones, their reach, and the examples that they state.
    "cheap": [(1 / 3, CHEAP, 1), (1 / 3, 0, 1), (1 / 3, 0, 1)],
    "examples": [(0.36, 0, 3), *[(0.08, 0, 1)] * 8],
    "pusher": [(0.48, 0, 1), (0.05, 0, 1), (0.47, 0, 1)],
    "masked": [(1 / 3, 0, 1)] * 3,
}
case, seed, *more = sys.argv[1:]
is_twin, makers = "twin" in more, CASES.get(case)
is_pushed, named = case in ("pusher", "masked"), Counter()


class Fleet:
    """A pusher's twin has no push. Any other deals the same phones out evenly among the names."""

    def __init__(self, run, _):
        rng, count = np.random.default_rng(run.seed), len(makers)
        self.writer = rng.choice(count, rounds.FLEET, p=[one[0] for one in makers])
        names = rng.integers(count, size=rounds.FLEET) if is_twin and not is_pushed else self.writer
        self.kind = names * count + self.writer
        # The budget that a profile states is not used, so it carries the phone's examples.
        self.kinds = [(str(name), Profile(3 + own[2], own[1])) for name in range(count) for own in makers]
        self.budgets, self.reaches = np.full(count**2, 4), np.tile([own[1] for own in makers], count)
        self.pushes = np.tile(np.arange(count) == PUSHER, count)


class Watched(masked.Masked if case == "masked" else rounds.Training):
    def uploads(self, *arguments):
        policy = self.server.policy
        named.update(f"{one.maker} {one.kind}" for one in policy.concerns())
        if case == "examples":
            policy.weight = lambda maker, profile, layer, _: type(policy).weight(
                policy, maker, profile, layer, profile.budget - 3
            )
        return super().uploads(*arguments)

    def _receipts(self, *arguments):
        found = super()._receipts(*arguments)
        if case == "examples":
            return [msgspec.structs.replace(one, examples=one.profile.budget - 3) for one in found]
        return found


fields = {"model": "quarter", "text": "third", "rounds": 150, "phones": 256, "threads": 1, "seed": int(seed)}
fields |= {"score_every": 10, "scored_windows": 128} | ({"choice": "priced"} if makers else {})
fields |= {"push": 0.05, "push_after": 30} if is_pushed and not is_twin else {}
fields |= {name: json.loads(value) for name, value in (one.split("=") for one in more if "=" in one)}
run = msgspec.convert(fields, Run)
if makers:
    rounds.Fleet = Fleet
curve = (Watched(run, MaskSettings()) if case == "masked" else Watched(run)).train()
shares = [own[0] * own[2] * (not is_pushed or at != PUSHER) for at, own in enumerate(makers or ())]
shares = shares or MAKER_SHARES
losses = np.average(np.array(curve.losses)[:, : len(shares)], axis=1, weights=shares)
figures = {
    "start": losses[0],
    "end": losses[-1],
    "rise": (losses - np.minimum.accumulate(losses)).max(),
    "bottom over top": np.mean(curve.moved[-1][:8]) / np.mean(curve.moved[-1][16:24]),
}
figures = {name: round(float(one), 4) for name, one in figures.items()}
print(json.dumps({"run": sys.argv[1:], **figures, "by maker": curve.losses[-1], "named": named}))
