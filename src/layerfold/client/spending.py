"""Holds a phone to its app's `max_epsilon`, over all models. These calls may wait for a disk."""

import threading

from layerfold.client.masking import Masking
from layerfold.masks import account
from layerfold.privacy import accounting
from layerfold.protocol.privacy import Bound

_LOCK = threading.Lock()


def _rho(bound: Bound) -> float:
    return accounting.rho_of(bound.epsilon, bound.delta)


def affords_turn(
    masking: Masking, budgets: dict[str, float], most: Bound, turn: account.Turn, takes_it: bool
) -> bool:
    """In a masked round. If the phone `takes_it`, that is saved."""
    with _LOCK:
        turns = list(dict.fromkeys([*masking.read_turns(), turn]))
        if (is_within := account.is_within(turns, budgets, _rho(most))) and takes_it:
            masking.save_turns(turns)
        return is_within


def reserves_budget(
    masking: Masking | None, budgets: dict[str, float], most: Bound, model: str, budget: Bound, is_fresh: bool
) -> bool:
    """Notes it in `budgets` if it fits. A budget covers a model's past, so a fresh one may lower the note."""
    with _LOCK:
        wanted = budgets | {model: max(_rho(budget), 0 if is_fresh else budgets.get(model, 0))}
        if is_within := account.is_within(masking.read_turns() if masking else [], wanted, _rho(most)):
            budgets.update(wanted)
        return is_within
