"""A sound majority goes on beside a node that hangs, cannot start or died in a change, and across a cut."""

import asyncio
import contextlib
import math
from unittest.mock import AsyncMock, Mock

import psutil
import pytest
from msgspec.structs import replace

from layerfold.protocol import records
from layerfold.storage import membership, messages, outage, roles
from layerfold.storage.node import refill, serving, state
from layerfold.storage.node.etcd import child, database, joining, links, running, states
from layerfold.storage.node.etcd.admin import EtcdAdmin, EtcdMember
from tests.kit.node_faults import one_node_in_this_process, overwrite, value_at
from tests.storage import model, model_world
from tests.storage.rig import Node, Rig, until
from tests.storage.versions import History, encode


async def newcomer(rig, name, beside):
    rig.nodes.append(new := Node(rig, name))
    new.data = rig.directory / f"new-{name}"
    new.start([*beside, new])
    await until(new.info)
    return new


@contextlib.asynccontextmanager
async def hanging(rig, node, monkeypatch):
    """It goes on saying that it runs and serves."""
    async with one_node_in_this_process(rig, node):
        await rig.ready()
        [etcd] = (
            one
            for one in psutil.Process().children()
            if one.name() == "etcd" and str(node.data) in str(one.cmdline())
        )
        monkeypatch.setattr(running, "FROZEN_GLANCES", math.inf)  # On such a disk it could not be ended.
        etcd.suspend()
        monkeypatch.setattr(state, "HUNG_S", -600)
        yield


async def test_a_node_whose_disk_hangs_is_waited_for_like_a_dead_one(tmp_path, monkeypatch):
    async with Rig(tmp_path, 3) as rig, hanging(rig, rig.nodes[0], monkeypatch):
        _, restarted, other = rig.nodes
        await membership.survey(rig.cluster)
        assert not await membership._works(rig.cluster, "s0"), "so `nodes replace` lets it leave first"
        restarted.kill()
        restarted.start()
        await restarted.says("no ledger majority: waiting for s0")

        async def names_the_command():
            return "`layerfold nodes declare-lost s0`" in outage.no_ledger(await rig.blobs.health())

        await until(names_the_command)
        await membership.declare_lost(rig.cluster, ["s0"])
        await rig.ready(restarted, other)


async def test_a_node_that_cannot_call_the_others_is_not_ready_and_holds_up_no_change(tmp_path, monkeypatch):
    async with Rig(tmp_path, 4, ledger_nodes=1) as rig:
        cut = set()

        class CutPeers(serving.Peers):
            async def survey(self, nodes, *more):
                return await super().survey({n: url for n, url in nodes.items() if url not in cut}, *more)

        async def fetch(*arguments, fetch=refill.Refill._fetch):
            return None if cut else await fetch(*arguments)

        monkeypatch.setattr(serving, "Peers", CutPeers)
        monkeypatch.setattr(refill.Refill, "_fetch", fetch)
        async with one_node_in_this_process(rig, ill := rig.nodes[0]):
            await rig.ready()
            cut.update(node.url for node in rig.nodes[1:4])
            with monkeypatch.context() as in_pieces:
                in_pieces.setattr("layerfold.storage.client.blobs.BlobClient._is_for_each", lambda *_: False)
                await History(rig).publish(layer_bytes=200_000)
            await ill.says("it cannot copy what it lacks: no answer from s1, s2, s3")
            assert not await ill.is_ready()
            await membership.retire(rig.cluster, "s3", 90)
            cut.clear()
            await rig.ready(ill)


async def test_a_member_that_exits_at_each_start_is_passed_over(tmp_path, monkeypatch):
    async with Rig(tmp_path, 5, start_without_silent_s=5) as rig:
        *sound, bad = rig.nodes
        await until(lambda: all((node.data / "reached.json").exists() for node in rig.nodes))
        await rig.set({"x": b"1"})
        for node in rig.nodes:  # The logs are then alike, and the last name wins.
            await value_at(node, "x")
        for node in rig.nodes:
            node.kill()
        monkeypatch.setattr(child, "command", lambda *_: ["sh", "-c", "echo operation not permitted; exit 1"])
        async with one_node_in_this_process(rig, bad):
            await rig.start(*sound)


async def test_a_wrong_bit_in_the_stored_release_of_etcd_is_damage(tmp_path):
    async with Rig(tmp_path, 3) as rig:
        path = rig.nodes[0].data / "etcd/member/snap/db"
        await until(lambda: database.cluster_version(path) >= "3.4.0")
        for node in rig.nodes:
            node.kill()
        overwrite(path, b"clusterVersion" + database.cluster_version(path).encode(), b"clusterVersion7.5.0")
        await rig.start(*rig.nodes)


async def test_a_dead_heir_that_is_retired_leaves_etcd_too(tmp_path):
    async with Rig(tmp_path, 3) as rig:
        renamed = records.StorageMap(roles.with_leaving((await rig.storage()).nodes, "s2"))
        await rig.set({records.STORAGE: encode(renamed), records.RESHAPED: b"{}"})
        heir = await newcomer(rig, "s2", rig.nodes[:2])
        await membership.add(rig.cluster, heir.name, heir.url)
        heir.kill()
        await membership.retire(rig.cluster, heir.name, 90)
        members = await EtcdAdmin(rig.peers, (await rig.nodes[0].info()).ledger_url).members()
        assert {one.name for one in members} == renamed.nodes.keys()


