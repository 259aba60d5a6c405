"""Holds the privacy account against `dp-accounting` 0.7.0, whose pins keep it out of the test suite."""

import math

import numpy as np
from dp_accounting import ComposedDpEvent, GaussianDpEvent, ZCDpEvent
from dp_accounting.pld import PLDAccountant, privacy_loss_distribution
from dp_accounting.rdp import RdpAccountant

from layerfold.masks import account, noise
from layerfold.privacy import accounting, noised_scores
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.privacy import Budget

print("rho, delta, Rényi accountant, exact Gaussian | ours")
for rho, delta in [(0.0005, 1e-7), (0.08, 1e-7), (0.9, 1e-7), (0.9, 1e-12), (3.0, 1e-4), (15.0, 1e-9)]:
    renyi = RdpAccountant(list(1 + np.geomspace(0.02, 5000, 20_000))).compose(ZCDpEvent(rho))
    exact = PLDAccountant().compose(GaussianDpEvent(1 / math.sqrt(2 * rho)))
    figures = (round(float(each.get_epsilon(delta)), 5) for each in (renyi, exact))
    print((rho, delta, *figures), "|", round(accounting.epsilon_of(rho, delta), 5))

print("a phone's whole-number shifts over 30 rounds, each a discrete Gaussian mechanism | ours")
shift, shifts, deviation = 0, [], 200
for place in range(30):
    shifts.append(shift := int(0.8 * shift) + 80 * (place % 10 == 0))
whole = privacy_loss_distribution.identity()
for shift in shifts:
    whole = whole.compose(privacy_loss_distribution.from_discrete_gaussian_mechanism(deviation, shift))
rho = (80 * accounting.sensitivity(30, 10, 0.8)) ** 2 / (2 * deviation**2)
print(whole.get_epsilon_for_delta(1e-7), "|", accounting.epsilon_of(rho, 1e-7))

print("a masked period's own numbers, and for some turns: Rényi accountant, exact Gaussians | ours")
layout = Layout(tuple(Layer(f"l{i}", (TensorSpec(f"l{i}", (1_875_000,)),)) for i in range(4)))
plan = noise.schedule(accounting.plan(Budget(epsilon=8, rounds=30), None, layout, 1), layout)
print((plan.decay, plan.length, scores := plan.score_grain * noised_scores.BOUND))
for places in (0, 10, 20), (0, 1, 2), (7,):
    shift, shifts = 0, [scores] * len(places)
    for place in range(places[0], plan.rounds):
        shifts.append(shift := -(-shift * plan.decay // 1024) + plan.length * (place in places))
    event = ComposedDpEvent([GaussianDpEvent(noise.DEVIATION / each) for each in shifts])
    both = RdpAccountant(list(1 + np.geomspace(0.02, 5000, 20_000))), PLDAccountant()
    figures = (round(float(each.compose(event).get_epsilon(1e-7)), 5) for each in both)
    rho = account.rho([account.Turn("", place, plan) for place in places])
    print((places, *figures), "|", round(accounting.epsilon_of(rho, 1e-7), 5))
