"""Finds a checkpoint's tensors in a module.

The manifest keeps the file's names, and a module often has others: transformers renames and fuses tensors
as it loads them, and PEFT adds the adapter's name. Each library is asked for its own mapping.
"""

import re
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from copy import deepcopy
from dataclasses import dataclass
from functools import partial
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn
from torch.utils.dlpack import from_dlpack

from layerfold.errors import LayerfoldError
from layerfold.models.checkpoint import all_specs
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.weights import Downloaded

_WRAPPERS = re.compile(r"^module\.|\b(_orig_mod|_checkpoint_wrapped_module)\.")
"""What `DataParallel`, `torch.compile` and `checkpoint_wrapper` put into names."""
_STEPS_FROM_ZERO = 30


def as_tensor(array: NDArray[Any]) -> Tensor:
    """The array's own memory, which must not be written. PyTorch reads bfloat16 and float8 only as bits."""
    array = np.require(array, requirements=["ALIGNED", "C"])
    if array.dtype.type.__module__ == "numpy":
        return from_dlpack(array)
    return from_dlpack(array.view(f"u{array.itemsize}")).view(getattr(torch, array.dtype.name))


@dataclass(frozen=True)
class _Link:
    """Tensors of the file, and the module's tensors that hold the same values."""

    sources: tuple[TensorSpec, ...]
    targets: dict[str, Tensor]
    convert: Callable[[Sequence[Tensor]], dict[str, Tensor]] | None = None
    """None for one tensor that has at most changed its name."""

    def to_module(self, values: Sequence[Tensor]) -> dict[str, Tensor]:
        return self.convert(values) if self.convert else dict.fromkeys(self.targets, values[0])

    def to_file(self, values: Mapping[Tensor, Tensor]) -> list[Tensor]:
        """Undo `to_module`, by sending each value's position through it."""
        if not self.convert:
            return [values[target] for target in self.targets.values()]
        sizes = [spec.size for spec in self.sources]
        flat, seen = torch.zeros(sum(sizes)), torch.zeros(sum(sizes), dtype=torch.bool)
        count = 0
        for name, places in self._moved(torch.arange(sum(sizes))).items():
            count += places.numel()
            if (found := self._cast_places(name) if places.is_floating_point() else places) is not None:
                flat[found], seen[found] = values[self.targets[name]], True
        if int(seen.sum()) != count:
            raise LayerfoldError(
                f"the module computes its weights from {self.sources[0].name!r}, so a change has no way "
                "back: give `init` a copy that the module's save_pretrained wrote"
            )
        return list(torch.split(flat, sizes))

    def _moved(self, flat: Tensor) -> dict[str, Tensor]:
        pieces = zip(torch.split(flat, [spec.size for spec in self.sources]), self.sources, strict=True)
        return self.to_module([piece.view(spec.shape) for piece, spec in pieces])

    def _cast_places(self, name: str) -> Tensor | None:
        """For a rule that casts to the module's type, positions go a byte at a time, which bfloat16 holds.

        None if the rule does more than move values.
        """
        size = sum(spec.size for spec in self.sources)
        places = torch.zeros(self.targets[name].shape, dtype=torch.int64)
        for shift in range(0, size.bit_length(), 8):
            places += self._moved((torch.arange(size) >> shift) & 255)[name].long() << shift
        trial = torch.randint(-127, 128, (size,), generator=torch.Generator().manual_seed(0)) / 16
        is_inside = bool(((places >= 0) & (places < size)).all())
        return places if is_inside and torch.equal(self._moved(trial)[name].float(), trial[places]) else None


