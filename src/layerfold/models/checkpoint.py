"""A model as Layerfold takes it in, and the checks that it must pass."""

import json
import re
from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass, field
from functools import cached_property

import numpy as np

from layerfold.errors import LayerfoldError
from layerfold.models import token_ids
from layerfold.models.tensor_files import DTYPES, FLOATS, TRAINABLE, Tensor
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.messages import Tokenizer
from layerfold.protocol.tensors import MAX_HEADER_BYTES, MAX_TENSORS

MAX_LAYERS = 1024

_BUFFER = re.compile(
    r"(^|[./])(masked_bias|\w*mask|\w*inv_freq|(cos|sin)_cached|running_(mean|var)|position_ids"
    r"|e_score_correction_bias|expert_bias|layer_scalar|(in|out)put_(min|max)|slope_rate"
    r"|(query|key|diagonal)_decay)$"
)
BUFFERS_BY_TYPE = {
    "apertus": (".act_fn.beta", ".act_fn.eps"),
    "apertus1p5": (".act_fn.beta", ".act_fn.eps"),
    "apertus1p5_text": (".act_fn.beta", ".act_fn.eps"),
    "deepseek_v4": (".ffn.gate.bias",),
    "ergo": (".router_bias",),
    "inkling2": (".mlp.gate.bias",),
    "inkling2_loop": (".mlp.gate.bias",),
    "inkling2_loop_text": (".mlp.gate.bias",),
    "inkling2_text": (".mlp.gate.bias",),
    "inkling_mm_model": (".mlp.gate.bias",),
    "step3p7": (".moe.router_bias",),
    "zaya": (".balancing_biases",),
}
"""How the names of other buffers end, by `model_type`. In another model such a name may be a parameter's."""
_FEWEST_MASKED = 4
_MINUS_INFINITY = -1e3
"""As good as that, to a softmax."""


@dataclass(frozen=True)
class Checkpoint:
    layout: Layout
    tensors: Mapping[str, Tensor]
    """Every tensor of the layers and every frozen one. A tied tensor needs only its stored name."""
    assets: Mapping[str, bytes] = field(default_factory=dict)
    """Other files that travel with the weights, such as `config.json`."""
    left_behind: tuple[str, ...] = ()
    """What else its folder holds."""
    spent_rho: float = 0.0
    """The privacy that it had spent, if a cluster exported it."""
    constants: frozenset[str] = frozenset()
    """Frozen tensors that are buffers by their values, or by the operator's word."""
    is_unprotected: bool = False
    """A cluster exported it, and may have trained it without privacy."""
    unused: frozenset[str] = frozenset()
    """Tensors that are frozen because a loss on text never reaches them."""
    spent_parts: Mapping[str, float] = field(default_factory=dict)
    """Which models spent `spent_rho`, by their ids."""
    identities: tuple[str, ...] = ()
    """`weights.identities` of the version that it is an export of."""

    @cached_property
    def tokenizer(self) -> Tokenizer | None:
        return token_ids.identify(self.assets)

    def check(self, max_layers: int) -> None:
        """Raise unless a cluster can train this model with updates of `max_layers` layers."""
        specs = all_specs(self.layout)
        _check_names(self.layout, specs, set(self.tensors))
        _check_layers(self.layout)
        check_update_limits(self.layout, max_layers)
        for spec in specs:
            tensor = self.tensors[spec.name]
            if tensor.shape != spec.shape:
                raise LayerfoldError(f"{spec.name} has the shape {tensor.shape}, not {spec.shape}")
            # An attention mask may hold minus infinity.
            is_constant = (is_buffer(spec) or spec.name in self.constants) and spec in self.layout.frozen
            if spec.dtype in FLOATS and not is_constant and not np.isfinite(tensor).all():
                remedy = "" if is_weight(spec) else ": if it is a buffer, give it to --freeze"
                raise LayerfoldError(f"{spec.name} holds NaN or an infinity{remedy}")


