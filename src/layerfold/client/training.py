"""Trains a few layers of any PyTorch module that can load the cluster's model."""

import logging
import math
import os
import threading
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from functools import partial
from itertools import islice
from typing import Any, Generic, TypeVar
from weakref import WeakKeyDictionary

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn
from torch.utils.checkpoint import checkpoint

from layerfold.client import unseen
from layerfold.client.threads import stop_if_cancelled
from layerfold.client.training_gradients import Forward
from layerfold.client.training_names import Binding
from layerfold.errors import LayerfoldError
from layerfold.learning import choice
from layerfold.protocol.layout import Layout
from layerfold.protocol.messages import Invitation, Profile
from layerfold.protocol.recipe import Recipe
from layerfold.protocol.update import for_private_round
from layerfold.support import logs

logger = logging.getLogger(__name__)

Batch = TypeVar("Batch")
Deltas = dict[int, NDArray[np.float32]]
"""Layer -> trained weights minus downloaded weights, flat, as `encode_update` takes them."""

_PIECE_VALUES = 1 << 20
"""PyTorch widens whole copies of operands whose types differ, and a head may be most of a model."""

_locks: WeakKeyDictionary[nn.Module, threading.RLock] = WeakKeyDictionary()


def _lock_of(module: nn.Module) -> threading.RLock:
    """A thread trains on when its caller is cancelled, and must not do so under the next call."""
    return _locks.setdefault(module, threading.RLock())


def load_weights(module: nn.Module, layout: Layout, tensors: Mapping[str, NDArray[Any]]) -> None:
    """Copy a downloaded model into `module`, in the module's own types. A mismatch changes nothing."""
    with _lock_of(module):
        Binding(module, layout).load(tensors)


