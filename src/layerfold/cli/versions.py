"""The commands that ship, keep and revert versions."""

import asyncio
import contextlib
from collections.abc import Callable
from typing import TYPE_CHECKING, Annotated, Any, Literal

import typer

from layerfold.cli._operator import OneModel, confirm, say, show
from layerfold.cli._options import ConfigOption, JsonOption, NameOption, YesOption
from layerfold.cli.runnable import inherited, provided
from layerfold.errors import LayerfoldError, Unavailable
from layerfold.protocol.recipe import ReleasePrecision

if TYPE_CHECKING:
    from layerfold.operator.client import OperatorClient
    from layerfold.protocol.messages import Manifest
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
    model: OneModel,
    shipping: "Shipping",
    version: int,
    precision: ReleasePrecision,
    to_everyone: bool,
    yes: bool,
) -> None:
    from layerfold.operator import old_layouts, score_report

    results = model.ask(lambda client: client.comparisons(version))
    if aliases := model.ask(lambda client: old_layouts.of_version(client, version)):
        results = model.ask(lambda client: client.comparisons(version, aliases))
    by = model.ask(lambda client: client.status(0)).next_settings.judge_by
    if doubt := score_report.doubt(results, shipping, version, to_everyone, precision, by):
        confirm(doubt, yes)


def _show_shipping(model: OneModel, as_json: bool, shipping: "Shipping", with_history: bool = False) -> None:
    from layerfold.protocol import shipping_report

    lines = [*shipping_report.lines(shipping), "That leaves out any maker that holds its own channel."]
    if not as_json:
        with contextlib.suppress(Unavailable):  # The change has been made.
            status = model.ask(lambda client: client.status(0))
            lines = shipping_report.every_channel(shipping, status.held, status.makers)
    show(as_json, shipping, *lines, *(shipping_report.history_lines(shipping) if with_history else []))


