"""Gathers the commands, and checks what all of them are given."""

import functools
import importlib
import os
import pkgutil
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Annotated, Any

import typer

from layerfold import cli
from layerfold.cli._operator import NAMED_MODEL
from layerfold.errors import LayerfoldError
from layerfold.protocol import advice
from layerfold.support import numbers, paths


def _print_version(asked: bool) -> None:
    if asked:
        from layerfold.support import release

        print(f"layerfold {release.own()}")
        raise typer.Exit


def _before_any_command(
    version: Annotated[
        bool, typer.Option("--version", callback=_print_version, is_eager=True, help="Show the version.")
    ] = False,
) -> None:
    """Options that come before any command."""


def _refusing_urls(command: Callable[..., Any]) -> Callable[..., Any]:
    if hasattr(command, "refuses_urls"):  # A module's own group of commands outlasts a call of `run`.
        return command

    @functools.wraps(command)
    def checked(**arguments: Any) -> Any:
        for name, value in arguments.items():
            for one in value if isinstance(value, list) else [value]:
                if isinstance(one, Path):
                    paths.refuse_url(one, f"the {name.replace('_', ' ')} argument")
        return command(**arguments)

    vars(checked)["refuses_urls"] = True
    return checked


def _noting_the_model(command: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(command)
    def noted(**arguments: Any) -> Any:
        NAMED_MODEL.set(arguments["name"])
        return command(**arguments)

    return noted


def _guard_paths(app: typer.Typer) -> None:
    """Here and not in each command, so that no new one can forget it."""
    if (own := app.registered_callback) and own.callback:
        own.callback = _refusing_urls(own.callback)
    for command in app.registered_commands:
        command.callback = command.callback and _refusing_urls(command.callback)
    for group in app.registered_groups:
        if group.typer_instance:
            _guard_paths(group.typer_instance)


def gathered() -> typer.Typer:
    app = typer.Typer(
        help="Federated fine-tuning in which each phone trains only the layers it can afford.",
        no_args_is_help=True,
        add_completion=False,
        pretty_exceptions_enable=False,
    )
    app.callback()(_before_any_command)
    for module in pkgutil.iter_modules(cli.__path__):
        if not module.name.startswith("_"):
            importlib.import_module(f"{cli.__name__}.{module.name}").register(app)
    _guard_paths(app)
    for command in app.registered_commands:
        if (
            command.callback
            and (command.name or command.callback.__name__.replace("_", "-")) in advice.OF_ONE_MODEL
        ):
            command.callback = _noting_the_model(command.callback)
    return app


def _require_the_gil() -> None:
    """Unless it is forced off, a free-threaded Python turns it on for our C. See journal/one-machine.md."""
    if getattr(sys.flags, "gil", None) == 0:
        raise LayerfoldError("without Python's GIL, sums can be corrupted: unset PYTHON_GIL, and drop -X gil")


def run() -> None:
    # Layers are reduced in parallel already, and OpenBLAS's idle threads spin.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    app = gathered()
    try:
        _require_the_gil()
        for value in (argument.rpartition("=")[2] for argument in sys.argv[1:]):
            if numbers.ROUND_THOUSANDS.fullmatch(value):
                numbers.refuse_ambiguous(value)
        app()
    except LayerfoldError as error:
        sys.exit(f"layerfold: {advice.about(NAMED_MODEL.get(), str(error))}")
    finally:
        NAMED_MODEL.set(None)
