"""Several models at the same holders, with the same round numbers and the same phones."""

import asyncio
import contextlib
import threading

import pytest
from msgspec.structs import replace

from layerfold.holder import core, messages, server
from layerfold.holder.client import SecondPlan
from layerfold.holder.settings import HolderSettings
from layerfold.holder.shelf import Shelf, Shelves
from layerfold.masks.terms import Round
from layerfold.protocol.reasons import Refusal
from tests.kit.holders import open_layer, running
from tests.kit.masked import Operator, Parties, made_up_delta


def of_model(round, name, scope):
    return Round.of(replace(round.terms, model=name, scope=scope))


async def test_two_models_close_at_once_and_nothing_of_one_counts_in_the_other(tmp_path):
    async with running(tmp_path, holders=3) as three, three.connect() as holders:
        first = await three.operator()
        second = Operator(three.parties, of_model(first.round, "pt-BR", "1" * 16))
        for at in range(12):
            sender = three.parties.sender("acme", f"p{at}")
            for operator in first, second:
                deltas = {0: made_up_delta(first.rng, 7100)}
                operator.count("acme", f"p{at}", operator.body("acme", "", deltas, sender=sender), deltas)

        async def close(operator):
            votes = await holders.certify(operator.round, operator.plan().digest, 60)
            opened = (await open_layer(holders, operator, 0, votes))[1]["acme"]
            assert opened.phones == 12 and operator.error(0, opened) < 0.01
            return votes

        votes, _ = await asyncio.gather(close(first), close(second))

        # The first model's uploads, less one, are called a third model's.
        third, fewer, link = of_model(first.round, "fr", "2" * 16), first.plan(["p0"]), holders._links["h0"]
        with pytest.raises(SecondPlan):
            await holders.certify(first.round, fewer.digest, 60)
        parts = [sent.upload.head.part(sent.upload.envelope, 0) for sent in first.sent.values()]
        parts += [part.replace(first.round.digest, third.digest) for part in parts]
        assert (await link.hear(third, parts)).refused.keys() == set(range(24))

        async def release(plan, votes):
            request = messages.Release(
                terms_digest=third.digest,
                digests=plan.digests,
                votes=votes,
                slot=0,
                rolls=plan.rolls(0),
                wanted=[0],
            )
            return (await link.ask(third, "release", request, messages.Released)).shares

        with pytest.raises(Refusal, match="too few"):
            await release(first.plan(), votes)
        assert await release(fewer, await holders.certify(third, fewer.digest, 60)) == [None]


def test_a_models_rounds_push_out_only_its_own_and_those_that_nobody_uses():
    parties, shelves = Parties(3), Shelves(1000)

    def shelf(scope, size_bytes):
        made = Shelf(parties.round(model="de", scope=scope), 0, None)
        made.size_bytes = size_bytes
        shelves.add(made)
        return made

    slow = shelf("a", 300)
    *_, large = (shelf("b", size_bytes) for size_bytes in [200] * 10 + [600])
    with pytest.raises(Refusal, match="overloaded"):
        shelves.make_room(large, 200)
    assert slow in shelves._shelves.values()
    slow.used_s -= 3600
    shelves.make_room(large, 200)
    assert list(shelves._shelves.values()) == [large]


def test_one_round_keeps_at_most_half_of_a_holders_room():
    room = server._Room(8)
    with contextlib.ExitStack() as stack:
        for _ in range(4):
            stack.enter_context(room.kept(b"busy", 10))
        with pytest.raises(Refusal, match="overloaded"):
            stack.enter_context(room.kept(b"busy", 10))
        stack.enter_context(room.kept(b"other", messages.MOST_BYTES))
    assert not room._by_round


async def test_a_round_waits_behind_only_one_request_of_a_busy_one(tmp_path):
    parties, order, may_go = Parties(1), [], threading.Event()
    settings = HolderSettings(name="h0", data_dir=str(tmp_path), identity_keys=("",), holders={}, makers={})
    with contextlib.closing(core.Holder(core.Trust(settings, [parties.identities["h0"]], {}))) as holder:
        holder._shelves.drop = lambda terms: (may_go.wait(), order.append(terms))
        asked = [holder.finish(messages.Request(terms_digest=terms)) for terms in [b"busy"] * 5 + [b"other"]]
        answers = asyncio.gather(*asked)
        await asyncio.sleep(0)
        may_go.set()
        await answers
    assert order.index(b"other") == 1
