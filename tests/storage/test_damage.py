"""A bit flips in the database of a running member."""

import asyncio
import bisect
import contextlib
import errno
import fcntl
import os
import re
import signal
from unittest.mock import patch

import pytest

from layerfold.errors import Unavailable
from layerfold.protocol import records
from layerfold.storage import checksums, gateway, transactions
from layerfold.storage.client.ledger import LedgerClient
from layerfold.storage.client.peer import Peer
from layerfold.storage.interfaces import Transaction
from layerfold.storage.node.datadir import read_memory
from layerfold.storage.node.etcd import database, inspection, wal
from layerfold.storage.node.etcd.admin import EtcdAdmin
from layerfold.storage.node.etcd.comparison import Copy, Witness, judge
from layerfold.support.clock import now_s
from tests.kit.node_faults import flip_a_bit, flipped, one_node_in_this_process, value_at, write_over
from tests.simulation.world import simulate
from tests.storage.rig import Node, Rig, until

KEPT = b'"a value to keep"'


async def damage_until_it_shows(node, old, new, shows):
    """etcd may answer from a buffer until its next write, and any write may move the record."""
    url, path = (await node.info()).ledger_url + gateway.TXN, node.data / "etcd/member/snap/db"

    async def has_shown():
        write_over(path, old, new)
        if shows(*(await node.rig.peers.call(url, gateway.read_request("x"), gateway.Reply, 5)).found):
            return True
        await node.rig.set({"later": b"1"})

    await until(lambda: any(text in path.read_bytes() for text in (old, new)))
    await until(has_shown)


async def damage_the_value(node):
    await damage_until_it_shows(node, KEPT, flipped(KEPT), lambda item: KEPT not in item.value)


async def write_as_an_older_release(rig, key, value):
    request = gateway.Request([], [gateway.Operation(request_put=gateway.Put(key.encode(), value))])
    await rig.peers.call((await rig.nodes[0].info()).ledger_url + gateway.TXN, request, dict, 10)


def test_every_flipped_bit_of_a_record_is_found():
    key = b"version/1"
    stored = key + checksums.added(key, KEPT)
    assert checksums.opened(key, stored[len(key) :]) == ("sound", KEPT)
    assert checksums.opened(key, KEPT) == ("unchecked", KEPT)
    for bit in range(8 * len(stored)):
        flipped = (int.from_bytes(stored) ^ 1 << bit).to_bytes(len(stored))
        assert checksums.opened(flipped[: len(key)], flipped[len(key) :])[0] == "damaged"


@pytest.mark.parametrize("has_checksum", [True, False])
async def test_a_damaged_record_is_never_served(tmp_path, has_checksum):
    async with Rig(tmp_path, 3) as rig:
        rotten = rig.nodes[0]
        await (rig.set({"x": KEPT}) if has_checksum else write_as_an_older_release(rig, "x", KEPT))
        await damage_the_value(rotten)
        with pytest.raises(Unavailable):
            await LedgerClient(rig.peers, only=rotten.url, deadline_s=0.5).read("x")
        clients = [LedgerClient(rig.peers) for _ in range(12)]
        snapshots = await asyncio.gather(*(until(lambda one=one: one.read("x")) for one in clients))
        assert {snapshot.entries["x"].value for snapshot in snapshots} == {KEPT}
        # The reader's word has the member replaced, with no restart of its node.
        own = LedgerClient(rig.peers, only=rotten.url)
        assert (await until(lambda: own.read("x"))).entries["x"].value == KEPT
        await rig.ready()


async def test_a_single_node_names_a_damaged_record(tmp_path):
    async with Rig(tmp_path, 1, ledger="sqlite") as rig:
        (node,) = rig.nodes
        await rig.set({"x": KEPT})
        node.process.terminate()
        node.process.wait()
        await flip_a_bit(node, KEPT, "ledger.sqlite")
        await rig.start(node)
        with pytest.raises(Unavailable, match="its copy of the record x is damaged"):
            await LedgerClient(rig.peers, deadline_s=2).read("x")