async def test_a_node_that_dies_while_it_takes_its_new_name_is_still_replaced(tmp_path, monkeypatch):
    async with Rig(tmp_path, 3) as rig:
        old, write = rig.nodes[2], rig.ledger.write

        async def kill_and_write(transaction):
            if b"s2.leaving" in transaction.puts.get(records.STORAGE, b""):
                old.kill()
            return await write(transaction)

        monkeypatch.setattr(rig.ledger, "write", kill_and_write)
        heir = await newcomer(rig, "s2", rig.nodes[:2])
        await membership.replace(rig.cluster, "s2", "s2", heir.url, 120)


async def test_a_frozen_learner_that_is_not_listed_keeps_no_node_from_joining(tmp_path):
    async with Rig(tmp_path, 3) as rig:
        admin, held = EtcdAdmin(rig.peers, (await rig.nodes[0].info()).ledger_url), contextlib.ExitStack()
        port = rig.ports.reserve()
        frozen = await asyncio.start_server(lambda _, writer: held.callback(writer.close), "127.0.0.1", port)
        with contextlib.closing(frozen), held:
            await until(lambda: admin.add_learner(f"http://127.0.0.1:{port}"))
            new = await newcomer(rig, "s3", rig.nodes[:3])
            await membership.add(rig.cluster, new.name, new.url, 90)


@pytest.mark.parametrize("is_cut", [False, True])
def test_members_that_hold_every_place_and_cannot_reach_each_other_give_one_up(monkeypatch, is_cut):
    class World(model_world.World):
        def call(self, at, route, body, *more):
            is_lost = is_cut and route == messages.LIFE_OF and body != self._settings.name
            return "" if is_lost else super().call(at, route, body, *more)

    monkeypatch.setattr(joining, "TURN_S", 0)
    entry = ((1, 0),)
    nodes = model.Node(entry, phase="waiting"), model.Node(entry * 2, serving=True), model.Node(serving=True)
    (world := World(model.Model(mishap="damaged"), nodes, 0, model_world.Ledger())).run()
    assert world.asked_to_stop == [2] * is_cut, "never the better log"
    assert world.node.phase == "waiting"


def test_a_founder_that_had_a_quorum_for_a_moment_stops_once_the_others_have_founded_anew():
    nodes = model.Node(formed=False), *[model.Node(cluster=1)] * 4
    world = model_world.World(model.Model(size=5), nodes, 0, model_world.Ledger())
    after = world._turn(states.Voting(states.Record(), model_world.NOW_S))
    assert isinstance(after, states.Stopping) and after.stop.why.words == "another founder restarted"


class Cut:
    """Three members that serve, of which "b" leads, as "a" or "c" sees them."""

    def __init__(self, monkeypatch, me, cut=()):
        info = model_world.World(model.Model(), [model.Node()] * 3, 0, model_world.Ledger(True))._info(0)
        reached = [name for name in "abc" if name != me and {me, name} != set(cut)]
        found = {n: replace(info, name=n, url=n, ledger_url=n, peer_url=n) for n in reached}
        self.state = Mock(map=records.StorageMap({name: name for name in "abc"}), life_to_end="")
        self.state.settings.configure_mock(name=me, etcd_peer_url=me, etcd_client_url=me)
        self.state.configure_mock(is_settled=me != "a", is_asked_to_lead=me == "c")
        self.peers, self.etcd = AsyncMock(), {name: AsyncMock() for name in "abc"}
        self.peers.survey.return_value = found
        self.peers.call.side_effect = lambda url, body, *_: "life" * ({url[0], body} != set(cut))
        for name, admin in self.etcd.items():
            admin.has_leader.return_value, admin.status.return_value = name != "a", Mock(leader=ord("b"))
            admin.members.return_value = [EtcdMember(ord(one), [one]) for one in "abc"]
        monkeypatch.setattr(links, "EtcdAdmin", lambda _, url: self.etcd[url])
        monkeypatch.setattr(links, "STALE_STREAMS_S", 0)
        self.state.lull = Mock(pause=AsyncMock(side_effect=[None, EOFError]))

    async def look(self):
        with pytest.raises(EOFError):
            await links.mend(self.state, self.peers)
        return self


@pytest.mark.parametrize("cut", ["", "ab"])
async def test_the_lead_goes_to_a_member_that_reaches_more_of_the_others(monkeypatch, cut):
    without = await Cut(monkeypatch, "a", cut).look()
    assert "c" + messages.LEAD in [call.args[0] for call in without.peers.call.await_args_list]
    assert (await Cut(monkeypatch, "c", cut).look()).etcd["b"].hand_lead_to.called == bool(cut)


@pytest.mark.parametrize("cut", ["", "ab"])
async def test_a_member_with_no_leader_restarts_only_if_it_need_wait_for_nobody(monkeypatch, cut):
    node = (await Cut(monkeypatch, "a", cut).look()).state
    assert (node.life_to_end == node.life) == (not cut)


async def test_a_member_can_say_that_it_has_no_leader(tmp_path):
    async with Rig(tmp_path, 2) as rig:
        admin = EtcdAdmin(rig.peers, (await rig.nodes[0].info()).ledger_url)

        async def has_none():
            return not await admin.has_leader()

        await until(admin.has_leader)
        rig.nodes[1].kill()
        await until(has_none)
