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
from layerfold.masks import arithmetic, body, envelope, plan, sizes, vouchers
from layerfold.masks.committee import Offer
from layerfold.masks.opening import Opener, Shares
from layerfold.masks.terms import (
    SCORES,
    WHOLE_FACTOR,
    BudgetTerms,
    LayerTerms,
    Round,
    Schedule,
    Terms,
    hash_of_scales,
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
USUAL = sizes.Size(norm=1.0, stretch=1.0, coherence=0.1)


def made_up_delta(rng, size, norm=1.0, coherence=0.1):
    common = np.random.default_rng(size).standard_normal(size, np.float32)
    delta = coherence**0.5 * common + (1 - coherence) ** 0.5 * rng.standard_normal(size, np.float32)
    return delta * np.float32(norm / np.linalg.norm(delta))


def budget_of(makers):
    schedule = Schedule(
        0, 12, 0, sum(arithmetic.padded(layer.size) for layer in LAYOUT.layers), 900, 2**30, 8
    )
    return BudgetTerms(8, 1e-7, schedule, 1, dict.fromkeys(makers, (5, 2)))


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

    def sender(self, maker, phone, examples=1, **voucher):
        key = Ed25519PrivateKey.generate()
        vouched = vouchers.sign(self.maker_keys[maker], maker, phone, key.public_key(), **voucher)
        return envelope.Sender(vouched, key, examples=examples)

    def round(self, offers=None, layout=LAYOUT, clip=3.0, size=USUAL, expected=12, gains=None, **changes):
        """`size` is one for all, or a function of the maker and the layer."""
        fields = {"cluster": "one", "model": "keys", "round": 7, "salt": os.urandom(8).hex(), "base": "v6"}
        fields |= {"recipe": Recipe(rate=1.0), "bits": 8, "least_phones": 10, "most_phones": 256}
        fields |= {"most_layers": 2, "most_examples": 1} | changes
        limits = sizes.Limits(*(fields[name] for name in sizes.Limits._fields[:4]), fields["recipe"].rate)
        gains = gains or [b""] * len(layout.layers)
        layers = [
            LayerTerms(layer.size, clip, hash_of_scales(own))
            for layer, own in zip(layout.layers, gains, strict=True)
        ]
        makers = {
            maker: tuple(
                sizes.portion(limits, layer, EVEN, size(maker, at) if callable(size) else size, [], expected)
                for at, layer in enumerate(layers)
            )
            for maker in self.maker_keys
        }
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

    def __init__(self, parties, round, layout=LAYOUT, gains=None, aggregators=2):
        self.parties, self.round, self.layout, self._aggregators = parties, round, layout, aggregators
        gains = gains or [b""] * len(layout.layers)
        self.frames = [round.frame(layout, index, own) for index, own in enumerate(gains)]
        self.rng, self.sent = np.random.default_rng(0), {}
        self.cells, self.sums, self._folded = defaultdict(list), {}, defaultdict(int)

    def body(self, maker, phone, deltas, score=None, sender=None):
        sender = sender or self.parties.sender(maker, phone)
        contents = {
            index: body.of_delta(self.round, maker, sender, index, self.frames[index], delta)
            for index, delta in deltas.items()
        }
        return body.encode(self.round, sender, contents | ({SCORES: body.of_score(score)} if score else {}))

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

        return {
            maker: opener.open([bucket for bucket in buckets if bucket.maker == maker], total_of)
            for maker in {bucket.maker for bucket in buckets}
        }

    def error(self, index, opened):
        """Of one maker's total, squared, over that of the true sum of all its phones' clipped deltas."""
        clip, true = self.round.terms.layers[index].clip, 0
        for mark in envelope.split_marks(b"".join(one.bucket.roll.marks for one in opened.buckets)):
            if (sent := self.sent[mark]).phone != envelope.NOISE:
                delta, head = sent.deltas[index].astype(float), sent.upload.head
                weight = self.round.weight(sent.maker, index, head.device_class, head.examples)
                true += weight * delta * min(1, clip / np.linalg.norm(delta))
        return np.sum((opened.total - true) ** 2) / np.sum(true**2)


def native_sources():
    return sorted((Path(arithmetic.__file__).parent / "native").glob("*.c"))
