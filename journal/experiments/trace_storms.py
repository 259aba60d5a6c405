"""Prints a hash of everything that aggregators ask of storage in each seed's simulated storm, and when.

    PYTHONHASHSEED=0 PYTHONPATH=. python trace_storms.py FIRST COUNT

Run it from the roots of two checkouts. If a change keeps the behaviour, the two print the same lines.
See journal/four-splits.md.
"""

import asyncio
import hashlib
import sys
from unittest import mock

from tests.simulation.link import Link
from tests.simulation.storm import EndingStorm, run_seed
from tests.simulation.world import simulate

KINDS = {
    "plain": run_seed,
    "private": lambda seed: run_seed(seed, private=True),
    "ending": lambda seed: simulate(lambda world: EndingStorm(world).run(), seed),
}


def trace(run, seed):
    hasher, usual, calls = hashlib.sha256(), Link._call, []

    def call(link, label, subject, *more, **named):
        puts = getattr(subject, "puts", {})
        written = sorted((key, bytes(value)) for key, value in puts.items())
        blobs = subject if label in ("put", "get", "delete") else None
        hasher.update(repr((asyncio.get_running_loop().time(), label, written, blobs)).encode())
        calls.append(label)
        return usual(link, label, subject, *more, **named)

    with mock.patch.object(Link, "_call", call):
        run(seed)
    return len(calls), hasher.hexdigest()[:16]


if __name__ == "__main__":
    first, count = map(int, sys.argv[1:3])
    for seed in range(first, first + count):
        kind = list(KINDS)[seed % len(KINDS)]
        print(seed, kind, *trace(KINDS[kind], seed), flush=True)
