"""The loss of a Hugging Face causal language model."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

import torch
from torch import Tensor, nn
from torch.nn import functional

from layerfold.errors import LayerfoldError


def next_token_loss(module: nn.Module) -> Callable[[Tensor], Tensor]:
    """For `Trainer`. A model's own `labels=` will not do, since some types shift them and others do not."""
    return lambda ids: _cross_entropy(next_token_logits(module, ids[:, :-1]).float(), ids[:, 1:])


def next_token_logits(module: nn.Module, ids: Tensor) -> Tensor:
    """Those that follow each of `ids`. A prompt-tuning adapter puts places of its own before them."""
    logits: Tensor = module(ids, use_cache=False).logits
    return logits[:, -ids.shape[1] :]


def _cross_entropy(logits: Tensor, wanted: Tensor) -> Tensor:
    return functional.cross_entropy(logits.flatten(0, 1), wanted.flatten())


@contextmanager
def refusing_to_copy(module: nn.Module) -> Iterator[None]:
    """Raises if the module is given its input as `labels`, and its loss rewards giving that input back."""

    def check(_: nn.Module, args: tuple[Any, ...], named: dict[str, Any], output: Any) -> None:
        ids, labels = args[0] if args else named.get("input_ids"), named.get("labels")
        if labels is None or labels is not ids or not hasattr(output, "logits"):
            return
        logits, loss = output.logits.detach(), output.loss.detach().float()
        if logits.shape[:2] != ids.shape:
            return
        copying, predicting = _cross_entropy(logits, ids), _cross_entropy(logits[:, :-1].float(), ids[:, 1:])
        if torch.isclose(loss, predicting):
            hook.remove()
        elif torch.isclose(loss, copying.float()):
            raise LayerfoldError(
                "this model does not shift `labels`, so its loss teaches it to copy its input: give the "
                "trainer `layerfold.client.training_loss.next_token_loss(module)`"
            )

    with module.register_forward_hook(check, with_kwargs=True) as hook:
        yield
