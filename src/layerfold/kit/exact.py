"""Runs a float32 model in float64, to tell a wrong kit from a model that magnifies rounding."""

from collections.abc import Callable
from typing import Any

import torch
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_map


def _widened(value: Any) -> Any:
    if isinstance(value, torch.Tensor) and value.dtype == torch.float32:
        return value.double()
    return torch.float64 if value is torch.float32 else value


class InFloat64(TorchFunctionMode):
    """`module.double()` would not do: models ask for float32 by name, in softmax and in their norms."""

    def __torch_function__(
        self, function: Callable[..., Any], types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        args, kwargs = tree_map(_widened, (args, kwargs or {}))
        result = (torch.Tensor.double if function is torch.Tensor.float else function)(*args, **kwargs)
        return _widened(result)
