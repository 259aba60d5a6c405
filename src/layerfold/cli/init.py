"""`layerfold init`."""

import re
from typing import TYPE_CHECKING, Annotated, Any

import typer

from layerfold.cli import _checkpoint
from layerfold.cli._operator import (
    SetOption,
    SettingsOption,
    load,
    question_rate,
    round_settings,
    say,
    show,
    with_aggregators,
    with_cluster,
    with_storage,
    without_saved_off,
)
from layerfold.cli._options import ConfigOption, JsonOption, YesOption
from layerfold.cli._torch import require_torch
from layerfold.errors import LayerfoldError

if TYPE_CHECKING:
    from layerfold.models import Checkpoint
    from layerfold.operator.copies import Source


def register(app: typer.Typer) -> None:
    app.command()(init)


def init(
    model: Annotated[
        str | None,
        typer.Argument(
            help="A safetensors file, a Hugging Face or PEFT folder, a hub name, `standin` or `tallow`."
        ),
    ] = None,
    name: Annotated[
        str | None, typer.Option(metavar="MODEL", help="Its name, which a second model needs.")
    ] = None,
    parent: Annotated[
        str | None,
        typer.Option(
            "--from", metavar="NAME:VERSION", help="Begin with that version, and its model's settings."
        ),
    ] = None,
    layers: _checkpoint.LayersOption = None,
    head: _checkpoint.HeadOption = None,
    freeze: _checkpoint.FreezeOption = None,
    tie: _checkpoint.TieOption = None,
    file: Annotated[
        list[str] | None,
        typer.Option(
            metavar="GLOB",
            help="Another file of the model's folder for phones to download, but never weights.",
        ),
    ] = None,
    makers: Annotated[
        list[str] | None,
        typer.Option("--maker", metavar="NAME=PUBLIC_KEY", help="Trust this maker from the first round."),
    ] = None,
    settings_file: SettingsOption = None,
    pairs: SetOption = None,
    new_tokenizer: Annotated[
        bool,
        typer.Option(
            "--new-tokenizer", help="Take a deleted model's name though its tokenizer gave other ids."
        ),
    ] = False,
    dry_run: Annotated[
        bool,
        typer.Option(
            "--dry-run", help="Check the model, and show its layers and what a budget buys. Needs no cluster."
        ),
    ] = False,
    yes: YesOption = False,
    config: ConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Load a model as version 0, and open its first round. With --name, add it to a running cluster.

    A PATTERN matches a tensor's name from its start up to a dot. `*` is any text, and `{n}` a number.
    A pattern that matches nothing is an error.

    With PyTorch and transformers, it runs a causal model for a few seconds to see what 6 bits would harm.
    Phones get the worst matrices as bfloat16: up to 3% of the blocks' values, and 4.4% more bytes.
    That check covers whole models whose blocks hold 10 million to a billion values.
    It takes 4 bytes of memory a value, with at most 65,536 tokens of the vocabulary.
    If it cannot run, `init` says so and goes on.
    """
    from msgspec.structs import replace

    from layerfold.holder.link import require_safe
    from layerfold.models.checkpoint import check_update_limits
    from layerfold.operator import copies, fragility, new_model, report
    from layerfold.operator.budget_plan import BudgetPlan
    from layerfold.operator.client import OperatorClient
    from layerfold.operator.initialise import first_config, first_spending
    from layerfold.privacy import lost_rounds, worth
    from layerfold.protocol import advice, model_ids, tokens
    from layerfold.protocol.privacy import BUDGET_IS_SPENT, UNCHOSEN, shown
    from layerfold.protocol.settings import RoundSettings, check_reachable
    from layerfold.support.config import convert, merged
    from layerfold.trust import keys

    if (model is None) == (parent is None):
        raise LayerfoldError("give either a model to load, or --from NAME:VERSION")
    if parent is not None and (name is None or layers or head or freeze or tie or file):
        raise LayerfoldError("--from needs --name, and takes the layers and files as they are")
    if name is not None:
        model_ids.checked_name(name)
    given = without_saved_off(round_settings(settings_file, pairs), pairs)
    source: Checkpoint | copies.Source
    if parent is not None:
        source = with_cluster(config, lambda cluster, _: copies.find(cluster, parent))
        if source.may_have_had_masks and "masks" not in round_settings(None, pairs):
            raise LayerfoldError(
                "the lost model may have had masks: add --set masks.least_phones=N, or --set masks=off"
            )
        if source.config.settings.masking and "masks" not in round_settings(None, pairs):
            given = {key: value for key, value in given.items() if (key, value) != ("masks", "off")}
        given = merged(_settings_of(source), given)
    settings = worth.with_delta(convert(given, RoundSettings, "the round settings"), given)
    check_reachable(settings)
    question_rate(settings.learning, yes or dry_run)
    named = (_checkpoint.pair(each, "--maker", "NAME=PUBLIC_KEY") for each in makers or ())
    public_keys = [(maker, keys.load_public_key(key)) for maker, key in named]
    operator = None if dry_run else load(config)
    if operator:
        for holder, seat in operator.holders.items():
            require_safe(keys.check_name("a holder", holder), seat.url, operator.cluster_tls)
    is_public = operator is not None and (
        not operator.is_on_loopback or with_aggregators(config, lambda client: client.is_public())
    )
    told, left_behind = list[str](), tuple[str, ...]()
    if model in _checkpoint.BUILT_IN and (layers or head or freeze or tie or file):
        raise LayerfoldError(f"the layers of the built-in {model} are fixed. For a folder, write ./{model}")
    if model in _checkpoint.BUILT_IN:
        source = _built_in(model)
    elif model is not None:
        source, told = _checkpoint.opened(model, layers, head, freeze, tie, file or ())
    if isinstance(source, copies.Source):
        spent, layout, assets = source.spent, source.manifest.layout, list(source.manifest.assets)
    else:
        spent, layout, assets = first_spending(source), source.layout, list(source.assets)
    if spent and not as_json:
        say([f"This model had spent epsilon {shown(spent.epsilon)}, which counts against any budget."])
    if (is_public or dry_run) and (why := worth.refusal(settings, spent, layout)):
        raise LayerfoldError(why + " A trial can pass with --set simulated_phones=true." * dry_run)
    if isinstance(source, copies.Source):
        check_update_limits(layout, settings.max_layers)
    else:
        source, fragile = fragility.marked(source)
        told, layout, left_behind = told + _unused(source) + fragile, source.layout, tuple(source.left_behind)
    plan = BudgetPlan.of(settings, spent, layout, len(dict(public_keys)))
    if not as_json:
        if why := worth.objection(settings, spent, layout):
            say([f"Warning: {why}"])
        say(report.layout_lines(layout, assets))
        say([report.disk_line(layout, settings.deadline_s), *told])
        say(plan.lines() if plan else ())
        if left_behind:
            say([f"Left behind, unless --file names them: {', '.join(left_behind)}"])
    result = {"layout": layout, "assets": assets, "settings": settings, "left_behind": left_behind}
    result |= {"budget": plan} if plan else {}
    if operator is None:
        if not isinstance(source, copies.Source):
            source.check(settings.max_layers)
        show(
            as_json,
            result | {"notes": told},
            "The model passes the checks. This was a dry run, so nothing was loaded.",
        )
        return
    in_folder = [(maker, tokens.public_hex(key)) for maker, key in operator.load_maker_keys().items()]
    wanted = first_config(settings, keys.load_key(operator.key_path), {}, public_keys + in_folder)
    wanted = replace(wanted, bound_keys=tuple(sorted({tokens.key_id(key) for _, key in public_keys})))
    wanted = replace(wanted, holders=operator.holders, is_public=is_public)
    wanted = replace(wanted, privacy_choice="unjudged" if "privacy" in given else "none")
    client = OperatorClient(
        operator.aggregators, operator.operator_token(), operator.ssl_context(), model=name
    )
    ref, stored, notes, is_spent = with_storage(
        operator,
        lambda ledger, blobs: new_model.load(
            ledger, blobs, name, source, wanted, public_keys, client, new_tokenizer
        ),
    )
    opened = f"Round 1 is open for {settings.goal:,} phones, with Q = {settings.quorum}."
    if stored.paused:
        opened = lost_rounds.advice(stored.loss or UNCHOSEN, stored.settings.budget)
    elif is_spent:
        opened = BUDGET_IS_SPENT
    show(
        as_json,
        {
            "version": ref.version,
            "manifest": ref.manifest,
            "model": ref.model,
            "makers": list(stored.makers),
            "paused": stored.paused,
            "notes": told + notes,
            **result,
        },
        f"Published version {ref.version}{f' of {name}' * bool(name)}. " + advice.about(name, opened),
        "Makers: "
        + (", ".join(stored.makers) or "none yet. Add each with `layerfold makers add MAKER KEY`."),
        *notes,
    )


def _settings_of(source: "Source") -> dict[str, Any]:
    """Its "off" is a choice only if an operator made it."""
    import msgspec

    from layerfold.privacy import choice

    config = source.config
    values: dict[str, Any] = msgspec.to_builtins(config.settings)
    is_unchosen = config.privacy_choice == "none" or choice.is_awaited(config)
    return without_saved_off(values, None) if is_unchosen else values


def _unused(checkpoint: "Checkpoint") -> list[str]:
    from layerfold.models.layers import block_of

    blocks = {re.sub(r"\d+$", "*", block) for name in checkpoint.unused if (block := block_of(name))}
    names = ", ".join(sorted(blocks or checkpoint.unused))
    return (
        [f"Frozen unless --layers names them, since a loss on text never uses them: {names}"] if names else []
    )


def _built_in(name: str) -> "Checkpoint":
    if name == "tallow":
        from layerfold.sim import shapes

        return shapes.checkpoint("tallow")
    require_torch("init standin")
    from layerfold.sim.standin import model as standin

    return standin.checkpoint(standin.StandIn(standin.Shape()))
