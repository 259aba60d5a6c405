"""Finds the steps that a phone takes itself, a few rows at a time: look-ups, products and the head."""

from typing import Any, NamedTuple

import torch
from torch import fx

from layerfold.kit.plan import Unsupported
from layerfold.kit.tracing import Trace, aten, operator


class Found(NamedTuple):
    input: fx.Node
    matrix: fx.Node
    bias: fx.Node | None
    transposed: bool


def table_of(trace: Trace, node: fx.Node) -> fx.Node | None:
    if operator(node) is not aten.embedding or trace.source(node.args[1]) is not trace.tokens:
        return None
    table = trace.source(node.args[0])
    is_whole = trace.values[table].shape == trace.values[node.all_input_nodes[0]].shape
    return table if table in trace.names and table not in trace.trained and is_whole else None


def product_of(trace: Trace, node: fx.Node) -> Found | None:
    """None also for a trained matrix that has another use, whose gradient is not one product."""
    if operator(node) not in (aten.mm, aten.addmm) or node.kwargs:
        return None
    arguments: Any = node.args
    *added, rows, operand = arguments
    matrix, shape = trace.source(operand), trace.values[operand].shape
    is_turned = operator(matrix) in (aten.t, aten.transpose, aten.permute) and _turns(trace, matrix)
    if is_turned:
        matrix, shape = (
            trace.source(matrix.args[0]),
            shape[::-1] if trace.values[matrix].shape == shape else (),
        )
    bias = trace.source(added[0]) if added else None
    if rows not in trace.activations or matrix not in trace.names or trace.values[matrix].shape != shape:
        return None
    if bias and (bias not in trace.names or trace.values[bias].shape != trace.values[node].shape[1:]):
        return None
    if matrix in trace.trained and not trace.is_alone(matrix):
        return None
    return Found(trace.source(rows), matrix, bias, transposed=not is_turned)


def _turns(trace: Trace, node: fx.Node) -> bool:
    value, before = trace.values[node], trace.values[node.all_input_nodes[0]]
    return bool(before.dim() == 2 and torch.equal(value, before.T))


def head_of(trace: Trace) -> tuple[Found, float, float | None]:
    """The last product, and the scale and cap that follow it."""
    after: list[fx.Node] = []
    node = trace.source(trace.logits)
    while operator(node) in (aten.mul, aten.div, aten.tanh, aten.add):
        after.insert(0, node)
        node = trace.source(node.args[0])
    if not (found := product_of(trace, node)) or found.transposed:
        raise Unsupported(
            f"its logits come from {node.target}, and not from one matrix with a row for each word. If that "
            "matrix is the embedding too, give it to --freeze at `init`"
        )
    if after and operator(after[0]) is aten.add and not found.bias:
        bias = after[0].args[1]
        if isinstance(bias, fx.Node) and trace.source(bias) in trace.names:
            found, after = found._replace(bias=trace.source(bias)), after[1:]
    factors = [1.0]
    for each in after:
        number = each.args[-1]
        if operator(each) is aten.tanh and len(factors) == 1:
            factors.append(1.0)
        elif operator(each) in (aten.mul, aten.div) and isinstance(number, int | float) and not each.kwargs:
            factors[-1] *= number if operator(each) is aten.mul else 1 / number
        else:
            raise Unsupported(f"{each.target} follows its head")
    return found, factors[0], factors[1] if len(factors) > 1 else None
