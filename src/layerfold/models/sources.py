"""Opens a safetensors file, a Hugging Face folder or a model on the hub."""

import re
from collections.abc import Mapping, Sequence
from fnmatch import fnmatchcase
from itertools import combinations, starmap
from pathlib import Path
from typing import TypeVar

import msgspec
import numpy as np

from layerfold.errors import LayerfoldError
from layerfold.models.checkpoint import Checkpoint
from layerfold.models.layers import Patterns, block_of, find_layout, natural
from layerfold.models.tensors import Stored, Tensor, open_file, spec_of

T = TypeVar("T")

WEIGHTS = "model.safetensors"
INDEX = "model.safetensors.index.json"
# Anyone with the manifest can download an asset, so only files known to belong to a model are taken.
ASSETS = (
    *("config.json", "generation_config.json", "*processor_config.json", "standin.json", "LICENSE*"),
    *("tokenizer.json", "tokenizer_config.json", "special_tokens_map.json", "added_tokens.json"),
    *("vocab.json", "vocab.txt", "merges.txt", "normalizer.json", "chat_template.*"),
    *("tokenizer.model", "spiece.model", "sentencepiece*.model", "spm.model", "*.spm", "*.tiktoken"),
)

_EMBEDDING = re.compile(r"(^|[./])(shared|wte|\w*embed(?!_out)\w*)([./]|$)")


class _Index(msgspec.Struct):
    weight_map: dict[str, str]


class _Config(msgspec.Struct):
    tie_word_embeddings: bool | None = None


def open_checkpoint(source: str, patterns: Patterns, ties: Mapping[str, str]) -> Checkpoint:
    """`ties` maps a second name to the stored one, on top of the ties that are found."""
    path = Path(source).expanduser()
    if not path.exists():
        path = _download(source)
    elif path.name == INDEX:
        path = path.parent
    tensors, aliases = _open_folder(path) if path.is_dir() else open_file(path)
    if not tensors:
        raise LayerfoldError(f"{path} holds no tensors")
    folder = path if path.is_dir() else path.parent if path.name == WEIGHTS else None
    assets = {
        file.name: file.read_bytes()
        for file in (sorted(folder.iterdir()) if folder else ())
        if file.is_file() and any(fnmatchcase(file.name, pattern) for pattern in ASSETS)
    }
    config = _decode("config.json", assets.get("config.json", b"{}"), _Config)
    tied = _find_ties(tensors, config.tie_word_embeddings is not False)
    for alias, name in {**aliases, **ties}.items():
        if name not in tensors or alias == name:
            raise LayerfoldError(f"cannot tie {alias} to {name}: the checkpoint has no such other tensor")
        if alias in tensors and not _same(tensors[alias], tensors[name]):
            raise LayerfoldError(f"cannot tie {alias} to {name}: they differ")
        tied.pop(name, None)
        tied = {second: name if first == alias else first for second, first in tied.items()} | {alias: name}
    return Checkpoint(find_layout(starmap(spec_of, tensors.items()), tied, patterns), tensors, assets)


def _open_shards(paths: Sequence[Path]) -> Stored:
    whole = Stored({}, {})
    for path in paths:
        shard = open_file(path)
        if twice := shard.tensors.keys() & whole.tensors.keys():
            raise LayerfoldError(f"{min(twice)} is in {path} and in another shard")
        whole.tensors.update(shard.tensors)
        whole.aliases.update(shard.aliases)
    return whole


def _open_folder(folder: Path) -> Stored:
    """Prefers the same files as transformers does."""
    if (folder / WEIGHTS).exists():
        return open_file(folder / WEIGHTS)
    if (folder / INDEX).exists():
        wanted = _decode(folder / INDEX, (folder / INDEX).read_bytes(), _Index).weight_map
        whole = _open_shards([folder / name for name in sorted(set(wanted.values()))])
        if missing := wanted.keys() - whole.tensors.keys():
            raise LayerfoldError(f"{INDEX} lists {min(missing)}, which is in none of its shards")
        return whole
    found = sorted(folder.glob("*.safetensors"))
    if len(found) != 1 or re.search(r"-of-\d+\.", found[0].name):
        raise LayerfoldError(
            f"{folder} has neither {WEIGHTS} nor {INDEX}. Name one file, or save the model again with "
            "transformers' save_pretrained: Layerfold reads only safetensors"
        )
    return open_file(found[0])


def _download(name: str) -> Path:
    if name.endswith(".safetensors") or not re.fullmatch(r"\w[\w.-]*(/\w[\w.-]*)?(@\S+)?", name):
        raise LayerfoldError(f"there is no file or folder {name}")
    try:
        import huggingface_hub
    except ImportError:
        raise LayerfoldError(
            f"there is no file or folder {name}, and a hub name needs `pip install 'layerfold[hub]'`"
        ) from None
    repository, _, revision = name.partition("@")
    wanted = [WEIGHTS, INDEX, "model-*.safetensors", *ASSETS]
    try:
        return Path(
            huggingface_hub.snapshot_download(
                repository, revision=revision or None, allow_patterns=wanted, ignore_patterns="*/*"
            )
        )
    except (OSError, ValueError) as error:
        cause = " ".join(str(error).split())
        raise LayerfoldError(f"{name} is no file or folder, and the hub did not give it: {cause}") from None


def _decode(source: object, data: bytes, kind: type[T]) -> T:
    try:
        return msgspec.json.decode(data.decode("utf-8-sig"), type=kind)
    except ValueError as error:
        raise LayerfoldError(f"cannot read {source}: {error}") from None


def _find_ties(tensors: Mapping[str, Tensor], head_may_be_tied: bool) -> dict[str, str]:
    """Copies of an embedding. Equal tensors in blocks are left alone: they may only have started equal."""
    matrices = [name for name, tensor in tensors.items() if tensor.ndim == 2 and not block_of(name)]
    matrices.sort(key=lambda name: (not _EMBEDDING.search(name), "shared" not in name, natural(name)))
    tied: dict[str, str] = {}
    for first, second in combinations(matrices, 2):
        may_be_tied = _EMBEDDING.search(first) and (head_may_be_tied or _EMBEDDING.search(second))
        if (
            may_be_tied
            and first not in tied
            and second not in tied
            and _same(tensors[first], tensors[second])
        ):
            tied[second] = first
    return tied


def _same(one: Tensor, other: Tensor) -> bool:
    return one.dtype == other.dtype and np.array_equal(one, other)