KEEPS_ITS_VOTE = {"suspend_vote_after_s": 3600}
"""A node that is to miss a snapshot must be the same member afterwards, however long the writes take."""


async def miss_a_snapshot(rig, away):
    """Return the leader, whose database `away` will be sent."""

    async def write():
        for _ in range(210):
            await until(lambda: rig.ledger.write(Transaction("test", {}, {}, ["nothing"])))

    away.kill()
    await asyncio.gather(*(write() for _ in range(50)))
    return await rig.etcd_leader()


async def test_a_damaged_database_that_was_copied_is_replaced_on_both_nodes(tmp_path):
    async with Rig(tmp_path, 3, **KEEPS_ITS_VOTE) as rig:
        await rig.set({"x": KEPT})
        await flip_a_bit(await miss_a_snapshot(rig, away := rig.nodes[2]), KEPT)
        await rig.start(away)
        for node in rig.nodes:
            own = LedgerClient(rig.peers, only=node.url)
            assert (await until(lambda own=own: own.read("x"))).entries["x"].value == KEPT
        assert sum("ledger_set_aside" in node.log.read_text() for node in rig.nodes) == 2


async def test_a_copy_of_a_database_without_checksums_does_not_outvote_the_original(tmp_path):
    async with Rig(tmp_path, 3, **KEEPS_ITS_VOTE) as rig:
        await write_as_an_older_release(rig, "x", KEPT)
        await flip_a_bit(rotten := await miss_a_snapshot(rig, away := rig.nodes[2]), KEPT)
        # etcd 3.5 can answer from a buffer until its next write. Both originals would then be right.
        await rig.set({"later": b"1"})
        await damage_the_value(rotten)
        away.start()
        for node in rig.nodes:
            await node.says("no other node's can decide")
        assert not any("ledger_set_aside" in node.log.read_text() for node in rig.nodes)


@pytest.mark.parametrize("has_checksum", [True, False])
async def test_one_of_two_voters_is_mended_once_the_suspended_node_is_back(tmp_path, has_checksum):
    """That node drops its database as it joins, so without a checksum the operator must name the bad disk."""
    async with Rig(tmp_path, 3, suspend_vote_after_s=2, scrub_interval_s=1) as rig:
        rotten, sound, away = rig.nodes
        await (rig.set({"x": KEPT}) if has_checksum else write_as_an_older_release(rig, "x", KEPT))
        away.kill()
        await until(lambda: all(read_memory(node.data).proven_removals for node in (rotten, sound)))
        await damage_the_value(rotten)
        await rotten.says("is damaged" if has_checksum else "no other node's can decide")
        away.start()
        if not has_checksum:
            await away.says("no other node's can decide")
            rotten.wipe()
            rotten.start()
        await rig.ready()
        assert [await value_at(node, "x") for node in rig.nodes] == [KEPT] * 3


def test_only_databases_of_their_own_origin_vote():
    right, wrong = Copy(7, frozenset([1, 2])), Copy(7, frozenset([1, 3]))
    marked = Copy(7, frozenset([1]), damaged=1)

    def verdict(mine, *others, copied=()):
        me, *rest = (Witness(copy, index not in copied) for index, copy in enumerate([mine, *others]))
        return judge(me, rest, is_alone=False)

    assert verdict(right) == "unconfirmed"
    assert verdict(right, right) == verdict(right, wrong, right) == verdict(right, marked, marked) == "sound"
    assert verdict(marked, marked, marked) == verdict(wrong, right, right) == "damaged"
    assert verdict(right, wrong) == verdict(right, right, wrong, wrong) == "disputed"
    assert verdict(right, wrong, wrong, copied=[2]) == verdict(wrong, wrong, right, copied=[0]) == "disputed"
    assert verdict(right, Copy(7, frozenset([1]))) == "disputed", "a record has vanished"


