"""Makes a kit, and refuses one that does not train as `Trainer` does."""

import logging
import warnings
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import replace
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor, nn
from torch.nn import functional

from layerfold.client.training import Trainer
from layerfold.errors import LayerfoldError
from layerfold.kit.cutting import cut
from layerfold.kit.exact import InFloat64
from layerfold.kit.hub import tokens_of
from layerfold.kit.limits import check_limits
from layerfold.kit.plan import Kit, Unsupported
from layerfold.kit.reference import Reference
from layerfold.kit.tokenizer import Unfit, portable
from layerfold.kit.tracing import Trace
from layerfold.models import tensor_files
from layerfold.protocol.layout import Layout
from layerfold.protocol.messages import Profile
from layerfold.protocol.weights import Floats

MOST_ERROR = 3e-3
"""As a share of a layer's gradient. Rounding gives half of it on distilgpt2 (`journal/phone-trainer.md`)."""
_TIMES_OWN_ERROR, _MOST_ROUNDING = 3, 0.03
"""Beyond that, a kit may be so many times as far from float64 as the `Trainer` is, up to a third of what
packing an upload loses."""
_NUDGE = 0.02
Tensors = Mapping[str, tensor_files.Tensor]


class Made(NamedTuple):
    kit: Kit
    error: float
    """The worst that the check saw."""
    why_no_strings: str = ""
    """Why apps must tokenize their text themselves, if they must."""


def make_kit(
    module: nn.Module,
    logits_of: Callable[[Tensor], Tensor],
    layout: Layout,
    tensors: Tensors,
    *,
    window: int,
    sequences: int = 1,
    tokenizer: Any = None,
) -> Made:
    """`module` must be in float32. It is left in `eval`, holding `tensors`."""

    def loss(batch: Tensor) -> Tensor:
        return functional.cross_entropy(
            logits_of(batch[:, :-1]).flatten(0, 1).float(), batch[:, 1:].flatten()
        )

    def exact_loss(batch: Tensor) -> Tensor:
        with InFloat64():
            return loss(batch)

    def exact() -> Trainer[Tensor]:
        (wide := Trainer(module, layout, exact_loss, rate=1)).load(others)
        return wide

    trainer = Trainer(module.eval(), layout, loss, rate=1)
    trainer.load(tensors)
    with torch.no_grad(), refusing(f"it does not run on {window} tokens"):
        words = logits_of(torch.zeros(1, window, dtype=torch.int64)).shape[-1]
    rng = np.random.default_rng(0)
    tokens = torch.from_numpy(rng.integers(words, size=(sequences, window)))
    with refusing("it could not be exported"):
        kit = cut(Trace(trainer, tensors, logits_of, tokens))
    why_no_strings = "the model has no tokenizer"
    if tokenizer is not None:
        kit = replace(kit, tokens=tokens_of(tokenizer))
        try:
            kit = replace(kit, tokenizer=portable(tokenizer, kit.tokens.start)._asdict())
            why_no_strings = ""
        except Unfit as unfit:
            why_no_strings = str(unfit)
    check_limits(kit, {name: each.shape for name, each in tensors.items()})
    others = _nudged(trainer, tensors, rng)
    batches = [
        rng.integers(words, size=(sequences, window + 1)),
        rng.integers(words, size=(1, window // 3 + 2)),
    ]
    batches[0][0, 1:5] = (np.arange(4) - 1)[:window] % words  # Special tokens are usually at the ends.
    try:
        trainer.load(others)
        with refusing("its graphs do not run"):
            reference = Reference(kit, others)
            error = max(_compare(trainer, exact, reference, torch.from_numpy(batch)) for batch in batches)
    finally:
        trainer.load(tensors)
    return Made(kit, error, why_no_strings)


def _nudged(trainer: Trainer[Tensor], tensors: Tensors, rng: np.random.Generator) -> Tensors:
    """Weights like a later version's. Zeros move too, or half of a new adapter would have no gradient."""
    moved = dict(tensors)
    for spec in (spec for layer in trainer.layout.layers for spec in layer.tensors):
        if spec.name not in trainer._binding.buffers:
            values = np.asarray(tensors[spec.name], np.float32)
            size = _NUDGE * (float(np.abs(values).mean()) or 1)
            moved[spec.name] = values + size * rng.standard_normal(spec.shape, np.float32)
    return moved


class _Result(NamedTuple):
    loss: float
    gradients: dict[str, Floats]
    """By layer."""

    def errors(self, wanted: "_Result") -> dict[str, float]:
        errors = {"the loss": abs(self.loss - wanted.loss) / max(wanted.loss, 1)}
        for name, gradient in wanted.gradients.items():
            distance = np.linalg.norm(self.gradients[name] - gradient)
            errors[f"the gradient of {name}"] = float(distance / (np.linalg.norm(gradient) or 1))
        return errors


def _of_kit(reference: Reference, layout: Layout, batch: Tensor) -> _Result:
    loss, found = reference.run(batch.numpy())
    parts = {
        one.name: [found.get(spec.name, np.zeros(spec.size)) for spec in one.tensors] for one in layout.layers
    }
    return _Result(loss, {name: np.concatenate(each) for name, each in parts.items()})


def _of_trainer(trainer: Trainer[Tensor], batch: Tensor) -> _Result:
    layers = trainer.layout.layers
    with trainer.training(range(len(layers))):
        loss = float(trainer.loss(batch).detach())
    everything = Profile(budget=len(layers)), [0.0] * len(layers), len(layers), np.random.default_rng(0)
    deltas = trainer.choose_and_train([batch], *everything)
    return _Result(
        loss, {one.name: -deltas.get(n, np.zeros(one.size, np.float32)) for n, one in enumerate(layers)}
    )


def _compare(
    trainer: Trainer[Tensor], exact: Callable[[], Trainer[Tensor]], reference: Reference, batch: Tensor
) -> float:
    got, usual = _of_kit(reference, trainer.layout, batch), _of_trainer(trainer, batch)
    errors, allowed = got.errors(usual), MOST_ERROR
    if MOST_ERROR < max(errors.values()) <= 2 * _MOST_ROUNDING:
        truth = _of_trainer(exact(), batch)
        errors, own = got.errors(truth), max(usual.errors(truth).values())
        allowed = min(max(MOST_ERROR, _TIMES_OWN_ERROR * own), _MOST_ROUNDING)
    for what, error in errors.items():
        if not error <= allowed:
            raise Unsupported(
                f"on other tokens and weights than it was traced with, {what} is off by {error:.2%}, and "
                f"{allowed:.1%} is allowed. Its code may branch on them, look at later tokens, or "
                "magnify rounding"
            )
    return max(errors.values())


@contextmanager
def refusing(what: str, kind: Callable[[str], LayerfoldError] = Unsupported) -> Iterator[None]:
    """PyTorch and the runtime fail on a model that they cannot take in many ways, and at great length."""
    before = logging.root.manager.disable
    logging.disable(logging.WARNING)
    try:
        with warnings.catch_warnings(action="ignore"):
            yield
    except (LayerfoldError, MemoryError):
        raise
    except Exception as error:
        cause: BaseException = error
        while cause.__cause__:
            cause = cause.__cause__
        raise kind(f"{what} ({type(cause).__name__}: {' '.join(str(cause).split()):.300})") from error
    finally:
        logging.disable(before)
