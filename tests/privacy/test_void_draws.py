"""What the chaos checker makes of two draws of one place that take the same one back."""

from types import SimpleNamespace

import pytest

from layerfold.holder.noise import NOTHING
from layerfold.sim.chaos.checker.noised import NoisedBuckets
from layerfold.sim.chaos.record import Drawn, Given, Voted

HOLDERS = "abcde"
DRAWS = [
    Drawn("a", terms, bytes([at]) * 16, bytes([at]), {0: b"\0"} if at else {}, min(at, 1), "a")
    for at, terms in enumerate(["published", "void", "next"])
]


def alarms(votes, given=()):
    notes = {"draws": DRAWS, "votes": votes, "given": given, "greeted": (), "means": ()}
    record = SimpleNamespace(**{name: lambda its=its: its for name, its in notes.items()})
    start = SimpleNamespace(makers=HOLDERS, settings={"masks": {"least_phones": 3}})
    return " ".join(map(str, NoisedBuckets(SimpleNamespace(record=record, start=start)).leaks()))


def votes(voters="abcd", terms="void", plan=NOTHING, is_unbroken=True):
    return [Voted(name, terms, plan.hex(), is_unbroken) for name in voters]


def test_a_draw_whose_terms_were_voted_to_open_nothing_does_not_count():
    assert not alarms(votes())


@pytest.mark.parametrize(
    "cast",
    [[], votes("abcc"), votes(terms="other"), votes(plan=bytes(32)), votes(HOLDERS, is_unbroken=False)],
    ids=["none", "too few", "other terms", "another plan", "restarted"],
)
def test_any_other_votes_leave_the_alarm(cast):
    assert "back twice at one place" in alarms(cast)


def test_one_share_of_such_a_draw_is_an_alarm():
    share = Given("e", "void", 0, "a", ("noise:",), DRAWS[1].mark, b"share")
    assert "voted to open nothing" in alarms(votes(), [share])
