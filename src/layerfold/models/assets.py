"""Chooses the files that travel with the weights.

Anyone with the manifest can download them, so only files known to belong to a model are taken.
"""

import re
from collections.abc import Collection, Iterator, Sequence
from pathlib import Path

from layerfold.errors import LayerfoldError
from layerfold.support import files

CONFIG = "config.json"
ADAPTER_CONFIG = "adapter_config.json"
KNOWN = (
    *(CONFIG, ADAPTER_CONFIG, "generation_config.json", "*processor_config.json", "standin.json"),
    *("LICENSE*", "LICENCE*", "NOTICE*", "USE_POLICY*"),
    *("chat_template.*", "additional_chat_templates/*.jinja"),
    # Tokenizers.
    *("tokenizer.json", "tokenizer_config.json", "special_tokens_map.json", "added_tokens.json"),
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
    # sentence-transformers.
    *("modules.json", "sentence_*_config.json", "config_sentence_transformers.json"),
    *("[0-9]_[A-Z]*/config.json", "[0-9]_Dense/model.safetensors"),
)
_WEIGHTS = re.compile(
    r"(?!model.*\.bin)(adapter_|pytorch_)?model(\.\w+)?(-\d+-of-\d+)?(\.\w+)?\.(safetensors|bin)"
    r"(\.index(\.\w+)?\.json)?"
)
_OWN_CODE = re.compile(rb'"(\w+)\.[A-Z]\w*"')
"""A value of `auto_map`, such as "modeling_x.XModel"."""
_SIBLING = re.compile(rb"^\s*from \.(?: import )?(\w+)", re.MULTILINE)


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
            paths += _code_named(path, assets[name])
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


def _code_named(path: Path, data: bytes) -> Iterator[Path]:
    is_map = path.name.endswith(CONFIG) and b'"auto_map"' in data
    for module in (
        _OWN_CODE.findall(data) if is_map else _SIBLING.findall(data) if path.suffix == ".py" else ()
    ):
        if (code := path.with_name(f"{module.decode()}.py")).is_file():
            yield code