async def misread_a_revision(rig, rotten):
    """Return the wrong revision that this member gives for "x"."""
    await rig.set({"x": KEPT})
    revision = (await rig.ledger.read("x")).revision_of("x")
    assert revision < 64
    stored = b"\x0a\x01x\x10%c\x18%c" % (revision, revision)  # the key, and when it was made and changed
    wrong = stored[:-1] + bytes([revision ^ 64])
    await damage_until_it_shows(rotten, stored, wrong, lambda item: item.mod_revision != revision)
    return revision ^ 64


def preferring(rig, node, monkeypatch):
    monkeypatch.setattr(Peer, "round_trip_s", property(lambda peer: 0.001 + (peer.url != node.url)))
    return LedgerClient(rig.peers)


async def test_a_write_that_landed_on_one_damaged_member_alone_is_not_confirmed(tmp_path, monkeypatch):
    async with Rig(tmp_path, 3) as rig:
        rotten = rig.nodes[0]
        wrong, client = await misread_a_revision(rig, rotten), preferring(rig, rotten, monkeypatch)
        with contextlib.suppress(Unavailable):
            assert not await client.write(Transaction("commit", {"x": wrong}, {"receipt": b"1"}))
        assert "receipt" not in (await until(lambda: client.read("receipt"))).entries
        await until(lambda: "ledger_set_aside" in rotten.log.read_text())


async def test_a_member_that_missed_a_write_answers_no_read_from_the_past(tmp_path, monkeypatch):
    async with Rig(tmp_path, 3) as rig:
        rotten, sound, _ = rig.nodes
        right = await misread_a_revision(rig, rotten) ^ 64
        await rig.set({"gone": b"1"})
        publish = Transaction("publish", {"x": right}, {"x": b"2", "new": b"3"}, ["gone"])
        assert await LedgerClient(rig.peers, only=sound.url).write(publish)

        async def values(key, after=None):
            reader = preferring(rig, rotten, monkeypatch)
            found = await until(lambda: reader.read(key, after=after))
            return [entry.value for entry in found.entries.values()]

        assert await asyncio.gather(values("x"), values("new"), values("gone")) == [[b"2"], [b"3"], []]
        assert await values("new", Transaction("beat", {}, {"beat": b"1"})) == [b"3"]


async def test_a_write_that_only_a_damaged_member_refused_is_known_to_have_landed(tmp_path, monkeypatch):
    async with Rig(tmp_path, 3) as rig:
        right = await misread_a_revision(rig, rig.nodes[0]) ^ 64
        publish = Transaction("publish", {"x": right}, {"x": b"2"}, witness="x")
        landed = await preferring(rig, rig.nodes[0], monkeypatch).write(publish)
        assert landed == (await until(lambda: rig.ledger.read("x"))).revision_of("x")


async def test_a_client_whose_list_is_old_finds_a_second_member(tmp_path):
    async with Rig(tmp_path, 3) as rig:
        kept, gone = rig.nodes[0], (Node(rig, name) for name in ("gone", "too"))
        rig.peers.use(records.StorageMap({node.name: node.url for node in (kept, *gone)}))
        assert (await until(lambda: rig.ledger.read(records.STORAGE), 20)).entries


async def test_every_member_comes_to_have_a_vote_on_the_copies(tmp_path):
    async def all_are_original():
        return all([(await node.info()).report.original for node in rig.nodes])

    async with Rig(tmp_path, 5) as rig:
        assert await all_are_original(), "founders"
        rig.nodes[0].wipe()
        await rig.start(rig.nodes[0])
        await until(all_are_original)


