"""Open bugs of masked rounds. `journal/what-holders-cannot-promise.md` has what was tried."""

import math

import pytest

from layerfold.masks import opening, sharing
from layerfold.masks.terms import SCORES, TOKENS
from tests.kit.masked import Operator, Parties
from tests.kit.masked_scenes import fates, fill
from tests.kit.masked_world import simulated

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)


@simulated
async def test_a_maker_with_too_few_phones_gets_no_receipt_that_is_not_applied(world):
    await world.start(makers=("acme", "bolt"), goal=6, max_maker_share=1)
    await fill(world, 2, "b", maker="bolt")
    await fill(world, 4)
    assert fates(await world.published(1, 90))[2] == []


def test_two_holders_that_lie_together_cannot_change_a_buckets_scores():
    operator = Operator(parties := Parties(9), parties.round()).play("acme", 10, score=(2, 0, 0))
    [bucket] = operator.plan().buckets[SCORES]
    true = operator.shares(SCORES).of(bucket)

    def shifted(position):
        """By a polynomial that is 0 at the first four holders."""
        shift = 1000 * math.prod(position - honest for honest in range(4))
        return sharing.add([true[position], sharing.elements([0, shift, 0, 0, 0, 0, 0]).tobytes()], 7)

    asked = opening.Shares({bucket.mark: {at: shifted(at) for at in range(6)}}, frozenset([bucket.mark]))
    found = opening.open_scores(operator.round, SCORES, bucket, asked)
    assert not found or found[TOKENS].sums[0] == 20
