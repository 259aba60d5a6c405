"""Turns a device's memory and battery into the profile that it checks in with."""

from collections import Counter
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial
from typing import Any

import torch
from torch import Tensor, nn
from torch.utils.flop_counter import FlopCounterMode

from layerfold.client.training import Batch, Trainer
from layerfold.errors import LayerfoldError
from layerfold.protocol.messages import Invitation, Profile

_OUTSIDE = -1
"""Where work outside any block is booked: the embedding, the head and the loss."""


@dataclass(frozen=True, kw_only=True)
class Device:
    """What a phone may spend on one round."""

    memory_bytes: int
    """For tensors, the model's weights included."""
    battery_joules: float
    flops_per_joule: float
    device_class: int = 0


@dataclass(frozen=True)
class Plan:
    """Check in with `profile`, and give `recompute` to the trainer. The figures are the worst choice's."""

    profile: Profile
    recompute: bool
    memory_bytes: int
    battery_joules: float


@dataclass(frozen=True)
class LayerCost:
    trained_bytes: int
    """Its gradient, its downloaded weights and its delta."""
    activation_bytes: int
    input_bytes: int
    forward_flops: int


@dataclass(frozen=True)
class Costs:
    """What one batch costs on one model. It is the same on every device, so an app can ship it."""

    weight_bytes: int
    layers: tuple[LayerCost, ...]
    outside_activation_bytes: int
    outside_flops: int

    def memory_bytes(self, profile: Profile, recompute: bool) -> int:
        reachable = self.layers[profile.reach :]
        trained = sorted((layer.trained_bytes for layer in reachable), reverse=True)
        # The way back through a block, or through the loss, needs as much again as it kept.
        largest = max(layer.activation_bytes for layer in reachable)
        working = 2 * max(largest, self.outside_activation_bytes)
        kept = sum(layer.input_bytes if recompute else layer.activation_bytes for layer in reachable)
        held = sum(trained[: profile.budget])
        return self.weight_bytes + held + kept + self.outside_activation_bytes + working

    def flops(self, profile: Profile, recompute: bool, steps: int) -> int:
        """A gradient with respect to a block's input, or to its weights, costs one forward pass each."""
        reachable = sorted((layer.forward_flops for layer in self.layers[profile.reach :]), reverse=True)
        forward = sum(layer.forward_flops for layer in self.layers)
        step = forward + (1 + recompute) * sum(reachable) + 3 * self.outside_flops
        return steps * step + sum(reachable) + (steps - 1) * sum(reachable[: profile.budget])

    def plan_for(self, device: Device, invitation: Invitation) -> Plan:
        """As the recipe asks. Train with this plan's profile, and check in with it next time."""
        recipe, max_layers = invitation.recipe, invitation.max_layers
        return self.plan(device, steps=recipe.steps, max_layers=max_layers, may_recompute=recipe.recompute)

    def plan(
        self, device: Device, *, steps: int = 4, max_layers: int = 8, may_recompute: bool = True
    ) -> Plan:
        """The deepest reach that fits, then the most layers, and no recomputing unless it helps.

        Depth comes first because a layer that only some phones can reach drifts toward their text.
        """
        for reach in range(len(self.layers)):
            for budget in range(min(max_layers, len(self.layers) - reach), 0, -1):
                for recompute in (False, True) if may_recompute else (False,):
                    profile = Profile(budget, reach, device.device_class)
                    memory_bytes = self.memory_bytes(profile, recompute)
                    joules = self.flops(profile, recompute, steps) / device.flops_per_joule
                    if memory_bytes <= device.memory_bytes and joules <= device.battery_joules:
                        return Plan(profile, recompute, memory_bytes, joules)
        least = Profile(1, len(self.layers) - 1)
        raise LayerfoldError(
            f"the top layer alone needs {self.memory_bytes(least, False):,} bytes and "
            f"{self.flops(least, False, steps) / device.flops_per_joule:.3g} J, and the device allows "
            f"{device.memory_bytes:,} bytes and {device.battery_joules:.3g} J"
        )


def measure(trainer: Trainer[Batch], batch: Batch) -> Costs:
    """Run the largest batch forward once, holding only one block's activations at a time."""
    module = trainer.module
    weights = {tensor.untyped_storage().data_ptr() for tensor in module.parameters()}
    counter = FlopCounterMode(display=False)
    activation_bytes: Counter[int] = Counter()
    input_bytes: Counter[int] = Counter()
    flops: Counter[int] = Counter()
    saved: dict[int, torch.UntypedStorage] = {}

    def keep(tensor: Tensor) -> None:
        storage = tensor.untyped_storage()
        if storage.data_ptr() not in weights:
            saved[storage.data_ptr()] = storage

    def book(index: int) -> None:
        activation_bytes[index] += sum(storage.nbytes() for storage in saved.values())
        saved.clear()
        flops[index] += counter.get_total_flops() - flops.total()

    def enter(index: int, _: nn.Module, args: tuple[Any, ...], kwargs: dict[str, Any]) -> None:
        book(_OUTSIDE)
        input_bytes[index] += sum(each.nbytes for each in (*args, *kwargs.values()) if torch.is_tensor(each))

    def leave(index: int, *_: Any) -> None:
        book(index)

    plain = Trainer(module, trainer.layout, trainer.loss)
    with ExitStack() as stack:
        for index, block in plain.blocks().items():
            stack.enter_context(block.register_forward_pre_hook(partial(enter, index), with_kwargs=True))
            stack.enter_context(block.register_forward_hook(partial(leave, index)))
        stack.enter_context(plain.training(range(len(plain.parameters))))
        stack.enter_context(counter)
        stack.enter_context(torch.autograd.graph.saved_tensors_hooks(keep, lambda packed: packed))
        plain.loss(batch)
        book(_OUTSIDE)

    layers = tuple(
        LayerCost(
            trained_bytes=sum(2 * parameter.nbytes + 4 * parameter.numel() for parameter in parameters),
            activation_bytes=activation_bytes[index],
            input_bytes=input_bytes[index],
            forward_flops=flops[index],
        )
        for index, parameters in enumerate(plain.parameters)
    )
    weight_bytes = sum(tensor.nbytes for tensor in (*module.parameters(), *module.buffers()))
    return Costs(weight_bytes, layers, activation_bytes[_OUTSIDE], flops[_OUTSIDE])
