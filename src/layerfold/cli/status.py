"""`layerfold status`."""

import asyncio
from typing import Annotated

import typer

from layerfold.cli._operator import load, show
from layerfold.cli._options import ConfigOption, JsonOption, NameOption


def register(app: typer.Typer) -> None:
    app.command()(status)


def status(
    history: Annotated[int, typer.Option(min=0, max=500, help="How many versions to list.")] = 5,
    name: NameOption = None,
    config: ConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Show what the round is waiting for. Exits with 1 when no round is being served."""
    from layerfold.operator import report, survey

    found = asyncio.run(survey.diagnose(load(config), history, name))
    if isinstance(found, survey.Outage):
        show(as_json, found, *report.outage_lines(found))
        raise typer.Exit(1)
    show(as_json, found, *report.status_lines(found))
