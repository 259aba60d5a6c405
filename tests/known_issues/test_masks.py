"""Open bugs of masked rounds. `journal/what-holders-cannot-promise.md` has what was tried."""

import numpy as np
import pytest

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


def test_an_operator_that_can_predict_nine_deltas_of_a_bucket_cannot_read_the_tenth():
    """It owns those phones, or has crafted a model on which their text gives one gradient."""
    operator = Operator(parties := Parties(3), parties.round()).play("acme", 10)
    own, *known = (one.deltas[0] / np.linalg.norm(one.deltas[0]) for one in operator.sent.values())
    total, known = operator.open(0)["acme"].total, np.transpose(known)
    left = total - known @ np.linalg.lstsq(known, total)[0]
    assert abs(left @ own) / np.linalg.norm(left) < 0.5
