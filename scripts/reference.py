"""Writes the generated pages of docs/reference/. `make reference` runs it.

The meaning of a field, a reason or a route is the string under it. Links start from the repository's top.
"""

import ast
import dataclasses
import inspect
import itertools
import json
import re
from collections.abc import Iterator
from pathlib import Path
from typing import Any, Literal, get_args, get_origin, get_type_hints
from unittest.mock import MagicMock

import msgspec
import msgspec.inspect as kinds
import typer.main
from prometheus_client.metrics import MetricWrapperBase

from layerfold import client, errors
from layerfold.aggregator import metrics as aggregator_metrics
from layerfold.aggregator.http import app, switchboard
from layerfold.aggregator.reports import cluster_metrics
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.cli import _app
from layerfold.client import (
    comparing,
    threads,
    training,
    training_budget,
    training_loss,
    training_round,
    used_text,
)
from layerfold.client.training_text import Text, text_files
from layerfold.holder import metrics as holder_metrics
from layerfold.holder.settings import HolderSettings
from layerfold.operator.settings import OperatorSettings
from layerfold.protocol import channels, keyring, makers, reasons, receipts
from layerfold.protocol import messages as wire
from layerfold.protocol.commands import Marks
from layerfold.protocol.learning_settings import REMOVED
from layerfold.protocol.settings import RoundSettings
from layerfold.storage.node.state import Metrics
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
MESSAGES = (
    wire.DeletedModel,
    *(wire.ServerInfo, keyring.Keyring, wire.CheckIn, wire.ComeBack, wire.Invitation, wire.Manifest),
    *(wire.Receipt, wire.Release, reasons.Problem, receipts.Proof, wire.Unhonoured, makers.MakerFigures),
    *(channels.Order, Marks),
)
INTERFACE: dict[Any, str] = {
    client.Client: "invitation check_in latest version release manifest download seconds_left submit encode "
    "upload receipt",
    **dict.fromkeys(
        [client.Timeouts, client.Masking, client.Body, client.open_session, comparing.compare], ""
    ),
    **dict.fromkeys([errors.LayerfoldError, reasons.Refusal, errors.Unavailable], ""),
    **dict.fromkeys([client.NotPrivate, client.NotMasked, training_round.train_and_submit], ""),
    training.Trainer: "load follow choose_and_train train",
    Text: "batches held_out",
    **dict.fromkeys([text_files, used_text.unused, training_loss.next_token_loss, threads.in_thread], ""),
    **dict.fromkeys([training_budget.measure, training_budget.Device, training_budget.Plan], ""),
    training_budget.Costs: "plan plan_for",
}
"""What the Python page lists, each with its methods."""
BOUNDS = {"ge": "from", "gt": "above", "le": "up to", "lt": "below"}
COMMON_FROM_COMMANDS = 8


def _prose(text: str) -> str:
    text = re.sub(r"`?(?<!\]\()(journal/[\w/-]+\.md)`?", r"[\1](\1)", " ".join(text.split()))
    return text.replace("](", "](../../").replace("](../../docs/", "](../")


def _row(*cells: str) -> str:
    return "| " + " | ".join(cell.replace("|", "\\|") for cell in cells) + " |"


def _table(head: list[str], rows: list[str]) -> str:
    return "\n".join([_row(*head), "|---" * len(head) + "|", *rows]) if rows else ""


def _tree(thing: Any) -> ast.Module:
    return ast.parse(inspect.getsource(thing))


def _meanings(kind: type) -> dict[str, str]:
    found = {}
    for own in reversed([one for one in kind.__mro__ if one.__module__.startswith("layerfold.")]):
        for pair in itertools.pairwise(ast.iter_child_nodes(_tree(own).body[0])):
            match pair:
                case (
                    ast.AnnAssign(ast.Name(name)) | ast.Assign([ast.Name(name)]),
                    ast.Expr(ast.Constant(str(text))),
                ):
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
        name = (parameter.metavar or parameter.name.upper()).removesuffix("...") + more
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


def _routes() -> Iterator[str]:
    for case in ast.walk(_tree(switchboard.Switchboard)):
        match case:
            case ast.match_case(ast.MatchSequence(parts), body=[ast.Expr(ast.Constant(str(text))), *_]):
                method, *steps = (ast.unparse(part).replace("'", "") for part in parts)
                path = "/".join(
                    f"{{{step}}}" if isinstance(part, ast.MatchAs) else step
                    for step, part in zip(steps, parts[1:], strict=True)
                )
                yield _row(
                    method.replace(" |", ","), f"`{path.replace('*folder/', '[{scope}/]')}`", _prose(text)
                )
    for method, path, handler in app._routes_of(MagicMock()):
        if re.match("/v1/(?!admin)", path):
            yield _row(method, f"`{path}`", _prose(handler.__doc__ or ""))


def _refusals() -> Iterator[str]:
    meanings = _meanings(reasons.Reason)
    for reason in reasons.Reason:
        retries = reasons.Refusal(reason, "").problem.retry_after_s
        kind = "final" if reason.final else "try again" if retries else "neither"
        yield _row(f"`{reason.value}`", str(reason.status), kind, meanings[reason.name])


def _json_type(kind: kinds.Type, inner: list[kinds.StructType]) -> str:
    """Adds the messages that it names to `inner`."""
    match kind:
        case kinds.StructType():
            inner.append(kind)
            return f"`{kind.cls.__name__}`"
        case kinds.UnionType():
            return " or ".join(_json_type(one, inner) for one in kind.types)
        case kinds.CollectionType():
            return f"list of {_json_type(kind.item_type, inner)}"
        case kinds.DictType():
            return f"map to {_json_type(kind.value_type, inner)}"
    return _values(kind) or "null"


