"""A rescue, and the declared nodes that still have their disks."""

import signal
import subprocess
from unittest.mock import AsyncMock, Mock

import psutil
import pytest
from msgspec.structs import replace

from layerfold.errors import Unavailable
from layerfold.protocol import records
from layerfold.storage import membership
from layerfold.storage.messages import Position, Report, Word
from layerfold.storage.node.datadir import DataDir, read_memory
from layerfold.storage.node.etcd import joining, startup, unheard
from layerfold.storage.node.etcd.admin import EtcdAdmin, EtcdMember, PeerMember
from layerfold.storage.node.etcd.history import History, is_lost, rivals
from layerfold.storage.node.state import NodeState
from layerfold.storage.settings import StorageSettings
from tests.storage.rig import Rig, until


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

        with subprocess.Popen(command) as old:
            try:
                await until(lambda: old.poll() is not None, 30)
            finally:
                old.kill()
        assert old.returncode == 0, "etcd exits with 0 when it hears that it was removed"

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


@pytest.fixture
async def state(tmp_path):
    """Of node c, beside a and b."""
    nodes = {name: f"http://127.0.0.1:{port}" for port, name in enumerate("abc", 1)}
    settings = StorageSettings(name="c", data_dir=str(tmp_path), nodes=nodes)
    async with DataDir(settings) as data:
        data.remember(formed=True, cluster="ours")
        yield NodeState(settings, data, Mock(free_bytes=lambda: 1 << 40))


def beside_a_survivor(state, **said):
    report, url = Report("running", True, Position(1, 1)), state.nodes["a"]
    survivor = replace(state.info(), name="a", url=url, peer_url="http://a", report=report, **said)
    return Mock(survey=AsyncMock(return_value={"a": survivor}))


async def test_a_node_that_starts_during_a_rescue_takes_no_part_in_it(state):
    peers = beside_a_survivor(state, rescues=frozenset("x"))
    for phase, taken in (("waiting", set()), ("running", {"x"})):
        state.report = Report(phase, True, Position(1, 1))
        await joining.survey(state, peers)
        assert (state.data.memory.rescues, state.data.memory.follows) == (taken, set())


async def test_a_log_that_went_on_in_a_rescue_follows_it_though_the_power_failed_before_the_mark(state):
    state.report = Report("running", True, Position(1, 5))
    await joining.survey(state, peers := beside_a_survivor(state, rescues=frozenset("x")))
    for position, follows in ((Position(1, 5), set()), (Position(2, 6), {"x"})):
        with pytest.raises(Unavailable, match="waiting for b"):
            await joining.Joining(state, peers).attempt(joining.Log(position))
        assert state.info().follows == follows


async def test_an_empty_node_asks_again_whether_it_has_a_vote(state):
    """etcd lists its members before it has read them all from its log."""
    peers, listed = beside_a_survivor(state), [PeerMember(1, ["http://a"])]
    peers.call = AsyncMock(side_effect=lambda url, *_: listed if url.endswith("/members") else state.life)
    state.word, waiting = Word(state.life, frozenset("bc")), joining.Joining(state, peers)
    with pytest.raises(Unavailable, match="no vote yet"):
        await waiting.attempt(joining.Log(None))
    assert startup.may_go_back(3, [Report("running", True, Position(1, 1)), state.report])
    listed.append(PeerMember(3, [state.settings.etcd_peer_url]))
    with pytest.raises(Unavailable, match="the ledger may go back"):
        await waiting.attempt(joining.Log(None))


async def test_a_member_that_ran_on_is_dropped_though_its_link_heals_first(state, monkeypatch):
    others = beside_a_survivor(state).survey.return_value
    others["b"] = replace(others["a"], name="b", peer_url="http://b", serving=True)
    members = [EtcdMember(1, [url]) for url in ("http://a", "http://b", state.settings.etcd_peer_url)]
    monkeypatch.setattr(EtcdAdmin, "members", AsyncMock(return_value=members))
    monkeypatch.setattr(EtcdAdmin, "remove", remove := AsyncMock())
    await unheard.drop(state, Mock(), others)
    remove.assert_awaited_once_with(members[1])

    others["a"] = replace(others["a"], report=Report("waiting", True))  # so the leader has b's vote
    await unheard.drop(state, Mock(), others)
    remove.assert_awaited_once()


