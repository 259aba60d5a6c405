"""Whether the error bars cover on real text, where a few phones are far from the rest.

Each phone scores one short passage, before and after a little training. Samples of them are held to the
mean of all. It also gives the server's time for a round's reports.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2]))

import numpy as np
import torch
from benchmarks.text_study import subjects
from msgspec.structs import astuple

from layerfold.client.training_scores import score
from layerfold.learning import scoring
from layerfold.protocol import scores
from layerfold.trust.seal import SealKey, sealed_bytes

SOURCES = ("novels", "tweets", "forum", "reviews")
PHONES, SAMPLES = 1000, 4000


def coverage(rows, count, rng):
    found = [scoring.figures(rows[rng.integers(len(rows), size=count)], 1).loss for _ in range(SAMPLES)]
    covered = np.mean([abs(each.mean - rows[:, 0].mean()) <= each.margin for each in found])
    return f"{covered:.1%} +/-{np.median([each.margin for each in found]):.4f}"


def study():
    module, rng = subjects.load("small").module, np.random.default_rng(0)

    def drawn(source, part, count):
        return torch.from_numpy(subjects.windows(subjects.tokens("small", source)[part], count, 32, rng))

    def scored():
        return {s: np.array([astuple(score(module, [one])) for one in held[s].split(1)]) for s in SOURCES}

    held = {source: drawn(source, 1, PHONES) for source in SOURCES}
    before, optimiser = scored(), torch.optim.SGD(module.parameters(), 0.01)
    for source in SOURCES * 5:
        optimiser.zero_grad()
        module.loss(drawn(source, 0, 16)).backward()
        optimiser.step()
    for source, after in scored().items():
        for name, rows in (("curve", after), ("paired", after - before[source])):
            print(
                source, name, f"{rows[:, 0].mean():.4f}", [coverage(rows, n, rng) for n in (5, 20, 60, 500)]
            )


def cost():
    key, sent = SealKey(bytes(32)), scores.to_metadata({scores.BASE: scores.Score(4, 0.2, 0.4)})
    started_s, reports = time.process_time(), []
    for _ in range(5000):
        packed = scores.pack(scores.from_metadata(sent))
        key.for_round(1).close(packed, sealed := memoryview(bytearray(sealed_bytes(len(packed)))))
        reports.append(scores.unpack(key.for_round(1).open(sealed)))
    scoring.figures(scoring.base_rows(reports), 20)
    print(f"{(time.process_time() - started_s) / 5000 * 1e6:.0f} microseconds a phone")


if __name__ == "__main__":
    torch.set_num_threads(1)
    cost()
    study()
