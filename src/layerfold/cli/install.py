"""`layerfold install`."""

import asyncio
from pathlib import Path
from typing import Annotated

import typer

from layerfold.cli._operator import say


def register(app: typer.Typer) -> None:
    app.command()(install)


def install(
    folder: Annotated[Path, typer.Argument(help="The folder that `layerfold certs` wrote.")],
    hosts: Annotated[list[str] | None, typer.Argument(help="Default: every host of the cluster.")] = None,
    restart: Annotated[
        bool,
        typer.Option("--restart", help="First stop those hosts' servers, all at once, as an upgrade must."),
    ] = False,
    source: Annotated[Path, typer.Option(help="The checkout to install.")] = Path(),
    wait: Annotated[float, typer.Option(min=0, help="Seconds to wait for the servers to answer.")] = 300,
) -> None:
    """Install the program and each host's folder by ssh, and start the servers under systemd.

    Run it again after `certs`. A running server keeps its program, and its settings until it restarts.
    An upgrade is refused while a masked round has receipts under terms that the new apps refuse.
    It leaves out key holders: an operator with root on most of them could read every update.
    """
    from layerfold.operator import installing

    asyncio.run(installing.install(folder, source, hosts or (), restart, wait, lambda line: say([line])))
    say(["Every server answers."])
