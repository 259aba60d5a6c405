"""`layerfold runnable`."""

import asyncio
import importlib.util
from functools import partial
from pathlib import Path
from typing import Annotated

import typer

from layerfold.cli._operator import OneModel, load, show, with_storage
from layerfold.cli._options import ConfigOption, JsonOption, NameOption, OutOption
from layerfold.errors import LayerfoldError


def register(app: typer.Typer) -> None:
    app.command()(runnable)


def runnable(
    version: Annotated[int, typer.Argument(min=0, help="Any kept version.")],
    out: OutOption = None,
    source: Annotated[
        Path | None,
        typer.Option("--from", dir_okay=False, help="Store the file that --out wrote. It needs no extra."),
    ] = None,
    name: NameOption = None,
    config: ConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Make a version into one ONNX file in 8 bits, from which the phone library suggests words.

    It is refused unless 95% of its first choices are those of the version's weights.
    A version keeps the first that it is given. Phones get it once that version is next released or approved.
    """
    from layerfold.operator import runnables
    from layerfold.support import files

    if out and source:
        raise LayerfoldError("give either --out or --from")
    model = OneModel(config, name, is_changed=out is None)
    if out is None:
        data = provided(model, config, version, source)
    else:
        try:
            files.write(out, data := _made(model, config, version))
        except OSError as error:
            raise LayerfoldError(f"cannot write the runnable model to {out}: {error}") from None
    result = {"version": version, "size_bytes": len(data), "agreement": runnables.agreement_of(data)}
    then = f"Wrote it to {out}." if out else f"`layerfold release {version}` ships it."
    show(as_json, result, runnables.described(version, data), then)


def provided(model: OneModel, config: Path | None, version: int, source: Path | None = None) -> bytes:
    """The version's runnable model, which is made or read, and stored, if it has none."""
    from layerfold.operator import runnables

    settings = load(config)
    manifest = model.ask(lambda client: client.manifest(version))
    given = runnables.read(source, manifest) if source else None
    data = with_storage(settings, partial(runnables.stored, version=version), model.id)
    if data is None:
        new = given or _made(model, config, version)
        data = with_storage(settings, partial(runnables.publish, manifest=manifest, data=new), model.id)
    if given and given != data:
        raise LayerfoldError(f"version {version} already has another runnable model, and keeps that one")
    return bytes(data)


def inherited(model: OneModel, config: Path | None, version: int, earlier: int) -> bool:
    """Whether the `earlier` version has a runnable model. `version` gets it too, if it has those weights."""
    from layerfold.operator import runnables

    settings = load(config)
    if not settings.storage:
        return False
    data = with_storage(settings, partial(runnables.stored, version=earlier), model.id)
    if data and runnables.is_for(data, manifest := model.ask(lambda client: client.manifest(version))):
        with_storage(settings, partial(runnables.publish, manifest=manifest, data=bytes(data)), model.id)
    return bool(data)


def _made(model: OneModel, config: Path | None, version: int) -> bytes:
    for needed in ("torch", "transformers", "onnxscript", "onnxruntime", "sentencepiece"):
        if importlib.util.find_spec(needed) is None:
            raise LayerfoldError(
                f"a runnable model needs {needed}: install Layerfold with its `kit` extra, or run "
                f"`layerfold runnable {version} --out FILE` elsewhere, and pass that file here with --from"
            )
    from layerfold.client import Client, Model
    from layerfold.operator import runnables
    from layerfold.operator.client import OperatorClient
    from layerfold.operator.evaluator_text import build
    from layerfold.runnable.making import Unrunnable, make_runnable

    cluster = load(config)
    token, trust = cluster.operator_token(), cluster.ssl_context()

    async def download() -> Model:
        operator = OperatorClient(cluster.aggregators, token, trust, model=model.id)
        async with Client(
            cluster.aggregators, token, ca=trust, use_cdn=False, **await operator.pins()
        ) as client:
            return await client.download(await operator.version(version), "average")

    downloaded = asyncio.run(download())
    if not {"config.json", "adapter_config.json"} & downloaded.assets.keys():
        raise Unrunnable("it is not a language model of transformers")
    made = make_runnable(*build(downloaded))
    return runnables.noted(made.data, made.agreement, downloaded.manifest)
