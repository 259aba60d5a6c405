"""Chooses the files that travel with the weights.

Anyone with the manifest can download them, so only files known to belong to a model are taken.
"""

import ast
import json
import re
from collections.abc import Collection, Iterator, Sequence
from pathlib import Path
from typing import Any

from layerfold.errors import LayerfoldError
from layerfold.support import files

CONFIG = "config.json"
ADAPTER_CONFIG = "adapter_config.json"
VOCABULARIES = (
    *("tokenizer.json", "added_tokens.json"),
    *(
        "vocab.json",
        "vocab.txt",
        "vocab-src.json",
        "vocab-tgt.json",
        "target_vocab.json",
        "entity_vocab.json",
    ),
    *(
        "merges.txt",
        "bpe.codes",
        "dict.txt",
        "normalizer.json",
        "emoji.json",
        "byte_maps.json",
        "tekken.json",
    ),
    *("tokenizer.model", "tokenizer.model.v[0-9]", "spiece.model", "sentencepiece*.model", "spm*.model"),
    *("*.spm", "*.tiktoken", "*.tokenizer", "word_shape.json", "word_pronunciation.json"),
)
"""The files that say what a token's id means."""
KNOWN = (
    *(CONFIG, ADAPTER_CONFIG, "generation_config.json", "*processor_config.json", "standin.json"),
    *("LICENSE*", "LICENCE*", "NOTICE*", "USE_POLICY*"),
    *("chat_template.*", "additional_chat_templates/*.jinja"),
    *("tokenizer_config.json", "special_tokens_map.json", *VOCABULARIES),
    # sentence-transformers.
    *("modules.json", "sentence_*_config.json", "config_sentence_transformers.json"),
    *("[0-9]_[A-Z]*/config.json", "[0-9]_Dense/model.safetensors"),
)
_WEIGHTS = re.compile(
    r"(?!model.*\.bin)(adapter_|pytorch_)?model(\.\w+)?(-\d+-of-\d+)?(\.\w+)?\.(safetensors|bin)"
    r"(\.index(\.\w+)?\.json)?"
)


def gather(folder: Path, more: Sequence[str], weights: Collection[Path], known: bool) -> dict[str, bytes]:
    """The `known` files, the code that they name, and what the globs in `more` match besides `weights`."""
    paths = [path for pattern in (KNOWN if known else ()) for path in _matching(folder, pattern)]
    for pattern in more:
        if not (found := _matching(folder, pattern)):
            raise LayerfoldError(f"--file {pattern!r} matches no file inside {folder}")
        others = [p for p in found if not (p in weights or is_weights(p.relative_to(folder).as_posix()))]
        if not others:
            raise LayerfoldError(f"--file {pattern!r} matches only weights, such as {found[0].name}: omit it")
        paths += others
    assets: dict[str, bytes] = {}
    while paths:
        path = paths.pop()
        if (name := path.relative_to(folder).as_posix()) not in assets:
            assets[name] = path.read_bytes()
            paths += _code_named(folder, path, assets[name])
    return dict(sorted(assets.items()))


def is_weights(name: str) -> bool:
    """A loader would take it for the folder's weights, or for a part or a list of them."""
    return bool(_WEIGHTS.fullmatch(name))


def is_usable_name(name: str) -> bool:
    """It stays inside the folder that it is written to."""
    return "\\" not in name and all(part not in ("", ".", "..") for part in name.split("/"))


def write(folder: Path, name: str, data: bytes) -> None:
    if not is_usable_name(name) or (folder / name).exists():
        raise LayerfoldError(f"the manifest has an asset with the unusable name {name!r}")
    files.write(folder / name, data)


def _matching(folder: Path, pattern: str) -> list[Path]:
    pattern = pattern.removeprefix("./")
    found = folder.glob(pattern) if is_usable_name(pattern) else ()
    return [path for path in found if path.is_file() and not path.name.startswith("._")]


def _code_named(folder: Path, path: Path, data: bytes) -> list[Path]:
    """The files inside `folder` that a config's `auto_map` names, or that a module imports."""
    try:
        if path.suffix == ".py":
            modules = list(_imported(path, data))
        elif path.name.endswith(CONFIG) and b'"auto_map"' in data:
            modules = [path.parent.joinpath(*name.split(".")[:-1]) for name in _mapped(data) if "." in name]
        else:
            return []
    except (SyntaxError, ValueError, RecursionError) as error:
        raise LayerfoldError(f"cannot read {path}: {error}") from None
    inside = {each for module in modules for each in (module, *module.parents) if each.is_relative_to(folder)}
    wanted = [each / "__init__.py" for each in inside if each != folder]
    return [
        code
        for code in (*wanted, *(Path(f"{each}.py") for each in modules if each in inside - {folder}))
        if code.is_file()
    ]


def _mapped(config: bytes) -> list[str]:
    """Such as "modeling_x.XModel". A tokenizer has a list of two, and a part of a model may have its own."""
    found: list[object] = []

    def noted(table: dict[str, Any]) -> dict[str, Any]:
        classes = table.get("auto_map")
        for each in classes.values() if isinstance(classes, dict) else [classes]:
            found.extend(each if isinstance(each, list) else [each])
        return table

    json.loads(config, object_hook=noted)
    return [name for name in found if isinstance(name, str) and re.fullmatch(r"[\w.-]+", name)]


def _imported(path: Path, code: bytes) -> Iterator[Path]:
    for node in ast.walk(ast.parse(code)):
        if isinstance(node, ast.ImportFrom) and 0 < node.level <= len(path.parents):
            package = path.parents[node.level - 1].joinpath(*(node.module or "").split("."))
            yield from (package, *(package / each.name for each in node.names))
