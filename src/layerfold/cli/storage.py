"""`layerfold storage` runs a storage node, and `layerfold nodes` changes which there are."""

from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from layerfold.cli._options import ConfigOption, JsonOption
from layerfold.support.serving import handle_signals

if TYPE_CHECKING:
    from layerfold.storage import Cluster

Name = Annotated[str, typer.Argument(help="The node's name.")]
Url = Annotated[str, typer.Argument(help="Where the new node is already running.")]
Patience = Annotated[
    float, typer.Option("--wait", min=0, help="Seconds to wait for the nodes to refill, to within 10 s.")
]

nodes = typer.Typer(
    help="List, add, replace and retire storage nodes and ledger nodes.", no_args_is_help=True
)


def register(app: typer.Typer) -> None:
    app.command()(storage)
    app.add_typer(nodes, name="nodes")


def storage(
    config: Annotated[Path | None, typer.Option(help="A TOML file of settings. Flags win over it.")] = None,
    name: Annotated[str | None, typer.Option(help="This node's name.")] = None,
    data_dir: Annotated[str | None, typer.Option(help="Where it keeps its data.")] = None,
    node: Annotated[list[str] | None, typer.Option(help="NAME=URL, once for each storage node.")] = None,
    listen: Annotated[str | None, typer.Option(help="HOST:PORT, if not that of its URL.")] = None,
    ledger: Annotated[str | None, typer.Option(help="etcd, or sqlite for a single node.")] = None,
    private_network: Annotated[bool, typer.Option("--private-network", help="Allow plain HTTP.")] = False,
) -> None:
    """Run one storage node, or one of the ledger's own nodes."""
    import asyncio
    import contextlib

    from layerfold.storage.node.serving import serve
    from layerfold.storage.settings import StorageSettings
    from layerfold.support import logs, pages
    from layerfold.support.config import load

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
    pages.keep_at_most(0)  # A node holds whole files only now and then, while it copies or mends them.

    async def run() -> None:
        serving = asyncio.create_task(serve(settings))
        handle_signals(serving.cancel)
        with contextlib.suppress(asyncio.CancelledError):
            await serving

    asyncio.run(run())


@nodes.command("list")
def list_nodes(config: ConfigOption = None, json: JsonOption = False) -> None:
    """Show each storage node and what it is waiting for. Needs no ledger majority."""
    _show_after(None, config, json)


@nodes.command()
def add(
    name: Name, url: Url, wait: Patience = 600, config: ConfigOption = None, json: JsonOption = False
) -> None:
    """Add a running node, and wait until it has refilled.

    Its own settings say whether it is a ledger node. Nothing changes if it cannot find the cluster.
    To grow a cluster of one node, leave new nodes out of the operator's `storage` until they are added.
    A cluster on SQLite cannot grow, so back it up and restore it into one with etcd.
    """
    from layerfold.storage import membership

    _show_after(lambda cluster: membership.add(cluster, name, url, wait), config, json)


