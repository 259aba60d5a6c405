"""Runs a kit in the plainest way, with everything in memory. It is the twin of the phone library's passes."""

import os
from collections import defaultdict
from collections.abc import Mapping
from functools import cache
from typing import Any

import numpy as np
from numpy.typing import NDArray

from layerfold.kit.limits import MOST_ARENA_BYTES
from layerfold.kit.plan import Graph, Kit, Lookup, Product
from layerfold.protocol.weights import Floats

os.environ["ORT_DISABLE_TELEMETRY"] = (
    "1"  # The runtime reads it as it starts, and reports to its maker without.
)
import onnxruntime


@cache
def _as_on_a_phone() -> onnxruntime.SessionOptions:
    """As in the library's `runtime.cpp`, all graphs work in one bounded arena."""
    memory = onnxruntime.OrtMemoryInfo(
        "Cpu", onnxruntime.OrtAllocatorType.ORT_ARENA_ALLOCATOR, 0, onnxruntime.OrtMemType.DEFAULT
    )
    onnxruntime.create_and_register_allocator(memory, onnxruntime.OrtArenaCfg(MOST_ARENA_BYTES, -1, -1, -1))
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads, options.log_severity_level, options.enable_mem_pattern = 1, 4, False
    options.add_session_config_entry("session.use_env_allocators", "1")
    options.add_session_config_entry(
        "optimization.disable_specified_optimizers", "ConstantFolding;GatherSliceToSplitFusion"
    )
    return options


class Reference:
    def __init__(self, kit: Kit, tensors: Mapping[str, NDArray[Any]]) -> None:
        self._plan, self._tensors = kit.plan, {**tensors, **kit.base}
        self._sessions = {
            name: onnxruntime.InferenceSession(data, _as_on_a_phone()) for name, data in kit.graphs.items()
        }

    def run(self, batch: NDArray[np.int64]) -> tuple[float, dict[str, Floats]]:
        """The loss of `batch[sequences, length]`, and its gradient for each tensor that has one."""
        plan, head = self._plan, self._plan.head
        tokens, targets = np.zeros((2, plan.sequences, plan.window), np.int64) - [[[0]], [[1]]]
        count, self._length = len(batch), batch.shape[1] - 1
        tokens[:count, : self._length], targets[:count, : self._length] = batch[:, :-1], batch[:, 1:]
        self._values: dict[int | None, NDArray[Any]] = {None: tokens}
        self._gradients: dict[int | str | None, Any] = defaultdict(float)
        last = Product(head.tensor, head.bias, False, head.input, len(plan.slots))
        steps = [*(step for block in plan.blocks for step in block), last]
        for step in steps:
            self._forward(step)
        loss, self._gradients[last.output] = self._loss(self._values[last.output], targets.ravel())
        for step in reversed(steps):
            self._backward(step)
        return loss, {name: each for name, each in self._gradients.items() if isinstance(name, str)}

    def _loss(self, products: Floats, targets: NDArray[np.int64]) -> tuple[float, Floats]:
        head, places = self._plan.head, np.flatnonzero(targets >= 0)
        logits, slopes = head.scale * products[places].astype(np.float64), head.scale
        if head.cap:
            logits, slopes = head.cap * np.tanh(logits), slopes * head.cap * (1 - np.tanh(logits) ** 2)
        logits -= logits.max(1, keepdims=True)
        logits -= np.log(np.exp(logits).sum(1, keepdims=True))
        wanted, errors = (np.arange(len(places)), targets[places]), np.exp(logits)
        errors[wanted] -= 1
        gradient = np.zeros_like(products)
        gradient[places] = errors * slopes / len(places)
        return -logits[wanted].mean(), gradient.ravel()

    def _forward(self, step: Lookup | Product | Graph) -> None:
        if isinstance(step, Lookup):
            self._values[step.output] = self._value(step.tensor)[self._values[None]]
        elif isinstance(step, Product):
            rows, matrix = self._operands(step)
            self._values[step.output] = self._unpadded(
                rows @ matrix + (self._value(step.bias) if step.bias else 0)
            )
        else:
            self._values |= zip(step.outputs, self._run("forward", step).values(), strict=True)

    def _backward(self, step: Lookup | Product | Graph) -> None:
        if isinstance(step, Product):
            rows, matrix = self._operands(step)
            given = self._unpadded(self._cotangent(step.output).reshape(len(rows), -1))
            self._gradients[step.input] += (given @ matrix.T).ravel()
            self._gradients[step.tensor] += (rows.T @ given if step.transposed else given.T @ rows).ravel()
            self._gradients[step.bias] += given.sum(0) if step.bias else 0
        elif isinstance(step, Graph) and f"backward/{step.graph}" in self._sessions:
            for name, gradient in self._run("backward", step).items():
                self._gradients[step.inputs[int(name[1:])]] += gradient.ravel()

    def _operands(self, step: Product) -> tuple[Floats, Floats]:
        matrix = self._value(step.tensor) if step.transposed else self._value(step.tensor).T
        return self._unpadded(self._values[step.input].reshape(-1, len(matrix)).copy()), matrix

    def _unpadded(self, rows: Floats) -> Floats:
        """A phone spends no product on the padding of a lone sequence."""
        if self._plan.sequences == 1 and len(rows) == self._plan.window:
            rows[self._length :] = 0
        return rows

    def _run(self, way: str, step: Graph) -> dict[str, Floats]:
        session, given = self._sessions[f"{way}/{step.graph}"], {}
        for each in session.get_inputs():
            kind, number = each.name[0], int(each.name[1:])
            value = self._cotangent(step.outputs[number]) if kind == "c" else self._value(step.inputs[number])
            given[each.name] = value.reshape(each.shape)
        return dict(zip((each.name for each in session.get_outputs()), session.run(None, given), strict=True))

    def _value(self, source: int | str | None) -> NDArray[Any]:
        return (
            np.asarray(self._tensors[source], np.float32) if isinstance(source, str) else self._values[source]
        )

    def _cotangent(self, slot: int) -> Floats:
        return np.asarray(self._gradients.pop(slot, np.zeros(self._values[slot].size, np.float32)))
