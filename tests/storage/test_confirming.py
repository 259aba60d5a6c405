"""The real client against a model of five members, in every state that the other four can be in."""

import asyncio
import gc
import itertools
from types import SimpleNamespace

import pytest

from layerfold.errors import Unanswered, Unavailable
from layerfold.protocol.records import StorageMap
from layerfold.storage import checksums, gateway, messages, transactions
from layerfold.storage.client.ledger import LedgerClient
from layerfold.storage.client.peers import Rejected
from layerfold.storage.interfaces import Transaction

CAN_CONFIRM, HOLDS_AND_SERVES = ("applied", "behind"), ("applied", "applied, cut off")
STATES = (*HOLDS_AND_SERVES, "behind", "behind, cut off", "missed it", "applied, not serving")
"""One that missed the write is damaged, and gave its revision to the next."""
BEFORE, WRITTEN = 7, 8


class Members:
    """In the place of `Peers`. Member "0" takes the write."""

    def __init__(self):
        self.states, self.barriers = dict.fromkeys("01234", "applied"), 0
        self.map = StorageMap({url: url for url in self.states})
        self.nodes, self.ledger_urls, self.unlisted_urls, self.not_serving = self.map.nodes, ["0"], [], set()
        self.sound, self.at = list, lambda url: SimpleNamespace(is_silent=False, round_trip_s=int(url))

    async def info(self, url, _):
        known = {"epoch": 0, "ledger": "etcd", "detail": "", "map": self.map}
        return SimpleNamespace(name=url, ledger_url=url, serving=url not in self.not_serving, **known)

    async def call(self, url, request, *_):
        return url.endswith(messages.DOUBT) or await self.transact(url[0], request, 0)

    async def transact(self, url, request, _):
        if not (span := request.success[0].request_range):
            return gateway.Reply(gateway.Header(WRITTEN), True)
        assert span.revision == WRITTEN
        if not span.serializable:
            self.barriers += 1
            if "cut off" in self.states[url]:
                raise Unavailable("no leader")
            self.states[url] = self.states[url].replace("behind", "applied")
        if "behind" in self.states[url]:
            raise Rejected(400, "a future revision")
        revision, value = (WRITTEN, b"new") if "applied" in self.states[url] else (BEFORE, b"old")
        found = gateway.Found([gateway.KeyValue(span.key, revision, checksums.added(span.key, value))])
        return gateway.Reply(gateway.Header(WRITTEN), True, [gateway.Result(found)])


async def check(states):
    members, write = Members(), Transaction("", {}, {"key": b"new"})
    client = LedgerClient(members, deadline_s=600)
    await client.write(write)
    members.states |= zip("1234", states, strict=True)
    members.not_serving |= {url for url, state in members.states.items() if "not serving" in state}
    members.barriers, is_possible = 0, sum(state in CAN_CONFIRM for state in states) >= 2
    client._deadline_s = 60 if is_possible else 1
    try:
        assert await client.write(write) == WRITTEN
    except Unanswered:
        assert not is_possible, states
    else:
        assert sum(state in HOLDS_AND_SERVES for state in members.states.values()) >= 3, states
    return members.barriers


async def test_a_write_counts_only_when_three_members_that_serve_have_it():
    await asyncio.gather(*map(check, itertools.product(STATES, repeat=4)))


async def test_members_that_have_the_write_confirm_it_without_waking_the_others():
    assert await check(["applied"] * 4) == 0


async def test_only_a_provisional_write_is_answered_on_one_members_word():
    members, write = Members(), Transaction("", {}, {"key": b"new"})
    client = LedgerClient(members, deadline_s=0.1)
    members.states |= dict.fromkeys("1234", "missed it")
    provisional = transactions.provisionally(write, "stub")
    assert (await client.read(after=provisional)).applied
    for confirmed in transactions.together(provisional, write), transactions.together(write, provisional):
        with pytest.raises(Unanswered):
            await client.read(after=confirmed)


async def test_a_confirmed_call_leaves_nothing_to_the_collector():
    client, write = LedgerClient(Members()), Transaction("", {}, {"key": b"new"})
    await client.write(write)
    gc.collect()
    gc.disable()
    try:
        for _ in range(100):
            await client.write(write)
        assert gc.collect() < 100  # Other tests' threads may leave a few.
    finally:
        gc.enable()
