"""`layerfold makers`: which makers' keys the cluster trusts."""

import asyncio
import contextlib
import functools
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Protocol

import typer

from layerfold.cli._operator import load, show, with_aggregators, with_storage
from layerfold.cli._options import ConfigOption, JsonOption
from layerfold.errors import LayerfoldError

if TYPE_CHECKING:
    from layerfold.operator.client import OperatorClient
    from layerfold.operator.settings import OperatorSettings
    from layerfold.storage.interfaces import Snapshot

Maker = Annotated[str, typer.Argument(help="The maker's name.")]
PublicKey = Annotated[str, typer.Argument(help="A PEM file with the public key, or its 64 hex digits.")]
Listing = dict[str, list[str]]
_STORAGE_PATIENCE_S = 3.0


class Makers(Protocol):
    async def makers(self) -> Listing: ...
    async def add_key(self, maker: str, public_hex: str) -> None: ...
    async def rotate_key(self, maker: str, public_hex: str) -> None: ...
    async def revoke_key(self, maker: str, key_id: str) -> None: ...


def register(app: typer.Typer) -> None:
    group = typer.Typer(help="List, add, rotate and revoke makers' public keys.", no_args_is_help=True)
    group.command("list")(list_makers)
    for command in (add, rotate, revoke):
        group.command()(command)
    app.add_typer(group, name="makers")


def list_makers(config: ConfigOption = None, as_json: JsonOption = False) -> None:
    """Show each maker's key ids."""
    _show(_with_makers(config, lambda client: client.makers()), as_json)


def add(
    maker: Maker, public_key: PublicKey, config: ConfigOption = None, as_json: JsonOption = False
) -> None:
    """Trust a key beside any that the maker has. The first key makes it a maker.

    It works before `init` too. Two makers' names may not differ only in case.
    """
    from layerfold.trust import keys

    name, public = keys.check_name("a maker", maker), keys.load_public_key(public_key)

    async def work(client: Makers) -> Listing:
        await client.add_key(name, public)
        return await client.makers()

    _show(_with_makers(config, work), as_json)


def rotate(
    maker: Maker, public_key: PublicKey, config: ConfigOption = None, as_json: JsonOption = False
) -> None:
    """Trust a new key and revoke the maker's others now. To let old tokens run out first, use `add`."""
    from layerfold.trust import keys

    public = keys.load_public_key(public_key)

    async def work(client: Makers) -> Listing:
        await client.rotate_key(maker, public)
        return await client.makers()

    _show(_with_makers(config, work), as_json)


def revoke(
    maker: Maker,
    key_id: Annotated[str, typer.Argument(help="As `makers list` gives it.")],
    config: ConfigOption = None,
    as_json: JsonOption = False,
) -> None:
    """Stop trusting a key. Updates that were counted stay counted.

    Its tokens are refused at once, and its phones' tickets within four times `poll_s`.
    """

    async def work(client: Makers) -> Listing:
        await client.revoke_key(maker, key_id)
        return await client.makers()

    _show(_with_makers(config, work), as_json)


def _with_makers(config: Path | None, work: Callable[[Makers], Awaitable[Listing]]) -> Listing:
    """Before `init` no aggregator serves, so the list waits in the ledger."""
    from layerfold.operator.early_makers import EarlyMakers
    from layerfold.trust import keys

    settings = load(config)
    if isinstance(began := with_aggregators(config, functools.partial(_beginning, settings)), int):
        return with_aggregators(config, work, mark=began)
    operators = keys.trusted(keys.load_key(settings.key_path))
    return with_storage(settings, lambda ledger, _: work(EarlyMakers(ledger, operators, began)))


async def _beginning(settings: "OperatorSettings", client: "OperatorClient") -> "int | Snapshot":
    """A mark, or the ledger if it has no model. It asks both at once, as storage may be out of reach."""
    from layerfold.protocol import records
    from layerfold.storage import connect

    async def if_early() -> "Snapshot | None":
        with contextlib.suppress(LayerfoldError, TimeoutError):
            async with (
                asyncio.timeout(_STORAGE_PATIENCE_S),
                connect(settings.storage, settings.cluster_tls) as cluster,
            ):
                seen = await cluster.ledger.read(records.ROUND, records.EARLY_MAKERS)
            return None if records.ROUND in seen.entries else seen
        return None

    marks, early = asyncio.create_task(client.marks()), asyncio.create_task(if_early())
    try:
        await asyncio.wait((marks, early), return_when=asyncio.FIRST_COMPLETED)
        is_marked = marks.done() and not marks.exception()
        return (None if is_marked else await early) or (await marks).changes
    finally:
        marks.cancel()
        early.cancel()
        await asyncio.gather(marks, early, return_exceptions=True)


def _show(makers: Listing, as_json: bool) -> None:
    lines = [f"{maker}: {' '.join(ids)}" for maker, ids in sorted(makers.items())]
    show(as_json, makers, *(lines or ["There are no makers."]))
