"""Cuts a trace into a plan. What lies between the products becomes graphs. Nothing knows an architecture."""

from collections import defaultdict
from collections.abc import Sequence
from typing import Any

import torch
from blake3 import blake3
from torch import Tensor, fx, nn

from layerfold.kit import graphs
from layerfold.kit.plan import BASE_PREFIX, Graph, Head, Kit, Lookup, Plan, Product, Step, Unsupported
from layerfold.kit.products import Found, head_of, product_of, table_of
from layerfold.kit.tracing import Trace, aten, needs, operator

Stage = tuple[int, int]
"""A block, and a place in it. Look-ups and products are at even places, and a graph at each odd one."""


def cut(trace: Trace) -> Kit:
    head, scale, cap = head_of(trace)
    cutter = _Cutter(trace, head.input)
    blocks: dict[int, list[Step]] = defaultdict(list)
    for (block, place), nodes in sorted(cutter.outputs.items()):
        blocks[block] += [cutter.graph((block, place))] if place % 2 else map(cutter.own_step, nodes)
    sequences, window = trace.values[trace.tokens].shape
    bias = trace.names[head.bias] if head.bias else None
    plan = Plan(
        sequences=sequences,
        window=window,
        slots=tuple(trace.values[node].numel() for node in cutter.slots),
        blocks=tuple(map(tuple, blocks.values())),
        head=Head(trace.names[head.matrix], bias, cutter.slots[head.input], scale, cap),
        constants=trace.misplaced,
    )
    base = {
        name: trace.values[node].numpy() for node, name in trace.names.items() if name.startswith(BASE_PREFIX)
    }
    return Kit(plan, graphs.export(list(cutter.pieces.values())), base)


class _Cutter:
    def __init__(self, trace: Trace, last: fx.Node) -> None:
        self._trace = trace
        self._tables = {node: table for node in trace.activations if (table := table_of(trace, node))}
        self._products: dict[fx.Node, Found] = {
            node: found for node in trace.activations if (found := product_of(trace, node))
        }
        if not self._can_pass(last):
            raise Unsupported("its head does not read float32 activations")
        self._reads = self._find_reads(last)
        self._stage, passed = self._schedule(last)
        ends = sorted((node for node in self._reads if node in passed), key=self._stage.__getitem__)
        self.slots = {node: number for number, node in enumerate(ends)}
        self.outputs: dict[Stage, list[fx.Node]] = defaultdict(list)
        for node in ends:
            self.outputs[self._stage[node]].append(node)
        self.pieces: dict[bytes, graphs.Piece] = {}
        """Stages that do the same share their graphs."""

    def _can_pass(self, node: fx.Node) -> bool:
        """Only such nodes have a stage. Any other is computed again by each graph that needs it."""
        value = self._trace.values[node]
        is_float = torch.is_tensor(value) and value.dtype == torch.float32
        return is_float and node in self._trace.activations and self._trace.source(node) is node

    def _find_reads(self, last: fx.Node) -> dict[fx.Node, set[fx.Node]]:
        """For each node with a stage that leads to `last`, in their order, the nearest such that it reads."""
        nearest: dict[fx.Node, set[fx.Node]] = {}
        for node in self._trace.nodes:
            inputs = [self._products[node].input] if node in self._products else needs(node)
            nearest[node] = set().union(
                *({each} if self._can_pass(each) else nearest[each] for each in inputs)
            )
        needed = {last}
        for node in reversed(self._trace.nodes):
            needed |= nearest[node] if node in needed else set()
        return {node: nearest[node] for node in self._trace.nodes if node in needed}

    def _schedule(self, last: fx.Node) -> tuple[dict[fx.Node, Stage], set[fx.Node]]:
        """Products run as early as they can, and all else as late, which leaves few graphs and few slots."""
        block, depth, deepest = self._trace.block, dict[fx.Node, int](), defaultdict[int, int](int)
        for node, reads in self._reads.items():
            below = max((depth[each] for each in reads if block[each] == block[node]), default=0)
            depth[node] = below + (node in self._products)
            deepest[block[node]] = max(deepest[block[node]], depth[node])
        stage: dict[fx.Node, Stage] = {}
        readers: dict[fx.Node, list[Stage]] = defaultdict(list)
        for node, reads in reversed(self._reads.items()):
            if node in self._products or node in self._tables:
                stage[node] = block[node], 2 * depth[node]
            else:
                graphs_before = [(number, place - 1 + place % 2) for number, place in readers[node]]
                stage[node] = min([*graphs_before, (block[node], 2 * deepest[block[node]] + 1)])
            for each in reads:
                readers[each].append(stage[node])
        return stage, {last} | {node for node in stage if set(readers[node]) - {stage[node]}}

    def own_step(self, node: fx.Node) -> Step:
        names = self._trace.names
        if node in self._tables:
            return Lookup(names[self._tables[node]], self.slots[node])
        rows, matrix, bias, transposed = self._products[node]
        if rows not in self.slots:
            raise Unsupported(f"{names[matrix]} does not read float32 activations")
        added = names[bias] if bias else None
        return Product(names[matrix], added, transposed, self.slots[rows], self.slots[node])

    def graph(self, stage: Stage) -> Graph:
        trace, outputs = self._trace, self.outputs[stage]
        given = {node for node in self.slots if self._stage[node] != stage} | {trace.tokens, *trace.names}
        function, inputs = _subgraph(trace, outputs, given)
        wanted = [n for n, node in enumerate(inputs) if node in self.slots or node in trace.trained]
        piece = graphs.Piece(function, [trace.values[node] for node in inputs], wanted)
        key = blake3(repr((function.code, [each.shape for each in piece.inputs], wanted)).encode())
        for constant in function.buffers():
            key.update(repr((constant.shape, constant.dtype)).encode() + constant.numpy().tobytes())
        self.pieces.setdefault(key.digest(), piece)
        sources = tuple(self.slots.get(node, trace.names.get(node)) for node in inputs)
        return Graph([*self.pieces].index(key.digest()), sources, tuple(self.slots[node] for node in outputs))


def _subgraph(
    trace: Trace, outputs: Sequence[fx.Node], given: set[fx.Node]
) -> tuple[fx.GraphModule, list[fx.Node]]:
    """What computes `outputs` from `given` and constants, and those of `given` that it takes."""
    needed = set(outputs)
    for node in reversed(trace.nodes):
        if node in needed and node not in given and node not in trace.constants:
            needed.update(node.all_input_nodes)
    # In the order of first use, which is the same in every block.
    inner = [
        node for node in trace.nodes if node in needed and node not in given and node not in trace.constants
    ]
    read = list(dict.fromkeys(each for node in inner for each in node.all_input_nodes))
    inputs = [node for node in read if node in given]
    graph, root = fx.Graph(), nn.Module()
    copies = {node: graph.placeholder(f"i{n}") for n, node in enumerate(inputs)}
    for n, node in enumerate(each for each in read if each in trace.constants):
        root.register_buffer(f"k{n}", trace.values[node].clone())
        copies[node] = graph.get_attr(f"k{n}")
    for node in inner:
        target: Any = _copied if operator(node) is aten.copy else node.target
        arguments: Any = fx.map_arg((node.args, node.kwargs), copies.__getitem__)
        copies[node] = graph.call_function(target, *arguments)
    graph.output(tuple(copies[node] for node in outputs))
    return fx.GraphModule(root, graph), inputs


def _copied(into: Tensor, value: Tensor, *_: Any) -> Tensor:
    """PyTorch's own functional copy has no gradient."""
    return value.to(into.dtype).expand(into.shape).clone(memory_format=torch.contiguous_format)
