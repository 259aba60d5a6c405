"""The `layerfold` command. Each module here adds its own commands with `register(app)`."""

import importlib
import os
import pkgutil
import sys

import typer

from layerfold.errors import LayerfoldError


def main() -> None:
    # Layers are reduced in parallel already, and OpenBLAS's idle threads spin.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    app = typer.Typer(
        help="Federated fine-tuning in which each phone trains only the layers it can afford.",
        no_args_is_help=True,
        add_completion=False,
        pretty_exceptions_enable=False,
    )
    for module in pkgutil.iter_modules(__path__):
        if not module.name.startswith("_"):
            importlib.import_module(f"{__name__}.{module.name}").register(app)
    try:
        app()
    except LayerfoldError as error:
        sys.exit(f"layerfold: {error}")
