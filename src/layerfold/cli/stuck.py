"""The commands for a round that cannot finish by itself."""

import asyncio
from typing import TYPE_CHECKING, Annotated

import typer

from layerfold.cli._operator import PUBLISH_PATIENCE_S, OneModel, confirm, load, published, show, with_storage
from layerfold.cli._options import ConfigOption, JsonOption, NameOption, YesOption
from layerfold.errors import LayerfoldError

if TYPE_CHECKING:
    from layerfold.operator.client import OperatorClient
    from layerfold.protocol.messages import Manifest, Unhonoured
    from layerfold.protocol.operator import RoundStatus
    from layerfold.storage.interfaces import Blobs, Ledger

_LOOK_EVERY_S, _SHORT_LOOKS = 0.2, 15
"""A server's counts may be a few seconds behind, so one look proves nothing."""


def register(app: typer.Typer) -> None:
    app.command()(end_round)
    app.command()(replace_seal_key)


async def _opened_again(client: "OperatorClient", number: int) -> "RoundStatus | None":
    """Follow a hurried round until it is sealed, or stays open because a close would drop an update."""
    short_looks = 0
    for _ in range(round(PUBLISH_PATIENCE_S / _LOOK_EVERY_S)):
        now = (await client.status(history=0)).round
        if now.number > number or (now.number, now.phase) == (number, "sealed"):
            break
        short_looks = short_looks + 1 if now.phase == "open" and now.is_short else 0
        if short_looks >= _SHORT_LOOKS:
            return now
        await asyncio.sleep(_LOOK_EVERY_S)
    return None


def end_round(
    number: Annotated[int | None, typer.Argument(min=1, help="Default: the open round.")] = None,
    yes: YesOption = False,
    name: NameOption = None,
    config: ConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Close a round with what it has, under the quorum that it opened with. Layers below it carry over.

    It works while rounds are paused. If the round is open, with every layer at its quorum and every bucket
    full, it just closes, and gives nothing up. Otherwise the command asks first, since even uploads that are
    still on their way may get receipts and then be dropped. Without a terminal it then needs --yes.
    A round that was not asked about opens again if a last upload begins a new bucket. The command then asks.
    It gives up stored updates only if every storage node answers and too few sound pieces are left.
    That takes the loss of more than a minority of disks. It then prints the receipts that are not honoured.

    A layer or a learning state whose step fails carries over, or starts afresh if it cannot be read.
    The manifest lists it in `round.failed`.
    """
    from layerfold.operator.ending import cost

    async def hurry_or_ask(client: "OperatorClient", ending: int) -> bool:
        """Return whether the round closes with nothing given up. If not, the operator has agreed to that."""
        now = (await client.status(history=0)).round
        if number and number > now.number:
            raise LayerfoldError(f"round {number} has not opened: the open one is {now.number}")
        may_be_whole = now.phase == "open" and min(now.by_layer[now.first_layer :], default=0) >= now.quorum
        if ending == now.number and may_be_whole and await client.hurry_round(ending):
            if not (again := await _opened_again(client, ending)):
                return True
            question = cost("it", again.settings, again.by_layer)
            confirm(f"Round {ending} opened again, for a last upload. {question}", yes, "it was not ended")
        elif ending >= now.number:  # The server that gave the status may lag.
            confirm(cost(f"round {ending}", now.settings, now.by_layer * (ending == now.number)), yes)
        return False

    async def work(client: "OperatorClient") -> tuple["Manifest", list["Unhonoured"]]:
        ending = number or (await client.version()).version + 1
        if yes or not await hurry_or_ask(client, ending):
            await client.end_round(ending)
        await published(client, ending)
        manifest = await client.manifest(ending)
        return manifest, await client.unhonoured(
            ending
        ) if manifest.round and manifest.round.unhonoured else []

    manifest, unhonoured = OneModel(config, name, is_changed=True).ask(work)
    phones, outcomes = (manifest.round.phones, manifest.round.layers) if manifest.round else (0, ())
    changed = sum(outcome.applied for outcome in outcomes)
    show(
        as_json,
        {"version": manifest.version, "phones": phones, "layers_changed": changed, "unhonoured": unhonoured},
        f"Published version {manifest.version} from {phones:,} phones. {changed} of {len(manifest.layers)} "
        "layers changed, and the rest carried over.",
        *(f"Not honoured: {one.maker}/{one.phone}, layers {one.layers}" for one in unhonoured),
        *(
            f"Not applied: {one.phones:,} phones of {one.maker} on layer {layer}, as {one.why}"
            for layer, outcome in enumerate(outcomes)
            for one in outcome.dropped or ()
        ),
    )


def replace_seal_key(
    lose_updates: Annotated[
        bool, typer.Option("--lose-updates", help="Go on although the open round has updates.")
    ] = False,
    config: ConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Let the aggregators start with a new storage encryption key, the file that `seal_key` names.

    Stop them all first, and then give each the new file. Only the open round's data is encrypted with it.
    To lose none of that round, run `pause` and `end-round` before you stop them.
    If the old key is gone, pass --lose-updates, and run `end-round` once they have started.
    """
    from layerfold.operator.catalogue import current_round
    from layerfold.protocol import records
    from layerfold.storage import every_model, transactions
    from layerfold.storage.interfaces import under

    async def work(ledger: "Ledger", _: "Blobs") -> None:
        every = await every_model.read(ledger, under(records.LIVE))
        current_round(every.cluster)
        for scope, seen in (models := every.having(records.ROUND)).items():
            if seen.decoded_under(records.SEQUENCE, int) and not lose_updates:
                raise LayerfoldError(
                    f"{every.open_round_of(scope)} has updates under the old key, "
                    "so nothing changed. See --help"
                )
        if not await every_model.write(ledger, every, {s: transactions.unseal(models[s]) for s in models}):
            raise LayerfoldError("the round moved on meanwhile: stop every aggregator, and try again")

    with_storage(load(config), work)
    show(
        as_json,
        {"unsealed": True},
        "The next aggregator to start sets the cluster's seal key.",
        "Put it in the folder that `certs` wrote too, in place of every seal.key there.",
    )
