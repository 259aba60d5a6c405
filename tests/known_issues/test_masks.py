"""Open bugs of masked rounds. `journal/what-holders-cannot-promise.md` has what was tried."""

import pytest

from tests.kit.masked_scenes import fates, fill
from tests.kit.masked_world import simulated

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)


@simulated
async def test_a_maker_with_too_few_phones_gets_no_receipt_that_is_not_applied(world):
    await world.start(makers=("acme", "bolt"), goal=6, max_maker_share=1)
    await fill(world, 2, "b", maker="bolt")
    await fill(world, 4)
    assert fates(await world.published(1, 90))[2] == []
