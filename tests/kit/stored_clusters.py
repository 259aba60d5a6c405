"""Opens the clusters that earlier releases stored in `tests/fixtures/`."""

import asyncio
import base64
import contextlib
import fcntl
import json
import os
import re
import subprocess
import tempfile
from pathlib import Path
from typing import NamedTuple

import numpy as np

from layerfold.client import Client
from layerfold.errors import LayerfoldError
from layerfold.local import LocalCluster
from layerfold.local.ports import BLOCKS, Ports
from layerfold.protocol import names, tokens
from layerfold.protocol.weights import decode_layer
from layerfold.sim.phones.clients import masking
from tests.aggregator.phones import Phones, Upload, until
from tests.audit import formats
from tests.fixtures.store_cluster import MAKERS

FIXTURES = Path(__file__).parents[1] / "fixtures"
FIRST_SQLITE = FIXTURES / "cluster-0.1.0-sqlite.tar.xz"
OF_SEVERAL_MODELS = sorted(path.name for path in FIXTURES.glob("models-*.tar.xz"))
USED_TOKENS = list(range(10, 20))
ABOVE = 100
"""Every stored number. A restore needs one if this machine's date is before the backup's."""


class Update(NamedTuple):
    round: int
    upload: Upload
    receipt: dict | None


class BesideADarkSite(LocalCluster):
    """Its last storage node is `dark`, and is not started with the rest."""

    def _lay_out(self):
        super()._lay_out()
        self.dark = self.storage.pop()


class FolderStore:
    """Stands for an `ObjectStore`, with a file for each object."""

    def __init__(self, path):
        self._path, self.address = path, str(path)

    def sizes(self):
        files = (path for path in self._path.rglob("*") if path.is_file())
        return {str(path.relative_to(self._path)): path.stat().st_size for path in files}

    def put(self, name, data):
        (path := self._path / name).parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(data)

    def get(self, name):
        return (self._path / name).read_bytes()

    def delete(self, name):
        (self._path / name).unlink()


def noted(folder):
    return json.loads((folder / "phones.json").read_text())


def first_manifest(folder):
    return next(folder.glob("cluster/storage-0/data/blobs/v0/v0-manifest.*")).read_bytes()


def extract(archive, folder):
    subprocess.run(["tar", "-xf", FIXTURES / archive, "-C", folder], check=True)
    return noted(folder)


def unpack(archive, folder):
    """Return the versions' references, and the updates."""
    stored, updates = extract(archive, folder), []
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
async def opened(folder, aggregators=1, is_public=False, kind=LocalCluster, **options):
    def has_the_ports():
        """Another test may have the same archive open, and a copy passes for the same cluster."""
        with contextlib.suppress(BlockingIOError):
            return fcntl.flock(turn, fcntl.LOCK_EX | fcntl.LOCK_NB) is None

    def holds(ports, former):
        """The stored ledger names a node at its former port, where no stranger may answer."""
        with contextlib.suppress(LayerfoldError):
            return ports.reserve(former)

    plan = json.loads((folder / "cluster/cluster.json").read_text())
    stored = "".join(path.read_text() for path in folder.glob("cluster/storage-*/data/node.json"))
    formers = {int(port) for port in re.findall(r"127\.0\.0\.1:(\d+)", stored)}
    formers -= set(plan.get("ports", {}).values())
    settings = {"commit_interval_s": 0.05, "poll_s": 0.1, "bookkeepers": 1, "proxy_ends_tls": is_public}
    lock = f"layerfold-stored-{os.getuid()}-{names.digest(first_manifest(folder))[:16]}"
    with Path(tempfile.gettempdir(), lock).open("w") as turn, contextlib.ExitStack() as held:
        while not has_the_ports():
            await asyncio.sleep(0.1)
        held.callback((ports := Ports()).release)
        for former in sorted(formers & set(BLOCKS)):
            while not holds(ports, former):
                await asyncio.sleep(0.1)
        async with kind(
            folder / "cluster", 1, aggregators, MAKERS, plan["ledger"], settings, **options
        ) as cluster:
            await cluster.ready()
            yield cluster


def app_of(cluster, name, root_key, folder=None, maker="maker-0"):
    """It takes any round. With a `folder` it has a bound on epsilon, and goes on from what is saved there."""
    key, options = cluster.maker_keys[maker], {}
    masks = masking(cluster.seats, key, maker, name)
    masks.is_required = False
    if folder:
        masks.turns_file, options = folder / "turns", {"cache_dir": folder / "cache", "max_epsilon": 8}
        if (saved := folder / "saved.json").exists():
            options |= json.loads(saved.read_text())
    token = tokens.sign(key, "phone", maker=maker, subject=name)
    return Client(cluster.urls, token, root_key=root_key, masking=masks, **options)


async def masked_turn(phone, text):
    return await phone.turn(models=[{"model": "masked", "budget": 2}], texts=[{"name": "a", "tokens": text}])


async def check_receipts(cluster, updates):
    for update in updates:
        path = f"/v1/updates/{update['receipt']['digest']}"
        assert (await Phones(cluster, None).insist("GET", path, update["ticket"])).json == update["receipt"]


async def publish(operator, number):
    async def is_published():
        return (await operator.version()).version >= number

    await operator.end_round(number)
    await until(is_published)
    return await operator.manifest(number)


async def step_to(operator, version):
    async def weights(manifest):
        files = [await operator.file(layer.float32.name) for layer in manifest.layers]
        return np.concatenate(list(map(decode_layer, manifest.layout.layers, files)))

    return await weights(await operator.manifest(version)) - await weights(
        await operator.manifest(version - 1)
    )
