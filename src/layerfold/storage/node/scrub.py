"""Looks at the disk while nothing else does, so that a fault is mended while there are good copies."""

import asyncio
import time

from layerfold.storage.node.disk import SPARE_S
from layerfold.storage.node.state import NodeState

LEAST_CHARGE_BYTES = 64 << 10
"""A small file still costs a seek."""


async def scrub(state: NodeState) -> None:
    """Read every blob now and then."""
    disk, settings = state.disk, state.settings
    while True:
        began = time.monotonic()
        state.doubts_folders = True  # What has vanished is in no listing, so the ledger must say.
        for folder in (None, *reversed(await asyncio.to_thread(disk.folders))):
            for name in await asyncio.to_thread(disk.names, folder):
                await asyncio.to_thread(state.check, name)
                size = sum((await asyncio.to_thread(disk.sizes, [name])).values())
                state.metrics.scrubbed_bytes.inc(size)
                await asyncio.sleep(max(size, LEAST_CHARGE_BYTES) / (settings.scrub_mb_per_s * 1e6))
        await asyncio.sleep(began + settings.scrub_interval_s - time.monotonic())


async def probe(state: NodeState) -> None:
    """Write now and then, so that an idle node knows whether it can. Old spare files go with that."""

    def write() -> None:
        state.disk.probe()
        state.disk.drop_old_spares()

    state.probe_due_s = time.monotonic()
    while True:
        if state.written_s + SPARE_S > time.monotonic():
            state.probe_due_s = state.written_s + SPARE_S
        else:
            try:
                await asyncio.to_thread(write)
            except OSError as error:
                state.disk_failed(error)
            state.probe_due_s = time.monotonic() + SPARE_S
        await asyncio.sleep(state.probe_due_s - time.monotonic())
