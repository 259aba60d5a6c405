"""Every order of a retire from two voters to one, a node that keeps joining anew, and a ledger that fills.

It runs the product's own command and claim, one call at a time, and checks what `model.py` assumes: that
every voter of etcd is listed. Whatever breaks that for a moment, a crash can make last.
"""

import contextlib
from collections import deque
from types import SimpleNamespace
from typing import NamedTuple
from unittest.mock import AsyncMock, Mock, patch

from msgspec.json import encode

from layerfold.errors import Unavailable
from layerfold.protocol import records
from layerfold.storage import membership
from layerfold.storage.interfaces import Entry, Snapshot
from layerfold.storage.node.etcd.admin import EtcdAdmin, EtcdMember

BOTH, ONE = records.StorageMap({"a": "a", "b": "b"}), records.StorageMap({"a": "a"})


class State(NamedTuple):
    is_listed: bool = True
    epoch: int = 1
    changing: int = 0
    is_full: bool = False
    standing: str = "voter"
    """Of the node that leaves: also "out", "nameless", "learner" and "claimed"."""
    member_id: int = 2
    command: tuple = ()
    """The states in which it has made its calls since its step began."""
    claim: tuple = ()


class Paused(BaseException):
    pass


class Calls(EtcdAdmin):
    """The ledger and etcd, for one party. It gets its earlier answers again, and makes one more call."""

    def __init__(self, earlier, now):
        self._states, self.now = iter([*earlier, now]), now

    def _next(self):
        if not (state := next(self._states, None)):
            raise Paused
        self.now = state
        return state

    async def read(self, *_):
        now = self._next()
        lists = Entry(encode(BOTH if now.is_listed else ONE), now.epoch)
        return Snapshot(now.epoch, {records.STORAGE: lists})

    _read = read

    async def write(self, transaction):
        if (now := self._next()).is_full:
            raise Unavailable("space exceeded")
        revisions = {records.STORAGE: now.epoch, records.CHANGING: now.changing}
        if not transaction.guards.items() <= revisions.items():
            return None
        epoch, is_listed = now.epoch + 1, transaction.puts[records.STORAGE] == encode(BOTH)
        changing = epoch * (records.CHANGING in transaction.puts)
        self.now = now._replace(is_listed=is_listed, epoch=epoch, changing=changing)
        return epoch

    async def _call(self, path, body, _):
        assert (path, body.key.decode()) == ("/v3/kv/deleterange", records.CHANGING)
        self.now = self._next()._replace(changing=0)

    async def members(self):
        now = self._next()
        name = "" if now.standing == "nameless" else "b"
        leaver = EtcdMember(now.member_id, [], name=name, is_learner=now.standing != "voter")
        return [EtcdMember(1, [], name="a"), *[leaver] * (now.standing != "out")]

    async def remove(self, member):
        if (now := self._next()).member_id != member.id or now.standing == "out":
            raise Unavailable("member not found")
        self.now = now._replace(standing="out")

    async def ping(self):
        pass


async def retire(calls):
    peers = SimpleNamespace(map=BOTH, nodes=BOTH.nodes, survey=nobody)
    cluster = SimpleNamespace(ledger=calls, peers=peers, blobs=SimpleNamespace(use=id))
    membership.EtcdAdmin.return_value = calls
    await membership._Change(cluster, lambda _: ONE, {}, has_checked=True)._step()


async def nobody(_):
    return {}


async def claim(calls):
    await calls.claim_place("b")
    if calls.now.standing == "learner":
        calls.now = calls.now._replace(standing="claimed")


def advanced(state, party, work):
    now, earlier = state._replace(command=(), claim=()), getattr(state, party)
    calls, made = Calls(earlier, now), ()
    try:
        with contextlib.suppress(StopIteration, Unavailable):
            work(calls).send(None)
    except Paused:
        made = (*earlier, now._replace(is_full=False))
    return calls.now._replace(**{"command": state.command, "claim": state.claim, party: made})


def steps(state, rule):
    yield "the command calls", advanced(state, "command", retire)
    yield "room is made" if state.is_full else "the ledger fills", state._replace(is_full=not state.is_full)
    yield "join anew", state._replace(standing="nameless", member_id=state.member_id + 1, claim=())
    if state.standing == "nameless":
        yield "etcd shows its name", state._replace(standing="learner")
    if state.standing == "learner":
        after = advanced(state, "claim", claim)
        is_idle = rule == "a claim that only reads" or (rule == "a claim that needs room" and state.is_full)
        yield "the learner calls", after._replace(changing=state.changing) if is_idle else after
    if state.standing == "claimed":
        yield "promote", state._replace(standing="voter")


def explore(rule="ours", joins=2, writes=4):
    """Return the states, and the shortest counter-example or None."""
    stories, queue = {State(): ()}, deque([State()])
    with (
        patch.object(membership, "EtcdAdmin", Mock()),
        patch.object(membership._Change, "_require_caught_up", AsyncMock()),
    ):
        while queue:
            for words, after in steps(state := queue.popleft(), rule):
                if after not in stories and after.member_id <= 2 + joins and after.epoch <= 1 + writes:
                    stories[after] = (*stories[state], words)
                    if after.standing == "voter" and not after.is_listed:
                        return stories.keys(), stories[after]
                    queue.append(after)
    return stories.keys(), None