@pytest.mark.parametrize("at_once", [1, 16])
async def test_ledgers_are_compared_a_page_at_a_time(monkeypatch, at_once):
    keys = [*(f"claim/{n}" for n in range(2500)), *(f"{records.COMMIT}{n}" for n in range(200)), "z"]
    ledger = {key.encode(): gateway.KeyValue(key.encode(), 1, b"1") for key in sorted(keys)}
    ledgers = {"own": ledger, "same": ledger, "other": ledger | {b"z": gateway.KeyValue(b"z", 1, b"2")}}
    pages = []

    async def answer(admin, asked, *_, **__):
        if admin.url not in ledgers:
            raise Unavailable("no answer")
        found = [one for key, one in ledgers[admin.url].items() if asked.start <= key.decode() < asked.end]
        pages.append(found := found[: asked.limit or None])
        return 7, found

    monkeypatch.setattr(EtcdAdmin, "page", answer)
    monkeypatch.setattr(EtcdAdmin, "ping", lambda _: asyncio.sleep(0))
    own, *others = (EtcdAdmin(None, url) for url in ("own", "same", "other", "silent"))
    mine, (same, other, silent) = await inspection.copies(own, others, at_once)
    assert (len(mine.hashes), same, silent) == (len(keys), mine, None)
    assert not mine.is_confirmed_by(other)
    assert max(map(len, pages)) <= 1000
    assert max(sum(one.key.startswith(records.COMMIT.encode()) for one in page) for page in pages) <= 64


def test_a_start_compares_the_ledger_of_32_models_in_few_round_trips(monkeypatch):
    names = [f"{records.COMMIT}{n:04}" for n in range(300)] + ["live/round", "version/1"]
    keys = sorted(f"{records.SCOPES}{model:016x}/{name}" for model in range(32) for name in names)

    async def answer(admin, span, revision=0, decode=None):
        await asyncio.sleep(1)
        found = keys[bisect.bisect_left(keys, span.start) : bisect.bisect_left(keys, span.end)]
        return 7, [gateway.KeyValue(key.encode(), 1, b"") for key in found[: span.limit]]

    async def round_trips(at_once):
        began_s = now_s()
        mine, [theirs] = await inspection.copies(EtcdAdmin(None, "own"), [EtcdAdmin(None, "other")], at_once)
        assert len(mine.hashes) == len(keys) and mine.is_confirmed_by(theirs)
        return now_s() - began_s

    monkeypatch.setattr(EtcdAdmin, "page", answer)
    monkeypatch.setattr(EtcdAdmin, "ping", lambda _: asyncio.sleep(0))
    assert simulate(lambda _: round_trips(1)) > 500
    assert simulate(lambda _: round_trips(inspection._PAGES_AT_A_START)) < 60


def test_a_start_does_not_find_the_models_one_after_another(monkeypatch):
    scopes = [f"{model * 8:02x}{model:014x}" for model in range(32)]
    keys = sorted(f"{records.SCOPES}{scope}/{name}" for scope in scopes for name in ("a", "live/round"))

    async def answer(admin, span, revision=0, decode=None):
        await asyncio.sleep(1)
        found = keys[bisect.bisect_left(keys, span.start) : bisect.bisect_left(keys, span.end)]
        return 7, [gateway.KeyValue(key.encode(), 1, b"") for key in found[: span.limit]]

    async def round_trips(_):
        began_s, admins = now_s(), (EtcdAdmin(None, "own"), [EtcdAdmin(None, "other")])
        mine, [theirs] = await inspection.copies(*admins, inspection._PAGES_AT_A_START)
        assert len(mine.hashes) == len(keys) and mine.is_confirmed_by(theirs)
        return now_s() - began_s

    monkeypatch.setattr(EtcdAdmin, "page", answer)
    monkeypatch.setattr(EtcdAdmin, "ping", lambda _: asyncio.sleep(0))
    assert simulate(round_trips) < len(scopes)


async def test_old_records_can_be_read_while_a_second_node_has_never_joined(tmp_path):
    async with Rig(tmp_path, 1) as rig:
        await write_as_an_older_release(rig, "x", KEPT)
        first, second = rig.nodes[0], Node(rig, "s1")
        seen = await rig.cluster.ledger.read(records.STORAGE)
        listed = records.StorageMap({first.name: first.url, second.name: second.url})
        await rig.cluster.ledger.write(transactions.reshape(seen.revision_of(records.STORAGE), listed, {}))

        async def lists_both():
            return (await first.info()).map == listed

        await until(lists_both)
        assert (await LedgerClient(rig.peers, only=first.url).read("x")).entries["x"].value == KEPT


