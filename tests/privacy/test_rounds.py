"""The bound that the whole claim rests on: no upload, however made, moves a total by more than the norm."""

import sys

import numpy as np
import pytest
from msgspec.structs import replace

from layerfold.learning.state import initial_state
from layerfold.learning.sums import RunningSum
from layerfold.learning.total import Total
from layerfold.privacy import worth
from layerfold.privacy.rounds import PrivateRound
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.messages import Profile, Receipt
from layerfold.protocol.pace import Pace
from layerfold.protocol.privacy import Budget, BudgetSettings
from layerfold.protocol.receipt_table import Table
from layerfold.protocol.settings import RoundSettings
from layerfold.protocol.tickets import Ticket
from layerfold.protocol.update import UpdateFormat
from layerfold.support import pages
from layerfold.trust.seal import SealKey
from tests.kit.bodies import encode_update
from tests.kit.small_manifest import BASE, LAYOUT, SIZE

SHAPES = {
    "random": np.random.default_rng(0).standard_normal(SIZE),
    "even": np.ones(SIZE),
    "one value": np.eye(1, SIZE, 5)[0],
    "many magnitudes": 10.0 ** -np.linspace(0, 30, SIZE),
}


def private_round():
    return PrivateRound(Budget(epsilon=8, layers=3), BASE, initial_state(LAYOUT), {})


@pytest.mark.parametrize("wire", ["float32", "bfloat16", "int8", "int4"])
@pytest.mark.parametrize("shape", SHAPES)
def test_an_update_has_just_under_the_periods_norm(wire, shape):
    private = private_round()
    for scale in (1e-44, 1e-38, 1e-29, 1e-25, 1e-20, 1e-3, 1, 1e19, 1e25, 1e36):
        for layers in [(1,), (0, 1, 2)]:
            body = encode_update(
                LAYOUT, dict.fromkeys(layers, (scale * SHAPES[shape]).astype(np.float32)), 1, wire
            )
            ticket = Ticket(1, "acme", "p", "", Profile(3), layers)
            squares = 0.0
            for scaled in private.count(ticket, "", UpdateFormat(LAYOUT, 3).parse(body))[1]:
                (running := RunningSum(SIZE)).add(scaled)
                (total := Total(SIZE)).add(running.parts()[0])
                squares += (total.mean(0, 1).astype(np.float64) ** 2).sum()
            share = squares**0.5 / (private.period.norm << private.period.shift)
            assert share == 0 if scale < 1e-35 else 0.999 < share <= 1, scale


def test_scores_get_the_noise_that_their_share_of_the_budget_buys():
    private, key, sums = private_round(), SealKey(bytes(32)), np.full(20_000, 12_345)
    noised, deviation = private.noised_sums(key, sums, 1000, "acme")
    assert 1000**2 / (2 * deviation**2) == pytest.approx(private.period.score_rho * 0.9999, rel=1e-4)
    assert (noised.std(), noised.mean()) == pytest.approx((deviation, 12_345), rel=0.02)
    assert (private.noised_sums(key, sums, 1000, "acme")[0] == noised).all()
    for other in (
        private.noised_sums(key, sums, 1000, "bolt"),
        private.noised_sums(key, sums + 1, 1000, "acme"),
    ):
        assert abs(np.corrcoef(other[0], noised)[0, 1]) < 0.05


def test_a_round_that_is_filled_again_with_other_updates_gets_other_noise():
    """Under one noise, the difference of its two totals would be bare."""
    private, key = private_round(), SealKey(bytes(32))

    def noise(*updates):
        receipts = [Receipt(1, "acme", "p", each, 1, Profile(1), (), blinded=each) for each in updates]
        return private.noise(key, private.noise_id(Table.of(receipts)), 0)

    assert (noise("a", "b") == noise("b", "a")).all()
    for other in (noise("a"), noise("a", "c"), noise("a", "b", "c")):
        assert abs(np.corrcoef(other, noise("a", "b"))[0, 1]) < 0.05


@pytest.mark.parametrize(
    ("goal", "fleet", "cause"),
    [
        (5000, 2_000_000, None),
        (5000, 0, "fleet=N"),
        (12, 2_000_000, "drowns"),
        (5000, 200_000, "only 598"),
        (5000, 20_000_000, "privacy.delta"),
    ],
)
def test_a_budget_must_suit_the_cohort_and_the_fleet(goal, fleet, cause):
    settings = RoundSettings(goal=goal, fleet=fleet, privacy=BudgetSettings(epsilon=8))
    why = worth.refusal(settings, None, LAYOUT)
    assert cause in why if cause else why is None
    assert worth.refusal(replace(settings, simulated_phones=True), None, LAYOUT) is None


def resident_bytes():
    with open("/proc/self/smaps_rollup") as figures:
        return next(int(line.split()[1]) << 10 for line in figures if line.startswith("Anonymous:"))


@pytest.mark.skipif(sys.platform != "linux", reason="it reads /proc")
@pytest.mark.parametrize(
    ("wire", "value"),
    [
        *((wire, value) for wire in ("float32", "int8", "int4") for value in (0, 1e-40, 1)),
        ("float32", np.nan),
    ],
)
def test_a_fold_takes_the_same_memory_whatever_the_values(monkeypatch, wire, value):
    monkeypatch.setattr(pages, "_pool", pages._Pool())  # None of its pages is resident yet.
    size = 1 << 22
    layout = Layout((Layer("l", (TensorSpec("w", (2048, 2048)),)),))
    base = replace(BASE, layout=layout, layers=(None,))
    private = PrivateRound(Budget(epsilon=8), base, initial_state(layout), {})
    body = encode_update(layout, {0: np.full(size, value, np.float32)}, 1, wire)
    ticket = Ticket(1, "acme", "p", "", Profile(1), (0,))
    [scaled] = private.count(ticket, "", UpdateFormat(layout, 1).parse(body))[1]
    running, before = RunningSum(size), resident_bytes()
    running.add(scaled)
    assert resident_bytes() - before == pytest.approx(4 * size, rel=0.2)
    assert np.frombuffer(running.whole()[0].data, np.int32).any() == (value == 1)


def test_a_periods_first_round_takes_no_pace_from_a_model_whose_period_had_its_number():
    copied = private_round().advance({0: Pace(0.0063)})
    assert copied.paces and not PrivateRound(Budget(epsilon=9, layers=3), BASE, copied, {}).advance({}).paces
