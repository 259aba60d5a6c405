"""The commands that steer a running cluster."""

import functools
from collections.abc import Mapping
from typing import TYPE_CHECKING, Annotated

import typer

from layerfold.cli._operator import (
    OneModel,
    SetOption,
    SettingsOption,
    confirm,
    load,
    published,
    question_rate,
    require_one_model,
    round_settings,
    show,
    with_aggregators,
    with_storage,
    without_saved_off,
)
from layerfold.cli._options import ConfigOption, JsonOption, NameOption, YesOption
from layerfold.errors import LayerfoldError, Unavailable

if TYPE_CHECKING:
    from layerfold.operator.client import OperatorClient
    from layerfold.protocol.operator import Status
    from layerfold.protocol.privacy import Settlement


def register(app: typer.Typer) -> None:
    for command in (pause, resume, settings):
        app.command()(command)


def pause(name: NameOption = None, config: ConfigOption = None, as_json: JsonOption = False) -> None:
    """Stop inviting phones and closing rounds. Phones that hold a ticket can still upload.

    The deadline stands still until `resume`. Without --name it pauses every model.
    """

    async def work(client: "OperatorClient") -> str:
        if name is None and len(await client.model_names()) > 1:
            await client.pause_all()
            return "Paused every model. `layerfold resume --all` carries on."
        await client.pause()
        return "Paused. `layerfold resume` carries on."

    show(as_json, {"paused": True}, OneModel(config, name, is_changed=True, may_be_all=True).ask(work))


def resume(
    last_version: Annotated[
        int | None, typer.Option(min=0, max=2**52, help="The highest version that was ever published.")
    ] = None,
    spent: Annotated[
        float | None,
        typer.Option(metavar="EPSILON", help="After a lost `adopt` or change of privacy: the most spent."),
    ] = None,
    without_privacy: Annotated[bool, typer.Option("--without-privacy", help="Go on with no budget.")] = False,
    without_masks: Annotated[
        bool, typer.Option("--without-masks", help="Go on with no masks, though there are key holders.")
    ] = False,
    every: Annotated[bool, typer.Option("--all", help="Every model.")] = False,
    yes: YesOption = False,
    name: NameOption = None,
    config: ConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Invite phones and close rounds again.

    After `restore` or `nodes declare-lost` it needs your word on the rounds that were lost, to pay for them.
    Without --name, that word is for every model that waits for one. Before it pays for lost versions by
    their count alone, it shows the price and asks.
    """
    from layerfold.operator import resuming
    from layerfold.privacy.accounting import epsilon_of
    from layerfold.privacy.lost_rounds import Word
    from layerfold.protocol import advice
    from layerfold.protocol.privacy import MAX_EPSILON, shown
    from layerfold.protocol.reasons import Reason, Refusal

    if spent is not None and not 0 <= spent <= MAX_EPSILON:
        raise LayerfoldError(f"--spent takes an epsilon from 0 to {MAX_EPSILON}")
    if every and name is not None:
        raise LayerfoldError("give either --all or --name")

    def costs(paid: resuming.Paid) -> list[str]:
        return [
            f"With the lost rounds{f' of {its}' * (len(paid) > 1)}, "
            f"epsilon {shown(epsilon_of(one.rho + sum(one.carried.values()), one.delta))} is spent."
            for its, one in paid.items()
            if one
        ]

    def approve(paid: resuming.Paid, questions: Mapping[str, str]) -> None:
        said = [f"For {its}: " * (len(paid) > 1) + one for its, one in questions.items()]
        said += ["A word for each model, with --name, may cost less."] * (len(paid) > 1)
        if said and costs(paid):
            confirm(" ".join([*costs(paid), *said]), yes)

    word, paid = Word(last_version, spent, without_privacy, without_masks), resuming.Paid()
    still: dict[str, str] = {}
    model = OneModel(config, name, is_changed=True, may_be_all=True)
    if word != Word():
        # Only an aggregator knows whether real phones can reach the cluster, and it says so as it joins.
        model.ask(lambda client: client.status(history=0))
        word = word._replace(knows_holders=bool(load(config).holders))
        paid, still = with_storage(
            load(config),
            lambda ledger, blobs: resuming.settle(ledger, blobs, word, model.id, model.mark or 0, approve),
        )
    elif name is None and not every:
        model.ask(lambda client: require_one_model(client, ", or --all"))
    ids = model.ask(lambda client: client.model_ids()) if name is None else {}
    names = list(ids) if every else [one for one in paid if one not in still]
    failures = []
    for one in names or (() if still else (name,)):
        try:
            with_aggregators(
                config,
                functools.partial(_resume, paid.get(one or "")),
                ids.get(one or "", model.id or one),
                model.mark,
            )
        except LayerfoldError as error:
            if len(names) < 2 and not paid:
                raise
            is_late = one in paid and isinstance(error, Refusal) and error.reason is Reason.CONFLICT
            why = "a later `pause` stands" if is_late else advice.about(one, str(error))
            failures.append(f"{one} was not resumed: {why}")
    if failures:
        count = f"Resumed {len(names) - len(failures)} of {len(names)} models."
        taken = ["Your word on the lost rounds is recorded, and is not needed again."] * bool(paid)
        raise LayerfoldError("\n".join([count, *failures, *taken, *costs(paid)]))
    for one in paid.keys() - names:  # It stays paused, and its cost shows once a version states it.
        if cost := paid[one]:
            with_aggregators(config, functools.partial(published, number=cost.round), ids.get(one, one))
    show(
        as_json,
        {"paused": False},
        *costs(paid),
        *(() if every else still.values()),
        f"Resumed{f' {len(names)} models' * (len(names) > 1)}.",
    )


async def _resume(paid: "Settlement | None", client: "OperatorClient") -> None:
    if paid:
        await published(client, paid.round)
    try:
        await client.resume()
    except Unavailable:  # A round that opened under other terms must close first, which can take longer.
        if (ending := (await client.status(history=0)).round).phase != "open":
            await published(client, ending.number)
        await client.resume()  # A copy, under the same id and mark.


def settings(
    settings_file: SettingsOption = None,
    pairs: SetOption = None,
    yes: YesOption = False,
    name: NameOption = None,
    config: ConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Show the next round's settings as TOML, after changing those given. The open round keeps its own.

    A bad name or value changes nothing, and nor does an ambiguous number such as 5.000 or 1,500.
    Like `init`, it asks first if learning.rate would be over 10, under any optimiser but `mean`.
    """
    import msgspec
    import tomli_w

    from layerfold.support.config import convert, merged

    given = round_settings(settings_file, pairs)
    changes = without_saved_off(given, pairs)
    model = OneModel(config, name, is_changed=bool(given))
    if "learning" in changes:
        old = model.ask(lambda client: client.status(history=0)).next_settings.learning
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

    status = model.ask(work)
    first = status.round.number + (status.next_settings != status.round.settings)
    text = tomli_w.dumps(msgspec.to_builtins(status.next_settings))
    note = f"# In force from round {first}."
    if status.round.settings.quorum > status.next_settings.quorum:
        note += f" If round {status.round.number} cannot reach its quorum, `layerfold end-round` closes it."
    warned = [f"# Warning: {warning}" for warning in status.warnings if "privacy" in warning]
    show(as_json, status.next_settings, note, *warned, *text.splitlines())
