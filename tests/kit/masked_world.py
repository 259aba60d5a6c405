"""Masked rounds in the simulated cluster, with real holders that have neither sockets nor threads."""

import asyncio
import contextlib
import contextvars
import copy
import functools
import inspect
import os
import time
from collections import defaultdict
from unittest import mock

import msgspec
import numpy as np
from blake3 import blake3
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from msgspec.structs import replace

from layerfold.client.masking import Masking
from layerfold.holder import core, link, messages
from layerfold.holder.disk import BoxKey
from layerfold.holder.settings import HolderSettings
from layerfold.masks import envelope, vouchers
from layerfold.masks.terms import Round
from layerfold.protocol import names, records, tickets, tokens
from layerfold.protocol.masking import MaskSettings, Seat
from layerfold.protocol.messages import Invitation
from layerfold.protocol.reasons import Refusal
from layerfold.protocol.scores import BASE, Score
from tests.aggregator import twin
from tests.kit import masks_twin, seeded_boxes
from tests.simulation import world as plain
from tests.simulation.storm import STORM_S, Storm

MASKS = MaskSettings(bits=9, least_phones=3, most_phones=9)
CODE_BYTES = 4096 // 8 * MASKS.bits
ROUTES = dict(hear=messages.Hear, vote=messages.AskVote, release=messages.Release, finish=messages.Request)
ROUTES |= dict(noise=messages.Request, codes=messages.AskCodes, keep=messages.Request, way=messages.Request)


def seeded_key():
    return Ed25519PrivateKey.from_private_bytes(os.urandom(32))


class Disk:
    def __init__(self):
        self._plans, self._keys = {}, []

    def first_plan(self, terms, plan):
        return self._plans.setdefault(terms, plan)

    def keys(self):
        return [BoxKey(X25519PrivateKey.from_private_bytes(key), *rest) for key, *rest in self._keys]

    def add_key(self, date_s, label, *_):
        self._keys.append((os.urandom(32), date_s, label))

    def probe(self):
        """It takes every write."""

    def note_open(self, *_):
        """It keeps every key."""

    note_finished = note_open

    def earlier(self, *_):
        return []


class Notebook:
    def __init__(self):
        self._pages = defaultdict(list)

    def append(self, terms, _, page):
        self._pages[terms].append(page)

    def pages(self, terms, _):
        return self._pages.get(terms, [])

    def drop(self, terms):
        self._pages.pop(terms, None)

    def drop_unused(self, _):
        """No simulation lasts a day."""


class Holder:
    def __init__(self, name):
        self.name, self.identity = name, seeded_key()
        self.disk, self.is_up, self.silent_on = Disk(), True, None

    def start(self, trust=None, is_wiped=False, keeps_pages=False):
        """As after a power cut, unless it `keeps_pages`: they are never synced."""
        self.trust, self.disk = trust or self.trust, Disk() if is_wiped else copy.deepcopy(self.disk)
        self.notebook = self.notebook if keeps_pages else Notebook()
        with mock.patch.multiple(core, Disk=lambda *_: self.disk, Notebook=lambda _: self.notebook):
            self.core, self.is_up = core.Holder(self.trust), True


