"""Quicker arithmetic for a rehearsed phone. journal/rehearsals.md says what each shortcut gains and costs.

A rehearsal takes only those that leave an update nearly as it was, which it tries on the model and the text.
"""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from typing import Any, NamedTuple

import torch
from torch import Tensor, nn
from torch.nn import functional

from layerfold.client.training_loss import next_token_logits

_MOST_TOKENS = 512
"""In one pass. More gain little, and their logits take much memory."""
_NO_TOKEN = -1


class Shortcuts(NamedTuple):
    merges_steps: bool = False
    """All of a phone's windows go through the model together, as if its steps did not move the weights."""
    halves_head: bool = False
    """The output head's product is taken in bfloat16. This needs `merges_steps`, as does the next."""
    halves_blocks: bool = False

    def __str__(self) -> str:
        if not self.merges_steps:
            return "exactly as a phone does"
        products = "products" if self.halves_blocks else "the head's product"
        return "with their steps merged" + f", and {products} in bfloat16" * self.halves_head


def worth_trying() -> list[Shortcuts]:
    """The quickest first. bfloat16 is slower than float32 on a processor that must emulate it."""
    halved = [Shortcuts(True, True, True), Shortcuts(True, True)]
    return [*halved * bool(torch.cpu.get_capabilities().get("avx512_bf16")), Shortcuts(True)]


def merged(windows: Sequence[Tensor]) -> list[Tensor]:
    """Batches for `summed_loss`. A short window is filled up at its end, where a causal model never looks."""
    rows = [window[0] for window in windows]
    count = max(1, _MOST_TOKENS // max(map(len, rows), default=1))
    return [
        nn.utils.rnn.pad_sequence(rows[start : start + count], batch_first=True, padding_value=_NO_TOKEN)
        for start in range(0, len(rows), count)
    ]


def summed_loss(module: nn.Module, batch: Tensor) -> Tensor:
    """The sum of its windows' mean losses, so that one step on it adds up a step on each."""
    wanted = batch[:, 1:]
    shares = (wanted != _NO_TOKEN) / (wanted != _NO_TOKEN).sum(1, keepdim=True)
    logits = next_token_logits(module, batch[:, :-1].clamp(min=0)).flatten(0, 1)
    loss: Tensor = _CrossEntropy.apply(logits, wanted.clamp(min=0).reshape(-1, 1), shares.reshape(-1, 1))  # type: ignore[no-untyped-call]
    return loss


class _CrossEntropy(torch.autograd.Function):
    """It makes one array of the logits' size and type, where the library's makes four of float32."""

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


class Quickened:
    """Lends a module's linear maps and activations their quicker forms, for the length of a block."""

    def __init__(self, module: Any, trained: set[Tensor]) -> None:
        self._module = module
        self._trained = trained
        self._halved: dict[nn.Module, _Halved] = {}
        self._stale: set[nn.Module] = set()

    def note_new_weights(self) -> None:
        self._stale = {part for part in self._halved if part.weight in self._trained}

    @contextmanager
    def taking(self, shortcuts: Shortcuts) -> Iterator[None]:
        from transformers.activations import NewGELUActivation
        from transformers.pytorch_utils import Conv1D

        head, lent = self._module.get_output_embeddings(), dict[nn.Module, Any]()
        for part in self._module.modules():
            is_wanted = shortcuts.halves_head if part is head else shortcuts.halves_blocks
            if type(part) in (nn.Linear, Conv1D) and is_wanted:
                lent[part] = self._fresh(part, part is head)
            elif type(part) is NewGELUActivation:  # The same function, in one pass in place of eight.
                lent[part] = partial(functional.gelu, approximate="tanh")
        try:
            for part, forward in lent.items():
                part.forward = forward
            yield
        finally:
            for part in lent:
                del part.forward

    def _fresh(self, part: nn.Module, is_head: bool) -> _Halved:
        if part not in self._halved:
            self._halved[part] = _Halved(part, is_head)
            self._stale.add(part)
        if part in self._stale:
            self._halved[part].refresh()
            self._stale.remove(part)
        return self._halved[part]
