"""Trains a few layers of any PyTorch module whose parameter names match the manifest."""

import math
import os
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager
from functools import partial
from typing import Any, Generic, TypeVar

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn
from torch.utils.checkpoint import checkpoint

from layerfold.errors import LayerfoldError
from layerfold.learning.choice import choose
from layerfold.protocol.layout import Layer, Layout
from layerfold.protocol.messages import Profile

Batch = TypeVar("Batch")
Deltas = dict[int, NDArray[np.float32]]
"""Layer -> trained weights minus downloaded weights, flat, as `encode_update` takes them."""


def as_tensor(array: NDArray[Any]) -> Tensor:
    """A copy. PyTorch cannot read NumPy's bfloat16, and float32 holds it exactly."""
    return torch.tensor(array.astype(np.float32) if array.dtype.kind == "V" else array)


def load_weights(module: nn.Module, layout: Layout, tensors: Mapping[str, NDArray[Any]]) -> None:
    """Copy a downloaded model into `module`, in the module's own types. A mismatch changes nothing."""
    targets = module.state_dict(keep_vars=True)
    sources = {name: tensors[key] for name in targets if (key := layout.tied.get(name, name)) in tensors}
    filled = {id(targets[name]) for name in sources}
    for name, parameter in module.named_parameters():
        if id(parameter) not in filled:
            raise LayerfoldError(f"the downloaded model has no tensor for the module's parameter {name!r}")
    for name, source in sources.items():
        _check_shape(name, targets[name], source.shape)
    with torch.no_grad():
        for name, source in sources.items():
            targets[name].copy_(as_tensor(source))


