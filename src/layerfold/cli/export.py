"""`layerfold export`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from layerfold.cli._operator import load, show, with_storage
from layerfold.cli._options import ConfigOption, JsonOption
from layerfold.errors import LayerfoldError

if TYPE_CHECKING:
    from layerfold.models.export import Exported
    from layerfold.storage.interfaces import Blobs, Ledger


def register(app: typer.Typer) -> None:
    app.command()(export)


def export(
    directory: Annotated[Path, typer.Argument(help="A new or empty folder.")],
    version: Annotated[int | None, typer.Option(min=0, help="Default: the latest.")] = None,
    release: Annotated[bool, typer.Option("--release", help="The released version.")] = False,
    precision: Annotated[
        Literal["exact", "original"],
        typer.Option(help="`original` rounds trained weights to the types that the model came in."),
    ] = "exact",
    config: ConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Write a version as a Hugging Face folder."""
    from layerfold.models.export import export as write
    from layerfold.operator.catalogue import find_version
    from layerfold.protocol.weights import decode_manifest

    if release and version is not None:
        raise LayerfoldError("give --release or --version, not both")

    async def work(ledger: "Ledger", blobs: "Blobs") -> "Exported":
        ref = await find_version(ledger, version, release)
        return await write(decode_manifest(await blobs.get(ref.manifest)), blobs.get, directory, precision)

    done = with_storage(load(config), work)
    lines = [f"Wrote version {done.version} to {done.directory} ({done.size_bytes / 1e6:,.1f} MB)."]
    if done.widened:
        lines.append(
            "Its layers are float32, which keeps all that was learned. `--precision original` rounds them."
        )
    if done.rounded:
        lines.append("Trained weights were rounded to 16 bits, so small changes are lost.")
    show(as_json, done, *lines)
