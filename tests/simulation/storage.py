"""The ledger and the nodes' disks, in memory. Blobs are cut, renewed and swept by the product's rules."""

import asyncio
import functools
import tempfile
from pathlib import Path

import msgspec

from layerfold.protocol import records
from layerfold.protocol.weights import decode_manifest
from layerfold.storage import garbage
from layerfold.storage.coding import pieces, rule
from layerfold.storage.coding.held_pieces import Census
from layerfold.storage.interfaces import Entry, Snapshot, Span, Transaction, under
from layerfold.storage.node.index import Catalogue
from layerfold.storage.node.renewal import Renewal
from tests.simulation.loop import watched

MAX_OPERATIONS = 128
MAX_WRITE_BYTES = 1_572_864
parsed_manifest = functools.lru_cache(256)(decode_manifest)


@functools.lru_cache(1024)
def parsed(data, kind):
    return msgspec.json.decode(data, type=kind)


class MemoryLedger:
    """Instant and faultless: a `Link` adds the time and the faults."""

    def __init__(self):
        self.revision, self.entries = 1, {}
        self.watchers = []

    def _keys(self, wanted):
        if isinstance(wanted, Span):
            start, end, limit = wanted
            return sorted(key for key in self.entries if start <= key < end)[: limit or None]
        return [wanted] if wanted in self.entries else []

    def read(self, *keys):
        assert len(keys) <= MAX_OPERATIONS
        return Snapshot(self.revision, {key: self.entries[key] for some in keys for key in self._keys(some)})

    def write(self, transaction):
        puts, deletes = transaction.puts, transaction.deletes
        assert max(len(transaction.guards), len(puts) + len(deletes)) <= MAX_OPERATIONS
        assert sum(len(key) + len(value) for key, value in puts.items()) <= MAX_WRITE_BYTES
        now = Snapshot(self.revision, self.entries)
        if any(now.revision_of(key) != revision for key, revision in transaction.guards.items()):
            return None
        self.revision += 1
        for key in [key for some in deletes for key in self._keys(some)]:
            self.entries.pop(key, None)
        self.entries.update({key: Entry(value, self.revision) for key, value in puts.items()})
        for watcher in self.watchers:
            watcher(transaction)
        return self.revision

    def get(self, key, kind):
        return parsed(self.entries[key].value, kind) if key in self.entries else None

    def set(self, key, value, label="operate"):
        self.write(Transaction(label, {}, {key: msgspec.json.encode(value)}))

    def versions(self, snapshot=None):
        entries = (snapshot or self.read(under(records.VERSION))).entries.values()
        return {
            entry.ref.version: entry for entry in (parsed(e.value, records.VersionEntry) for e in entries)
        }


class Pieces(bytes):
    """A node's pieces of one blob, in `files`. Its own bytes are the blob's, for tests that search disks."""

    def __new__(cls, data, files):
        held = super().__new__(cls, data)
        held.files, held.parsed = files, [pieces.parse(name) for name in files]
        return held


NOTHING = Pieces(b"", {})


