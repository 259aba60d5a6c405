import os
import tracemalloc
from unittest import mock

import pytest
from msgspec.structs import replace

from layerfold.protocol import names, records
from layerfold.storage import garbage, paging, salvage
from layerfold.storage.coding.pieces import blob_of
from layerfold.storage.interfaces import Entry, Snapshot
from layerfold.storage.node.index import Catalogue
from tests.kit.node_faults import one_node_in_this_process
from tests.storage.rig import Rig, a_sum, until
from tests.storage.versions import History, encode, make_version, round_after

NAMED = a_sum(b"named", sequence=1, round=8)
LEDGER = {
    records.ROUND: round_after(make_version(7, None)[0]),
    records.MEMBER + "aa": b"{}",
    records.MEMBER + "bb": b"{}",
    records.SEQUENCE + "aa": b"2",
    records.SUMS + "aa": encode([records.Part(0, NAMED, "<i4", 0)]),
}


def swept(name, without=None):
    entries = {key: Entry(value, 1) for key, value in LEDGER.items() if key != without}
    return garbage.garbage_sums([name], Snapshot(1, entries)) == [name]


@pytest.mark.parametrize(
    ("name", "without", "is_garbage"),
    [
        pytest.param(NAMED, None, False, id="committed"),
        pytest.param(NAMED, records.MEMBER + "aa", False, id="committed, and its writer fenced"),
        pytest.param(a_sum(b"named", 2, round=8), None, True, id="replaced"),
        pytest.param(a_sum(b"", 3, round=8), None, False, id="about to be committed"),
        pytest.param(a_sum(b"", 1, round=8, incarnation="bb"), None, False, id="about to be a first commit"),
        pytest.param(a_sum(b"", 3, round=8), records.MEMBER + "aa", True, id="its writer fenced first"),
        pytest.param(a_sum(b"", 9, round=7), None, True, id="its round published"),
        pytest.param(a_sum(b"", 1, round=9, incarnation="cc"), None, False, id="a later round"),
        pytest.param(a_sum(b"", 1, round=1), records.ROUND, False, id="no round"),
    ],
)
def test_which_sums_are_garbage(name, without, is_garbage):
    assert swept(name, without) == is_garbage


def test_no_version_file_is_swept_while_a_manifest_is_unread_or_above_the_latest(tmp_path):
    catalogue = Catalogue(tmp_path / "scratch")
    entry, manifest, _ = make_version(3, None)
    catalogue.update({3: entry}, 0, 3)
    assert not catalogue.can_sweep(1)
    catalogue.read(3, manifest)
    assert [catalogue.can_sweep(number) for number in (1, 3, 4)] == [True, True, False]


async def holds_exactly(rig, expected):
    await until(lambda: all(set(map(blob_of, node.blobs())) == expected for node in rig.nodes))


async def test_every_node_ends_up_with_what_the_ledger_needs_and_nothing_else(tmp_path):
    async with Rig(tmp_path, 3, scrub_interval_s=1) as rig:
        history, node = History(rig), rig.nodes[0]
        with mock.patch("layerfold.storage.client.blobs.BlobClient._is_for_each", return_value=False):
            await history.publish(layer_bytes=200_000)
        carried = history.manifest
        await history.publish()
        middle = history.manifest
        await history.put(make_version(1, carried)[2])  # A leader's attempt that lost.
        await history.publish(1_800_000_000_000)  # As after a restore.
        await until(lambda: all(node.blobs().keys() == history.needed() for node in rig.nodes))

        # A live sum has no piece to spare. A node that lost its disk takes a copy before it is ready.
        live = await history.commit(os.urandom(100_000), on_every_node=True)
        await until(lambda: node.files(live))
        node.wipe()
        await rig.start(node)
        assert node.blobs().keys() == history.needed()

        rotten, vanished = (node.blobs()[name] for name in sorted(history.files[1])[-2:])
        for path in (rotten, node.blobs()[live]):
            path.write_bytes(b"rot")
        vanished.unlink()
        await until(lambda: node.blobs().keys() == history.needed() and all_sound(node))

        receipts_only = replace(history.entries[1], has_weights=False)
        pruned = {records.version_key(1): encode(receipts_only), records.PRUNED: b""}
        await rig.set(pruned, [records.version_key(0)])
        first = carried.layers[0]
        from_0 = (first.float32, first.bfloat16, first.state, carried.frozen, *carried.assets.values())
        from_1 = {
            receipts_only.ref.manifest,
            garbage.marker(receipts_only.ref)[0],
            middle.round.receipts[0].name,
        }
        kept = {file.name for file in from_0} | from_1 | history.files[history.latest]
        await holds_exactly(rig, kept | {live})

        # Kept versions can be read with no ledger majority, and from a bare disk.
        unpublished = make_version(history.latest + 1, history.manifest)[2]
        await history.put(unpublished)
        rig.nodes[1].kill()
        rig.nodes[2].kill()
        for source in (salvage.Servers(rig.cluster), salvage.Directories([rig.nodes[1].data])):
            assert await salvage.published(source) == history.entries[history.latest].ref
            listed = [await salvage.published(source, number) for number in range(3)]
            assert list(filter(None, listed)) == [receipts_only.ref]
            assert all([names.matches(name, await source.get(name)) for name in kept])
        assert all(any(name in node.blobs() for node in rig.nodes) for name in unpublished)


