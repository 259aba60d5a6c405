"""What an operator is told of storage nodes and aggregators that are unwell."""

import itertools
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from layerfold.aggregator.reports import model_state, server_warnings
from layerfold.errors import Unavailable
from layerfold.protocol.operator import AggregatorHealth, NodeHealth
from layerfold.protocol.records import StorageMap
from layerfold.storage import outage
from layerfold.storage.client.health import health
from layerfold.storage.messages import NodeInfo


def nodes(*states):
    """A state is "ready", "waiting" or a fault."""
    return [
        NodeHealth(name, "", state == "ready", state, fault=None if state in ("ready", "waiting") else state)
        for name, state in zip("abcd", states, strict=False)
    ]


@pytest.mark.parametrize(
    ("states", "expected"),
    [
        ("waiting down down", "Start b, c. If the data is gone for good, start the nodes empty and run"),
        ("ready down down", "has no majority. Start b, c."),
        ("waiting waiting down", "declare-lost c` loses nothing"),
        ("waiting waiting waiting down", "declare-lost d` loses nothing"),
        ("waiting waiting down down", "start the nodes empty and run `layerfold nodes declare-lost c d`"),
        ("waiting empty empty", "good, run `layerfold nodes declare-lost b c`"),
        ("waiting down stranger", "has the address of c: stop it. Start b, c."),
        ("stranger stranger stranger", "restart the aggregators"),
        ("down down down", "No storage node answers"),
        ("down down down", "or a local cluster with `layerfold up`"),
        ("empty empty down", "wait for the others. Start c."),
        ("ready ready down", "etcd ports"),
        ("waiting waiting waiting", "form a majority"),
        ("ready disk down", "Make room on b"),
        ("ready ready ledger_full", "because ledger_full"),
    ],
)
def test_an_outage_is_named_with_what_helps(states, expected):
    assert expected in outage.no_ledger(nodes(*states.split()))


def test_no_disk_is_given_up_on_one_aggregators_view_or_beside_a_stranger_or_a_ledger_that_answers():
    for states in itertools.product(["ready", "waiting", "down", "empty", "stranger", "disk"], repeat=3):
        said = [outage.cannot_store(nodes(*states)) or ""]
        said += [outage.no_ledger_here(nodes(*states))]
        said += [outage.no_ledger(nodes(*states))] if "stranger" in states else []
        assert "declare-lost" not in " ".join(said), states


def test_the_full_disks_of_ledger_nodes_are_named_before_and_after_they_stop_the_ledger():
    storing = NodeHealth("s", "", True, "", holds="blobs")
    full = [replace(node, holds="ledger") for node in nodes("disk", "disk", "waiting")]
    assert "Make room on a, b" in outage.no_ledger([storing, *full])
    [warning] = server_warnings.warnings([], [], [storing, replace(full[0], ready=True)])
    assert "ledger node a is nearly full" in warning


def test_a_ledger_node_is_never_called_a_storage_node():
    for states in itertools.product(["ready", "waiting", "down", "empty", "stranger"], repeat=3):
        ledger = [replace(node, holds="ledger") for node in nodes(*states)]
        everyone = [NodeHealth("s", "", True, "", holds="blobs"), *ledger]
        said = outage.no_ledger(everyone), *server_warnings.warnings([], [], everyone)
        assert "storage" not in " ".join(said).lower().replace("layerfold-storage", ""), states


async def test_the_nodes_are_those_of_the_newest_list_and_not_of_the_settings():
    """`declare-lost` takes no retired node, so none may be named to it."""
    listed = StorageMap({name: f"http://{name}" for name in "abd"})

    class Settings:
        map, nodes, all_urls = StorageMap({}), (), ("http://a", "http://b", "http://retired")
        tell_apart = Mock()

        async def info(self, url):
            if url not in ("http://a", "http://d"):
                raise Unavailable("no answer")
            said = {"ready": False, "detail": "", "fault": None, "date": None, "elsewhere": {}}
            return Mock(NodeInfo, epoch=7, map=listed, **said)

    found = await health(Settings())
    assert [node.url for node in found] == ["http://a", "http://b", "http://d"]
    assert "declare-lost b`" in outage.no_ledger(found)


@pytest.mark.parametrize("third", ["down", "stranger", "disk", "empty", "waiting"])
def test_one_node_of_three_stops_nothing_and_is_a_warning(third):
    three = nodes("ready", "ready", third)
    assert outage.cannot_store(three) is None
    [warning] = server_warnings.warnings([], [], three)
    assert warning.startswith(f"Storage node c is not ready: {third}")


def test_the_wrong_clock_is_named_even_by_the_server_that_has_it():
    aggregators = [AggregatorHealth("me", "", True, 0, clock_ahead_s=0)]
    storage = [NodeHealth(name, "", True, "", clock_ahead_s=-10_800) for name in "abc"]
    [warning] = server_warnings.warnings(aggregators, [], storage)
    assert "aggregator me is 180.0 minutes ahead" in warning


def test_a_stalled_scratch_disk_stops_rounds_only_if_no_aggregator_is_well():
    unwell, well = AggregatorHealth("a", "", True, 0, "it stalled"), AggregatorHealth("b", "", False, 0)
    assert server_warnings.warnings([unwell, well], [], []) == ["Aggregator a is not ready: it stalled."]
    assert model_state._none_ready([unwell, well]) is None
    assert "it stalled" in model_state._none_ready([unwell])


def test_nodes_that_refuse_for_room_stop_no_other_model_and_are_named():
    sound = nodes("ready", "ready", "ready")
    full = [replace(node, cause="full") for node in sound]
    assert outage.most_can_write(full) and not outage.cannot_store(full)
    assert not outage.cannot_commit([full[0], *sound[1:]])
    assert "Make room on a, b." in outage.cannot_commit([*full[:2], sound[2]])
    assert "Make room on a." in outage.cannot_commit([full[0], *nodes("ready", "down", "ready")[1:]])
