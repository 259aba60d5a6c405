"""`layerfold init`."""

import re
from typing import TYPE_CHECKING, Annotated

import typer

from layerfold.cli._operator import (
    SetOption,
    SettingsOption,
    load,
    question_rate,
    round_settings,
    say,
    show,
    with_aggregators,
    with_storage,
    without_saved_off,
)
from layerfold.cli._options import ConfigOption, JsonOption, YesOption
from layerfold.cli._torch import require_torch
from layerfold.errors import LayerfoldError

if TYPE_CHECKING:
    from layerfold.models import Checkpoint
    from layerfold.protocol.messages import VersionRef
    from layerfold.storage.interfaces import Blobs, Ledger

_BUILT_IN = ("standin", "tallow")


def register(app: typer.Typer) -> None:
    app.command()(init)


def init(
    model: Annotated[
        str,
        typer.Argument(
            help="A safetensors file, a Hugging Face or PEFT folder, a hub name, `standin` or `tallow`."
        ),
    ],
    layers: Annotated[
        list[str] | None,
        typer.Option(metavar="PATTERN", help="Such as 'transformer.h.{n}'. Repeat it from input to output."),
    ] = None,
    head: Annotated[list[str] | None, typer.Option(metavar="PATTERN", help="The output head.")] = None,
    freeze: Annotated[list[str] | None, typer.Option(metavar="PATTERN", help="Never train these.")] = None,
    tie: Annotated[
        list[str] | None, typer.Option(metavar="ALIAS=NAME", help="A second name for a tensor.")
    ] = None,
    file: Annotated[
        list[str] | None,
        typer.Option(
            metavar="GLOB", help="Another file of the model's folder, which phones can then download."
        ),
    ] = None,
    makers: Annotated[
        list[str] | None,
        typer.Option("--maker", metavar="NAME=PUBLIC_KEY", help="Trust this maker from the first round."),
    ] = None,
    settings_file: SettingsOption = None,
    pairs: SetOption = None,
    dry_run: Annotated[
        bool, typer.Option("--dry-run", help="Check the model and show its layers. Needs no cluster.")
    ] = False,
    yes: YesOption = False,
    config: ConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Load a model as version 0, and open the first round."""
    from msgspec.structs import replace

    from layerfold.holder.link import require_safe
    from layerfold.models.layers import Patterns
    from layerfold.models.sources import open_checkpoint
    from layerfold.operator import fragility, loadable, report
    from layerfold.operator.initialise import first_config, first_spending, initialise
    from layerfold.privacy import choice, lost_rounds, worth
    from layerfold.protocol import records, tokens
    from layerfold.protocol.privacy import UNCHOSEN, shown
    from layerfold.protocol.settings import RoundSettings, check_reachable, check_seated
    from layerfold.support.config import convert
    from layerfold.trust import keys

    given = without_saved_off(round_settings(settings_file, pairs), pairs)
    settings = worth.with_delta(convert(given, RoundSettings, "the round settings"), given)
    check_reachable(settings)
    question_rate(settings.learning, yes or dry_run)
    named = (_pair(each, "--maker", "NAME=PUBLIC_KEY") for each in makers or ())
    public_keys = [(name, keys.load_public_key(key)) for name, key in named]
    operator = None if dry_run else load(config)
    if operator:
        check_seated(settings, len(operator.holders))
        for name, seat in operator.holders.items():
            require_safe(keys.check_name("a holder", name), seat.url, operator.cluster_tls)
    is_public = operator is not None and (
        not operator.is_on_loopback or with_aggregators(config, lambda client: client.is_public())
    )
    if model not in _BUILT_IN:
        patterns = Patterns(layers or (), head or (), freeze or ())
        checkpoint = open_checkpoint(model, patterns, _ties(tie or []), file or ())
        checkpoint, told = loadable.checked(checkpoint, may_freeze=not (layers or head))
    elif layers or head or freeze or tie or file:
        raise LayerfoldError(f"the layers of the built-in {model} are fixed. For a folder, write ./{model}")
    else:
        checkpoint, told = _built_in(model), []
    if (spent := first_spending(checkpoint)) and not as_json:
        say([f"This model had spent epsilon {shown(spent.epsilon)}, which counts against any budget."])
    if (is_public or dry_run) and (why := worth.refusal(settings, spent, checkpoint.layout)):
        raise LayerfoldError(why + " A trial can pass with --set simulated_phones=true." * dry_run)
    checkpoint, fragile = fragility.marked(checkpoint)
    told += _unused(checkpoint) + fragile
    if not as_json:
        if why := worth.objection(settings, spent, checkpoint.layout):
            say([f"Warning: {why}"])
        say(report.layout_lines(checkpoint.layout, checkpoint.assets))
        say(told)
        if checkpoint.left_behind:
            say([f"Left behind, unless --file names them: {', '.join(checkpoint.left_behind)}"])
    result = {"layout": checkpoint.layout, "assets": list(checkpoint.assets), "settings": settings}
    result |= {"left_behind": checkpoint.left_behind, "notes": told}
    if operator is None:
        checkpoint.check(settings.max_layers)
        show(as_json, result, "The model passes the checks. This was a dry run, so nothing was loaded.")
        return
    public_keys += [(name, tokens.public_hex(key)) for name, key in operator.load_maker_keys().items()]
    first = first_config(settings, keys.load_key(operator.key_path), {}, public_keys)
    first = replace(first, holders=operator.holders)
    opened = f"Round 1 is open for {settings.goal:,} phones, with Q = {settings.quorum}."
    first = replace(first, privacy_choice="unjudged" if "privacy" in given else "none", is_public=is_public)
    if is_public and "privacy" not in given:
        first, opened = choice.waiting(first), lost_rounds.advice(UNCHOSEN, None)

    async def work(ledger: "Ledger", blobs: "Blobs") -> tuple["VersionRef", list[str]]:
        ref = await initialise(ledger, blobs, checkpoint, first)
        return ref, list((await ledger.read(records.CONFIG)).required(records.CONFIG, records.Config).makers)

    ref, admitted = with_storage(operator, work)
    show(
        as_json,
        {
            "version": ref.version,
            "manifest": ref.manifest,
            "makers": admitted,
            "paused": first.paused,
            **result,
        },
        f"Published version 0. {opened}",
        f"Makers: {', '.join(admitted) or 'none yet. Add them with `layerfold makers add`.'}",
    )


def _unused(checkpoint: "Checkpoint") -> list[str]:
    from layerfold.models.layers import block_of

    blocks = {re.sub(r"\d+$", "*", block) for name in checkpoint.unused if (block := block_of(name))}
    names = ", ".join(sorted(blocks or checkpoint.unused))
    return (
        [f"Frozen unless --layers names them, since a loss on text never uses them: {names}"] if names else []
    )


def _pair(text: str, option: str, form: str) -> tuple[str, str]:
    left, _, right = (part.strip() for part in text.partition("="))
    if not (left and right):
        raise LayerfoldError(f"{option} expects {form}, got {text!r}")
    return left, right


def _ties(options: list[str]) -> dict[str, str]:
    ties: dict[str, str] = {}
    for alias, name in (_pair(each, "--tie", "ALIAS=NAME") for each in options):
        if ties.setdefault(alias, name) != name:
            raise LayerfoldError(f"--tie gives {alias} twice: write {name}={ties[alias]} for the second")
    return ties


def _built_in(name: str) -> "Checkpoint":
    if name == "tallow":
        from layerfold.sim import shapes

        return shapes.checkpoint("tallow")
    require_torch("init standin")
    from layerfold.sim.standin import model as standin

    return standin.checkpoint(standin.StandIn(standin.Shape()))