async def test_a_rescue_with_nobody_to_drop_needs_only_etcds_own_majority(state, monkeypatch):
    """Of four listed nodes, one has no vote, so two make the majority."""
    others = beside_a_survivor(state).survey.return_value
    others["b"] = replace(others["a"], name="b", peer_url="http://b", report=Report("waiting", True))
    state.map = records.StorageMap(state.nodes | {"d": "http://d"})
    members = [EtcdMember(1, [url]) for url in ("http://a", "http://b", state.settings.etcd_peer_url)]
    monkeypatch.setattr(EtcdAdmin, "members", AsyncMock(return_value=members))
    monkeypatch.setattr(EtcdAdmin, "remove", remove := AsyncMock())
    await unheard.drop(state, Mock(), others)
    remove.assert_not_awaited()


async def test_a_log_that_returns_has_a_member_in_an_unmarked_rescue_start_again(state):
    peers = beside_a_survivor(state, rescues=frozenset("x"))
    peers.call = AsyncMock(return_value=state.life)
    state.word = Word(state.life, frozenset("b"))
    with pytest.raises(Unavailable, match="waiting for a to restart etcd"):
        await joining.Joining(state, peers).attempt(joining.Log(Position(9, 9)))


async def test_no_rescue_begins_beside_a_member_that_woke_after_the_survey():
    state = Mock(map=records.StorageMap(dict.fromkeys("abc", "")))
    state.settings.name = "b"
    with pytest.raises(Unavailable, match="waiting for c"):
        await unheard.require_few(state, AsyncMock(), {"a": Mock()}, [EtcdMember(3, ["http://c"])])


def test_a_log_is_given_up_only_for_one_that_is_known_to_be_later():
    none, x, y = (History(frozenset(ids)) for ids in ("", "x", "y"))
    assert is_lost(none, [x], 3)
    assert not is_lost(History(frozenset(), frozenset("x")), [x, x], 3)
    assert not is_lost(x, [none, none], 3)
    assert not is_lost(x, [y], 3) and rivals(x, {"b": x, "c": y}) == ["c"]
    assert is_lost(x, [y, y], 3)


async def test_a_rescue_names_a_frozen_node_and_loses_nothing_when_it_wakes(tmp_path):
    async with Rig(tmp_path, 3) as rig:
        survivor, emptied, frozen = rig.nodes
        survivor.kill()
        await rig.set({"only": b"on the frozen disk"})
        frozen.signal(signal.SIGSTOP)
        emptied.wipe()
        survivor.start()
        emptied.start()
        await declared(rig, [emptied, frozen], lambda info: "s2, frozen" in info.detail)
        frozen.signal(signal.SIGCONT)
        await rig.ready()
        assert await rig.get("only") == b"on the frozen disk"
        assert await rig.get(records.RESCUE) is None


async def test_a_rescue_waits_while_two_declared_members_may_run(tmp_path):
    """Their hosts refuse calls, as a firewall can."""
    async with Rig(tmp_path, 5) as rig:
        emptied, first, _ = lost = rig.nodes[2:]
        for node in rig.nodes:
            node.kill()
        emptied.wipe()
        first.wipe()
        for node in rig.nodes[:3]:
            node.start()
        await declared(rig, lost, lambda info: "s3, s4, which may only be cut off" in info.detail)
        first.start()
        await declared(rig, lost, lambda info: info.serving)
        await until(first.is_ready)
        members = await EtcdAdmin(rig.peers, (await emptied.info()).ledger_url).members()
        assert sorted(member.name for member in members) == ["s0", "s1", "s2", "s3"]
