"""`layerfold export`."""

import asyncio
import functools
import sys
from pathlib import Path
from typing import Annotated, Literal

import typer

from layerfold.cli._operator import load, show
from layerfold.cli._options import ConfigOption, JsonOption, NameOption
from layerfold.errors import LayerfoldError, Unavailable


def register(app: typer.Typer) -> None:
    app.command()(export)


def export(
    directory: Annotated[Path, typer.Argument(help="A new or empty folder.")],
    version: Annotated[
        int | None, typer.Option(min=0, help="Default: the latest. At a terminal, the release is offered.")
    ] = None,
    release: Annotated[bool, typer.Option("--release", help="The released version.")] = False,
    precision: Annotated[
        Literal["exact", "original", "int8"],
        typer.Option(
            help="`original` rounds trained weights to the types that the model came in, "
            "which loses any change below about 0.2% of a bfloat16 weight. "
            "`int8` writes, in float32, those that phones decode from a release in 8 bits."
        ),
    ] = "exact",
    without_ledger: Annotated[
        bool,
        typer.Option("--without-ledger", help="Read the blob servers that answer, when the ledger is down."),
    ] = False,
    disks: Annotated[
        list[Path] | None,
        typer.Option("--disk", help="Read a storage node's data_dir. Repeat it for a majority."),
    ] = None,
    name: NameOption = None,
    config: ConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Write a version as a Hugging Face folder.

    The folder appears whole or not at all, and is synced to the disk.
    An empty folder that cannot be replaced, such as a mount point, is filled instead, the weights last.

    Without the ledger, read a majority of the nodes: one may lack versions, or have only pieces of them.
    A version from the last few seconds may not be marked on the disks. The one before it is then written.
    """
    from msgspec.structs import replace

    from layerfold import storage
    from layerfold.operator import models, runnables
    from layerfold.operator.catalogue import find_version, shipping
    from layerfold.operator.export import RUNNABLE, Exported, Fetch
    from layerfold.operator.export import export as write
    from layerfold.privacy.across_models import standing
    from layerfold.protocol import records
    from layerfold.protocol.messages import VersionRef
    from layerfold.protocol.names import Bytes
    from layerfold.protocol.settings import RoundSettings
    from layerfold.protocol.weights import decode_manifest
    from layerfold.storage import ledger_format, salvage, scopes

    if release and (version is not None or without_ledger or disks):
        raise LayerfoldError("--release goes with none of --version, --without-ledger and --disk")

    may_ask = version is None and not as_json and sys.stdin.isatty() and sys.stdout.isatty()

    async def save(
        ref: VersionRef, fetch: Fetch, own: records.Config | None = None, runnable: Bytes | None = None
    ) -> Exported:
        manifest = decode_manifest(await fetch(ref.manifest))
        ledger_format.require_known(manifest.ledger_format or 0, f"the ledger of version {ref.version}")
        return await write(
            standing(manifest, None, own) if own else manifest, fetch, directory, precision, runnable
        )

    async def save_from(source: salvage.Source) -> Exported:
        if ref := await salvage.published(source, version):
            told = records.Config(settings=RoundSettings(), declared_rho=await salvage.declared_rho(source))
            return await save(ref, source.get, told)
        raise LayerfoldError(f"these disks hold no {'version' if version is None else f'version {version}'}")

    async def work() -> Exported:
        if disks:
            return await save_from(await salvage.named(functools.partial(salvage.Directories, disks), name))
        settings = load(config)
        async with storage.connect(settings.storage, settings.cluster_tls) as cluster:
            if without_ledger:
                return await save_from(await salvage.named(functools.partial(salvage.Servers, cluster), name))
            try:
                ledger, blobs = scopes.of(
                    cluster.ledger, cluster.blobs, await models.find(cluster.ledger, name)
                )
                ref = await find_version(ledger, version, release)
                seen = await ledger.read(records.RELEASE, records.CONFIG)
                shipped = (now := shipping(seen)).target
            except Unavailable as error:
                raise Unavailable(f"{error}. --without-ledger or --disk reads what survives") from None
            if shipped and shipped.version != ref.version and may_ask:
                both = f"The release is version {shipped.version}, and the latest is {ref.version}."
                ref = shipped if typer.confirm(f"{both} Write the release?", default=True) else ref
            runnable = await runnables.stored(ledger, blobs, ref.version)
            exported = await save(ref, blobs.get, seen.decoded(records.CONFIG, records.Config), runnable)
            if not shipped:
                return exported
            return replace(
                exported, released_version=shipped.version, released_in_8_bits=now.is_8_bit(shipped)
            )

    done = asyncio.run(work())
    lines = [f"Wrote version {done.version} to {done.directory} ({done.size_bytes / 1e6:,.1f} MB)."]
    if done.released_version == done.version:
        lines.append("It is the release.")
        if done.released_in_8_bits and precision != "int8":
            lines.append("Phones get it in 8 bits: `--precision int8` writes those weights.")
    elif done.released_version is not None:
        lines.append(
            f"It is not the release, which is version {done.released_version}: `--release` writes that."
        )
    elif disks or without_ledger:
        lines.append("Only the ledger knows the release, so this may not be it. `--version` chooses another.")
        lines.append(
            "Its privacy account has only what these disks show. Give `init` whatever else was spent or "
            "declared, as privacy.spent_at_least."
        )
    else:
        lines.append("No version is released to every phone.")
    if done.has_runnable:
        lines.append(f"{RUNNABLE} is its runnable model, the same file that phones get.")
    if done.widened:
        lines.append(
            "Its layers are float32, which keeps all that was learned. `--precision original` rounds them."
        )
    if done.rounded:
        lines.append("Trained weights were rounded to 16 bits, so small changes are lost.")
    show(as_json, done, *lines)
