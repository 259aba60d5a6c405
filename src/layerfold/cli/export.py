"""`layerfold export`."""

import asyncio
from pathlib import Path
from typing import Annotated, Literal

import typer

from layerfold.cli._operator import load, show
from layerfold.cli._options import ConfigOption, JsonOption
from layerfold.errors import LayerfoldError, Unavailable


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
    without_ledger: Annotated[
        bool,
        typer.Option("--without-ledger", help="Read the blob servers that answer, when the ledger is down."),
    ] = False,
    disks: Annotated[
        list[Path] | None,
        typer.Option("--disk", help="Read a storage node's data_dir. Repeat it for a majority."),
    ] = None,
    config: ConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Write a version as a Hugging Face folder."""
    from layerfold import storage
    from layerfold.operator.catalogue import find_version
    from layerfold.operator.export import Exported, Fetch
    from layerfold.operator.export import export as write
    from layerfold.protocol.messages import VersionRef
    from layerfold.protocol.weights import decode_manifest
    from layerfold.storage import archive

    if release and (version is not None or without_ledger or disks):
        raise LayerfoldError("--release goes with none of --version, --without-ledger and --disk")

    async def save(ref: VersionRef, fetch: Fetch) -> Exported:
        return await write(decode_manifest(await fetch(ref.manifest)), fetch, directory, precision)

    async def salvage(source: archive.Source) -> Exported:
        if refs := await archive.published(source, version):
            return await save(refs[-1], source.get)
        raise LayerfoldError(f"these disks hold no {'version' if version is None else f'version {version}'}")

    async def work() -> Exported:
        if disks:
            return await salvage(archive.Directories(disks))
        settings = load(config)
        async with storage.connect(settings.storage, settings.cluster_tls) as cluster:
            if without_ledger:
                return await salvage(archive.Servers(cluster))
            try:
                ref = await find_version(cluster.ledger, version, release)
            except Unavailable as error:
                raise Unavailable(f"{error}. --without-ledger or --disk reads what survives") from None
            return await save(ref, cluster.blobs.get)

    done = asyncio.run(work())
    lines = [f"Wrote version {done.version} to {done.directory} ({done.size_bytes / 1e6:,.1f} MB)."]
    if done.widened:
        lines.append(
            "Its layers are float32, which keeps all that was learned. `--precision original` rounds them."
        )
    if done.rounded:
        lines.append("Trained weights were rounded to 16 bits, so small changes are lost.")
    show(as_json, done, *lines)
