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
    """Show what the round is waiting for. Exits with 1 when no aggregator can report on the round.

    It also shows each layer's phones, the makers, refusals, versions, servers, disks and the last backup.
    It exits with 0 even if the round is stalled, so a monitor must also read `stalled` in its JSON.
    That is true when the round is unlikely to end until an operator acts.
    It forecasts full disks by one model's pace, and /metrics by that of all models.

    When no aggregator answers, it asks the storage nodes for the cause.
    Its JSON then has `waiting_for`, `version`, `aggregator_errors` and `storage`, and no `round`.
    """
    from layerfold.operator import report, survey

    found = asyncio.run(survey.diagnose(load(config), history, name))
    if isinstance(found, survey.Outage):
        show(as_json, found, *report.outage_lines(found))
        raise typer.Exit(1)
    show(as_json, found, *report.status_lines(found))
