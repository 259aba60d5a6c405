import numpy as np
import pytest

from layerfold.learning import fixed_point
from layerfold.learning.sums import RunningSum
from layerfold.learning.total import Total
from layerfold.protocol.learning_settings import MAX_WEIGHT


def exact(parts):
    return sum(np.frombuffer(part.data, part.dtype).astype(object) << part.shift for part in parts)


@pytest.mark.parametrize("seed", range(4))
def test_a_sum_of_the_heaviest_updates_has_three_parts_and_stays_exact(seed):
    rng, running, stored, expected = np.random.default_rng(seed), RunningSum(16), {}, 0
    for _ in range(400):
        delta = np.zeros(16, np.float32)
        delta[rng.integers(3)] = rng.choice([1.99, 1.99, -1.99, 1e-6]) * (-1) ** seed
        scaled = fixed_point.scale(0, [(delta.data.cast("B"), 16, 1.0)], MAX_WEIGHT, 1.99)
        running.add(scaled)
        rounded = np.rint(delta * np.float32(scaled.counted.multiplier)).astype(np.int64)
        expected += rounded.astype(object) << scaled.counted.shift
        stored |= {number: part._replace(data=bytes(part.data)) for number, part in running.parts().items()}
        assert len(stored) <= 3 and (exact(stored.values()) == expected).all()
    total = Total(16)
    for part in stored.values():
        total.add(part)
    assert (exact(total.parts(True)) == expected).all()
