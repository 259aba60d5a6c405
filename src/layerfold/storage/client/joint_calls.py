"""Joins the polls, beats, claims and commits of several models into one call to the ledger.

A call costs about the same whatever it asks. Models share no key that these write, so a joint call is one
transaction with the guards of all. If any guard fails then nothing has landed, and each is sent again, as a
client does on failover anyway. See journal/several-models.md.
"""

import asyncio
import dataclasses
import math
from collections import defaultdict, deque
from collections.abc import Sequence
from typing import NamedTuple

from layerfold.storage import scopes, transactions
from layerfold.storage.gateway import MAX_OPERATIONS
from layerfold.storage.interfaces import Entry, Ledger, Snapshot, Span, Transaction
from layerfold.support.clock import now_s
from layerfold.support.sharing import spawn, until_tick_s

_JOINED = "read", "beat", "claim", "commit"
"""A joint call has the last of these labels that is in it."""
_MOST_BYTES = 256 << 10
_WAIT_IN_POLLS, _LEAST_WAIT_S = 0.1, 0.002
_BUSY_CALLS, _BUSY_WAITS = 16, 40
"""With so many calls in so many waits, one that waits is likely to get company."""
_ALONE_IN_POLLS = 6
"""After a guard of its own failed. A model whose guards keep failing would hold up the others."""


class _Call(NamedTuple):
    keys: Sequence[str | Span]
    transaction: Transaction
    answer: asyncio.Future[Snapshot | None]
    """None if it must go alone."""


class _Joint:
    def __init__(self) -> None:
        self.calls: dict[str, _Call] = {}
        self.keys: dict[str | Span, None] = {}
        self.transaction = dataclasses.replace(transactions.nothing(), is_provisional=True)
        """The transaction is provisional only while every call in it is."""
        self._size_bytes = 0

    def take(self, scope: str, call: _Call) -> bool:
        """False if it does not fit."""
        ours, its = self.transaction, call.transaction
        keys = self.keys | dict.fromkeys(call.keys)
        both = transactions.joint(max(ours.label, its.label, key=_JOINED.index), ours, its)
        size_bytes = self._size_bytes + sum(map(len, its.puts.values()))
        writes = len(both.puts) + len(both.deletes)
        operations = max(len(both.guards), len(keys), writes + len(keys) * (not both.is_provisional) + 2)
        is_too_much = operations > MAX_OPERATIONS or size_bytes > _MOST_BYTES
        if is_too_much or scope in self.calls or not its.guards.items() <= both.guards.items():
            return False
        self.calls[scope], self.keys, self.transaction, self._size_bytes = call, keys, both, size_bytes
        return True


class JointCalls:
    def __init__(self, ledger: Ledger, poll_s: float) -> None:
        self.ledger, self._poll_s = ledger, poll_s
        self._alone_until_s: dict[str, float] = {}
        self._called_s = deque([-math.inf], _BUSY_CALLS)
        self._waiting: list[_Joint] = []
        self._sending = set[asyncio.Task[None]]()

    def ledger_for(self, scope: str) -> Ledger:
        """It takes keys as the ledger has them."""
        self._alone_until_s[scope] = 0.0
        return _Caller(self, scope)

    def drop(self, scope: str) -> None:
        del self._alone_until_s[scope]

    async def call(self, scope: str, keys: Sequence[str | Span], transaction: Transaction) -> Snapshot:
        answer = None
        if self.may_join(scope, transaction):
            call = _Call(keys, transaction, asyncio.get_running_loop().create_future())
            answer = await call.answer if self._add(scope, call) else None
        answer = answer or await self.ledger.read(*keys, after=transaction)
        if not answer.applied and scope in self._alone_until_s:
            self._alone_until_s[scope] = now_s() + _ALONE_IN_POLLS * self._poll_s
        return answer

    def may_join(self, scope: str, transaction: Transaction) -> bool:
        has_company = len(self._alone_until_s) > 1 and now_s() >= self._alone_until_s.get(scope, math.inf)
        return has_company and transaction.label in _JOINED

    def _add(self, scope: str, call: _Call) -> bool:
        self._called_s.append(now_s())
        if any(joint.take(scope, call) for joint in self._waiting):
            return True
        if not (joint := _Joint()).take(scope, call):
            return False
        if not self._waiting:
            wait_s = _WAIT_IN_POLLS * self._poll_s
            is_busy = now_s() - self._called_s[0] < _BUSY_WAITS * wait_s
            wait_s = max(_LEAST_WAIT_S, until_tick_s(wait_s * is_busy))
            asyncio.get_running_loop().call_later(wait_s, self._send_all)
        self._waiting.append(joint)
        return True

    def _send_all(self) -> None:
        for joint in self._waiting:
            self._sending.add(task := spawn(self._send(joint)))
            task.add_done_callback(self._sending.discard)
        self._waiting = []

    async def _send(self, joint: _Joint, may_repeat: bool = True) -> None:
        try:
            answers = await self._answers(joint) if len(joint.calls) > 1 else {}
        except Exception as error:
            for call in joint.calls.values():
                if not call.answer.done():
                    call.answer.set_exception(error)
            return
        has_a_culprit = may_repeat and not all(one.applied for one in answers.values())
        rest = _Joint()
        for scope, call in joint.calls.items():
            if call.answer.done():
                continue
            if scope in answers or not (has_a_culprit and rest.take(scope, call)):
                call.answer.set_result(answers.get(scope))
        if rest.calls:
            await self._send(rest, may_repeat=False)

    async def _answers(self, joint: _Joint) -> dict[str, Snapshot]:
        seen = await self.ledger.read(*joint.keys, after=joint.transaction)
        by_scope = defaultdict[str | None, dict[str, Entry]](dict)
        for key, entry in seen.entries.items():
            by_scope[scopes.scope_of(key)][key] = entry
        return {
            scope: Snapshot(seen.revision, by_scope[None] | by_scope[scope], is_granted)
            for scope, call in joint.calls.items()
            if (is_granted := seen.applied or not call.transaction.puts) or _is_refused(call, seen)
        }


def _is_refused(call: _Call, seen: Snapshot) -> bool:
    """Whether the answer shows that one of its own guards failed."""
    guards = call.transaction.guards
    return any(
        key in guards and seen.revision_of(key) != guards[key] for key in call.keys if isinstance(key, str)
    )


class _Caller:
    def __init__(self, calls: JointCalls, scope: str) -> None:
        self._calls, self._scope = calls, scope

    async def read(self, *keys: str | Span, after: Transaction | None = None) -> Snapshot:
        return await (self._calls.call(self._scope, keys, after) if after else self._calls.ledger.read(*keys))

    async def write(self, transaction: Transaction) -> int | None:
        if not self._calls.may_join(self._scope, transaction):
            return await self._calls.ledger.write(transaction)
        answer = await self._calls.call(self._scope, (), transaction)
        return answer.revision if answer.applied else None
