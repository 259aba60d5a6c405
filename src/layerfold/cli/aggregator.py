"""`layerfold aggregator`."""

import asyncio
import contextlib
import logging
from pathlib import Path
from typing import Annotated

import typer

from layerfold.errors import Fatal
from layerfold.support import clock, config, logs

_M_ARENA_MAX = -8


def _share_a_few_heaps() -> None:
    """glibc gives each thread a heap, and each would keep the buffers of the last layer that it reduced.

    With only one, the event loop would wait for its lock behind every handshake.
    """
    import ctypes

    with contextlib.suppress(AttributeError):  # macOS has no mallopt
        ctypes.CDLL(None).mallopt(_M_ARENA_MAX, 6)


def aggregator(
    config_path: Annotated[Path | None, typer.Option("--config", "-c", help="A TOML settings file.")] = None,
    storage: Annotated[list[str] | None, typer.Option(help="A storage node's URL. Repeat for more.")] = None,
    listen: Annotated[str | None, typer.Option(help="HOST:PORT for phones.")] = None,
    name: Annotated[str | None, typer.Option(help="This aggregator's name in the cluster.")] = None,
    settings: Annotated[
        list[str] | None, typer.Option("--set", help="NAME=VALUE for any other setting.")
    ] = None,
) -> None:
    """Run one aggregator until SIGTERM."""
    from layerfold.aggregator.server import require_safe, serve
    from layerfold.aggregator.settings import AggregatorSettings
    from layerfold.storage import connect
    from layerfold.storage.client import last_cluster

    flags = {"storage": storage, "listen": listen, "name": name} | config.assignments(settings or [])
    loaded = config.load(AggregatorSettings, config_path, flags)
    require_safe(loaded)
    logs.configure()
    _share_a_few_heaps()
    clock.use_the_systems()

    async def run() -> None:
        async with (
            connect(loaded.storage, loaded.cluster_tls) as cluster,
            last_cluster.remembering(cluster.peers, loaded.storage, loaded.scratch_dir),
        ):
            await serve(loaded, cluster)

    try:
        asyncio.run(run())
    except Fatal as error:
        logs.event(logging.getLogger(__name__), "exiting", logging.ERROR, why=str(error))
        raise typer.Exit(1) from None


def register(app: typer.Typer) -> None:
    app.command()(aggregator)
