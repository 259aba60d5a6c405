"""A language model as one ONNX graph that goes on from cached keys and values. phone/README.md defines it."""

from typing import Any

import onnx
import torch
import transformers
from onnxscript import optimizer
from torch import Tensor, nn

INPUTS = ("tokens", "positions", "mask", "cache", "wanted")
OUTPUTS = ("chances", "new_cache")
HIDDEN = -1e30
"""In the mask."""
_OPSET, _IR_VERSION = 18, 9


class Step(nn.Module):
    """Reads some tokens, each of which sees those that its row of the mask allows. So they may be a tree."""

    def __init__(self, model: Any) -> None:
        super().__init__()
        self.model = model
        with torch.no_grad():
            layers = model(input_ids=torch.zeros(1, 1, dtype=torch.int64), use_cache=True).cache.layers
        self.shapes = [tuple(part.shape[1::2]) for layer in layers for part in (layer.keys, layer.values)]
        """Of each layer's keys and then its values: the heads, and their width."""
        self.widths = [heads * width for heads, width in self.shapes]

    def forward(
        self, tokens: Tensor, positions: Tensor, mask: Tensor, cache: Tensor, wanted: Tensor
    ) -> tuple[Tensor, Tensor]:
        parts = [
            part.reshape(1, cache.shape[0], *shape).transpose(1, 2)
            for part, shape in zip(torch.split(cache, self.widths, 1), self.shapes, strict=True)
        ]
        logits = self.model(
            input_ids=tokens[None],
            position_ids=positions[None],
            attention_mask=mask[None, None],
            cache=(kept := _Cache(parts)),
            logits_to_keep=wanted,
            use_cache=True,
        ).logits
        return logits[0].softmax(1), torch.cat([part[0].transpose(0, 1).flatten(1) for part in kept.added], 1)


class _Cache(transformers.DynamicCache):
    """A cache that gives back only what is new, so that no call copies the rest out."""

    def __init__(self, parts: list[Tensor]) -> None:
        super().__init__()
        self._parts = parts
        self.added = list(parts)

    def get_seq_length(self, layer_idx: int = 0) -> int:
        return self._parts[0].shape[2]

    def update(self, keys: Tensor, values: Tensor, layer: int, *_: Any, **__: Any) -> tuple[Tensor, Tensor]:  # type: ignore[override]
        self.added[2 * layer : 2 * layer + 2] = keys, values
        return torch.cat([self._parts[2 * layer], keys], 2), torch.cat(
            [self._parts[2 * layer + 1], values], 2
        )


def exported(step: Step) -> onnx.ModelProto:
    """With plain names, and none of the exporter's notes, which hold local paths."""
    new, cached, wanted = 5, 3, 2
    arguments = (
        torch.zeros(new, dtype=torch.int64),
        torch.arange(new),
        torch.zeros(new, cached + new),
        torch.zeros(cached, sum(step.widths)),
        torch.arange(wanted),
    )
    free = torch.export.Dim.DYNAMIC
    program: Any = torch.onnx.export(
        step.eval(),
        arguments,
        input_names=INPUTS,
        output_names=OUTPUTS,
        dynamic_shapes=[{0: free}, {0: free}, {0: free, 1: free}, {0: free}, {0: free}],
        opset_version=_OPSET,
        optimize=False,  # It takes 1e-8 for 0, and so drops the epsilon of some norms.
        verbose=False,
    )
    optimizer.inline(program.model)
    optimizer.fold_constants(program.model, onnx_shape_inference=True)
    optimizer.remove_unused_nodes(program.model)
    whole = program.model_proto.graph
    graph = onnx.GraphProto(name="layerfold")
    for each in whole.initializer:
        graph.initializer.append(onnx.numpy_helper.from_array(onnx.numpy_helper.to_array(each), each.name))
    for node in whole.node:
        graph.node.add(op_type=node.op_type, input=node.input, output=node.output, attribute=node.attribute)
    for ports, own in (whole.input, graph.input), (whole.output, graph.output):
        own.extend(onnx.ValueInfoProto(name=each.name, type=each.type) for each in ports)
    opsets = [onnx.helper.make_opsetid("", _OPSET)]
    return onnx.helper.make_model(graph, opset_imports=opsets, ir_version=_IR_VERSION)