class Trainer(Generic[Batch]):
    """Takes plain SGD steps on chosen layers, and leaves the module's weights as it found them.

    `loss(batch)` runs the module and returns a scalar. The module may be float32 or bfloat16: the
    steps add up in float32 either way. With `recompute`, a block keeps only its input and runs again
    on the way back, which lets a small memory reach deep layers. `rate` holds until `follow` brings
    the operator's. Calls on one module wait for each other. Hold `lock` to keep several together.
    It turns the module's gradients off.
    """

    def __init__(
        self,
        module: nn.Module,
        layout: Layout,
        loss: Callable[[Batch], Tensor],
        *,
        rate: float | None = None,
        recompute: bool = False,
    ) -> None:
        self.module = module
        self.layout = layout
        self.loss = loss
        self.rate = Recipe().rate if rate is None else rate
        self.recompute = recompute
        self.lock = _lock_of(module)
        with self.lock:
            self._binding, self._forward = Binding(module, layout), Forward(module)
            self.parameters = self._binding.parameters()
            module.requires_grad_(False)

    @property
    def converted_values(self) -> int:
        return self._binding.converted_values()

    def load(self, tensors: Mapping[str, NDArray[Any]]) -> None:
        """Copy downloaded weights into the module. A missing tensor or a wrong shape changes nothing.

        A buffer that is part of a layer keeps the module's own values in place of rounded ones. If they
        differ from the model's, this raises: load the float32 files once first.
        """
        with self.lock:
            self._binding.load(tensors)

    def follow(
        self,
        invitation: Invitation,
        profile: Profile,
        batches: Iterable[Batch],
        rng: np.random.Generator | None = None,
    ) -> Deltas:
        """Choose layers by the invitation's prices, and train them with its recipe's rate and steps.

        It returns each trained layer's delta, and leaves out a layer that the loss does not use. A loss that
        is not finite raises. In a private round any error on a batch is logged and gives zeros, as does
        having no batch. That includes an error in making the batches, if `batches` is a generator, so read
        and tokenize the text inside one. A private round raises only if a layer has a buffer, which would
        get noise, or the module lacks a layer.
        """
        recipe = invitation.recipe
        with self.lock:
            self.rate = recipe.rate
            if layers := invitation.private_layers:
                return self._train_privately(batches, recipe.steps, layers)
            terms = invitation.prices, invitation.max_layers, rng or np.random.default_rng()
            steps = list(islice(batches, recipe.steps))
            return self.choose_and_train(
                steps, profile, *terms, usual_norms=invitation.usual_norms, corrects=not invitation.terms
            )

    def choose_and_train(
        self,
        batches: Sequence[Batch],
        profile: Profile,
        prices: Sequence[float],
        max_layers: int,
        rng: np.random.Generator,
        importance: bool = True,
        usual_norms: Sequence[float] = (),
        corrects: bool = True,
    ) -> Deltas:
        """Probe the first batch, choose layers that `profile` affords, and take one step a batch.

        `importance` prefers the layers whose gradient stands out from the invitation's `usual_norms`, and
        scales their deltas to make up for it. Without both, the probe only rules out those that have none.
        A masked round needs `corrects` off, since prices would then let the operator scale one phone's delta.
        """
        if not batches:
            raise LayerfoldError("there is no batch to train on: too little text, or too little that is new")
        if profile.reach >= len(self.parameters):
            raise LayerfoldError(f"reach is {profile.reach}, and the top layer is {len(self.parameters) - 1}")
        seed = int(rng.integers(2**63))
        # Steps on different batches add up about as a random walk does.
        usual = np.divide(
            usual_norms if importance and len(usual_norms) else 0, self.rate * len(batches) ** 0.5
        )

        def best(norms: list[float]) -> list[int]:
            odds = choice.importance(norms, usual)
            return choice.choose(self.layout, profile, prices, odds, max_layers, np.random.default_rng(seed))

        reachable = range(profile.reach, len(self.parameters))
        with self.training(reachable):
            layers = best(norms := self._probe(batches[0], reachable, best))
            for index in set(reachable) - set(layers):
                for parameter in self.parameters[index]:
                    parameter.requires_grad_(False).grad = None
            if deltas := self._descend(batches[1:], layers):
                odds = choice.importance(norms, usual)
                scales = choice.corrections(profile, prices, odds, max_layers, np.random.default_rng(seed))
                for index, delta in deltas.items():
                    delta *= scales[index] if corrects else 1
                return deltas
        raise LayerfoldError(f"the loss depends on no layer from {profile.reach} up")

    def train(self, batches: Sequence[Batch], layers: Collection[int]) -> Deltas:
        """Take one step a batch on layers that the caller chose."""
        if not batches:
            raise LayerfoldError("there is no batch to train on")
        if not layers or not set(layers) <= set(range(len(self.parameters))):
            raise LayerfoldError(f"expected layers from 0 to {len(self.parameters) - 1}, got {list(layers)}")
        with self.training(layers):
            self._backward(batches[0])
            deltas = self._descend(batches[1:], layers)
        if unused := set(layers) - set(deltas):
            raise LayerfoldError(f"the loss does not depend on layer {self.layout.layers[min(unused)].name}")
        return deltas

    def _train_privately(self, given: Iterable[Batch], steps: int, layers: Collection[int]) -> Deltas:
        """No text, or any failure on it, gives zeros. Staying away would tell of it."""
        if buffers := self._binding.buffers:
            raise LayerfoldError(
                f"{buffers[0]!r} is a buffer in the module, and private rounds would add noise to it as part "
                "of a layer: give it to --freeze at `init`"
            )
        if lacking := [self.layout.layers[index].name for index in layers if not self.parameters[index]]:
            raise LayerfoldError(
                f"the module has no layer {lacking[0]}, and private rounds would spend their budget on noise "
                "for it: give it to --freeze at `init`"
            )
        deltas: Deltas = {}
        batches: list[Batch] = []
        with unseen.failures("reading"):
            batches = list(islice(given, steps))
        if batches:
            with unseen.failures("training"), self.training(layers):
                self._backward(batches[0])
                deltas = self._descend(batches[1:], layers)
                for index in sorted({*layers} - deltas.keys()):
                    logs.event(logger, "layer_unused", logging.WARNING, layer=self.layout.layers[index].name)
        return for_private_round(self.layout, layers, deltas)

    @contextmanager
    def training(self, layers: Collection[int]) -> Iterator[None]:
        """Inside, only `layers` get gradients, so nothing is kept for the blocks below them."""
        with self.lock, self._binding.as_stored(), self._only(layers):
            yield

    @contextmanager
    def _only(self, layers: Collection[int]) -> Iterator[None]:
        forwards = {block: block.forward for block in self.blocks().values()} if self.recompute else {}
        try:
            for index in layers:
                for parameter in self.parameters[index]:
                    parameter.requires_grad_(True).grad = None
            for block, forward in forwards.items():
                block.forward = partial(checkpoint, forward, use_reentrant=False)
            with torch.inference_mode(False), torch.enable_grad():
                yield
        finally:
            torch.clear_autocast_cache()
            for block, forward in forwards.items():
                block.forward = forward
            for index in layers:
                for parameter in self.parameters[index]:
                    parameter.requires_grad_(False).grad = None

    def blocks(self) -> dict[int, nn.Module]:
        """For each block, the submodule that holds it, unless that holds other layers too."""
        found = {}
        names = {parameter: name for name, parameter in self.module.named_parameters()}
        trained = {parameter for layer in self.parameters for parameter in layer}
        for index, (layer, own) in enumerate(zip(self.layout.layers, self.parameters, strict=True)):
            path = list(os.path.commonprefix([names[each].split(".")[:-1] for each in own]))  # noqa: RUF071
            # An adapter's block is the whole numbered one, whose frozen base keeps activations too.
            numbered = [place + 1 for place, part in enumerate(path) if part.isdigit()]
            for end in (*numbered, len(path)) if own and layer.kind == "block" else ():
                block = self.module.get_submodule(".".join(path[:end]))
                runs = type(block).forward is not nn.Module.forward
                if end and runs and trained.intersection(block.parameters()) <= set(own):
                    found[index] = block
                    break
        return found

    def _probe(self, batch: Batch, reachable: range, best: Callable[[list[float]], list[int]]) -> list[float]:
        """Each layer's norm. Ranks the layers as their gradients arrive, and keeps only those in the lead.

        A layer that has fallen out of the lead never returns to it. So the probe holds one layer's
        gradient more than the budget, and still serves as the first step.
        """
        norms = [0.0] * len(self.parameters)
        awaited = {index: set(self.parameters[index]) for index in reachable}
        held: set[int] = set()

        def rank(index: int) -> None:
            del awaited[index]
            gradients = [each.grad for each in self.parameters[index] if each.grad is not None]
            norms[index] = math.hypot(*map(_norm, gradients))
            if not math.isfinite(norms[index]):
                raise LayerfoldError(f"the gradient of {self.layout.layers[index].name} is not finite")
            held.add(index)
            for loser in held - set(best(norms)):
                held.remove(loser)
                for parameter in self.parameters[loser]:
                    parameter.grad = None

        def arrived(index: int, parameter: nn.Parameter) -> None:
            if index in awaited:  # Under reentrant checkpoints, a shared parameter arrives more than once.
                awaited[index].discard(parameter)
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
        for index in list(awaited):  # The loss did not use one of its parameters.
            rank(index)
        return norms

    def _descend(self, batches: Sequence[Batch], layers: Collection[int]) -> Deltas:
        """Step with the gradients in hand, and then once for each batch.

        A layer that got no gradient is left out: its zeros would count toward Q and dilute other phones.
        """
        flat: dict[int, Tensor] = {}
        changes: dict[int, dict[Tensor, Tensor]] = {}
        for index in layers:
            sizes = [each.numel() for each in self.parameters[index]]
            flat[index] = torch.zeros(sum(sizes))
            pieces = zip(
                self.parameters[index], torch.split(flat[index], sizes) if sizes else (), strict=True
            )
            changes[index] = {parameter: piece.view(parameter.shape) for parameter, piece in pieces}
        moving = [
            (index, parameter, parameter.detach().clone(), delta)
            for index in changes
            for parameter, delta in changes[index].items()
        ]
        moved: set[int] = set()

        def step() -> None:
            for index, parameter, _, delta in moving:
                if parameter.grad is not None:
                    for piece, gradient in _pieces(delta, parameter.grad):
                        piece.sub_(gradient.to(piece.device), alpha=self.rate)
                    parameter.grad = None
                    moved.add(index)

        try:
            step()
            for batch in batches:
                for _, parameter, start, delta in moving:
                    for weights, first, change in _pieces(parameter.detach(), start, delta):
                        torch.add(first, change.to(first.device), out=weights)
                self._backward(batch)
                step()
        finally:
            for _, parameter, start, _ in moving:
                parameter.detach().copy_(start)
        moving.clear()
        return {
            index: self._binding.flatten(
                self.layout.layers[index], changes.pop(index), flat.pop(index)
            ).numpy()
            for index in layers
            if index in moved
        }

    def _backward(self, batch: Batch) -> None:
        stop_if_cancelled()
        loss = self._forward(partial(self.loss, batch))
        if not loss.isfinite():
            raise LayerfoldError(f"the loss is {loss.item()}: check the data, or lower the rate {self.rate}")
        if loss.requires_grad:
            torch.autograd.backward(loss)


def _norm(gradient: Tensor) -> float:
    return math.hypot(
        *(float(torch.linalg.vector_norm(each.float())) for (each,) in _pieces(gradient.to_dense()))
    )


def _pieces(*alike: Tensor) -> Iterable[tuple[Tensor, ...]]:
    """The same few rows of each, in turn."""
    count = -(-alike[0].numel() // _PIECE_VALUES)
    if count <= 1 or any(each.is_sparse for each in alike):
        return [alike]
    return zip(*(each.tensor_split(count) for each in alike), strict=True)
