"""Reads settings from a TOML file and from flags, which win."""

import ast
import difflib
import re
import tomllib
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import msgspec.inspect

from layerfold.errors import LayerfoldError
from layerfold.support import numbers, paths, patterns

T = TypeVar("T")
Kinds = tuple[msgspec.inspect.Type, ...]
_NUMBERS = msgspec.inspect.IntType | msgspec.inspect.FloatType
_OF_A_PATH = re.compile(r"(.*[._])?(cert|keys?|ca|dir|file)")


def read_toml(path: Path) -> dict[str, Any]:
    try:
        text = path.read_text(encoding="utf-8-sig")
        return tomllib.loads(text, parse_float=numbers.from_file)
    except tomllib.TOMLDecodeError as error:
        # Escaped, the line shows what an editor hides, such as a pasted no-break space.
        place = re.search(r"at line (\d+)", str(error))
        line = text.split("\n")[int(place[1]) - 1] if place else text.rpartition("\n")[2]
        raise LayerfoldError(f"cannot read {path}: {error}: {line!a:.120}") from None
    except (OSError, ValueError, LayerfoldError) as error:
        raise LayerfoldError(f"cannot read {path}: {error}") from None


def require_content(path: Path) -> None:
    """For a file whose settings all have defaults. Empty is what a failed copy or export leaves."""
    if not read_toml(path):
        raise LayerfoldError(f"{path} has no settings in it")


def merged(base: Mapping[str, Any], changes: Mapping[str, Any]) -> dict[str, Any]:
    result = dict(base)
    for key, value in changes.items():
        both_tables = isinstance(value, dict) and isinstance(base.get(key), dict)
        result[key] = merged(base[key], value) if both_tables else value
    return result


def assignments(pairs: Iterable[str]) -> dict[str, Any]:
    """Turn `["learning.rate=0.1"]` into `{"learning": {"rate": "0.1"}}`."""
    result: dict[str, Any] = {}
    for pair in pairs:
        path, equals, text = pair.partition("=")
        if not equals:
            raise LayerfoldError(f"expected NAME=VALUE, got {pair!r}")
        value: Any = text.strip()
        for key in reversed(path.strip().split(".")):
            value = {key: value}
        result = merged(result, value)
    return result


def convert(values: Mapping[str, Any], kind: type[T], source: str) -> T:
    known = dict(_settings(msgspec.inspect.type_info(kind)))
    for name, value in _leaves(values):
        if isinstance(value, str) and any(isinstance(kind, _NUMBERS) for kind in known.get(name, ())):
            try:
                numbers.refuse_ambiguous(value)
            except LayerfoldError as error:
                raise LayerfoldError(f"{source}: {name}: {error}") from None
    try:
        return msgspec.convert(values, kind, strict=False)
    except msgspec.ValidationError as error:
        said = patterns.in_words(str(error)) + _mismatch(str(error), values)
        raise LayerfoldError(
            f"{source}: {said}{_suggestion(str(error), known)}{_choices(str(error), known)}"
        ) from None


def _mismatch(error: str, values: Mapping[str, Any]) -> str:
    """The key or the text that does not match its pattern, which msgspec leaves out."""
    wrong = re.search(r"matching regex (.+) - at (`key` in )?`\$\.(\w+)`$", error)
    if not wrong or not isinstance(value := values.get(wrong[3]), dict if wrong[2] else str):
        return ""
    texts = [value] if isinstance(value, str) else list(value)
    pattern = ast.literal_eval(wrong[1])
    return "".join([f", got {text!a:.80}" for text in texts if not re.search(pattern, text)][:1])


def _leaves(values: Mapping[str, Any]) -> Iterator[tuple[str, Any]]:
    """With dotted names, to the depth that any settings have."""
    for key, value in values.items():
        yield key, value
        if isinstance(value, dict):
            yield from ((f"{key}.{inner}", leaf) for inner, leaf in value.items())


def _settings(info: msgspec.inspect.Type, name: str = "") -> Iterator[tuple[str, Kinds]]:
    """Each setting's dotted name, and what it may be."""
    kinds = info.types if isinstance(info, msgspec.inspect.UnionType) else (info,)
    yield name, kinds
    for kind in kinds:
        for field in kind.fields if isinstance(kind, msgspec.inspect.StructType) else ():
            yield from _settings(field.type, f"{name}.{field.name}".lstrip("."))


def _suggestion(error: str, known: Iterable[str]) -> str:
    """By the last part of each name, so that a setting in the wrong table is found too."""
    unknown = re.search("unknown field `(.{1,80}?)`", error)
    table = "".join(re.findall(r" - at `\$\.(.+)`$", error))
    likeliest_last = sorted(known, key=lambda name: (name.rpartition(".")[0] == table, -len(name)))
    names = {name.rpartition(".")[2]: name for name in likeliest_last}
    close = difflib.get_close_matches(unknown[1].lower(), names, 1) if unknown else []
    if not close:
        return ""
    fell_into_a_table = "." not in names[close[0]] and " - at `$." in error
    where = " In a file, it goes above the first [table]." * fell_into_a_table
    return f". Did you mean {names[close[0]]}?{where}"


def _choices(error: str, known: Mapping[str, Kinds]) -> str:
    wrong = re.search(r"^Invalid enum value .* - at `\$\.(.+)`$", error)
    choices: list[str] = []
    for kind in known.get(wrong[1], ()) if wrong else ():
        if isinstance(kind, msgspec.inspect.LiteralType):
            choices += map(str, kind.values)
        elif wrong and isinstance(kind, msgspec.inspect.StructType):
            choices.append(f"settings such as {wrong[1]}.{kind.fields[0].name}")
    return f". The choices are: {', '.join(choices)}" if choices else ""


def _anchored(values: Mapping[str, Any], folder: Path) -> dict[str, Any]:
    """A relative path in a file starts from that file's folder."""
    result = dict(values)
    for key, value in values.items():
        if isinstance(value, dict) and key.endswith("tls"):
            result[key] = _anchored(value, folder)
        elif isinstance(value, str) and (key in ("cert", "key", "ca", "seal_key") or key.endswith("_dir")):
            if not value.strip():  # It would mean the file's own folder.
                raise LayerfoldError(f"{key} is empty: give a path, or take the line out")
            result[key] = str(folder / Path(value).expanduser())
    return result


def load(kind: type[T], path: Path | None, flags: Mapping[str, Any]) -> T:
    """A flag that is None was not given."""
    given = {key: value for key, value in flags.items() if value is not None}
    written = read_toml(path) if path else {}
    for name, value in _leaves(merged(written, given)):
        is_a_node = name.partition(".")[0].endswith("nodes")  # It may have any name.
        if isinstance(value, str) and _OF_A_PATH.fullmatch(name) and not is_a_node:
            paths.refuse_url(value, name)
    written = _anchored(written, path.absolute().parent) if path else {}
    return convert(merged(written, given), kind, str(path or "settings"))


def differences(old: Any, new: Any, path: str) -> dict[str, dict[str, Any]]:
    if isinstance(old, dict) and isinstance(new, dict):
        parts = (differences(old.get(key), new.get(key), f"{path}.{key}") for key in old | new)
        return {name: change for part in parts for name, change in part.items()}
    return {} if old == new else {path: {"from": old, "to": new}}
