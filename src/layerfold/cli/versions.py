"""The commands that ship, keep and revert versions."""

import asyncio
import contextlib
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, Literal

import typer

from layerfold.cli._operator import confirm, say, show, with_aggregators
from layerfold.cli._options import ConfigOption, JsonOption, YesOption
from layerfold.errors import LayerfoldError, Unavailable

if TYPE_CHECKING:
    from layerfold.operator.client import OperatorClient
    from layerfold.protocol.operator import Deletions
    from layerfold.protocol.shipping import Shipping

Version = Annotated[int, typer.Argument(min=0, help="Any kept version.")]


def register(app: typer.Typer) -> None:
    for command in (release, promote, rollback, pin, unpin, revert, retention):
        app.command()(command)


def _confirm_deletions(found: "Deletions", yes: bool) -> None:
    if found.versions or found.receipt_rounds:
        confirm(
            f"This deletes for good the weights of {found.versions:,} versions, leaving {found.kept:,}, "
            f"and the receipts of {found.receipt_rounds:,} rounds.",
            yes,
        )


def _confirm_shipping(
    config: Path | None, shipping: "Shipping", version: int, to_everyone: bool, yes: bool
) -> None:
    from layerfold.operator import score_report

    results = with_aggregators(config, lambda client: client.comparisons(version))
    if doubt := score_report.doubt(results, shipping, version, to_everyone):
        confirm(doubt, yes)


def _show_shipping(
    config: Path | None, as_json: bool, shipping: "Shipping", with_history: bool = False
) -> None:
    from layerfold.operator import shipping_report

    show(as_json, shipping, *shipping_report.lines(shipping))
    if not as_json:
        with contextlib.suppress(Unavailable):  # The change has been made.
            say(shipping_report.held_lines(with_aggregators(config, lambda client: client.status(0)).held))
        say(shipping_report.history_lines(shipping) if with_history else [])