class StorageNode:
    def __init__(self, storage):
        self._storage = storage
        self.disk = {}
        """A blob's name -> its bytes, or its `Pieces`."""
        self.up = self.refilled = True
        self.keeping = None

    def files(self, blob):
        held = self.disk.get(blob)
        return {} if held is None else held.files if isinstance(held, Pieces) else {blob: held}

    def store(self, blob, data, name, piece):
        files = self.files(blob) | {name: bytes(piece)}
        self.disk[blob] = data if blob in files else Pieces(data, files)

    def wipe(self, down_s):
        """Lose the disk, and after `down_s` come back as a real node does."""
        self.disk, self.up, self.refilled = {}, False, False
        self.keeping.cancel()
        self.keeping = watched(self._rejoin(down_s))

    async def _rejoin(self, down_s):
        await asyncio.sleep(down_s)
        self._storage.ledger.set(records.STORAGE, self._storage.map, "epoch")
        self.up = True
        await self.keep()

    async def keep(self):
        with tempfile.TemporaryDirectory() as folder:
            catalogue = Catalogue(Path(folder, "unlinked-at-once"))
        while True:
            await self._turn(catalogue)
            await asyncio.sleep(self._storage.rng.uniform(0.1, 2))

    async def _turn(self, catalogue):
        """Each pause is a place where the real node waits for its disk or for the ledger."""
        storage, ledger = self._storage, self._storage.ledger
        held = list(self.disk)
        await storage.dawdle()
        sums, entries = ledger.read(*garbage.SUM_KEYS), ledger.versions()
        await storage.dawdle()
        storage.remove(self, garbage.garbage_sums(held, sums))
        catalogue.update(entries, 0, catalogue.latest)
        for version in sorted(catalogue.unread):
            if data := storage.find(entries[version].ref.manifest):
                catalogue.read(version, parsed_manifest(data))
        numbers = {name: garbage.number_in(name) for name in self.disk if name.startswith("v")}
        needed = {name for version in entries for name in catalogue.files_of(version)}
        storage.remove(self, [n for n in numbers if catalogue.can_sweep(numbers[n]) and n not in needed])
        # Only after a wipe, so that a bare quorum stays one, and a missing piece is not hidden.
        if not self.refilled:
            renewal, live = Renewal(self), garbage.live_sums(sums)
            renewal.follow(live, 0, set(), 0.0)
            renewal.count(storage.census(live), 0.0)
            for name in sorted(needed | renewal.owed):
                if data := storage.find(name):
                    self.disk[name] = data
            self.refilled = not catalogue.unread
            storage.on_loss()


class Storage:
    def __init__(self, rng, count):
        self.rng, self.ledger = rng, MemoryLedger()
        self.nodes = [StorageNode(self) for _ in range(count)]
        self.majority = count // 2 + 1
        self.map = records.StorageMap({f"storage-{i}": f"memory:{i}" for i in range(count)})
        self.on_loss = lambda: None
        """Called whenever a blob may have fewer copies than before."""
        self.ledger.set(records.STORAGE, self.map, "epoch")
        for node in self.nodes:
            node.keeping = watched(node.keep())

    async def dawdle(self):
        await asyncio.sleep(self.rng.uniform(0, self.rng.choice([0.01, 0.01, 0.01, 1.0])))

    def put(self, blobs):
        """The least that the rule allows. Some nodes are distrusted from the start, and some are late."""
        rng, up = self.rng, [node for node in self.nodes if node.up]
        if len(up) < self.majority:
            return False
        trusted = rng.sample(up, rng.choice([len(up), len(up), rng.randint(self.majority, len(up))]))
        on_time = trusted[: rng.choice([len(trusted), rng.randint(self.majority, len(trusted))])]
        k = rule.choose_k(len(trusted), len(self.nodes))
        plan = rule.top_up(dict.fromkeys(self.nodes, 0), on_time, k)
        for name, data in blobs.items():
            for node, piece in zip(plan, pieces.cut(name, data, k, range(len(plan))), strict=True):
                node.store(name, data, *piece)
        return True

    def census(self, blobs):
        census = Census(self.nodes)
        for node in self.nodes:
            census.add(node, [name for blob in blobs if node.up for name in node.files(blob)])
        return census

    def find(self, name):
        found = {file: data for node in self.nodes if node.up for file, data in node.files(name).items()}
        data = None if pieces.lacking(found) else pieces.join(name, found)
        return data if data is None else bytes(data)

    def remove(self, node, names):
        if [name for name in names if node.disk.pop(name, None) is not None]:
            self.on_loss()

    def is_safe(self, name):
        """It outlasts the loss of the refilling nodes, and of those that hold most, to N // 2 in all."""
        held = [node.disk.get(name, NOTHING) for node in self.nodes if node.refilled]
        in_pieces, spared = [one.parsed for one in held if isinstance(one, Pieces)], -(-len(self.nodes) // 2)

        def is_left(k):
            numbers = sorted(({piece.number for piece in one if piece.k == k} for one in in_pieces), key=len)
            return len(set().union(*numbers[:spared])) >= k

        return len(in_pieces) < spared or any(map(is_left, {piece.k for one in in_pieces for piece in one}))
