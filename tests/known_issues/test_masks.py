"""Open bugs of masked rounds. `journal/what-holders-cannot-promise.md` has what was tried."""

import numpy as np
import pytest

from layerfold.masks import noise, rooms
from layerfold.privacy import accounting, noised_scores
from layerfold.protocol.messages import ComeBack
from layerfold.protocol.privacy import Budget
from layerfold.protocol.scores import verdict_of
from tests.kit.masked import Operator, Parties
from tests.kit.masked_scenes import check_in, fates, fill
from tests.kit.masked_world import simulated
from tests.kit.noised import TALLOW
from tests.kit.turned import played

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)


@simulated
async def test_a_maker_with_too_few_phones_gets_no_receipt_that_is_not_applied(world):
    await world.start(makers=("acme", "bolt"), goal=6, max_maker_share=1)
    await fill(world, 2, "b", maker="bolt")
    await fill(world, 4)
    assert fates(await world.published(1, 90))[2] == []


def test_an_operator_that_can_predict_nine_deltas_of_a_bucket_cannot_read_the_tenth():
    """It owns those phones, or has crafted a model on which their text gives one gradient."""
    operator = Operator(parties := Parties(3), parties.round()).play("acme", 10)
    own, *known = (one.deltas[0] / np.linalg.norm(one.deltas[0]) for one in operator.sent.values())
    total, known = operator.open(0)["acme"].total, np.transpose(known)
    left = total - known @ np.linalg.lstsq(known, total)[0]
    assert abs(left @ own) / np.linalg.norm(left) < 0.5


@simulated
async def test_one_phone_cannot_get_a_maker_cut_that_has_too_few_phones_for_two_buckets(world):
    """Its only sum is what the whole maker would send if it pushed."""
    assert min(one.credit for one in await played(world, 5, {0: -3}, 4)) > 0.75


def test_one_phone_cannot_turn_its_makers_verdict_under_a_budget():
    """All reports are in one sum, and nobody can hold a masked row to its bound."""
    within, base = noised_scores.around(4, 3), np.tile([4.0, 0.5, 0.5, 0.5, 0.5], (100, 1))
    rows = noised_scores.rows(base, np.tile([0.1, 0, 0, 0, 0], (100, 1)), within)
    rows[0, noised_scores.PART_WORDS + 1] *= -300
    _, compared = noised_scores.read(rows.sum(axis=0), noised_scores.BOUND, within, 10, 100)
    assert verdict_of(compared) != "better"


@simulated
async def test_an_app_whose_report_shows_its_kind_of_text_is_not_invited(world):
    """This is the check-in of release 0.6.0, and of 0.7.0."""
    [server] = await world.start(servers=1)
    assert isinstance(await check_in(server, "old"), ComeBack)


def test_a_lone_makers_rounding_stays_under_seven_tenths_of_the_noise():
    schedule = noise.schedule(accounting.plan(Budget(epsilon=8), None, TALLOW, 1), TALLOW)
    own = rooms.divided(schedule, 4, rooms.by_share(200_000, 0, "a", {"a": 200_000}), 128).values()
    found = rooms.errors(schedule, 4, rooms.bits(schedule, 4, own), own)
    assert found.rounding < 0.7**2 * found.noise
