"""Each decision for makers that differ in size, reach and text. `test_fleets.py` trains such fleets whole."""

import math

import msgspec
import numpy as np
import pytest

from layerfold.aggregator.reports.learning_warnings import warnings
from layerfold.learning import leans, old_reach, probe, rates, votes
from layerfold.learning.policy import LAST_OLD_FORMAT, Policy
from layerfold.learning.state import initial_state
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.messages import CountedLayer, Profile, Receipt
from layerfold.protocol.pace import Pace
from layerfold.protocol.settings import RoundSettings

KINDS = "block", "block", "block", "head"
LAYOUT = Layout(tuple(Layer(f"l{i}", (TensorSpec(f"w{i}", (4, 8)),), kind) for i, kind in enumerate(KINDS)))
BLOCK, HEAD = (rates.range_of(*each) for each in (("muon", LAYOUT.layers[0]), ("adam", LAYOUT.layers[3])))
ANY = Profile(4)


def phones(makers, count, reach=0, examples=4, norm=1.0):
    return [(maker, Profile(4, reach), examples, norm) for maker in makers for _ in range(count)]


def receipts(policy, fleet):
    """Every phone trains all that it reaches."""
    return [
        Receipt(1, maker, "", "", examples, profile, counted)
        for maker, profile, examples, norm in fleet
        for weights in [{at: policy.weight(maker, profile, at, examples) for at in range(profile.reach, 4)}]
        for counted in [tuple(CountedLayer(at, norm, weight, 0.0, 0) for at, weight in weights.items())]
    ]


def deciding(state, ledger_format=LAST_OLD_FORMAT + 1, **settings):
    return Policy(state, LAYOUT, msgspec.convert({"quorum": 4} | settings, RoundSettings), ledger_format)


def state_after(fleet, rounds=15, **fields):
    state = msgspec.structs.replace(initial_state(LAYOUT), optimiser="muon", **fields)
    for _ in range(rounds):
        state = (policy := deciding(state)).advance(receipts(policy, fleet), {})
    return state


def rules(state, fleet, *ledger_format, **settings):
    return (policy := deciding(state, *ledger_format, **settings)).rules(receipts(policy, fleet))


@pytest.mark.parametrize(
    "fleet",
    [
        phones("a", 20) + phones("b", 20, reach=2) + phones("z", 20, norm=1e4),
        phones("a", 60) + phones("b", 6) + phones("z", 59, norm=1e4),
        phones("a", 60, examples=1) + phones("bc", 10, examples=64),
        phones("ab", 25) + phones("cdefghi", 25, reach=1),
    ],
    ids=["a third cannot reach", "a large one is cut", "a large one has little text", "two of nine reach"],
)
def test_no_maker_looks_heavy_because_another_is_light(fleet):
    policy = deciding(state_after(fleet))
    assert [policy.credit(maker, 0) for maker in "ab"] == [1, 1]
    assert {one.maker for one in policy.concerns() if one.kind != "reach"} <= {"z"}


def test_a_maker_that_crowds_a_layer_is_still_cut_and_named():
    state = state_after(fleet := phones("abcdz", 50))
    policy = deciding(state)
    sent = [
        one if one.maker == "z" or not at % 50 else msgspec.structs.replace(one, layers=one.layers[1:])
        for at, one in enumerate(receipts(policy, fleet))
    ]
    policy = deciding(policy.advance(sent, {}))
    assert policy.credit("z", 0) == pytest.approx(3 * (1 + 4) / 50)
    crowded = [msgspec.structs.replace(one, examples=16) if one.maker == "z" else one for one in sent]
    assert deciding(deciding(state).advance(crowded, {})).concerns() == [votes.Concern("z", "heavy", (0,))]


def test_a_first_phone_on_a_block_that_few_makers_reach_weighs_at_most_four_of_theirs():
    policy = deciding(state_after(phones("ab", 10) + phones("cdefghi", 10, reach=1)))
    assert policy.weight("i", ANY, 0, 4) <= 4 * policy.weight("a", ANY, 0, 4)


@pytest.mark.parametrize(
    "fleet",
    [
        phones("a", 22, examples=12) + phones("bcdefghi", 5),
        phones("a", 36) + phones("z", 36, norm=1e4) + phones("bcdefgh", 4),
    ],
    ids=["it has more text", "another is cut"],
)
def test_an_honest_maker_with_most_of_the_weight_holds_no_rate(fleet):
    assert [rule.most for rule in rules(state_after(fleet), fleet)] == [BLOCK.most] * 3 + [HEAD.most]


def test_a_maker_that_is_cut_leaves_its_part_of_the_step_to_the_others():
    fleet = phones("a", 36) + phones("b", 5) + phones("z", 36, norm=1e4)
    assert rules(state_after(fleet), fleet)[0].factor == pytest.approx(1, abs=0.01)


@pytest.mark.parametrize(
    ("fleet", "share"),
    [
        (phones("a", 18, reach=2) + phones("bc", 18), 2 / 3),
        (phones("a", 40, reach=2) + phones("bcdefghi", 10), 2 / 3),
        (phones("a", 94) + phones("bc", 3, reach=2), 0.94),
    ],
)
def test_the_limit_by_reach_goes_by_phones_whoever_made_them(fleet, share):
    limit = share**6 / (1 - share**96)
    assert rules(state_after(fleet), fleet)[0].most == pytest.approx(limit * BLOCK.first)


