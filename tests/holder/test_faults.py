"""Nine real holders, killed, frozen, emptied and put back old."""

import asyncio
import itertools
import signal
import time
from pathlib import Path

import msgspec
import numpy as np
import pytest
import pytest_asyncio
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from layerfold.errors import Unavailable
from layerfold.holder import client, messages
from layerfold.holder.client import SecondPlan
from layerfold.masks import opening
from layerfold.masks.committee import Vote
from layerfold.masks.envelope import Head
from layerfold.masks.terms import SCORES, TOKENS
from layerfold.protocol import tokens
from layerfold.protocol.reasons import Refusal
from layerfold.trust import keys
from tests.kit.holders import open_layer, running, write_key

pytestmark = pytest.mark.asyncio(loop_scope="module")
LONG_S = 60
"""For what must succeed. What must fail gets a second."""


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def nine(tmp_path_factory):
    async with running(tmp_path_factory.mktemp("nine")) as committee:
        yield committee


async def played(committee, **terms):
    return (await committee.operator(**terms)).play("acme", 25, score=(2, 0, 1)).play("bolt", 11)


async def opens_whole(holders, operator, votes=None, slots=(0, 1)):
    plan = operator.plan()
    votes = votes or await holders.certify(operator.round, plan.digest, LONG_S)
    for index in slots:
        shares, opened = await open_layer(holders, operator, index, votes)
        assert sum(each.phones for each in opened.values()) == len(operator.sent)
        assert all(operator.error(index, each) < 0.01 for each in opened.values())
    return shares


async def taken(committee):
    return sum([await committee.taken(name) for name in committee.names])


async def test_two_models_rounds_open_side_by_side_and_a_repeat_gives_the_same_shares(nine):
    first, second = await played(nine), await played(nine, model="other")
    before = await taken(nine)
    async with nine.connect() as holders:
        for operator in first, second:
            for sent in operator.sent.values():
                holders.tell(operator.round, sent.upload.envelope)
        holders.flush()
        async with asyncio.timeout(LONG_S):
            while await taken(nine) < before + 6 * 72:
                await asyncio.sleep(0.05)
        shares, _ = await asyncio.gather(opens_whole(holders, first), opens_whole(holders, second))
        await holders.finish(first.round)
        again = await opens_whole(holders, first)
        for mark, rows in shares.rows.items():
            assert len(both := rows.keys() & again.rows[mark].keys()) >= 4
            assert all(rows[at] == again.rows[mark][at] for at in both)

        plan = first.plan()
        votes = await holders.certify(first.round, plan.digest, LONG_S)
        shares = await holders.shares(first.round, plan, SCORES, votes, first.fetch)
        found = [
            opening.open_scores(first.round, SCORES, one, shares)[TOKENS]
            for one in plan.buckets[SCORES]
            if one.maker == "acme"
        ]
        assert np.sum([one.sums for one in found], axis=0).tolist() == [50, 0, 25]


async def test_two_may_be_down_and_with_three_the_round_waits_and_loses_nothing(nine):
    operator = await played(nine)
    async with nine.connect() as holders:
        await nine.kill("h0")
        for name in "h1", "h2":
            nine.processes[name].signal(signal.SIGSTOP)
        with pytest.raises(Unavailable, match=r"h0: .*h1: no answer; h2: no answer"):
            await holders.certify(operator.round, operator.plan().digest, 1)
        nine.processes["h2"].signal(signal.SIGCONT)
        await opens_whole(holders, operator)
    nine.processes["h1"].signal(signal.SIGCONT)
    await nine.start("h0")


async def test_four_wiped_before_the_vote_or_after_it_lose_nothing_even_if_the_rest_restart(nine):
    before, after = await played(nine), await played(nine)
    async with nine.connect() as holders:
        votes = await holders.certify(after.round, after.plan().digest, LONG_S)
        await opens_whole(holders, after, votes, slots=[0])
        await nine.kill(*nine.names[:4])
        await opens_whole(holders, after, votes, slots=[1])
        await asyncio.gather(nine.restart(*nine.names[:4], disk="empty"), nine.restart(*nine.names[4:]))
        for operator in before, after:
            shares = await opens_whole(holders, operator)
            assert {tuple(sorted(rows)) for rows in shares.rows.values()} == {(4, 5, 6, 7, 8)}


async def test_holders_that_are_being_sent_a_round_again_are_not_said_to_be_down(nine):
    operator, fetches, within_s = await played(nine), [], 1

    async def slow_storage(marks):
        fetches.append(marks)
        await asyncio.Event().wait()

    async with nine.connect() as holders:
        votes = await holders.certify(operator.round, operator.plan().digest, LONG_S)
        while len(fetches) < operator.round.thresholds.shares:
            assert within_s < LONG_S
            fetches.clear()
            with pytest.raises(Unavailable) as raised:
                await holders.shares(operator.round, operator.plan(), 0, votes, slow_storage, None, within_s)
            within_s *= 2
        assert "being sent the envelopes" in str(raised.value)
        assert "bring them back" not in str(raised.value)

        async def failed_storage(marks):
            raise Unavailable("no disk has them")

        with pytest.raises(Unavailable, match="cannot be read: no disk has them"):
            await holders.shares(operator.round, operator.plan(), 0, votes, failed_storage, None, LONG_S)
        await opens_whole(holders, operator, votes)


