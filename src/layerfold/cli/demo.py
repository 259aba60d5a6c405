"""`layerfold demo`: real rounds on a throw-away local cluster."""

import asyncio
import signal
import tempfile
from pathlib import Path
from typing import Annotated

import typer

from layerfold.cli._torch import require_torch


def register(app: typer.Typer) -> None:
    app.command()(demo)


def demo(
    quick: Annotated[bool, typer.Option("--quick", help="Train a tiny model for three rounds.")] = False,
    masked: Annotated[
        bool, typer.Option("--masked", help="Mask every update, with nine key holders. The model is tiny.")
    ] = False,
) -> None:
    """Train a model on a local cluster, kill a server mid-round, and check that nothing was lost.

    It fails unless the loss fell, a late update was refused and every total can be recomputed.
    """
    require_torch("demo")
    from layerfold.sim.demo.run import SCRIPTS, run

    async def until_told_to_stop(directory: Path) -> bool:
        task = asyncio.create_task(run(directory, SCRIPTS[quick, masked]))
        for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
            # A second Ctrl-C must not cut the clean-up short.
            asyncio.get_running_loop().add_signal_handler(number, lambda: task.cancelling() or task.cancel())
        return await task

    try:
        with tempfile.TemporaryDirectory(prefix="layerfold-demo-") as directory:
            passed = asyncio.run(until_told_to_stop(Path(directory)))
    except asyncio.CancelledError:
        typer.echo("Interrupted. The cluster is stopped and its files are deleted.", err=True)
        raise typer.Exit(130) from None
    raise typer.Exit(0 if passed else 1)
