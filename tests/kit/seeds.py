"""The seeds that find planted bugs."""

import warnings


def hunt(run, recorded, among):
    """Raise the first `AssertionError` of `run(seed)`, trying the recorded seed before the others.

    Any change to the servers reshuffles a storm, so an outdated record costs time, and fails nothing.
    """
    for seed in sorted(range(among), key=lambda seed: seed != recorded):
        try:
            run(seed)
        except AssertionError:
            if seed != recorded:
                warnings.warn(f"seed {recorded} no longer finds this bug: record {seed}", stacklevel=2)
            raise
