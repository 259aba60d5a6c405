"""Puts a model's matrices into 8 bits, as modules that export to ONNX's standard operators.

Each choice here is measured in journal/runnable-model.md.
"""

from collections.abc import Callable
from typing import NamedTuple

import torch
from torch import Tensor, nn
from transformers.pytorch_utils import Conv1D

_LARGEST_CODE = 127
_LARGEST_TERM = 63
"""Of an input, which so has 7 bits. An x86 processor without VNNI would saturate on 8."""
_ZERO_POINT, _SECOND_TERM = 64, 126
_TINY, _OUTPUTS_TRIED = 1e-12, 2048
_DAMPING, _COLUMNS_AT_ONCE = 0.05, 128


class Inputs(NamedTuple):
    """What a matrix was multiplied by, on some text."""

    mean: Tensor
    covariance: Tensor

    @classmethod
    def of(cls, rows: Tensor) -> "Inputs":
        return cls(rows.mean(0), torch.cov(rows.T))


class Matrix(nn.Module):
    """Stands for `codes * input_scales[:, None] * output_scales`, where the codes are [inputs, outputs]."""

    codes: Tensor
    input_scales: Tensor
    output_scales: Tensor

    def __init__(self, weight: Tensor, seen: Inputs | None, spreads_errors: bool) -> None:
        """`weight` is [inputs, outputs]."""
        super().__init__()
        input_scales = _input_scales(weight, seen.covariance.diagonal() if seen else torch.ones(len(weight)))
        weight = weight / input_scales[:, None]
        output_scales = weight.abs().amax(0).clamp(min=_TINY) / _LARGEST_CODE
        weight /= output_scales
        if seen and spreads_errors:
            _spread_errors(weight, seen.covariance * input_scales * input_scales[:, None])
        self.register_buffer("codes", _rounded(weight).to(torch.int8).contiguous())
        self.register_buffer("input_scales", input_scales)
        self.register_buffer("output_scales", output_scales)


def _input_scales(weight: Tensor, variances: Tensor) -> Tensor:
    """An input that varies widely needs finer steps, but those coarsen the rest. This seeks a balance."""

    def floored(values: Tensor) -> Tensor:
        return values.clamp(min=_TINY + 1e-3 * float(values.mean()))

    def error(scales: Tensor) -> float:
        return float((variances @ scales.square()) * (some / scales[:, None]).amax(0).square().mean())

    some = weight[:, :: -(-weight.shape[1] // _OUTPUTS_TRIED)].abs()
    sizes = floored(some.square().mean(1).sqrt())
    spreads = floored(variances.sqrt())
    return min(
        (sizes**own / spreads**given for own in (0, 0.5, 1) for given in (0, 0.125, 0.25, 0.5)), key=error
    )


def _rounded(values: Tensor) -> Tensor:
    return values.round().clamp_(-_LARGEST_CODE, _LARGEST_CODE)


def _spread_errors(weight: Tensor, covariance: Tensor) -> None:
    """Rounds row by row, and has the later rows make up for each error, as GPTQ does."""
    damped = covariance + (_TINY + _DAMPING * covariance.diagonal().mean()) * torch.eye(len(weight))
    shares = torch.linalg.cholesky(torch.cholesky_inverse(torch.linalg.cholesky(damped)), upper=True)
    for first in range(0, len(weight), _COLUMNS_AT_ONCE):
        end = min(first + _COLUMNS_AT_ONCE, len(weight))
        errors = torch.empty_like(weight[first:end])
        for row in range(first, end):
            weight[row] -= shares[first:row, row] @ errors[: row - first]
            errors[row - first] = (weight[row] - (rounded := _rounded(weight[row]))) / shares[row, row]
            weight[row] = rounded
        weight[end:].addmm_(shares[first:end, end:].T, errors, alpha=-1)


class Product(nn.Module):
    """Only for export. It multiplies in integers, with each input as two terms of 7 bits.

    The usual part of the input goes through the exact matrix, once, into the bias.
    """

    mean: Tensor
    bias: Tensor

    def __init__(self, matrix: Matrix, weight: Tensor, bias: Tensor | None, seen: Inputs | None) -> None:
        super().__init__()
        self.matrix = matrix
        self.register_buffer("mean", seen.mean if seen else torch.zeros(len(weight)))
        self.register_buffer("bias", self.mean @ weight + (0 if bias is None else bias))

    def forward(self, given: Tensor) -> Tensor:
        matrix = self.matrix
        outputs = len(self.bias)
        rows = (given.reshape(-1, 1, len(self.mean)) - self.mean) * matrix.input_scales
        largest = rows.abs().amax(2, keepdim=True) + _TINY
        first = (rows := rows * (_LARGEST_TERM / largest)).round()
        terms = (torch.cat([first, (rows - first) * _SECOND_TERM], 1) + (_ZERO_POINT + 0.5)).to(torch.uint8)
        sums = torch.onnx.ops.symbolic(
            "MatMulInteger",
            (terms, matrix.codes, torch.tensor(_ZERO_POINT, dtype=torch.uint8)),
            dtype=torch.int32,
            shape=(rows.shape[0], 2, outputs),
        )
        steps = largest * (torch.tensor([1, 1 / _SECOND_TERM]) / _LARGEST_TERM)
        whole = steps @ sums.float() * matrix.output_scales + self.bias
        return whole.reshape(*given.shape[:-1], outputs)


class Table(nn.Embedding):
    """An embedding whose matrix may be the head's too."""

    matrix: Matrix

    def forward(self, tokens: Tensor) -> Tensor:
        matrix = self.matrix
        flat = tokens.flatten()
        rows = matrix.codes.index_select(1, flat).float() * matrix.output_scales.index_select(0, flat)
        return (rows.T * matrix.input_scales).reshape(*tokens.shape, len(matrix.input_scales))


def _products(model: nn.Module) -> dict[str, nn.Module]:
    return {name: each for name, each in model.named_modules() if type(each) in (nn.Linear, Conv1D)}


def _inputs(model: nn.Module, run: Callable[[], object]) -> dict[nn.Module, list[Tensor]]:
    rows: dict[nn.Module, list[Tensor]] = {}

    def note(module: nn.Module, given: tuple[Tensor, ...]) -> None:
        rows.setdefault(module, []).append(given[0].flatten(0, -2))

    hooks = [each.register_forward_pre_hook(note) for each in _products(model).values()]
    try:
        run()
    finally:
        for hook in hooks:
            hook.remove()
    return rows


@torch.no_grad()
def shrink(model: nn.Module, run: Callable[[], object]) -> None:
    """Replaces the model's products and embeddings. `run` must run it on typical text."""
    seen = _inputs(model, run)
    matrices = dict[Tensor, Matrix]()
    tables = [each for each in model.modules() if isinstance(each, nn.Embedding)]
    looked_up = {id(each.weight) for each in tables}
    for name, module in _products(model).items():
        stored = module.get_parameter("weight")
        bias = getattr(module, "bias", None)
        weight = stored.T if isinstance(module, nn.Linear) else stored
        inputs = Inputs.of(torch.cat(seen.pop(module))) if module in seen else None
        matrices[stored] = Matrix(weight, inputs, spreads_errors=id(stored) not in looked_up)
        model.set_submodule(name, Product(matrices[stored], weight, bias, inputs))
    for table in tables:
        table.matrix = matrices.get(table.weight) or Matrix(table.weight.T, None, spreads_errors=False)
        own = type(table)  # A subclass may scale the rows, or shift the places.
        table.__class__ = Table if own is nn.Embedding else type(own.__name__, (own, Table), {})
