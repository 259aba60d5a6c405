"""Finds the tensors that are one parameter under two names."""

from collections.abc import Mapping
from itertools import combinations

import numpy as np

from layerfold.errors import LayerfoldError
from layerfold.models.layers import block_of, is_embedding, is_head
from layerfold.models.order import natural
from layerfold.models.tensor_files import Tensor


def find_ties(
    tensors: Mapping[str, Tensor], declared: Mapping[str, str], head_may_be_tied: bool
) -> dict[str, str]:
    """Second name -> stored name, for the `declared` ties and for copies of an embedding."""
    tied = _copies(tensors, head_may_be_tied)
    for alias, name in declared.items():
        for _ in declared:  # It may be tied to a name that the file leaves out too.
            name = name if name in tensors else declared.get(name, name)
        if name not in tensors or alias == name:
            raise LayerfoldError(f"cannot tie {alias} to {name}: the checkpoint has no such other tensor")
        if alias in tensors and not _same(tensors[alias], tensors[name]):
            raise LayerfoldError(f"cannot tie {alias} to {name}: they differ")
        if tied.get(name) == alias:  # The same tie, stored under the other name.
            del tied[name]
        name = tied.get(name, name)
        tied = {second: name if first == alias else first for second, first in tied.items()} | {alias: name}
    return tied


def _copies(tensors: Mapping[str, Tensor], head_may_be_tied: bool) -> dict[str, str]:
    """Equal tensors in blocks, or in two heads, are left alone: they may only have started equal."""
    matrices = [
        name
        for name, tensor in tensors.items()
        if tensor.ndim == 2 and not (block_of(name) or "lora_" in name)
    ]
    matrices.sort(
        key=lambda name: (not is_embedding(name), is_head(name), "shared" not in name, natural(name))
    )
    tied: dict[str, str] = {}
    for first, second in combinations(matrices, 2):
        embedding_and_head = is_embedding(first) or (is_head(second) and not is_head(first))
        may_be_tied = is_embedding(second) or (head_may_be_tied and embedding_and_head)
        if may_be_tied and not {first, second} & tied.keys() and _same(tensors[first], tensors[second]):
            tied[second] = first
    return tied


def _same(one: Tensor, other: Tensor) -> bool:
    return one.dtype == other.dtype and np.array_equal(one, other)
