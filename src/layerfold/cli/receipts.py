"""A maker's commands. They need its own key and an aggregator's address, and not the operator's settings."""

import asyncio
import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from layerfold.cli._operator import KeyOption, key_in_settings, load, require_one_model, server_url, show
from layerfold.cli._options import ConfigOption, JsonOption, NameOption
from layerfold.cli.versions import fraction_of
from layerfold.errors import LayerfoldError

if TYPE_CHECKING:
    from layerfold.operator.client import OperatorClient
    from layerfold.protocol.messages import Receipt

MakerOption = Annotated[str, typer.Option(help="The maker's name.")]
ServerOption = Annotated[
    list[str] | None, typer.Option(metavar="URL", help="An aggregator. Default: the operator's settings.")
]
CaOption = Annotated[str | None, typer.Option(help="The CA certificate of --server.")]
_PHONES_SHOWN = 20


def register(app: typer.Typer) -> None:
    for command in (receipts, check_receipts, figures, channel):
        app.command()(command)


def receipts(
    round_number: Annotated[int, typer.Argument(metavar="ROUND", min=1, help="A published round.")],
    maker: MakerOption,
    proof: Annotated[
        Path | None, typer.Option(dir_okay=False, help="Also save the file that `check-receipts` needs.")
    ] = None,
    key: KeyOption = None,
    server: ServerOption = None,
    ca: CaOption = None,
    name: NameOption = None,
    config: ConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """List one maker's receipts in a round. This needs that maker's private key."""
    import msgspec

    from layerfold.operator.tables import table
    from layerfold.protocol.reasons import Reason, Refusal
    from layerfold.support import files

    client = _client(maker, key, server, ca, config, name)
    unhonoured = asyncio.run(client.unhonoured(round_number))
    for one in unhonoured:
        print(f"Not honoured: {one.phone}, layers {one.layers}", file=sys.stderr)
    try:
        found = asyncio.run(client.receipts(round_number))
    except Refusal as refusal:  # A rescue's version has no round, but lists the one that it dropped.
        if not (unhonoured and refusal.reason is Reason.NO_LONGER_KNOWN):
            raise
        found = []
    if proof:
        data = msgspec.json.encode(asyncio.run(client.proof(round_number)))
        try:
            files.write(proof, data)
        except OSError as error:
            raise LayerfoldError(f"cannot write {proof}: {error.strerror}") from None
    rows = [[r.phone, r.examples, " ".join(str(part.layer) for part in r.layers), r.digest] for r in found]
    show(as_json, found, *table(["Phone", "Examples", "Layers", "Digest"], rows))


def check_receipts(
    proof: Annotated[Path, typer.Argument(exists=True, dir_okay=False, help="From `receipts --proof`.")],
    held: Annotated[
        list[Path],
        typer.Argument(exists=True, dir_okay=False, help="Phones' receipts: in a JSON list, or one a line."),
    ],
    root_key: Annotated[str, typer.Option(help="The cluster's root public key: a PEM file, or in hex.")],
    as_json: JsonOption = False,
) -> None:
    """Check offline that each receipt that a maker's phones were given is in the published round's record.

    A receipt that was kept without its signature passes if the record has it.
    It exits with 1 if any receipt fails, or may have lost its part of a total with a disk.
    """
    import msgspec

    from layerfold.protocol import formats, keyring, receipts
    from layerfold.trust.keys import load_public_key

    try:
        record = formats.decode(proof.read_bytes(), receipts.Proof, 1, str(proof))
    except (OSError, msgspec.DecodeError) as error:
        raise LayerfoldError(f"{proof} is not a proof from `receipts --proof`: {error}") from None
    ring = keyring.verify(record.keyring, load_public_key(root_key))
    found = receipts.check(record, [receipt for path in held for receipt in _read_receipts(path)], ring)
    faults = {
        "Signed, but MISSING from the record": found.missing,
        "NOT SIGNED by the cluster": found.not_signed,
        "In the record, but perhaps NOT HONOURED": found.in_doubt,
    }
    notes = {
        f"Some phones' shares of layers {found.lost_layers} were lost, and are in no total. "
        f"`layerfold receipts {found.round} --maker MAKER` names this maker's.": found.lost_layers,
        f"No update was applied: the round went back to version {found.reverted_to}.": (
            found.reverted_to is not None
        ),
        f"No update was applied: the round took the weights of {found.taken_from}.": found.taken_from,
        f"{len(found.dropped):,} of them have a layer in a bucket that was dropped.": found.dropped,
        f"The record has {found.not_held:,} more of this maker's.": found.not_held,
        f"Not checked: {found.of_others:,} of other rounds, makers or models.": found.of_others,
    }
    show(
        as_json,
        found,
        f"{found.in_record:,} receipts of {record.maker} are in the record of round {found.round}.",
        *(f"{what}: {len(who):,} ({' '.join(who[:_PHONES_SHOWN])})" for what, who in faults.items() if who),
        *(note for note, applies in notes.items() if applies),
    )
    if any(faults.values()):
        raise typer.Exit(1)
    if not found.in_record:
        raise LayerfoldError(f"none of the receipts is from {record.maker} in round {found.round}")


def channel(
    maker: MakerOption,
    action: Annotated[
        Literal["hold", "approve", "promote", "rollback", "follow"] | None,
        typer.Argument(help="Default: show the channel."),
    ] = None,
    version: Annotated[
        int | None, typer.Argument(min=0, help="For `approve`. Default: the operator's release.")
    ] = None,
    share: Annotated[str, typer.Option(help="Approve it as a trial, for 5% or 0.05 of the phones.")] = "100%",
    precision: Annotated[Literal["average", "int8"] | None, typer.Option(help="As for `release`.")] = None,
    key: KeyOption = None,
    server: ServerOption = None,
    ca: CaOption = None,
    name: NameOption = None,
    config: ConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Show or set what one maker's phones use. This needs that maker's private key."""
    from layerfold.protocol import shipping_report
    from layerfold.protocol.channels import Order

    if (fraction_of(share) < 1 or precision or version is not None) and action != "approve":
        raise LayerfoldError("only `approve` takes a version, --share or --precision")
    client = _client(maker, key, server, ca, config, name, "shipper")
    if action:
        marks = asyncio.run(client.marks(of_maker=True))
        client = _client(
            maker, key, server, ca, config, name and (marks.model or name), "shipper", marks.changes
        )
    found = asyncio.run(client.channel())
    if action:
        if name is None:
            asyncio.run(require_one_model(client))
        order = Order(action, found.shipping.number, version, fraction_of(share), precision)
        found = asyncio.run(client.change_channel(order))
    names = [] if action or name or as_json else asyncio.run(client.model_names())
    show(
        as_json,
        found,
        *([f"Model {names[0]}. --name chooses another."] if names[1:] else []),
        *shipping_report.channel_lines(found, maker),
        *([] if action else shipping_report.history_lines(found.shipping)),
    )


def figures(
    maker: MakerOption,
    key: KeyOption = None,
    server: ServerOption = None,
    ca: CaOption = None,
    name: NameOption = None,
    config: ConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Show one maker's own phones and scores in the last ten rounds. This needs that maker's private key."""
    from layerfold.operator import report, score_report
    from layerfold.operator.tables import table

    found = asyncio.run(_client(maker, key, server, ca, config, name).maker_figures())
    rows = [
        [
            str(past.version),
            "-" if past.phones is None else past.phones,
            f"{past.score.loss:.4f}" if past.score else "-",
            *(score_report.cells(past.on_phones) if past.on_phones else ["-"] * len(score_report.COLUMNS)),
            past.event,
        ]
        for past in found.history
    ]
    show(
        as_json,
        found,
        f"Model {found.model}",
        f"Round {found.round} has counted {found.counted:,} phones of {maker}. Keys: {' '.join(found.keys)}",
        *table(["Version", "Phones", "Central loss", *score_report.COLUMNS, ""], rows),
        *found.warnings.values(),
        *found.dropped_lines,
        *report.turn_lines({maker: found.last_turns}),
        *(score_report.comparison_lines(found.comparison, maker) if found.comparison else []),
    )


def _read_receipts(path: Path) -> "list[Receipt]":
    import json

    import msgspec

    from layerfold.protocol.messages import Receipt

    try:
        data = path.read_bytes()
        text = data.decode(json.detect_encoding(data)).strip()
        if not text:  # A failed export must not pass the check.
            raise ValueError("it is empty")
        if text.startswith("["):
            return msgspec.json.decode(text, type=list[Receipt])
        return msgspec.json.Decoder(Receipt).decode_lines(text)
    except (OSError, ValueError, msgspec.DecodeError) as error:
        raise LayerfoldError(f"cannot read signed receipts from {path}: {error}") from None


def _client(
    maker: str,
    key: Path | None,
    server: list[str] | None,
    ca: str | None,
    config: Path | None,
    name: str | None,
    role: Literal["maker", "shipper"] = "maker",
    mark: int | None = None,
) -> "OperatorClient":
    from layerfold.operator.client import OperatorClient
    from layerfold.operator.settings import Servers
    from layerfold.protocol import tokens
    from layerfold.support.config import convert
    from layerfold.trust import keys

    urls = [server_url(url) for url in server or ()]
    servers = convert({"aggregators": urls, "ca": ca}, Servers, "--server") if urls else load(config)
    private = keys.load_key(key or key_in_settings(config, maker))

    def credential(cluster: str) -> str:
        return tokens.sign(private, role, maker=maker, cluster=cluster)

    return OperatorClient(servers.aggregators, credential, servers.ssl_context(), model=name, mark=mark)
