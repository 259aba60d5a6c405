"""Reads settings from a TOML file and from flags, which win."""

import tomllib
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from layerfold.errors import LayerfoldError

T = TypeVar("T")


def read_toml(path: Path) -> dict[str, Any]:
    try:
        return tomllib.loads(path.read_text(encoding="utf-8-sig"))
    except (OSError, ValueError) as error:
        raise LayerfoldError(f"cannot read {path}: {error}") from None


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
    try:
        return msgspec.convert(values, kind, strict=False)
    except msgspec.ValidationError as error:
        raise LayerfoldError(f"{source}: {error}") from None


def load(kind: type[T], path: Path | None, flags: Mapping[str, Any]) -> T:
    """A flag that is None was not given."""
    given = {key: value for key, value in flags.items() if value is not None}
    return convert(merged(read_toml(path) if path else {}, given), kind, str(path or "settings"))
