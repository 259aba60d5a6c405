"""Writes the pages of settings and commands in docs/reference/. `make reference` runs it.

A setting's meaning is the string under its field, whose links start from the top of the repository.
"""

import ast
import inspect
import itertools
import json
import re
from collections.abc import Iterator
from pathlib import Path
from typing import Any, Literal, get_args, get_origin, get_type_hints

import msgspec
import msgspec.inspect as kinds
import typer.main

from layerfold.aggregator.settings import AggregatorSettings
from layerfold.cli import _app
from layerfold.holder.settings import HolderSettings
from layerfold.operator.settings import OperatorSettings
from layerfold.protocol.learning_settings import REMOVED
from layerfold.protocol.settings import RoundSettings
from layerfold.storage.settings import StorageSettings
from layerfold.support.tls import Identity

FOLDER = Path(__file__).parents[1] / "docs/reference"
NOTICE = "`make reference` writes this page from the source."
FILES = {
    "Rounds": RoundSettings,
    "An aggregator": AggregatorSettings,
    "A storage or ledger node": StorageSettings,
    "A key holder": HolderSettings,
    "The operator": OperatorSettings,
    "A certificate": Identity,
}
BOUNDS = {"ge": "from", "gt": "above", "le": "up to", "lt": "below"}
COMMON_FROM_COMMANDS = 8


def _prose(text: str) -> str:
    text = re.sub(r"`?(?<!\]\()(journal/[\w/-]+\.md)`?", r"[\1](\1)", " ".join(text.split()))
    return text.replace("](", "](../../").replace("](../../docs/", "](../")


def _row(*cells: str) -> str:
    return "| " + " | ".join(cell.replace("|", "\\|") for cell in cells) + " |"


def _table(head: list[str], rows: list[str]) -> str:
    return "\n".join([_row(*head), "|---" * len(head) + "|", *rows]) if rows else ""


def _meanings(struct: type) -> dict[str, str]:
    found = {}
    for own in reversed(struct.__mro__[: struct.__mro__.index(msgspec.Struct)]):
        for pair in itertools.pairwise(ast.iter_child_nodes(ast.parse(inspect.getsource(own)).body[0])):
            match pair:
                case ast.AnnAssign(target=ast.Name(name)), ast.Expr(ast.Constant(str(text))):
                    found[name] = _prose(text)
    return found


def _choices(kind: kinds.Type) -> tuple[kinds.Type, ...]:
    return kind.types if isinstance(kind, kinds.UnionType) else (kind,)


def _values(kind: kinds.Type) -> str:
    match kind:
        case kinds.LiteralType():
            return ", ".join(f"`{json.dumps(value)}`" for value in kind.values)
        case kinds.IntType() | kinds.FloatType():
            limits = ((word, getattr(kind, name)) for name, word in BOUNDS.items())
            bounds = (f"{word} {limit:.10g}" for word, limit in limits if limit is not None)
            return " ".join(["integer" if isinstance(kind, kinds.IntType) else "number", *bounds])
        case kinds.StructType() if kind.cls is Identity:
            return "[table](#a-certificate)"
        case kinds.StructType() | kinds.DictType():
            return "table"
        case kinds.CollectionType() | kinds.TupleType():
            return "list"
    return {kinds.BoolType: "boolean", kinds.StrType: "text", kinds.NoneType: ""}[type(kind)]


def _default(field: kinds.Field) -> str:
    if field.required:
        return "required"
    is_empty = field.default in (None, "", (), msgspec.NODEFAULT, msgspec.UNSET)
    return "" if is_empty else f"`{json.dumps(field.default).removesuffix('.0')}`"


