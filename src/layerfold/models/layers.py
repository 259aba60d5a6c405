"""Decides which tensors form which layer, from their names, types and shapes alone."""

import re
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import Literal

from layerfold.errors import LayerfoldError
from layerfold.models import order
from layerfold.models.checkpoint import is_buffer
from layerfold.protocol.layout import Layer, Layout, TensorSpec

Origin = Literal["transformers", "adapter", "own"]
"""What wrote the file. In an adapter, or a model of the user's own, every matrix is there to be trained."""

# A block is all that shares a name up to the first number: "h.3", or else "layer_3".
_BLOCKS = (re.compile(r"(.*?[./])??\d+(?=[./])"), re.compile(r".*?\d(?=[./])"))
_RECURRENT = re.compile(r"(?:(.*)\.)?(?:weight|bias)_[ih][hr]_(l\d+)(_reverse)?$")
_PART_LIST = re.compile(r"(.*\.)?(\w*(attention|attn|ffn|ff|mlp|conv|norm|ln|bn)s?\d?)\.(\d+)")
_LEAF = re.compile(r"(\.(lora_\w+|out_proj))?[./][^./]+$")
_HEAD = re.compile(
    r"(.*[./])?((\w+_)?head|embed_out|proj_out|output_(projection|layer)|unembed\w*|(pre_)?classifier"
    r"|qa_outputs|predictions|pred_layer|lm_loss)(?=[./])"
    r"|(base_model\.model\.)?(score|out|output|logits|fc|hidden2\w+|vocab_[a-z_]+)(?=[./])"
    r"|decoder(?=\.(weight|bias)$)"
)
_LANGUAGE_HEAD = re.compile(r"lm_head|predictions|pred_layer|lm_loss|vocab_")
_BEFORE_OUTPUT = re.compile(r"dense|transform\b|vocab_transform|norm", re.IGNORECASE)
_EMBEDDING = re.compile(
    r"(^|[./])(shared|w[tp]e|positions?|\w*tokens?|\w*(?<!un)emb(?!ed_out)\w*)([./]|$)|^encoder\.weight$",
    re.IGNORECASE,
)


@dataclass(frozen=True)
class Patterns:
    """Each matches a tensor's name up to a dot. `*` is any text, and `{n}` a number that picks a layer."""

    layers: Sequence[str] = ()
    """From the input end to the output end. They replace the blocks that would be found."""
    head: Sequence[str] = ()
    freeze: Sequence[str] = ()


def find_layout(
    specs: Iterable[TensorSpec],
    tied: Mapping[str, str],
    patterns: Patterns,
    origin: Origin = "transformers",
    masks: Collection[str] = (),
    unused: Collection[str] = (),
) -> Layout:
    """`masks` are buffers, whatever their names. The `unused` are trained only if a pattern names them."""
    given = {spec.name: spec for spec in sorted(specs, key=lambda spec: order.natural(spec.name))}
    stored = [spec for name, spec in given.items() if name not in tied]
    frozen = matching(patterns.freeze, stored, tied) | {spec for spec in stored if spec.name in masks}
    free = [spec for spec in stored if spec not in frozen and spec.size and not is_buffer(spec)]
    if origin == "adapter":  # PEFT saves a copy of the base's embeddings beside an adapter that changes them.
        free = [spec for spec in free if not spec.name.endswith(".base_layer.weight")]
    head = matching(patterns.head, free, tied)
    free = [spec for spec in free if spec not in head]
    used = [spec for spec in free if spec.name not in unused]
    blocks = _blocks_by_pattern(patterns.layers, free) if patterns.layers else _find_blocks(used, origin)
    in_blocks = {spec for block in blocks for spec in block.tensors}
    rest = [spec for spec in used if spec not in in_blocks and spec.name not in tied.values()]
    if not patterns.head:
        head = _find_head(rest)
    if not patterns.layers:
        if origin != "transformers":
            blocks += _single_modules([spec for spec in rest if spec not in head], origin)
        blocks = order.by_name_and_width(blocks) if origin == "own" else order.by_name(blocks)
    if not blocks and not patterns.head:
        examples = ", ".join(spec.name for spec in stored[:3])
        raise LayerfoldError(f"found no layers among tensors such as {examples}: name them with --layers")
    if head:
        blocks.append(Layer("head", tuple(spec for spec in stored if spec in head), "head"))
    trained = {spec for layer in blocks for spec in layer.tensors}
    return Layout(
        tuple(blocks),
        tuple(spec for spec in stored if spec not in trained),
        dict(tied),
        tuple(alias for alias in tied if alias not in given),
    )


