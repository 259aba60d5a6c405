"""`layerfold backup` and `layerfold restore`."""

import asyncio
import shlex
import sys
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from layerfold.cli._operator import load, show
from layerfold.cli._options import ConfigOption, JsonOption
from layerfold.errors import LayerfoldError

if TYPE_CHECKING:
    from layerfold.operator.backup_folder import Index, Summary
    from layerfold.protocol.messages import VersionRef
    from layerfold.protocol.settings import RoundSettings


def register(app: typer.Typer) -> None:
    for command in (backup, restore):
        app.command()(command)


def backup(
    folder: Annotated[
        Path, typer.Argument(help="Files that an earlier backup left here are not copied again.")
    ],
    versions: Annotated[
        int | None,
        typer.Option(min=1, help="Only the newest N, and those pinned or lately released, keep weights."),
    ] = None,
    # These two bound the folder. They are off, since a default would delete an archive that 0.6.0 promised to
    # keep. Give one wherever backups run on a timer. See journal/pruning-backups.md.
    keep: Annotated[
        int | None, typer.Option(min=1, metavar="N", help="Remove all backups but the newest N.")
    ] = None,
    keep_days: Annotated[
        int | None,
        typer.Option(min=1, metavar="DAYS", help="Remove older backups. With --keep, either keeps one."),
    ] = None,
    # The copy outlives the folder's site. It is off, since it needs a bucket and a key of your own. Turn it
    # on unless the folder is copied to another site already. See journal/backups-in-an-object-store.md.
    to: Annotated[
        str | None,
        typer.Option(metavar="s3://BUCKET/PREFIX", help="Keep an encrypted copy of the folder here."),
    ] = None,
    encrypt_to: Annotated[
        str | None, typer.Option(metavar="PUBLIC_KEY", help="For --to: a .pub file, or the key in hex.")
    ] = None,
    config: ConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Copy the kept versions, receipts, settings and signing keys, while rounds run.

    It also takes the scores, the latest optimiser state and the makers' public keys, but not the open round.
    A folder takes one cluster, and one `backup` at a time.
    Without --keep or --keep-days, earlier backups stay until the disk is full. The oldest then make room.

    Receipts name phones. So once the cluster's retention has deleted a round's receipts, `backup` deletes
    them from the earlier backups too. It keeps the receipts of rounds that were undone by a restore.

    If storage has lost a file, it saves the rest and fails.
    `restore` takes such a backup only by its file's name, and goes on from the newest whole weights.
    """
    import msgspec
    from rich.filesize import decimal

    from layerfold.operator import backup_offsite
    from layerfold.operator.backup import back_up
    from layerfold.operator.backup_folder import Folder
    from layerfold.operator.backup_keeping import Keep
    from layerfold.operator.object_store import ObjectStore
    from layerfold.storage import connect
    from layerfold.trust import keys

    def removal_from(place: object) -> Callable[[str], None]:
        return lambda name: print(f"Removed {name} from {place}.", file=sys.stderr if as_json else sys.stdout)

    async def work() -> "Summary":
        async with connect(settings.storage, settings.cluster_tls) as cluster:
            return await back_up(
                cluster.ledger,
                cluster.blobs,
                folder,
                versions,
                limits,
                cluster=cluster,
                on_removal=removal_from(folder),
            )

    def send() -> backup_offsite.Sent | None:
        if not offsite:
            return None
        try:
            sent = asyncio.run(backup_offsite.send(Folder(folder), *offsite, removal_from(to)))
        except LayerfoldError as error:
            raise LayerfoldError(f"the backup is in {folder}, but not in the object store: {error}") from None
        if sent.trouble:
            raise LayerfoldError(f"the backup is in {folder} and in the object store, but {sent.trouble}")
        return sent

    if bool(to) != bool(encrypt_to):
        raise LayerfoldError(
            "--to and --encrypt-to go together, since a backup has the cluster's secret keys"
        )
    recipient = backup_offsite.Recipient(keys.load_public_key(encrypt_to)) if encrypt_to else None
    offsite = (ObjectStore(to), recipient) if to and recipient else None
    settings = load(config)
    limits = Keep(keep or 1, keep_days or 0) if keep or keep_days else None
    before = Folder(folder).index_paths()
    try:
        summary = asyncio.run(work())
    except LayerfoldError as error:
        if Folder(folder).index_paths() - before:  # What was saved may be a last copy.
            try:
                send()
            except LayerfoldError as also:
                raise LayerfoldError(f"{error}. Also, {also}") from None
        raise
    sent = send()
    for name in summary.lost_kits:
        print(f"Warning: storage has lost a kit. Run `layerfold kit --name {name}`.", file=sys.stderr)
    if summary.removed and not limits:
        print("Warning: the disk was full, so the oldest backups made room.", file=sys.stderr)
    if summary.lacks_state:
        print(
            "Warning: rounds outran the copy, so it lacks the optimiser's state. Pause to get it.",
            file=sys.stderr,
        )
    show(
        as_json,
        msgspec.structs.asdict(summary) | {"sent": sent} if sent else summary,
        f"Backed up {_describe(summary)}.",
        *([f"Sent {sent.files:,} files, {decimal(sent.size_bytes)}, to {sent.address}."] if sent else []),
        *([f"Removed {sent.removed:,} files that no backup needs there."] if sent and sent.removed else []),
        *(
            f"Kept {name} too: no later backup has all of its models, releases and safeguards."
            for name in summary.spared
        ),
        *(
            f"NOT backed up: the lost model {name}, but for any whole weights, which `layerfold export OUT "
            f"--disk {shlex.quote(str(folder / 'lost'))} --name {name}` reads. "
            f"`layerfold init --from {name}:latest --name {name}` makes it a model again."
            for name in summary.lost_models
        ),
        "It holds the cluster's secret keys: guard it.",
    )


def restore(
    source: Annotated[Path, typer.Argument(help="A backup folder, or one of the backup-TIME files in it.")],
    check: Annotated[bool, typer.Option("--check", help="Only verify the backup. Needs no cluster.")] = False,
    above: Annotated[
        int | None,
        typer.Option(min=0, max=2**52, help="If a clock was ever wrong: the highest number used so far."),
    ] = None,
    store: Annotated[
        str | None,
        typer.Option("--from", metavar="s3://BUCKET/PREFIX", help="First fetch this copy into the folder."),
    ] = None,
    key_file: Annotated[
        Path | None, typer.Option("--key", help="For --from: the private key to which it is encrypted.")
    ] = None,
    config: ConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Fill an empty cluster from a backup. Its latest weights return under a new, higher number.

    It verifies the backup first, and can be run again if it is cut short.
    From a folder it takes the highest version. The operator's key becomes the one in your settings.
    The new number is the Unix time in milliseconds.
    A clock behind the backup or an earlier restore is refused.
    """
    from layerfold.operator import backup_offsite
    from layerfold.operator.backup import Backup
    from layerfold.operator.backup_folder import Folder
    from layerfold.operator.object_store import ObjectStore
    from layerfold.operator.restore import restore as restore_into
    from layerfold.operator.restore import restored_makers, restored_settings
    from layerfold.privacy import lost_rounds
    from layerfold.protocol import model_ids, tokens, weights
    from layerfold.storage import connect
    from layerfold.trust import keys

    if bool(store) != bool(key_file):
        raise LayerfoldError("--from and --key go together")
    if store and key_file:
        into = Folder(source.parent if source.match("backup-*Z.*") else source)
        asyncio.run(backup_offsite.fetch(ObjectStore(store), into, keys.load_key(key_file)))
    found = Backup(source)
    for error in found.listing.damaged.values():
        print(f"Warning: {error}", file=sys.stderr)
    lost = [name for one in (found, *found.models.values()) for name in one.index.lost_files]
    if (lacking := _lacking(found.index.left_out, lost)) and source.is_dir():
        raise LayerfoldError(f"the newest backup lacks {lacking}: name an older one, or {found.path}")
    if check:
        summary = asyncio.run(found.verify())
        found.folder.verify_lost()
        show(as_json, summary, f"The backup is {'sound' if lacking else 'whole'}: {_describe(summary)}.")
        return
    settings = load(config)
    key = keys.load_key(settings.key_path)

    async def fill() -> "VersionRef":
        async with connect(settings.storage, settings.cluster_tls, is_restoring=True) as cluster:
            return await restore_into(cluster.ledger, cluster.blobs, found, key, above=above)

    ref = asyncio.run(fill())
    try:
        found.note_restored(ref.version)
    except OSError as error:
        print(f"Warning: the new number is not noted beside the backups: {error}", file=sys.stderr)
    index, old = found.index, found.index.base.ref.version
    others = {
        name: {"settings": restored_settings(one, found), "retention": one.index.config.retention}
        for name, one in found.models.items()
    }
    came_back = {
        "taken_at": index.taken_at,
        "makers": {maker: sorted(known) for maker, known in restored_makers(found).items()},
        "manifest_key": tokens.public_hex(weights.signing_key(index.secrets)),
        "settings": restored_settings(found),
        "retention": index.config.retention,
        "release_then": index.release,
        "other_models": list(index.models),
        "of_other_models": others,
        "absent_models": (absent := list(found.absent_models())),
    }
    show(
        as_json,
        {"version": ref.version, "restored_from": old, "paused": True, **came_back},
        "Restored the cluster's records."
        if found.is_broken
        else f"Restored the weights of version {old} as version {ref.version}.",
        *([f"Restored too: {', '.join(index.models)}."] if index.models else []),
        *(
            f"NO WEIGHTS for {model_ids.name_of(one.index.base.ref.model)}. {lost_rounds.BROKEN}"
            for one in (found, *found.models.values())
            if one.is_broken
        ),
        *(f"NOT restored: {model}. Any privacy budget of it counts as spent." for model in absent),
        *_came_back(index, restored_settings(found), restored_makers(found)),
        *(
            line
            for name, one in found.models.items()
            for line in (
                f"And for {name}, as of version {one.index.base.ref.version}:",
                *_terms(one.index, restored_settings(one, found)),
            )
        ),
        *_shipped("This was shipped then:", index),
        *(line for name, one in found.models.items() for line in _shipped(f"And of {name}:", one.index)),
        "Any maker that has begun to hold its channel since then must do so again, before you release.",
        "The cluster is paused, and ships nothing. Revoke any maker's key that was withdrawn after the",
        "backup, and run `layerfold keys replace ROOT_KEY`, since the backup's own may have been too.",
        "`layerfold resume` asks what privacy the lost rounds spent. Then run `layerfold release VERSION`"
        + (", with each model's --name." if index.models else "."),
    )


def _came_back(index: "Index", settings: "RoundSettings", makers: dict[str, dict[str, str]]) -> list[str]:
    from layerfold.protocol import shipping_report, tokens, weights

    config = index.config
    lines = [
        *(f"Keys of {maker}: {', '.join(sorted(known))}" for maker, known in sorted(makers.items())),
        *(
            f"NOT the key {key_id} of {maker}, which another backup shows revoked, or lacks"
            for maker, known in sorted(config.makers.items())
            for key_id in sorted(known.keys() - makers.get(maker, ()))
        ),
        f"The ticket key, and the manifest key {tokens.public_hex(weights.signing_key(index.secrets))}",
    ]
    return [
        f"These came back from {shipping_report.utc(index.taken_at)} UTC, with all backups' safeguards:",
        *(f"  {line}" for line in lines),
        *_terms(index, settings),
    ]


def _terms(index: "Index", settings: "RoundSettings") -> list[str]:
    from layerfold.protocol import shipping_report

    budget = f"a budget of epsilon {settings.budget.epsilon:g}" if settings.budget else "no privacy budget"
    return [
        f"  Round settings, with goal {settings.goal:,} and quorum {settings.quorum:,}, {budget}, "
        f"and masks {'on' if settings.masking else 'off'}",
        *(f"  {line}" for line in shipping_report.retention_lines(index.config.retention)),
    ]


def _shipped(heading: str, index: "Index") -> list[str]:
    from layerfold.protocol import shipping_report

    lines = shipping_report.lines(index.release) if index.release else ["Nothing."]
    lines += shipping_report.held_lines(
        {name: one.own for name, one in index.channels.items() if one.is_held}
    )
    return [heading, *(f"  {line}" for line in lines)]


def _lacking(models: Sequence[str], lost_files: Sequence[str]) -> str:
    return ", ".join(
        [*models, *[f"the files that storage had lost ({len(lost_files):,})"] * bool(lost_files)]
    )


def _describe(summary: "Summary") -> str:
    from rich.filesize import decimal

    lacking = _lacking(summary.left_out, summary.lost_files)
    return (
        (
            f"version {summary.version} and {summary.versions_with_weights - 1:,} older ones, "
            f"{summary.files:,} files, {decimal(summary.size_bytes)}"
        )
        + f", with the models {', '.join(summary.other_models)}" * bool(summary.other_models)
        + f", WITHOUT {lacking}" * bool(lacking)
    )
