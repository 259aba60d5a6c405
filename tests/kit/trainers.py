"""A trainer of a tiny stand-in model."""

import torch

from layerfold.client.training import Trainer
from layerfold.sim.standin import model as standin

SHAPE = standin.Shape(width=32, blocks=8, words=50, context=16)
LAYOUT = standin.layout(SHAPE)
BATCHES = list(torch.randint(50, (4, 8, 17), generator=torch.Generator().manual_seed(0)))
FREE = [0.0] * 9


def make_trainer(dtype=torch.float32, rate=0.1, recompute=False):
    model = standin.StandIn(SHAPE).to(dtype)
    return Trainer(model, LAYOUT, model.loss, rate=rate, recompute=recompute)


def assert_untouched(model):
    for mine, fresh in zip(model.parameters(), standin.StandIn(SHAPE).parameters(), strict=True):
        assert torch.equal(mine, fresh) and mine.grad is None
