"""What masks cost. `parts` times each piece on one core, and `round` closes one round on real holders.

python -m benchmarks.masks parts [--bits 16]
python -m benchmarks.masks round --phones 5000
"""

import argparse
import asyncio
import os
import statistics
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import numpy as np
import psutil

from layerfold.holder.client import first_asked
from layerfold.holder.shelf import Shelf
from layerfold.masks import arithmetic, body, envelope, opening, plan, sharing
from layerfold.masks.terms import LAYER_FIGURES, SCORE_FIGURES, SCORES
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.sim.phones.population import MAKER_SHARES, MAKERS
from layerfold.support.pages import huge_buffer
from tests.kit.holders import running
from tests.kit.masked import Operator, Parties, made_up_delta

TALLOW = Layout(tuple(Layer(str(at), (TensorSpec(str(at), (3125, 600)),)) for at in range(24)))


def show(name, work, each=1, runs=9):
    def once():
        began_s = time.thread_time()
        work()
        return (time.thread_time() - began_s) * 1e3 / each

    found = [once() for _ in range(runs)]
    print(f"{name}: {statistics.median(found):.3f} ms ({min(found):.3f} to {max(found):.3f})", flush=True)


def pool(row, count):
    rows = np.frombuffer(huge_buffer(count * len(row)), np.uint8, count * len(row)).reshape(count, -1)
    rows[:] = np.frombuffer(row, np.uint8)
    return rows


def parts(bits):
    parties, rng = Parties(), np.random.default_rng(0)
    round = parties.round(layout=TALLOW, bits=bits, most_layers=4)
    operator, sender = Operator(parties, round, TALLOW), parties.sender("acme", "p")
    deltas = {index: made_up_delta(rng, 1_875_000) for index in range(4)}

    def from_nothing():
        operator.frames[:4] = (round.frame(TALLOW, index) for index in range(4))
        return operator.body("acme", "p", deltas, (1, 0, 0), sender)

    show("phone, four layers and the envelope", from_nothing)
    data = from_nothing()
    upload = body.parse(round, data)
    print(
        f"bytes: body {len(data)}, envelope {len(upload.envelope)}, terms with two makers {len(round.data)}"
    )
    show(
        "aggregator, checks",
        lambda: [body.check(round, data, "acme", "p", parties.makers, {}) for _ in range(99)],
        99,
    )
    show("aggregator, nine parts", lambda: [upload.head.part(upload.envelope, at) for at in range(9)])
    bodies, cells, order = pool(upload.codes[0], 96), pool(upload.codes[0], 216), rng.integers(216, size=96)
    for name, rows in ("in the cache", [bodies[0]] * 96), ("in memory", bodies):
        pairs = list(zip(order, rows, strict=True))
        show(
            f"fold, a phone, body {name}",
            lambda p=pairs: [arithmetic.fold(cells[i], row, bits) for i, row in p],
            24,
        )
        show(
            "  NumPy's addition of as many bytes",
            lambda p=pairs: [np.add(cells[i], row, cells[i]) for i, row in p],
            24,
        )

    sealed = [each for _, _, each in envelopes(parties, round, 300, ["acme"], [1])[0]]
    heard = [envelope.Head(round, each).part(each, 0) for each in sealed]

    def hear():
        shelf = Shelf(round, 0, parties.box_keys[0])
        for part in heard:
            shelf.hear(part, parties.makers, {})

    show("holder, a phone", hear, len(heard), 5)
    operator.play("acme", 10, layers=[0])
    shares, (bucket,), frame = operator.shares(0), operator.plan().buckets[0], operator.frames[0]
    total = bytearray(round.code_bytes(0))
    for name in bucket.cells:
        arithmetic.fold(total, operator.sums[0, "acme", name], bits)
    opener, plain = opening.Opener(round, 0, frame, shares), np.empty(arithmetic.padded(frame.values), "f4")
    show("reducer, the ring's part of a bucket", lambda: frame.unmask(plain, total, np.ones(1024, "i4")))
    show("reducer, a bucket, among 40 of a maker", lambda: opener.open([bucket] * 40, lambda _: total), 40, 5)
    show("reducer, a maker's layer of one bucket", lambda: opener.open([bucket], lambda _: total))
    show(
        "reducer, a layer's frame",
        lambda: round.frame(TALLOW, 0).unmask(plain[:512], total, np.ones(1024, "i4")),
    )
    wrong = {mark: {at: os.urandom(len(row)) for at, row in own.items()} for mark, own in shares.rows.items()}
    spoiled = opening.Opener(round, 0, frame, opening.Shares(wrong, frozenset(wrong)))
    show("reducer, a bucket whose shares all disagree", lambda: spoiled.open([bucket], lambda _: total))


