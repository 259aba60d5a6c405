"""`layerfold holders`: which key holders sit in masked rounds."""

from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from layerfold.cli._operator import server_url, show, with_aggregators
from layerfold.cli._options import ConfigOption, JsonOption

if TYPE_CHECKING:
    from layerfold.operator.client import OperatorClient
    from layerfold.protocol.operator import HolderHealth

Name = Annotated[str, typer.Argument(help="The `name` in its settings.")]


def register(app: typer.Typer) -> None:
    group = typer.Typer(help="List, add and remove the key holders of masked rounds.", no_args_is_help=True)
    group.command("list")(list_holders)
    for command in (add, remove):
        group.command()(command)
    app.add_typer(group, name="holders")


def list_holders(config: ConfigOption = None, as_json: JsonOption = False) -> None:
    """Show each seat, and whether its holder answers."""
    _show_after(None, config, as_json)


def add(
    name: Name,
    url: Annotated[str, typer.Argument(help="Such as https://HOST:7500.")],
    public_keys: Annotated[list[str], typer.Argument(help="Its identity: a PEM file, or 64 hex digits.")],
    config: ConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Give a holder a seat from the next round, or change a seat's address or keys now."""
    from layerfold.protocol.masking import Seat
    from layerfold.trust import keys

    seat = Seat(server_url(url), tuple(map(keys.load_public_key, public_keys)))
    keys.check_name("a holder", name)
    _show_after(lambda client: client.seat_holder(name, seat), config, as_json)


def remove(name: Name, config: ConfigOption = None, as_json: JsonOption = False) -> None:
    """Take a seat away. Apps that pin its holder refuse the next rounds, unless they allow fewer."""
    from layerfold.trust import keys

    keys.check_name("a holder", name)
    _show_after(lambda client: client.unseat_holder(name), config, as_json)


def _show_after(
    change: Callable[["OperatorClient"], Awaitable[None]] | None, config: Path | None, as_json: bool
) -> None:
    from layerfold.operator.report import holder_lines

    async def work(client: "OperatorClient") -> list["HolderHealth"]:
        if change:
            await change(client)
        return await client.holders()

    holders = with_aggregators(config, work)
    show(as_json, holders, *(holder_lines(holders) if holders else ["There are no key holders."]))
