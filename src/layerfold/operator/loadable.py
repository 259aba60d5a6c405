"""Holds a checkpoint against the module that its own config describes. That module takes no memory."""

import dataclasses
import re
from typing import Any

from msgspec.structs import replace

from layerfold.errors import LayerfoldError
from layerfold.models import Checkpoint, assets
from layerfold.models.sources import config_of
from layerfold.support import drafts


def checked(checkpoint: Checkpoint, may_freeze: bool) -> tuple[Checkpoint, list[str]]:
    """Raises if transformers could not load it, and freezes what transformers would drop.

    Also returns what to tell the operator.
    """
    config = config_of(checkpoint.assets)
    is_whole = config.model_type and config.architectures and assets.ADAPTER_CONFIG not in checkpoint.assets
    if not is_whole or config.auto_map:
        return checkpoint, []
    try:
        from layerfold.client.training_names import Binding

        module = _empty_module(checkpoint)
        binding = Binding(module, checkpoint.layout, source="file")
    except LayerfoldError as error:
        raise LayerfoldError(f"the weights do not fit their own config: {error}") from None
    except Exception as error:  # PyTorch is optional, and transformers may be older than the model.
        return checkpoint, [f"Not checked against its config: {' '.join(str(error).split())}"]
    optional = [*(module._keys_to_ignore_on_load_missing or ()), "pooler", "masked_spec_embed", "mask_token"]
    for name in binding.unfilled():
        if not any(re.search(pattern, name) for pattern in optional):
            raise LayerfoldError(
                f"the weights do not fit their own config: {type(module).__name__} needs {name}"
            )
    is_headless = module.base_model is module  # Phones may then build it with the file's head.
    layers = [layer for layer in checkpoint.layout.layers if layer.kind == "block" or not is_headless]
    dropped = {spec.name for layer in layers for spec in layer.tensors} - binding.placed()
    return _frozen(checkpoint, dropped) if may_freeze else checkpoint, []


def _empty_module(checkpoint: Checkpoint) -> Any:
    import torch
    import transformers

    with drafts.folder() as scratch:
        assets.write(scratch, assets.CONFIG, checkpoint.assets[assets.CONFIG])
        config: Any = transformers.AutoConfig.from_pretrained(scratch, trust_remote_code=False)
    kind = getattr(transformers, config.architectures[0])
    with torch.device("meta"):
        return kind._from_config(
            config if isinstance(config, kind.config_class) else config.get_text_config()
        )


def _frozen(checkpoint: Checkpoint, names: set[str]) -> Checkpoint:
    layout = checkpoint.layout
    moved = tuple(spec for layer in layout.layers for spec in layer.tensors if spec.name in names)
    layers = (
        replace(layer, tensors=tuple(spec for spec in layer.tensors if spec.name not in names))
        for layer in layout.layers
    )
    layout = replace(
        layout, layers=tuple(each for each in layers if each.tensors), frozen=layout.frozen + moved
    )
    return dataclasses.replace(checkpoint, layout=layout, unused=checkpoint.unused | names)