class Binding:
    """Raises unless the module holds every layer's tensors, in their shapes."""

    def __init__(self, module: nn.Module, layout: Layout, source: str = "manifest") -> None:
        self._layout = layout
        self._rescaling: list[Any] = [
            part for part in module.modules() if hasattr(part, "layers_are_rescaled")
        ]
        own = module.state_dict(keep_vars=True)
        own = {name: tensor for name, tensor in own.items() if torch.is_tensor(tensor)}
        specs = {spec.name: spec for spec in all_specs(layout)}
        specs |= {
            alias: TensorSpec(alias, specs[name].shape, specs[name].dtype)
            for alias, name in layout.tied.items()
        }
        inner = _unwrapped(module)
        adapter = _adapter_tensors(inner)
        self._required, self._is_adapter = adapter or dict(module.named_parameters()), bool(adapter)
        self._links = list(_links(inner, list(specs.values()), own | adapter, source))
        holders = {
            each: (part, name)
            for part in module.modules()
            for name, each in part.named_buffers(recurse=False)
        }
        self._buffer_places = [
            (link, key, *holders[each])
            for link in self._links
            for key, each in link.targets.items()
            if each in holders
        ]
        in_layers = {spec.name for layer in layout.layers for spec in layer.tensors}
        self.buffers = [
            link.sources[0].name
            for link in self._links
            if self._stored(link.sources[0]) in in_layers
            and not any(isinstance(target, nn.Parameter) for target in link.targets.values())
        ]
        """Those of the module's buffers that `init` took for weights."""
        self._dropped = [*(getattr(inner, "_keys_to_ignore_on_load_unexpected", None) or ())]

    def placed(self) -> set[str]:
        """The file's tensors that are parameters of the module."""
        links = (
            link
            for link in self._links
            if any(isinstance(each, nn.Parameter) for each in link.targets.values())
        )
        return {self._stored(spec) for link in links for spec in link.sources}

    def unfilled(self, links: Sequence[_Link] | None = None) -> list[str]:
        """The module's parameters that the file has no tensor for."""
        filled = {
            each for link in (self._links if links is None else links) for each in link.targets.values()
        }
        return [name for name, parameter in self._required.items() if parameter not in filled]

    def converted_values(self) -> int:
        """The most values that the module fuses or splits at once, which takes copies of them."""
        return max(
            (sum(spec.size for spec in link.sources) for link in self._links if link.convert), default=0
        )

    def load(self, tensors: Mapping[str, NDArray[Any]]) -> None:
        """Copy a downloaded model into the module, in the module's own types. A mismatch changes nothing.

        A buffer that came rounded keeps the module's own values: a mask's zeros must stay zeros.
        """
        for link, key, part, name in self._buffer_places:  # A cast or a move replaces a module's buffers.
            link.targets[key] = part.get_buffer(name)
        links = [link for link in self._links if all(self._stored(spec) in tensors for spec in link.sources)]
        if names := self.unfilled(links):
            raise LayerfoldError(
                f"the downloaded model has no tensor for the module's parameter {names[0]!r}"
            )
        for spec in (spec for link in links for spec in link.sources):
            if (shape := tensors[self._stored(spec)].shape) != spec.shape:
                raise LayerfoldError(f"{spec.name!r} is {spec.shape} in the manifest, and came as {shape}")

        def values_of(link: _Link) -> dict[str, Tensor]:
            values = [as_tensor(tensors[self._stored(spec)]) for spec in link.sources]
            return link.to_module([each.clone() for each in values] if link.convert else values)

        rounded = tensors.rounded if isinstance(tensors, Downloaded) else ()
        spoiled = {
            link.sources[0].name: link
            for link in links
            if link.sources[0].name in self.buffers and self._stored(link.sources[0]) in rounded
        }
        for source, link in spoiled.items():
            if not all(_rounds_to(link.targets[name], value) for name, value in values_of(link).items()):
                raise LayerfoldError(
                    f"{source!r} is a buffer that the module does not hold yet, and it came rounded, as part "
                    "of a layer: load the float32 files once first, or give it to --freeze at `init`"
                )
        for part in self._rescaling:
            _rescale(part, for_inference=False)
        with torch.no_grad():
            for link in links:
                for name, value in {} if link.sources[0].name in spoiled else values_of(link).items():
                    link.targets[name].copy_(value)

    @contextmanager
    def as_stored(self) -> Iterator[None]:
        """Inside, the parameters keep the file's values while the module runs, so gradients are theirs."""
        before = [(part, part.training, part.layers_are_rescaled) for part in self._rescaling]
        try:
            for part in self._rescaling:
                _rescale(part, for_inference=False)
                part.training = True
            yield
        finally:
            for part, mode, was_rescaled in before:
                _rescale(part, for_inference=was_rescaled)
                part.training = mode

    def parameters(self) -> list[list[nn.Parameter]]:
        """Each layer's parameters, once each. A buffer that looked like a weight is left out."""
        layers = self._layout.layers
        layer_of = {spec.name: index for index, layer in enumerate(layers) for spec in layer.tensors}
        first_name: dict[Tensor, str] = {}
        for link in self._links:
            for target in link.targets.values():
                for name in map(self._stored, link.sources):
                    other = first_name.setdefault(target, name)
                    if layer_of.get(other) != layer_of.get(name):
                        remedy = "put both in one layer" if link.convert else f"give --tie {name}={other}"
                        raise LayerfoldError(
                            f"{other} and {name} are one parameter in the module, and the cluster would "
                            f"train them apart: {remedy} at `init`"
                        )
        sharing: dict[int, str] = {}
        for target, name in first_name.items() if self._is_adapter else ():
            other = sharing.setdefault(target.data_ptr(), name) if target.numel() else name
            if other != name and (name in layer_of or other in layer_of):
                raise LayerfoldError(
                    f"{other} and {name} share their memory in the module, and the cluster would train them "
                    "apart: give both to --freeze at `init`, or make the adapter without ensure_weight_tying"
                )
        linked = {self._stored(spec) for link in self._links for spec in link.sources}
        for name, index in layer_of.items():
            if name not in linked and not any(re.search(pattern, name) for pattern in self._dropped):
                raise LayerfoldError(
                    f"layer {layers[index].name} has {name!r}, and the module has no such parameter"
                )
        found: list[list[nn.Parameter]] = [[] for _ in layers]
        place = {name: number for number, name in enumerate(layer_of)}
        for target in sorted(first_name, key=lambda each: place.get(first_name[each], 0)):
            if first_name[target] in layer_of and isinstance(target, nn.Parameter):
                found[layer_of[first_name[target]]].append(target)
        return found

    def flatten(self, layer: Layer, changes: Mapping[Tensor, Tensor], flat: Tensor) -> Tensor:
        """Changes to a layer's parameters, in the file's order. `changes` are views of `flat`."""
        names = dict.fromkeys(spec.name for spec in layer.tensors)
        links = [link for link in self._links if self._stored(link.sources[0]) in names]
        links = [link for link in links if all(target in changes for target in link.targets.values())]
        holder = {self._stored(link.sources[0]): link for link in links if not link.convert}
        in_order = [id(each) for name in names if name in holder for each in holder[name].targets.values()]
        if len(holder) == len(names) and in_order == [*map(id, changes)]:
            return flat  # Most modules: a copy would double the memory of the deltas.
        values: dict[str, Tensor] = {}
        # A tied tensor that the module holds as several parameters gets the change of each, once.
        distinct = {(self._stored(link.sources[0]), *map(id, link.targets.values())): link for link in links}
        for link in distinct.values():
            for name, value in zip(map(self._stored, link.sources), link.to_file(changes), strict=True):
                values[name] = values[name] + value.flatten() if name in values else value.flatten()
        return torch.cat(
            [values[spec.name] if spec.name in values else torch.zeros(spec.size) for spec in layer.tensors]
        )

    def _stored(self, spec: TensorSpec) -> str:
        return self._layout.tied.get(spec.name, spec.name)


