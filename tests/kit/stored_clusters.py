"""Opens the clusters that earlier releases stored in `tests/fixtures/`."""

import base64
import contextlib
import fcntl
import json
import os
import subprocess
import tempfile
from pathlib import Path
from typing import NamedTuple

from layerfold.local import LocalCluster
from layerfold.protocol import names
from tests.aggregator.phones import Upload, until
from tests.audit import formats
from tests.fixtures.store_cluster import MAKERS

FIXTURES = Path(__file__).parents[1] / "fixtures"
FIRST_SQLITE = FIXTURES / "cluster-0.1.0-sqlite.tar.xz"


class Update(NamedTuple):
    round: int
    upload: Upload
    receipt: dict | None


def noted(folder):
    return json.loads((folder / "phones.json").read_text())


def first_manifest(folder):
    return next(folder.glob("cluster/storage-0/data/blobs/v0/v0-manifest.*")).read_bytes()


def unpack(archive, folder):
    """Return the versions' references, and the updates."""
    subprocess.run(["tar", "-xf", archive, "-C", folder], check=True)
    stored, updates = noted(folder), []
    layers = json.loads(first_manifest(folder))["layout"]["layers"]
    for update in stored["updates"]:
        body = base64.b64decode(update["body"])
        tensors, metadata = formats.unpack(body)
        deltas = {
            i: formats.flat(formats.arrays_of(layer, body, metadata.get(f"scale.{i}")))
            for i, layer in enumerate(layers)
            if layer["tensors"][0]["name"] in tensors
        }
        updates.append(Update(update["round"], Upload(update["ticket"], body, deltas), update["receipt"]))
    return stored["versions"], updates


@contextlib.asynccontextmanager
async def opened(folder, aggregators=1):
    async def has_the_ports():
        """Another test may have the same archive open, and a copy passes for the same cluster."""
        with contextlib.suppress(BlockingIOError):
            return fcntl.flock(turn, fcntl.LOCK_EX | fcntl.LOCK_NB) is None

    plan = json.loads((folder / "cluster/cluster.json").read_text())
    settings = {"commit_interval_s": 0.05, "poll_s": 0.1, "bookkeepers": 1}
    lock = f"layerfold-stored-{os.getuid()}-{names.digest(first_manifest(folder))[:16]}"
    with Path(tempfile.gettempdir(), lock).open("w") as turn:
        await until(has_the_ports)
        async with LocalCluster(
            folder / "cluster", 1, aggregators, MAKERS, plan["ledger"], settings
        ) as cluster:
            await cluster.ready()
            yield cluster
