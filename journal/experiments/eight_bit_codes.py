"""What each 8-bit code costs a real model: `python -m journal.experiments.eight_bit_codes MODEL...`."""

import sys

import numpy as np
import torch

from benchmarks.study import subjects
from layerfold.protocol import codes


def symmetric(group):
    def rounded(x):
        rows = x.reshape(-1, group or x.shape[-1])
        scale = (rows.abs().amax(1, keepdim=True) / 127 * 1.004).bfloat16().float().clamp(min=1e-30)
        return ((rows / scale).round() * scale).reshape(x.shape)

    return rounded


def with_offset(x):
    rows = x.reshape(-1, 64)
    least = (rows.amin(1, keepdim=True) - rows.amin(1, keepdim=True).abs() * 0.004).bfloat16().float()
    step = ((rows.amax(1, keepdim=True) - least) / 255 * 1.004).bfloat16().float().clamp(min=1e-30)
    return (((rows - least) / step).round() * step + least).reshape(x.shape)


def six_bits(x):
    return torch.from_numpy(codes.decode_int6(codes.encode_int6(x.numpy(), 1, "w"), tuple(x.shape)))


def half(x):
    return x.bfloat16().float()


WAYS = {
    "bfloat16": (half, half),
    "6 bits": (six_bits, half),
    "a scale a row": (symmetric(0), half),
    "groups of 64": (symmetric(64), half),
    "groups of 64, with an offset": (with_offset, half),
    "groups of 32": (symmetric(32), half),
    "groups of 32, the head too": (symmetric(32), symmetric(32)),
}
torch.set_grad_enabled(False)
for model in sys.argv[1:]:
    subject = subjects.load(model)
    text = torch.from_numpy(
        subjects.windows(subjects.tokens(model, "overheard")[1], 8, 64, np.random.default_rng(0))
    )
    live = subject.module.state_dict()
    exact, before = {name: each.clone() for name, each in live.items()}, subject.logits(text).log_softmax(-1)
    print(
        model,
        {layer.kind: layer.size for layer in subject.layout.layers},
        sum(s.size for s in subject.layout.frozen),
    )
    for way, (of_block, of_head) in WAYS.items():
        for layer in subject.layout.layers:
            for spec in filter(lambda spec: codes.is_worth_packing(spec.shape), layer.tensors):
                live[spec.name].copy_((of_head if layer.kind == "head" else of_block)(exact[spec.name]))
        divergence = (before.exp() * (before - subject.logits(text).log_softmax(-1))).sum(-1).mean()
        print(f"{model:14} {way:32} {divergence:.5f} nats of divergence", flush=True)
