"""`layerfold models`, and `layerfold adopt`, which takes one model's weights into another."""

from typing import TYPE_CHECKING, Annotated

import typer

from layerfold.cli._operator import (
    OneModel,
    confirm,
    load,
    show,
    with_aggregators,
    with_cluster,
    with_storage,
)
from layerfold.cli._options import ConfigOption, JsonOption, NameOption, YesOption
from layerfold.cli.versions import republished
from layerfold.errors import LayerfoldError

if TYPE_CHECKING:
    from layerfold.operator.client import OperatorClient
    from layerfold.protocol.messages import Manifest
    from layerfold.storage import Cluster
    from layerfold.storage.interfaces import Ledger


def register(app: typer.Typer) -> None:
    group = typer.Typer(help="List the cluster's models, or delete one. `init --name` adds one.")
    group.callback(invoke_without_command=True)(_with_no_command)
    group.command("list")(list_models)
    group.command()(delete)
    app.add_typer(group, name="models")
    app.command()(adopt)


def _with_no_command(
    context: typer.Context, config: ConfigOption = None, as_json: JsonOption = False
) -> None:
    if context.invoked_subcommand is None:
        list_models(config, as_json)
    elif any(
        (source := context.get_parameter_source(one)) and source.name == "COMMANDLINE"
        for one in context.params
    ):
        raise LayerfoldError(f"put the options after `{context.invoked_subcommand}`")


def list_models(config: ConfigOption = None, as_json: JsonOption = False) -> None:
    """Show every model, and what they have spent of privacy together."""
    from layerfold.operator import report

    found = with_aggregators(config, lambda client: client.overview())
    show(as_json, found, *report.overview_lines(found))


def delete(
    model: Annotated[str | None, typer.Argument(help="Its name, or its id.")] = None,
    named: Annotated[
        str | None, typer.Option("--name", metavar="MODEL", help="The same, as an option.")
    ] = None,
    yes: YesOption = False,
    config: ConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Delete a model for good, with its versions and receipts. What it spent of privacy stays counted.

    The first model cannot be deleted.
    A name that is used again begins with what it spent before, and makers that held its channel still do.
    """
    from layerfold.operator import catalogue, models
    from layerfold.protocol import channels, records

    if not (name := model or named) or (model and named):
        raise LayerfoldError("name one model to delete")

    async def look(ledger: "Ledger", _: object) -> tuple[str, str]:
        from layerfold.storage.scopes import ledger_of

        if not (scope := await models.find(ledger, name, or_lost=True)):
            raise LayerfoldError(f"{name} is the first model, which cannot be deleted. It can be paused")
        seen = await ledger_of(ledger, scope).read(records.ROUND, records.RELEASE, records.CHANNELS)
        if records.ROUND not in seen.entries:
            return scope, f"This deletes for good all that the disks hold of {name}."
        is_shipped = catalogue.shipping(seen).shipped() or channels.shipped(catalogue.makers_channels(seen))
        return scope, (
            f"This deletes {name} for good: its versions up to {catalogue.current_round(seen).base.version}, "
            f"its receipts and its open round.{' It is RELEASED to phones.' * bool(is_shipped)}"
        )

    mark = with_storage(settings := load(config), lambda ledger, _: ledger.read(records.MODELS)).revision
    scope, consequence = with_storage(settings, look)
    confirm(consequence, yes)
    with_storage(settings, lambda ledger, blobs: models.delete(ledger, blobs, scope, mark=mark))
    show(as_json, {"deleted": name}, f"Deleted {name}. Earlier backups still hold it.")


def adopt(
    version: Annotated[str, typer.Argument(metavar="NAME:VERSION", help="Of a model with the same layout.")],
    without_privacy: Annotated[
        bool, typer.Option("--without-privacy", help="Take weights that had no budget into a model with one.")
    ] = False,
    yes: YesOption = False,
    wait: Annotated[float, typer.Option(min=0, help="Seconds to wait for the new version.")] = 600.0,
    name: NameOption = None,
    config: ConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Publish another model's weights under this one's next number, and train on from them.

    It ends the open round as `revert` does. The models need equal layouts, configurations and tokenizers.
    The version is copied through this machine, which must reach the storage nodes.
    `compare` needs the same for another model's version.
    """
    from layerfold.operator import copies, score_report
    from layerfold.privacy import across_models
    from layerfold.protocol.privacy import shown
    from layerfold.protocol.weights import require_alike

    async def work(cluster: "Cluster", client: "OperatorClient") -> "Manifest":
        source, status = await copies.find(cluster, version), await client.status(history=0)
        own = await client.model_id()
        require_alike(base := (await copies.find(cluster, f"{own}:latest")).manifest, source.manifest)
        budgets = status.round.settings.budget, status.next_settings.budget
        across_models.require_affordable(base, source.manifest, budgets, without_privacy)
        words = [
            f"This ends the open round of {status.model} without applying its updates, "
            f"and trains on from {source.origin}."
        ]
        if (spent := across_models.adopting(base, source.manifest).privacy) and spent.rho:
            words.append(
                f"Its versions so far and that one have together spent epsilon {shown(spent.epsilon)}."
            )
        if status.comparison and status.comparison.comparison.guest == source.origin:
            words.append(score_report.headline(status.comparison))
        confirm(" ".join(words), yes)
        number = await copies.lend(
            cluster,
            own,
            source,
            lambda copy: client.adopt(source.origin.version, copy, without_privacy),
        )
        return await republished(client, number, wait, lambda made: made.taken_from == source.origin)

    made = with_cluster(config, work, OneModel(config, name, is_changed=True))
    show(
        as_json,
        {
            "version": made.version,
            "taken_from": made.taken_from,
            "epsilon": made.privacy and made.privacy.epsilon,
        },
        f"Version {made.version} has the weights of {made.taken_from}. The optimiser starts afresh.",
        "What phones use has not changed: see `layerfold release`.",
    )
