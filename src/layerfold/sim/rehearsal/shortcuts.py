"""Quicker arithmetic for a rehearsed phone. journal/rehearsals.md says what each shortcut gains and costs.

A phone's steps are so small that all of its gradients can be taken at the downloaded weights. Its windows
then go through the model together, and the large products can use one bfloat16 copy of the weights.
A rehearsal first tries whether that leaves an update nearly as it was.
"""

import math
from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager
from functools import partial
from typing import Any

import numpy as np
import torch
from msgspec.structs import replace
from numpy.typing import NDArray
from torch import Tensor, nn
from torch.nn import functional

from layerfold.client.training import Deltas, Trainer
from layerfold.client.training_loss import next_token_logits
from layerfold.protocol.layout import Layout
from layerfold.protocol.messages import Invitation, Profile

_MOST_TOKENS = 512
"""In one pass. More gain little, and their logits take much memory."""
_NO_TOKEN = -1


def _merged(windows: Sequence[Tensor]) -> list[Tensor]:
    """Batches for `_summed_loss`. A short window is padded at its end, where a causal model never looks."""
    rows = [window[0] for window in windows]
    count = max(1, _MOST_TOKENS // max(map(len, rows), default=1))
    return [
        nn.utils.rnn.pad_sequence(rows[start : start + count], batch_first=True, padding_value=_NO_TOKEN)
        for start in range(0, len(rows), count)
    ]


def _summed_loss(module: nn.Module, batch: Tensor) -> Tensor:
    """The sum of its windows' mean losses, so that one step on it adds up a step on each."""
    wanted = batch[:, 1:]
    shares = (wanted != _NO_TOKEN) / (wanted != _NO_TOKEN).sum(1, keepdim=True)
    logits = next_token_logits(module, batch[:, :-1].clamp(min=0)).flatten(0, 1)
    loss: Tensor = _CrossEntropy.apply(logits, wanted.clamp(min=0).reshape(-1, 1), shares.reshape(-1, 1))  # type: ignore[no-untyped-call]
    return loss


class _CrossEntropy(torch.autograd.Function):
    """A loss that makes one array of the logits' size and type, where the library's makes four of float32."""

    @staticmethod
    def forward(context: Any, logits: Tensor, wanted: Tensor, shares: Tensor) -> Tensor:
        chances = logits.softmax(1)
        own = chances.gather(1, wanted)
        context.save_for_backward(chances.scatter_(1, wanted, own - 1), shares)
        return -(shares * own.float().clamp(min=torch.finfo().tiny).log()).sum()

    @staticmethod
    def backward(context: Any, gradient: Tensor) -> tuple[Tensor, None, None]:
        errors, shares = context.saved_tensors
        return errors.mul_((shares * gradient).to(errors.dtype)), None, None


class _Halved:
    """One linear map's weights in bfloat16, with a row for each input."""

    def __init__(self, part: Any, is_head: bool) -> None:
        self.part = part
        self.is_head = is_head
        self.is_turned = isinstance(part, nn.Linear)
        self.matrix = torch.empty(
            (part.weight.T if self.is_turned else part.weight).shape, dtype=torch.bfloat16
        )
        self.refresh()

    def refresh(self) -> None:
        matrix = self.part.weight.detach().T if self.is_turned else self.part.weight.detach()
        # A softmax ignores what all logits share. In GPT-2 that is about -100, where bfloat16 steps by 0.5.
        self.matrix.copy_(matrix - matrix.mean(1, keepdim=True) if self.is_head else matrix)

    def __call__(self, inputs: Tensor) -> Tensor:
        flat = _Product.apply(inputs.flatten(0, -2), self.part.weight, self.part.bias, self)  # type: ignore[no-untyped-call]
        shaped: Tensor = flat.view(*inputs.shape[:-1], -1)
        return shaped


class _Product(torch.autograd.Function):
    """The gradients go to the float32 parameters. Of the outputs, only the logits stay in bfloat16."""

    @staticmethod
    def forward(context: Any, inputs: Tensor, weight: Tensor, bias: Tensor | None, halved: _Halved) -> Tensor:
        context.halved = halved
        context.save_for_backward(inputs := inputs.bfloat16())
        outputs = inputs @ halved.matrix
        outputs = outputs if halved.is_head else outputs.float()
        return outputs if bias is None else outputs.add_(bias)

    @staticmethod
    def backward(context: Any, gradient: Tensor) -> tuple[Tensor | None, ...]:
        (inputs,), halved, short = context.saved_tensors, context.halved, gradient.bfloat16()
        of_inputs, of_weight, of_bias, _ = context.needs_input_grad
        return (
            (short @ halved.matrix.T).float() if of_inputs else None,
            (short.T @ inputs if halved.is_turned else inputs.T @ short).float() if of_weight else None,
            gradient.sum(0, dtype=torch.float32) if of_bias else None,
            None,
        )


class QuickTrainer(Trainer[Tensor]):
    """Chooses layers as any `Trainer` does, and takes the shortcuts in training them."""

    def __init__(self, module: nn.Module, layout: Layout) -> None:
        super().__init__(module, layout, partial(_summed_loss, module))
        self._halved: dict[nn.Module, _Halved] = {}
        self._is_stale = False

    def load(self, tensors: Mapping[str, NDArray[Any]]) -> None:
        super().load(tensors)
        self._is_stale = True

    def follow_quickly(
        self, invitation: Invitation, profile: Profile, windows: list[Tensor], rng: np.random.Generator
    ) -> Deltas:
        """The first window stays alone, so that it ranks the layers as it would on a phone."""
        alone = 0 if invitation.private_layers else 1
        batches = windows[:alone] + _merged(windows[alone:])
        # The trainer divides a usual delta by the root of the number of batches.
        share = math.sqrt(len(batches) / max(1, len(windows)))
        usual_norms = tuple(share * norm for norm in invitation.usual_norms)
        with self._quick_parts():
            return self.follow(replace(invitation, usual_norms=usual_norms), profile, batches, rng)

    def _descend(self, batches: Sequence[Tensor], layers: Collection[int]) -> Deltas:
        """One step, on the sum of the gradient in hand and those of the batches."""
        for batch in batches:
            self._backward(batch)
        deltas = {}
        for index in layers:
            if any(each.grad is not None for each in self.parameters[index]):
                sizes = [each.numel() for each in self.parameters[index]]
                flat = torch.empty(sum(sizes))
                changes = dict[Tensor, Tensor]()
                for each, piece in zip(self.parameters[index], torch.split(flat, sizes), strict=True):
                    gradient = torch.zeros_like(each) if each.grad is None else each.grad.to_dense()
                    changes[each] = torch.mul(gradient, -self.rate, out=piece.view(each.shape))
                deltas[index] = self._binding.flatten(self.layout.layers[index], changes, flat).numpy()
        return deltas

    @contextmanager
    def _quick_parts(self) -> Iterator[None]:
        from transformers.activations import NewGELUActivation

        # The same function, in one pass in place of eight.
        gelu = partial(functional.gelu, approximate="tanh")
        lent: dict[nn.Module, Any] = {
            part: gelu for part in self.module.modules() if type(part) is NewGELUActivation
        }
        # bfloat16 is slower than float32 on a processor that must emulate it.
        lent |= self._halved_maps() if torch.cpu.get_capabilities().get("avx512_bf16") else {}
        try:
            for part, forward in lent.items():
                part.forward = forward
            yield
        finally:
            for part in lent:
                del part.forward

    def _halved_maps(self) -> dict[nn.Module, _Halved]:
        from transformers.pytorch_utils import Conv1D

        if not self._halved:
            head = self.module.get_output_embeddings()  # type: ignore[operator]
            maps = (part for part in self.module.modules() if type(part) in (nn.Linear, Conv1D))
            self._halved = {part: _Halved(part, part is head) for part in maps}
        elif self._is_stale:
            trained = {each for own in self.parameters for each in own}
            for halved in self._halved.values():
                if halved.part.weight in trained:
                    halved.refresh()
        self._is_stale = False
        return self._halved