async def test_a_read_that_fails_in_the_aggregator_is_not_the_holders_trouble(nine, caplog):
    operator = await played(nine)

    async def overtaken(_):
        raise Unavailable("round 1 is published")

    async with nine.connect() as holders:
        votes = await holders.certify(operator.round, operator.plan().digest, LONG_S)
        with pytest.raises(Unavailable, match="round 1 is published") as raised:
            await holders.shares(operator.round, operator.plan(), 0, votes, overtaken, None, LONG_S)
        assert not holders.troubles and "holder_failed" not in caplog.text
        assert "bring them back" not in str(raised.value)


@pytest.mark.parametrize("damage", ["none", "torn", "changed", "another round's"])
async def test_killed_holders_are_sent_only_what_their_disks_lost(nine, damage):
    operator, other, fetched = await played(nine), await played(nine), []
    files = [nine.folder / name / "data" / "heard" / operator.round.digest.hex() for name in nine.names]

    async def fetch(marks):
        fetched.extend(marks)
        return await operator.fetch(marks)

    async def lacked_after_a_kill(change):
        await nine.kill(*nine.names)
        for file in files:
            file.write_bytes(change(file))
        await nine.start(*nine.names)
        fetched.clear()
        async with nine.connect() as holders:
            for link in holders._links.values():
                await link.shares(operator.round, request, fetch, bytes)
            lacked = len(set(fetched))
            await opens_whole(holders, operator, votes)
        return lacked

    async with nine.connect() as holders:
        for each, (name, link) in itertools.product((operator, other), holders._links.items()):
            envelopes = [sent.upload.envelope for sent in each.sent.values()]
            parts = [Head(each.round, one).part(one, each.round.positions[name]) for one in envelopes]
            for page in parts[:30], parts[30:]:
                await link.hear(each.round, page)
        votes = await holders.certify(operator.round, (plan := operator.plan()).digest, LONG_S)
    rolls = plan.rolls(0)
    request = messages.Release(
        terms_digest=operator.round.digest,
        digests=plan.digests,
        votes=votes,
        slot=0,
        rolls=rolls,
        wanted=list(range(len(rolls))),
    )
    change, lost = {
        "none": (Path.read_bytes, 0),
        "torn": (lambda file: file.read_bytes()[:-1], 6),
        "changed": (lambda file: file.read_bytes()[:100] + bytes(16) + file.read_bytes()[116:], 36),
        "another round's": (lambda file: file.with_name(other.round.digest.hex()).read_bytes(), 36),
    }[damage]
    assert not any(b"acme" in file.read_bytes() for file in files)
    assert await lacked_after_a_kill(change) == lost
    if damage == "torn":
        assert await lacked_after_a_kill(Path.read_bytes) == 0
    async with nine.connect() as holders, asyncio.timeout(LONG_S):
        while any(file.exists() for file in files):
            await holders.finish(operator.round)


async def test_a_holder_that_lies_while_another_is_down_spoils_nothing(nine, monkeypatch):
    operator = await played(nine)
    liar, down, *_ = sorted(client.first_asked(operator.round))
    async with nine.connect() as holders:
        # Spares are asked at once if voters are missing, and might then answer before the liar.
        while len(votes := await holders.certify(operator.round, operator.plan().digest, LONG_S)) < 9:
            pass
        nine.processes[down].signal(signal.SIGSTOP)
        honest = holders._links[liar].shares

        async def lie(*given):
            answer = await honest(*given)
            return msgspec.structs.replace(answer, shares=[share and share[::-1] for share in answer.shares])

        monkeypatch.setattr(holders._links[liar], "shares", lie)
        try:
            shares = await opens_whole(holders, operator, votes, slots=[0])
        finally:
            nine.processes[down].signal(signal.SIGCONT)
    assert {one.dissenters for one in operator.open(0, shares)["acme"].buckets} == {frozenset([int(liar[1])])}


async def test_envelopes_that_cannot_be_read_yet_make_the_round_wait(nine):
    operator = await played(nine)

    async def fail(_):
        raise Unavailable("storage is slow")

    async with nine.connect() as holders:
        votes = await holders.certify(operator.round, operator.plan().digest, LONG_S)
        with pytest.raises(Unavailable, match="storage is slow"):
            await holders.shares(operator.round, operator.plan(), 0, votes, fail)
        await opens_whole(holders, operator, votes, slots=[0])