class Trainer(Generic[Batch]):
    """Takes plain SGD steps on chosen layers, and leaves the module's weights as it found them.

    `loss(batch)` runs the module and returns a scalar. The module may be float32 or bfloat16: the
    steps add up in float32 either way. With `recompute`, a block keeps only its input and runs again
    on the way back, which lets a small memory reach deep layers. Use from one thread at a time.
    """

    def __init__(
        self,
        module: nn.Module,
        layout: Layout,
        loss: Callable[[Batch], Tensor],
        *,
        rate: float,
        recompute: bool = False,
    ) -> None:
        self.module = module
        self.layout = layout
        self.loss = loss
        self.rate = rate
        self.recompute = recompute
        named = dict(module.named_parameters(remove_duplicate=False))
        self.parameters = [_parameters(layer, named) for layer in layout.layers]
        module.requires_grad_(False)

    def load(self, tensors: Mapping[str, NDArray[Any]]) -> None:
        load_weights(self.module, self.layout, tensors)

    def choose_and_train(
        self,
        batches: Sequence[Batch],
        profile: Profile,
        prices: Sequence[float],
        max_layers: int,
        rng: np.random.Generator,
    ) -> Deltas:
        """Probe the first batch, choose layers that `profile` affords, and take one step a batch."""
        if not batches:
            raise LayerfoldError("there is no batch to train on")
        if profile.reach >= len(self.parameters):
            raise LayerfoldError(f"reach is {profile.reach}, and the top layer is {len(self.parameters) - 1}")
        seed = int(rng.integers(2**63))

        def best(norms: list[float]) -> list[int]:
            return choose(self.layout, profile, prices, norms, max_layers, np.random.default_rng(seed))

        reachable = range(profile.reach, len(self.parameters))
        with self.training(reachable):
            layers = self._probe(batches[0], reachable, best)
            for index in set(reachable) - set(layers):
                for parameter in self.parameters[index]:
                    parameter.requires_grad_(False)
            return self._descend(batches[1:], layers)

    def train(self, batches: Sequence[Batch], layers: Collection[int]) -> Deltas:
        """Take one step a batch on layers that the caller chose."""
        if not batches:
            raise LayerfoldError("there is no batch to train on")
        if not layers or not set(layers) <= set(range(len(self.parameters))):
            raise LayerfoldError(f"expected layers from 0 to {len(self.parameters) - 1}, got {list(layers)}")
        with self.training(layers):
            self._backward(batches[0])
            return self._descend(batches[1:], layers)

    @contextmanager
    def training(self, layers: Collection[int]) -> Iterator[None]:
        """Inside, only `layers` get gradients, so nothing is kept for the blocks below them."""
        forwards = {block: block.forward for block in self.blocks().values()} if self.recompute else {}
        try:
            for index in layers:
                for parameter in self.parameters[index]:
                    parameter.requires_grad_(True)
            for block, forward in forwards.items():
                block.forward = partial(checkpoint, forward, use_reentrant=False)
            with torch.enable_grad():
                yield
        finally:
            for block, forward in forwards.items():
                block.forward = forward
            for index in layers:
                for parameter in self.parameters[index]:
                    parameter.requires_grad_(False).grad = None

    def blocks(self) -> dict[int, nn.Module]:
        """For each block, the smallest submodule that holds it, unless that holds other layers too."""
        found = {}
        for index, layer in enumerate(self.layout.layers):
            parents = [tensor.name.split(".")[:-1] for tensor in layer.tensors]
            block = self.module.get_submodule(".".join(os.path.commonprefix(parents)))  # noqa: RUF071
            if layer.kind == "block" and sum(each.numel() for each in block.parameters()) <= layer.size:
                found[index] = block
        return found

    def _probe(self, batch: Batch, reachable: range, best: Callable[[list[float]], list[int]]) -> list[int]:
        """Rank the layers as their gradients arrive, and keep only the gradients of those in the lead.

        A layer that has fallen out of the lead never returns to it. So the probe holds one layer's
        gradient more than the budget, and still serves as the first step.
        """
        norms = [0.0] * len(self.parameters)
        awaited = {index: len(self.parameters[index]) for index in reachable}
        held: set[int] = set()

        def rank(index: int) -> None:
            gradients = [each.grad for each in self.parameters[index] if each.grad is not None]
            norms[index] = math.hypot(*map(_norm, gradients))
            if not math.isfinite(norms[index]):
                raise LayerfoldError(f"the gradient of {self.layout.layers[index].name} is not finite")
            held.add(index)
            for loser in held - set(best(norms)):
                held.remove(loser)
                for parameter in self.parameters[loser]:
                    parameter.grad = None

        def arrived(index: int, _: Tensor) -> None:
            awaited[index] -= 1
            if not awaited[index]:
                rank(index)

        hooks = [
            parameter.register_post_accumulate_grad_hook(partial(arrived, index))  # type: ignore[no-untyped-call]
            for index in reachable
            for parameter in self.parameters[index]
        ]
        try:
            self._backward(batch)
        finally:
            for hook in hooks:
                hook.remove()
        for index in reachable:
            if awaited[index]:  # The loss did not use one of its parameters.
                rank(index)
        return best(norms)

    def _descend(self, batches: Sequence[Batch], layers: Collection[int]) -> Deltas:
        """Step with the gradients in hand, and then once for each batch."""
        flat = {index: torch.zeros(self.layout.layers[index].size) for index in layers}
        moving = [
            (parameter, parameter.detach().clone(), delta.view_as(parameter))
            for index in flat
            for parameter, delta in zip(
                self.parameters[index],
                torch.split(flat[index], [each.numel() for each in self.parameters[index]]),
                strict=True,
            )
        ]

        def step() -> None:
            for parameter, _, delta in moving:
                if parameter.grad is not None:
                    delta.sub_(parameter.grad.to(delta.device), alpha=self.rate)
                    parameter.grad = None

        try:
            step()
            for batch in batches:
                for parameter, start, delta in moving:
                    torch.add(start, delta.to(start.device), out=parameter.detach())
                self._backward(batch)
                step()
        finally:
            for parameter, start, _ in moving:
                parameter.detach().copy_(start)
        return {index: delta.numpy() for index, delta in flat.items()}

    def _backward(self, batch: Batch) -> None:
        loss = self.loss(batch)
        if not loss.isfinite():
            raise LayerfoldError(f"the loss is {loss.item()}: check the data, or lower the rate {self.rate}")
        torch.autograd.backward(loss)


def _norm(gradient: Tensor) -> float:
    return float(torch.linalg.vector_norm(gradient.float()))


def _parameters(layer: Layer, named: Mapping[str, nn.Parameter]) -> list[nn.Parameter]:
    for tensor in layer.tensors:
        if tensor.name not in named:
            raise LayerfoldError(
                f"layer {layer.name} has {tensor.name!r}, and the module has no such parameter"
            )
        _check_shape(tensor.name, named[tensor.name], tensor.shape)
    return [named[tensor.name] for tensor in layer.tensors]


def _check_shape(name: str, tensor: Tensor, shape: tuple[int, ...]) -> None:
    if tensor.shape != shape:
        raise LayerfoldError(f"{name!r} is {shape} in the manifest, and {tuple(tensor.shape)} in the module")
