"""Turns pieces of a trace into ONNX models: one that runs a piece, and one that gives its gradients.

Input N is `iN` and output N is `oN`. The backward model takes the gradient of output N as `cN`, and gives
that of input N as `gN`. Each takes only the inputs that it reads.
"""

import itertools
from collections.abc import Iterator, Mapping, Sequence
from importlib import resources
from typing import Any, NamedTuple

import onnx
import torch
from onnx import helper
from onnxscript import optimizer
from torch import Tensor, fx
from torch._decomp import core_aten_decompositions
from torch.fx.experimental.proxy_tensor import make_fx

from layerfold.kit import rewrites
from layerfold.kit.plan import Unsupported

_OPSET, _IR_VERSION = 20, 10
OPERATORS = frozenset(resources.files(__package__).joinpath("operators.txt").read_text().split())
"""All that a phone will run. None loops, draws at random or touches a file."""


class Piece(NamedTuple):
    function: fx.GraphModule
    inputs: Sequence[Tensor]
    wanted: Sequence[int]
    """The inputs whose gradients are needed."""


def export(pieces: Sequence[Piece]) -> dict[str, bytes]:
    """Each call of the exporter costs seconds, so all pieces go through it together, and are parted after."""
    with torch.no_grad():
        cotangents = [[torch.zeros(y.shape) for y in piece.function(*piece.inputs)] for piece in pieces]
    examples = (x for piece, given in zip(pieces, cotangents, strict=True) for x in (*piece.inputs, *given))
    arguments = tuple(each.clone(memory_format=torch.contiguous_format) for each in examples)

    def together(*values: Tensor) -> tuple[Tensor, ...]:
        remaining = iter(values)
        return tuple(result for piece in pieces for result in _both_ways(piece, remaining))

    rules: Any = core_aten_decompositions()
    rules.update(rewrites.FASTER)
    traced = make_fx(together, rules)(*arguments)
    whole = _exported(traced, arguments)
    takes, gives, models = iter(whole.input), iter(whole.output), {}
    for number, (piece, given) in enumerate(zip(pieces, cotangents, strict=True)):
        inputs = {f"i{n}": next(takes) for n in range(len(piece.inputs))}
        inputs |= {f"c{n}": next(takes) for n in range(len(given))}
        models[f"forward/{number}"] = _part(whole, inputs, {f"o{n}": next(gives) for n in range(len(given))})
        if piece.wanted:
            models[f"backward/{number}"] = _part(whole, inputs, {f"g{n}": next(gives) for n in piece.wanted})
    return models


def _exported(traced: fx.GraphModule, arguments: tuple[Tensor, ...]) -> onnx.GraphProto:
    """The exporter's own optimiser takes 1e-8 for 0, and so drops the epsilon of some norms."""
    program: Any = torch.onnx.export(
        traced.eval(), arguments, opset_version=_OPSET, optimize=False, verbose=False
    )
    optimizer.inline(program.model)
    optimizer.fold_constants(program.model, onnx_shape_inference=True)
    return program.model_proto.graph


def _both_ways(piece: Piece, values: Iterator[Tensor]) -> list[Tensor]:
    inputs = [next(values).detach().requires_grad_(n in piece.wanted) for n in range(len(piece.inputs))]
    with torch.enable_grad():
        outputs = piece.function(*inputs)
        pairs = [(y, c) for y, c in zip(outputs, values, strict=False) if y.requires_grad]
        wanted = [inputs[n] for n in piece.wanted]
        if pairs:
            ys, cotangents = zip(*pairs, strict=True)
            gradients = list(torch.autograd.grad(ys, wanted, cotangents, materialize_grads=True))
        else:
            gradients = [torch.zeros_like(each) for each in wanted]
    return [each.detach() for each in (*outputs, *gradients)]


def _part(
    whole: onnx.GraphProto,
    inputs: Mapping[str, onnx.ValueInfoProto],
    outputs: Mapping[str, onnx.ValueInfoProto],
) -> bytes:
    """What leads to `outputs`, with plain names and none of the exporter's notes, which hold local paths."""
    needed, nodes = {each.name for each in outputs.values()}, list[onnx.NodeProto]()
    for node in reversed(whole.node):
        if needed.intersection(node.output):
            if node.domain or node.op_type not in OPERATORS:
                raise Unsupported(f"it needs the operator {node.op_type}, which phones do not run")
            nodes.insert(0, node)
            needed.update(filter(None, node.input))
    names, numbers = {"": ""} | {each.name: name for name, each in inputs.items()}, itertools.count()

    def plain(old: Sequence[str]) -> list[str]:
        return [names.get(name) or names.setdefault(name, f"v{next(numbers)}") for name in old]

    graph, stored = onnx.GraphProto(name="kit"), dict[bytes, str]()
    for constant in whole.initializer:
        if constant.name in needed:  # A recurrence repeats one for each token, so equal ones are stored once.
            tensor = onnx.numpy_helper.from_array(onnx.numpy_helper.to_array(constant))
            if (content := tensor.SerializeToString()) not in stored:
                stored[content] = tensor.name = plain([constant.name])[0]
                graph.initializer.append(tensor)
            names[constant.name] = stored[content]
    for node in nodes:
        graph.node.add(
            op_type=node.op_type, input=plain(node.input), output=plain(node.output), attribute=node.attribute
        )
    for name, each in outputs.items():
        graph.node.add(op_type="Identity", input=plain([each.name]), output=[name])
        graph.output.add(name=name, type=each.type)
    for name, each in inputs.items():
        if each.name in needed:
            graph.input.add(name=name, type=each.type)
    model = helper.make_model(graph, opset_imports=[helper.make_opsetid("", _OPSET)], ir_version=_IR_VERSION)
    return bytes(model.SerializeToString())
