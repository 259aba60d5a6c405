"""Makers, phones and an operator for masked rounds, without an aggregator. It also shows how to call them."""

import os
import random
import time
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from layerfold.holder.shelf import Shelf
from layerfold.masks import arithmetic, body, envelope, plan, vouchers
from layerfold.masks.committee import Offer
from layerfold.masks.opening import Opener, Shares
from layerfold.masks.terms import (
    TOKENS,
    WHOLE_FACTOR,
    BudgetTerms,
    LayerTerms,
    Portion,
    Round,
    Schedule,
    Terms,
)
from layerfold.protocol import tokens
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.recipe import Recipe

LAYOUT = Layout(
    (
        Layer("low", (TensorSpec("a", (70, 100)), TensorSpec("b", (100,)))),
        Layer("high", (TensorSpec("c", (128, 150)),)),
    )
)
EVEN = (WHOLE_FACTOR,) * 8


def made_up_delta(rng, size, norm=1.0, coherence=0.1):
    common = np.random.default_rng(size).standard_normal(size, np.float32)
    delta = coherence**0.5 * common + (1 - coherence) ** 0.5 * rng.standard_normal(size, np.float32)
    return delta * np.float32(norm / np.linalg.norm(delta))


def budget():
    schedule = Schedule(
        0, 12, 0, sum(arithmetic.padded(layer.size) for layer in LAYOUT.layers), 900, 2**30, 8
    )
    return BudgetTerms(8, 1e-7, schedule, 1)


class Parties:
    """Everyone's keys. The box keys serve where there are no real holders."""

    def __init__(self, holders=9, makers=("acme", "bolt")):
        self.identities = {f"h{at}": Ed25519PrivateKey.generate() for at in range(holders)}
        self.box_keys = [X25519PrivateKey.generate() for _ in range(holders)]
        self.maker_keys = {maker: Ed25519PrivateKey.generate() for maker in makers}

    @property
    def pins(self):
        return {name: (tokens.public_hex(key),) for name, key in self.identities.items()}

    @property
    def makers(self):
        publics = {maker: tokens.public_hex(key) for maker, key in self.maker_keys.items()}
        return {maker: {tokens.key_id(public): public} for maker, public in publics.items()}

    def offers(self):
        return [
            Offer(name, box.public_key().public_bytes_raw().hex(), "0" * 64, int(time.time())).signed([key])
            for (name, key), box in zip(self.identities.items(), self.box_keys, strict=True)
        ]

    def sender(self, maker, phone, examples=1, uses_kit=False, **voucher):
        key = Ed25519PrivateKey.generate()
        vouched = vouchers.sign(self.maker_keys[maker], maker, phone, key.public_key(), **voucher)
        return envelope.Sender(vouched, key, examples, uses_kit)

    def round(self, offers=None, layout=LAYOUT, clip=3.0, **changes):
        fields = {"cluster": "one", "model": "keys", "round": 7, "salt": os.urandom(8).hex(), "base": "v6"}
        fields |= {"recipe": Recipe(rate=1.0), "bits": 11, "least_phones": 10, "most_phones": 30}
        fields |= {"most_layers": 2, "most_examples": 1} | changes
        layers = [LayerTerms(layer.size, clip) for layer in layout.layers]
        makers = dict.fromkeys(self.maker_keys, (Portion(EVEN),) * len(layers))
        return Round.of(
            Terms(holders=tuple(offers or self.offers()), layers=tuple(layers), makers=makers, **fields)
        )


class Sent(NamedTuple):
    maker: str
    phone: str
    deltas: dict
    upload: body.Upload