def all_specs(layout: Layout) -> list[TensorSpec]:
    return [spec for layer in layout.layers for spec in layer.tensors] + list(layout.frozen)


def is_buffer(spec: TensorSpec) -> bool:
    """A checkpoint does not say which tensors are parameters, so go by type, name and shape."""
    causal_mask = spec.name.endswith(".bias") and len(spec.shape) == 4 and spec.shape[2] == spec.shape[3] > 1
    return spec.dtype not in FLOATS or causal_mask or bool(_BUFFER.search(spec.name))


def is_weight(spec: TensorSpec) -> bool:
    return spec.name.rpartition(".")[2] == "weight"


def is_causal_mask(tensor: Tensor) -> bool:
    """Square, with one value on all of one side of the diagonal that shuts attention out.

    That is a huge negative one, or one of only two. An identity, which a weight may start as, is no mask.
    """
    side = tensor.shape[-1] if tensor.ndim >= 2 and tensor.size else 0
    if side < _FEWEST_MASKED or tensor.shape[-2] != side:
        return False
    for matrix in tensor, tensor.swapaxes(-1, -2):
        shut, let_in = matrix.flat[side - 1], matrix.flat[0]
        if matrix.flat[1] == shut != matrix.flat[side] and shut != let_in:
            closed = matrix == shut
            if closed[..., ~np.tri(side, dtype=bool)].all():
                return bool(float(shut) <= _MINUS_INFINITY or (closed | (matrix == let_in)).all())
    return False


def check_update_limits(layout: Layout, max_layers: int) -> None:
    """Otherwise a phone could train for a round, and then be told that its update is too large."""
    for what, limit, measure in (
        ("tensors", MAX_TENSORS, lambda layer: len(layer.tensors)),
        ("bytes of header", MAX_HEADER_BYTES, _header_bytes),
    ):
        largest = sorted(layout.layers, key=measure, reverse=True)[:max_layers]
        if (total := sum(map(measure, largest))) > limit:
            raise LayerfoldError(
                f"an update of {len(largest)} layers, among them {largest[0].name}, could have {total:,} "
                f"{what}, and the limit is {limit:,}: lower max_layers, or make the layers smaller"
            )


def _header_bytes(layer: Layer) -> int:
    """An upper bound: 100 bytes cover a tensor's type and offsets, or a layer's scale."""
    return 100 + sum(len(json.dumps([spec.name, spec.shape])) + 100 for spec in layer.tensors)


def _check_names(layout: Layout, specs: list[TensorSpec], given: set[str]) -> None:
    stored = {spec.name for spec in specs}
    counts = Counter([*(spec.name for spec in specs), *layout.tied])
    for names, problem in (
        ({name for name, count in counts.items() if count > 1}, "is in the layout twice"),
        (stored - given, "is in the layout but not in the checkpoint"),
        (given - set(counts), "is in no layer and is not frozen"),
        (set(layout.tied.values()) - stored, "is tied to, but is not stored"),
        ({spec.name for spec in specs if spec.dtype not in DTYPES}, "has an unsupported type"),
    ):
        if names:
            raise LayerfoldError(f"the tensor {min(names)} {problem}")


def _check_layers(layout: Layout) -> None:
    if not 1 <= len(layout.layers) <= MAX_LAYERS:
        raise LayerfoldError(f"the model has {len(layout.layers):,} layers, and needs 1 to {MAX_LAYERS:,}")
    for layer in layout.layers:
        if layer.size == 0:
            raise LayerfoldError(f"the layer {layer.name} has no values")
        for spec in layer.tensors:
            if spec.dtype not in TRAINABLE:
                raise LayerfoldError(
                    f"{spec.name} is {spec.dtype}, which layers cannot hold exactly: "
                    f"freeze it, or convert it to one of {', '.join(TRAINABLE)}"
                )