async def test_a_hostile_phones_bucket_is_dropped_with_two_holders_down(nine):
    operator = await played(nine)
    operator.count("bolt", "hostile", operator.garbage("bolt", "hostile"))
    for name in "h0", "h1":
        nine.processes[name].signal(signal.SIGSTOP)
    try:
        async with nine.connect() as holders:
            votes = await holders.certify(operator.round, operator.plan().digest, LONG_S)
            _, opened = await open_layer(holders, operator, 0, votes)
    finally:
        for name in "h0", "h1":
            nine.processes[name].signal(signal.SIGCONT)
    assert opened["acme"].phones == 25 and [one.fate for one in opened["bolt"].buckets] == ["too_long"]


async def gives_shares(committee, operator, plan, votes, names):
    async with committee.connect(names) as holders:
        try:
            return bool(await holders.shares(operator.round, plan, 0, votes, operator.fetch))
        except Unavailable:
            assert all("too few" in why or "another plan" in why for why in holders.troubles.values())
            return False


async def test_a_planted_second_plan_is_caught(nine):
    operator = await played(nine)
    second = operator.plan(without=["p0"])
    async with nine.connect() as holders:
        votes = await holders.certify(operator.round, operator.plan().digest, LONG_S)
        with pytest.raises(SecondPlan):
            await holders.certify(operator.round, second.digest, LONG_S)
    assert not await gives_shares(nine, operator, second, votes, nine.names)
    voter = votes[0].holder
    assert '"event": "second_plan"' in nine.log(voter)
    assert "layerfold_holder_second_plans_total 0" not in (await nine.get(voter, "/metrics"))[1]


@pytest.mark.parametrize("disk", ["old", "empty"])
async def test_holders_that_forgot_do_not_help_four_colluders_to_a_second_plan(nine, disk):
    """h0 to h3 collude. Of the first plan's honest voters two forget, and h7 and h8 never saw it."""
    operator = await played(nine)
    round, second = operator.round, operator.plan(without=["p0"])
    nine.snapshot("h4", "h5")
    async with nine.connect(nine.names[:7]) as holders:
        await opens_whole(holders, operator, slots=[0])
    await nine.restart("h4", "h5", disk=disk)

    votes = [
        Vote(name, True).signed(round.digest, second.digest, [nine.parties.identities[name]])
        for name in nine.names[:4]
    ]
    async with nine.connect() as holders:
        for name in "h4", "h5", "h7", "h8":
            request = messages.AskVote(terms_digest=round.digest, terms=round.data, plan=second.digest)
            votes.append(await holders._links[name].ask(round, "vote", request, Vote))
        assert [vote.is_unbroken for vote in votes[4:]] == [False, False, True, True]
        with pytest.raises(SecondPlan, match="h6"):
            await holders.certify(round, second.digest, LONG_S)
        request = messages.Release(
            terms_digest=round.digest,
            digests=second.digests,
            votes=votes,
            slot=0,
            rolls=second.rolls(0),
            wanted=[0],
        )
        for name in nine.names[4:]:
            with pytest.raises(Refusal, match="too few"):
                await holders._links[name].ask(round, "release", request, messages.Released)


async def test_a_vote_outlasts_a_kill(nine):
    operator = await played(nine)
    async with nine.connect() as holders:
        voter = (await holders.certify(operator.round, operator.plan().digest, LONG_S))[0].holder
        await nine.restart(voter)
        with pytest.raises(SecondPlan, match=voter):
            await holders.certify(operator.round, operator.plan(without=["p0"]).digest, LONG_S)


async def until_logged(committee, names, event, count):
    async with asyncio.timeout(LONG_S):
        while any(committee.log(name).count(event) < count for name in names):
            await asyncio.sleep(0.1)


async def test_keys_are_changed_and_a_holder_is_replaced_while_a_round_is_open(tmp_path):
    async with running(tmp_path, holders=3) as three:
        operator, identities = await played(three), three.parties.identities
        # h0 changes its key and keeps its disk. h1's machine and key are lost.
        identities["h0"], identities["h1"] = Ed25519PrivateKey.generate(), Ed25519PrivateKey.generate()
        write_key(tmp_path / "h0" / "new.key", identities["h0"])
        three.configure("h0", identity_keys=["identity.key", "new.key"])
        three.configure("h2")
        await three.kill("h1")
        write_key(tmp_path / "h1" / "identity.key", identities["h1"])
        three.configure("h1")
        await three.restart("h1", disk="empty")
        await until_logged(three, ["h0", "h2"], "settings_reloaded", 1)

        later = await played(three)
        assert later.round.terms.holders[0].box_key != operator.round.terms.holders[0].box_key
        assert later.round.terms.holders[0].life == operator.round.terms.holders[0].life
        later.round.require_safe(three.parties.pins, "v6", time.time())
        old_pin = tokens.public_hex(keys.load_key(tmp_path / "h0" / "identity.key"))
        later.round.require_safe(three.parties.pins | {"h0": [old_pin]}, "v6", time.time())
        async with three.connect() as holders:
            await opens_whole(holders, operator)
            await opens_whole(holders, later)
