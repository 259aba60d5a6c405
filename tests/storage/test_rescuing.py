"""A rescue, and the declared nodes that still have their disks."""

import asyncio
import itertools
import signal
import subprocess
from unittest.mock import AsyncMock, Mock

import psutil
import pytest
from msgspec.structs import replace

from layerfold.errors import Unavailable
from layerfold.protocol import records
from layerfold.storage import membership
from layerfold.storage.messages import RESTART, Position, Report, majority
from layerfold.storage.node.datadir import read_memory
from layerfold.storage.node.etcd import child, joining, startup, wal
from layerfold.storage.node.etcd.admin import EtcdAdmin
from layerfold.storage.node.etcd.history import is_lost
from layerfold.storage.node.etcd.member import Member
from layerfold.storage.node.etcd.running import _Watch
from tests.kit.node_faults import fill, one_node_in_this_process, overwrite, value_at
from tests.storage.rig import Node, Rig, until


async def declared(rig, lost, condition):
    async def holds():
        await membership.declare_lost(rig.cluster, [node.name for node in lost])
        return condition(await lost[0].info())

    for node in rig.nodes[: len(rig.nodes) // 2 + 1]:
        await until(node.info)
    await until(holds)


async def test_a_declared_member_that_ran_on_is_shut_out_of_the_rescued_ledger(tmp_path):
    """A member that was cut off returns with its old log, and with no node having looked at it."""
    async with Rig(tmp_path, 3) as rig:
        survivor, emptied, away = rig.nodes
        survivor.kill()
        await rig.set({"lost": b"history"})
        (etcd,) = psutil.Process(away.process.pid).children()
        command = etcd.cmdline()
        away.kill()
        emptied.wipe()
        survivor.start()
        emptied.start()
        await declared(rig, [emptied, away], lambda info: info.serving)
        await rig.set({"rescued": b"history"})

        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as old:
            try:
                await until(lambda: old.poll() is not None, 30)
            finally:
                old.kill()
            words = old.stderr.read()
        assert old.returncode == 0 or "server is stopping" in words, "it hears that it was removed"
        assert child.blame(old.returncode, words) == "folder"

        await rig.start(away)
        members = await EtcdAdmin(rig.peers, (await away.info()).ledger_url).members()
        assert sorted(member.name for member in members if not member.is_learner) == ["s0", "s1", "s2"]
        emptied.kill()
        assert (await rig.get("lost"), await rig.get("rescued")) == (None, b"history")


async def test_a_lost_history_stays_lost_when_one_rescued_disk_is_left(tmp_path):
    async with Rig(tmp_path, 3) as rig:
        survivor, emptied, away = rig.nodes
        survivor.kill()
        for count in range(20):
            await rig.set({"history": b"lost %d" % count})
        away.kill()
        emptied.wipe()
        survivor.start()
        emptied.start()
        await declared(rig, [emptied, away], lambda info: info.serving)
        await rig.set({"history": b"rescued"})
        await until(lambda: read_memory(survivor.data).follows)
        emptied.wipe()
        for node in (away, emptied):
            node.start()
        await until(lambda: any(away.data.glob("etcd.lost-*")), 30)
        await declared(rig, [emptied, away], lambda info: info.serving)
        assert await rig.get("history") == b"rescued"


async def voters_of(node):
    members = await EtcdAdmin(node.rig.peers, (await node.info()).ledger_url).members()
    return sorted(member.name for member in members if not member.is_learner)


async def go_on_without(rig, lost, left):
    async def all_ready():
        await membership.declare_lost(rig.cluster, [node.name for node in lost])
        return all([await node.is_ready() for node in left])

    for node in left:
        await until(node.info)
    await until(all_ready)


def is_serving(info):
    return info.serving


@pytest.mark.parametrize("step", ["before the mark", "before anyone joins", "before it serves"])
async def test_a_rescue_that_the_power_cuts_short_begins_anew(tmp_path, monkeypatch, step):
    """Then a declared node returns with a longer log, which is taken unless a node has served."""
    async with Rig(tmp_path, 3) as rig:
        survivor, emptied, away = rig.nodes
        await rig.set({"history": b"rescued"})
        await value_at(survivor, "history")
        survivor.kill()
        for count in range(20):
            await rig.set({"history": b"lost %d" % count})
        away.kill()
        emptied.wipe()
        emptied.start()
        held = Mock(side_effect=Unavailable("held"))
        with monkeypatch.context() as slow:
            slow.setattr(_Watch, "_mark_rescue" if step == "before the mark" else "_serve", held)
            if step == "before anyone joins":  # It looks like a twin of itself to the other node.
                slow.setattr(Member, "_life_of", AsyncMock(return_value="another"))
            async with one_node_in_this_process(rig, survivor):
                if step == "before anyone joins":
                    await declared(rig, [emptied, away], lambda info: "another node answers" in info.detail)
                else:
                    await declared(rig, [emptied, away], lambda _: held.called)
                emptied.kill()
        assert read_memory(survivor.data).in_rescue
        has_served = step == "before it serves" and not read_memory(emptied.data).in_rescue
        for node in rig.nodes:
            node.start()
        await away.says("too few nodes have a ledger")
        await declared(rig, [emptied, away], is_serving)
        await until(lambda: all(read_memory(node.data).follows for node in rig.nodes))
        await rig.ready()
        history = b"rescued" if has_served else b"lost 19"
        assert [await value_at(node, "history") for node in rig.nodes] == [history] * 3
        assert await rig.get(records.RESCUE)
        assert any(away.data.glob("etcd.lost-*/member/wal/*.wal")) == has_served


async def test_a_rescue_begins_anew_from_a_node_that_joined_it_and_never_served(tmp_path, monkeypatch):
    async with Rig(tmp_path, 3) as rig:
        survivor, joined, away = rig.nodes
        await rig.set({"x": b"1"})
        await value_at(survivor, "x")
        away.kill()
        joined.wipe()
        with monkeypatch.context() as slow:
            slow.setattr(_Watch, "_serve", held := Mock(side_effect=Unavailable("held")))
            async with one_node_in_this_process(rig, joined):
                await declared(rig, [joined, away], lambda _: held.called)
        assert read_memory(joined.data).formed, "or the nodes would found a new cluster over the last log"
        survivor.wipe()
        away.wipe()
        for node in rig.nodes:
            node.start()
        await declared(rig, [survivor, away], is_serving)
        assert await rig.get("x") == b"1"


async def test_a_rescue_that_never_served_gives_way_to_disks_that_were_found(tmp_path, monkeypatch):
    """Its one member runs on, out of the others' reach."""
    async with Rig(tmp_path, 3) as rig:
        survivor, *found = rig.nodes
        await rig.set({"x": b"1"})
        put_back = [node.copy_disk() for node in found]
        for node in found:
            node.wipe()
        with monkeypatch.context() as slow:
            slow.setattr(joining._Start, "_join_anew", held := Mock(side_effect=Unavailable("held")))
            async with one_node_in_this_process(rig, found[0]):
                await declared(rig, found, lambda _: held.called)
        survivor.signal(signal.SIGSTOP)
        for restore, node in zip(put_back, found, strict=True):
            node.data.mkdir(exist_ok=True)
            restore()
            node.start()
        await go_on_without(rig, [survivor], found)
        await rig.set({"x": b"2"})
        survivor.signal(signal.SIGCONT)
        await rig.ready()
        await until(lambda: not read_memory(survivor.data).in_rescue)
        assert (await value_at(survivor, "x"), await rig.get(records.RESCUE)) == (b"2", None)


async def test_disks_that_went_on_without_a_rescued_node_keep_their_ledger_when_it_returns(tmp_path):
    """Both histories have been served, so only the operator can choose."""
    async with Rig(tmp_path, 3) as rig:
        survivor, *found = rig.nodes
        put_back = [node.copy_disk() for node in found]
        for node in found:
            node.wipe()
            node.start()
        await declared(rig, found, is_serving)
        await rig.ready()
        survivor.kill()
        for restore, node in zip(put_back, found, strict=True):
            restore()
            node.start()
        await go_on_without(rig, [survivor], found)
        await rig.set({"x": b"1"})
        for node in found:
            node.kill()
        survivor.start()
        await survivor.says("waiting for s1, s2")
        for node in found:
            node.start()
            await until(node.info)
        await survivor.says("parted by a rescue")
        survivor.wipe()
        await rig.start(survivor)
        assert (await rig.get("x"), await rig.get(records.RESCUE)) == (b"1", None)


@pytest.mark.parametrize("was_frozen", [True, False])
async def test_a_rescued_node_that_returns_joins_the_majority_that_went_on(tmp_path, was_frozen):
    async with Rig(tmp_path, 3) as rig:
        survivor, *found = rig.nodes
        put_back = [node.copy_disk() for node in found]
        for node in found:
            node.wipe()
            node.start()
        await declared(rig, found, is_serving)
        await rig.ready()
        survivor.signal(signal.SIGSTOP) if was_frozen else survivor.kill()
        for restore in put_back:
            restore()
        for node in found:
            node.start()
        await go_on_without(rig, [survivor], found)
        await rig.set({"x": b"1"})
        await rig.ready(*found)
        survivor.signal(signal.SIGCONT) if was_frozen else survivor.start()
        await until(lambda: list(survivor.data.glob("etcd.lost-*")))
        await rig.ready()
        assert (await value_at(survivor, "x"), await rig.get(records.RESCUE)) == (b"1", None)


async def test_a_node_that_missed_two_additions_hears_of_them_from_their_calls(tmp_path, monkeypatch):
    """Two disks of five are lost, and their settings list three nodes."""
    monkeypatch.setattr(membership, "_require_all_to_know", lambda *_: None)  # As the command of 0.6.0.
    async with Rig(tmp_path, 3, suspend_vote_after_s=3600) as rig:
        lagging, *emptied = old = list(rig.nodes)
        lagging.kill()
        for name in ("s3", "s4"):
            rig.nodes.append(new := Node(rig, name))
            new.start()
            await new.says("not in the cluster")
            await membership.add(rig.cluster, new.name, new.url)
        await rig.set({"x": b"1"})
        everyone, rig.nodes = rig.nodes, old
        try:
            for node in emptied:
                node.wipe()
            for node in old:
                node.start()
        finally:
            rig.nodes = everyone
        await rig.ready()
        assert (await rig.get("x"), await rig.get(records.RESCUE)) == (b"1", None)


async def test_emptied_nodes_join_a_rescue_from_a_disk_that_missed_two_additions(tmp_path, monkeypatch):
    """It is one formed node among five addresses, which alone they would not believe."""
    async with Rig(tmp_path, 3) as rig:
        _, *emptied = known = list(rig.nodes)
        await rig.set({"x": b"1"})
        await value_at(known[0], "x")
        rig.nodes += [Node(rig, "s3"), Node(rig, "s4")]
        for node in emptied:
            node.wipe()
        for node in rig.nodes[1:]:
            node.start()
        for node in emptied:
            await node.says("no one cluster has most")
        info = rig.peers.info

        async def as_if_it_had_read_a_list(*arguments, **options):
            """While the others were still starting, it may have believed that disk for a moment."""
            return replace(found := await info(*arguments, **options), epoch=found.epoch or 1)

        monkeypatch.setattr(rig.peers, "info", as_if_it_had_read_a_list)
        await go_on_without(rig, emptied, known)
        assert await rig.get("x") == b"1"


async def test_a_member_that_ran_on_through_a_second_rescue_joins_it(tmp_path):
    """The second goes on from the disk that missed the first."""
    async with Rig(tmp_path, 3) as rig:
        first, ran_on, second = rig.nodes
        second.kill()
        ran_on.wipe()
        ran_on.start()
        await declared(rig, [ran_on, second], is_serving)
        ran_on.signal(signal.SIGSTOP)
        first.wipe()
        first.start()
        second.start()
        await go_on_without(rig, [first, ran_on], [first, second])
        ran_on.signal(signal.SIGCONT)
        await until(lambda: read_memory(ran_on.data).follows == read_memory(second.data).follows, 50)
        await rig.ready()


async def test_a_second_rescue_does_not_wait_for_a_log_that_was_given_up_for_the_first(tmp_path):
    async with Rig(tmp_path, 3) as rig:
        returned, emptied, old = rig.nodes
        put_back = old.copy_disk()
        for node in (emptied, old):
            node.wipe()
        for node in (emptied, old):
            node.start()
        await go_on_without(rig, [emptied, old], rig.nodes)
        await rig.set({"x": b"after the first"})
        await value_at(returned, "x")
        put_back()
        emptied.wipe()
        for node in (emptied, old):
            node.start()
        await until(lambda: any(old.data.glob("etcd.lost-*")))
        await go_on_without(rig, [emptied, returned], rig.nodes)
        assert await value_at(old, "x") == b"after the first"


async def test_a_second_rescue_is_joined_though_a_member_of_the_first_has_come_back(tmp_path, monkeypatch):
    async with Rig(tmp_path, 3) as rig:
        emptied, ran_on, old = rig.nodes
        old.kill()
        emptied.wipe()
        emptied.start()
        await go_on_without(rig, [emptied, old], [emptied, ran_on])
        ran_on.signal(signal.SIGSTOP)
        emptied.wipe()
        old.start()
        with monkeypatch.context() as slow:
            slow.setattr(joining._Start, "_join_anew", held := Mock(side_effect=Unavailable("held")))

            async def is_marked():
                await membership.declare_lost(rig.cluster, [emptied.name, ran_on.name])
                return held.called

            async with one_node_in_this_process(rig, emptied):
                for condition in (emptied.info, old.info, is_marked):
                    await until(condition)
        ran_on.signal(signal.SIGCONT)
        await until(ran_on.info)
        emptied.start()
        await go_on_without(rig, [emptied, ran_on], rig.nodes)
        assert len({read_memory(node.data).follows for node in (emptied, old)}) == 1
        await until(lambda: read_memory(ran_on.data).follows == read_memory(old.data).follows)


@pytest.mark.parametrize("has_one_served", [False, True])
async def test_rescuers_that_are_asked_to_stop_at_the_last_moment_all_stop_or_all_serve(
    tmp_path, monkeypatch, has_one_served
):
    """The test asks as a better log would, which has seen both still in the rescue."""
    async with Rig(tmp_path, 3) as rig:
        survivor, emptied, away = rig.nodes
        away.kill()
        survivor.kill()
        emptied.wipe()
        make, held, gates = Member._make, {}, {node.name: asyncio.Event() for node in (survivor, emptied)}

        async def hold_the_end_of_the_rescue(member, call):
            if {"formed", "follows"} <= call.kwargs.keys():
                held[member._node.settings.name] = member
                await gates[member._node.settings.name].wait()
            return await make(member, call)

        async def lets_go(node, condition):
            async def holds():
                return condition(await node.info())

            gates[node.name].set()
            await until(holds)

        monkeypatch.setattr(Member, "_make", hold_the_end_of_the_rescue)
        async with one_node_in_this_process(rig, survivor), one_node_in_this_process(rig, emptied):
            await declared(rig, [emptied, away], lambda _: len(held) == 2)
            lives = {node: (await node.info()).life for node in (survivor, emptied)}
            if has_one_served:
                await lets_go(emptied, is_serving)
                await rig.peers.call(emptied.url + RESTART, lives[emptied], bool, 30)
                assert not held[emptied.name]._me().is_asked_to_stop
            await rig.peers.call(survivor.url + RESTART, lives[survivor], bool, 30)
            if has_one_served:
                await lets_go(survivor, is_serving)
                await rig.set({"x": b"1"})
            else:
                for node in lives:
                    await lets_go(node, lambda info: not info.running)
            assert [read_memory(node.data).in_rescue for node in lives] == [not has_one_served] * 2


async def test_a_better_log_joins_a_rescue_that_only_one_node_served_before_the_power_went(
    tmp_path, monkeypatch
):
    async with Rig(tmp_path, 3) as rig:
        emptied, better, old = rig.nodes
        old.kill()
        emptied.wipe()
        emptied.start()
        await go_on_without(rig, [emptied, old], [emptied, better])
        better.kill()
        emptied.wipe()
        old.start()

        async def one_serves():
            await membership.declare_lost(rig.cluster, [emptied.name, better.name])
            return (await old.info()).serving

        with monkeypatch.context() as slow:
            slow.setattr(_Watch, "_serve", Mock(side_effect=Unavailable("held")))
            async with one_node_in_this_process(rig, emptied):
                for condition in (emptied.info, old.info, one_serves):
                    await until(condition)
                old.kill()
        served = read_memory(old.data).follows
        for node in rig.nodes:
            node.start()
        await go_on_without(rig, [emptied, better], rig.nodes)
        assert read_memory(better.data).follows >= served
        assert any(better.data.glob("etcd.lost-*/member/wal/*.wal"))


@pytest.mark.parametrize("is_tried_first", [False, True])
async def test_a_ledger_that_was_full_is_rescued_under_a_higher_quota(tmp_path, is_tried_first):
    async with Rig(tmp_path, 3, etcd_quota_mb=16) as rig:
        survivor, *lost = rig.nodes
        await fill(rig, lambda number: f"big/{number}")
        await survivor.says("the ledger is full")
        survivor.kill()
        for node in lost:
            node.wipe()

        async def names_the_quota():
            await membership.declare_lost(rig.cluster, [node.name for node in lost])
            return "etcd_quota_mb" in (await survivor.info()).detail

        if is_tried_first:
            for node in rig.nodes:
                node.start()
                await until(node.info)
            await until(names_the_quota)
            for node in rig.nodes:
                node.kill()
        rig.settings["etcd_quota_mb"] = 256
        for node in rig.nodes:
            node.start()
        await go_on_without(rig, lost, rig.nodes)
        assert len(await rig.get("big/0")) == 1 << 20


@pytest.mark.parametrize("is_torn", [False, True])
async def test_a_rescue_keeps_the_last_write_of_a_disk_that_lost_power(tmp_path, is_torn):
    """etcd notes that an entry is committed only along with the next."""
    async with Rig(tmp_path, 3) as rig:
        survivor, *lost = rig.nodes
        await rig.set({"last": b"write"})
        await value_at(survivor, "last")
        survivor.kill()
        if is_torn:
            (path,) = survivor.data.glob("etcd/member/wal/*.wal")
            with path.open("r+b") as log:
                log.seek(sum(8 + len(one) + -len(one) % 8 for one in wal._records(memoryview(log.read()))))
                log.write(
                    (2048).to_bytes(8, "little") + b"\x08\x02\x10\x07\x1a\xf9\x0f\x08\x00\x10\x09\x18\x7f"
                )
        for node in lost:
            node.wipe()
        for node in rig.nodes:
            node.start()
        await declared(rig, lost, is_serving)
        await rig.ready()
        assert [await value_at(node, "last") for node in rig.nodes] == [b"write"] * 3


@pytest.mark.parametrize("part", ["database", "log"])
async def test_a_rescue_goes_on_from_the_second_log_if_the_best_is_damaged(tmp_path, part):
    async with Rig(tmp_path, 5) as rig:
        second, best, *lost = rig.nodes
        await rig.set({"kept": b"a value to keep"})
        await until(lambda: b"a value to keep" in (best.data / "etcd/member/snap/db").read_bytes())
        await value_at(second, "kept")
        second.kill()
        await rig.set({"later": b"z" * 2000})
        await rig.set({"latest": b"write"})
        database = best.data / "etcd/member/snap/db"
        await until(lambda: b"latest" in database.read_bytes())
        best.kill()
        if part == "database":
            overwrite(database, b"a value to keep", b"a value to kelp")
        else:  # It looks torn, but the database has applied what follows.
            overwrite(next(best.data.glob("etcd/member/wal/*.wal")), b"z" * 2000, bytes(2000))
        for node in lost:
            node.wipe()
        for node in rig.nodes:
            node.start()
        await declared(rig, lost, is_serving)
        assert (await rig.get("kept"), await rig.get("later")) == (b"a value to keep", None)
        await rig.ready()


def test_only_a_rescue_starts_fewer_than_half_of_the_logs():
    """Every state of up to five nodes, with the word given. A rescue has one founder, and nobody runs."""
    kinds = [None, Report("waiting", True), Report("starting", True), Report("running", True)]
    kinds += [Report("waiting", True, Position(1, entry)) for entry in (1, 2)]
    kinds += [Report(phase, True, Position(9, 1), in_rescue=True) for phase in ("waiting", "running")]
    rescues = 0
    for size in range(2, 6):
        for chosen in itertools.combinations_with_replacement(kinds, size):
            nodes = [str(index) for index in range(size)]
            reports = {name: one for name, one in zip(nodes, chosen, strict=True) if one}
            waiting = [name for name, one in reports.items() if one.phase == "waiting"]
            actions = {name: startup.decide(name, nodes, reports, nodes).action for name in waiting}
            logs = sum(
                not one.in_rescue and bool(one.position or one.phase == "running") for one in reports.values()
            )
            founders = [name for name in waiting if actions[name] == "rescue"]
            assert "start" not in actions.values() or 2 * logs >= size
            if founders:
                (founder,), rescues = founders, rescues + 1
                assert 2 * logs < size and len(waiting) == len(reports) >= max(majority(size), size - 1)
                assert reports[founder].position == max(
                    one.position for one in reports.values() if one.position
                )
            unasked = {startup.decide(name, nodes, reports, ()).action for name in waiting}
            assert unasked <= {"start", "wait"}
    assert rescues


def test_no_log_is_given_up_for_a_rescue_from_an_older_one():
    rescuer = Report("running", True, Position(1, 5), in_rescue=True)
    for entry, action in ((5, "join"), (6, "stop others")):
        reports = {"a": rescuer, "c": Report("waiting", True, Position(1, entry))}
        assert startup.decide("c", "abc", reports, "b").action == action


def test_a_rescue_waits_for_an_empty_node_that_was_not_declared():
    """Its disk may only be unmounted."""
    reports = {"a": Report("waiting", True, Position(1, 1)), "b": Report(), "c": Report()}
    assert "the disks of b, c" in startup.decide("a", "abc", reports, "c").reason
    assert startup.decide("a", "abc", reports, "bc").action == "rescue"


def test_a_log_is_given_up_only_for_one_that_is_known_to_be_later():
    none, x, y = map(frozenset, ("", "x", "y"))
    assert is_lost(none, [x], 3)
    assert not is_lost(x, [x, x], 3)
    assert not is_lost(x, [none, none], 3)
    assert not is_lost(x, [y], 3)
    assert is_lost(x, [y, y], 3)


async def test_a_rescue_does_without_a_declared_node_that_is_only_frozen(tmp_path):
    async with Rig(tmp_path, 3) as rig:
        survivor, emptied, frozen = rig.nodes
        survivor.kill()
        await rig.set({"only": b"on the frozen disk"})
        frozen.signal(signal.SIGSTOP)
        emptied.wipe()
        survivor.start()
        emptied.start()
        await declared(rig, [emptied, frozen], is_serving)
        frozen.signal(signal.SIGCONT)
        await until(lambda: any(frozen.data.glob("etcd.lost-*/member/wal/*.wal")))
        await rig.ready()
        emptied.kill()
        assert await rig.get("only") is None
        assert await rig.get(records.RESCUE)


@pytest.mark.parametrize(("lost_later", "rescues"), [([0, 1, 3], 2), ([0, 1], 1)])
async def test_five_nodes_are_rescued_twice_beside_one_dead_host(tmp_path, lost_later, rescues):
    """The list of nodes has changed, so no emptied node may keep its identity.

    The first rescue leaves four voters. Any two of those have every write, and need no second one.
    """
    async with Rig(tmp_path, 5) as rig:
        *running, dead = rig.nodes
        await rig.set({records.RESHAPED: b"{}", records.STORAGE: await rig.get(records.STORAGE)})
        await asyncio.gather(*(value_at(node, records.RESHAPED) for node in running))
        dead.kill()
        for emptied in (running[2:], [running[at] for at in lost_later]):
            for node in running:
                node.wipe() if node in emptied else node.kill()
            for node in running:
                node.start()
            await declared(rig, [*emptied, dead], is_serving)
            await rig.ready(*running)
            assert await voters_of(emptied[0]) == ["s0", "s1", "s2", "s3"]
        running[0].kill()
        await rig.start(running[0])
        assert len(read_memory(running[0].data).follows) == rescues


async def test_a_rescue_waits_while_two_declared_nodes_are_silent(tmp_path):
    """Two of three voters would be a quorum, and a minority of the nodes."""
    async with Rig(tmp_path, 5) as rig:
        emptied, first, _ = lost = rig.nodes[2:]
        for node in rig.nodes:
            node.kill()
        emptied.wipe()
        first.wipe()
        for node in rig.nodes[:3]:
            node.start()
        await declared(rig, lost, lambda info: "s3, s4: a rescue needs all but one" in info.detail)
        first.start()
        await declared(rig, lost, lambda info: info.serving)
        await until(first.is_ready)
        members = await EtcdAdmin(rig.peers, (await emptied.info()).ledger_url).members()
        assert sorted(member.name for member in members) == ["s0", "s1", "s2", "s3"]
