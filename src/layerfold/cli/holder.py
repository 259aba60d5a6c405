"""`layerfold holder`."""

import asyncio
from pathlib import Path
from typing import Annotated

import typer

from layerfold.support import config, logs


def holder(
    config_path: Annotated[Path, typer.Option("--config", "-c", help="A TOML settings file.")],
    settings: Annotated[list[str] | None, typer.Option("--set", help="NAME=VALUE for any setting.")] = None,
) -> None:
    """Run one maker's key holder until SIGTERM. If a restart would stall a round, it first waits for that."""
    from layerfold.holder.server import serve
    from layerfold.holder.settings import HolderSettings

    flags = config.assignments(settings or [])
    logs.configure()
    asyncio.run(serve(lambda: config.load(HolderSettings, config_path, flags), config_path.absolute().parent))


def register(app: typer.Typer) -> None:
    app.command()(holder)
