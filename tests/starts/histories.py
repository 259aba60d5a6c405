"""Histories that have stopped the ledger on real processes, step by step."""

import asyncio
import ssl
from unittest import mock

from layerfold.errors import Unavailable
from layerfold.storage import membership
from layerfold.storage.node.etcd import child
from tests.starts.files import Image
from tests.starts.network import PEER_PORT, PORTS, Calls
from tests.starts.world import CALM_S

_AT_ONCE = {"every_s": 0.0005}


async def _suspend(world, host):
    host.kill()
    await world.require("a suspension", lambda: world.voters and host not in world.voters)
    await asyncio.sleep(12)


async def _restart(world, host):
    await host.stop()
    host.start()
    await world.require_service()


async def second_death(world):
    first, _, dies = world.hosts
    await _suspend(world, dies)
    await asyncio.sleep(4)  # So that no node's look falls in the second for which it is a learner.
    await world.heal()
    dies.kill()
    await asyncio.sleep(CALM_S)
    await _restart(world, first)


async def restart_at_a_promotion(world):
    await _suspend(world, returning := world.hosts[2])
    leader, follower = world.leader, next(host for host in world.followers if host is not returning)
    returning.start()

    def is_being_promoted():
        members = leader.raft.entries[-1].members.values()
        return any(one.host == returning.name and not one.is_learner for one in members)

    await world.require("a promotion", is_being_promoted, **_AT_ONCE)
    follower.kill()
    await asyncio.sleep(0.2)
    follower.start()
    await world.require("all are ready", lambda: all(host.is_ready for host in world.hosts), 20)


async def _voter_dies_beside_a_learner(world):
    dies, _, returning = world.hosts
    await _suspend(world, returning)
    returning.start()
    await world.require("a learner", lambda: returning.raft and returning.raft.entries, **_AT_ONCE)
    dies.kill()
    await asyncio.sleep(10)
    return returning


async def declared_lost_beside_a_learner(world):
    await _voter_dies_beside_a_learner(world)
    await world.follow_the_advice()
    await world.require_service()


async def declared_lost_beside_a_restarted_learner(world):
    await (returning := await _voter_dies_beside_a_learner(world)).stop()
    returning.start()
    await asyncio.sleep(5)
    await world.follow_the_advice()
    await world.require_service()


async def _restart_a_minute_after_a_freeze(world, frozen, **what):
    frozen.freeze(**what)
    await asyncio.sleep(CALM_S)
    world.cut_the_power([next(host for host in world.hosts if host is not frozen)])
    await world.require_service()


async def frozen_node_whose_etcd_leads(world):
    await _restart_a_minute_after_a_freeze(world, world.leader, etcd=False)


async def frozen_etcd_under_a_sound_node(world):
    await _restart_a_minute_after_a_freeze(world, world.hosts[2], node=False)


async def frozen_etcd_beside_a_dead_node(world):
    dead, frozen, _ = world.hosts
    dead.kill()
    frozen.freeze(node=False)
    await world.require_service()


async def long_stall_of_etcd_beside_a_dead_node(world):
    """The cause is the host's, so each new etcd stalls too, once it has opened its ports."""
    dead, stalled, _ = world.hosts
    dead.kill()
    await world.comes(lambda: stalled.raft and stalled.freeze(node=False), 300)
    stalled.thaw()
    await world.require_service()


async def stall_of_an_etcd_that_cannot_restart_in_place(world):
    dead, stalled, _ = world.hosts
    dead.kill()
    with mock.patch.object(child.Etcd, "written", lambda _: None):
        stalled.freeze(node=False)
        await asyncio.sleep(120)
    stalled.thaw()
    await world.require_service()


async def failed_handshakes_beside_a_dead_node(world):
    """As when certificates end. The members' open connections last, and a new etcd could make none."""

    async def ask(calls, url, *rest):
        if url.endswith("/version"):
            raise ssl.SSLCertVerificationError("certificate has expired")
        return await asks(calls, url, *rest)

    dead, *others = world.hosts
    members, asks = [host.etcd for host in others], Calls.ask
    dead.kill()
    with mock.patch.object(Calls, "ask", ask):
        await asyncio.sleep(120)
    assert [host.etcd for host in others] == members
    await world.require_service()


async def start_across_a_cut_link_from_the_leader(world, ports=PORTS):
    await (starts := world.followers[0]).stop()
    world.network.cut(starts.name, world.leader.name, ports)
    starts.start()
    await world.require("it is ready", lambda: starts.is_ready)


async def start_across_a_closed_peer_port(world):
    await start_across_a_cut_link_from_the_leader(world, [PEER_PORT])


async def return_across_a_cut_link_from_the_leader(world):
    await _suspend(world, returning := world.followers[0])
    world.network.cut(returning.name, world.leader.name)
    returning.start()
    await world.require("it is ready", lambda: returning.is_ready)


async def death_behind_a_cut_link(world):
    """The only node that watches it has long found it silent."""
    at = world.hosts.index(leader := world.leader)
    watcher, dies = (world.hosts[(at + step) % 3] for step in (1, 2))
    world.network.cut(watcher.name, dies.name)
    await asyncio.sleep(CALM_S)
    dies.kill()
    await asyncio.sleep(CALM_S)
    world.cut_the_power([leader])
    await world.require_service()


async def dead_newcomer(world):
    old, new = list(world.hosts), world.newcomer()
    await asyncio.sleep(3)
    adding = asyncio.ensure_future(world.command(membership.add, new.name, new.settings.url, 30))
    await world.require("it is listed", lambda: new.name in new.info.nodes and new.info.epoch, **_AT_ONCE)
    await world.require("it is known", lambda: any(new.name in one.info.nodes for one in old), **_AT_ONCE)
    new.kill()
    assert isinstance((await asyncio.gather(adding, return_exceptions=True))[0], Unavailable)
    assert world.voters == old
    await asyncio.sleep(CALM_S)
    world.cut_the_power(old)
    await world.require_service()


async def etcd_crash_beside_a_frozen_node(world):
    frozen, crashes, _ = world.hosts
    frozen.freeze()
    await world.require_service()
    crashes.etcd.kill()
    await world.require_service()


async def best_logs_cut_on_the_peer_port(world):
    behind, *best = world.hosts
    await behind.stop()
    await world.require_service()
    world.network.cut(best[0].name, best[1].name, [PEER_PORT])
    world.cut_the_power(world.hosts)
    await world.require_service()


async def suspended_node_of_five_is_replaced(world):
    for host in (dead := world.hosts[-2:]):
        host.kill()
    await asyncio.sleep(CALM_S)
    [old] = (host for host in dead if host not in world.voters)
    new = world.newcomer(instead_of=old)
    await asyncio.sleep(3)
    await world.require_success(membership.replace, old.name, new.name, new.settings.url, 80)


async def removal_that_no_disk_knows_to_be_committed(world):
    """The leader's note of the commit is lost with its power, and the other voter's with its disk."""
    leader, (emptied, dead) = world.leader, world.followers
    dead.kill()
    await world.require("a suspension", lambda: len(leader.raft.voters) == 2, **_AT_ONCE)
    world.cut_the_power([leader, emptied], {emptied: Image()})
    await asyncio.sleep(5)
    await world.heal()


SIZES = {suspended_node_of_five_is_replaced: 5}
