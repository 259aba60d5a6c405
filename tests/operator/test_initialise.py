import msgspec
import numpy as np
import pytest

from layerfold.cli.init import init
from layerfold.errors import LayerfoldError, Unavailable
from layerfold.operator import catalogue
from layerfold.operator.initialise import initialise
from layerfold.protocol import records
from layerfold.storage import paging
from layerfold.storage.interfaces import Entry, Snapshot, Span


class Storage:
    """A ledger and a blob store in memory. `faults` wrap the next writes to the ledger, one each."""

    def __init__(self, *faults):
        self.faults, self.blobs, self.entries, self.revision = list(faults), {}, {}, 0
        self.bump_epoch()

    def set(self, key, value):
        self.revision += 1
        self.entries[key] = Entry(value, self.revision)

    def bump_epoch(self):
        self.set(records.STORAGE, msgspec.json.encode(records.StorageMap({"a": "http://127.0.0.1:1"})))

    async def read(self, *keys):
        found = {key: self.entries[key] for key in keys if key in self.entries}
        for start, end, limit in (key for key in keys if isinstance(key, Span)):
            found |= dict(sorted(item for item in self.entries.items() if start <= item[0] < end)[:limit])
        return Snapshot(self.revision, found)

    async def write(self, transaction):
        return self.faults.pop(0)(self, transaction) if self.faults else self.apply(transaction)

    def apply(self, transaction):
        now = Snapshot(self.revision, self.entries)
        if any(now.revision_of(key) != revision for key, revision in transaction.guards.items()):
            return None
        for key, value in transaction.puts.items():
            self.set(key, value)
        return self.revision

    async def health(self):
        return []

    def use(self, storage):
        pass

    async def put(self, blobs, storage):
        self.blobs |= blobs


def wiped_meanwhile(storage, transaction):
    storage.blobs.clear()
    storage.bump_epoch()
    return storage.apply(transaction)


def reply_lost(storage, transaction):
    storage.apply(transaction)
    raise Unavailable


def resent(storage, transaction):
    storage.apply(transaction)
    return storage.apply(transaction)


def never_arrived(storage, transaction):
    raise Unavailable


@pytest.mark.parametrize("fault", [wiped_meanwhile, reply_lost, resent, never_arrived])
async def test_init_lands_once_with_all_its_files(fault, tiny_checkpoint, tiny_settings, monkeypatch):
    monkeypatch.setattr("layerfold.operator.initialise.new_salt", lambda: "the same in both")
    clean, storage, config = Storage(), Storage(fault), records.Config(settings=tiny_settings)
    await initialise(clean, clean, tiny_checkpoint, config)
    ref = await initialise(storage, storage, tiny_checkpoint, config)
    assert not storage.faults and storage.blobs == clean.blobs
    assert await catalogue.find_version(storage, None) == await catalogue.find_version(storage, 0) == ref

    before = dict(storage.entries)
    with pytest.raises(LayerfoldError, match="already has a model"):
        await initialise(storage, storage, tiny_checkpoint, config)
    assert storage.entries == before


async def test_the_loser_of_two_inits_is_told_so(tiny_checkpoint, tiny_settings):
    winner, config = Storage(), records.Config(settings=tiny_settings)
    await initialise(winner, winner, tiny_checkpoint, config)

    def overtaken(storage, transaction):
        storage.entries |= winner.entries
        return storage.apply(transaction)

    storage = Storage(overtaken)
    with pytest.raises(LayerfoldError, match="already has a model"):
        await initialise(storage, storage, tiny_checkpoint, config)
    assert storage.entries == winner.entries


async def test_a_bad_model_writes_nothing(tiny_checkpoint, tiny_settings):
    storage = Storage()
    tiny_checkpoint.tensors["blocks.3.bias"][5] = np.nan
    with pytest.raises(LayerfoldError, match=r"blocks\.3\.bias holds NaN"):
        await initialise(storage, storage, tiny_checkpoint, records.Config(settings=tiny_settings))
    assert not storage.blobs and list(storage.entries) == [records.STORAGE]


async def test_the_history_is_read_across_pages_and_gaps():
    storage, versions = Storage(), [*range(4100), 10**12, 10**12 + 1]
    for version in versions:
        storage.set(records.version_key(version), b"%d" % version)
    assert [int(entry.value) for entry in (await paging.by_version(storage, first=3)).values()] == versions[
        3:
    ]


def test_an_alias_cannot_be_tied_twice():
    with pytest.raises(LayerfoldError, match="--tie gives b twice"):
        init("unread", tie=["b=a", "b=c"], dry_run=True)