def release(
    version: Annotated[int | None, typer.Argument(min=0, help="Any kept version, older ones too.")] = None,
    makers: Annotated[
        list[str] | None, typer.Option("--maker", help="Only to this maker's phones. May be repeated.")
    ] = None,
    share: Annotated[str | None, typer.Option(help="Only to this share of phones: 5% or 0.05.")] = None,
    precision: Annotated[
        Literal["average", "int8"], typer.Option(help="`average` is float32. `int8` has 27% of its bytes.")
    ] = "average",
    yes: YesOption = False,
    config: ConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Show or set the version that phones should use. Training carries on from the latest."""
    if version is None and (makers or share or precision != "average"):
        raise LayerfoldError("--maker, --share and --precision need a version to release")
    fraction = 1.0 if share is None else fraction_of(share)
    if version is not None:
        shipping = with_aggregators(config, lambda client: client.shipping())
        _confirm_shipping(config, shipping, version, not makers and fraction == 1, yes)

    async def work(client: "OperatorClient") -> "Shipping":
        if version is not None:
            await client.release(version, makers or (), fraction, precision)
        return await client.shipping()

    _show_shipping(config, as_json, with_aggregators(config, work), with_history=version is None)


def fraction_of(share: str) -> float:
    """A bare 1 is refused: as a mistake for 1%, it would reach every phone."""
    text = share.strip()
    try:
        fraction = float(text.removesuffix("%")) / (100 if text.endswith("%") else 1)
    except ValueError:
        fraction = 0.0
    if not (0 < fraction < 1 or (fraction == 1 and text.endswith("%"))):
        raise LayerfoldError(f"--share is a percentage up to 100%, or a fraction below 1, not {share!r}")
    return fraction


def promote(yes: YesOption = False, config: ConfigOption = None, as_json: JsonOption = False) -> None:
    """Release the version that is on trial to every phone."""
    shipping = with_aggregators(config, lambda client: client.shipping())
    if shipping.trial:
        _confirm_shipping(config, shipping, shipping.trial.target.version, True, yes)
    _show_shipping(config, as_json, with_aggregators(config, lambda client: client.promote(shipping.number)))


def rollback(config: ConfigOption = None, as_json: JsonOption = False) -> None:
    """End the trial, or if there is none, go back to the release before this one."""
    _show_shipping(config, as_json, with_aggregators(config, lambda client: client.roll_back()))


def pin(version: Version, config: ConfigOption = None, as_json: JsonOption = False) -> None:
    """Keep a version's weights, whatever the retention."""
    _show_shipping(config, as_json, with_aggregators(config, lambda client: client.pin(version)))


def unpin(
    version: Version, yes: YesOption = False, config: ConfigOption = None, as_json: JsonOption = False
) -> None:
    """Leave a pinned version to the retention again."""
    if version not in with_aggregators(config, lambda client: client.shipping()).pins:
        raise LayerfoldError(f"version {version} is not pinned")
    _confirm_deletions(with_aggregators(config, lambda client: client.deletions({}, version)), yes)
    _show_shipping(config, as_json, with_aggregators(config, lambda client: client.unpin(version)))


async def _reverted_to(client: "OperatorClient", number: int) -> int | None:
    from layerfold.protocol.reasons import Refusal
    from layerfold.protocol.weights import decode_manifest

    try:
        return decode_manifest(await client.file((await client.version(number)).manifest)).reverted_to
    except Refusal as refusal:
        raise LayerfoldError(f"cannot tell whether the revert took effect: {refusal}") from None


def revert(
    version: Version,
    yes: YesOption = False,
    wait: Annotated[float, typer.Option(min=0, help="Seconds to wait for the new version.")] = 600.0,
    config: ConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Train on from an older version, whose weights are published again under the next number."""
    with_aggregators(config, lambda client: client.version(version))
    confirm(
        f"This ends the open round without applying its updates, and trains on from version {version}.", yes
    )

    async def work(client: "OperatorClient") -> int:
        number = await client.revert(version)
        try:
            async with asyncio.timeout(wait):
                while (await client.version()).version < number:
                    await asyncio.sleep(0.25)
        except (TimeoutError, Unavailable):
            raise LayerfoldError(
                f"the revert is stored, and happens when round {number} closes. `layerfold status` says more"
            ) from None
        if await _reverted_to(client, number) != version:
            raise LayerfoldError(f"round {number} was dropped, and the revert with it: give it again")
        return number

    number = with_aggregators(config, work)
    show(
        as_json,
        {"version": number, "reverted_to": version},
        f"Version {number} has the weights of version {version}. The optimiser starts afresh.",
        "What phones use has not changed: see `layerfold release`.",
    )


def retention(
    versions: Annotated[
        str | None, typer.Option(metavar="N|all", help="How many of the newest versions keep their weights.")
    ] = None,
    thin: Annotated[
        bool | None, typer.Option(help="Before those, also keep every second version, then every fourth...")
    ] = None,
    receipt_days: Annotated[
        str | None, typer.Option(metavar="DAYS", help="How long receipts can be looked up.")
    ] = None,
    yes: YesOption = False,
    config: ConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Show or change what is kept. What falls outside it is deleted for good."""
    from layerfold.operator import shipping_report
    from layerfold.protocol.settings import Retention
    from layerfold.support.config import convert

    given = {"versions": versions, "thin": thin, "receipt_days": receipt_days}
    changes: dict[str, Any] = {name: value for name, value in given.items() if value is not None}
    if versions == "all":
        changes["versions"] = None
    convert(changes, Retention, "retention")
    if changes:
        _confirm_deletions(with_aggregators(config, lambda client: client.deletions(changes)), yes)
        with_aggregators(config, lambda client: client.change_retention(changes))
    kept = with_aggregators(config, lambda client: client.status(history=0)).retention
    show(as_json, kept, *shipping_report.retention_lines(kept))
