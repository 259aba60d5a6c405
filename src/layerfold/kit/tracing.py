"""Records a model as one flat graph of its tokens and of the file's tensors."""

from collections.abc import Callable, Mapping
from typing import Any

import torch
from torch import Tensor, fx, nn
from torch.fx.experimental.proxy_tensor import get_proxy_mode, make_fx
from torch.nn.utils.stateless import _reparametrize_module

from layerfold.client.training import Trainer
from layerfold.client.training_names import as_tensor
from layerfold.kit import rewrites
from layerfold.kit.plan import BASE_PREFIX
from layerfold.models import tensor_files

aten: Any = torch.ops.aten
_VIEWS = {aten.view, aten._unsafe_view, aten.reshape, aten.alias, aten.detach, aten.clone, aten._to_copy}
_VIEWS |= {aten.slice, aten.expand, aten.squeeze, aten.unsqueeze}
_EMPTY = {aten.empty, aten.new_empty, aten.empty_like, aten.empty_strided}
_BY_SHAPE = {aten.new_full, aten.new_zeros, aten.new_ones, aten.new_empty}
_BY_SHAPE |= {aten.full_like, aten.zeros_like, aten.ones_like, aten.empty_like}


def operator(node: fx.Node) -> Any:
    return getattr(node.target, "overloadpacket", None)


def needs(node: fx.Node) -> list[fx.Node]:
    """The nodes whose values it reads."""
    return [] if operator(node) in _BY_SHAPE else node.all_input_nodes


class Trace:
    """A branch on the tokens or on the weights is frozen here, so a kit must be checked on others."""

    def __init__(
        self,
        trainer: Trainer[Tensor],
        tensors: Mapping[str, tensor_files.Tensor],
        logits_of: Callable[[Tensor], Tensor],
        tokens: Tensor,
    ) -> None:
        whole, weights = _record(trainer, tensors, logits_of, tokens)
        self.nodes = list(whole.graph.nodes)
        self.tokens, *weight_nodes = [node for node in self.nodes if node.op == "placeholder"]
        self.logits = self.nodes[-1].all_input_nodes[0]
        self.names = dict(zip(weight_nodes, weights, strict=True))
        in_layers = {spec.name for layer in trainer.layout.layers for spec in layer.tensors}
        self.trained = {node for node, name in self.names.items() if name in in_layers}
        lacking = (
            layer for layer, own in zip(trainer.layout.layers, trainer.parameters, strict=True) if not own
        )
        self.misplaced = (*trainer._binding.buffers, *(layer.tensors[0].name for layer in lacking))
        runner = _Runner(whole, garbage_collect_values=False)
        with torch.no_grad():
            runner.run(tokens, *(each.detach() for each in weights.values()))
        self.values: dict[fx.Node, Any] = runner.env

        by_tokens, by_weights, count = {self.tokens}, set(weight_nodes), 0
        self.block: dict[fx.Node, int] = {}
        for node in self.nodes:
            self.block[node] = count = count + (node.target is _cut)
            for group in (by_tokens, by_weights):
                if group.intersection(needs(node)):
                    group.add(node)
        self.activations = by_tokens & by_weights
        self.constants = set(self.nodes) - by_tokens - by_weights
        """Masks, rotary tables and positions."""

    def source(self, node: Any) -> fx.Node:
        """The first node that has the same values in the same order."""
        while operator(node) in _VIEWS:
            value, before = self.values[node], self.values[node.args[0]]
            if value.numel() != before.numel() or value.dtype != before.dtype:
                break
            node = node.args[0]
        found: fx.Node = node
        return found

    def is_alone(self, node: fx.Node) -> bool:
        """Whether one chain of operations is all that leads from a weight to one activation."""
        users = [user for user in node.users if node in needs(user) and user.users]
        return len(users) == 1 and (users[0] in self.activations or self.is_alone(users[0]))


def _record(
    trainer: Trainer[Tensor],
    tensors: Mapping[str, tensor_files.Tensor],
    logits_of: Callable[[Tensor], Tensor],
    tokens: Tensor,
) -> tuple[fx.GraphModule, dict[str, Tensor]]:
    module, binding = trainer.module, trainer._binding
    # Frozen buffers are inputs too, since an adopted or a compared version may have other values.
    frozen = {spec.name for spec in trainer.layout.frozen if spec.dtype in tensor_files.TRAINABLE}
    links = [
        link
        for link in binding._links
        if any(isinstance(each, nn.Parameter) for each in link.targets.values())
        or (
            frozen.issuperset(map(binding._stored, link.sources))
            and all(each.is_floating_point() for each in link.targets.values())
        )
    ]
    stored = dict.fromkeys(binding._stored(spec) for link in links for spec in link.sources)
    linked = {target for link in links for target in link.targets.values()}
    base = {each: BASE_PREFIX + name for name, each in module.named_parameters() if each not in linked}
    weights = {name: as_tensor(tensors[name]).float() for name in stored}
    weights |= {name: parameter.detach() for parameter, name in base.items()}

    def run(tokens: Tensor, *values: Tensor) -> Tensor:
        given = dict(zip(weights, values, strict=True))
        new: dict[Tensor, Tensor] = {parameter: given[name] for parameter, name in base.items()}
        for link in links:
            made = link.to_module([given[binding._stored(spec)] for spec in link.sources])
            new |= {link.targets[name]: value for name, value in made.items()}
        named = {name: new[each] for name, each in module.named_parameters(remove_duplicate=False)}
        named |= {
            name: new[each] for name, each in module.named_buffers(remove_duplicate=False) if each in new
        }
        with _reparametrize_module(module, named):
            return logits_of(tokens).float()

    blocks = list(trainer.blocks().values())
    hooks = [block.register_forward_pre_hook(lambda *_: _cut()) for block in blocks]
    hooks += [block.register_forward_hook(lambda *_: _cut()) for block in blocks[-1:]]
    # PyTorch makes one plain product of a batch's only if the weight wants a gradient.
    arguments = tokens, *(each.requires_grad_() for each in weights.values())
    try:
        with torch.no_grad(), binding.as_stored():
            first = make_fx(run, rewrites.EXPORTABLE, _error_on_data_dependent_ops=False)(*arguments)
            pure = torch.func.functionalize(_without_stores(first))
            return make_fx(pure, _error_on_data_dependent_ops=False)(*arguments), weights
    finally:
        for hook in hooks:
            hook.remove()


def _without_stores(traced: fx.GraphModule) -> fx.GraphModule:
    """LongRoPE copies its table into a buffer at each call. A pure graph reads what was copied instead."""
    for node in traced.graph.find_nodes(op="call_function", target=aten.copy_.default):
        if node.args[0].op == "get_attr":
            node.target = aten.copy.default
    traced.recompile()
    return traced


def _cut() -> None:
    """Leaves itself in the graph that is being traced."""
    if mode := get_proxy_mode():
        mode.tracer.graph.call_function(_cut)


class _Runner(fx.Interpreter):
    def run_node(self, n: fx.Node) -> Any:
        """Memory that was never written must not become a constant of the kit."""
        value = super().run_node(n)
        return value.zero_() if operator(n) in _EMPTY else value
