"""Whitening magnifies faint directions. Phones that push along those must gain nothing by it."""

from functools import cache
from typing import NamedTuple
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.server import Server
from layerfold.learning import whitening
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.messages import CountedLayer, Profile, Receipt
from layerfold.protocol.settings import RoundSettings
from tests.kit.quadratic import ANY, Crowd

SHAPE, PHONES, MAKERS = (32, 64), 180, 9
ONE_PHONE, THREE_MAKERS_PHONES, ONE_MAKER = (0,), (0, 1, 2), tuple(range(0, PHONES, MAKERS))


class Outcome(NamedTuple):
    gain: float
    late_rate: float
    share: float


@cache
def trained(hostile=(), clips=1.0, is_whitened=True):
    """Those phones add so many clips along the one direction in which honest phones never push back."""
    rng, layout = np.random.default_rng(0), Layout((Layer("only", (TensorSpec("w", SHAPE),)),))
    rows, columns = (np.linalg.qr(rng.standard_normal((side, side)))[0] for side in SHAPE)
    scales = np.outer(*(np.append(np.arange(1, side) ** -0.5, 0) for side in SHAPE))
    best, push = rng.standard_normal(SHAPE), np.outer(rows[:, -1], columns[:, -1])
    server, rates = Server(layout, [np.zeros(best.size, np.float32)], RoundSettings(quorum=2)), []

    def errors(flat):
        return scales * (rows.T @ (0.3 * best - flat.reshape(SHAPE)) @ columns)

    with mock.patch.object(whitening, "LONGEST_SIDE", whitening.LONGEST_SIDE * is_whitened):
        for number in range(60):
            noisy = errors(server.weights[0]) + 0.3 * rng.standard_normal((PHONES, *SHAPE))
            deltas = rows @ (scales * noisy) @ columns.T
            deltas[list(hostile)] += (number > 5) * clips * server.policy.clip(0) * push
            sent = enumerate(deltas.reshape(PHONES, -1).astype(np.float32))
            server.close([server.count(f"m{i % MAKERS}", Profile(1), 1, {0: each}) for i, each in sent])
            rates.append(server.rates[0])
    left, first = (np.sum(errors(each) ** 2) for each in (server.shipped[0], np.zeros(SHAPE)))
    return Outcome(1 - left / first, float(np.median(rates[40:])), server.state.paces[0].whitening)


@pytest.mark.parametrize("is_whitened", [True, False])
def test_a_few_hostile_phones_do_not_drive_the_rate_up(is_whitened):
    pushed, calm = (trained(each, 1.0, is_whitened) for each in (THREE_MAKERS_PHONES, ()))
    assert pushed.late_rate < 1.5 * calm.late_rate


@pytest.mark.parametrize("clips", [0.05, 1.0])
@pytest.mark.parametrize("hostile", [ONE_PHONE, THREE_MAKERS_PHONES, ONE_MAKER], ids=len)
def test_the_others_learn_as_much_beside_a_push_as_they_would_without_whitening(hostile, clips):
    whitened, plain = (trained(hostile, clips, each) for each in (True, False))
    assert whitened.share > 0.5 and plain.share == 0
    assert whitened.gain > plain.gain - 0.01 and whitened.gain > 0.95 * trained((), 1.0, True).gain


@pytest.mark.parametrize("stray", [9000, -9000])
def test_feedback_goes_by_the_other_phones_where_one_would_outweigh_them(stray):
    (crowd := Crowd()).play(2)
    honest = [
        Receipt(1, f"m{maker}", "", "", 1, ANY, (CountedLayer(0, 32.0, 256, 0.0, 0, agreement + luck),))
        for maker, agreement in enumerate(range(-35, 55, 10))
        for luck in (-100, 0, 100) * 6
    ]
    hostile = replace(honest[0], layers=(replace(honest[0].layers[0], agreement=stray),))
    low, high = crowd.server.policy.rules(honest)[0].believed
    [rule], [turned] = (crowd.server.policy.rules([*honest, hostile][::way]) for way in (1, -1))
    assert rule == turned and low < 0 < rule.believed[0] == rule.believed[1] < high / 2
