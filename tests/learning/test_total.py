from unittest import mock

import numpy as np
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from layerfold.learning.sums import SumPart
from layerfold.learning.total import Total
from layerfold.protocol import names


@pytest.fixture(autouse=True, scope="module")
def small_blocks():
    with mock.patch("layerfold.learning.sums._BLOCK", 2):
        yield


@st.composite
def parts(draw):
    dtype, bits, shift = draw(
        st.sampled_from([("<i4", 31, 0), ("<i4", 31, 20), ("<i4", 31, 32), ("<i8", 63, 0)])
    )
    limit = 2 ** draw(st.sampled_from([bits, bits - 1, bits - 2, 10]))
    value = st.sampled_from([-limit, limit - 1]) | st.integers(-limit, limit - 1)
    return draw(st.lists(value, min_size=3, max_size=3)), dtype, shift


@settings(max_examples=300)
@given(st.lists(parts(), max_size=8))
@example([([2**62, -(2**62), 1], "<i8", 0)] * 2)
def test_a_total_is_exact_on_both_sides_of_64_bits(given_parts):
    total = Total(3)
    for values, dtype, shift in given_parts:
        total.add(SumPart(np.array(values, dtype).data.cast("B"), dtype, shift))
    exact = [sum(values[i] << shift for values, _, shift in given_parts) for i in range(3)]
    assert total.digest() == names.digest(b"".join((value % 2**64).to_bytes(8, "little") for value in exact))
    assert total.mean(-40, 7).tolist() == [np.float32(value * (2.0**-40 / 7)) for value in exact]


@settings(max_examples=300)
@given(st.lists(st.lists(parts(), max_size=4), max_size=3), st.booleans())
def test_totals_that_are_passed_on_add_up_to_the_same_bits(groups, may_narrow):
    whole, relayed = Total(3), Total(3)
    for group in groups:
        helper = Total(3)
        for values, dtype, shift in group:
            for total in (whole, helper):
                total.add(SumPart(np.array(values, dtype).data.cast("B"), dtype, shift))
        for part in helper.parts(may_narrow):
            assert may_narrow or part.dtype == "<i8"
            relayed.add(part)
    assert (relayed.digest(), relayed.mean(0, 1).tolist()) == (whole.digest(), whole.mean(0, 1).tolist())
