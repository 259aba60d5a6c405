"""Readies a Hugging Face causal model for a trace."""

from collections.abc import Callable
from contextlib import suppress
from typing import Any

from torch import Tensor


def plain_logits(module: Any) -> Callable[[Tensor], Tensor]:
    """Switches it to the code that has no fused kernel and takes the same path for all tokens."""
    module.set_attn_implementation("eager")
    with suppress(ValueError):  # It has no experts, or only its own code for them.
        module.set_experts_implementation("batched_mm")
    return lambda tokens: module(input_ids=tokens, use_cache=False).logits