class MaskedWorld(plain.World):
    async def start(self, *given, holders=5, seated=(), **changes):
        self.holders = {name: Holder(name) for name in [*seated, *(f"h{at}" for at in range(holders))]}
        self.pins = {name: (tokens.public_hex(one.identity),) for name, one in self.holders.items()}
        self.rounds, self.bodies, self.opened = {}, {}, {}
        self.may_drop = {"too_small"}
        # Tokens here are all signed by one key, and no two makers' vouchers may be.
        self.keys = {
            maker: Ed25519PrivateKey.from_private_bytes(blake3(maker.encode()).digest())
            for maker in changes.get("makers", ["acme"])
        }
        publics = {maker: map(tokens.public_hex, (key, plain.KEY)) for maker, key in self.keys.items()}
        makers = {maker: {tokens.key_id(key): key for key in own} for maker, own in publics.items()}
        for name, holder in self.holders.items():
            own = dict(name=name, data_dir="", identity_keys=("",), holders=self.pins, least_phones=3)
            holder.start(core.Trust(HolderSettings(**own, makers={}), [holder.identity], makers))
        servers = await super().start(*given, **{"masks": MASKS, "goal": 4} | changes)
        self.ledger.watchers.append(self._keep_terms)
        self.history._check_scores = lambda *_: None  # Buckets decide who is scored: a test of its own.
        seats = {name: Seat(f"http://{name}", keys) for name, keys in self.pins.items()}
        self.configure(holders=seats, makers=makers)
        await self.terms()
        return servers

    def _keep_terms(self, transaction):
        if record := transaction.puts.get(records.TERMS):
            round = Round(msgspec.msgpack.decode(record)["terms"])
            assert self.rounds.setdefault(round.terms.round, round) is round, "a round's terms changed"

    async def terms(self):
        opened = self.history.round
        await self.until(lambda: not opened.settings.masking or opened.number in self.rounds, what="terms")

    async def send(self, url, body):
        _, _, name, _, path = url.split("/")
        await asyncio.sleep(self.rng.uniform(0.001, 0.02))
        if not (holder := self.holders[name]).is_up:
            raise ConnectionRefusedError("refused")
        if holder.silent_on in (path, "all"):
            await asyncio.sleep(30)
            raise TimeoutError
        try:
            request = body and msgspec.msgpack.decode(body, type=ROUTES[path])
            answer = (
                await getattr(holder.core, path)(request)
                if body
                else contextvars.Context().run(holder.core.greet)
            )
        except Refusal as refusal:
            return refusal.reason.status, msgspec.json.encode(refusal.problem)
        for at, share in zip(request.wanted, answer.shares, strict=False) if path == "release" else ():
            roll = request.rolls[at]
            for phone, mark in (
                zip(roll.phones, envelope.split_marks(roll.marks), strict=True) if share else ()
            ):
                place = (
                    request.terms_digest,
                    request.slot,
                    roll.maker,
                    mark if phone.startswith(envelope.NOISE) else phone,
                )
                assert self.opened.setdefault(place, roll) == roll, f"{phone} is in two opened buckets"
        return 200, msgspec.msgpack.encode(answer)

    def update(
        self,
        phone,
        layers=(0,),
        number=None,
        maker="acme",
        deltas=None,
        report=None,
        compare=None,
        examples=8,
    ):
        """For a round without terms, it is a late one for the last that had them."""
        number = max(one for one in self.rounds if one <= (number or self.history.round.number))
        round = self.rounds[number]
        made = {layer: 1 + self._values.normal(0, 0.7, 4).astype(np.float32) for layer in layers}
        deltas = deltas or {layer: 0.01 * delta / np.linalg.norm(delta) for layer, delta in made.items()}
        ticket = tickets.Ticket(number, maker, phone, plain.KEY_ID, plain.PROFILE)
        voucher = vouchers.sign(self.keys[maker], maker, phone, plain.KEY.public_key(), 5e9 - time.time())
        invitation = Invitation(tickets.issue(ticket, bytes(32)), number, None, 0, [], 3, "", compare=compare)
        if round.terms.budget:
            ticket = replace(ticket, layers=tuple(sorted(deltas)))
            invitation = replace(invitation, private_layers=ticket.layers)
        given = invitation, round, self.layout, deltas, examples, report or {BASE: Score(2, 0, 0)}
        body = Masking(self.pins, plain.KEY, voucher).encode(*given)
        update = plain.Update(ticket, body, names.digest(body))
        self.history.sent[number, phone, update.digest], self.bodies[update.digest] = deltas, body
        return update

    def _mean(self, round, layer, kept):
        """Each delta counts at its bucket's mean norm and mean weight."""
        buckets, total = defaultdict(list), 0
        for receipt, one, delta in kept:
            buckets[self.opened[round.digest, layer, receipt.maker, receipt.phone]].append(
                (one.weight, delta)
            )
        for own in buckets.values():
            weights, deltas = map(np.array, zip(*own, strict=True))
            norms = np.linalg.norm(deltas, axis=1, keepdims=True)
            total += (
                weights.mean() * norms.clip(0, round.terms.layers[layer].clip).mean() * sum(deltas / norms)
            )
        return total / sum(one.weight for _, one, _ in kept)

    def check_version(self, manifest, before, counted, weights_of, ended, reverted_to, **_):
        """In place of the twin. Every counted layer is in the total, or in a bucket that the record names."""
        record = manifest.round
        assert (record.phones, record.ended) == (len(counted), ended or not counted)
        for index, outcome in enumerate(record.layers):
            own = [(r, one, deltas[index]) for r, deltas in counted for one in r.layers if one.layer == index]
            assert (outcome.phones, outcome.weight) == (len(own), sum(one.weight for _, one, _ in own))
            assert {one.why for one in outcome.dropped} <= self.may_drop, outcome
            gone = {(one.maker, cell) for one in outcome.dropped for cell in one.cells}
            kept = [each for each in own if (each[0].maker, each[1].cell) not in gone]
            assert outcome.applied == (len(kept) >= record.quorum and not reverted_to)
            if not outcome.applied:
                assert manifest.layers[index].float32 == (reverted_to or before).layers[index].float32
                continue
            assert len(own) + outcome.lost - len(kept) == sum(one.phones for one in outcome.dropped)
            codes = [
                np.frombuffer(self.bodies[r.digest], np.uint8)[-CODE_BYTES * len(sent) :][at * CODE_BYTES :]
                for r, _, _ in kept
                for sent in [sorted(self.history.sent[r.round, r.phone, r.digest])]
                for at in [sent.index(index)]
            ]
            total = masks_twin.packed(
                sum(masks_twin.unpacked(each[:CODE_BYTES], MASKS.bits) for each in codes), MASKS.bits
            )
            assert (outcome.opened, outcome.total_hash) == (len(kept), blake3(total).hexdigest())
            if record.optimiser == "mean":
                mean = self._mean(self.rounds[manifest.version], index, kept)
                moved = (weights_of(manifest, index) - weights_of(before, index)) / outcome.rate
                lengths = np.linalg.norm(moved), np.linalg.norm(mean)
                # Makers' credits turn it a little.
                assert moved @ mean > 0.97 * lengths[0] * lengths[1], (moved, mean)
                assert 0.9 < lengths[0] / lengths[1] < 1.1, (moved, mean)


