"""Holds a phone to its app's `max_epsilon`, over all models. These calls may wait for a disk."""

import base64
import threading
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, nullcontext

import msgspec
from msgspec.structs import replace

from layerfold.client import hashed_file
from layerfold.client.machine.seen import Reserved, Seen
from layerfold.client.masking import Masking
from layerfold.masks import account
from layerfold.privacy import accounting
from layerfold.protocol import model_ids
from layerfold.protocol.privacy import Bound

_LOCK = threading.Lock()
_MOST_UNUSED = 8
"""With more tickets of one model in doubt, its budget counts as spent."""


def _rho(bound: Bound) -> float:
    return accounting.rho_of(bound.epsilon, bound.delta)


def placed(model: str, cluster: str) -> str:
    """Only a namesake on the same cluster carries a model's account on. Release 0.5.0 noted no cluster."""
    return f"{cluster}/{model}" if cluster and "/" not in model else model


@contextmanager
def _turns(masking: Masking | None, budgets: dict[str, float], cluster: str) -> Iterator[list[account.Turn]]:
    """Those that are saved. Nobody else changes them or `budgets` inside."""
    with _LOCK, hashed_file.locked(masking.turns_path) if masking else nullcontext():
        for model in [name for name in budgets if name != placed(name, cluster)]:
            budgets[placed(model, cluster)] = max(budgets.get(placed(model, cluster), 0), budgets[model])
            del budgets[model]
        saved = account.read(hashed_file.read(masking.turns_path)) if masking else []
        yield [replace(turn, model=placed(turn.model, cluster)) for turn in saved]


def affords_turn(
    masking: Masking,
    budgets: dict[str, float],
    most: Bound,
    turn: account.Turn,
    takes_it: bool,
    cluster: str = "",
) -> bool:
    """In a masked round. If the phone `takes_it`, that is saved."""
    with _turns(masking, budgets, cluster) as saved:
        turns = list(dict.fromkeys([*saved, replace(turn, model=placed(turn.model, cluster))]))
        if (is_within := account.is_within(turns, budgets, _rho(most))) and takes_it and turns != saved:
            hashed_file.write(masking.turns_path, turns)
        return is_within


def reserves_budget(
    masking: Masking | None,
    seen: Seen,
    most: Bound,
    model: str,
    budget: Bound,
    fresh_ticket: str | None,
    cluster: str = "",
) -> bool:
    """Notes it if it fits. A budget covers a model's past, so that of a fresh invitation may lower the note.

    Without a `fresh_ticket`, the invitation is being used.
    """
    with _turns(masking, budgets := seen.budgets, cluster) as saved:
        before = budgets.get(model := placed(model, cluster), 0)
        wanted = budgets | {model: max(_rho(budget), 0 if fresh_ticket else before)}
        if is_within := account.is_within(saved, wanted, _rho(most)):
            budgets.update(wanted)
            if fresh_ticket:
                _note_unused(seen, model, fresh_ticket, before)
            else:
                seen.unused.pop(model, None)
        return is_within


class _Claims(msgspec.Struct):
    counted_in: dict[str, Bound] | None = None


def counted_in(token: str) -> dict[str, Bound]:
    """The models that the maker's server lists in a token, so that a reinstall does not forget them.

    The phone has the token from that server, so the signature is not checked. A bad list raises.
    """
    if len(parts := token.split(".")) != 3:
        return {}  # No server takes it.
    claims = base64.urlsafe_b64decode(parts[1] + "==")
    listed = msgspec.json.decode(claims, type=_Claims).counted_in or {}
    for name, budget in listed.items():
        model_ids.checked_name(name)
        if not (budget.epsilon >= 0 and 0 < budget.delta <= 1):
            raise ValueError(f"counted_in needs an epsilon and a delta for {name!r:.60}")
    return listed


def recall(masking: Masking | None, seen: Seen, counted_in: Mapping[str, Bound], cluster: str) -> None:
    """A model that counted the phone, and of which it has no record, costs its whole budget."""
    with _turns(masking, seen.budgets, cluster) as saved:
        for name, budget in counted_in.items():
            if all(turn.model != placed(name, cluster) for turn in saved):
                seen.budgets.setdefault(placed(name, cluster), _rho(budget))


def _note_unused(seen: Seen, model: str, ticket: str, rho_before: float) -> None:
    if seen.budgets.get(model, 0) > rho_before:
        seen.unused.setdefault(model, Reserved(rho_before, []))
    if (own := seen.unused.get(model)) and ticket not in own.tickets:
        own.tickets.append(ticket)
        if len(own.tickets) > _MOST_UNUSED:
            del seen.unused[model]


def settle(seen: Seen, model: str, ticket: str, most_rho: float) -> None:
    """That ticket can no longer be used, and has cost at most so much."""
    with _LOCK:
        if not ((own := seen.unused.get(model)) and ticket in own.tickets):
            return
        own.tickets.remove(ticket)
        own.rho_before = min(own.rho_before + most_rho, seen.budgets.get(model, 0))
        if not own.tickets:
            seen.budgets[model] = seen.unused.pop(model).rho_before
            if not seen.budgets[model]:
                del seen.budgets[model]
