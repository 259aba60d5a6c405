import itertools

import numpy as np
import pytest

from tests.learning.test_steering import counts_by_round


@pytest.mark.xfail(reason="a layer taken for unused is no longer made cheap enough")
def test_layers_with_a_small_gradient_are_filled_once_phones_begin_to_use_them():
    calls = itertools.count()

    def norms(rng):
        low = (next(calls) >= 8 * 90) / 160
        return np.repeat([low, 1], [3, 9]) * rng.lognormal(0, 0.5, 12)

    assert (counts_by_round({0: 18, 3: 72}, 12, 7, norms=norms) >= 7).mean(axis=0).min() >= 0.95
