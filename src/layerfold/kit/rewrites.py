"""Some of PyTorch's operators in terms of others. `NotImplemented` leaves a call as it is."""

from typing import Any

import torch
from torch import Tensor, nn

aten: Any = torch.ops.aten


def _convolution(x: Tensor, weight: Tensor, bias: Tensor | None, *options: Any) -> Any:
    """A short convolution over time as shifted products."""
    stride, padding, dilation, transposed, _, groups = options
    if x.dim() != 3 or transposed or stride != [1]:
        return NotImplemented
    x = torch.unflatten(nn.functional.pad(x, (padding[0], padding[0])), 1, (groups, -1))
    weight, taps = torch.unflatten(weight, 0, (groups, -1)), weight.shape[-1]
    length = x.shape[-1] - dilation[0] * (taps - 1)
    first, *rest = (weight[..., k] @ x.narrow(-1, k * dilation[0], length) for k in range(taps))
    total = sum(rest, first).flatten(1, 2)
    return total if bias is None else total + bias[:, None]


def _solve_triangular(
    matrix: Tensor, given: Tensor, *, upper: bool, left: bool = True, unitriangular: bool = False
) -> Any:
    """Inverts ever larger blocks along the diagonal. A series in the matrix's powers would cancel badly."""
    if upper or not left or not unitriangular:
        return NotImplemented
    places, inverse = torch.arange(size := matrix.shape[-1]), torch.eye(size)
    for level in range((size - 1).bit_length()):
        blocks = places // 2**level
        corners = (blocks[:, None] == blocks + 1) & (blocks % 2 == 0)
        inverse = inverse - inverse @ (matrix * corners.float()) @ inverse
    return inverse @ given


def _search_sorted(rising: Tensor, values: Tensor, **options: Any) -> Any:
    if options.get("sorter") is not None:
        return NotImplemented
    is_right = options.get("right") or options.get("side") == "right"
    before = (torch.le if is_right else torch.lt)(rising[..., None, :], values[..., None])
    return before.sum(-1).reshape(values.shape).to(torch.int32 if options.get("out_int32") else torch.int64)


EXPORTABLE: dict[Any, Any] = {
    aten.convolution.default: _convolution,
    aten.linalg_solve_triangular.default: _solve_triangular,
    aten.searchsorted.Tensor: _search_sorted,
}
"""The exporter lacks these, or their gradients."""

FASTER = {
    aten.pow.Tensor_Scalar: lambda x, exponent: x.clone() if exponent == 1 else NotImplemented,
    aten.threshold_backward.default: lambda gradient, x, threshold: gradient * (x > threshold).to(x.dtype),
}
"""The gradients of a square and of ReLU. The runtime takes their Pow and Where one value at a time."""
