"""Opens a safetensors file, a Hugging Face folder, a PEFT adapter or a model on the hub."""

import glob
import json
import os
import re
from collections.abc import Iterable, Mapping, Sequence
from itertools import starmap
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from layerfold.errors import LayerfoldError
from layerfold.models import assets, whole
from layerfold.models.checkpoint import BUFFERS_BY_TYPE, Checkpoint, is_causal_mask, is_weight
from layerfold.models.layers import Origin, Patterns, find_layout, matching
from layerfold.models.tensor_files import Stored, open_file, spec_of
from layerfold.models.ties import find_ties
from layerfold.models.unused import unused_by_text

T = TypeVar("T")

WEIGHTS = "model.safetensors"
INDEX = "model.safetensors.index.json"
ADAPTER = "adapter_model.safetensors"

_SHARD = re.compile(r"-\d+-of-\d+\.")
_FOLDERS_OWN = re.compile(r"(adapter_)?model(\.\w+)?\.safetensors(\.index(\.\w+)?\.json)?")
"""The weights that a folder's other files describe, with variants such as `model.fp16.safetensors`."""


class _Index(msgspec.Struct):
    weight_map: dict[str, str]


class _Adapter(msgspec.Struct):
    peft_type: str


class Config(msgspec.Struct):
    model_type: str | None = None
    architectures: list[str] | None = None
    auto_map: Any = None
    tie_word_embeddings: bool | None = None
    transformers_weights: str | None = None
    """The file of weights, or their index, if it has another name than the usual."""


def config_of(files: Mapping[str, bytes]) -> Config:
    return _decode(assets.CONFIG, files.get(assets.CONFIG, b"{}"), Config)


def open_checkpoint(
    source: str, patterns: Patterns, ties: Mapping[str, str], more_files: Sequence[str] = ()
) -> Checkpoint:
    """`ties` maps a second name to the stored one, on top of the ties that are found."""
    path, on_hub = Path(source).expanduser(), list[str]()
    if not path.exists():
        path, on_hub = _download(source, more_files)
    folder, file = (path, _weights_in(path)) if path.is_dir() else (path.parent, path)
    stored = _open_index(folder, file) if file.suffix == ".json" else _open_single(file)
    tensors, aliases, spent_rho, is_unprotected, parts, known_as = stored
    if not tensors:
        raise LayerfoldError(f"{path} holds no tensors")
    is_usual = bool(_FOLDERS_OWN.fullmatch(file.name))
    is_named = not is_usual and file == _named_weights(folder)
    own = [file, *(folder / name for name in _listed(file).values())]
    files = assets.gather(folder, more_files, own, path.is_dir() or is_usual or is_named)
    if is_named or file.name.startswith("model."):
        files.pop(assets.ADAPTER_CONFIG, None)
    elif file.name == ADAPTER and assets.ADAPTER_CONFIG not in files:
        raise LayerfoldError(f"{file} has no {assets.ADAPTER_CONFIG} beside it, so PEFT could not load it")
    config = config_of(files)
    origin: Origin = "transformers" if config.model_type else "own"
    if assets.ADAPTER_CONFIG in files:
        _decode(assets.ADAPTER_CONFIG, files[assets.ADAPTER_CONFIG], _Adapter)
        origin = "adapter"
    tied = find_ties(tensors, {**aliases, **ties}, config.tie_word_embeddings is not False)
    specs = list(starmap(spec_of, tensors.items()))
    masks = {spec.name for spec in specs if not is_weight(spec) and is_causal_mask(tensors[spec.name])}
    masks |= {name for name in tensors if name.endswith(BUFFERS_BY_TYPE.get(config.model_type or "", ()))}
    name = assets.ADAPTER_CONFIG if origin == "adapter" else assets.CONFIG
    settings = _decode(name, files.get(name, b"{}"), dict[str, Any])
    whole.check_filled(specs)
    whole.check_one_base(settings)
    whole.check_unquantised(specs, settings, matching(patterns.freeze, specs, tied))
    unused = unused_by_text(tensors.keys() - masks, settings)
    layout = find_layout(specs, tied, patterns, origin, masks, unused)
    unused &= {spec.name for spec in layout.frozen}
    by_word = {spec.name for spec in matching(patterns.freeze, layout.frozen, tied) if not is_weight(spec)}
    taken = [*files, *(os.path.relpath(each, folder) for each in own)]
    left = _left_behind(path, on_hub, taken) if path.is_dir() else ()
    constants = frozenset(masks | by_word)
    return Checkpoint(
        layout, tensors, files, left, spent_rho, constants, is_unprotected, frozenset(unused), parts, known_as
    )


def _left_behind(folder: Path, on_hub: Sequence[str], taken: Sequence[str]) -> tuple[str, ...]:
    """A subfolder from which nothing was taken is named as a whole."""
    entered = {parent for name in taken for parent in Path(name).parents}
    here = (each.relative_to(folder) for inner in entered for each in (folder / inner).iterdir())
    there = (each for name in map(Path, on_hub) for each in (name, *name.parents) if each.parent in entered)
    left = {*here, *there} - entered - set(map(Path, taken))
    return tuple(sorted(each.as_posix() for each in left if not each.name.startswith(".")))