def release(
    version: Annotated[int | None, typer.Argument(min=0, help="Any kept version, older ones too.")] = None,
    makers: Annotated[
        list[str] | None, typer.Option("--maker", help="Only to this maker's phones. May be repeated.")
    ] = None,
    share: Annotated[str | None, typer.Option(help="Only to this share of phones: 5% or 0.05.")] = None,
    precision: Annotated[
        Literal["average", "int8"],
        typer.Option(help="`average` is float32, as apps of 0.4.0 get. `int8` shrinks the blocks to 27%."),
    ] = "average",
    # It lets the phone library suggest words. It is off until one release has had it, since making one needs
    # PyTorch. Turn it on when apps use `Keyboard`. See journal/runnable-model.md.
    runnable: Annotated[
        bool | None,
        typer.Option(
            help="First make the version's runnable model, as `runnable` does. "
            "Default: if the last release has one. A version that has one always ships with it."
        ),
    ] = None,
    yes: YesOption = False,
    name: NameOption = None,
    config: ConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Show or set the version that phones should use. Training carries on from the latest.

    With --maker or --share it is a trial, which needs a release of another version under it.
    A new trial or release replaces the trial. A larger share keeps the same phones, and adds more.
    Every change raises the release's number. With no version, it lists the last 20 changes.

    It asks first if a maker's last comparison of these weights found them worse, or cannot be read.
    Results last as long as the weights, under any number and in backups too.
    Releasing the trial's version to everyone also asks as `promote` does.
    """
    if version is None and (makers or share or precision != "average" or runnable is not None):
        raise LayerfoldError("--maker, --share, --precision and --runnable need a version to release")
    fraction = 1.0 if share is None else fraction_of(share)
    model = OneModel(config, name, is_changed=version is not None)
    if version is not None:
        shipping = model.ask(lambda client: client.shipping())
        _confirm_shipping(model, shipping, version, precision, not makers and fraction == 1, yes)
        if runnable is None and not shipping.target and shipping.earlier:  # A loss has withdrawn it.
            runnable = inherited(model, config, version, shipping.earlier[-1])
        if runnable or (runnable is None and shipping.target and shipping.target.runnable):
            from layerfold.operator import runnables

            data = provided(model, config, version)
            say([] if as_json else [runnables.described(version, data)])

    async def work(client: "OperatorClient") -> "Shipping":
        if version is not None:
            await client.release(version, makers or (), fraction, precision)
        return await client.shipping()

    _show_shipping(model, as_json, model.ask(work), with_history=version is None)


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


def promote(
    yes: YesOption = False, name: NameOption = None, config: ConfigOption = None, as_json: JsonOption = False
) -> None:
    """Release the version that is on trial to every phone.

    It asks first as `release` does, or unless the last comparison with the release found the trial better.
    So it asks if they were never compared, or not by the measure that the setting `judge_by` now names.
    Only a comparison of both in the precisions that they are shipped in can prove the trial better.
    """
    model = OneModel(config, name, is_changed=True)
    shipping = model.ask(lambda client: client.shipping())
    if shipping.trial:
        version = shipping.trial.target.version
        _confirm_shipping(model, shipping, version, shipping.precision_of(version), True, yes)
    _show_shipping(model, as_json, model.ask(lambda client: client.promote(shipping.number)))


def rollback(name: NameOption = None, config: ConfigOption = None, as_json: JsonOption = False) -> None:
    """End the trial, or if there is none, go back to the release before this one.

    It can go back through the last 20 releases, each in its precision, but not past a restore or a rescue.
    """
    model = OneModel(config, name, is_changed=True)
    _show_shipping(model, as_json, model.ask(lambda client: client.roll_back()))


def pin(
    version: Version, name: NameOption = None, config: ConfigOption = None, as_json: JsonOption = False
) -> None:
    """Keep a version's weights, whatever the retention. At most 100 can be pinned."""
    model = OneModel(config, name, is_changed=True)
    _show_shipping(model, as_json, model.ask(lambda client: client.pin(version)))


def unpin(
    version: Version,
    yes: YesOption = False,
    name: NameOption = None,
    config: ConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Leave a pinned version to the retention again. It asks first if that deletes anything."""
    model = OneModel(config, name, is_changed=True)
    if version not in model.ask(lambda client: client.shipping()).pins:
        raise LayerfoldError(f"version {version} is not pinned")
    _confirm_deletions(model.ask(lambda client: client.deletions({}, version)), yes)
    _show_shipping(model, as_json, model.ask(lambda client: client.unpin(version)))


async def republished(
    client: "OperatorClient", number: int, wait_s: float, is_wanted: Callable[["Manifest"], bool]
) -> "Manifest":
    """Wait for the version that is to take other weights."""
    from layerfold.protocol.reasons import Refusal

    try:
        async with asyncio.timeout(wait_s):
            while (await client.version()).version < number:
                await asyncio.sleep(0.25)
    except (TimeoutError, Unavailable):
        raise LayerfoldError(
            f"the revert is stored, and happens when round {number} closes. `layerfold status` says more"
        ) from None
    try:
        made = await client.manifest(number)
    except Refusal as refusal:
        raise LayerfoldError(f"cannot tell whether the revert took effect: {refusal}") from None
    if not is_wanted(made):
        raise LayerfoldError(f"round {number} was dropped, and the revert with it: give it again")
    return made


def revert(
    version: Version,
    yes: YesOption = False,
    wait: Annotated[float, typer.Option(min=0, help="Seconds to wait for the new version.")] = 600.0,
    name: NameOption = None,
    config: ConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Train on from an older version, whose weights are published again under the next number.

    It asks first, since it ends the open round, even a paused one.
    That round's updates keep their receipts, and are counted but not applied.
    Clips, prices and rates go back to that version's, and the optimiser starts afresh.
    """
    model = OneModel(config, name, is_changed=True)
    model.ask(lambda client: client.version(version))
    confirm(
        f"This ends the open round without applying its updates, and trains on from version {version}.", yes
    )

    async def work(client: "OperatorClient") -> int:
        number = await client.revert(version)
        return (await republished(client, number, wait, lambda made: made.reverted_to == version)).version

    number = model.ask(work)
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
        bool | None,
        typer.Option(
            help="Also keep the newest N multiples of 2, of 4, of 8 and so on. "
            "At N = 100 that is about 550 of a year's 52,560 versions."
        ),
    ] = None,
    receipt_days: Annotated[
        str | None, typer.Option(metavar="DAYS", help="How long receipts can be looked up.")
    ] = None,
    yes: YesOption = False,
    name: NameOption = None,
    config: ConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Show or change what is kept. What falls outside it is deleted for good.

    It asks first if anything would be deleted, which then takes seconds.
    It spares pinned versions, and those that `release` lists or `rollback` can return to, in any channel.
    Only the two newest versions keep the optimiser's state.
    """
    from layerfold.protocol import shipping_report
    from layerfold.protocol.settings import Retention
    from layerfold.support.config import convert

    given = {"versions": versions, "thin": thin, "receipt_days": receipt_days}
    changes: dict[str, Any] = {name: value for name, value in given.items() if value is not None}
    if versions == "all":
        changes["versions"] = None
    convert(changes, Retention, "retention")
    model = OneModel(config, name, is_changed=bool(changes))
    if changes:
        _confirm_deletions(model.ask(lambda client: client.deletions(changes)), yes)
        model.ask(lambda client: client.change_retention(changes))
    kept = model.ask(lambda client: client.status(history=0)).retention
    show(as_json, kept, *shipping_report.retention_lines(kept))
