"""Bundles and ranges: readers that ask for them, and the check that they got the layers' files' bytes."""

import asyncio
import json

import aiohttp
from blake3 import blake3

from tests.audit import formats
from tests.audit.formats import BUNDLES, file_of


class Downloads:
    def __init__(self, phones):
        self.phones, self.record, self.rng = phones, phones.record, phones.rng

    async def fetch(self, name, server=None, span=None, pauses=0, stop_after_bytes=None):
        """Records the hash of whatever arrived, since even a cut download must be right as far as it goes."""
        server, received, size = server or self.phones.server(), blake3(), 0
        fields = {"start": self.record.now(), "server": server, "method": "GET", "status": None}
        fields |= {"name": name, "range": span, "whole": False}
        try:
            async with self.phones.session.get(
                f"{server}/v1/files/{name}",
                headers={"Range": f"bytes={span}"} if span else {},
                timeout=aiohttp.ClientTimeout(sock_connect=3, sock_read=8),
            ) as response:
                if response.status >= 400:
                    fields["reply"] = json.loads(await response.read())
                fields["status"] = response.status
                for header in ("Layerfold-Reason", "Retry-After", "Content-Length", "Content-Range"):
                    if header in response.headers:
                        fields[header] = response.headers[header]
                async for chunk in response.content.iter_any():
                    received.update(chunk)
                    size += len(chunk)
                    if stop_after_bytes and size >= stop_after_bytes:
                        break
                    if pauses and self.rng.random() < 0.3:
                        pauses -= 1
                        await asyncio.sleep(self.rng.uniform(0, 2))
                else:
                    fields["whole"] = True
        except (aiohttp.ClientError, TimeoutError) as error:
            fields["error"] = type(error).__name__
        return self.record.add("download", **fields, size=size, hash=received.hexdigest())

    def span(self, sizes):
        """Often at, or one byte from, a place where two files meet."""
        joints = [sum(sizes[:count]) for count in range(len(sizes) + 1)]
        places = [max(0, joint + step) for joint in joints for step in (-1, 0, 1)]
        places += self.rng.integers(joints[-1], size=len(places)).tolist()
        first, last = sorted(self.phones.pick(places) for _ in range(2))
        return self.phones.pick([f"{first}-{last}", f"{first}-", f"-{last + 1}"])

    async def read(self):
        phones, pick = self.phones, self.phones.pick
        while True:
            await asyncio.sleep(self.rng.uniform(0, 0.6))
            if not phones.manifests:
                continue
            names = list(phones.manifests)
            name, kind = pick(pick([names[-1:], names[-2:], names])), pick(BUNDLES)
            files = [file_of(layer, kind) for layer in phones.manifests[name]["layers"]]
            if self.rng.random() < 0.7:
                name = f"{name}.{kind}"
            else:
                files = [pick(files)]
                name = files[0]["name"]
            sizes = [file["size_bytes"] for file in files]
            stop = pick([None, None, None, int(self.rng.integers(1, sum(sizes)))])
            await self.fetch(name, None, pick([None, self.span(sizes)]), pick([0, 0, 3]), stop)


def asked_for(span, size):
    """The first byte, and the one after the last."""
    first, last = (span or "0-").split("-")
    if not first:
        return max(0, size - int(last)), size
    return int(first), min(size, int(last) + 1) if last else size


def check_downloads(history, manifests, files, report):
    """`files` are from the final reading, where each was checked against the hash in its name."""
    bundles = {
        f"{reference['manifest']}.{kind}": (reference["version"], kind)
        for _, reference in history.references
        for kind in BUNDLES
    }
    served_at_end = set()
    for event in history.ops["download"]:
        number, kind = bundles.get(event["name"], (None, None))
        parts = [file_of(layer, kind) for layer in manifests[number]["layers"]] if kind else [event]
        names = [part["name"] for part in parts]
        code, size = event.get("Layerfold-Reason"), sum(len(files[name]) for name in names)
        first, end = asked_for(event["range"], size)
        if code == "not_found":
            newest = history.version_after(event["end"])
            report.require(kind and number < newest - 1, "downloads", "the newest is", newest, event)
        elif code == "bad_range":
            report.require(first >= size, "downloads", "the size is", size, event)
        elif event["status"] in (200, 206):
            expected = {"status": 200, "Content-Length": str(end - first)}
            if event["range"]:
                expected |= {"status": 206, "Content-Range": f"bytes {first}-{end - 1}/{size}"}
            wanted = memoryview(b"".join(files[name] for name in names))[first:end]
            expected["hash"] = formats.file_hash(wanted if event["whole"] else wanted[: event["size"]])
            report.require(event | expected == event, "downloads", expected, "was due for", event)
            report.seen["bundle ranges" if event["range"] else "bundles"] += bool(kind)
            report.seen["bundles of averages"] += kind == "average" and any(
                layer["average"] for layer in manifests[number]["layers"]
            )
            report.seen["file ranges"] += bool(event["range"] and not kind)
            if event["whole"] and event["start"] > history.reading_at:
                served_at_end.add((number, kind))
    due = {(number, kind) for number in (history.last - 1, history.last) for kind in BUNDLES}
    report.require(due <= served_at_end, "downloads", "no bundle at the end for", due - served_at_end)
