"""Every step of every change of the nodes, against every loss that the promise allows at that step."""

import heapq
import itertools
from functools import partial

import pytest

from layerfold.errors import LayerfoldError
from layerfold.protocol.records import StorageMap
from layerfold.storage import roles
from layerfold.storage.coding import rule
from tests.kit.node_lists import named, risks, walk

NEW = "http://new:1"
SIZES = range(1, 16)


def check_pieces(before, after):
    """For a blob that is only just durable under one list, before any node has refilled for the next."""
    old, new = list(before.nodes.values()), list(after.nodes.values())
    for usable in range(len(old) // 2 + 1, len(old) + 1):
        for first in range(len(old)):
            holders = set((old[first:] + old[:first])[:usable])
            # The node that left runs on until the command has returned, but the listed must do without it.
            left = len(holders & set(new)) - (len(new) - 1) // 2
            assert left >= rule.choose_k(usable, len(old))


def changes(start):
    for is_machine, kind in ((False, start.nodes), (True, start.ledger_nodes)):
        if kind:
            yield partial(roles.added, name="new", url=NEW, is_ledger_machine=is_machine), True
        for old in list(kind)[:1]:
            if len(kind) > 1:
                yield partial(roles.retired, name=old), False
            for name, works in itertools.product((old, "new"), (True, False)[: len(kind)]):
                edit = partial(roles.replaced, old=old, name=name, url=NEW, is_ledger_machine=is_machine)
                yield partial(edit, old_works=works), works


@pytest.mark.parametrize("machines", [0, 3, 5])
def test_add_retire_and_replace_outlast_every_allowed_loss_at_every_step(machines):
    for count in SIZES:
        start = StorageMap(named("s", count), named("l", machines))
        for edit, never_shrinks in changes(start):
            way = walk(start, edit)
            assert len(way) > 1 and not any(map(risks, way))
            assert not any(name.endswith(".leaving") for name in way[-1].everyone)
            for before, after in itertools.pairwise(way):
                check_pieces(before, after)
                if never_shrinks:
                    assert len(after.nodes) >= count and len(after.voters) >= len(start.voters)


@pytest.mark.parametrize("machines", [3, 4, 5, 7])
@pytest.mark.parametrize("count", SIZES)
def test_a_move_is_refused_only_if_it_is_unsafe_and_then_a_safe_way_is_named(count, machines):
    def is_safe(start, target):
        way = walk(start, partial(roles.toward, machines=target))
        assert way[-1] == StorageMap(start.nodes, target)
        return all(risks(step, target) <= {"a stop"} for step in way)

    start, target = StorageMap(named("s", count)), named("l", machines)
    if not is_safe(start, target):
        with pytest.raises(LayerfoldError, match="a minority of each") as refusal:
            roles.check_move(start, target)
        advice = str(refusal.value)
        if "Retire all but 6 storage nodes, move it to 4 machines" in advice:
            start, target = StorageMap(named("s", 6)), named("l", 4)
            assert count > 6
        else:
            target = named("l", int(advice.split("Move it to ")[1].split()[0]))
        assert is_safe(start, target)
    for step in walk(start, partial(roles.toward, machines=target)):  # It may be cut short at any.
        roles.check_move(step, target)


def fewest_stops(count, machines):
    """Over every way that changes one voter at a time, forwards or back. None if none is safe."""
    nodes, target, queue, seen = named("s", count), named("l", machines), [(0, count, 0)], set()
    while queue:
        stops, voting, joined = heapq.heappop(queue)
        if (voting, joined) == (0, machines):
            return stops
        for step in {(voting + d, joined) for d in (1, -1)} | {(voting, joined + d) for d in (1, -1)}:
            if 0 <= step[0] <= count and 0 <= step[1] <= machines and any(step) and step not in seen:
                seen.add(step)
                found = risks(StorageMap(nodes, named("s", step[0]) | named("l", step[1])), target)
                if found <= {"a stop"}:
                    heapq.heappush(queue, (stops + len(found), *step))
    return None


@pytest.mark.parametrize("machines", [3, 4, 5, 7])
@pytest.mark.parametrize("count", SIZES)
def test_no_other_order_of_steps_makes_a_move_safer(count, machines):
    start, target = StorageMap(named("s", count)), named("l", machines)
    if (fewest := fewest_stops(count, machines)) is None:
        with pytest.raises(LayerfoldError):
            roles.check_move(start, target)
    else:
        roles.check_move(start, target)
        way = walk(start, partial(roles.toward, machines=target))
        assert sum(bool(risks(step, target)) for step in way) == fewest


def test_an_unsafe_move_that_an_older_release_began_can_be_finished():
    target = named("l", 5)
    for step in walk(StorageMap(named("s", 9)), partial(roles.toward, machines=target))[1:]:
        roles.check_move(step, target)


def test_a_node_whose_settings_list_the_one_that_it_replaced_keeps_its_url_when_it_leaves():
    assert roles.with_leaving({"a": NEW, "a.leaving": "http://old:1"}, "a") == {"a.leaving": NEW}


@pytest.mark.parametrize("count", [2, 4])
def test_the_moves_that_the_manual_says_have_no_stop_have_none(count):
    target = named("l", 4)
    way = walk(StorageMap(named("s", count)), partial(roles.toward, machines=target))
    assert not any(risks(step, target) for step in way)
