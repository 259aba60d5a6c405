"""Sound nodes start, and trouble that is not the folder's never makes a node count as empty."""

import asyncio
import contextlib
import mmap
import os
import socket
import subprocess
import sys
from pathlib import Path
from unittest.mock import AsyncMock, Mock, patch

import pytest
from msgspec.structs import replace

from layerfold.errors import Unavailable
from layerfold.protocol import records
from layerfold.protocol.records import StorageMap
from layerfold.storage import gateway, membership
from layerfold.storage.client.peers import Peers
from layerfold.storage.interfaces import Transaction, under
from layerfold.storage.listing import Listing
from layerfold.storage.messages import Position, Report
from layerfold.storage.node.datadir import DataDir, Memory
from layerfold.storage.node.etcd import child, database, folder, hearing, joining, running, startup, wal
from layerfold.storage.node.etcd.admin import EtcdAdmin, own_member
from layerfold.storage.node.etcd.hands import Hands
from layerfold.storage.node.serving import serve
from layerfold.storage.node.state import NodeState
from layerfold.storage.settings import StorageSettings
from layerfold.support.config import load
from tests.kit.node_faults import commit_on_two_then_forget_on_one, one_node_in_this_process, value_at
from tests.storage.rig import Rig, until
from tests.storage.versions import encode

RUNNING, EMPTY = Report("running", True), Report("waiting", True)


def waiting(entry, **more):
    return Report("waiting", True, Position(1, entry), **more)


def starters(lost="", **reports):
    asking = [name for name, report in reports.items() if report.phase == "waiting"]
    return "".join(name for name in asking if startup.decide(name, reports, reports, lost).action == "start")


def test_a_learner_takes_no_place():
    learner = Report("running", True, learner=True, is_spared=True)
    assert starters(a=RUNNING, b=waiting(5), c=learner) == "b"
    may_vote = {"a": RUNNING, "b": waiting(5), "c": Report("running", True, learner=True)}
    assert startup.decide("b", may_vote, may_vote, ()).action == "stop others"
    assert starters(a=waiting(5), b=waiting(5), c=waiting(6, learner=True)) == "ab"
    assert starters(a=waiting(5), b=waiting(5, learner=True)) == "ab", "it may have a vote and not know"


def test_a_node_that_is_declared_lost_takes_no_place():
    assert starters(a=RUNNING, b=waiting(5), c=RUNNING) == ""
    assert starters("c", a=RUNNING, b=waiting(5), c=RUNNING) == "b"
    assert starters("bc", a=waiting(9), b=waiting(5), c=RUNNING) == "a", "unless it is needed"


def test_a_first_node_does_not_wait_for_the_log_of_a_second_that_never_joined():
    assert starters(a=waiting(5), b=Report()) == "a"
    assert starters(a=waiting(5), b=EMPTY, c=EMPTY) == ""


async def test_four_nodes_start_after_each_full_stop(tmp_path):
    async with Rig(tmp_path, 4) as rig:
        for _ in range(3):
            for node in rig.nodes:
                node.kill()
            await rig.start(*rig.nodes)


@pytest.mark.parametrize(
    "last_words",
    ["panic: open member/snap/db: read-only file system", "panic: snap: input/output error", "who knows"],
)
async def test_the_best_log_is_waited_for_while_its_etcd_cannot_start(tmp_path, monkeypatch, last_words):
    async with Rig(tmp_path, 3) as rig:
        await commit_on_two_then_forget_on_one(rig)
        knows, *others = rig.nodes
        (mended := tmp_path / "mended").with_name("etcd").write_text(
            f'#!/bin/sh\n[ "$1" = --version -o -e {mended} ] && exec {child.find_etcd()} "$@"\n'
            f"echo {last_words}; exit 2\n"
        )
        (tmp_path / "etcd").chmod(0o755)
        for node in others:
            node.start()
        monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
        knows.start()

        async def has_failed_enough():
            return knows.log.read_text().count('"etcd_stopped"') >= 4 or (await others[0].info()).serving

        await until(has_failed_enough)
        mended.touch()
        await rig.ready()
        assert [await value_at(node, "x") for node in rig.nodes] == [b"2"] * 3