def _message(kind: kinds.StructType, seen: set[str]) -> Iterator[str]:
    if (name := kind.cls.__name__) in seen:
        return
    seen.add(name)
    meanings, inner = _meanings(kind.cls), list[kinds.StructType]()
    rows = [_row(f"`{kind.tag_field}`", f'`"{kind.tag}"`', "required", "")] if kind.tag else []
    for field in kind.fields:
        if "No answer has it" not in (meaning := re.sub(r"\bNone\b", "Null", meanings.get(field.name, ""))):
            rows.append(
                _row(f"`{field.encode_name}`", _json_type(field.type, inner), _default(field), meaning)
            )
    yield from (
        f"### {name}",
        _prose(kind.cls.__doc__ or ""),
        _table(["Field", "Type", "Default", "Meaning"], rows),
    )
    for part in inner:
        yield from _message(part, seen)


def messages() -> Iterator[str]:
    yield f"# Routes, refusals and messages\n\n{NOTICE} [The protocol](../protocol.md) says how to use them."
    seen = set[str]()
    parts = [
        *("## Routes", _table(["Method", "Path", "Credential and answer"], list(_routes()))),
        *(
            "## Refusals",
            "Each has a `Problem` as its body, and is of one of [three kinds](../protocol.md#refusals).",
        ),
        _table(["Reason", "Status", "Kind", "Meaning"], list(_refusals())),
        *("## Messages", "A field that is not required may be absent. A blank default is null or empty."),
        *(part for message in MESSAGES for part in _message(kinds.type_info(message), seen)),
    ]
    for part in parts:
        yield re.sub(f"`({'|'.join(seen)})`", lambda name: f"[{name[1]}](#{name[1].lower()})", part)


def _signature(thing: Any, name: str) -> str:
    if isinstance(thing, type) and issubclass(thing, Exception):
        return f"class {name}({thing.__mro__[1].__name__})"
    whole = inspect.signature(thing)
    bare = [one.replace(annotation=one.empty) for one in whole.parameters.values() if one.name != "self"]
    gives = (
        whole.empty
        if isinstance(thing, type) or "numpy" in str(whole.return_annotation)
        else whole.return_annotation
    )
    call = re.sub(r"\b([a-z_]+\.)+(?=[A-Z])", "", str(inspect.Signature(bare, return_annotation=gives)))
    return "await " * inspect.iscoroutinefunction(thing) + name + call


def _described(thing: Any, heading: str, name: str) -> Iterator[str]:
    yield from (heading, f"`{_signature(thing, name)}`")
    if not (words := inspect.cleandoc(thing.__doc__)).startswith(f"{thing.__name__}("):
        yield words
    if dataclasses.is_dataclass(thing):
        yield _table(["Field", "Meaning"], [_row(f"`{key}`", text) for key, text in _meanings(thing).items()])


def python() -> Iterator[str]:
    yield f"# Python\n\n{NOTICE} [The client's guide](../client.md) has examples."
    for thing, methods in INTERFACE.items():
        name = thing.__name__
        module = client.__name__ if name in client.__all__ else thing.__module__
        yield from _described(thing, f"## {name}", f"{module}.{name}")
        for method in methods.split():
            yield from _described(getattr(thing, method), f"### {name}.{method}", f"{name.lower()}.{method}")


def _metric(name: str, kind: str, labels: Any, meaning: str) -> str:
    return _row(f"`{name}{'_total' * (kind == 'counter')}`", kind, ", ".join(labels), meaning)


def _own_metrics(owner: object) -> Iterator[str]:
    labels = {
        one._name: one._labelnames for one in vars(owner).values() if isinstance(one, MetricWrapperBase)
    }
    for one in vars(owner)["registry"].collect():
        if one.name.startswith("layerfold_"):
            yield _metric(one.name, one.type, labels.get(one.name, ()), one.documentation)


def _cluster_metrics() -> Iterator[str]:
    for call in ast.walk(_tree(cluster_metrics)):
        match call:
            case ast.Call(
                ast.Name("_gauge" | "_by"), [*labels, ast.Constant(name), ast.Constant(meaning), _]
            ):
                yield _metric(f"layerfold_cluster_{name}", "gauge", map(ast.literal_eval, labels), meaning)
            case ast.Call(ast.Name("_scores"), [ast.Constant(prefix), ast.Constant(source), *_]):
                for one in cluster_metrics._scores(prefix, source, {}, ()):
                    yield _metric(one.name, one.type, ["maker"], one.documentation)


def metrics() -> Iterator[str]:
    head = ["Metric", "Type", "Labels", "Meaning"]
    yield f"# Metrics\n\n{NOTICE} Each server has `/metrics`, with the usual `process_*` beside these."
    yield "## The cluster"
    yield "These need a viewer's token. With several models, each one's have the label `model`."
    yield _table(head, sorted(_cluster_metrics()))
    owners = {
        "An aggregator": aggregator_metrics,
        "A storage or ledger node": Metrics(),
        "A key holder": holder_metrics,
    }
    for title, owner in owners.items():
        yield from (f"## {title}", _table(head, list(_own_metrics(owner))))


def pages() -> dict[Path, str]:
    return {
        FOLDER / f"{page.__name__}.md": "\n\n".join(filter(None, page())) + "\n"
        for page in (settings, commands, messages, python, metrics)
    }


if __name__ == "__main__":
    for path, text in pages().items():
        path.write_text(text, encoding="utf-8")
