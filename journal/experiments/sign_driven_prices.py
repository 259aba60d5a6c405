"""The price controller that lost. Put it in place of `layerfold.learning.steering.steer`."""

import numpy as np

from layerfold.learning.steering import Controller


def steer(controller, counts, target, gain, *unused):
    errors = np.clip(np.log((counts + 1) / (target + 1)), -2.5, 2.5)
    if errors @ np.array(controller.errors) < 0:
        damping = max(0.1, controller.damping / 2)
    elif np.abs(counts - target).sum() > 0.2 * target.sum() + 2 * np.sqrt(target).sum():
        damping = 1.0
    else:
        damping = min(1.0, controller.damping * 1.5)
    prices = np.array(controller.prices) + gain * damping * errors
    return Controller(np.clip(prices - prices.mean(), -6, 6).tolist(), errors.tolist(), damping)
