"""The commands that show the phones' scores, and compare two versions by them."""

import asyncio
import functools
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from layerfold.cli._operator import OneModel, load, show, with_aggregators
from layerfold.cli._options import ConfigOption, JsonOption, NameOption
from layerfold.errors import LayerfoldError
from layerfold.protocol.recipe import Precision

if TYPE_CHECKING:
    from layerfold.operator.client import OperatorClient
    from layerfold.protocol.operator import Status
    from layerfold.protocol.scores import Comparison, ComparisonResult

_NAMES = "a number, latest, release or trial"


def register(app: typer.Typer) -> None:
    for command in (scores, compare):
        app.command()(command)


def scores(
    maker: Annotated[str | None, typer.Option(help="Only this maker, with its accuracy too.")] = None,
    history: Annotated[int, typer.Option(min=1, max=500, help="How many versions to list.")] = 20,
    name: NameOption = None,
    config: ConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Show each maker's loss on its phones' held-out text, with 95% error bars."""
    from layerfold.operator import score_report

    status = with_aggregators(config, lambda client: client.status(history), name)
    if maker is not None and maker not in status.makers:
        raise LayerfoldError(f"there is no maker {maker!r}, only: {', '.join(sorted(status.makers))}")
    curves = status.scores
    own = [
        {"version": each.version, "figures": each.makers[maker]} for each in curves if maker in each.makers
    ]
    lines = score_report.curve_lines(curves, status.round.settings, maker)
    show(as_json, own if maker else curves, *lines)


def _version(name: str, status: "Status") -> int:
    shipping = status.shipping
    named = {
        "latest": status.version,
        "release": shipping.target.version if shipping.target else None,
        "trial": shipping.trial.target.version if shipping.trial else None,
    }
    if name.isdecimal() and len(name) <= 18:
        return int(name)
    if name not in named:
        raise LayerfoldError(f"a version is {_NAMES}, not {name!r}")
    if (number := named[name]) is None:
        raise LayerfoldError(
            f"there is no {name} to compare: give both versions, as in `compare 9 --against 5`"
        )
    return number


async def _start(
    client: "OperatorClient",
    config: Path | None,
    sides: list[str],
    phones: int | None,
    precision: Precision | None,
) -> "Comparison":
    from layerfold.operator import copies
    from layerfold.storage import connect

    status = await client.status(history=0)
    sides = [side.removeprefix(f"{status.model}:") for side in sides]
    own = {side: _version(side, status) for side in sides if ":" not in side}
    if not own:
        raise LayerfoldError(f"the phones of {status.model} do the scoring, so one version must be its own")
    # A phone of release 0.4.0 would take a higher number for one that the model has reached.
    number = int(0 in own.values())
    ask = functools.partial(
        client.compare, own.get(sides[0], number), own.get(sides[1], number), phones, precision
    )
    if not (guests := [side for side in sides if side not in own]):
        return await ask()
    settings = load(config)
    async with connect(settings.storage, settings.cluster_tls) as cluster:
        return await copies.lend(
            cluster, await client.model_id(), await copies.find(cluster, guests[0]), ask, as_guest=number
        )


def compare(
    candidate: Annotated[
        str | None, typer.Argument(help=f"A version: {_NAMES}. For another model's, write NAME:VERSION.")
    ] = None,
    against: Annotated[str, typer.Option(help="The version to beat.")] = "release",
    phones: Annotated[
        int | None,
        typer.Option(
            min=2,
            help="How many of each maker to ask. Default: three times Q, and at least 60 (500 if private).",
        ),
    ] = None,
    precision: Annotated[
        Precision | None,
        typer.Option(
            help="The form of the weights that phones score. By default a release or a trial is scored as "
            "it is shipped, and any other version in its rival's form. If neither is shipped, both are "
            "scored as `average`. If the version to beat is the release, `average` and `int8` apply only "
            "to the candidate."
        ),
    ] = None,
    wait: Annotated[float, typer.Option(min=0, help="Seconds to wait for the result.")] = 0,
    name: NameOption = None,
    config: ConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Have the next round's phones score two versions on the same text. With none, show the last result."""
    from layerfold.operator import score_report

    async def work(client: "OperatorClient") -> "ComparisonResult":
        asked = None
        if candidate is not None:
            asked = await _start(client, config, [candidate, against], phones, precision)
        deadline_s = asyncio.get_running_loop().time() + wait
        while result := (await client.status(history=0)).comparison:
            if asked and not result.comparison.repeats(asked):
                raise LayerfoldError(
                    f"another comparison has begun since this one of round {asked.round}. "
                    "`release` and `promote` heed both"
                )
            if result.verdict or asyncio.get_running_loop().time() >= deadline_s:
                return result
            await asyncio.sleep(1)
        raise LayerfoldError("there is no comparison to show: name a version to start one")

    result = OneModel(config, name, is_changed=candidate is not None).ask(work)
    later = (
        []
        if result.verdict or result.unreadable
        else ["`layerfold compare` shows the result once that round is published."]
    )
    show(as_json, result, *score_report.comparison_lines(result), *later)
