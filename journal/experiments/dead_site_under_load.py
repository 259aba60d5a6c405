"""Seconds until a receipt when a site has been silent for a minute, and the rest then meet a second fault.

`python -m journal.experiments.dead_site_under_load NODES SEED dead|cut [ROUND_S]`. Every server has its
default settings, and its own network namespace. The load and the checker are those of `layerfold chaos`.
The site's aggregator is lost with it. A time runs from the start of the stopped servers to the first
receipt of an update that was made after it. Rounds last about a second, or `ROUND_S`, so that one is open
from before the loss.
"""

import asyncio
import os
import shutil
import sys
import tempfile
import time
from functools import partial
from pathlib import Path
from random import Random

from msgspec.structs import replace

from layerfold.sim.chaos import crowd, model, network, run, stage
from layerfold.sim.chaos.faults import partitions, sites
from layerfold.sim.chaos.faults.disks import back_up
from layerfold.sim.chaos.plan import Plan

SILENT_S = 60


async def until_a_receipt(on):
    load, place = on.load, len(on.load._uploads)
    await load.until(
        lambda: any(one.update.digest in load.wire.acknowledged for one in load._uploads[place:]),
        "no receipt",
    )


async def second_fault(on, stopped, disk, times_s, words):
    await on.kill(stopped)
    await sites.change_disk(on, Random(0), stopped[0], disk)
    began_s = time.monotonic()
    await on.start(stopped)
    await until_a_receipt(on)
    times_s[words] = time.monotonic() - began_s
    await on.ready(stopped)
    times_s[f"{words}, ready"] = time.monotonic() - began_s


async def story(how, first, times_s, on, rng):
    """Only the first of the second faults comes at the minute, so each seed begins with another."""
    count = len(on.storage) // 3
    voters = rng.sample(on.storage, len(on.storage))
    site, rest, others = [*voters[:count], on.aggregators[-1]], voters[count:], on.aggregators[:-1]
    for node in (site[0], rest[0], rest[1]):
        await back_up(on, node)
    await asyncio.sleep(10)
    pairs = partitions.both_ways(partitions.names(site), [*partitions.names(rest + others), "clients"])
    faults = [
        (rest[:1], "own", "one restarts"),
        (rest + others, "own", "all lose power"),
        (rest + others, "old", "with an old disk"),
        (rest[::-1] + others, "empty", "with an empty disk"),
    ]
    with on.network.cut(pairs if how == "cut" else []):
        await on.kill(site if how == "dead" else [])
        await asyncio.sleep(SILENT_S)
        for stopped, disk, words in faults[first:] + faults[:first]:
            await second_fault(on, stopped, disk, times_s, words)
        await on.load.progress()
    disk = sites.DISKS[first] if how == "dead" else "own"
    await sites.change_disk(on, rng, site[0], disk)
    began_s = time.monotonic()
    await on.start([node for node in site if not node.running])
    await sites.until_only_voters(on, on.storage)
    await on.ready(site)
    times_s[f"it votes again, {disk} disk"] = time.monotonic() - began_s
    return True


def main(nodes, seed, how, round_s=0):
    if not os.environ.get("IS_INSIDE"):
        command = [*network.ENTER, sys.executable, *sys.orig_argv[1:]]
        os.execvpe(command[0], command, os.environ | {"IS_INSIDE": "1", "OMP_NUM_THREADS": "1"})
    stage.AGGREGATOR_SETTINGS, stage.STORAGE_SETTINGS, times_s = {}, {}, {}
    if round_s := int(round_s):
        crowd._POPULATION = 300_000  # A phone has one receipt a round.
        quick = model.settings
        model.settings = lambda *given: replace(quick(*given), goal=10**5, deadline_s=round_s, phone_s=30)
    run.FAULTS = [stage.Fault("story", "all", partial(story, how, int(seed) % 3, times_s))]
    plan = Plan(seed=int(seed), seconds=1, storage_nodes=int(nodes), stall_s=90 + round_s)
    folder = Path(tempfile.mkdtemp())
    report = asyncio.run(run.run_local(True, plan, folder))
    print(f"{nodes} nodes, {how}, seed {seed}, TLS {plan.tls}:", {k: round(s, 1) for k, s in times_s.items()})
    print(f"  {report.acknowledged} receipts, {report.violations} violations, stall: {report.stall}")
    shutil.rmtree(folder, ignore_errors=True) if report.passed and not os.environ.get("KEEP") else print(
        f"  kept in {folder}"
    )


main(*sys.argv[1:])
