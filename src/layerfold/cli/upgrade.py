"""`layerfold upgrade`."""

import asyncio
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from layerfold.cli._operator import confirm, load, say, show, with_cluster, with_storage
from layerfold.cli._options import ConfigOption, JsonOption

if TYPE_CHECKING:
    from layerfold.operator.client import OperatorClient
    from layerfold.operator.upgrading import Standing
    from layerfold.storage import Cluster

upgrade = typer.Typer(
    help="Check and finish an upgrade that goes one server at a time.", no_args_is_help=True
)


def register(app: typer.Typer) -> None:
    app.add_typer(upgrade, name="upgrade")


@upgrade.command()
def check(
    if_running: Annotated[
        bool, typer.Option("--if-running", help="Pass if the ledger does not answer.")
    ] = False,
    config: ConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """List the nodes' and aggregators' releases. Fails unless this release could run beside them."""
    from layerfold.operator import tables, upgrading
    from layerfold.support import release

    operator = load(config)
    if not if_running:
        standing = with_storage(operator, upgrading.check)
    elif found := asyncio.run(upgrading.check_if_running(operator)):
        standing = found
    else:
        return show(as_json, None, "The ledger does not answer, so nothing was checked.")
    rows = [[one.kind, one.name, one.release, one.newest_format] for one in standing.servers]
    verdict = f"Release {release.own()} can run beside these. {_formats(standing)}"
    show(as_json, standing, *tables.table(["Server", "Name", "Release", "Newest format"], rows), verdict)


@upgrade.command()
def finish(
    yes: Annotated[bool, typer.Option("--yes", help="Do not ask.")] = False,
    config: ConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Let the servers write this release's format. After that the previous release cannot run.

    It refuses while any node, aggregator or key holder that answers has the previous release.
    Each model takes the new format as its next round opens.
    """
    from layerfold.operator import upgrading

    def approve(silent: list[str]) -> None:
        left_out = f" These are silent, and any with that release stays out: {', '.join(silent)}."
        confirm("After this there is no way back to the previous release." + left_out * bool(silent), yes)

    async def work(cluster: "Cluster", client: "OperatorClient") -> "Standing":
        return await upgrading.finish(cluster.ledger, cluster.blobs, await client.status(history=0), approve)

    standing = with_cluster(config, work)
    show(as_json, standing, f"The upgrade is finished. {_formats(standing)}")


@upgrade.command()
def pods(
    helm_release: Annotated[str, typer.Argument(help="The name of the chart's release.")],
    account: Annotated[
        Path, typer.Option(help="The folder of a service account's token, ca.crt and namespace.")
    ],
    api: Annotated[str, typer.Option(help="The address of Kubernetes's API.")],
    wait: Annotated[float, typer.Option(min=0, help="Seconds to wait for servers, at each step.")] = 900,
) -> None:
    """Replace the chart's outdated pods, one at a time, once that is safe. The chart runs this itself."""
    from layerfold.operator import rolling_pods

    asyncio.run(rolling_pods.roll(api, account, helm_release, wait, lambda line: say([line])))
    say(["Every server has the chart's present values."])


def _formats(standing: "Standing") -> str:
    if not standing.rounds:
        return "The cluster has no model yet."
    behind = ", ".join(standing.behind(standing.ledger_format))
    later = f" These models take it with their next round: {behind}." if behind else ""
    return f"The ledger has format {standing.ledger_format}.{later}"