async def leave_deleted_records(rig, rotten):
    for number in range(6):
        await rig.set({f"old/{number}": b"1"})
    await rig.set({"x": KEPT}, [f"old/{number}" for number in range(6)])
    await until(lambda: KEPT in (rotten.data / "etcd/member/snap/db").read_bytes())


def damage_the_tree(rotten):
    """Every live record reads well for now. Once its pages are merged or split, some may not."""
    with (path := rotten.data / "etcd/member/snap/db").open("r+b") as file:
        # A record's key in the tree is its revision, an underscore and eight more bytes.
        for found in re.finditer(rb"(.)_\0{8}\x0a\x05old/[1-5]\x10", file.read(), re.S):
            os.pwrite(file.fileno(), bytes([found[1][0] & 0xFE]), found.start())
    assert database.is_damaged(path)


async def stop_with_a_damaged_tree(rig, rotten, *others):
    await leave_deleted_records(rig, rotten)
    for node in (*others, rotten):
        node.kill()
    damage_the_tree(rotten)


async def test_a_member_with_a_damaged_tree_is_replaced_though_etcd_can_still_run_on_it(tmp_path):
    async with Rig(tmp_path, 3) as rig:
        await stop_with_a_damaged_tree(rig, rotten := rig.nodes[0])
        await rig.start(rotten)
        assert "ledger_set_aside" in rotten.log.read_text()
        own = LedgerClient(rig.peers, only=rotten.url)
        assert (await until(lambda: own.read("x"))).entries["x"].value == KEPT


async def until_every_tree_is_sound(rig, *replaced):
    await until(lambda: all("ledger_set_aside" in node.log.read_text() for node in replaced), 45)
    await rig.ready()
    assert not any(database.is_damaged(node.data / "etcd/member/snap/db") for node in rig.nodes)
    assert await rig.get("x") == KEPT


async def test_a_damaged_tree_that_a_full_stop_needs_is_replaced_before_it_is_ready(tmp_path):
    async with Rig(tmp_path, 3) as rig:
        await stop_with_a_damaged_tree(rig, *reversed(rig.nodes))
        await rig.start(*rig.nodes)
        assert "ledger_set_aside" in rig.nodes[-1].log.read_text()
        await until_every_tree_is_sound(rig)


async def test_a_tree_that_is_damaged_while_its_member_runs_is_replaced(tmp_path):
    async with Rig(tmp_path, 3) as rig:
        await leave_deleted_records(rig, rotten := await rig.etcd_leader())
        rotten.signal(signal.SIGSTOP)
        damage_the_tree(rotten)
        rotten.signal(signal.SIGCONT)
        await until_every_tree_is_sound(rig, rotten)


async def test_a_log_that_is_damaged_while_its_member_runs_is_replaced(tmp_path):
    async with Rig(tmp_path, 3, scrub_interval_s=1) as rig:
        await leave_deleted_records(rig, rotten := rig.nodes[0])
        await rig.set({"later": b"1"})
        with next(rotten.data.glob("etcd/member/wal/*.wal")).open("r+b") as file:
            os.pwrite(file.fileno(), b"!", file.read().index(b"a value to keep"))
        await until_every_tree_is_sound(rig, rotten)
        assert not any("ledger_set_aside" in node.log.read_text() for node in rig.nodes[1:])


def a_flipped_bit(buffer):
    buffer[:] = bytes(buffer).replace(KEPT, flipped(KEPT))


def a_bad_sector(_):
    raise OSError(errno.EIO, os.strerror(errno.EIO))


