"""Turns a device's memory and battery into the profile that it checks in with."""

from collections import Counter
from collections.abc import Iterable
from contextlib import ExitStack
from dataclasses import dataclass, replace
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
_CONVERTING_BYTES = 30
"""For each value of a fused tensor, whose change is put back in the file's order by moving positions."""


@dataclass(frozen=True, kw_only=True)
class Device:
    """What a phone may spend on one round."""

    memory_bytes: int
    """For weights, activations, gradients and deltas. It does not cover PyTorch itself, the encoded body or
    the download, which holds the frozen tensors and 4 bytes for each value of a layer."""
    battery_joules: float
    flops_per_joule: float
    """Measure it on your hardware."""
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
    feeds: int | None = None
    """A lower block that runs after some of it, as all do after a head that is the embedding too."""


@dataclass(frozen=True)
class Costs:
    """What one batch costs on one model. It is the same on every device, so an app can ship it."""

    weight_bytes: int
    layers: tuple[LayerCost, ...]
    outside_activation_bytes: int
    outside_flops: int
    converting_bytes: int = 0
    """Copies that exist before and after the training, if the module fuses the file's tensors."""

    def _on_the_way_back(self, profile: Profile) -> tuple[LayerCost, ...]:
        fed = [layer.feeds for layer in self.layers[profile.reach :] if layer.feeds is not None]
        return self.layers[min([profile.reach, *fed]) :]

    def memory_bytes(self, profile: Profile, recompute: bool) -> int:
        reachable, passed = self.layers[profile.reach :], self._on_the_way_back(profile)
        trained = sorted((layer.trained_bytes for layer in reachable), reverse=True)
        # The way back through a block, or through the loss, needs as much again as it kept.
        largest = max(layer.activation_bytes for layer in passed)
        working = 2 * max(largest, self.outside_activation_bytes)
        kept = sum(layer.input_bytes if recompute else layer.activation_bytes for layer in passed)
        held = sum(trained[: profile.budget])
        running = kept + self.outside_activation_bytes + working
        return self.weight_bytes + held + max(running, self.converting_bytes)

    def flops(self, profile: Profile, recompute: bool, steps: int) -> int:
        """A gradient with respect to a block's input, or to its weights, costs one forward pass each."""
        reachable = sorted((layer.forward_flops for layer in self.layers[profile.reach :]), reverse=True)
        forward = sum(layer.forward_flops for layer in self.layers)
        passed = sum(layer.forward_flops for layer in self._on_the_way_back(profile))
        step = forward + (1 + recompute) * passed + 3 * self.outside_flops
        return steps * step + sum(reachable) + (steps - 1) * sum(reachable[: profile.budget])

    def plan_for(self, device: Device, invitation: Invitation) -> Plan:
        """As the recipe asks. Train with this plan's profile, and check in with it next time.

        A private round names its layers by the profile that checked in, and it raises if those do not fit.
        """
        recipe, asked = invitation.recipe, invitation.private_layers
        plan = self.plan(
            device, steps=recipe.steps, max_layers=invitation.max_layers, may_recompute=recipe.recompute
        )
        if not asked:
            return plan
        needed = Profile(len(asked), min(asked))
        if found := self._first_fit(device, recipe.steps, [(needed, False), (needed, True)]):
            return replace(found, profile=plan.profile)
        raise LayerfoldError(
            f"the round is private and asks for layers {list(asked)}, which do not fit the device in "
            f"{recipe.steps} steps: check in next time with {plan.profile}"
        )

    def _first_fit(self, device: Device, steps: int, choices: Iterable[tuple[Profile, bool]]) -> Plan | None:
        for profile, recompute in choices:
            memory_bytes = self.memory_bytes(profile, recompute)
            joules = self.flops(profile, recompute, steps) / device.flops_per_joule
            if memory_bytes <= device.memory_bytes and joules <= device.battery_joules:
                return Plan(profile, recompute, memory_bytes, joules)
        return None

    def plan(
        self, device: Device, *, steps: int = 4, max_layers: int = 8, may_recompute: bool = True
    ) -> Plan:
        """The deepest reach that fits, then the most layers, and no recomputing unless it helps.

        Depth comes first because a layer that only some phones can reach drifts toward their text.
        Without `may_recompute`, it recomputes only if nothing else fits.
        """
        # The module may lack the top layers, and no plan may rest on those alone.
        top = max((index for index, layer in enumerate(self.layers) if layer.trained_bytes), default=0)
        profiles = [
            Profile(budget, reach, device.device_class)
            for reach in range(top + 1)
            for budget in range(min(max_layers, len(self.layers) - reach), 0, -1)
        ]
        choices = [(profile, recompute) for profile in profiles for recompute in (False, True)]
        if not may_recompute:
            choices.sort(key=lambda choice: choice[1])
        if found := self._first_fit(device, steps, choices):
            return found
        least = Profile(1, top)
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
    has_run: set[int] = set()
    feeds: dict[int, int] = {}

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
        feeds.update({higher: index for higher in has_run if index < feeds.get(higher, higher)})
        input_bytes[index] += sum(each.nbytes for each in (*args, *kwargs.values()) if torch.is_tensor(each))

    def run(layers: set[int], *_: Any) -> None:
        has_run.update(layers)

    def leave(index: int, *_: Any) -> None:
        book(index)

    plain = Trainer(module, trainer.layout, trainer.loss)
    with ExitStack() as stack:
        for index, block in plain.blocks().items():
            stack.enter_context(block.register_forward_pre_hook(partial(enter, index), with_kwargs=True))
            stack.enter_context(block.register_forward_hook(partial(leave, index)))
        layer_of = {each: index for index, own in enumerate(plain.parameters) for each in own}
        for part in module.modules():
            if layers_held := {layer_of[each] for each in part.parameters(recurse=False) if each in layer_of}:
                stack.enter_context(part.register_forward_pre_hook(partial(run, layers_held)))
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
            feeds=feeds.get(index),
        )
        for index, parameters in enumerate(plain.parameters)
    )
    weight_bytes = sum(tensor.nbytes for tensor in (*module.parameters(), *module.buffers()))
    converting_bytes = _CONVERTING_BYTES * plain.converted_values
    return Costs(weight_bytes, layers, activation_bytes[_OUTSIDE], flops[_OUTSIDE], converting_bytes)
