"""The seeds that find planted bugs, and new seeds for everything else."""

import os
import warnings

import pytest

SHIFT = int(os.environ.get("LAYERFOLD_SEED", 0))
"""Added to every simulation's seed. `make test-new-seeds` sets it."""


def hunt(run, recorded, among):
    """Raise the first `AssertionError` of `run(seed)`, trying the recorded seed before the others.

    Any change to the servers reshuffles a storm, so an outdated record costs time, and fails nothing.
    """
    if SHIFT:
        pytest.skip("a planted bug is hunted on the usual seeds")
    for seed in sorted(range(among), key=lambda seed: seed != recorded):
        try:
            run(seed)
        except AssertionError:
            if seed != recorded:
                warnings.warn(f"seed {recorded} no longer finds this bug: record {seed}", stacklevel=2)
            raise