def _rescale(part: Any, for_inference: bool) -> None:
    """RWKV divides weights in place when it first runs in `eval`, and remembers that."""
    mode, part.training = part.training, not for_inference
    part._rescale_layers()
    part.training = mode


def _rounds_to(exact: Tensor, rounded: Tensor) -> bool:
    """Within a step of the 6-bit code, which is coarser than bfloat16."""
    exact = exact.to(rounded)
    is_near = (exact - rounded).abs() <= exact.abs().max() / _STEPS_FROM_ZERO
    return bool((is_near | (exact.bfloat16() == rounded)).all())


def _unwrapped(module: nn.Module) -> nn.Module:
    children = dict(module.named_children())
    return _unwrapped(*children.values()) if [*children] in (["module"], ["_orig_mod"]) else module


def _adapter_tensors(module: Any) -> dict[str, Tensor]:
    """A PEFT model's active adapter, under the names that it is saved with. The phone has the base."""
    if not getattr(module, "peft_config", None):
        return {}
    import peft

    wrapped = isinstance(module, peft.PeftModel)
    name = (module.active_adapters if wrapped else module.active_adapters())[0]
    own = module.state_dict(keep_vars=True)
    by_place = {_place(tensor): tensor for tensor in own.values()}
    saved = peft.get_peft_model_state_dict(module, own, name, save_embedding_layers=False)
    prefix = "" if wrapped else "base_model.model."
    return {prefix + key: by_place[_place(each)] for key, each in saved.items() if _place(each) in by_place}


