"""Tests run side by side, where each library's own pool of spinning threads would starve the rest."""

import os

os.environ.setdefault("OMP_NUM_THREADS", "1")
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
if "PYTEST_XDIST_WORKER" in os.environ:  # Servers must agree though their sets differ in order.
    os.environ.pop("PYTHONHASHSEED", None)

pytest_plugins = [f"tests.running.{name}" for name in ("costs", "forks", "pools", "quick")]
