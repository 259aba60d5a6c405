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
        typer.Option(
            "--restart", help="Restart those hosts' servers, one host at a time, once that is safe."
        ),
    ] = False,
    all_at_once: Annotated[
        bool, typer.Option("--all-at-once", help="Restart them together instead, which stops the rounds.")
    ] = False,
    source: Annotated[Path, typer.Option(help="The checkout to install.")] = Path(),
    wait: Annotated[float, typer.Option(min=0, help="Seconds to wait for servers, at each step.")] = 300,
) -> None:
    """Install the program and each host's folder by ssh, and start the servers under systemd.

    Run it again after `certs`. A running server keeps its program, and its settings until it restarts.
    So --restart also upgrades, or goes back. From release 0.6.0 it stops every server at once.
    That is refused while a masked round has receipts under terms that the new apps refuse.
    It leaves out key holders: an operator with root on most of them could read every update.
    """
    from layerfold.operator import installing

    how: installing.Restart = "all_at_once" if all_at_once else "in_turn" if restart else "none"
    asyncio.run(installing.install(folder, source, hosts or (), how, wait, lambda line: say([line])))
    say(["Every server answers."])