def _place(tensor: Tensor) -> tuple[object, ...]:
    """The address alone would not tell a matrix from its transpose."""
    return tensor.data_ptr(), tensor.shape, tensor.stride()


def _links(
    module: nn.Module, specs: Sequence[TensorSpec], own: Mapping[str, Tensor], source: str
) -> Iterator[_Link]:
    bare = {_WRAPPERS.sub("", name): tensor for name, tensor in own.items()} | dict(own)
    specs_by_name = {spec.name if spec.name in own else _WRAPPERS.sub("", spec.name): spec for spec in specs}
    if any(kind.__name__ == "PreTrainedModel" for kind in type(module).__mro__):
        links = _transformers_links(module, specs_by_name, bare)
    else:
        links = [_Link((spec,), {name: bare[name]}) for name, spec in specs_by_name.items() if name in bare]
    for link in links:
        blanks = [torch.empty(spec.shape, device="meta") for spec in link.sources]
        for name, value in link.to_module(blanks).items():
            if value.shape != (shape := link.targets[name].shape):
                raise LayerfoldError(
                    f"{name!r} is {tuple(value.shape)} in the {source}, and {tuple(shape)} in the module"
                )
        yield link


def _transformers_links(module: Any, specs: Mapping[str, TensorSpec], own: dict[str, Tensor]) -> list[_Link]:
    """Takes the steps that `from_pretrained` takes. `benchmarks/architectures.py` checks that they agree."""
    try:
        from transformers import core_model_loading as loading
        from transformers.conversion_mapping import get_model_conversion_mapping
    except ImportError:  # Before version 5, a module has the names of its file.
        return [_Link((spec,), {name: own[name]}) for name, spec in specs.items() if name in own]

    rules = get_model_conversion_mapping(module)
    renamings = [rule for rule in rules if isinstance(rule, loading.WeightRenaming)]
    converters = [rule for rule in rules if isinstance(rule, loading.WeightConverter)]
    converter_of = {pattern: rule for rule in converters for pattern in rule.source_patterns}
    links: list[_Link] = []
    groups: dict[str, list[tuple[str, str]]] = {}
    for name in sorted(specs, key=loading.dot_natural_key):
        target, pattern = loading.rename_source_key(
            name, renamings, converters, module.base_model_prefix, own
        )
        if target not in own and name in own:
            target, pattern = name, None
        if target in own and pattern is None:
            links.append(_Link((specs[name],), {target: own[target]}))
        elif target in own and pattern is not None:
            groups.setdefault(target, []).append((name, pattern))

    def convert(target: str, values: Sequence[Tensor]) -> dict[str, Tensor]:
        rule: Any = deepcopy(converter_of[groups[target][0][1]])
        for (name, pattern), value in zip(groups[target], values, strict=True):
            rule.add_tensor(target, name, pattern, value)
        made = rule.convert(target, model=module, config=module.config)
        return {name: each[0] if isinstance(each, list) else each for name, each in made.items()}

    for target, members in groups.items():
        sources = tuple(specs[name] for name, _ in members)
        made = convert(target, [torch.empty(spec.shape, device="meta") for spec in sources])
        links.append(_Link(sources, {name: own[name] for name in made}, partial(convert, target)))
    return links
