"""Each phone's own gradient on any PyTorch model, from one pass over a batch of many phones."""

import threading
from collections.abc import Iterator
from functools import partial

import ml_dtypes
import numpy as np
import torch
from torch import Tensor, nn
from torch.nn import functional

from benchmarks.study.engine import Engine, Terms
from benchmarks.study.subjects import Subject
from layerfold.protocol import codes
from layerfold.protocol.weights import Floats, join, split

WINDOW = 32


class Autograd(Engine):
    at_once = 16

    def __init__(self, subject: Subject, threads: int = 1) -> None:
        tensors = {name: tensor.numpy() for name, tensor in subject.module.state_dict().items()}
        layout, self._logits = subject.layout, subject.logits
        super().__init__(
            layout, np.concatenate([join(each, tensors) for each in layout.layers]), WINDOW, threads
        )
        torch.set_num_threads(1)
        module = subject.module.to(subject.dtype).requires_grad_(False)
        self._parameters = [
            [module.get_parameter(each.name) for each in layer.tensors] for layer in layout.layers
        ]
        self._own = threading.local()
        for index, layer in enumerate(layout.layers):
            for owner in {tensor.name.rpartition(".")[0] for tensor in layer.tensors}:
                module.get_submodule(owner).register_forward_hook(partial(self._note, index))

    def load(self, layer: int, flat: Floats) -> None:
        for parameter, values in self._views(layer, flat).items():
            parameter.copy_(values)

    def _forward(self, tokens: np.ndarray, lowest: int) -> Tensor:
        self._own.calls = {layer: [] for layer in range(lowest, len(self._parameters))}
        rows = torch.from_numpy(tokens.astype(np.int64)).flatten(0, 1)
        logits = self._logits(rows[:, :-1]).flatten(0, 1).float()
        each = functional.cross_entropy(logits, rows[:, 1:].flatten(), reduction="none")
        return each.view(len(tokens), -1).mean(1)

    def _backward(self, tokens: np.ndarray, lowest: int) -> None:
        """Leaves each module's input, and the way downhill at its output, by phone, token and feature."""
        loss = -self._forward(tokens, lowest).sum()
        outputs = [output for calls in self._own.calls.values() for _, _, output in calls]
        downhill = dict(zip(outputs, torch.autograd.grad(loss, outputs), strict=True))
        for calls in self._own.calls.values():
            calls[:] = [
                (
                    module,
                    *(each.reshape(len(tokens), -1, each.shape[-1]) for each in (given, downhill[output])),
                )
                for module, given, output in calls
            ]

    def _losses(self, thread: int, tokens: np.ndarray) -> Floats:
        return self._forward(tokens, len(self._parameters)).numpy()

    def _add_all(self, thread: int, tokens: np.ndarray) -> None:
        self._backward(tokens, 0)
        for layer, total in enumerate(self.by_layer(self._totals[thread])):
            total += self._gradient(layer, slice(None))

    def _pass(self, thread: int, tokens: np.ndarray, lowest: np.ndarray) -> Floats:
        self._backward(tokens, int(lowest.min()))
        squares = np.zeros((len(tokens), len(self._parameters)), np.float32)
        for layer, calls in self._own.calls.items():
            for module, given, downhill in calls:
                x, dy = given.float(), downhill.float()
                squares[:, layer] += sum(g.square().sum(1).numpy() for _, g in _of_vectors(module, x, dy))
                if module.weight.ndim == 2:
                    squares[:, layer] += ((x @ x.mT) * (dy @ dy.mT)).sum((1, 2)).abs().numpy()
        return np.sqrt(squares) * (np.arange(squares.shape[1]) >= lowest[:, None])

    def _upload(self, thread: int, terms: Terms, scales, weights, pushes) -> np.ndarray:
        found, totals = np.zeros((3, *scales.shape), np.float32), self.by_layer(self._totals[thread])
        for phone, layer in zip(*np.nonzero(scales), strict=True):
            delta = self._gradient(layer, slice(phone, phone + 1))
            if pushes[phone]:
                delta += pushes[phone] * self.by_layer(terms.push)[layer]
            delta *= np.float32(scales[phone, layer])
            for tensor in split(self.layout.layers[layer], delta).values() if terms.is_coded else ():
                tensor[...] = through_codes(tensor)
            norm = found[0, phone, layer] = np.linalg.norm(delta)
            if terms.probes is not None:
                found[1:, phone, layer] = [delta @ self.by_layer(row)[layer] for row in terms.probes]
            delta *= np.float32(weights[phone, layer] * min(1, terms.clips[layer] / (norm or 1)))
            totals[layer] += delta
        return found

    def _gradient(self, layer: int, phones: slice) -> Floats:
        flat = np.empty(self.layout.layers[layer].size, np.float32)
        views = self._views(layer, flat)
        for module, given, downhill in self._own.calls[layer]:
            x, dy = given[phones].flatten(0, 1), downhill[phones].flatten(0, 1)
            for parameter, gradient in _of_vectors(module, x, dy):
                views[parameter].copy_(gradient)
            if module.weight.ndim == 2:  # A linear map may be stored either way round.
                views[module.weight].copy_(dy.T @ x if isinstance(module, nn.Linear) else x.T @ dy)
        return flat

    def _views(self, layer: int, flat: Floats) -> dict[Tensor, Tensor]:
        tensors = split(self.layout.layers[layer], flat).values()
        return dict(zip(self._parameters[layer], map(torch.from_numpy, tensors), strict=True))

    def _note(self, layer: int, module: nn.Module, inputs: tuple[Tensor], output: Tensor) -> Tensor | None:
        calls = getattr(self._own, "calls", {}).get(layer)
        if calls is None:
            return None
        output = output if output.requires_grad else output.detach().requires_grad_()
        calls.append((module, inputs[0].detach(), output))
        return output.clone()  # The model may change it in place.


def through_codes(tensor: Floats) -> np.ndarray:
    if codes.is_worth_packing(tensor.shape):
        return codes.decode_int4(codes.encode_factored(tensor), tensor.shape)
    return tensor.astype(ml_dtypes.bfloat16)


def _of_vectors(module: nn.Module, given: Tensor, downhill: Tensor) -> Iterator[tuple[Tensor, Tensor]]:
    """The gradients of a bias, and of a norm's gains."""
    if getattr(module, "bias", None) is not None:
        yield module.bias, downhill.sum(-2)
    if isinstance(module, nn.LayerNorm):
        normed = functional.layer_norm(given, given.shape[-1:], eps=module.eps)
        yield module.weight, (normed * downhill).sum(-2)
    elif module.weight.ndim == 1:
        normed = functional.rms_norm(given, given.shape[-1:], eps=module.variance_epsilon)
        yield module.weight, (normed * downhill).sum(-2)
