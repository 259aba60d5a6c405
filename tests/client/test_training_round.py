"""A whole round, and what a cancelled one leaves behind."""

import asyncio
import copy
import threading
from types import SimpleNamespace

import pytest
import torch
from msgspec.structs import replace

from layerfold.client.training import Trainer
from layerfold.client.training_loss import next_token_loss
from layerfold.client.training_round import train_and_submit
from layerfold.client.training_text import context_length
from layerfold.errors import LayerfoldError
from layerfold.protocol.messages import Profile
from layerfold.protocol.recipe import Recipe
from tests.client.fake_aggregator import FakeAggregator
from tests.kit.trainers import BATCHES, FREE, LAYOUT, assert_untouched, make_trainer
from tests.models.tiny import TOKENS, opened, saved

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


async def played(folder, module, loss_of):
    """The deltas of a round of one step on `TOKENS`."""
    checkpoint = opened(folder)

    async def download(_):
        return checkpoint

    async def submit(_, deltas, *__):
        return deltas

    trainer, count = Trainer(module, checkpoint.layout, loss_of(module)), len(checkpoint.layout.layers)
    text = SimpleNamespace(held_out=lambda *_: [TOKENS], batches=lambda *_: [TOKENS], spelling=None)
    invitation = replace(INVITATION, prices=[0] * count, max_layers=count)
    client = SimpleNamespace(download=download, submit=submit)
    return await train_and_submit(client, invitation, trainer, Profile(count), text)


def with_labels(module):
    return lambda ids: module(ids, labels=ids, use_cache=False).loss


async def test_a_loss_that_teaches_copying_is_refused_and_the_manuals_does_not(tmp_path):
    sizes = dict(decoder_layers=2, decoder_attention_heads=2, decoder_ffn_dim=20)
    bart, llama = saved(tmp_path / "bart", "bart", **sizes), saved(tmp_path / "llama", "llama")
    with pytest.raises(LayerfoldError, match="copy its input"):
        await played(tmp_path / "bart", bart, with_labels)
    assert await played(tmp_path / "bart", bart, next_token_loss)
    ours, theirs = [await played(tmp_path / "llama", llama, loss) for loss in (next_token_loss, with_labels)]
    torch.testing.assert_close(ours, theirs)


async def test_rwkv_in_eval_mode_gives_the_deltas_of_its_stored_weights(tmp_path):
    module = saved(tmp_path, "rwkv", rescale_every=1, attention_hidden_size=16)
    expected = await played(tmp_path, copy.deepcopy(module).train(), with_labels)
    for _ in range(2):
        torch.testing.assert_close(await played(tmp_path, module, with_labels), expected)
    assert not module.rwkv.training


def test_a_wrapped_module_has_its_models_context(tmp_path):
    module = saved(tmp_path, "llama", max_position_embeddings=12)
    assert context_length(torch.nn.DataParallel(module)) == 12
