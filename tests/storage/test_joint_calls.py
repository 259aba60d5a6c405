"""Calls of several models that share one transaction, on a real ledger."""

import asyncio
import random

import pytest

from layerfold.errors import Unavailable
from layerfold.protocol import records
from layerfold.storage import connect, scopes, transactions
from layerfold.storage.client.joint_calls import JointCalls
from layerfold.storage.interfaces import Transaction, under

SCOPES = ["", *(f"{number:016x}" for number in range(1, 40))]


class Watched:
    def __init__(self, ledger):
        self.ledger, self.calls, self.repeats, self.fails = ledger, 0, False, False
        self.write = ledger.write

    async def read(self, *keys, after=None):
        self.calls += 1
        if self.fails:
            raise Unavailable("cut off")
        if self.repeats:  # As after a failover.
            await self.ledger.read(*keys, after=after)
        return await self.ledger.read(*keys, after=after)


@pytest.fixture
async def rig(start_cluster):
    async with connect((await start_cluster(storage_nodes=3)).storage_urls) as storage:
        calls = JointCalls(watched := Watched(storage.ledger), 0.001)
        yield watched, {scope: scopes.ledger_of(calls.ledger_for(scope), scope) for scope in SCOPES}


def claim(ledger, scope, keys):
    own = dict.fromkeys((f"t/{key}" for key in keys), scope.encode())
    return ledger.read(under("t/"), records.STORAGE, after=Transaction("claim", dict.fromkeys(own, 0), own))


async def test_each_model_is_answered_as_if_it_had_called_alone(rig):
    (watched, ledgers), rng = rig, random.Random(0)
    held = {scope: set() for scope in SCOPES}
    for turn in range(6):
        asked = {scope: set(rng.sample(range(300), rng.choice([1, 3, 3, 3, 8]))) for scope in SCOPES}
        asked[SCOPES[turn]] = set(range(1000, 1120))
        answers = await asyncio.gather(*(claim(ledgers[one], one, asked[one]) for one in SCOPES))
        assert turn or watched.calls < len(SCOPES) / 4
        for scope, seen in zip(SCOPES, answers, strict=True):
            if is_free := held[scope].isdisjoint(asked[scope]):
                held[scope] |= asked[scope]
            assert is_free or not seen.applied
            assert seen.entries.pop(records.STORAGE)
            assert {key: one.value for key, one in seen.entries.items()} == {
                f"t/{key}": scope.encode() for key in held[scope]
            }


async def test_rivals_in_one_model_never_both_win(rig):
    _, ledgers = rig
    answers = await asyncio.gather(*(claim(ledgers[one], one, [1]) for one in SCOPES[:3] * 2))
    assert not any(one.applied and other.applied for one, other in zip(answers[:3], answers[3:], strict=True))
    assert all("t/1" in one.entries for one in answers)


async def test_a_repeated_or_failed_call_reaches_every_caller_as_its_own_would(rig):
    watched, ledgers = rig
    watched.repeats = True
    reader = ledgers[""].read(under("t/"), after=transactions.nothing())
    *claims, read = await asyncio.gather(*(claim(ledgers[one], one, [1]) for one in SCOPES[1:4]), reader)
    assert all("t/1" in one.entries and not one.applied for one in claims) and "t/1" not in read.entries
    watched.fails = True
    failed = await asyncio.gather(*(claim(ledgers[one], one, [2]) for one in SCOPES), return_exceptions=True)
    assert all(isinstance(one, Unavailable) for one in failed)


def provisional(ledger, keys):
    own = dict.fromkeys((f"t/{key}" for key in keys), b"mine")
    return ledger.read(*own, after=Transaction("claim", dict.fromkeys(own, 0), own, is_provisional=True))


async def test_a_taken_key_costs_the_other_models_one_more_call_between_them(rig):
    watched, ledgers = rig
    assert (await provisional(ledgers[SCOPES[1]], [2])).applied
    watched.calls = 0
    refused, *rest = await asyncio.gather(*(provisional(ledgers[one], range(12)) for one in SCOPES[1:11]))
    assert (refused.applied, list(refused.entries), watched.calls) == (False, ["t/2"], 2)
    assert all(one.applied and not one.entries for one in rest)
    held = [len((await ledgers[one].read(under("t/"))).entries) for one in SCOPES[1:11]]
    assert held == [1] + [12] * 9
