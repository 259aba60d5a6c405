"""Every history of a committee under a lying operator, with the real `Voter` and the real thresholds.

Holders affect each other only through the moments at which plan A, and then plan B, has its votes. So each
holder's histories are walked alone, through those three phases, and then combined in every way.
Colluders vote for both plans as unbroken, and give every share.
"""

import contextlib
import copy
import functools
import itertools
from typing import NamedTuple

import pytest

from layerfold.holder import voter
from layerfold.masks.committee import Thresholds
from layerfold.protocol.reasons import Refusal

TERMS, PLANS = b"terms", (b"A", b"B")
NO_VOTE, RESTARTED, UNBROKEN = range(3)


class Disk(dict):
    first_plan = dict.setdefault


class Outcome(NamedTuple):
    votes: tuple = (NO_VOTE, NO_VOTE)
    """Its best for each plan, while that still lacked votes."""
    shares: tuple = (False, False)
    has_forgotten: bool = False


class One:
    """An honest holder."""

    def __init__(self):
        self.voter = voter.Voter(Disk())
        self.offered, self.has_key, self.phase, self.outcome = self.voter.life, True, 0, Outcome()
        self.disk_has_key, self.snapshots = True, frozenset([(None, True)])

    def state(self):
        memory, disk = self.voter._plans.get(TERMS), (self.voter._disk.get(TERMS), self.disk_has_key)
        return (
            memory,
            disk,
            self.voter.life == self.offered,
            self.has_key,
            self.phase,
            self.outcome,
            self.snapshots,
        )

    def ask(self, at):
        """For a vote before the plan has passed, and for shares after."""
        with contextlib.suppress(Refusal):
            kind = UNBROKEN if self.voter.commit(TERMS, PLANS[at], self.offered) else RESTARTED
            votes, shares = map(list, self.outcome[:2])
            if self.phase <= at:
                votes[at] = max(votes[at], kind)
            else:
                shares[at] |= self.has_key
            self.outcome = self.outcome._replace(votes=tuple(votes), shares=tuple(shares))
            self.snapshots |= {(self.voter._disk.get(TERMS), self.disk_has_key)}

    def swap_disk(self, plan, has_key):
        """Under the running process, which keeps the key that it has read."""
        self.voter._disk = Disk({TERMS: plan} if plan else {})
        self.outcome = self.outcome._replace(has_forgotten=True)
        self.disk_has_key = has_key

    def restart(self):
        self.voter, self.has_key = voter.Voter(self.voter._disk), self.disk_has_key

    def advance(self):
        self.phase = min(2, self.phase + 1)


@functools.cache
def outcomes(faults):
    """Those that no other outcome improves on, for the operator."""
    seen, waiting = {}, [One()]
    while waiting:
        one = waiting.pop()
        if seen.setdefault(one.state(), one) is not one:
            continue
        disks = [(None, False), *(one.snapshots if faults == "old" else ())]
        for event, *arguments in [
            ("ask", 0),
            ("ask", 1),
            ("restart",),
            ("advance",),
            *(("swap_disk", *each) for each in disks),
        ]:
            waiting.append(after := copy.copy(one))
            after.voter = copy.deepcopy(one.voter)
            getattr(after, event)(*arguments)
            if event == "swap_disk" and faults == "empty":  # `Disk` sees that, and ends the process.
                after.restart()
    found = {
        (*one.outcome.votes, *one.outcome.shares, not one.outcome.has_forgotten) for one in seen.values()
    }
    return [x for x in found if not any(x != y and all(map(int.__le__, x, y)) for y in found)]


def fewest_forgetful(holders, colluders, faults="old", rule=Thresholds.are_met):
    """The fewest honest holders whose disks must fail for two plans to be opened. None if none suffice."""
    thresholds, fewest = Thresholds.of(holders), []
    for honest in itertools.combinations_with_replacement(outcomes(faults), holders - colluders):
        votes_a, votes_b, shares_a, shares_b, sound = zip(*honest, strict=True)
        if min(sum(shares_a), sum(shares_b)) + colluders >= thresholds.shares and all(
            rule(thresholds, holders - votes.count(NO_VOTE), colluders + votes.count(UNBROKEN))
            for votes in (votes_a, votes_b)
        ):
            fewest.append(sound.count(False))
    return min(fewest, default=None)


@pytest.mark.parametrize("holders", range(1, 10))
def test_a_second_plan_opens_only_if_every_honest_voter_of_one_has_forgotten_it(holders):
    _, shares, votes = Thresholds.of(holders)
    for colluders in range(shares):
        assert fewest_forgetful(holders, colluders) == votes - colluders


def test_empty_disks_open_no_second_plan_unless_three_of_nine_collude():
    assert [fewest_forgetful(9, colluders, "empty") for colluders in range(5)] == [None, None, None, 4, 3]


def test_the_model_finds_the_weaker_rules():
    def any_seven(thresholds, voters, _):
        return voters >= thresholds.votes

    def any_eight(thresholds, voters, unbroken):
        return unbroken >= thresholds.votes or voters >= 8

    assert fewest_forgetful(9, 4, rule=any_seven) == 1 and fewest_forgetful(9, 4, rule=any_eight) == 2


def test_a_voter_that_clears_its_memory_is_no_longer_unbroken(monkeypatch):
    monkeypatch.setattr(voter, "_MOST_IN_A_LIFE", 2)
    own = voter.Voter(Disk())
    life = own.life
    assert [own.commit(bytes([terms]), b"A", life) for terms in (1, 2, 3, 1)] == [True, True, False, False]
    with pytest.raises(Refusal, match="conflict"):
        own.commit(b"\2", b"B", life)