def _settings(struct: type, prefix: str = "") -> Iterator[str]:
    meanings, rows, inner = _meanings(struct), [], []
    for field in kinds.type_info(struct).fields:
        name, choices = prefix + field.encode_name, _choices(field.type)
        if field.name in REMOVED:
            continue
        if field.name not in meanings:
            raise ValueError(
                f"{struct.__name__}.{field.name} needs a string under it that says what it means"
            )
        values = " or ".join(filter(None, map(_values, choices)))
        rows.append(_row(f"`{name}`", _default(field), values, meanings[field.name]))
        inner += [(name, c.cls) for c in choices if isinstance(c, kinds.StructType) and c.cls is not Identity]
    yield _table(["Setting", "Default", "Values", "Meaning"], rows)
    for name, part in inner:
        yield f"### {name}"
        yield from _settings(part, f"{name}.")


def settings() -> Iterator[str]:
    yield f"# Settings\n\n{NOTICE}"
    yield "Files are TOML. An unknown key is refused, and a relative path starts from the file's folder."
    for title, struct in FILES.items():
        yield from (f"## {title}", _prose(struct.__doc__ or ""), *_settings(struct))


def _commands(words: str, command: Any) -> Iterator[tuple[str, Any]]:
    yield words, command
    for name, part in sorted(getattr(command, "commands", {}).items()):
        if not part.hidden:
            yield from _commands(f"{words} {name}", part)


def _spelling(parameter: Any) -> str:
    more = "..." * (parameter.multiple or parameter.nargs == -1)
    if parameter.param_type_name == "argument":
        name = (parameter.metavar or parameter.name.upper()) + more
        return name if parameter.required or name.startswith("[") else f"[{name}]"
    names = ", ".join(parameter.opts + parameter.secondary_opts)
    return names if parameter.is_flag else f"{names} {parameter.metavar or 'VALUE'} {more}".strip()


def _literals(hint: Any) -> list[Any]:
    parts = list(get_args(hint))
    return parts if get_origin(hint) is Literal else [one for part in parts for one in _literals(part)]


def _parameter(command: Any, parameter: Any) -> str:
    hint = get_type_hints(command.callback).get(parameter.name)
    choices = ", ".join(f"`{choice}`" for choice in _literals(hint))
    meaning = [
        parameter.help or "",
        choices and f"One of {choices}.",
    ]
    default = parameter.show_default if isinstance(parameter.show_default, str) else parameter.default
    shown = "" if default is None or default is False or default == "" else f"`{default}`"
    return _row(
        f"`{_spelling(parameter)}`", "required" if parameter.required else shown, _prose(" ".join(meaning))
    )


def commands() -> Iterator[str]:
    found = dict(_commands("layerfold", typer.main.get_command(_app.gathered())))
    rows = {words: [_parameter(one, p) for p in one.params if not p.hidden] for words, one in found.items()}
    every, head = list(itertools.chain(*rows.values())), ["Takes", "Default", "Meaning"]
    common = {row: row.split("`")[1] for row in every if every.count(row) >= COMMON_FROM_COMMANDS}
    yield f"# Commands\n\n{NOTICE}"
    yield "A failure goes to standard error, with exit status 1, or 2 for a mistake in the options."
    yield from (
        "What ends in `...` can be repeated. Many commands share these options:",
        _table(head, list(common)),
    )
    for words, command in found.items():
        arguments = [_spelling(one) for one in command.params if one.param_type_name == "argument"]
        yield from (f"## {words}", f"`{' '.join([words, *arguments])}`" * bool(arguments))
        yield from map(_prose, (command.help or "").split("\n\n"))
        yield _table(head, [row for row in rows[words] if row not in common])
        if shared := [f"`{re.split('[, ]', common[row])[0]}`" for row in rows[words] if row in common]:
            yield f"Shared options: {', '.join(shared)}."


def pages() -> dict[Path, str]:
    return {
        FOLDER / f"{page.__name__}.md": "\n\n".join(filter(None, page())) + "\n"
        for page in (settings, commands)
    }


if __name__ == "__main__":
    for path, text in pages().items():
        path.write_text(text, encoding="utf-8")
