"""Nodes start after a full stop though two of them cannot call each other."""

import contextlib

import pytest

from layerfold.errors import Unavailable
from layerfold.storage import messages
from layerfold.storage.client.peers import Peers, Rejected
from layerfold.storage.messages import Position, Report, Roll
from layerfold.storage.node.etcd import startup
from tests.kit.node_faults import commit_on_two_then_forget_on_one, one_node_in_this_process, value_at
from tests.storage.rig import Rig


def waiting(name, entry, cut_from="", voters="abc"):
    end, urls = Position(1, entry), frozenset(voters)
    return Report(
        "waiting", True, end, cut_from=frozenset(cut_from), peer_url=name, roll=Roll(end, urls, urls, urls)
    )


def starters(*reports):
    by_name = {one.peer_url: one for one in reports}
    return "".join(name for name in by_name if startup.decide(name, by_name, by_name, ()).action == "start")


def test_the_best_log_starts_beside_a_node_that_can_call_it():
    assert starters(waiting("a", 9), waiting("b", 7), waiting("c", 8)) == "ac"
    assert starters(waiting("a", 9, "c"), waiting("b", 7), waiting("c", 8, "a")) == "ab"
    assert starters(waiting("a", 9), waiting("b", 7), waiting("c", 8, "a")) == "ab", (
        "one side's word is enough"
    )


def test_of_equal_logs_the_one_that_reaches_all_starts():
    assert "a" in starters(waiting("a", 9), waiting("b", 9, "c"), waiting("c", 9, "b"))


def test_no_log_stands_in_while_the_logs_count_different_voters():
    """Two of the older list would be its majority, without the best log."""
    ahead = waiting("a", 9, "b", "abcd"), waiting("b", 8, "a", "abcd")
    assert starters(*ahead, waiting("c", 5), waiting("d", 4, "", "abcd")) == "abc"


def test_a_member_that_holds_a_place_out_of_the_best_logs_reach_is_stopped():
    running = Report("running", True, Position(1, 8), peer_url="c", roll=waiting("c", 8).roll)
    reports = {"a": waiting("a", 9, "c"), "b": waiting("b", 7), "c": running}
    assert startup.decide("a", reports, reports, ()).action == "stop others"


@pytest.mark.parametrize("cut", [(0, 1), (0, 2), (1, 2)], ids=["best, old", "best, lagging", "old, lagging"])
async def test_three_nodes_start_after_a_full_stop_across_one_cut_link(tmp_path, monkeypatch, cut):
    call = Peers.call

    async def unless_cut(peers, url, *more):
        caller = peers._caller.get(messages.CALLER_HEADER, "").partition("=")[2]
        if {caller, url.partition("/v1/")[0]} == {rig.nodes[at].url for at in cut}:
            raise Unavailable("no answer")
        return await call(peers, url, *more)

    async with Rig(tmp_path, 3) as rig, contextlib.AsyncExitStack() as nodes:
        await commit_on_two_then_forget_on_one(rig)
        monkeypatch.setattr(Peers, "call", unless_cut)
        for node in rig.nodes:
            await nodes.enter_async_context(one_node_in_this_process(rig, node))
        await rig.ready()
        assert [await value_at(node, "x") for node in rig.nodes] == [b"2"] * 3


async def test_a_node_relays_only_its_own_few_calls_and_only_to_its_voters(tmp_path):
    async with Rig(tmp_path, 2) as rig:
        url = rig.nodes[0].url + messages.RELAY
        info = await rig.peers.call(url, messages.Relayed("s1", messages.NODE), messages.NodeInfo, 10)
        assert info.life == (await rig.nodes[1].info()).life
        for name, route, why in (("s9", messages.NODE, "no voter"), ("s1", messages.DELETE, "Invalid enum")):
            with pytest.raises(Rejected, match=why):
                await rig.peers.call(url, {"name": name, "route": route}, dict, 10)
