"""One script holds etcd and its stand-in to the same answers, where the nodes' rules rest on those."""

import asyncio
import contextlib
import shutil

import pytest

from layerfold.errors import Unavailable
from layerfold.local.ports import Ports
from layerfold.storage.client.peers import Peers, Rejected
from layerfold.storage.node.etcd import child, roll, wal
from layerfold.storage.node.etcd.admin import EtcdAdmin, is_cut_off, is_frozen, own_member
from layerfold.storage.settings import StorageSettings
from tests.starts import files, hosts
from tests.starts.network import Network, Program
from tests.starts.world import with_stand_ins
from tests.storage.rig import until


class Member:
    """A bare etcd, started as a node starts it."""

    def __init__(self, name, nodes, folder):
        self.name, self.folder, self._running = name, folder, contextlib.AsyncExitStack()
        self.settings = StorageSettings(name=name, data_dir="", nodes=nodes)
        self.peer_url = self.settings.etcd_peer_url

    async def start(self, founders=None, *flags):
        urls = {one.name: one.peer_url for one in founders or [self]}
        command = [*child.command(self.settings, self.folder, urls, founders and "token"), *flags]
        self.etcd = await self._running.enter_async_context(child.running(command, child.BESIDE_BLOBS))

    async def stop(self):
        await self._running.aclose()

    async def blame(self):
        await until(self.etcd.exited.done)
        return child.blame(await self.etcd.exited, self.etcd.last_words)

    def empty(self):
        shutil.rmtree(self.folder)


class StandIn(Member):
    async def start(self, *arguments):
        program = Program(self.network, self.name)
        program.volume, program.rng = files.Volume(files.Image()), self.rng
        program.volume.etcd = self.folder
        await program.start(super().start(*arguments))

    def empty(self):
        self.folder.log = None


async def script(members):
    peers = Peers([members[0].settings.url], None)
    admin = {one: EtcdAdmin(peers, one.settings.etcd_client_url) for one in members}

    async def succeeds(call, *arguments):
        await call(*arguments)
        return True

    async def caught_up(*some):
        for one in some:
            await until(lambda: succeeds(admin[one].ping))  # noqa: B023

    async def says(words, call, *arguments):
        async def is_refused():
            try:
                await call(*arguments)
            except Rejected as error:
                return words in str(error)
            raise AssertionError(f"it did not say {words!r}")

        await until(is_refused)

    async def by_lead():
        await caught_up(*members)
        found = {one: await admin[one].status() for one in members}
        return sorted(members, key=lambda one: found[one].leader != found[one].header.member_id)

    try:
        for one in members:
            await one.start(members)
        leader, second, third = await by_lead()
        listed = await admin[leader].members()
        assert sorted(one.name for one in listed) == ["a", "b", "c"]

        # One learner at a time, with no name until it has started, and no vote until it has caught up.
        unused, other = (one.settings.url for one in (second, third))
        learner = own_member(await admin[second].add_learner(unused), unused)
        assert (learner.name, learner.is_learner) == ("", True)
        await says("too many learner", admin[second].add_learner, other)
        await says("in sync with leader", admin[second].promote, learner)
        await admin[second].remove(learner)
        await admin[second].barrier()
        known = roll.read(second.folder)
        assert (known.settled, known.removals) == ({one.peer_url for one in members}, 1)

        # Only the leader hands on the lead.
        leader, second, third = await by_lead()
        await says("not leader", admin[third].hand_lead_to, heir := own_member(listed, second.peer_url))
        await admin[leader].hand_lead_to(heir)
        assert (await by_lead())[0] is second

        # A leader remembers how much a member had, and crashes one that has less.
        await admin[third].barrier()
        await third.stop()
        identity = wal.identity_in(third.folder)
        third.empty()
        wal.begin(third.folder, identity)
        await third.start()
        assert await third.blame() == "folder"

        # With no quorum it refuses calls. If it has had none since it started, it holds them.
        await leader.stop()
        await until(lambda: is_cut_off(leader.peer_url))

        async def has_no_leader():
            return not await admin[second].has_leader()

        await until(has_no_leader)
        await says("no leader", admin[second].ping)
        await second.stop()
        await second.start()
        assert len(await until(lambda: peers.call(second.peer_url + "/members", None, list, 3))) == 3
        with pytest.raises(Unavailable) as held:
            await admin[second].has_leader()
        assert type(held.value) is Unavailable

        async def is_only_waiting():
            return not (await is_cut_off(second.peer_url) or await is_frozen(peers, second.peer_url))

        await until(is_only_waiting)

        # It can go on as the only voter. A member that was removed while it was down ends itself.
        await leader.start()
        await caught_up(leader, second)
        await admin[second].remove(own_member(listed, third.peer_url))
        await second.stop()
        await leader.stop()

        await second.start(None, child.AS_THE_ONLY_VOTER)
        await caught_up(second)
        assert [one.name for one in await admin[second].members()] == [second.name]
        await leader.start()
        assert await leader.blame() == "folder"
    finally:
        await asyncio.gather(*(one.stop() for one in members))
        await peers.close()


@pytest.mark.skipif(not child.find_etcd(), reason="needs etcd")
async def test_etcd_answers_as_the_script_expects(tmp_path):
    with contextlib.ExitStack() as stack:
        stack.callback((ports := Ports()).release)
        nodes = {name: f"http://127.0.0.1:{ports.reserve()}" for name in "abc"}
        await script([Member(name, nodes, tmp_path / name) for name in nodes])


@pytest.mark.parametrize("seed", range(3))
def test_so_does_the_stand_in(seed):
    async def main(rng, _):
        network, nodes = Network(rng), {name: hosts.url_of(name) for name in "abc"}
        members = [StandIn(name, nodes, files.Folder()) for name in nodes]
        for one in members:
            one.network, one.rng = network, rng
        await Program(network, "client").start(script(members))

    with_stand_ins(main, seed)