def is_embedding(name: str) -> bool:
    return bool(_EMBEDDING.search(name)) and not is_head(name)


def is_head(name: str) -> bool:
    return bool(_HEAD.match(name))


def block_of(name: str, pattern: re.Pattern[str] = _BLOCKS[0]) -> str | None:
    found = pattern.match(name)
    return found[0] if found and not is_head(found[0] + ".") else None


def _find_blocks(specs: Sequence[TensorSpec], origin: Origin) -> list[Layer]:
    groups = defaultdict(list)
    for spec in specs:
        if block := block_of(spec.name):
            groups[block].append(spec)
    groups = _with_lists_zipped(groups)
    # Beside numbered blocks, transformers' `conv1` and `bn1` are a stem, which stays frozen.
    for spec in specs if origin == "own" or not groups else ():
        if block_of(spec.name) or (origin == "own" and is_embedding(spec.name)):
            continue
        if recurrent := _RECURRENT.match(spec.name):
            groups[f"{recurrent[1] or 'rnn'}.{recurrent[2]}"].append(spec)
        elif block := block_of(spec.name, _BLOCKS[1]):
            groups[block].append(spec)
    if origin == "own":
        groups = _with_norms_joined(groups)
    return [Layer(name, tuple(members)) for name, members in groups.items()]


def _with_lists_zipped(groups: Mapping[str, list[TensorSpec]]) -> defaultdict[str, list[TensorSpec]]:
    """`attentions.3`, `ffns.3` and `norms.3` are one block, if their lists are equally long."""
    parts = {name: found for name in groups if (found := _PART_LIST.fullmatch(name))}
    lengths = Counter((found[1], found[2]) for found in parts.values())
    # Without a list of norms or attention, `convs` and `mlp` are more likely one after the other.
    anchors = {
        (parent, count) for (parent, word), count in lengths.items() if not re.search("conv|mlp", word)
    }
    alike = Counter((parent, count) for (parent, _), count in lengths.items())
    zipped: defaultdict[str, list[TensorSpec]] = defaultdict(list)
    for name, members in groups.items():
        if found := parts.get(name):
            kind = found[1], lengths[found[1], found[2]]
            name = f"{found[1] or ''}*.{found[4]}" if kind in anchors and alike[kind] > 1 else name
        zipped[name] += members
    return zipped


def _with_norms_joined(groups: Mapping[str, list[TensorSpec]]) -> defaultdict[str, list[TensorSpec]]:
    """`bn2` goes with the `conv2` or `fc2` of its width. With none it is frozen, as a final norm is."""
    joined = defaultdict(list, {name: list(each) for name, each in groups.items()})
    for name, members in groups.items():
        if not block_of(f"{name}.") and all(len(spec.shape) < 2 for spec in members):
            del joined[name]
            for other, theirs in groups.items():
                same_number = order.natural(other)[1:] == order.natural(name)[1:]
                if same_number and any(
                    each.shape[1:] and each.shape[:1] == members[0].shape for each in theirs
                ):
                    joined[other] += members
                    break
    return joined or defaultdict(list, groups)


def _single_modules(specs: Sequence[TensorSpec], origin: Origin) -> list[Layer]:
    """A layer for each module with a matrix that no number marks as a block."""
    groups = defaultdict(list)
    for spec in specs:
        is_adapter = origin == "adapter" and "lora_" in spec.name
        if is_adapter or not (is_embedding(spec.name) or is_head(spec.name)):
            groups[_LEAF.sub("", spec.name)].append(spec)
    return [Layer(name, tuple(each)) for name, each in groups.items() if any(spec.shape[1:] for spec in each)]


def _find_head(specs: Sequence[TensorSpec]) -> set[TensorSpec]:
    """A language model's head with no output matrix of its own is tied to the embedding, and stays frozen."""
    head = {spec for spec in specs if is_head(spec.name)}
    language = {spec for spec in head if _LANGUAGE_HEAD.search(spec.name)}
    has_output = any(spec.shape[1:] and not _BEFORE_OUTPUT.search(spec.name) for spec in language)
    return head if has_output else head - language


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


def matching(
    patterns: Sequence[str], specs: Sequence[TensorSpec], tied: Mapping[str, str]
) -> set[TensorSpec]:
    """A tied tensor answers to both of its names."""
    named = {spec.name: spec for spec in specs}
    named |= {alias: named[name] for alias, name in tied.items() if name in named}
    candidates = [TensorSpec(name, spec.shape) for name, spec in named.items()]
    return {named[spec.name] for pattern in patterns for spec in _match(pattern, candidates)}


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