async def test_a_log_that_cannot_be_read_is_waited_for_or_replaced_through_a_majority(tmp_path):
    async with Rig(tmp_path, 3) as rig:
        await commit_on_two_then_forget_on_one(rig)
        knows, *others = rig.nodes
        (unreadable := knows.data / f"etcd/member/wal/{9:016x}-{9:016x}.wal").mkdir()
        for node in rig.nodes:
            node.start()
        await knows.says("cannot read the ledger")
        for node in others:
            await node.says("no ledger majority: waiting for s0")
        unreadable.rmdir()
        await rig.ready()
        assert await value_at(others[0], "x") == b"2"

        knows.kill()
        unreadable.mkdir()
        await rig.start(knows)


async def test_a_best_log_that_is_damaged_does_not_hold_up_a_full_start(tmp_path):
    async with Rig(tmp_path, 3) as rig:
        await rig.set({"x": b"a value to keep"})
        for node in rig.nodes:
            await value_at(node, "x")
        for node in rig.nodes:
            node.kill()
        best = max(rig.nodes, key=lambda node: (wal.last_position(node.data / "etcd"), node.name))
        log = next(best.data.glob("etcd/member/wal/*.wal"))
        log.write_bytes(log.read_bytes().replace(b"to keep", b"to kelp"))
        await rig.start(*rig.nodes)
        assert await value_at(best, "x") == b"a value to keep"


async def test_a_second_host_starts_no_member_while_the_first_is_down(tmp_path):
    async with Rig(tmp_path, 3) as rig:
        real = rig.nodes[2]
        real.kill()
        config, log = tmp_path / "twin.toml", tmp_path / "twin.log"
        listen = real.url.replace("http://127.0.0.1", "127.0.0.2")
        settings = (tmp_path / "s2.toml").read_text().replace(str(real.data), str(tmp_path / "twin"))
        config.write_text(f'listen = "{listen}"\n{settings}')
        with log.open("w") as file:
            twin = subprocess.Popen(
                [sys.executable, "-m", "layerfold", "storage", "--config", config], stderr=file, stdout=file
            )
        try:
            await until(
                lambda: any(words in log.read_text() for words in ("nodes cannot call", "etcd_started"))
            )
            await rig.start(real)
            assert "etcd_started" not in log.read_text()
        finally:
            twin.kill()
            twin.wait()


FIRST_LOG = f"{0:016x}-{0:016x}.wal"


def write_log(path, *entries):
    """etcd's frames, each with one entry of term 1."""
    frames = [bytes([8, 2, 26, 4, 16, 1, 24, entry]) for entry in entries]
    (path / "member/wal").mkdir(parents=True, exist_ok=True)
    log = b"".join(len(frame).to_bytes(8, "little") + frame for frame in frames)
    (path / "member/wal" / FIRST_LOG).write_bytes(log.ljust(4096, b"\0"))
    return log


def data_dir(path):
    data = DataDir(StorageSettings(name="a", data_dir=str(path), nodes={}))
    data.memory = Memory(name="a", ledger="etcd", formed=True)
    return data


def test_a_folder_that_was_set_aside_outlasts_successors_without_a_log_and_comes_back(tmp_path):
    write_log((data := data_dir(tmp_path)).etcd, 7)
    for _ in range(2):
        folder.set_aside(data)
        write_log(data.etcd)
    assert folder.read(data) == wal.last_position(data.etcd) == Position(1, 7)


@pytest.fixture
def disk(tmp_path):
    """A file system, and the file that is its disk."""
    image, mounted = tmp_path / "image", tmp_path / "mounted"
    mounted.mkdir()
    making = f"truncate -s 8M {image} && mkfs.ext4 -q -b 4096 {image} && mount -o loop {image} {mounted}"
    if subprocess.run(making, shell=True, capture_output=True).returncode:
        pytest.skip("needs to mount a file system")
    yield mounted, image
    subprocess.run(["umount", mounted], check=True)


