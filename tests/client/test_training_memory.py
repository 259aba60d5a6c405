"""No step makes a whole copy of a large tensor that the plan does not count."""

import ml_dtypes
import numpy as np
import torch
from torch.profiler import ProfilerActivity, profile

from layerfold.client import training
from layerfold.client.training import Trainer
from layerfold.client.training_budget import measure
from layerfold.client.training_loss import next_token_loss
from layerfold.protocol.messages import Profile
from tests.models.tiny import TOKENS, opened, saved


def peak_bytes(work):
    """Of PyTorch's allocations, those inside its operators included."""
    with profile(activities=[ProfilerActivity.CPU], profile_memory=True) as recorded:
        work()
    events = [each for each in recorded.profiler.kineto_results.events() if each.name() == "[memory]"]
    return np.cumsum([0, *(each.nbytes() for each in sorted(events, key=lambda each: each.start_ns()))]).max()


def test_a_large_head_in_bfloat16_is_loaded_and_trained_within_the_plan(tmp_path, monkeypatch):
    monkeypatch.setattr(training, "_PIECE_VALUES", 1 << 12)
    module = saved(tmp_path, "llama", vocab_size=8192, hidden_size=128).bfloat16()
    checkpoint, batch = opened(tmp_path), TOKENS[:, :3]
    trainer = Trainer(module, checkpoint.layout, next_token_loss(module))
    tensors = {name: each.astype(ml_dtypes.bfloat16) for name, each in checkpoint.tensors.items()}
    assert peak_bytes(lambda: trainer.load(tensors)) == 0
    costs = measure(trainer, batch)
    planned = costs.memory_bytes(Profile(1, 2), False) - costs.weight_bytes
    assert 0.7 * planned < peak_bytes(lambda: trainer.train([batch] * 2, [2])) <= planned


def test_the_plan_counts_the_copies_of_fused_experts(tmp_path):
    module = saved(tmp_path, "mixtral", intermediate_size=2048, num_key_value_heads=2).to(torch.float32)
    checkpoint = opened(tmp_path, freeze=["lm_head"])
    trainer = Trainer(module, checkpoint.layout, next_token_loss(module))
    costs = measure(trainer, TOKENS)
    planned = costs.memory_bytes(Profile(1, 1), False) - costs.weight_bytes
    assert 0.5 * planned < peak_bytes(lambda: trainer.train([TOKENS], [1])) <= planned
