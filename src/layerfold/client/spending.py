"""Holds a phone to its app's `max_epsilon`, over all models. These calls may wait for a disk."""

import threading
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext

from msgspec.structs import replace

from layerfold.client import hashed_file
from layerfold.client.masking import Masking
from layerfold.masks import account
from layerfold.privacy import accounting
from layerfold.protocol.privacy import Bound

_LOCK = threading.Lock()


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
    budgets: dict[str, float],
    most: Bound,
    model: str,
    budget: Bound,
    is_fresh: bool,
    cluster: str = "",
) -> bool:
    """Notes it in `budgets` if it fits. A budget covers a model's past, so a fresh one may lower the note."""
    with _turns(masking, budgets, cluster) as saved:
        model = placed(model, cluster)
        wanted = budgets | {model: max(_rho(budget), 0 if is_fresh else budgets.get(model, 0))}
        if is_within := account.is_within(saved, wanted, _rho(most)):
            budgets.update(wanted)
        return is_within