class Operator:
    """Counts one round on a few aggregators."""

    def __init__(self, parties, round, layout=LAYOUT, aggregators=2):
        self.parties, self.round, self.layout, self._aggregators = parties, round, layout, aggregators
        self.frames = [round.frame(layout, index) for index in range(len(layout.layers))]
        self.rng, self.sent = np.random.default_rng(0), {}
        self.cells, self.sums, self._folded = defaultdict(list), {}, defaultdict(int)

    def body(self, maker, phone, deltas, score=None, sender=None):
        sender = sender or self.parties.sender(maker, phone)
        contents = {
            index: body.of_delta(self.round, maker, index, self.frames[index], delta)
            for index, delta in deltas.items()
        }
        return body.encode(self.round, sender, contents | body.of_report({TOKENS: score} if score else {}))

    def garbage(self, maker, phone):
        """A hostile phone's layer 0, which has the right checksum."""
        content = body.of_delta(self.round, maker, 0, self.frames[0], np.ones(self.frames[0].values))
        plain = self.rng.integers(arithmetic.MODULUS, size=len(content.plain), dtype="i4")
        return body.encode(self.round, self.parties.sender(maker, phone), {0: content._replace(plain=plain)})

    def count(self, maker, phone, data, deltas=None):
        round, owner = self.round, len(self.sent) % self._aggregators
        upload = body.check(round, data, maker, phone, self.parties.makers, self.parties.pins)
        for slot in upload.head.slots:
            part = (
                0
                if slot < 0
                else self._folded[slot, maker, owner] // plan.cell_phones(round.terms, maker, slot)
            )
            self._folded[slot, maker, owner] += 1
            cell = slot, maker, f"{owner}/{part}"
            weight = round.weight(maker, slot, upload.head.device_class, upload.head.examples)
            self.cells[cell].append(plan.Member(phone, upload.head.mark, weight))
            if slot >= 0:
                total = self.sums.setdefault(cell, bytearray(round.code_bytes(slot)))
                arithmetic.fold(total, upload.codes[slot], round.terms.bits)
        self.sent[upload.head.mark] = Sent(maker, phone, deltas, upload)
        return upload

    def play(self, maker, phones, layers=(0, 1), score=None, **how):
        for _ in range(phones):
            phone = f"p{len(self.sent)}"
            deltas = {
                index: made_up_delta(self.rng, self.layout.layers[index].size, **how) for index in layers
            }
            self.count(maker, phone, self.body(maker, phone, deltas, score), deltas)
        return self

    def plan(self, without=()):
        cells = [
            plan.Cell(*cell, [member for member in members if member.phone not in without])
            for cell, members in self.cells.items()
        ]
        return plan.Plan(self.round, random.sample(cells, len(cells)))

    async def fetch(self, marks):
        return [self.sent[mark].upload.envelope for mark in marks]

    def shelf(self, position):
        shelf = Shelf(self.round, position, self.parties.box_keys[position])
        for sent in self.sent.values():
            shelf.hear(
                sent.upload.head.part(sent.upload.envelope, position), self.parties.makers, self.parties.pins
            )
        return shelf

    def shares(self, slot, positions=None):
        """As holders would release them after a vote."""
        rolls, rows = self.plan().rolls(slot), defaultdict(dict)
        for position in positions or range(self.round.thresholds.holders):
            released = self.shelf(position).release(slot, rolls, self.parties.makers)
            for roll, share in zip(rolls, released.shares, strict=True):
                rows[roll.marks[: envelope.MARK_BYTES]] |= {position: share} if share else {}
        return Shares(dict(rows), frozenset(rows))

    def open(self, index, shares=None):
        """By maker."""
        opener = Opener(self.round, index, self.frames[index], shares or self.shares(index))
        buckets = self.plan().buckets[index]

        def total_of(bucket):
            total = bytearray(self.round.code_bytes(index))
            for name in bucket.cells:
                if (index, bucket.maker, name) not in self.sums:
                    return None
                arithmetic.fold(total, self.sums[index, bucket.maker, name], self.round.terms.bits)
            return total

        def restored(maker):
            found = opener.open([bucket for bucket in buckets if bucket.maker == maker], total_of)
            return (
                found._replace(total=self.frames[index].restore(found.total.copy()))
                if found.phones
                else found
            )

        return {maker: restored(maker) for maker in {bucket.maker for bucket in buckets}}

    def due(self, index, opened):
        """One maker's total as the manual states it: each delta at its bucket's mean norm and weight."""
        clip, total = self.round.terms.layers[index].clip, 0
        for one in opened.buckets:
            deltas = [self.sent[mark].deltas[index] for mark in envelope.split_marks(one.bucket.roll.marks)]
            norms = np.linalg.norm(deltas := np.array(deltas, float), axis=1, keepdims=True)
            total += (
                np.minimum(norms, clip).mean() * np.mean(one.bucket.weights) * (deltas / norms).sum(axis=0)
            )
        return total

    def error(self, index, opened):
        """Squared, over that total's own length."""
        due = self.due(index, opened)
        return np.sum((opened.total - due) ** 2) / np.sum(due**2)


def native_sources():
    return sorted((Path(__file__).parents[2] / "phone/shared/masks").glob("*.c"))
