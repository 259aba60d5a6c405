"""Small bounds. `python -m tests.storage.model` checks larger ones."""

import pytest

from layerfold.storage.node.etcd import startup
from tests.storage import model_members, model_rescuing, model_retiring, pieces_model
from tests.storage.model import Model, Node
from tests.storage.model_plants import PLANTS
from tests.storage.model_world import Ledger, World

OLD_SETTINGS = Model(terms=1, restarts=1, grown_from=1, old_settings=True)


@pytest.mark.parametrize(
    "model",
    [Model(restarts=3), Model(size=5, terms=1, restarts=2), Model(new_cluster=True, terms=1, restarts=3)],
    ids=["three nodes", "five nodes", "a new cluster"],
)
def test_no_order_of_events_breaks_the_start_up_rule(model):
    states, counter_example = model.check()
    assert counter_example is None
    assert states > 5_000  # It did get somewhere.


@pytest.mark.parametrize(
    ("model", "how_0_3_0_fails"),
    [
        (Model(size=4, terms=1, restarts=1, stopped=True), "wait for each other"),
        (Model(size=6, terms=0, restarts=1, stopped=True), "wait for each other"),
        (Model(size=2, restarts=3, change="added"), "wait for each other"),
        (Model(size=3, restarts=3, change="added"), "wait for each other"),
        (Model(size=4, terms=1, restarts=2, change="added"), "wait for each other"),
        (Model(size=4, terms=1, restarts=2, change="retired"), "wait for each other"),
        (Model(entries=2, restarts=2, unreadable_disks=True), "overwrites a committed entry"),
    ],
    ids=["four", "six", "a second", "a third", "a fourth", "one of four retired", "unreadable disks"],
)
def test_sound_nodes_always_start_and_forget_nothing(model, how_0_3_0_fails):
    assert model.check()[1] is None
    assert how_0_3_0_fails in model._replace(rule="0.3.0").check()[1][-1]


@pytest.mark.parametrize(
    "model",
    [
        Model(rule="plain"),
        Model(rule="hear a majority"),
        Model(rule="first draft"),
        Model(rule="ask once"),
        Model(rule="any barrier", size=5, terms=1, restarts=1),
    ],
    ids=lambda model: model.rule,
)
def test_the_model_breaks_weaker_rules(model):
    assert model.check()[1]


@pytest.mark.parametrize(
    ("model", "planted", "how_it_fails"),
    [
        (Model(size=2, terms=1, restarts=1, renames=True), "deaf to new names", "wait for each other"),
        (Model(terms=1, entries=2, restarts=1, renames=True), "deaf to new names", "wait for each other"),
        (Model(terms=1, restarts=0, stopped=True, mishap="damaged"), "the walk is forgotten", "says ready"),
        (Model(terms=1, restarts=1, mishap="damaged"), "any leader", "sent to another node"),
        (Model(terms=1, restarts=1, grown_from=1), "the disk's list wins", "an old ledger says ready"),
        (OLD_SETTINGS, "any guide", "a sound log is given up"),
        (OLD_SETTINGS._replace(others_run=True), "no listening", "an old ledger says ready"),
        (OLD_SETTINGS._replace(size=5, restarts=0, grown_from=2), "terms alone rank", "wait for each other"),
        (Model(size=5, terms=1, restarts=1), "an idle fence", "a second leader"),
        (Model(size=5, terms=1, restarts=2, has_rival=True), "a spent vote", "overwrites a committed entry"),
    ],
    ids=[
        "two",
        "three",
        "damage",
        "a damaged leader",
        "an old disk",
        "old settings",
        "old settings beside nodes that run",
        "two with old settings",
        "fence",
        "rival",
    ],
)
def test_the_steps_hold_where_earlier_decisions_failed(model, planted, how_it_fails):
    assert model.check()[1] is None
    assert how_it_fails in model._replace(rule=planted).check()[1][-1]


def test_a_node_of_five_comes_back_beside_a_frozen_one():
    assert Model(size=5, terms=1, restarts=1, mishap="frozen").check()[1] is None


A_THIRD = model_members.Model(added=1, entries=3, losses=2)
A_FOURTH = model_members.Model(4, added=1, entries=2)
PAUSES = model_members.Model(entries=1, pauses=True)


@pytest.mark.parametrize("model", [A_THIRD, A_FOURTH, model_members.Model()], ids=["third", "fourth", "anew"])
def test_no_order_of_events_breaks_the_start_up_rule_while_members_change(model):
    states, counter_example = model.check()
    assert counter_example is None
    assert states > 50_000


def test_a_restart_in_place_loses_nothing_beside_old_disks_and_a_node_that_was_declared_lost():
    assert PAUSES.check()[1] is None
    assert Model(restarts=1, mishap="restarted in place").check()[1] is None


def test_no_old_disk_loses_a_write_while_one_node_grows_to_three():
    assert model_members.Model(added=2).check()[1] is None


@pytest.mark.parametrize(
    "model",
    [
        A_THIRD._replace(rule="any learner's word"),
        A_THIRD._replace(rule="a learner may run on"),
        A_FOURTH._replace(rule="every listed node votes"),
        model_members.Model(4, entries=3, rule="one of four"),
        PAUSES._replace(rule="farewell"),
        PAUSES._replace(rule="in place on any disk"),
        PAUSES._replace(rule="a removed member may run on"),
    ],
    ids=lambda model: model.rule,
)
def test_a_change_of_members_breaks_weaker_rules(model):
    assert model.check()[1][-1] == "a member is elected without a committed entry"


@pytest.mark.parametrize("size", [3, 4])
def test_a_second_rescue_begins_whichever_disks_are_from_before_the_first(size):
    assert model_rescuing.explore(size)[1] is None


@pytest.mark.parametrize("planted", ["no log, no disk", "any history"])
def test_earlier_decisions_stall_a_second_rescue(planted):
    with PLANTS[planted][0]:
        assert model_rescuing.explore(3)[1]


@pytest.mark.parametrize("disks", ["sound", "emptied", "dated copy"])
def test_a_start_without_a_silent_node_forgets_nothing_that_a_survivor_could_know(disks):
    assert Model(terms=1, restarts=2, mishap="frozen", passes_over=disks).check()[1] is None


def test_a_node_holds_no_place_while_it_looks_for_a_quorum_among_half_of_four():
    nodes = Node(phase="waiting"), Node(((1, 0),), phase="waiting"), Node(), Node()
    (world := World(Model(size=4), nodes, 0, Ledger())).run()
    assert [report.phase for call, report in world.calls if call == "ping"] == ["waiting"]
    assert world.node.phase == "waiting"


def test_no_order_of_events_leaves_a_retired_node_its_vote():
    states, counter_example = model_retiring.explore(joins=1, writes=3)
    assert counter_example is None
    assert any(not state.is_listed and state.member_id > 2 for state in states), "the command can still end"
    assert model_retiring.explore("a claim that only reads")[1]
    assert "room is made" in model_retiring.explore("a claim that needs room")[1]


def test_no_order_of_events_leaves_too_few_pieces():
    states, counter_example = pieces_model.explore(range(1, 8))
    assert counter_example is None
    assert states > 20_000


@pytest.mark.parametrize("mistake", pieces_model.MISTAKES)
def test_the_model_of_pieces_finds_a_mistake(mistake):
    assert pieces_model.explore(range(1, 8), mistake)[1]


def test_a_member_that_outlived_another_stops_before_anyone_starts():
    launched_in = {"by barrier": "", "earlier": "1", "just now": "2"}
    assert startup.to_stop(5, launched_in, "2") == ["by barrier", "earlier"]
