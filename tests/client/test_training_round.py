"""A whole round, and what a cancelled one leaves behind."""

import asyncio
import threading
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from layerfold.client.training import Trainer
from layerfold.client.training_round import train_and_submit
from layerfold.protocol.messages import Profile
from layerfold.protocol.recipe import Recipe
from tests.client.fake_aggregator import FakeAggregator
from tests.client.test_training import BATCHES, FREE, LAYOUT, assert_untouched, make_trainer

INVITATION = replace(FakeAggregator().invitation(), prices=FREE, recipe=Recipe(rate=0.1))


def held_at_its_second_step(trainer):
    steps, is_held, may_go, loss = [], threading.Event(), threading.Event(), trainer.loss

    def held(batch):
        steps.append(batch)
        if len(steps) == 2:
            is_held.set()
            may_go.wait()
        return loss(batch)

    trainer.loss = held
    return steps, is_held, may_go


async def test_a_cancelled_round_ends_only_once_its_training_has_stopped():
    trainer = make_trainer()
    weights = {name: tensor.numpy().copy() for name, tensor in trainer.module.state_dict().items()}
    steps, is_held, may_go = held_at_its_second_step(trainer)

    async def download(_):
        return SimpleNamespace(tensors=weights)

    text = SimpleNamespace(held_out=lambda *_: [], batches=lambda *_: BATCHES)
    client = SimpleNamespace(download=download)
    task = asyncio.create_task(train_and_submit(client, INVITATION, trainer, Profile(2), text))
    await asyncio.to_thread(is_held.wait)
    for _ in range(2):
        task.cancel()
        await asyncio.wait([task], timeout=0.05)
    has_ended_early = task.done()
    may_go.set()
    with pytest.raises(asyncio.CancelledError):
        await task
    assert not has_ended_early and len(steps) == 2
    assert_untouched(trainer.module)


async def test_an_apps_own_thread_cannot_put_old_weights_under_the_next_trainer():
    trainer = make_trainer()
    module = trainer.module
    newer = {name: tensor.numpy() + 1 for name, tensor in module.state_dict().items()}
    _, is_held, may_go = held_at_its_second_step(trainer)
    old = asyncio.create_task(asyncio.to_thread(trainer.train, BATCHES, [7]))
    await asyncio.to_thread(is_held.wait)
    new = asyncio.create_task(asyncio.to_thread(lambda: Trainer(module, LAYOUT, module.loss).load(newer)))
    await asyncio.wait([new], timeout=0.5)
    may_go.set()
    await asyncio.gather(old, new)
    assert all((tensor.numpy() == newer[name]).all() for name, tensor in module.state_dict().items())
