"""`layerfold chaos --upgrade`, from the real release before this one in place of a made-up one after it.

python -m tests.upgrade_drill FOLDER --masked --seed 1

FOLDER is a built checkout of that release. It founds the cluster. Under load and faults, every server and
key holder then goes forward, back and forward, and the upgrade is finished. The chaos checker judges it.
"""

import argparse
import asyncio
import contextlib
import os
import pickle
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from unittest.mock import patch

import msgspec

from layerfold.local import Node
from layerfold.local import cluster as local
from layerfold.operator import upgrading
from layerfold.protocol import records
from layerfold.sim.chaos import next_release, switches, upgrade
from layerfold.sim.chaos.bare_http import Stall
from layerfold.sim.chaos.faults.membership import operating
from layerfold.sim.chaos.plan import Plan
from layerfold.sim.chaos.run import run_local

FOUND = """
import asyncio, msgspec, pickle, sys
from layerfold.operator.initialise import initialise
from layerfold.protocol import records
from layerfold.storage import connect

async def found(urls, identity, checkpoint, config):
    async with connect(urls, identity) as cluster:
        config = msgspec.json.decode(config, type=records.Config)
        await initialise(cluster.ledger, cluster.blobs, checkpoint, config, patience_s=120)

asyncio.run(found(*pickle.load(sys.stdin.buffer)))
"""


async def require_this_format(stage):
    async with operating(stage) as cluster:
        standing = await upgrading.check(cluster.ledger, cluster.blobs)
    if behind := {"default", *(f"model-{n}" for n in range(stage.plan.models))}.intersection(
        standing.behind(records.LEDGER_FORMAT)
    ):
        raise Stall(f"two rounds after the upgrade, these have the old format: {behind}")


@contextlib.contextmanager
def beginning_with(old, directory):
    """Servers look for the switch under its usual name, so none of them plays the made-up release."""
    board, real_start = switches.Switches(directory / "switches"), Node.start
    old_path, own_path = ({"PYTHONPATH": str(root / "src")} for root in (old, Path(__file__).parents[1]))

    async def start(node, wait=True):
        node.env = {**node.env, **(own_path if board.runs_next(node.name) else old_path)}
        await real_start(node, wait)

    async def found(cluster, checkpoint, settings):
        first = local.first_config(settings, cluster.operator_key, cluster.maker_keys)
        config = msgspec.json.encode(msgspec.structs.replace(first, holders=cluster.seats))
        given = pickle.dumps((cluster.storage_urls, cluster.identity, checkpoint, config))
        command = [sys.executable, "-P", "-c", FOUND]
        await asyncio.to_thread(subprocess.run, command, input=given, env=os.environ | old_path, check=True)
        await cluster.ready()

    with (
        patch.object(switches, "NEXT_RELEASE", "this_release"),
        patch.object(next_release, "running", contextlib.nullcontext),
        patch.object(upgrade, "_require_the_next_format", require_this_format),
        patch.object(Node, "start", start),
        patch.object(local.LocalCluster, "init", found),
    ):
        yield


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("old_release", type=Path, metavar="FOLDER")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--seconds", type=float, default=0, help="of faults, beside the restarts")
    parser.add_argument("--storage-nodes", type=int, default=3)
    parser.add_argument("--models", type=int, default=1)
    parser.add_argument("--masked", action="store_true")
    parser.add_argument("--private", action="store_true")
    parser.add_argument("--keep", action="store_true", help="keep the record and logs of a run that passes")
    given = vars(parser.parse_args())
    old, keeps = given.pop("old_release").resolve(), given.pop("keep")
    if not (old / "src/layerfold").is_dir():
        parser.error(f"{old} is no checkout of Layerfold")
    directory = Path(tempfile.mkdtemp(prefix="layerfold-upgrade-"))
    with beginning_with(old, directory):
        report = asyncio.run(run_local(False, Plan(upgrade=True, **given), directory))
    if report.passed and not keeps:
        shutil.rmtree(directory)
    else:
        report.kept = str(directory)
    print(msgspec.json.encode(report).decode())
    return int(not report.passed)


if __name__ == "__main__":
    sys.exit(main())