@nodes.command()
def replace(
    old: Annotated[str, typer.Argument(help="The node that goes, dead or alive.")],
    name: Annotated[str, typer.Argument(help="The new node's name, which may be the same.")],
    url: Url,
    wait: Patience = 600,
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Swap a node for one at another address. A new disk at the same address needs no command.

    An old node that works leaves last, unless it holds the ledger with under 16 MiB free.
    If the name stays, the old node restarts as NAME.leaving, so the others must be a majority or all up.
    If it is the only node, it needs 16 MiB free, and the new one's `nodes` must list it as "NAME.leaving".
    """
    from layerfold.storage import membership

    _show_after(lambda cluster: membership.replace(cluster, old, name, url, wait), config, json)


@nodes.command()
def retire(name: Name, wait: Patience = 600, config: ConfigOption = None, json: JsonOption = False) -> None:
    """Take a node out. When this returns, it can be stopped and its disk erased.

    The node may be dead, but this fails if it is silent while some blob is on no other node.
    Every kept version is hashed first, so a long history needs a longer --wait.
    """
    from layerfold.storage import membership

    _show_after(lambda cluster: membership.retire(cluster, name, wait), config, json)


@nodes.command()
def move_ledger(
    machines: Annotated[
        list[str], typer.Argument(metavar="NAME=URL...", help="The ledger's new nodes, already running.")
    ],
    wait: Patience = 600,
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Move the ledger off the storage nodes, to machines of its own, while rounds run.

    Name four machines, and `nodes add` two more. With over six storage nodes, retire the rest meanwhile.

    Both kinds of node vote on the way, so a move is refused unless a minority of each can safely be lost.
    From one storage node, name 1 or 2 machines. From two, name 2 to 4, and from three, 3 or 4.
    From four storage nodes, name 3 to 6 machines. From five or six, name 4.
    At a few steps such a loss stops rounds until `declare-lost`, but never from 2 or 4 nodes to 4 machines.
    Nodes that you retired for the move should keep running, and be added again after it.
    """
    from layerfold.storage import membership

    urls = dict(pair.partition("=")[::2] for pair in machines)
    _show_after(lambda cluster: membership.move_ledger(cluster, urls, wait), config, json)


@nodes.command()
def declare_lost(
    names: Annotated[list[str], typer.Argument(help="The nodes whose disks are gone for good.")],
    above: Annotated[
        int | None,
        typer.Option(min=0, max=2**52, help="If a clock was ever wrong: the highest number used so far."),
    ] = None,
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Let waiting nodes start without these. Anything that only they held is lost.

    Nothing is lost if at least half of the disks are sound.
    It waits for the ledger to start, and can be run again.
    """
    from layerfold.cli._operator import load, say
    from layerfold.operator import dropped_receipts, rescue
    from layerfold.protocol import records
    from layerfold.storage import membership, scopes
    from layerfold.trust.keys import load_key

    key = load_key(load(config).key_path)

    async def declare(cluster: "Cluster") -> None:
        if await rescue.declare_lost(cluster, names, key, above) and not json:
            print(
                "The ledger may have gone back, so the cluster is paused and ships nothing. Start the "
                "aggregators, revoke again any key that was revoked lately, run `layerfold keys replace "
                "ROOT_KEY`, and resume as `layerfold status` says. Only then can a maker repeat a hold that "
                "the ledger has forgotten, so let them all look at their channels before you release. "
                "Today's versions are kept until `layerfold retention` is set again."
            )
            seen = await cluster.ledger.read(records.MODELS, records.CONFIG)
            if (loss := seen.required(records.CONFIG, records.Config).loss) and loss.standstill == "broken":
                print(
                    "The first model has NO WHOLE VERSION, and stays paused. Resume the others with --name. "
                    "`layerfold init --from OTHER:VERSION --name ITS_NAME` gives it weights again."
                )
            for scope, name in scopes.models(seen).lost.items():
                print(
                    f"The model {name} is LOST, and its files are kept. If a version is whole, "
                    f"`layerfold init --from {name}:latest --name {name}` goes on from it, after `resume`. "
                    "Makers that held its channel must then do so again, before you release."
                )
                dropped = await dropped_receipts.of_a_lost_model(scopes.ledger_of(cluster.ledger, scope))
                say(f"Not honoured: {one.maker}/{one.phone}, layers {one.layers}" for one in dropped)
        elif not json:
            print("The ledger is running, and has not gone back.")
        await membership.let_nodes_see_the_rescue_end(cluster)

    _show_after(declare, config, json)


@nodes.command()
def forget(
    name: Annotated[str, typer.Argument(help="As `status` gives it.")],
    config: ConfigOption = None,
    json: JsonOption = False,
) -> None:
    """Stop warning of an aggregator that was lost for good. Otherwise that takes a week.

    An aggregator that drained on SIGTERM needs no such command.
    """
    from layerfold.cli._operator import show, with_aggregators

    with_aggregators(config, lambda client: client.forget_aggregator(name))
    show(
        json,
        {"forgotten": name},
        f"Forgot {name}. Take it out of the operator's settings too.",
    )


def _show_after(
    action: Callable[["Cluster"], Awaitable[None]] | None, config: Path | None, json: bool
) -> None:
    import asyncio

    import msgspec

    from layerfold.operator import settings
    from layerfold.protocol.operator import NodeHealth
    from layerfold.storage import connect, membership

    operator = settings.load(config)

    async def run() -> list[NodeHealth]:
        async with connect(operator.storage, operator.cluster_tls) as cluster:
            if action:
                await action(cluster)
            await membership.survey(cluster)
            return await cluster.blobs.health()

    health = asyncio.run(run())
    if json:
        return print(msgspec.json.encode(health).decode())
    width = max(len(node.name) for node in health)
    for node in health:
        role = "" if node.holds == "both" else f"{node.holds:8}"
        print(f"{node.name:{width}}  {node.url}  {role}{node.detail}")
