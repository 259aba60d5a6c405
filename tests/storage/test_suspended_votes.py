"""Real nodes go on, with no command, beside a node whose vote they have taken."""

import asyncio
import os
import signal
import time
from unittest.mock import AsyncMock

import msgspec
import pytest

from layerfold.errors import Unavailable
from layerfold.protocol import records
from layerfold.protocol.operator import NodeHealth
from layerfold.storage import membership, messages, outage
from layerfold.storage.client.peers import Rejected
from layerfold.storage.node.datadir import DataDir, read_memory
from layerfold.storage.node.etcd import grace, roll, wal
from layerfold.storage.node.etcd.admin import EtcdAdmin
from layerfold.storage.node.etcd.suspender import Suspender
from layerfold.storage.settings import StorageSettings
from tests.kit.node_faults import one_node_in_this_process, value_at
from tests.storage.rig import Node, Rig, until
from tests.storage.versions import History


def rig_of(folder, size):
    return Rig(folder, size, suspend_vote_after_s=2)


async def voters_at(node):
    admin = EtcdAdmin(node.rig.peers, (await node.info()).ledger_url)
    await admin.ping()
    return {member.name for member in await admin.members() if not member.is_learner}


async def suspend(rig, count, how=Node.kill):
    """The last `count` nodes. Return the rest, once each has noted that it can start without them."""
    alive = rig.nodes[:-count]
    for node in rig.nodes[-count:]:
        how(node)

    async def is_noted():
        if await voters_at(alive[0]) != {node.name for node in alive}:
            return False
        removals = roll.read(alive[0].data / "etcd").removals
        return all(read_memory(node.data).proven_removals == removals > 0 for node in alive)

    await until(is_noted)
    return alive


async def all_vote(rig):
    async def has_all():
        return await voters_at(rig.nodes[0]) == {node.name for node in rig.nodes}

    await until(has_all)
    await rig.ready()


async def cut_the_power(rig, nodes, meanwhile=list):
    for node in nodes:
        node.kill()
    meanwhile()
    await rig.start(*nodes)


@pytest.mark.parametrize(("size", "dead"), [(3, 1), (4, 1), (6, 2)])
async def test_beside_a_dead_site_the_rest_restart_and_lose_power_with_an_old_disk(tmp_path, size, dead):
    async with rig_of(tmp_path, size) as rig:
        alive = await suspend(rig, dead)
        await rig.set({"x": b"1"})
        await cut_the_power(rig, alive[:1])
        await cut_the_power(rig, alive)
        put_back = alive[0].copy_disk()
        await rig.set({"x": b"2"})
        await cut_the_power(rig, alive, put_back)
        assert [await value_at(node, "x") for node in alive] == [b"2"] * len(alive)
        assert len((await rig.storage()).nodes) == size, "blobs still count every node"
        await rig.start(*rig.nodes[-dead:])
        await all_vote(rig)
        assert (await value_at(rig.nodes[-1], "x"), await rig.get(records.RESCUE)) == (b"2", None)


@pytest.mark.parametrize("disk", ["from before the death", "empty"])
async def test_a_voter_that_does_not_know_of_the_suspension_copies_the_other_ones_ledger(tmp_path, disk):
    """The suspended member is only frozen, and thaws with a list by which it could outvote the sound one."""
    async with rig_of(tmp_path, 3) as rig:
        forgets, knows, frozen = rig.nodes
        put_back = forgets.wipe if disk == "empty" else forgets.copy_disk()
        await suspend(rig, 1, lambda node: node.signal(signal.SIGSTOP))
        await rig.set({"x": b"1"})
        put_back()
        await rig.start(forgets)
        assert "ledger_copied" in forgets.log.read_text()
        frozen.signal(signal.SIGCONT)
        await all_vote(rig)
        assert [await value_at(node, "x") for node in (forgets, knows, frozen)] == [b"1"] * 3


async def test_a_ledger_with_a_snapshot_and_two_files_of_log_is_copied_whole(tmp_path):
    async with rig_of(tmp_path, 3) as rig:
        emptied, knows = await suspend(rig, 1)

        async def write():
            while not wal.last_snapshot(knows.data / "etcd"):
                await rig.set({}, ["nothing"])

        while len(wal.log_files(knows.data / "etcd")) < 2:
            await rig.set({"big": bytes(1 << 20)})
        await asyncio.gather(*(write() for _ in range(50)))
        await rig.set({"x": b"1"})
        await cut_the_power(rig, [emptied, knows], emptied.wipe)
        assert await value_at(emptied, "x") == b"1"