@contextlib.contextmanager
def masked_rounds():
    """`simulate` then makes a `MaskedWorld`."""
    worlds, of_plain = [], twin.check_version

    async def at_once(_, work):
        return work()

    def check_version(manifest, *given, **more):
        is_masked = manifest.round.layers[0].opened is not msgspec.UNSET
        (worlds[-1].check_version if is_masked else of_plain)(manifest, *given, **more)

    with (
        mock.patch.object(plain, "World", lambda rng: worlds.append(MaskedWorld(rng)) or worlds[-1]),
        mock.patch.object(link.Transport, "send", lambda _, *given: worlds[-1].send(*given)),
        mock.patch.object(Ed25519PrivateKey, "generate", seeded_key),
        mock.patch.object(envelope, "_SUITE", seeded_boxes),
        mock.patch.object(core, "_on", at_once),
        mock.patch.object(twin, "check_version", check_version),
    ):
        yield


def simulated(test):
    run = plain.simulated(test)
    (masked := functools.wraps(run)(masked_rounds()(run))).__signature__ = inspect.signature(run)
    return masked


class MaskedStorm(Storm):
    """Holders also stop, freeze and restart, and a minority of them lose their disks."""

    async def _start(self):
        start = self.world.start
        self.world.start = lambda **changes: start(
            **changes | {"goal": self.rng.choice([12, 30]), "deadline_s": 10}
        )
        await super()._start()
        self._faults.append(asyncio.ensure_future(self._every(STORM_S / 8, self._fail_holder, self._faults)))

    async def _fail_holder(self):
        holder, how = (
            self.rng.choice(list(self.world.holders.values())),
            self.rng.choice(["frozen", "killed"]),
        )
        holder.is_up, holder.silent_on = how == "frozen", "all"
        await asyncio.sleep(self.rng.uniform(0, 6))
        holder.silent_on = None
        if how == "killed":
            holder.start(is_wiped=holder.name in ("h0", "h1"))
