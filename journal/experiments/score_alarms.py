"""False alarms, misses and delays of the watch on the loss, and of the rules that it beat."""

from unittest import mock

import numpy as np

from layerfold.learning import trends
from layerfold.protocol.scores import Estimate

RUNS, WEEK = 100, np.arange(1000)
FALL = 3.5 + 0.5 * np.exp(-WEEK / 300)
SOUND = {
    "flat": (np.full(1000, 4.0), 1000),
    "falls after a revert": (np.r_[FALL[:400], [4.5] * 3, FALL[50:647]], 403),
    "jolt after a revert": (
        np.r_[FALL[:400], [4.5] * 3, FALL[50:647] + np.r_[0, 0.3 * 0.8 ** WEEK[:596]]],
        403,
    ),
}
"""Each with the version of its revert."""
RISES = {
    "+0.2": 4 + 0.2 * (WEEK >= 100),
    "+0.002 a round": 4 + 0.002 * np.maximum(0, WEEK - 99),
    "+0.0005 a round": 4 + 0.0005 * np.maximum(0, WEEK - 99),
    "+0.00005 a round": 4 + 0.00005 * np.maximum(0, WEEK - 99),
}
NOISES = {
    "phones": (trends.PHONES, 0.02, 0.0),
    "phones with a grid error": (trends.PHONES, 0.02, 0.05),
    "evaluator": (trends.EVALUATOR, 0.0, 0.002),
}
"""The deviation that a score's interval tells of, and the one that it does not."""


def watch(losses, source, margin, revert):
    known = {}
    for version, loss in enumerate(losses):
        since = revert if version >= revert else 0
        known = trends.advance(known, version, {"m": Estimate(loss, margin)}, source, since)
        yield bool(trends.rises(known, source, since))


def never_afresh(losses, source, margin, revert):
    return watch(losses, source, margin, len(losses))


def blind_to_recovery(*arguments):
    with mock.patch.object(trends, "_RECOVERY_POINTS", 0):
        return list(watch(*arguments))


def last_twenty(losses, source, margin, revert):
    """The evaluator's own rule, up to release 0.4.0."""
    for end in range(1, len(losses) + 1):
        seen = losses[max(0, end - 20, revert if end > revert else 0) : end]
        width = max(1, min(3, len(seen) - 1))
        means = np.convolve(seen, np.ones(width) / width, "valid")
        yield means[-1] - means.min() > 0.01


def measure(rule, source, sampling, hidden):
    rng = np.random.default_rng(0)

    def alarms(truth, revert, runs):
        noisy = truth + rng.normal(0, np.hypot(sampling, hidden), (runs, len(truth)))
        return np.array([list(rule(losses, source, 1.96 * sampling, revert)) for losses in noisy])

    for name, (truth, revert) in SOUND.items():
        raised = alarms(truth, revert, RUNS)[:, revert % 1000 :]
        print(f"  {name}: an alarm in {raised.any(1).sum()} of {RUNS}, in {raised.mean():.3%} of rounds")
    for name, truth in RISES.items():
        raised = alarms(truth, 1000, 21)[:, 100:]
        delay = np.median(np.where(raised.any(1), raised.argmax(1) + 1, np.inf))
        print(f"  {name}: missed in {(~raised.any(1)).sum()} of 21, median delay {delay}", flush=True)


if __name__ == "__main__":
    for kind, noise in NOISES.items():
        for each in (watch, blind_to_recovery, last_twenty if kind == "evaluator" else never_afresh):
            print(f"{kind}, {each.__name__}")
            measure(each, *noise)