@pytest.mark.parametrize("disk", ["its own", "old", "empty"])
async def test_a_node_that_returns_votes_again_by_itself(tmp_path, disk):
    async with rig_of(tmp_path, 3) as rig:
        first, second, returns = rig.nodes
        change_disk = {"its own": lambda: list, "old": returns.copy_disk, "empty": lambda: returns.wipe}[
            disk
        ]()
        await rig.set({"x": b"1"})
        await suspend(rig, 1)
        change_disk()
        await rig.start(returns)
        await all_vote(rig)
        first.kill()
        await rig.set({"y": b"2"})
        assert (await value_at(returns, "x"), await value_at(second, "y")) == (b"1", b"2")


async def test_a_second_suspension_of_one_node_is_noted_like_the_first(tmp_path):
    async with rig_of(tmp_path, 3) as rig:
        await suspend(rig, 1)
        await rig.start(rig.nodes[-1])
        await all_vote(rig)
        alive = await suspend(rig, 1)
        await rig.set({"x": b"1"})
        await cut_the_power(rig, alive[:1])
        assert await value_at(alive[0], "x") == b"1"


@pytest.mark.parametrize(("size", "suspended"), [(3, 1), (5, 1), (6, 2)])
async def test_half_of_the_voters_go_on_with_the_suspended_nodes_on_an_operators_word(
    tmp_path, size, suspended
):
    async with rig_of(tmp_path, size) as rig:
        voters, returning = await suspend(rig, suspended), rig.nodes[-suspended:]
        dying, survivors = voters[: len(voters) // 2], voters[len(voters) // 2 :]
        await rig.set({"x": b"1"})
        for node in dying:
            node.kill()
        for node in returning:
            node.start()
        for node in returning:
            await node.says("waiting for s0")
        await membership.declare_lost(rig.cluster, [node.name for node in dying])
        await rig.ready(*survivors, *returning)
        await rig.set({"y": b"2"})
        assert (await value_at(returning[0], "x"), await rig.get(records.RESCUE)) == (b"1", None)
        await rig.start(*dying)
        await all_vote(rig)
        assert await value_at(dying[0], "y") == b"2"


async def test_a_suspended_nodes_log_does_not_hide_that_the_ledger_may_have_gone_back(tmp_path):
    """Two disks of four are sound, but one is the suspended node's. The last write was on the other two."""
    async with rig_of(tmp_path, 4) as rig:
        *emptied, behind = await suspend(rig, 1)
        behind.kill()
        await rig.set({"x": b"1"})
        for node in emptied:
            node.wipe()
        for node in rig.nodes:
            node.start()
        for node in rig.nodes:
            await node.says("too few nodes have a ledger")
        await membership.declare_lost(rig.cluster, [node.name for node in emptied])
        assert await rig.get(records.RESCUE)


async def test_the_others_join_a_survivor_that_restarted_while_it_was_the_only_voter(tmp_path, monkeypatch):
    async with rig_of(tmp_path, 3) as rig:
        dies, survivor, returns = rig.nodes
        await suspend(rig, 1)
        await rig.set({"x": b"1"})
        dies.kill()
        with monkeypatch.context() as slow:
            slow.setattr(EtcdAdmin, "add_learner", held := AsyncMock(side_effect=Unavailable("held")))
            async with one_node_in_this_process(rig, returns):
                await returns.says("waiting for s0")
                await membership.declare_lost(rig.cluster, [dies.name])
                await until(lambda: held.called)
        await cut_the_power(rig, rig.nodes)
        await all_vote(rig)
        assert (await value_at(survivor, "x"), await rig.get(records.RESCUE)) == (b"1", None)


async def test_an_emptied_voter_of_four_returns_beside_a_suspended_member_that_may_run(tmp_path):
    async with rig_of(tmp_path, 4) as rig:
        emptied, *_ = await suspend(rig, 1, lambda node: node.signal(signal.SIGSTOP))
        await rig.set({"x": b"1"})
        emptied.wipe()
        await rig.start(emptied)
        status = await EtcdAdmin(rig.peers, (await emptied.info()).ledger_url).status()
        assert status.term > wal._FENCE_TERMS and await value_at(emptied, "x") == b"1"


@pytest.mark.parametrize("size", [3, 4])
async def test_a_node_that_is_told_to_stop_first_has_a_dead_nodes_vote_suspended(tmp_path, monkeypatch, size):
    monkeypatch.setattr(grace, "STOP_WAIT_S", 90.0)
    async with Rig(tmp_path, size, suspend_vote_after_s=3600) as rig:
        stops, *_, dead = rig.nodes
        await rig.set({"x": b"1"})
        async with one_node_in_this_process(rig, stops):
            await rig.ready()
            dead.kill()
        await rig.start(stops)
        assert await value_at(stops, "x") == b"1" and dead.name not in await voters_at(stops)


async def test_amid_many_cuts_only_a_node_that_surely_has_stopped_loses_its_vote_at_once(tmp_path):
    async with rig_of(tmp_path, 3) as rig:
        for node in rig.nodes:
            node.kill()
            settings = StorageSettings(name=node.name, data_dir=str(node.data), nodes={})
            async with DataDir(settings) as data:
                data.remember(cuts_ended_at=(time.time() - 60,) * grace.MANY_CUTS)
        for node in rig.nodes:
            node.start()
        await all_vote(rig)
        rig.nodes[2].signal(signal.SIGSTOP)
        await asyncio.sleep(12)
        assert len(await until(lambda: voters_at(rig.nodes[0]))) == 3
        await suspend(rig, 1)


@pytest.mark.parametrize(
    ("stops_s", "may_run_on", "grace_s"),
    [
        ({}, False, 30),
        ({}, True, grace.AMID_CUTS_S),
        ({"a": 999}, True, grace.HURRIED_S),
        ({"a": 900}, False, 30),
        ({"a": 999, "b": 999}, True, 30),
        ({"a": 999, "silent": 990}, False, 30),
        ({"a": 999, "silent": 100}, False, grace.HURRIED_S),
    ],
    ids=["usual", "amid cuts", "a stop", "an old stop", "a full stop", "a full stop in turn", "long stopped"],
)
def test_how_long_a_silent_node_keeps_its_vote(stops_s, may_run_on, grace_s):
    assert grace.Silences(30, {"silent": 995}).due_s("silent", stops_s, may_run_on, 1000) == 995 + grace_s


@pytest.mark.parametrize(
    ("lasted_s", "uptime_s", "is_a_long_cut"), [(700, 9000, True), (700, 650, False), (120, 9000, False)]
)
def test_a_silence_was_a_long_cut_only_if_its_node_ran_through_it(lasted_s, uptime_s, is_a_long_cut):
    silences = grace.Silences(30)
    assert not silences.note(["a"], {}, 0) and not silences.note(["a"], {}, lasted_s)
    assert silences.note([], {"a": uptime_s}, lasted_s) == is_a_long_cut


async def test_old_disks_from_a_suspension_wait_for_the_later_nodes_in_their_settings(tmp_path):
    async with rig_of(tmp_path, 3) as rig:
        voters, later = await suspend(rig, 1), [Node(rig, "s3"), Node(rig, "s4")]
        for node in voters:
            node.kill()
        for node in voters:
            node.start([*rig.nodes, *later])
        for node in voters:
            await node.says("waiting for s3, s4, which its disk has never known")


async def test_two_of_three_come_to_hold_the_open_round_without_the_suspended_nodes_pieces(tmp_path):
    async with rig_of(tmp_path, 3) as rig:
        await (history := History(rig)).publish()
        live = await history.commit(data := os.urandom(100_000), on_every_node=True)
        emptied, sound = await suspend(rig, 1)
        await until(lambda: live in sound.blobs())
        await cut_the_power(rig, [emptied, sound], emptied.wipe)
        assert bytes(await rig.blobs.get(live)) == data


async def test_the_second_voters_disk_may_go_the_moment_that_the_first_is_ready_again(tmp_path, monkeypatch):
    monkeypatch.setattr(Suspender, "_look", AsyncMock(return_value=False))  # It has no time for a note.
    async with rig_of(tmp_path, 3) as rig:
        first, second = await suspend(rig, 1)
        await rig.set({"x": b"1"})
        first.wipe()
        async with one_node_in_this_process(rig, first):
            await rig.ready(first)
            second.wipe()
        await rig.start(first, second)
        assert await value_at(second, "x") == b"1"


async def test_five_nodes_keep_four_votes(tmp_path):
    """With three voters a write would be on two disks, and two may be lost."""
    async with rig_of(tmp_path, 5) as rig:
        alive = await suspend(rig, 1)
        alive[-1].kill()
        await asyncio.sleep(10)
        assert len(await until(lambda: voters_at(alive[0]))) == 4


async def test_beside_a_suspended_vote_nodes_are_added_only_while_no_more_disks_may_be_lost(tmp_path):
    async with rig_of(tmp_path, 3) as rig:
        await suspend(rig, 1)
        rig.nodes += [fourth := Node(rig, "s3"), fifth := Node(rig, "s4")]
        for new in fourth, fifth:
            new.start()
            await until(new.info)
        await membership.add(rig.cluster, fourth.name, fourth.url, 90)
        with pytest.raises(Unavailable, match="waiting for s2 to join first, or to be retired"):
            await membership.add(rig.cluster, fifth.name, fifth.url, 10)
        del rig.nodes[2]
        await membership.replace(rig.cluster, "s2", fifth.name, fifth.url, 90)
        await all_vote(rig)


async def test_growing_to_five_nodes_has_not_ended_until_all_five_know(tmp_path):
    async with Rig(tmp_path, 4, suspend_vote_after_s=3600) as rig:
        (lagging := rig.nodes[0]).kill()
        rig.nodes.append(new := Node(rig, "s4"))
        new.start()
        await until(new.info)

        async def is_held_up():
            with pytest.raises(Unavailable) as raised:
                await membership.add(rig.cluster, new.name, new.url, 2)
            return "s0 has yet to hear of the change" in str(raised.value)

        await until(is_held_up)
        await rig.start(lagging)
        await membership.add(rig.cluster, new.name, new.url, 90)


async def test_a_lost_site_of_two_is_replaced_one_node_after_the_other(tmp_path):
    async with rig_of(tmp_path, 6) as rig:
        await suspend(rig, 2)
        await rig.set({"x": b"1"})
        for at in 4, 5:
            rig.nodes[at] = new = Node(rig, f"new{at}")
            new.start()
            await until(new.info)
            await membership.replace(rig.cluster, f"s{at}", new.name, new.url, 90)
        await all_vote(rig)
        assert await value_at(new, "x") == b"1"


@pytest.mark.parametrize(
    ("size", "silent", "starting", "is_necessary"),
    [(3, 1, 1, True), (4, 1, 3, False), (5, 2, 1, True), (6, 1, 5, False), (6, 2, 1, False), (6, 2, 4, True)],
)
def test_status_says_when_a_wait_is_necessary_and_gives_the_command(size, silent, starting, is_necessary):
    down = [NodeHealth(f"s{index}", "", False, "", fault="down") for index in range(silent)]
    rest = [NodeHealth(f"t{at}", "", False, "", is_starting=at < starting) for at in range(size - silent)]
    said = outage.no_ledger([*down, *rest])
    assert f"`layerfold nodes declare-lost {' '.join(node.name for node in down)}`" in said
    assert ("The wait is necessary" in said) == is_necessary


async def test_a_node_gives_out_only_the_files_of_a_ledger_at_rest(tmp_path):
    async with Rig(tmp_path, 1) as rig:
        url = rig.nodes[0].url
        with pytest.raises(Rejected, match="not at rest"):
            await rig.peers.call(url + messages.LEDGER_FILES, None, list, 10)
        with pytest.raises(Rejected, match="its ledger has no"):
            await rig.peers.call(url + messages.LEDGER_BYTES, ("../node.json", 0), bytes, 10)


@pytest.mark.parametrize("stopped", [1, 3], ids=["one crashes", "all lose power"])
async def test_three_of_four_start_beside_a_silent_voter_with_an_old_disk(tmp_path, stopped):
    async with Rig(tmp_path, 4, suspend_vote_after_s=3600) as rig:
        old, sound, behind, silent = rig.nodes
        await rig.set({"x": b"1"})
        put_back = old.copy_disk()
        behind.signal(signal.SIGSTOP)
        await rig.set({"x": b"2"})
        silent.kill()
        for node in rig.nodes[:stopped]:
            node.kill()
        put_back()
        if stopped == 1:
            behind.signal(signal.SIGCONT)
        await rig.start(*rig.nodes[:stopped])
        await rig.ready(old, sound, behind)
        assert [await value_at(node, "x") for node in (old, sound, behind)] == [b"2"] * 3
        await rig.start(silent)
        assert (await value_at(silent, "x"), await rig.get(records.RESCUE)) == (b"2", None)


def test_waiting_nodes_of_this_release_and_of_the_last_can_read_each_others_reports():
    class OldReport(msgspec.Struct):
        formed: bool
        roll: tuple[tuple[int, int], list, list, list] | None = None

    theirs = msgspec.json.encode(OldReport(True, old_roll := ((2, 9), ["a"], ["a"], ["a"])))
    roll = msgspec.json.decode(msgspec.json.encode(old_roll), type=messages.Roll)
    ours = msgspec.json.encode(messages.Report(formed=True, roll=roll))
    assert msgspec.json.decode(theirs, type=messages.Report).formed
    assert msgspec.json.decode(ours, type=OldReport).formed
