"""The benchmark of a large round, in little."""

import numpy as np
import pytest

from benchmarks import large_round
from layerfold.sim.bench import noised_totals, private_totals
from layerfold.sim.phones.arrivals import Waves
from layerfold.storage.node.etcd.child import find_etcd


def test_waves_reach_their_crest_and_keep_the_order():
    even = np.arange(0, 80, 0.01)
    gaps = np.diff([at + Waves(crest=1.5).delay_s(at) for at in even])
    assert (0.01 / gaps.min(), 0.01 / gaps.max()) == pytest.approx((1.5, 0.75), rel=1e-3)


@pytest.mark.skipif(not find_etcd(), reason="needs etcd")
async def test_a_private_round_is_verified_through_every_fault_and_not_with_a_phone_less(monkeypatch):
    real, short = private_totals.problems, []

    def both(before, after, receipts, *rest):
        short.extend(real(before, after, receipts[1:], *rest))
        return real(before, after, receipts, *rest)

    monkeypatch.setattr(private_totals, "problems", both)
    options = "--phones 300 --pace 40 --speed 60 --aggregators 2 --processes 1 --seed 1 --set deadline_s=30"
    result = await large_round.play(large_round.parse(options.split()), is_private=True)
    assert result["problems"] == [] and short


@pytest.mark.skipif(not find_etcd(), reason="needs etcd")
async def test_a_masked_round_is_verified_with_its_noise_and_not_with_a_phone_or_a_draw_less(monkeypatch):
    real, wrong = noised_totals.problems, []

    def thrice(after, seen, receipts, pool, folders):
        applied = [one for one in receipts if one.layers]
        wrong.append(list(real(after, seen, applied[1:], pool, folders)))
        wrong.append(list(real(after, seen, receipts, pool, folders[1:])))
        return real(after, seen, receipts, pool, folders)

    monkeypatch.setattr(noised_totals, "problems", thrice)
    options = "--masked --phones 300 --pace 40 --speed 60 --aggregators 2 --processes 1 --seed 1"
    options += " --set deadline_s=30"
    result = await large_round.play(large_round.parse(options.split()), is_private=True)
    assert result["problems"] == []
    assert all(any("the holders' noise" in problem for problem in found) for found in wrong) and wrong
