"""What a storage node's owner can read on its disk, and evidence that logs were stored and replayed."""

import asyncio
import contextlib
import json
import re
import zlib
from collections import defaultdict

import numpy as np

from tests.audit.private import is_private

SAMPLE_BYTES = 2**16
LARGEST_READ_BYTES = 2**20
COUNTERS = re.compile(r"^layerfold_(log|commit)_bytes_total (\S+)$", re.MULTILINE)


def place_of(name):
    """From `BLOB~K-NUMBER-SIZE.HASH`, the blob and the piece's K and number. A whole one is 1 and 0."""
    blob, _, piece = name.partition("~")
    return blob, tuple(map(int, piece.split("-")[:2])) if piece else (1, 0)


def examine(pieces, canaries):
    """The pieces end to end, and with their bytes taken in turn. A canary is the end of a recent update."""
    shortest = min(map(len, pieces))
    in_turn = np.stack([np.frombuffer(piece, "u1", shortest) for piece in pieces], axis=1).tobytes()
    together = b"".join(pieces)
    marks = [b'"examples"', b"data_offsets", *canaries]
    readable = any(mark in text for text in {together, in_turn} for mark in marks)
    samples = [piece[:SAMPLE_BYTES] for piece in pieces]
    sample = min(samples, key=lambda one: len(zlib.compress(one, 1)) / len(one))
    return {
        "pieces": len(pieces),
        "readable": readable,
        "size": len(sample),
        "packed": len(zlib.compress(sample, 1)),
    }


class Disks:
    def __init__(self, cluster, record, canaries):
        self.cluster, self.record, self.canaries = cluster, record, canaries

    async def watch(self, disks_are_here):
        while True:
            for node in self.cluster.aggregators:
                if counters := dict(COUNTERS.findall(await self.cluster.get(node, "/metrics") or "")):
                    self.record.add("stored", host=node.host, **{n: float(x) for n, x in counters.items()})
            if disks_are_here:
                for found in await asyncio.to_thread(self.read_some, list(self.canaries)):
                    self.record.add("blob", **found)
            await asyncio.sleep(1)

    def read_some(self, canaries):
        """As a thief with every disk: the newest log and the newest sum, each with all its pieces."""
        paths = defaultdict(list)
        for node in list(self.cluster.storage):
            with contextlib.suppress(OSError):
                for path in (node.disk / "blobs" / "sums").iterdir():
                    written_at = path.stat().st_mtime
                    paths[place_of(path.name)[0]].append((written_at, path))
        found = []
        for kind in ("log", "sum"):
            names = [name for name in paths if name.startswith(kind)]
            name, pieces = max(names, key=lambda name: max(paths[name]), default=None), {}
            for _, path in paths.get(name, []):
                with contextlib.suppress(OSError):
                    if path.name not in pieces:
                        with path.open("rb") as file:
                            content = file.read(LARGEST_READ_BYTES)
                        if content and path.exists():  # or it may have been emptied for another blob
                            pieces[path.name] = content
            if pieces:
                found.append(
                    {"name": name, **examine([pieces[key] for key in sorted(pieces, key=place_of)], canaries)}
                )
        return found

    def search(self, digests):
        """Looks for the updates' digests on the storage disks and in every server's log."""
        logs, found = list(self.cluster.folder.glob("*.log")), set()
        for path in [*logs, *(path for node in self.cluster.stores for path in node.disk.rglob("*"))]:
            with contextlib.suppress(OSError):
                if not re.match(r"v\d+-(weights|state)", path.name):
                    found.update(re.findall(rb"[0-9a-f]{32,64}", data := path.read_bytes()))
                    # Receipts hold them as MessagePack's strings of 16 or 32 bytes, or longer with a salt.
                    raw = re.findall(rb"\xc4(?=\x10(.{16})|[\x20\x28\x30](.{32}))", data, re.S)
                    found.update(b"".join(one)[:size].hex().encode() for one in raw for size in (16, 32))
        self.record.add("searched", found=[digest for digest in digests if digest.encode() in found])
        lines = [
            line for path in logs for line in path.read_text().splitlines() if '"event": "replayed"' in line
        ]
        self.record.add("replays", logs=[json.loads(line)["logs"] for line in lines])


def check_disks(history, manifests, report):
    for event in history.ops["blob"]:
        # Ciphertext does not shrink. Sums and bodies in the clear do, by a tenth or more.
        report.require(event["packed"] > 0.99 * event["size"] and not event["readable"], "sealed", event)
        report.seen["blobs put together"] += event["pieces"] > 1
        report.seen["sealed blobs"] += 1
    private = {key[3] for key in history.attempts if key[0] in manifests and is_private(manifests[key[0]])}
    for event in history.ops["searched"]:
        report.require(not (shown := private.intersection(event["found"])), "blinded", "on a disk:", shown)
        report.seen["plain digests on disks"] += len(event["found"])
    for event in history.ops["replays"]:
        report.seen.update({"replays": len(event["logs"]), "logs replayed": sum(event["logs"])})
    last = {}
    for event in history.ops["stored"]:
        before = last.get(event["host"], event)
        if event["commit"] >= before["commit"]:  # or it has restarted
            logged = max(0, event["log"] - before["log"])
            report.seen["kB of logs"] += round(logged / 1000)
            report.seen["kB of sums"] += round((event["commit"] - before["commit"] - logged) / 1000)
        last[event["host"]] = event
