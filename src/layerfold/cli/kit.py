"""`layerfold kit`."""

import asyncio
import importlib.util
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from layerfold.cli._operator import OneModel, load, show, with_storage
from layerfold.cli._options import ConfigOption, JsonOption, NameOption, OutOption
from layerfold.errors import LayerfoldError

if TYPE_CHECKING:
    from layerfold.client import Model
    from layerfold.kit.making import Made
    from layerfold.protocol.records import Kit


def register(app: typer.Typer) -> None:
    app.command()(kit)


def kit(
    window: Annotated[
        int | None,
        typer.Option(min=2, max=1 << 14, help="The most tokens in a sequence. Default: the recipe's."),
    ] = None,
    out: OutOption = None,
    source: Annotated[
        Path | None,
        typer.Option(
            "--from", dir_okay=False, help="Give phones the file that --out wrote. It needs no extra."
        ),
    ] = None,
    name: NameOption = None,
    config: ConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Export the kit from which the phone library trains the model, check it, and give it to phones."""
    if source:
        if out or window:
            raise LayerfoldError("--from takes the kit as it is, so leave out --out and --window")
        return _store(source, name, config, as_json)
    for needed in ("torch", "onnxscript", "onnxruntime", "sentencepiece"):
        if importlib.util.find_spec(needed) is None:
            raise LayerfoldError(
                f"`layerfold kit` needs {needed}: install Layerfold with its `kit` extra, "
                "or make the kit elsewhere with --out, and pass it here with --from"
            )
    from layerfold.client import Client
    from layerfold.operator import kits
    from layerfold.operator.client import OperatorClient
    from layerfold.support import files

    name = (chosen := OneModel(config, name, is_changed=out is None)).id
    cluster = load(config)
    token, trust = cluster.operator_token(), cluster.ssl_context()

    async def download() -> tuple["Model", int]:
        operator = OperatorClient(cluster.aggregators, token, trust, model=name)
        status, pins = await operator.status(), await operator.pins()
        async with Client(cluster.aggregators, token, ca=trust, use_cdn=False, **pins) as client:
            model = await client.download(await operator.version())
        return model, max(each.recipe.window for each in (status.round.settings, status.next_settings))

    model, asked = asyncio.run(download())
    made = _made(model, window or asked)
    data, length = kits.noted(made.kit.encode(), window or asked, model.manifest), made.kit.plan.window
    if out:
        try:
            files.write(out, data)
        except OSError as error:
            raise LayerfoldError(f"cannot write the kit to {out}: {error}") from None
        file = str(out)
    else:
        file = _publish(chosen, config, data, window or asked).name
    show(
        as_json,
        {"name": file, "size_bytes": len(data), "window": length, "error": made.error},
        f"{'Wrote' if out else 'Invitations now name'} {file}.",
        f"It has {len(data) / 1e6:,.2f} MB, and reads sequences of up to {length} tokens.",
        f"On other tokens and weights, its gradients are within {made.error:.0e} of PyTorch's.",
        *(
            [f"Apps must give it tokens, and not strings: {made.why_no_strings}."]
            if made.why_no_strings
            else []
        ),
    )


def _store(source: Path, name: str | None, config: Path | None, as_json: bool) -> None:
    from layerfold.operator import kits

    model = OneModel(config, name, is_changed=True)
    data, window = kits.read(source, model.ask(lambda client: client.manifest()))
    stored = _publish(model, config, data, window)
    show(as_json, stored, f"Invitations now name {stored.name}.")


def _publish(model: OneModel, config: Path | None, data: bytes, window: int) -> "Kit":
    from layerfold.operator import kits

    if why := model.ask(lambda client: client.lack_of_memory(len(data))):
        size = f"{len(data) / 1e6:,.0f} MB"
        raise LayerfoldError(f"the kit of {size} was not stored. {why}. First raise that on every aggregator")
    return with_storage(
        load(config), lambda ledger, blobs: kits.publish(ledger, blobs, data, window, model.mark), model.id
    )


def _made(model: "Model", window: int) -> "Made":
    from layerfold.kit.making import make_kit
    from layerfold.sim.standin import model as standin

    layout = model.manifest.layout
    if standin.SHAPE_ASSET in model.assets:
        module = standin.StandIn(shape := standin.shape_of(model.assets))
        length = min(window, shape.context)
        return make_kit(module, module, layout, model.tensors, window=length, sequences=window // length)
    from layerfold.kit.hub import plain_logits, window_of
    from layerfold.operator.evaluator_text import build

    built, tokenizer = build(model, needs_tokenizer=False)
    length = window_of(built, window)
    return make_kit(built, plain_logits(built), layout, model.tensors, window=length, tokenizer=tokenizer)
