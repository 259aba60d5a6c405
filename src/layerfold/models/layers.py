"""Decides which tensors form which layer, from their names, types and shapes alone."""

import re
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass

from layerfold.errors import LayerfoldError
from layerfold.models.checkpoint import is_buffer
from layerfold.protocol.layout import Layer, Layout, TensorSpec

# A block is all that shares a name up to the first number: "h.3", or else "layer_3".
_BLOCKS = (re.compile(r"(.*?[./])??\d+(?=[./])"), re.compile(r".*?\d(?=[./])"))
_HEAD = re.compile(
    r"(.*[./])?(lm_head|head|embed_out|proj_out|output_projection|(pre_)?classifier|classification_head"
    r"|qa_outputs)(?=[./])|(score|output|fc)(?=[./])"
)
# Where a stack of blocks stands between input and output. The outermost name that says anything decides.
_STAGES = {
    re.compile(r"feature|backbone|stem|embed|vis(ion|ual)|audio"): 0,
    re.compile(r"encoder"): 1,
    re.compile(r"decoder"): 3,
    re.compile(r"predictor|pooler|postnet"): 4,
}
_MIDDLE_STAGE = 2


@dataclass(frozen=True)
class Patterns:
    """Each matches a tensor's name up to a dot. `*` is any text, and `{n}` a number that picks a layer."""

    layers: Sequence[str] = ()
    """From the input end to the output end. They replace the blocks that would be found."""
    head: Sequence[str] = ()
    freeze: Sequence[str] = ()


def find_layout(specs: Iterable[TensorSpec], tied: Mapping[str, str], patterns: Patterns) -> Layout:
    stored = sorted((spec for spec in specs if spec.name not in tied), key=lambda spec: natural(spec.name))
    frozen = _matching(patterns.freeze, stored)
    free = [spec for spec in stored if spec not in frozen and spec.size and not is_buffer(spec)]
    head = _matching(patterns.head, free)
    free = [spec for spec in free if spec not in head]
    blocks = _blocks_by_pattern(patterns.layers, free) if patterns.layers else _find_blocks(free)
    if not patterns.head:
        in_blocks = {spec for block in blocks for spec in block.tensors}
        head = _find_head([spec for spec in free if spec not in in_blocks], set(tied.values()))
    if not blocks and not patterns.head:
        examples = ", ".join(spec.name for spec in stored[:3])
        raise LayerfoldError(f"found no layers among tensors such as {examples}: name them with --layers")
    if head:
        blocks.append(Layer("head", tuple(spec for spec in stored if spec in head), "head"))
    trained = {spec for layer in blocks for spec in layer.tensors}
    return Layout(tuple(blocks), tuple(spec for spec in stored if spec not in trained), dict(tied))


def natural(name: str) -> list[str | int]:
    """Sorts layer 10 after layer 2."""
    return [int(part) if index % 2 else part for index, part in enumerate(re.split(r"(\d+)", name))]


def block_of(name: str, pattern: re.Pattern[str] = _BLOCKS[0]) -> str | None:
    found = pattern.match(name)
    return found[0] if found and not _HEAD.match(found[0] + ".") else None


def _find_blocks(specs: Sequence[TensorSpec]) -> list[Layer]:
    groups = defaultdict(list)
    for pattern in _BLOCKS:
        for spec in specs:
            if block := block_of(spec.name, pattern):
                groups[block].append(spec)
        if groups:
            break
    ordered = sorted(groups, key=lambda name: (_stages(name), natural(name)))
    return [Layer(name, tuple(groups[name])) for name in ordered]


def _stages(name: str) -> list[int]:
    parts = re.split(r"[./]", name)
    return [stage for part in parts for word, stage in _STAGES.items() if word.search(part)] + [_MIDDLE_STAGE]


def _find_head(specs: Sequence[TensorSpec], shared: set[str]) -> set[TensorSpec]:
    """A language model's head without a matrix of its own is tied to the embedding, and stays frozen."""
    own = {spec.name for spec in specs} - shared
    return {
        spec
        for spec in specs
        if spec.name in own
        and (found := _HEAD.match(spec.name))
        and (found[2] != "lm_head" or f"{found[0]}.weight" in own)
    }


def _blocks_by_pattern(patterns: Sequence[str], specs: Sequence[TensorSpec]) -> list[Layer]:
    layers: list[Layer] = []
    owners: dict[str, str] = {}
    for pattern in patterns:
        groups = defaultdict(list)
        for spec, numbers in _match(pattern, specs).items():
            if spec.name in owners:
                raise LayerfoldError(f"{spec.name} matches both {owners[spec.name]!r} and {pattern!r}")
            owners[spec.name] = pattern
            groups[numbers].append(spec)
        for numbers in sorted(groups):
            name = pattern.rstrip(".*") or "all"
            for number in numbers:
                name = name.replace("{n}", str(number), 1)
            layers.append(Layer(name, tuple(groups[numbers])))
    return layers


def _matching(patterns: Sequence[str], specs: Sequence[TensorSpec]) -> set[TensorSpec]:
    return {spec for pattern in patterns for spec in _match(pattern, specs)}


def _match(pattern: str, specs: Sequence[TensorSpec]) -> dict[TensorSpec, tuple[int, ...]]:
    text = re.escape(pattern.rstrip("./")).replace(r"\*", ".*?").replace(r"\{n\}", r"(\d+)")
    regex = re.compile(text + r"(?=[./]|$)")
    matches = {spec: tuple(map(int, found.groups())) for spec in specs if (found := regex.match(spec.name))}
    if not matches:
        examples = ", ".join(spec.name for spec in specs[:: max(1, len(specs) // 3)][:3])
        raise LayerfoldError(
            f"the pattern {pattern!r} matches no tensor it could apply to, such as {examples}"
        )
    return matches
