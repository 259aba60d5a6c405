"""Holds a phone to its app's `max_epsilon`, over all models. These calls may wait for a disk."""

import base64
import threading
from collections.abc import Collection, Iterator, Mapping
from contextlib import contextmanager, nullcontext
from typing import NamedTuple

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


def _placed(model: str, cluster: str) -> str:
    """Only a namesake on the same cluster carries a model's account on. Release 0.5.0 noted no cluster."""
    return f"{cluster}/{model}" if cluster and "/" not in model else model


class Account(NamedTuple):
    """The phone's count, as one invitation's model sees it."""

    masking: Masking | None
    seen: Seen
    model_id: str
    cluster: str = ""

    @property
    def _key(self) -> str:
        return _placed(self.model_id or model_ids.UNNAMED, self.cluster)

    @contextmanager
    def _turns(self, taken_over: Collection[str] = ()) -> Iterator[list[account.Turn]]:
        """The masked turns, to which one may be added. Nobody else changes them or `seen` inside."""
        seen, path = self.seen, self.masking and self.masking.turns_path

        def key_of(model: str) -> str:
            """A note with no scope, from a token, a server or an earlier release, stands for its name."""
            key = _placed(model, self.cluster)
            return self._key if key in (model_ids.name_of(self._key), *taken_over) else key

        with _LOCK, hashed_file.locked(path) if path else nullcontext():
            for model in [name for name in seen.budgets if name != key_of(name)]:
                _move(seen, model, key_of(model))
            saved = account.read(hashed_file.read(path)) if path else []
            doubtful = [
                one for file, own in seen.invited.items() if file != str(path) for one in own.values()
            ]
            known = {one.body: one for one in (*saved, *seen.turns, *doubtful)}
            yield (turns := [replace(one, model=key_of(one.model)) for one in known.values()])
            if path and turns != saved:
                hashed_file.write(path, turns)
            seen.turns = turns
            seen.invited = {file: own for file, own in seen.invited.items() if file == str(path)}

    def _keys(self, turns: list[account.Turn]) -> set[str]:
        return {*self.seen.budgets, *(turn.model for turn in turns)}

    def namesakes(self) -> list[str]:
        """The ids of this cluster's other models of the same name, for which the phone has paid."""
        with self._turns() as turns:
            others = self._keys(turns) - {self._key}
        name = model_ids.name_of(self._key)
        return sorted(key.rpartition("/")[2] for key in others if model_ids.name_of(key) == name)

    def take_over(self, deleted_ids: Collection[str]) -> None:
        """A model begins with what its deleted namesakes spent, so its budget covers theirs."""
        with self._turns([_placed(each, self.cluster) for each in deleted_ids]):
            pass

    def affords_turn(self, most: Bound, turn: account.Turn, takes_it: bool) -> bool:
        """In a masked round. If the phone `takes_it`, that is saved."""
        assert self.masking
        turn = replace(turn, model=self._key)
        with self._turns() as turns:
            more = [] if any(one.body == turn.body for one in turns) else [turn]
            if is_within := account.is_within(turns + more, self.seen.budgets, _rho(most)):
                self.seen.invited.setdefault(str(self.masking.turns_path), {})[self._key] = turn
                turns += more if takes_it else []
            return is_within

    def reserves_budget(
        self, most: Bound, budget: Bound, fresh_ticket: str | None, is_masked: bool = False
    ) -> bool:
        """Notes it if it fits. A budget covers a model's past, so a fresh invitation's may lower the note.

        Without a `fresh_ticket`, the invitation is being used. A masked round only renews a note.
        """
        budgets, model = self.seen.budgets, self._key
        with self._turns() as turns:
            if is_masked and model not in budgets:
                return True
            before = budgets.get(model, 0)
            wanted = budgets | {model: max(_rho(budget), 0 if fresh_ticket else before)}
            if is_within := account.is_within(turns, wanted, _rho(most)):
                budgets.update(wanted)
                if fresh_ticket:
                    _note_unused(self.seen, model, fresh_ticket, before)
                else:
                    self.seen.unused.pop(model, None)
            return is_within

    def recall(self, counted_in: Mapping[str, Bound]) -> None:
        """A model that counted the phone, and of which it has no record, costs its whole budget."""
        with self._turns() as turns:
            known = set(map(model_ids.name_of, self._keys(turns)))
            for name, budget in counted_in.items():
                if (key := _placed(name, self.cluster)) not in known:
                    self.seen.budgets[key] = _rho(budget)


def _move(seen: Seen, old: str, new: str) -> None:
    """If both have a note, neither's unused invitations can be told apart any more."""
    seen.unused.pop(new, None)
    if (unused := seen.unused.pop(old, None)) and new not in seen.budgets:
        seen.unused[new] = unused
    seen.budgets[new] = max(seen.budgets.get(new, 0), seen.budgets.pop(old))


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
