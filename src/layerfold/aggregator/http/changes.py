"""How every change by an operator or a maker is read, stored and logged."""

import logging
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Any, NamedTuple, TypeVar

import msgspec
from aiohttp import web
from msgspec import Raw

from layerfold.aggregator.http.answers import (
    AGGREGATOR,
    bare_caller,
    caller,
    json_answer,
    json_body,
    read_body,
)
from layerfold.aggregator.state.reads import Bare, State
from layerfold.errors import LayerfoldError, Missing, Unavailable
from layerfold.protocol import commands, names, records, tokens
from layerfold.protocol.commands import Done
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.storage import transactions
from layerfold.storage.interfaces import Ledger, Transaction
from layerfold.support import config, logs, numbers
from layerfold.support.clock import now_s

logger = logging.getLogger(__name__)

Make = Callable[[State], Awaitable[tuple[Transaction | None, object]]]
S = TypeVar("S", bound=msgspec.Struct)
Seen = TypeVar("Seen", bound=State | Bare)
_ATTEMPTS = 20
_PATIENCE_S = 12.0
"""An `OperatorClient` waits 15 s for a server."""
_ROLES: dict[str, tuple[tokens.Role, ...]] = {
    records.COMMANDS: ("operator",),
    records.SCORINGS: ("operator", "scorer"),
    records.ORDERS: ("shipper",),
}
_CHANGES = msgspec.json.Decoder(dict[str, Any], float_hook=numbers.from_file)


@contextmanager
def _as_bad_request() -> Iterator[None]:
    try:
        yield
    except (Refusal, Unavailable):
        raise
    except LayerfoldError as error:
        raise Refusal(Reason.BAD_REQUEST, str(error)) from None


async def changes_in(request: web.Request) -> dict[str, Any]:
    await json_body(request, dict[str, Any])
    with _as_bad_request():
        return _CHANGES.decode(await request.read())


def patched(old: S, changes: dict[str, Any]) -> S:
    with _as_bad_request():
        return config.convert(config.merged(msgspec.to_builtins(old), changes), type(old), "not changed")


def _values(state: State | Bare, transaction: Transaction) -> dict[str, dict[str, Any]]:
    """Only of the records that hold nothing secret."""
    found: dict[str, dict[str, Any]] = {}
    for key, name, old in (
        (records.CONFIG, "config", state.view.config),
        (records.RELEASE, "release", state.view.shipping),
        (records.CHANNELS, "channels", state.view.channels),
    ):
        if key in transaction.puts:
            before, after = map(msgspec.json.decode, (msgspec.json.encode(old), transaction.puts[key]))
            found |= config.differences(before, after, name)
    for gone in transaction.deletes:
        if isinstance(gone, str) and gone.startswith(records.ABSENT):
            found[f"absent.{gone.removeprefix(records.ABSENT)}"] = {"from": True, "to": False}
    return {path: change for path, change in found.items() if not path.endswith((".history", ".signature"))}


class _Recent(NamedTuple):
    """The last few commands of one kind, and the guards that say that nothing has come since."""

    done: list[Done]
    guards: transactions.Guards
    read_at: int

    @property
    def changed_at(self) -> int:
        return max(self.guards.values())


class Across(NamedTuple):
    """For a command that one in another model's list can overtake."""

    request: str
    """As in `Done`."""
    subject: str
    ledgers: Callable[[int], Awaitable[list[Ledger]]]
    """Those of the models that may have had such a command since that mark."""

    async def require_no_rival(self, mark: int) -> None:
        for ledger in await self.ledgers(mark):
            recent = await _commands(ledger, records.COMMANDS)
            commands.require_no_rival(mark, [self.subject], self.request, recent.done)


async def _commands(ledger: Ledger, key: str) -> _Recent:
    """Some commands write the config straight to the ledger, and must outdate a mark too."""
    keys = (key, records.CONFIG, records.RELEASE) if key == records.COMMANDS else (key,)
    seen = await ledger.read(*keys)
    done = commands.dated(seen.decoded(key, list[Done]) or (), seen.revision_of(key))
    return _Recent(done, transactions.unchanged(seen, *keys), seen.revision)


