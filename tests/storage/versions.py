"""Writes sums and versions as aggregators do, with made-up contents."""

import os
from functools import partial

import msgspec

from layerfold.protocol import names, records
from layerfold.protocol.layout import Layout
from layerfold.protocol.messages import LayerFiles, Manifest, RoundRecord, VersionRef
from layerfold.protocol.settings import RoundSettings
from layerfold.storage import garbage
from layerfold.storage.coding import pieces, rule
from layerfold.storage.interfaces import under
from tests.storage.rig import a_sum, until

encode = msgspec.json.encode
LAYOUT = Layout(layers=(), frozen=())


def make_version(number, base, layer_bytes=100, layers=2):
    """Layer 0 carries over from `base`, and the others are new."""
    blobs = {}

    def file(kind, size=50):
        data = os.urandom(size)
        ref = names.version_file(number, kind, data)
        blobs[ref.name] = data
        return ref

    def layer():
        return LayerFiles(file("weights", layer_bytes), file("weights", layer_bytes // 2), file("state"))

    manifest = Manifest(
        version=number,
        previous=None,
        layout=LAYOUT,
        layers=(base.layers[0] if base else layer(), *(layer() for _ in range(layers - 1))),
        frozen=base.frozen if base else file("weights"),
        assets=base.assets if base else {"config.json": file("asset")},
        learning=file("learning"),
        round=RoundRecord(1, 1, "mean", (), (file("receipts"),)) if base else None,
    )
    name = names.version_file(number, "manifest", encode(manifest)).name
    entry = records.VersionEntry(ref=VersionRef(number, name, "00"), published_at=0)
    return entry, manifest, blobs | {name: encode(manifest)}


def round_after(entry):
    return encode(records.Round(base=entry.ref, settings=RoundSettings(), opened_at=0))


class History:
    def __init__(self, rig):
        self.rig, self.latest, self.manifest = rig, -1, None
        self.entries, self.files, self.sums = {}, {}, []

    async def put(self, blobs):
        async def stored():
            await self.rig.blobs.put(blobs, await self.rig.storage())
            return True

        await until(stored)

    async def publish(self, number=None, **shape):
        self.latest = self.latest + 1 if number is None else number
        entry, self.manifest, blobs = make_version(self.latest, self.manifest, **shape)
        await self.put(blobs)
        puts = {records.ROUND: round_after(entry), records.version_key(self.latest): encode(entry)}
        await self.rig.set(puts, [under(records.WORK), under(records.SEQUENCE)])
        self.entries[self.latest], self.sums = entry, []
        self.files[self.latest] = {*blobs, garbage.marker(entry.ref)[0]}

    async def put_a_piece_on_each(self, name, data):
        """A writer does so only usually: it passes over a node that is late, or has lately failed it."""
        urls = list((await self.rig.storage()).nodes.values())
        cut = pieces.cut(name, data, rule.choose_k(len(urls), len(urls)), range(len(urls)))

        async def stored(url, piece):
            await self.rig.peers.at(url).link.put(dict([piece]), [])
            return True

        for url, piece in zip(urls, cut, strict=True):
            await until(partial(stored, url, piece))

    async def commit(self, data, on_every_node=False):
        sequence = len(self.sums) + 1
        await self.rig.set({records.MEMBER + "aa": encode(records.Member("a"))})
        self.sums.append(a_sum(data, sequence, round=self.latest + 1))
        if on_every_node:
            await self.put_a_piece_on_each(self.sums[-1], data)
        else:
            await self.put({self.sums[-1]: data})
        parts = [records.Part(0, name, "<i4", 0) for name in self.sums]
        await self.rig.set({records.SUMS + "aa": encode(parts), records.SEQUENCE + "aa": encode(sequence)})
        return self.sums[-1]

    def needed(self):
        return set(self.sums).union(*self.files.values())
