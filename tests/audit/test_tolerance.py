import numpy as np
import pytest

from layerfold.sim.chaos.checker.optimisers import is_step
from tests.audit.checker import Report
from tests.audit.recompute import F32, check_age, is_near_step


@pytest.mark.filterwarnings("ignore:overflow")
@pytest.mark.parametrize("accepts", [is_near_step, is_step])
def test_a_step_is_allowed_its_rounding_and_no_more(accepts):
    step = np.random.default_rng(0).normal(0, 1e-5, 10_000).astype(F32)
    old = np.zeros_like(step)
    old[0], step[0] = 52, np.spacing(F32(52)) / 2
    for tie in F32(52), np.nextafter(F32(52), F32(53)):
        assert accepts(old, np.append(tie, step[1:]), step)
    assert not accepts(old, old + F32(1.002) * step, step)
    assert not accepts(old, np.append(np.finfo(F32).max, step[1:]), step)


@pytest.mark.parametrize(("after", "is_right"), [({"steps": 1, "age": 0}, True), ({"steps": 1}, False)])
def test_a_manifest_that_leaves_out_the_age_gets_no_excuse(after, is_right):
    before, file = {"steps": 0}, {"float32": {"name": "weights"}}
    check_age("", {"kind": "block"}, "mean", before | file, after | file, {}, report := Report())
    assert bool(report.violations) != is_right