def test_a_block_that_never_steps_is_no_measure_for_the_others():
    fleet = phones("abc", 8, reach=2) + phones("abc", 8, reach=1)
    state = state_after(fleet, paces={at: Pace(1e-4, 1.0, 20) for at in (1, 2)})
    assert rules(state, fleet)[1].most == pytest.approx(1e-4 / 64)


def test_phones_that_reach_only_the_head_limit_every_block_and_status_says_so():
    state = state_after(fleet := phones("abc", 6, reach=3) + phones("abc", 12))
    limit = BLOCK.first / (1.5**6 - 1)
    assert [rule.most for rule in rules(state, fleet)] == pytest.approx([limit] * 3 + [HEAD.most])
    [said] = warnings(deciding(state).concerns(), [])
    assert said.startswith("The phones in recent rounds include some that can train only the head.")


def leaning(state, lean):
    """The maker `z` has lately leant so far on every layer, and the others hardly at all."""
    makers = {
        name: msgspec.structs.replace(maker, leans=[lean if name == "z" else 1e-4] * 4)
        for name, maker in state.makers.items()
    }
    return msgspec.structs.replace(state, makers=makers)


@pytest.mark.parametrize(("bounds", "credit"), [(1, 1), (2, 1 / 4), (4, 1 / 256)])
def test_the_cut_steepens_once_a_maker_is_named(bounds, credit):
    state = leaning(state_after(phones("abz", 10)), bounds * leans.FREE_LEAN)
    assert deciding(state).credit("z", 0) == pytest.approx(credit)


@pytest.mark.parametrize(
    ("optimiser", "makers", "rounds", "is_cut"),
    [("muon", "az", 40, True), ("muon", "abz", 300, False), ("mean", "abz", 50, False)],
    ids=["a third is away", "a third trains other layers for good", "nothing is measured"],
)
def test_a_cut_outlasts_rounds_that_cannot_judge_it_but_not_for_good(optimiser, makers, rounds, is_cut):
    ones = np.ones(32, np.float32)
    paces = {at: Pace(0.01, 1.0, 9, probe=probe.take(LAYOUT.layers[at], ones, ones, ones)) for at in range(3)}
    state = leaning(state_after(phones("abz", 10), paces=paces), 0.2)
    fleet = [one for maker in makers for one in phones(maker, 10, reach=3 * (maker == "b"))]
    for _ in range(rounds):
        policy = deciding(state, learning={"optimiser": optimiser})
        state = policy.advance(receipts(policy, fleet), {})
    credit = deciding(state).credit("z", 0)
    assert credit < 0.01 if is_cut else credit == 1


def searched(**settings):
    """The state after a search that found a step of 0.01 under these settings."""
    state, rate = state_after(phones("abc", 16), 2), 0.01 / settings.get("learning", {}).get("rate", 1)
    state = msgspec.structs.replace(
        state, paces=dict.fromkeys(range(4), Pace(rate, 1.0, 49, rate, phones=48))
    )
    found = (rule.pace for rule in rules(state, phones("abc", 16), **settings))
    paces = {at: msgspec.structs.replace(pace, steps=200) for at, pace in enumerate(found)}
    return msgspec.structs.replace(state, paces=paces)


def step_and_floor(state, **settings):
    """The head's, as they are really taken."""
    rule = rules(state, phones("abc", 16), **settings)[3]
    return np.multiply([rule.pace.rate, rule.least], rule.factor)


@pytest.mark.parametrize(
    ("then", "now", "times"),
    [(0.1, 1, 1), (10, 1, 1), (10, 3, 1), (10, 10, 1), (1, 0.3, 0.3), (10, 0.5, 0.5), (0.1, 2, 2), (1, 2, 2)],
)
def test_a_learning_rate_that_the_search_made_up_for_leaves_no_mark(then, now, times):
    found = step_and_floor(searched(learning={"rate": then}), learning={"rate": now})
    assert found == pytest.approx(times * step_and_floor(searched()))


@pytest.mark.parametrize("recipe", [{"steps": 1}, {"window": 32}])
def test_a_step_on_a_quarter_of_the_searchs_text_is_about_half_as_long(recipe):
    state = searched()
    assert step_and_floor(state, recipe=recipe) == pytest.approx(step_and_floor(state) / math.sqrt(4 * 0.8))


def test_less_text_slows_no_layer_that_still_has_ample():
    state = searched(recipe={"window": 4096})
    assert step_and_floor(state) == pytest.approx(step_and_floor(state, recipe={"window": 4096}))


def test_beside_the_previous_release_no_pace_gains_a_field_and_reach_is_reckoned_as_it_does():
    fleet = phones("a", 18, reach=2) + phones("bc", 18)
    state = state_after(fleet, paces=dict.fromkeys(range(4), Pace(0.01, 1.0, 60, 0.01)))
    assert old_reach.reach(state.makers, 4).tolist() == [1] * 4
    for rule in rules(state, fleet, LAST_OLD_FORMAT):
        assert rule.pace == Pace(0.01, 1.0, 60, 0.01, unit=rule.pace.unit) and rule.most >= HEAD.most
