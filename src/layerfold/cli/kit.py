"""`layerfold kit`. It is hidden until a phone can take a whole turn with the library."""

import asyncio
import importlib.util
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from layerfold.cli._operator import load, show
from layerfold.cli._options import ConfigOption, JsonOption
from layerfold.errors import LayerfoldError

if TYPE_CHECKING:
    from layerfold.client import Model
    from layerfold.kit.making import Made


def register(app: typer.Typer) -> None:
    app.command(hidden=True)(kit)


def kit(
    directory: Annotated[Path, typer.Argument(file_okay=False, help="The folder to write the kit into.")],
    window: Annotated[
        int | None,
        typer.Option(min=2, max=1 << 14, help="The most tokens in a sequence. Default: the recipe's."),
    ] = None,
    config: ConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Export the kit from which the phone library trains the cluster's model, and check it."""
    for name in ("torch", "onnxscript", "onnxruntime"):
        if importlib.util.find_spec(name) is None:
            raise LayerfoldError(f"`layerfold kit` needs {name}: install Layerfold with its `kit` extra")
    from layerfold.client import Client
    from layerfold.operator.client import OperatorClient
    from layerfold.protocol import names
    from layerfold.support import files

    cluster = load(config)
    token, trust = cluster.operator_token(), cluster.ssl_context()

    async def download() -> tuple["Model", int]:
        operator = OperatorClient(cluster.aggregators, token, trust)
        status, pins = await operator.status(), await operator.pins()
        async with Client(cluster.aggregators, token, ca=trust, use_cdn=False, **pins) as client:
            model = await client.download(await operator.version())
        return model, max(each.recipe.window for each in (status.round.settings, status.next_settings))

    model, asked = asyncio.run(download())
    made = _made(model, window or asked)
    data, window = made.kit.encode(), made.kit.plan.window
    path = directory / f"kit.{names.digest(data)}"
    try:
        files.make_directory(directory)
        files.write(path, data)
    except OSError as error:
        raise LayerfoldError(f"cannot write the kit into {directory}: {error}") from None
    show(
        as_json,
        {"path": str(path), "size_bytes": len(data), "window": window, "error": made.error},
        f"Wrote {path} ({len(data) / 1e6:,.2f} MB), for sequences of up to {window} tokens.",
        f"On other tokens and weights, its gradients are within {made.error:.0e} of the Python trainer's.",
    )


def _made(model: "Model", window: int) -> "Made":
    from layerfold.kit.making import make_kit
    from layerfold.sim.standin import model as standin

    layout = model.manifest.layout
    if standin.SHAPE_ASSET in model.assets:
        module = standin.StandIn(shape := standin.shape_of(model.assets))
        length = min(window, shape.context)
        return make_kit(module, module, layout, model.tensors, window=length, sequences=window // length)
    from layerfold.client.training_text import context_length
    from layerfold.kit.hub import plain_logits
    from layerfold.operator.evaluator_text import _build

    built, _ = _build(model)
    length = min(window, context_length(built) or window)
    return make_kit(built, plain_logits(built), layout, model.tensors, window=length)
