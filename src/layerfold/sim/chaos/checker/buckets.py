"""Opens a masked round's buckets again, from the phones' own secrets and all that the holders ever gave."""

import json
import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import msgspec
import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from layerfold.protocol.messages import CountedLayer, LayerOutcome, Manifest, Receipt
from layerfold.sim.chaos.checker import means
from layerfold.sim.chaos.checker.arithmetic import Floats
from layerfold.sim.chaos.checker.history import History, Violation
from layerfold.sim.chaos.record import Given, Mean, Secrets

_MODULUS, _FIELD, _MARK_BYTES, _PADDED = 8_380_417, 2**61 - 1, 16, 4096
"""No layer of the tiny model is longer than that."""
_KEY_BITS = 10
_NOISE = "noise:"

Doubles = NDArray[np.float64]


class _Sent(NamedTuple):
    """One layer of one counted update."""

    maker: str
    counted: CountedLayer
    codes: NDArray[np.int64]
    key: NDArray[np.int32]
    alone: Doubles
    """What its codes open to under its own key."""
    norm: float
    is_hostile: bool


class Buckets:
    def __init__(self, history: History) -> None:
        self._history = history
        self._given: dict[tuple[str, int], dict[bytes, list[Given]]] = defaultdict(lambda: defaultdict(list))
        """By the terms and the slot, and then by the bucket's marks."""
        for one in history.record.given():
            self._given[one.terms, one.slot][one.marks].append(one)
        self._means: dict[tuple[str, int], list[Mean]] = defaultdict(list)
        for mean in history.record.means():
            self._means[mean.terms, mean.layer].append(mean)
        self.applied: dict[tuple[int, int], Floats] = {}
        """By version and layer, the mean that it must have stepped by."""
        self.largest = 0
        """The most phones in one bucket of those means."""

    def _terms(self, digest: str) -> Any:
        return json.loads(self._history.record.read(digest))

    def leaks(self) -> Iterator[Violation]:
        """Also in rounds that were never published, or that a ledger has forgotten."""
        least, opened = self._history.start.settings["masks"]["least_phones"], set[tuple[int, bytes]]()
        for (digest, slot), buckets in self._given.items():
            name, rolls = f"slot {slot} under the terms {digest}", [each[0] for each in buckets.values()]
            phones = [(roll.maker, phone) for roll in rolls for phone in _phones(roll)]
            marks = [(slot, mark) for roll in rolls for mark in _each(roll.marks)]
            if len(set(phones)) < len(phones) or len(set(marks) - opened) < len(marks):
                yield Violation("privacy", f"{name} has a phone in two opened buckets, or a draw of noise")
            if any(self._is_too_small(roll, least) for roll in rolls):
                yield Violation("privacy", f"{name} opened too small a bucket")
            opened.update(marks)

    def _is_too_small(self, roll: Given, least: int) -> bool:
        return len(roll.phones) < least

    def _unopened(
        self, after: Manifest, index: int, sent: Mapping[bytes, _Sent], digest: str
    ) -> Iterator[str]:
        assert after.round
        outcome = after.round.layers[index]
        yield from _misjudged(outcome, sent, self._given[digest, index], self._terms(digest))
        if len(sent) - sum(one.phones for one in outcome.dropped or ()) >= after.round.quorum:
            yield "opened nothing, though Q phones are in no dropped bucket"

    def with_keys(self, receipts: Sequence[Receipt], layer: int) -> int:
        """The phones of a round whose buckets holders opened."""
        given = self._given[self._digest_of(receipts), layer]
        return sum(len(answers[0].phones) for answers in given.values())

    def with_garbage(self, receipts: Sequence[Receipt]) -> Counter[int]:
        """By slot, the phones of a round that shared a bucket with a hostile one."""
        files = (self._history.record.read(self._history.updates[one.digest].secrets) for one in receipts)
        every = (msgspec.msgpack.decode(file, type=Secrets) for file in files)
        hostile = {one.mark: one for one in every if one.is_hostile}
        found = Counter[int]()
        for digest, slot in {(one.terms, slot) for one in hostile.values() for slot in one.layers}:
            for marks, (roll, *_) in self._given[digest, slot].items():
                if not hostile.keys().isdisjoint(_each(marks)):
                    found[slot] += len(set(_phones(roll)))
        return found

    def _digest_of(self, receipts: Sequence[Receipt]) -> str:
        """Of their round's terms."""
        if not receipts:
            return ""
        secrets = self._history.record.read(self._history.updates[receipts[0].digest].secrets)
        return msgspec.msgpack.decode(secrets, type=Secrets).terms

    def violations(
        self, before: Manifest, after: Manifest, receipts: Sequence[Receipt]
    ) -> Iterator[Violation]:
        assert after.round
        record, digest, sent = self._history.record, "", defaultdict[int, dict[bytes, _Sent]](dict)
        terms: Any = None
        for receipt in set(receipts):
            update = self._history.updates[receipt.digest]
            secrets = msgspec.msgpack.decode(record.read(update.secrets), type=Secrets)
            digest, terms = secrets.terms, terms or self._terms(secrets.terms)
            due = [(layer, _weight(terms, receipt, layer)) for layer in sorted(secrets.layers)]
            if (receipt.examples, [(one.layer, one.weight) for one in receipt.layers]) != (
                secrets.examples,
                due,
            ):
                yield Violation("counted_once", f"{receipt} does not describe the update that was sent")
                continue
            codes = _unpacked(
                record.read(update.file)[-len(due) * _PADDED // 8 * terms["bits"] :], terms["bits"]
            )
            for one, own in zip(receipt.layers, codes.reshape(-1, _PADDED), strict=True):
                key, alone, norm = secrets.layers[one.layer]
                numbers = (
                    own,
                    np.frombuffer(key, np.int32),
                    np.frombuffer(alone, np.float32).astype(np.float64),
                )
                sent[one.layer][secrets.mark] = _Sent(receipt.maker, one, *numbers, norm, secrets.is_hostile)
        for index, outcome in enumerate(after.round.layers):
            name, phones = f"layer {index} of version {after.version}", sent[index]
            if (outcome.phones, outcome.weight) != (
                len(phones),
                sum(one.counted.weight for one in phones.values()),
            ):
                yield Violation("counted_once", f"{name} states other phones than its receipts")
            if any(one.why in ("no_key", "lost") for one in outcome.dropped or ()):
                yield Violation("durable", f"{name} gave up {outcome.dropped}, with only a minority lost")
            elif phones and outcome.opened:
                for problem in self._layer(before, after, index, phones, digest):
                    yield Violation("counted_once", f"{name} {problem}")
            elif phones and after.reverted_to is None:
                for problem in self._unopened(after, index, phones, digest):
                    yield Violation("counted_once", f"{name} {problem}")

    def _layer(
        self, before: Manifest, after: Manifest, index: int, sent: Mapping[bytes, _Sent], digest: str
    ) -> Iterator[str]:
        assert after.round
        terms, outcome, given = self._terms(digest), after.round.layers[index], self._given[digest, index]
        yield from _misjudged(outcome, sent, given, terms)
        fates = _fates(outcome)
        kept = [one for one in sent.values() if (one.maker, one.counted.cell) not in fates]
        total = _packed(sum(one.codes for one in kept), terms["bits"]) if kept else b""
        if (outcome.opened, outcome.total_hash) != (len(kept), blake3(total).hexdigest()):
            yield "is not the sum of the codes in its opened buckets"
        if not outcome.applied:
            return
        length = (15 / 32 * 2 ** terms["bits"] / terms["most_phones"] - 1) / 5 * math.sqrt(_PADDED)
        layer, step, parts = after.layout.layers[index], _MODULUS / 2 ** terms["bits"], []
        for bucket in filter(None, (_members(marks, sent) for marks in _sound(given, sent))):
            worth = sum(min(one.norm, outcome.clip) for one in bucket) / len(bucket) ** 2 / length / step
            parts.append(
                means.Part(
                    bucket[0].maker,
                    sum(one.counted.weight for one in bucket),
                    worth * _unrotated(_opened(bucket), digest, index)[: layer.size],
                    worth * math.sqrt(len(bucket) * (step**2 / 12 + 40.5)),
                )
            )
            self.largest = max(self.largest, len(bucket))
        if len({one.values for one in self._means[digest, index]}) != 1:
            yield "was not opened to one mean by every aggregator"
            return
        noted = self._means[digest, index][0]
        self.applied[after.version, index] = mean = np.frombuffer(noted.values, np.float32)
        if not means.is_mean(layer, mean, parts, noted.credits, outcome.clip):
            yield "did not take the weighted mean of its buckets"


def _weight(terms: Any, receipt: Receipt, layer: int) -> int:
    most, factor = (
        terms["most_examples"],
        terms["makers"][receipt.maker][layer]["factors"][receipt.profile.device_class],
    )
    return int(max(1, min(min(receipt.examples, most) * factor, most * 256) * 256 // most))


def _fates(outcome: LayerOutcome) -> dict[tuple[str, int], str]:
    return {(one.maker, cell): one.why for one in outcome.dropped or () for cell in one.cells}


def _phones(roll: Given) -> list[str]:
    return [name for name in roll.phones if not name.startswith(_NOISE)]


def _each(marks: bytes) -> list[bytes]:
    return [marks[at : at + _MARK_BYTES] for at in range(0, len(marks), _MARK_BYTES)]


def _members(marks: bytes, sent: Mapping[bytes, _Sent]) -> list[_Sent]:
    return [sent[mark] for mark in _each(marks) if mark in sent]


def _sound(buckets: Iterable[bytes], sent: Mapping[bytes, _Sent]) -> list[bytes]:
    """The marks of those with no hostile phone."""
    return [marks for marks in buckets if not any(one.is_hostile for one in _members(marks, sent))]


def _spoiled(buckets: Collection[bytes], sent: Mapping[bytes, _Sent]) -> Counter[str]:
    """By maker, the phones in the other buckets."""
    sound = set(_sound(buckets, sent))
    return Counter(one.maker for marks in buckets if marks not in sound for one in _members(marks, sent))


def _opened(bucket: Sequence[_Sent]) -> Doubles:
    return np.asarray((sum(one.alone for one in bucket) + _MODULUS // 2) % _MODULUS - _MODULUS // 2)


def _misjudged(
    outcome: LayerOutcome, sent: Mapping[bytes, _Sent], given: Mapping[bytes, list[Given]], terms: Any
) -> Iterator[str]:
    """An update that is folded twice, or not at all, would pass for a hostile phone's garbage."""
    fates, seats = _fates(outcome), [offer["holder"] for offer in terms["holders"]]
    for marks, answers in given.items():
        if len(bucket := _members(marks, sent)) != len(answers[0].phones):
            yield "opened an envelope that has no receipt"
            continue
        shares = {seats.index(one.holder) + 1: one.share for one in answers}
        if 2 * len(shares) > len(seats) and not _is_key(shares, sum(one.key for one in bucket)):
            yield "has a bucket whose shares do not give the sum of its phones' keys"
        own_fates = {fates.get((one.maker, one.counted.cell)) for one in bucket}
        if any(one.is_hostile for one in bucket):
            if own_fates != {"too_long"}:
                yield f"did not drop a bucket of {bucket[0].maker} that has garbage"
        elif any(own_fates):
            yield f"dropped a bucket of {bucket[0].maker} that holders opened, though its phones are honest"
    for one in outcome.dropped or ():
        sizes = [
            sum((each.maker, each.counted.cell) == (one.maker, cell) for each in sent.values())
            for cell in one.cells
        ]
        own = sum(each.maker == one.maker for each in sent.values())
        is_small = one.why == "too_small" and own < terms["least_phones"]
        is_spoiled = one.why == "too_long" and one.phones == _spoiled(given, sent)[one.maker]
        if sum(sizes) != one.phones or not (is_small or is_spoiled):
            yield f"misstates {one}"


def _is_key(shares: Mapping[int, bytes], key: Any) -> bool:
    """Lagrange's formula at 0. Six of a key's values share a word."""
    found = 0
    for point, share in shares.items():
        weight = math.prod(other * pow(other - point, -1, _FIELD) for other in shares if other != point)
        found += weight % _FIELD * np.frombuffer(share, "<u8").astype(object)
    words = (np.append(key, [0, 0]).reshape(-1, 6) << _KEY_BITS * np.arange(6)).sum(axis=1).astype(object)
    return not ((np.asarray(found)[: len(words)] - words) % _FIELD).any()


def _unpacked(data: bytes, bits: int) -> NDArray[np.int64]:
    planes = (
        np.frombuffer(data, "<u4").astype(np.int64).reshape(-1, bits, 1, 16) >> np.arange(32)[:, None] & 1
    )
    return np.asarray((planes << np.arange(bits)[:, None, None]).sum(axis=1).ravel())


def _packed(codes: Any, bits: int) -> bytes:
    planes = np.reshape(codes, (-1, 1, 32, 16)) >> np.arange(bits)[:, None, None] & 1
    return bytes((planes << np.arange(32)[:, None]).sum(axis=2).astype("<u4").tobytes())


def _unrotated(values: Doubles, digest: str, index: int) -> Doubles:
    seed = bytes.fromhex(digest) + index.to_bytes(4, "little")
    signs = blake3(seed, derive_key_context="layerfold masks 1 signs").digest(_PADDED // 4)
    mixer = np.array([[(-1) ** (row & column).bit_count() / 8 for column in range(64)] for row in range(64)])
    for flips in (1 - 2 * _unpacked(signs, 1)).reshape(2, -1)[::-1]:
        values = (mixer @ values.reshape(64, 64) @ mixer).ravel() * flips
    return values