async def marks(request: web.Request) -> web.Response:
    """For a shipper's, scorer's or operator's token: the `Marks` for the header `Layerfold-Command`."""
    state, _ = await bare_caller(request, "operator", "scorer", "shipper")
    revision = state.view.revision
    return json_answer(commands.Marks(revision, revision, state.view.model))


def _require_caller(request: web.Request, began_s: float) -> None:
    """One that has given up no longer expects the change, even if it has made no other since."""
    if request.transport is None or request.transport.is_closing() or now_s() - began_s > _PATIENCE_S:
        raise Unavailable("the command has waited too long to be carried out")


@contextmanager
def _unconfirmed(sent: Done | None) -> Iterator[None]:
    try:
        yield
    except LayerfoldError:
        if sent:
            logs.event(logger, "operator_unconfirmed", logging.WARNING, **sent.logged)
        raise


async def make_change(
    request: web.Request,
    make: Make,
    *subjects: str,
    kind: str = records.COMMANDS,
    across: Across | None = None,
) -> Raw:
    """Write the transaction that `make` gives, if any, and return its answer. It may be asked again.

    Commands that share one of their `subjects` cannot change places.
    """
    return await _change(request, lambda: caller(request, *_ROLES[kind]), make, subjects, kind, across)


async def make_shared_change(
    request: web.Request,
    make: Callable[[Bare], Awaitable[tuple[Transaction, object]]],
    *subjects: str,
    across: Across | None = None,
) -> Raw:
    """The same for one that concerns every model."""
    return await _change(
        request, lambda: bare_caller(request, "operator"), make, subjects, records.COMMANDS, across
    )


async def _change(
    request: web.Request,
    read: Callable[[], Awaitable[tuple[Seen, tokens.Caller]]],
    make: Callable[[Seen], Awaitable[tuple[Transaction | None, object]]],
    subjects: tuple[str, ...],
    kind: str,
    across: Across | None,
) -> Raw:
    tracker, began_s = request[AGGREGATOR].tracker, now_s()
    own = None
    whole = f"{request.method} {request.path} ".encode() + await read_body(request)
    asked = across.request if across else names.digest(whole)
    for _ in range(_ATTEMPTS):
        with _unconfirmed(own):  # A write that was refused may have been a copy of one that landed.
            state, operator = await read()
            key = kind + operator.maker if kind == records.ORDERS else kind
            last = await _commands(tracker.ledger, key)
        given = commands.parse(request.headers.get(commands.HEADER))
        if done := next((one for one in last.done if one.id == given.id), None):
            # The server that stored it may not have lived to log it.
            logs.event(logger, "operator" if own else "operator_repeated", **done.logged)
            with suppress(Missing):
                await tracker.fresh()
            return done.answer
        if given.follows > last.read_at:
            raise Refusal(Reason.NO_LONGER_KNOWN, "that mark is another ledger's, or from before a rescue")
        if given.follows < last.changed_at:
            commands.require_no_rival(given.follows, subjects, asked, last.done)
            if across:
                await across.require_no_rival(given.follows)
            raise commands.Stale(last.read_at)
        try:
            with _as_bad_request():
                change, answer = await make(state)
            if across:  # Only now, since the change's guards cover what comes after its own reads.
                await across.require_no_rival(given.follows)
        except Refusal as refusal:
            # Another copy of the command must not succeed later, once the cause has passed.
            ending = transactions.command(last.guards, key, [*last.done, Done(follows=last.changed_at)], None)
            if not refusal.reason.final or await tracker.ledger.write(ending):
                raise
            continue
        logged = {"method": request.method, "path": request.path, "key_id": operator.key_id}
        logged |= {"role": operator.role, "command": given.id}
        own = Done(
            follows=last.changed_at,
            id=given.id,
            subjects=subjects,
            request=asked,
            answer=Raw(msgspec.json.encode(answer)),
            logged={**logged, "changes": _values(state, change) if change else {}},
        )
        _require_caller(request, began_s)
        with _unconfirmed(own):
            landed = await tracker.ledger.write(
                transactions.command(last.guards, key, [*last.done, own], change)
            )
        if landed:
            logs.event(logger, "operator", **own.logged)
            with suppress(Missing):
                await tracker.fresh()
            return own.answer
    raise Unavailable("other changes keep getting in first")
