"""Finds the few matrices that 6 bits would harm, so that phones download those as bfloat16.

A trained transformer may send a handful of huge activations through one matrix, which then magnifies its
rounding errors. Its weights do not show that, but any tokens do (journal/fragile-matrices.md).
"""

import dataclasses
from collections.abc import Mapping
from functools import partial

import numpy as np
from msgspec.structs import replace

from layerfold.models import Checkpoint, assets
from layerfold.models.sources import config_of
from layerfold.protocol import codes
from layerfold.protocol.layout import Layout, TensorSpec
from layerfold.support import drafts

_MEASURED_VALUES = range(10_000_000, 1_000_000_001)
"""In the blocks. Measuring takes 4 bytes for each, and for each other value that it loads."""
_MOST_TOKENS = 1 << 16
"""A larger vocabulary is cut to its first tokens, which are the commonest. It may outweigh the blocks."""
_SHARE = 0.03
"""Of the blocks' values. As bfloat16, that many add 4.4% to the blocks' download."""
_LEAST_HARM_NATS = 0.002
_PASSES, _ROWS, _TOKENS = 4, 4, 16


def _packed(layout: Layout) -> list[TensorSpec]:
    blocks = (layer for layer in layout.layers if layer.kind == "block")
    return [spec for layer in blocks for spec in layer.tensors if codes.is_worth_packing(spec.shape)]


def with_fragile(layout: Layout, harms_nats: Mapping[str, float]) -> Layout:
    """Takes the most harm for each value first, while the share allows."""
    specs = _packed(layout)
    room, chosen = _SHARE * sum(spec.size for spec in specs), set()
    for spec in sorted(specs, key=lambda spec: -harms_nats.get(spec.name, 0) / spec.size):
        if harms_nats.get(spec.name, 0) >= _LEAST_HARM_NATS and spec.size <= room:
            room -= spec.size
            chosen.add(spec.name)
    layers = (
        replace(layer, fragile=tuple(spec.name for spec in layer.tensors if spec.name in chosen))
        for layer in layout.layers
    )
    return replace(layout, layers=tuple(layers))


def harms_nats(checkpoint: Checkpoint) -> dict[str, float]:
    """How far each matrix's rounding alone moves a prediction: half the Fisher diagonal times the error²."""
    import torch

    from layerfold.operator.evaluator_text import whole_model

    with drafts.folder() as scratch:
        assets.write(scratch, assets.CONFIG, checkpoint.assets[assets.CONFIG])
        module = whole_model(checkpoint.tensors, str(scratch), _MOST_TOKENS).eval().requires_grad_(False)
    # transformers renames tensors as it loads them, so they are recognised by their first values.
    loaded = {
        (tuple(each.shape), each.flatten()[:64].numpy().tobytes()): each for each in module.parameters()
    }
    found: dict[str, float] = {}

    def weigh(spec: TensorSpec, parameter: torch.Tensor) -> None:
        """As each gradient arrives, so that neither gradients nor errors are kept."""
        exact, gradient, parameter.grad = parameter.detach().numpy(), parameter.grad, None
        if (groups := codes.encode_int6(exact, 0, spec.name)) is not None and gradient is not None:
            error = torch.from_numpy(codes.decode_int6(groups, spec.shape) - exact)
            found[spec.name] += float((gradient * error).square().sum()) / (2 * _PASSES * _ROWS * _TOKENS)

    for spec in _packed(checkpoint.layout):
        first = np.asarray(checkpoint.tensors[spec.name].flat[:64], np.float32)
        if (parameter := loaded.get((spec.shape, first.tobytes()))) is not None:
            found[spec.name] = 0.0
            parameter.requires_grad_().register_post_accumulate_grad_hook(partial(weigh, spec))
    draw = torch.Generator().manual_seed(0)
    for _ in range(_PASSES):
        tokens = torch.randint(module.get_input_embeddings().num_embeddings, (_ROWS, _TOKENS), generator=draw)
        logs = module(tokens).logits.flatten(0, 1).log_softmax(-1)
        logs.gather(1, torch.multinomial(logs.detach().exp(), 1, generator=draw)).sum().backward()
    return found


def marked(checkpoint: Checkpoint) -> tuple[Checkpoint, list[str]]:
    """With its fragile matrices named in the layout, and what to tell the operator."""
    is_whole = config_of(checkpoint.assets).model_type and assets.ADAPTER_CONFIG not in checkpoint.assets
    if not (is_whole and sum(spec.size for spec in _packed(checkpoint.layout)) in _MEASURED_VALUES):
        return checkpoint, []
    try:
        layout = with_fragile(checkpoint.layout, harms_nats(checkpoint))
    except Exception as error:  # Whatever stops another library from running it, the model can be trained.
        return checkpoint, [f"Not checked for matrices that 6 bits would harm: {error}"]
    names = [name for layer in layout.layers for name in layer.fragile]
    told = [f"Downloaded as bfloat16, since 6 bits would harm them: {', '.join(names)}"] if names else []
    return dataclasses.replace(checkpoint, layout=layout), told