def _named_weights(folder: Path) -> Path | None:
    config = folder / assets.CONFIG
    data = config.read_bytes() if config.is_file() else b""
    name = _decode(config, data, Config).transformers_weights if b'"transformers_weights"' in data else None
    if name and not assets.is_usable_name(name.removeprefix("./")):
        raise LayerfoldError(
            f"{config} has {name!r} as its transformers_weights, which is outside its folder"
        )
    return folder / name if name else None


def _weights_in(folder: Path) -> Path:
    """Prefers the same files as transformers does."""
    named = _named_weights(folder)
    if named and not named.is_file():
        raise LayerfoldError(f"{folder} lacks {named.name}, which its config names in transformers_weights")
    model = [named] if named else [folder / name for name in (WEIGHTS, INDEX) if (folder / name).exists()]
    if model and (folder / ADAPTER).exists():
        raise LayerfoldError(f"{folder} holds a model and an adapter: name {model[0]} or {folder / ADAPTER}")
    found = model[:1] or [path for path in folder.glob("*.safetensors") if not path.name.startswith(".")]
    if len(found) != 1 or _SHARD.search(found[0].name):
        raise LayerfoldError(
            f"{folder} has neither {WEIGHTS} nor {INDEX}. Name one file, or save the model again with "
            "transformers' save_pretrained: Layerfold reads only safetensors"
        )
    return found[0]


def _open_single(file: Path) -> Stored:
    if _SHARD.search(file.name) and "-of-00001." not in file.name:
        raise LayerfoldError(f"{file} is one shard of a model: name its folder, or {INDEX}")
    return open_file(file)


def _listed(file: Path) -> dict[str, str]:
    """Each tensor's shard, if `file` is an index."""
    return _decode(file, file.read_bytes(), _Index).weight_map if file.suffix == ".json" else {}


def _open_index(folder: Path, index: Path) -> Stored:
    wanted = _listed(index)
    joined = _open_shards([folder / name for name in sorted(set(wanted.values()))])
    if missing := wanted.keys() - joined.tensors.keys():
        raise LayerfoldError(f"{index.name} lists {min(missing)}, which is in none of its shards")
    return joined


def _open_shards(paths: Sequence[Path]) -> Stored:
    joined = Stored({}, {})
    for path in paths:
        shard = open_file(path)
        if twice := shard.tensors.keys() & joined.tensors.keys():
            raise LayerfoldError(f"{min(twice)} is in {path} and in another shard")
        joined.tensors.update(shard.tensors)
        joined.aliases.update(shard.aliases)
        joined = joined._replace(
            spent_rho=max(joined.spent_rho, shard.spent_rho),
            is_unprotected=joined.is_unprotected or shard.is_unprotected,
            spent_parts=max(joined, shard, key=lambda one: one.spent_rho).spent_parts,
            identities=joined.identities or shard.identities,
        )
    return joined


def _download(name: str, more_files: Sequence[str]) -> tuple[Path, list[str]]:
    """The folder, and every file that the hub has."""
    if name.endswith(".safetensors") or not re.fullmatch(r"\w[\w.-]*(/\w[\w.-]*)?(@\S+)?", name):
        raise LayerfoldError(f"there is no file or folder {name}")
    try:
        import huggingface_hub
    except ImportError:
        raise LayerfoldError(
            f"there is no file or folder {name}, and a hub name needs `pip install 'layerfold[hub]'`"
        ) from None
    repository, _, revision = name.partition("@")

    def fetch(patterns: Iterable[str], at: str | None) -> Path:
        return Path(huggingface_hub.snapshot_download(repository, revision=at, allow_patterns=list(patterns)))

    usual = [WEIGHTS, INDEX, ADAPTER, "model-*.safetensors", "*.py", *assets.KNOWN]
    try:
        folder = fetch(
            [*usual, *map(_for_the_hub, more_files)], revision or None
        )  # Its name is the commit's.
        if named := _named_weights(folder):
            fetch([glob.escape(named.relative_to(folder).as_posix())], folder.name)
        if shards := set(_listed(_weights_in(folder)).values()):
            fetch(map(glob.escape, shards), folder.name)
    except LayerfoldError:
        raise
    except Exception as error:  # The library lets through the errors of whichever HTTP client it uses.
        cause = " ".join(f"{type(error).__name__}: {error}".split())
        raise LayerfoldError(f"{name} is no file or folder, and the hub did not give it: {cause}") from None
    try:
        return folder, huggingface_hub.list_repo_files(repository, revision=folder.name)
    except Exception as error:  # The model came from the cache. Which error says so depends on the version.
        return folder, [f"whatever else the hub has ({type(error).__name__})"]


def _for_the_hub(pattern: str) -> str:
    """Matches at least what it would in a folder. The hub's `*` crosses folders, and its `**/` needs one."""
    return pattern.removeprefix("./").replace("**/", "*")


def _decode(source: object, data: bytes, kind: type[T]) -> T:
    """Python's own parser, because configs such as Mamba 2's hold `Infinity`."""
    try:
        return msgspec.convert(json.loads(data), kind)
    except (ValueError, RecursionError) as error:
        raise LayerfoldError(f"cannot read {source}: {error}") from None
