"""`layerfold up`."""

import asyncio
import signal
import sys
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from layerfold.cli._operator import show
from layerfold.cli._options import JsonOption
from layerfold.errors import LayerfoldError

if TYPE_CHECKING:
    from layerfold.local import LocalCluster

_RESTART_S = 5.0


def register(app: typer.Typer) -> None:
    app.command()(up)


def up(
    directory: Annotated[Path, typer.Option(help="Holds the disks, keys and logs.")] = Path(".layerfold"),
    storage_nodes: Annotated[
        int | None, typer.Option(min=1, max=55, help="Default: 3, or 1 where there is no etcd.")
    ] = None,
    ledger_nodes: Annotated[
        int | None, typer.Option(min=0, max=7, help="The ledger's own. Default: 5 above 7 storage nodes.")
    ] = None,
    aggregators: Annotated[int, typer.Option(min=1, max=64, help="How many aggregators to start.")] = 2,
    holders: Annotated[
        int | None, typer.Option(min=0, max=15, help="Key holders, for masked rounds.")
    ] = None,
    tls: Annotated[bool | None, typer.Option(help="Use TLS everywhere, with a CA of its own.")] = None,
    as_json: JsonOption = False,
) -> None:
    """Run a whole cluster on this machine until Ctrl-C. Run it again to carry on from the same disks.

    It makes keys for an operator and nine makers. Delete its directory to start afresh.
    In Python, `layerfold.local.LocalCluster` does the same.
    """
    from layerfold.local import LocalCluster

    replicated = (storage_nodes or 0) > 1 or bool(ledger_nodes)
    cluster = LocalCluster(
        directory,
        storage_nodes or 3,
        aggregators,
        ledger="etcd" if replicated else None,
        tls=tls,
        ledger_nodes=ledger_nodes,
        holders=holders,
    )
    plan = cluster.plan
    for role, asked, has in (
        ("storage", storage_nodes, plan.storage_nodes),
        ("ledger", ledger_nodes, plan.ledger_nodes),
    ):
        if asked not in (None, has):
            raise LayerfoldError(
                f"the cluster in {directory} has {has} {role} nodes: "
                f"leave out --{role}-nodes, or choose another --directory"
            )
    with suppress(asyncio.CancelledError):
        asyncio.run(_run(cluster, as_json))


async def _run(cluster: "LocalCluster", as_json: bool) -> None:
    task = asyncio.current_task()
    assert task
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        asyncio.get_running_loop().add_signal_handler(number, task.cancel)
    async with cluster:
        await cluster.seat_holders()
        nodes = cluster.aggregators + cluster.storage + cluster.ledger_nodes + cluster.holders
        here = cluster.directory == Path(".layerfold").resolve() and not Path("operator.toml").exists()
        show(
            as_json,
            {
                "config": str(cluster.config_path),
                "ledger": cluster.ledger_kind,
                "nodes": [{"name": node.name, "url": node.url, "pid": node.pid} for node in nodes],
            },
            *(f"{node.name:<13} {node.url}  pid {node.pid:<8} log {node.log_path}" for node in nodes),
            f"The cluster is up, with its ledger in {cluster.ledger_kind}. Ctrl-C stops it.",
            "In another terminal, run `layerfold init MODEL` or `layerfold status` "
            + ("in this folder." if here else f"with --config {cluster.config_path}"),
        )
        while True:
            await asyncio.sleep(_RESTART_S)
            for node in nodes:
                if not node.running:
                    ended = f"{node.name} {await node.ending()}"
                    print(f"{ended}, and starts again. See {node.log_path}", file=sys.stderr)
                    await node.start(wait=False)
