"""Small bounds, each around the case that needs one guard. `model_suspending.py` lists larger ones."""

import pytest

from tests.storage.model_guards import WEAKENED
from tests.storage.model_raft import Budget
from tests.storage.model_suspending import SUSPENDED, Model

OVERWRITES, STALLS = "a commit overwrites a committed entry", "the nodes wait for each other"
ONE_LOSS = Budget(losses=1)
A_STOP_AND_A_LOSS = Budget(elections=1, stops=1, losses=1)


def steps(text):
    return tuple(text.split("; "))


TWO_VOTERS = Model(3, A_STOP_AND_A_LOSS, SUSPENDED)
CASES = {
    "any log may start": (TWO_VOTERS, OVERWRITES),
    "a voter may start empty": (TWO_VOTERS, OVERWRITES),
    "the same names are enough": (
        TWO_VOTERS._replace(past=(*SUSPENDED, ("add", 2), ("promote", 2), *SUSPENDED)),
        OVERWRITES,
    ),
    "ready before it has caught up": (
        Model(3, Budget(elections=1, stops=1, losses=2), SUSPENDED, steps("1 stop")),
        OVERWRITES,
    ),
    "no commit after the removal": (
        Model(
            3,
            ONE_LOSS,
            (),
            steps(
                "0 suspends 2; 0 replicates to 1; 1 stands in term 2 with 2's vote; 1 replicates to 2; 1 stop"
            ),
        ),
        OVERWRITES,
    ),
    "a removed member's log is ignored": (
        Model(
            3,
            ONE_LOSS,
            (),
            steps(
                "0 suspends 2; 0 replicates to 2; 2 stands in term 2 with 1's vote; 2 replicates to 1; 1 stop"
            ),
        ),
        OVERWRITES,
    ),
    "not every voter is heard": (
        Model(
            4, Budget(writes=1, losses=1), (("remove", 3),), steps("1 stands in term 2 with 2's vote; 2 stop")
        ),
        OVERWRITES,
    ),
    "down to any majority": (
        Model(5, Budget(elections=1, losses=1), (("remove", 4), ("remove", 3)), steps("1 stop"), movable=2),
        OVERWRITES,
    ),
    "no fence against a removed member": (
        Model(
            4,
            ONE_LOSS,
            opening=steps(
                "0 suspends 3; 0 replicates to 3; 0 replicates to 2; 3 stands in term 2 with 2's vote; "
                "0 replicates to 1; 1 stands in term 2 with 0's vote; 1 replicates to 2; 0 stop"
            ),
        ),
        "a vote makes a second leader in one term",
    ),
    "clients confirm by the voters": (
        Model(
            3,
            Budget(elections=1, losses=1),
            SUSPENDED,
            steps("0 suspends 1; 0 replicates to 1; 0 takes a write; 0 stop"),
            movable=3,
            has_late_removals=True,
        ),
        OVERWRITES,
    ),
    "any log may stand in": (
        Model(
            4,
            Budget(elections=1),
            (("remove", 3), ("add", 3)),
            steps(
                "0 promotes 3; 0 replicates to 1; 0 takes a write; 0 replicates to 1; 0 replicates to 3; "
                "0, 1, 2, 3 stop; the disk of 0 is put back to entry 4"
            ),
            has_cut_link=True,
        ),
        OVERWRITES,
    ),
    "any three of four may start": (
        Model(
            4,
            Budget(elections=1, losses=1),
            (("remove", 3), ("add", 3)),
            steps(
                "0 promotes 3; 0 replicates to 1; 0 takes a write; 0 replicates to 1; 0 replicates to 3; "
                "1 stop"
            ),
        ),
        OVERWRITES,
    ),
    "no jump before an overlap": (
        Model(
            4,
            Budget(stops=2, losses=2),
            opening=steps("1 stands in term 2 with 0's vote; 2 stands in term 2 with 3's vote"),
            movable=0,
        ),
        "a vote makes a second leader in one term",
    ),
    "a removed member drops its log": (
        Model(3, Budget(changes=1, stops=1, losses=1)),
        "an allowed loss needs a rescue",
    ),
    "the best log is not told": (Model(3, Budget(elections=1, changes=1, stops=1)), STALLS),
    "an unfit log may run on": (Model(3, Budget(changes=1, stops=1)), STALLS),
}


def test_every_weakened_rule_has_its_case():
    assert WEAKENED.keys() <= CASES.keys()


@pytest.mark.parametrize("rule", CASES)
def test_the_rules_hold_where_a_weaker_one_fails(rule):
    model, how_it_fails = CASES[rule]
    # Two cases begin with fewer voters than a leader would leave, so only their safety is promised.
    needs_progress = rule not in ("down to any majority", "clients confirm by the voters")
    assert model.check(needs_progress)[1] is None
    assert (
        model._replace(rule=rule).check(needs_progress and how_it_fails != OVERWRITES)[1][-1] == how_it_fails
    )


def test_a_survivor_that_goes_on_unasked_loses_a_write_to_one_old_disk():
    opening = steps(
        "1 stop; 0 goes on alone; 0 stands alone; 2 hears of its removal; 2 joins as a learner; "
        "0 replicates to 2; 2 notes that it asks for a vote; 0 promotes 2; 0 takes a write; "
        "0 replicates to 2; 0 stop; the disk of 0 is put back to entry 3"
    )
    model = Model(3, Budget(elections=1), SUSPENDED, opening, rule="the survivor goes on")
    assert model.check(needs_progress=False)[1][-1] == OVERWRITES


@pytest.mark.parametrize(
    "model",
    [Model(movable=3, has_cut_link=True), Model(4, movable=2, operator="retire"), Model(operator="add")],
    ids=["cut links", "one is retired", "one is added"],
)
def test_long_orders_of_events_from_fixed_seeds_lose_nothing_and_never_stall(model):
    assert model.wander(range(10)) == (800, None)
