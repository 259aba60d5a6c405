"""The options by which `init` and `rehearse` divide a model into layers."""

from collections.abc import Sequence
from typing import TYPE_CHECKING, Annotated

import typer

from layerfold.errors import LayerfoldError

if TYPE_CHECKING:
    from layerfold.models import Checkpoint

BUILT_IN = ("standin", "tallow")

LayersOption = Annotated[
    list[str] | None,
    typer.Option(
        metavar="PATTERN",
        help="Such as 'transformer.h.{n}': a layer for each number, or one layer if there is no {n}. "
        "Repeat it from input to output.",
    ),
]
HeadOption = Annotated[list[str] | None, typer.Option(metavar="PATTERN", help="The output head.")]
FreezeOption = Annotated[
    list[str] | None,
    typer.Option(metavar="PATTERN", help="Never train these. It wins over --layers and --head."),
]
TieOption = Annotated[
    list[str] | None,
    typer.Option(
        metavar="ALIAS=NAME",
        help="A second name for a tensor. If the file has both, they must be equal. Ties may chain.",
    ),
]


def opened(
    model: str,
    layers: list[str] | None,
    head: list[str] | None,
    freeze: list[str] | None,
    tie: list[str] | None,
    files: Sequence[str] = (),
) -> "tuple[Checkpoint, list[str]]":
    """Checked against its own config, with what to tell the operator."""
    from layerfold.models.layers import Patterns
    from layerfold.models.sources import open_checkpoint
    from layerfold.operator import loadable

    found = open_checkpoint(model, Patterns(layers or (), head or (), freeze or ()), _ties(tie or []), files)
    return loadable.checked(found, may_freeze=not (layers or head))


def pair(text: str, option: str, form: str) -> tuple[str, str]:
    left, _, right = (part.strip() for part in text.partition("="))
    if not (left and right):
        raise LayerfoldError(f"{option} expects {form}, got {text!r}")
    return left, right


def _ties(options: list[str]) -> dict[str, str]:
    ties: dict[str, str] = {}
    for alias, name in (pair(each, "--tie", "ALIAS=NAME") for each in options):
        if ties.setdefault(alias, name) != name:
            raise LayerfoldError(f"--tie gives {alias} twice: write {name}={ties[alias]} for the second")
    return ties