def all_sound(node):
    try:
        return all(names.matches(name, path.read_bytes()) for name, path in node.blobs().items())
    except FileNotFoundError:
        return False


def repaired(node):
    return {name for name in node.blobs() if name.startswith("sum-") and name == blob_of(name)}


async def test_only_a_node_that_lost_a_piece_copies_anything(tmp_path):
    async with Rig(tmp_path, 5) as rig:
        history, (sound, rotten, emptied, *_) = History(rig), rig.nodes
        await history.publish()
        first, second = [await history.commit(os.urandom(100_000), on_every_node=True) for _ in range(2)]
        await rig.set({}, [records.MEMBER + "aa"])  # Nobody will ever renew them.

        sound.kill()
        await rig.start(sound)
        rotten.kill()
        rotten.files(first)[0].write_bytes(b"rot")
        await rig.start(rotten)
        await rig.check_outlasts_any_minority(history.sums)
        emptied.wipe()
        await rig.start(emptied)
        await rig.check_outlasts_any_minority(history.sums)
        assert list(map(repaired, rig.nodes)) == [set(), {first}, {first, second}, set(), set()]
        assert len(rotten.files(first)) == 1

        await history.publish()
        await holds_exactly(rig, history.needed())


async def test_a_node_remembers_the_writes_of_the_open_round_and_not_of_every_round(tmp_path):
    async with Rig(tmp_path, 1) as rig:
        history, storage = History(rig), await rig.storage()
        for _ in range(3):
            await history.publish()
        live, old = await history.commit(b"live"), [entry.ref.manifest for entry in history.entries.values()]

        async def has_forgotten():
            return await rig.blobs.short_of_copies([*old, live], storage) == old[:2]

        await until(has_forgotten, 30)


def test_a_nodes_memory_does_not_grow_with_the_versions_that_are_kept(tmp_path):
    catalogue = Catalogue(tmp_path / "catalogue")
    tracemalloc.start()
    try:
        for number in range(1000):
            entry, manifest, _ = make_version(number, None)
            catalogue.update({number: entry}, number, number)
            catalogue.read(number, manifest)
            catalogue.changed.clear()
        held_bytes = tracemalloc.get_traced_memory()[0]
    finally:
        tracemalloc.stop()
    assert held_bytes < 100_000


async def test_retention_is_followed_across_the_pages_of_the_ledger(tmp_path, monkeypatch):
    monkeypatch.setattr(paging, "_ENTRIES_A_READ", 2)
    async with Rig(tmp_path, 1, ledger="sqlite") as rig, one_node_in_this_process(rig, rig.nodes[0]):
        history = History(rig)
        for _ in range(9):
            await history.publish()
        await holds_exactly(rig, history.needed())
        for gone in ([1, 4], [2, 3, 7]):  # Within a page, and between two.
            await rig.set({records.PRUNED: b""}, list(map(records.version_key, gone)))
            history.files = {number: files for number, files in history.files.items() if number not in gone}
            await holds_exactly(rig, history.needed())
