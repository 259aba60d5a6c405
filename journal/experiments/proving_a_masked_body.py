"""Two ways to check a masked body: `python -m journal.experiments.proving_a_masked_body`."""

import os
import time

import numpy as np
from nacl import bindings

VALUES, PHONES, BITS, MOST_STEPS = 4 * 1_875_000, 5000, 12, 25


def commitments():
    """Any proof over a group adds at least one point for each value, on the phone."""
    point = bindings.crypto_scalarmult_ed25519_base(os.urandom(32))
    began_s, total = time.process_time(), point
    for _ in range(20_000):
        total = bindings.crypto_core_ed25519_add(total, point)
    each_s = (time.process_time() - began_s) / 20_000
    print(f"one addition: {1e6 * each_s:.1f} us, so {each_s * VALUES:.0f} s for a body")


def spot_checks(spoiled, checks=1000, width=64, tries=200):
    """Holders unmask signed sums of a few values each. A wider honest sum would wrap, and prove nothing."""
    rng, caught, half = np.random.default_rng(0), 0, 2 ** (BITS - 1)
    for _ in range(tries):
        is_bad = rng.integers(VALUES // 4, size=(checks, width)) < spoiled
        values = np.where(is_bad, half, rng.normal(0, MOST_STEPS / 5, is_bad.shape).round())
        sums = ((values * rng.choice([-1, 1], values.shape)).sum(axis=1) + half) % (2 * half) - half
        caught += np.abs(sums).max() > width * MOST_STEPS
    print(f"{spoiled:6} values spoiled: caught in {caught} of {tries}")


if __name__ == "__main__":
    commitments()
    for spoiled in 1, 10, 100, 10_000:
        spot_checks(spoiled)
