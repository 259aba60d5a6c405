"""The commands that steer a running cluster."""

from typing import TYPE_CHECKING, Annotated

import typer

from layerfold.cli._operator import (
    SetOption,
    SettingsOption,
    load,
    published,
    question_rate,
    round_settings,
    show,
    with_aggregators,
    with_storage,
    without_saved_off,
)
from layerfold.cli._options import ConfigOption, JsonOption, YesOption
from layerfold.errors import LayerfoldError, Unavailable

if TYPE_CHECKING:
    from layerfold.operator.client import OperatorClient
    from layerfold.protocol.operator import Status


def register(app: typer.Typer) -> None:
    for command in (pause, resume, settings):
        app.command()(command)


def pause(config: ConfigOption = None, as_json: JsonOption = False) -> None:
    """Stop inviting phones and closing rounds. Phones that hold a ticket can still upload."""
    with_aggregators(config, lambda client: client.pause())
    show(as_json, {"paused": True}, "Paused. `layerfold resume` carries on.")


def resume(
    last_version: Annotated[
        int | None, typer.Option(min=0, max=2**52, help="The highest version that was ever published.")
    ] = None,
    spent: Annotated[
        float | None,
        typer.Option(metavar="EPSILON", help="If the privacy settings had changed: the most spent."),
    ] = None,
    without_privacy: Annotated[bool, typer.Option("--without-privacy", help="Go on with no budget.")] = False,
    without_masks: Annotated[
        bool, typer.Option("--without-masks", help="Go on with no masks, though there are key holders.")
    ] = False,
    config: ConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Invite phones and close rounds again.

    After `restore` or `nodes declare-lost` it needs your word on the rounds that were lost, to pay for them.
    """
    from layerfold.operator.rescue import settle
    from layerfold.privacy.accounting import epsilon_of
    from layerfold.privacy.lost_rounds import Word
    from layerfold.protocol.privacy import MAX_EPSILON, shown

    if spent is not None and not 0 <= spent <= MAX_EPSILON:
        raise LayerfoldError(f"--spent takes an epsilon from 0 to {MAX_EPSILON}")
    word, paid = Word(last_version, spent, without_privacy, without_masks), None
    if word != Word():
        # Only an aggregator knows whether real phones can reach the cluster, and it says so as it joins.
        with_aggregators(config, lambda client: client.status(history=0))
        paid = with_storage(load(config), lambda ledger, blobs: settle(ledger, blobs, word))

    async def work(client: "OperatorClient") -> None:
        if paid:
            await published(client, paid.round)
        try:
            await client.resume()
        except Unavailable:  # A round that opened under other terms must close first, which can take longer.
            if (ending := (await client.status(history=0)).round).phase != "open":
                await published(client, ending.number)
            await client.resume()

    with_aggregators(config, work)
    cost = (
        [f"With the lost rounds, epsilon {shown(epsilon_of(paid.rho, paid.delta))} is spent."] if paid else []
    )
    show(as_json, {"paused": False}, *cost, "Resumed.")


def settings(
    settings_file: SettingsOption = None,
    pairs: SetOption = None,
    yes: YesOption = False,
    config: ConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Show the next round's settings as TOML, after changing those given. The open round keeps its own."""
    import msgspec
    import tomli_w

    from layerfold.support.config import convert, merged

    given = round_settings(settings_file, pairs)
    changes = without_saved_off(given, pairs)
    if "learning" in changes:
        old = with_aggregators(config, lambda client: client.status(history=0)).next_settings.learning
        new = convert(merged(msgspec.to_builtins(old), changes["learning"]), type(old), "learning")
        if (new.rate, new.optimiser) != (old.rate, old.optimiser):
            question_rate(new, yes)

    async def work(client: "OperatorClient") -> "Status":
        if changes != given and (await client.status(history=0)).next_settings.budget:
            raise LayerfoldError(
                f"{settings_file} would switch privacy off, so nothing changed: take that line out, or add "
                "--set privacy=off"
            )
        is_saved_off = changes.get("masks") == "off" and "masks" not in round_settings(None, pairs)
        if is_saved_off and (await client.status(history=0)).next_settings.masking:
            raise LayerfoldError(
                f"{settings_file} would switch masks off, so nothing changed: take that line out, or add "
                "--set masks=off"
            )
        if changes:
            await client.change_settings(changes)
        return await client.status(history=0)

    status = with_aggregators(config, work)
    first = status.round.number + (status.next_settings != status.round.settings)
    text = tomli_w.dumps(msgspec.to_builtins(status.next_settings))
    note = f"# In force from round {first}."
    if status.round.settings.quorum > status.next_settings.quorum:
        note += f" If round {status.round.number} cannot reach its quorum, `layerfold end-round` closes it."
    warned = [f"# Warning: {warning}" for warning in status.warnings if "privacy" in warning]
    show(as_json, status.next_settings, note, *warned, *text.splitlines())