def test_a_log_is_read_as_the_disk_has_it_and_not_as_the_cache_does(disk):
    mounted, image = disk
    log = write_log((data := data_dir(mounted)).etcd, 7, 8)
    subprocess.run(["sync", "-f", mounted], check=True)
    with image.open("r+b") as file:  # as if the second entry's write had failed
        file.seek(image.read_bytes().index(log) + len(log) // 2)
        file.write(bytes(len(log) // 2))
    assert wal.last_position(data.etcd) == Position(1, 8)
    assert folder.read(data) == Position(1, 7)


def test_the_cache_is_dropped_for_every_file_of_the_folder_after_a_sync(tmp_path, monkeypatch):
    write_log((data := data_dir(tmp_path)).etcd, 7)
    (data.etcd / "member/snap").mkdir()
    (data.etcd / "member/snap/db").touch()
    calls = {}
    for call in ("fsync", "posix_fadvise"):

        def note(descriptor, *_, call=call):
            calls.setdefault(Path(f"/proc/self/fd/{descriptor}").resolve().name, []).append(call)

        monkeypatch.setattr(os, call, note)
    folder.read(data)
    assert calls == {name: ["fsync", "posix_fadvise"] for name in (FIRST_LOG, "db")}


async def test_a_learner_that_loses_its_disk_still_gets_its_vote(tmp_path):
    async with Rig(tmp_path, 3) as rig:
        witness, _, emptied = rig.nodes
        admin, peer_url = (
            EtcdAdmin(rig.peers, (await witness.info()).ledger_url),
            (await emptied.info()).peer_url,
        )
        emptied.wipe()

        async def is_removed():
            me = own_member(await admin.members(), peer_url)
            return not me or await admin.remove(me)

        await until(is_removed)
        await until(lambda: admin.add_learner(peer_url))
        await rig.start(emptied)
        assert not any(member.is_learner for member in await admin.members())


async def test_nothing_rests_on_a_member_that_has_yet_to_hear_that_it_votes(tmp_path, monkeypatch):
    def never_hears(self, *_):
        self._turn.remember(learner=True)
        raise Unavailable("the answer was lost")

    for wait in ("VOUCHED_S", "REVOUCH_S"):  # The client last heard that it serves, as after a quick restart.
        monkeypatch.setattr(f"layerfold.storage.client.ledger.{wait}", 600)
    async with Rig(tmp_path, 5) as rig:
        unaware, forgetful, lagging = rig.nodes[0], rig.nodes[1:3], rig.nodes[3:]
        await rig.set({"x": b"1"})
        await until(lambda: rig.ledger._ledger._call(unaware.url, gateway.read_request("x")))
        monkeypatch.setattr(running._Watch, "_join", never_hears)
        async with one_node_in_this_process(rig, unaware):
            admin = EtcdAdmin(rig.peers, (await until(unaware.info)).ledger_url)
            await until(lambda: admin.page(under("x")))
            put_back = [node.copy_disk() for node in forgetful]
            for node in lagging:
                node.kill()
            await until(admin.barrier)
            written = False
            with contextlib.suppress(Unavailable):
                written = await rig.ledger.write(Transaction("commit", {}, {"x": b"2"}))
            for forget in put_back:
                forget()
        unaware.log.unlink()
        unaware.start()
        await rig.start(*forgetful, *lagging)
        assert not written or await rig.get("x") == b"2"
        await rig.ready(unaware)
        before_etcd = unaware.log.read_text().partition("etcd_started")[0]
        assert "ledger_set_aside" in before_etcd, "it holds entries that the others went on without"


async def test_a_member_that_cannot_call_the_others_keeps_its_folder(tmp_path, monkeypatch):
    async with Rig(tmp_path, 3) as rig:
        walled, call, refused = rig.nodes[0], Peers.call, []
        walled.kill()
        settings = load(StorageSettings, tmp_path / "s0.toml", {})

        async def behind_a_firewall(peers, url, *rest):
            if url.startswith(settings.etcd_client_url) or url.endswith("/version"):
                refused.append(url)
                raise Unavailable("no answer")
            return await call(peers, url, *rest)

        monkeypatch.setattr(Peers, "call", behind_a_firewall)
        monkeypatch.setattr(running, "CATCH_UP_S", 0.5)
        serving = asyncio.create_task(serve(settings))
        try:
            await until(lambda: len(refused) > 60)
            assert not (walled.data / "etcd.old").exists()
            await walled.says("it cannot call the etcd peer port of s1, s2")
        finally:
            serving.cancel()
            await asyncio.wait([serving])


def elements_of_the_tree(path):
    """The offsets of the headers that bbolt follows, but for its two checksummed first pages."""
    offsets, pread = set(), os.pread

    def noting(descriptor, size, offset):
        if size >= mmap.PAGESIZE:
            count = int.from_bytes(pread(descriptor, 2, offset + 10), sys.byteorder)
            offsets.update(range(offset, offset + 16 * count))  # All elements but the last.
        return pread(descriptor, size, offset)

    with patch("os.pread", noting):
        assert not database.is_damaged(path)
    return sorted(offsets)


async def test_a_flipped_bit_in_the_tree_of_a_database_is_found(tmp_path):
    async with Rig(tmp_path, 1) as rig:
        for size in (10, 500, 9000):
            await rig.set({f"{size}/{n}": bytes(size) for n in range(10)})
        await until(lambda: b"9000/9" in (rig.nodes[0].data / "etcd/member/snap/db").read_bytes())
    path = rig.nodes[0].data / "etcd/member/snap/db"
    sound, offsets = path.read_bytes(), elements_of_the_tree(path)
    assert len(offsets) > 400
    with path.open("r+b", buffering=0) as file:
        for offset in offsets:
            os.pwrite(file.fileno(), bytes([sound[offset] ^ 128]), offset)
            assert database.is_damaged(path), offset
            os.pwrite(file.fileno(), sound[offset : offset + 1], offset)


@pytest.mark.parametrize("ending", ["seq 300; exit 2", "kill -9 $$"])
async def test_a_damaged_database_gives_up_its_place_however_etcd_ends(tmp_path, monkeypatch, ending):
    async with Rig(tmp_path, 3) as rig:
        await rig.set({"x": b"1"})
        for node in rig.nodes:
            await value_at(node, "x")
        for node in rig.nodes:
            node.kill()
        best = max(rig.nodes, key=lambda node: (wal.last_position(node.data / "etcd"), node.name))
        path = best.data / "etcd/member/snap/db"
        with path.open("r+b") as file:
            os.pwrite(file.fileno(), b"\x40", elements_of_the_tree(path)[15])
        (tmp_path / "etcd").write_text(
            f'#!/bin/sh\n[ "$1" = --version -o ! -e {best.data}/etcd/marked ] '
            f'&& exec {child.find_etcd()} "$@"\n{ending}\n'
        )
        (tmp_path / "etcd").chmod(0o755)
        (best.data / "etcd/marked").touch()
        for node in set(rig.nodes) - {best}:
            node.start()
        monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
        await rig.start(best)
        assert await value_at(best, "x") == b"1"


async def test_the_cause_of_a_long_crash_dump_is_kept():
    dumping = ["sh", "-c", "echo starting; echo fatal error: fault; seq 1000; exit 2"]
    async with child.running(dumping, child.BESIDE_BLOBS) as process:
        assert child.blame(await process.exited, process.last_words) == "folder"


def must_join_anew(monkeypatch):
    """As beside a silent host, with a log that is not whole."""
    monkeypatch.setattr(joining._Start, "_none_may_stand", Mock(return_value=False))
    monkeypatch.setattr(folder, "can_stand_alone", lambda _: False)


async def test_a_learner_that_is_shown_an_old_list_of_members_still_gets_its_vote(tmp_path, monkeypatch):
    members, old_lists = EtcdAdmin.members, []

    async def once_from_a_hung_member(admin):
        found = await members(admin)
        if old_lists or not any(one.is_learner for one in found):
            return found
        old_lists.append([replace(one, is_learner=False) for one in found])
        return old_lists[0]

    async with Rig(tmp_path, 3) as rig:
        must_join_anew(monkeypatch)
        monkeypatch.setattr(EtcdAdmin, "members", once_from_a_hung_member)
        async with one_node_in_this_process(rig, rig.nodes[0]):
            await until(lambda: old_lists)
            await until(rig.nodes[0].is_ready, 45)


async def test_a_silent_newcomer_holds_up_no_restart(tmp_path):
    async with Rig(tmp_path, 5) as rig:
        with socket.create_server(("127.0.0.1", 0)) as silent:
            nodes = (await rig.storage()).nodes | {"s5": f"http://127.0.0.1:{silent.getsockname()[1]}"}
            await rig.set({records.STORAGE: encode(StorageMap(nodes)), records.RESHAPED: b"{}"})

            async def all_list_it():
                return all([(await node.info()).nodes == nodes for node in rig.nodes])

            await until(all_list_it)
            (restarted := rig.nodes[0]).kill()
            await rig.start(restarted)
            assert "ledger_set_aside" not in restarted.log.read_text()


@pytest.mark.parametrize("step", ["remove", "add_learner", "promote"])
async def test_two_disks_lost_while_a_third_node_joins_anew_lose_no_round(tmp_path, monkeypatch, step):
    async with Rig(tmp_path, 5) as rig:
        restarted, lost = rig.nodes[0], rig.nodes[1:3]
        await rig.set({records.MEMBER + "aa": b"1"})
        with monkeypatch.context() as slow:
            must_join_anew(slow)
            slow.setattr(EtcdAdmin, step, held := AsyncMock(side_effect=Unavailable("held")))
            async with one_node_in_this_process(rig, restarted):
                await until(
                    lambda: held.called and (step != "promote" or wal.last_position(restarted.data / "etcd"))
                )
                for node in rig.nodes[1:]:
                    node.wipe() if node in lost else node.kill()
        for node in rig.nodes:
            node.start()
        await rig.ready()
        assert (await rig.get(records.MEMBER + "aa"), await rig.get(records.RESCUE)) == (b"1", None)


def test_a_member_that_joins_anew_does_not_make_an_allowed_loss_a_rescue():
    learner = waiting(1, learner=True)
    assert not startup.may_go_back(5, [waiting(9), waiting(5), learner, EMPTY, EMPTY])
    assert startup.may_go_back(5, [waiting(9), EMPTY, learner, EMPTY, EMPTY])
    assert startup.may_go_back(5, [waiting(9), waiting(5), EMPTY, EMPTY, EMPTY])


async def etcd_voters(rig):
    members = await EtcdAdmin(rig.peers, (await rig.nodes[0].info()).ledger_url).members()
    return {member.name for member in members if not member.is_learner}


def never_serves(monkeypatch):
    monkeypatch.setattr(Hands, "compare", AsyncMock(side_effect=Unavailable("held")))


@pytest.mark.parametrize("is_full", [False, True])
async def test_a_node_that_joins_again_while_it_is_retired_takes_no_vote_with_it(
    tmp_path, monkeypatch, is_full
):
    remove, removed = EtcdAdmin.remove, []

    async def votes_again():
        return "s1" in await etcd_voters(rig) and not (await rig.nodes[1].info()).learner

    async def remove_and_stall(admin, member):
        if admin._peers is not rig.peers:  # Only the command's removals count.
            raise Unavailable("held")
        if removed:
            return await remove(admin, member)
        removed.append(member)

        async def is_gone():
            if is_full:
                alarm = {"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": "1"}
                await admin._call("/v3/maintenance/alarm", alarm, dict)
            return all(one.id != member.id for one in await admin.members()) or await remove(admin, member)

        async def has_room():
            await admin.disarm_space_alarms()
            return True

        for condition in (is_gone, votes_again, has_room):
            await until(condition)

    async with Rig(tmp_path, 2) as rig:
        stays, leaves = rig.nodes
        write = rig.ledger.write

        async def write_and_check(transaction):
            revision = await write(transaction)
            if revision and b"s1" not in transaction.puts[records.STORAGE]:
                assert await etcd_voters(rig) == {"s0"}  # or a crash of s1 would now stop the ledger
            return revision

        async with one_node_in_this_process(rig, stays), one_node_in_this_process(rig, leaves):
            await rig.ready()
            with monkeypatch.context() as slow:
                slow.setattr("layerfold.storage.node.etcd.space.make_room", AsyncMock(return_value=1.0))
                never_serves(slow)
                slow.setattr(EtcdAdmin, "remove", remove_and_stall)
                slow.setattr(rig.ledger, "write", write_and_check)
                await membership.retire(rig.cluster, "s1", 90)
                await leaves.says("not in the cluster")
        assert removed
        stays.kill()
        await rig.start(stays)


async def test_a_retired_member_that_does_not_serve_gives_up_its_vote_before_it_stops(tmp_path, monkeypatch):
    async with Rig(tmp_path, 2) as rig:
        stays, leaves = rig.nodes
        never_serves(monkeypatch)
        stays.kill()
        leaves.kill()
        # Neither serves, so neither's upkeep removes a member.
        async with one_node_in_this_process(rig, stays), one_node_in_this_process(rig, leaves):
            ledger_url = (await until(stays.info)).ledger_url
            await rig.put_unchecked(ledger_url, {records.STORAGE: encode(StorageMap({"s0": stays.url}))})
            heard = Listing.read(await EtcdAdmin(rig.peers, ledger_url).barrier())
            monkeypatch.setattr(hearing, "_learn", lambda turn, _: turn.node(NodeState.learn_nodes, heard))
            await leaves.says("not in the cluster")
            assert await etcd_voters(rig) == {"s0"}
            await until(lambda: EtcdAdmin(rig.peers, ledger_url).voters())
