"""Starts as many training processes as this machine's cores and memory allow."""

import os
from contextlib import AbstractAsyncContextManager

import psutil

from layerfold.models.checkpoint import all_specs
from layerfold.protocol.layout import Layout
from layerfold.sim import workers
from layerfold.sim.rehearsal import player
from layerfold.support.heap import machine_bytes

_PROCESS_BYTES = 1_000_000_000
"""PyTorch, and one pass's activations and logits."""
_BYTES_A_VALUE = 16
"""The weights, their bfloat16 copy, a download, and the gradients and deltas of the trained layers."""


def started(layout: Layout, phones: int, asked: int | None) -> AbstractAsyncContextManager[workers.Workers]:
    """`phones` is the most in a round. One process's worth of memory is left for the servers' work."""
    each_bytes = _PROCESS_BYTES + _BYTES_A_VALUE * sum(spec.size for spec in all_specs(layout))
    fitting = min(psutil.virtual_memory().available, machine_bytes()) // each_bytes - 1
    count = asked or max(1, min(len(os.sched_getaffinity(0)), fitting, phones))
    return workers.started(count, player.prepare)