def envelopes(parties, round, phones, makers, shares):
    """Real ones, with no codes behind them. Each has a key of its own, and four layers, mostly top ones."""
    rng, sent, keys, odds = np.random.default_rng(0), [], {}, np.exp(np.arange(24) * 7 / 23)
    for at, maker in enumerate(rng.choice(makers, phones, p=shares).tolist()):
        rows, layers = (
            {SCORES: sharing.elements([0] * SCORE_FIGURES)},
            rng.choice(24, 4, False, odds / odds.sum()),
        )
        key = np.rint(rng.normal(0, arithmetic.KEY_DEVIATION, 1024)).astype("i4")
        for layer in layers.tolist():
            rows[layer] = np.append(round.packing.pack(key), sharing.elements([0] * LAYER_FIGURES))
        sent.append(
            (maker, f"phone-{at:018}", envelope.seal(round, parties.sender(maker, f"phone-{at:018}"), rows))
        )
        keys[sent[-1][1]] = key.astype("i1")
    return sent, keys


def cells_of(round, sent, aggregators):
    cells, folded = defaultdict(list), defaultdict(int)
    for at, (maker, phone, sealed) in enumerate(sent):
        head, owner = envelope.Head(round, sealed), at % aggregators
        for slot in head.slots:
            part = 0 if slot < 0 else folded[slot, maker, owner] // plan.cell_phones(round.terms, maker, slot)
            folded[slot, maker, owner] += 1
            cells[slot, maker, f"{owner}/{part}"].append(plan.Member(phone, head.mark, 1))
    return [plan.Cell(*cell, members) for cell, members in cells.items()]


async def whole_round(phones, aggregators, folder):
    async with running(folder, makers=MAKERS) as nine, nine.connect() as holders:
        round = (await nine.operator(layout=TALLOW, most_layers=4, most_phones=74)).round
        sent, keys = envelopes(nine.parties, round, phones, MAKERS, MAKER_SHARES)
        stored = {envelope.Head(round, sealed).mark: sealed for _, _, sealed in sent}
        cells, resent, last = cells_of(round, sent, aggregators), [], None

        def lap(name=None):
            nonlocal last
            now = np.array(
                [
                    time.monotonic(),
                    time.process_time(),
                    *(each.core_seconds() for each in nine.processes.values()),
                ]
            )
            if name:
                wall_s, own_s, *theirs = now - last
                print(
                    f"{name}: {wall_s:.2f} s, caller {own_s:.2f} core-s, nine holders {sum(theirs):.2f}",
                    flush=True,
                )
            last = now

        async def fetch(marks):
            resent.extend(marks)
            return [stored[mark] for mark in marks]

        async def all_taken(count):
            for name in first_asked(round):
                while await nine.taken(name) < count:
                    await asyncio.sleep(0.5)

        lap()
        for at, sealed in enumerate(stored.values(), 1):
            holders.tell(round, sealed)
            if at % 5000 == 0 or at == phones:
                holders.flush()
                await all_taken(at)
        lap("telling")
        largest = max(psutil.Process(each.pid).memory_info().rss for each in nine.processes.values())
        print(f"largest holder: {largest >> 20} MB")
        made = plan.Plan(round, cells)
        lap(f"plan of {sum(map(len, made.buckets.values()))} buckets")
        votes = await holders.certify(round, made.digest)
        lap("votes")
        found = {
            slot: await holders.shares(round, made, slot, votes, fetch, None, 300) for slot in made.buckets
        }
        lap("shares, one slot after another")
        for slot, shares in found.items():
            for bucket in (each for each in made.buckets[slot] if slot >= 0 and not each.flaw):
                (only,) = sharing.candidates(shares.of(bucket), 5)
                key = sum(keys[phone].astype("i4") for phone in bucket.roll.phones)
                assert np.array_equal(round.packing.unpack(only.row, bucket.size), key)
        print(f"every key is right. Envelopes that were sent again: {len(resent)}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=["parts", "round"])
    parser.add_argument("--bits", type=int, default=12)
    parser.add_argument("--phones", type=int, default=5000)
    parser.add_argument("--aggregators", type=int, default=2)
    given = parser.parse_args()
    if given.what == "parts":
        parts(given.bits)
    else:
        with tempfile.TemporaryDirectory() as scratch:
            asyncio.run(whole_round(given.phones, given.aggregators, Path(scratch)))