@pytest.mark.skipif(not hasattr(os, "O_DIRECT"), reason="needs Linux")
@pytest.mark.parametrize("fault", [a_flipped_bit, a_bad_sector])
async def test_a_database_that_is_damaged_under_the_page_cache_is_replaced(tmp_path, monkeypatch, fault):
    preadv = os.preadv

    def from_a_bad_disk(descriptor, buffers, offset):
        count = preadv(descriptor, buffers, offset)
        is_direct = fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_DIRECT
        if is_direct and os.path.sameopenfile(descriptor, bad.fileno()) and KEPT in bytes(buffers[0]):
            fault(buffers[0])
        return count

    async with Rig(tmp_path, 3, scrub_interval_s=1) as rig, one_node_in_this_process(rig, rig.nodes[0]):
        await rig.ready()
        await rig.set({"x": KEPT})
        with (rig.nodes[0].data / "etcd/member/snap/db").open("rb") as bad, monkeypatch.context() as disk:
            disk.setattr(os, "preadv", from_a_bad_disk)
            await until(lambda: not os.fstat(bad.fileno()).st_nlink)
        await rig.ready()
        assert await value_at(rig.nodes[0], "x") == KEPT


async def test_a_snapshot_that_is_damaged_while_its_member_runs_is_replaced(tmp_path):
    async with Rig(tmp_path, 3, scrub_interval_s=1, **KEEPS_ITS_VOTE) as rig:
        rotten = await miss_a_snapshot(rig, away := rig.nodes[2])
        await rig.start(away)
        assert not any("ledger_set_aside" in node.log.read_text() for node in rig.nodes)
        write_over(max(rotten.data.glob("etcd/member/snap/*.snap")), b"peerURLs", flipped(b"peerURLs"))
        await until(lambda: "ledger_set_aside" in rotten.log.read_text())
        await rig.ready()


async def test_a_log_is_checked_across_its_files(tmp_path):
    async with Rig(tmp_path, 1) as rig:
        etcd = rig.nodes[0].data / "etcd"
        while len(paths := sorted(etcd.glob("member/wal/*.wal"))) < 2:
            await rig.set({"x": KEPT + bytes(1 << 20)})
        await rig.set({"x": b"1"})
    assert wal.sound_position(etcd) == (last := wal.last_position(etcd))
    with paths[0].open("r+b") as file:
        os.pwrite(file.fileno(), b"!", file.read().index(KEPT))
    assert wal.sound_position(etcd) < last


async def test_a_damaged_tree_is_not_sent_to_a_node_that_is_far_behind(tmp_path):
    async with Rig(tmp_path, 3, **KEEPS_ITS_VOTE) as rig:
        await leave_deleted_records(rig, rotten := await miss_a_snapshot(rig, away := rig.nodes[2]))
        damage_the_tree(rotten)
        away.start()
        await until_every_tree_is_sound(rig, rotten)
        assert "ledger_set_aside" not in away.log.read_text()


async def test_the_only_copy_is_served_from_a_damaged_tree_and_is_not_ready(tmp_path):
    async with Rig(tmp_path, 1) as rig:
        await leave_deleted_records(rig, rotten := rig.nodes[0])
        damage_the_tree(rotten)
        await rotten.says("take a backup")
        assert await rig.get("x") == KEPT
        assert not await rotten.is_ready()


async def test_a_tree_that_is_being_written_never_seems_damaged(tmp_path):
    async with Rig(tmp_path, 1) as rig:
        admin, pread = EtcdAdmin(rig.peers, (await rig.nodes[0].info()).ledger_url), os.pread
        path, loop, reads = rig.nodes[0].data / "etcd/member/snap/db", asyncio.get_running_loop(), []

        async def rewrite():
            for _ in range(4):  # Each compaction is a commit, and frees pages for the next.
                await rig.set({f"k/{n}": os.urandom(400) for n in range(60)})
                compact = {"revision": str((await admin.status()).header.revision), "physical": True}
                await rig.peers.call(admin.url + "/v3/kv/compaction", compact, dict, 30)

        def overtaken(*arguments):
            reads.append(arguments)
            if len(reads) == 3:  # It has read the root's number.
                asyncio.run_coroutine_threadsafe(rewrite(), loop).result()
            return pread(*arguments)

        await rewrite()
        with patch("os.pread", overtaken):
            assert not await asyncio.to_thread(database.is_damaged, path)
