"""Takes a loss's gradients, under the PyTorch features that would otherwise lose them without an error."""

from collections.abc import Callable, Iterable
from contextlib import ExitStack
from contextvars import ContextVar
from typing import Any

import torch
import torch.utils.checkpoint
from torch import Tensor, nn

from layerfold.errors import LayerfoldError

_is_watching = ContextVar("is_watching", default=False)
_warn_if_cut_off = torch.utils.checkpoint.check_backward_validity


class _CutOff(Exception):
    """A reentrant checkpoint would give its weights no gradients."""


def _raise_if_cut_off(inputs: Iterable[Any]) -> None:
    if not _is_watching.get():
        _warn_if_cut_off(inputs)
    elif not any(each.requires_grad for each in inputs if torch.is_tensor(each)):
        raise _CutOff


# PyTorch only warns, and the filter that would raise its warning is one that any thread can take away.
torch.utils.checkpoint.check_backward_validity = _raise_if_cut_off


class Forward:
    """Runs a loss so that every parameter which requires a gradient is in its graph."""

    def __init__(self, module: nn.Module) -> None:
        self._module = module
        self._reentrant = False

    def __call__(self, loss: Callable[[], Tensor]) -> Tensor:
        # Autocast keeps its 16-bit copies of the weights until its block ends, and would miss every step.
        torch.clear_autocast_cache()
        try:
            with ExitStack() as hooks:
                hooks.callback(_is_watching.reset, _is_watching.set(True))
                if self._reentrant:
                    self._track_inputs(hooks)
                return loss()
        except _CutOff:
            if self._reentrant:
                raise LayerfoldError(
                    "a reentrant checkpoint hides the gradients of its weights: pass use_reentrant=False"
                ) from None
        self._reentrant = True
        return self(loss)

    def _track_inputs(self, hooks: ExitStack) -> None:
        """A reentrant checkpoint goes back only if an input needs a gradient, and frozen layers give none."""
        zero = torch.zeros((), requires_grad=True)

        def tracked(value: Any) -> Any:
            untracked = torch.is_tensor(value) and value.is_floating_point() and not value.requires_grad
            return value + zero if untracked and torch.is_grad_enabled() else value

        hooks.enter_context(self._module.register_forward_pre_hook(lambda _, args: (*map(tracked, args),)))
        for part in self._module.modules():
            if any(True for _ in part.parameters(recurse=False)):
                hooks.enter_context(part.register_forward_hook(lambda _, __, output: tracked(output)))
