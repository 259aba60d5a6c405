"""Options that the operator's commands share."""

from pathlib import Path
from typing import Annotated

import typer

ConfigOption = Annotated[
    Path | None,
    typer.Option(
        "--config",
        "-c",
        envvar="LAYERFOLD_CONFIG",
        help="The operator's settings file. Default: the one that LAYERFOLD_CONFIG names, "
        "then operator.toml, then .layerfold/operator.toml.",
    ),
]
OutOption = Annotated[
    Path | None, typer.Option(dir_okay=False, help="Write it to this file, and leave the cluster as it is.")
]
JsonOption = Annotated[bool, typer.Option("--json", help="Print the result as one line of JSON.")]
YesOption = Annotated[
    bool,
    typer.Option(
        "--yes", "-y", help="Go ahead without asking. With no terminal, a question fails and changes nothing."
    ),
]
NameOption = Annotated[
    str | None, typer.Option("--name", metavar="MODEL", help="Which model, if the cluster has several.")
]
