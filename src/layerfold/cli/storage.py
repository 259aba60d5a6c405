"""`layerfold storage` runs a storage node."""

from pathlib import Path
from typing import Annotated

import typer


def register(app: typer.Typer) -> None:
    app.command()(storage)


def storage(
    config: Annotated[Path | None, typer.Option(help="A TOML file of settings. Flags win over it.")] = None,
    name: Annotated[str | None, typer.Option(help="This node's name.")] = None,
    data_dir: Annotated[str | None, typer.Option(help="Where it keeps its data.")] = None,
    node: Annotated[list[str] | None, typer.Option(help="NAME=URL, once for each storage node.")] = None,
    listen: Annotated[str | None, typer.Option(help="HOST:PORT, if not that of its URL.")] = None,
    ledger: Annotated[str | None, typer.Option(help="etcd, or sqlite for a single node.")] = None,
    private_network: Annotated[bool, typer.Option("--private-network", help="Allow plain HTTP.")] = False,
) -> None:
    """Run one storage node."""
    import asyncio
    import contextlib
    import signal

    from layerfold import logs
    from layerfold.config import load
    from layerfold.storage.node import serve
    from layerfold.storage.settings import StorageSettings

    flags = {
        "name": name,
        "data_dir": data_dir,
        "nodes": dict(pair.partition("=")[::2] for pair in node) if node else None,
        "listen": listen,
        "ledger": ledger,
        "private_network": private_network or None,
    }
    settings = load(StorageSettings, config, flags)
    logs.configure()

    async def run() -> None:
        serving = asyncio.create_task(serve(settings))
        for number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(number, serving.cancel)
        with contextlib.suppress(asyncio.CancelledError):
            await serving

    asyncio.run(run())
