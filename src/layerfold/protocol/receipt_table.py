"""Receipts in columns: as a commit lists them, as a version keeps them, and as a bookkeeper holds them.

A round's rules need every receipt's numbers, and an answer needs one receipt. Neither needs an object for
each, which took four times the bytes and most of a large close (`journal/receipts-in-columns.md`).
"""

import functools
import itertools
import struct
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field

import msgspec
import numpy as np
from msgspec.structs import astuple, replace
from numpy.typing import NDArray

from layerfold.protocol import formats
from layerfold.protocol import receipts as signed
from layerfold.protocol.messages import CountedLayer, Profile, Receipt
from layerfold.protocol.names import Bytes
from layerfold.protocol.records import Count
from layerfold.protocol.tickets import phone_key

FORMAT = 2
"""Format 1 was a JSON list of receipts."""

_OF_A_PHONE = dict(examples="I", budget="H", reach="H", device_class="B", is_blinded="?", layers="H")
_OF_A_LAYER = dict(
    layer="H", norm="d", weight="I", multiplier="f", shift="B", agreement="h", recent_agreement="h"
)
"""In the order of `CountedLayer`. The last is stored apart, since release 0.5.0 lacked it."""
_APART_BYTES = 2
_ROW, _CELL = (struct.Struct("<" + "".join(fields.values())) for fields in (_OF_A_PHONE, _OF_A_LAYER))
_ROWS, _CELLS = (np.dtype([(name, "<" + c) for name, c in of.items()]) for of in (_OF_A_PHONE, _OF_A_LAYER))


class _Stored(msgspec.Struct, omit_defaults=True):
    format: int
    round: int
    phones: list[str]
    digests: list[bytes]
    rows: bytes
    cells: bytes
    scores: bytes = b""
    sums: bytes = b""
    marks: bytes = b""
    checks: bytes = b""
    recent_agreements: bytes = b""
    high_sums: bytes = b""
    """The upper 32 bits of each of `sums`, unless all are 0. Only rounds of ledger format 8 have any."""


@dataclass(frozen=True, eq=False)
class Table:
    """Of one round. Iterating makes each `Receipt`, which is slow for many."""

    round: int
    phones: list[str]
    """As `phone_key` gives them."""
    digests: list[str]
    rows: NDArray[np.void]
    """One for each phone."""
    cells: NDArray[np.void]
    """One for each layer of each phone, in the order of the phones."""
    scores: bytes = b""
    """Only in a commit: each maker's reports, sealed together."""
    single_scores: Sequence[tuple[str, bytes]] = ()
    """Format 1 sealed each report alone. With its maker."""
    sums: NDArray[np.uint64] = field(default_factory=lambda: np.empty(0, "<u8"))
    """Only of a masked round: `CountedLayer.cell`, beside each of `cells`."""
    marks: bytes = b""
    """Only in a masked commit: each phone's `Receipt.mark`."""
    checks: bytes = b""
    """Only in a masked commit, and not in one of release 0.5.0: `CountedLayer.check`, like `sums`."""

    @classmethod
    def of(cls, receipts: Sequence[Receipt], scores: bytes = b"") -> "Table":
        rows = (
            _ROW.pack(one.examples, *astuple(one.profile), bool(one.blinded), len(one.layers))
            for one in receipts
        )
        cells = (_CELL.pack(*astuple(layer)[: len(_OF_A_LAYER)]) for one in receipts for layer in one.layers)
        return cls(
            receipts[0].round if receipts else 0,
            [phone_key(one.maker, one.phone) for one in receipts],
            [one.blinded or one.digest for one in receipts],
            np.frombuffer(b"".join(rows), _ROWS),
            np.frombuffer(b"".join(cells), _CELLS),
            scores,
            sums=np.array([each.cell for one in receipts for each in one.layers if each.cell], "<u8"),
            marks=b"".join(one.mark for one in receipts),
            checks=b"".join(each.check for one in receipts if one.mark for each in one.layers),
        )

    @classmethod
    def joined(cls, number: int, tables: Sequence["Table"]) -> "Table":
        return cls(
            number,
            list(itertools.chain.from_iterable(table.phones for table in tables)),
            list(itertools.chain.from_iterable(table.digests for table in tables)),
            np.frombuffer(b"".join([table.rows.tobytes() for table in tables]), _ROWS),
            np.frombuffer(b"".join([table.cells.tobytes() for table in tables]), _CELLS),
            sums=np.frombuffer(b"".join([table.sums.tobytes() for table in tables]), "<u8"),
        )

    def __len__(self) -> int:
        return len(self.phones)

    def __iter__(self) -> Iterator[Receipt]:
        return map(self.receipt, range(len(self)))

    @functools.cached_property
    def _ends(self) -> NDArray[np.int64]:
        """Of each phone's cells."""
        return self.rows["layers"].cumsum(dtype=np.int64)

    @functools.cached_property
    def makers(self) -> tuple[list[str], NDArray[np.int64]]:
        """Their sorted names, and each phone's place among those."""
        each = [phone.partition("/")[0] for phone in self.phones]
        places = {maker: place for place, maker in enumerate(sorted(set(each)))}
        return list(places), np.fromiter(map(places.__getitem__, each), np.int64, len(each))

    def receipt(self, row: int) -> Receipt:
        examples, budget, reach, device_class, is_blinded, count = self.rows.item(row)
        maker, _, phone = self.phones[row].partition("/")
        digest, end = self.digests[row], self._ends.item(row)
        layers = tuple(itertools.starmap(CountedLayer, self.cells[end - count : end].tolist()))
        if len(self.sums):
            layers = tuple(
                replace(one, cell=self.sums.item(at)) for at, one in enumerate(layers, end - count)
            )
        profile, blinded = Profile(budget, reach, device_class), digest if is_blinded else ""
        return Receipt(self.round, maker, phone, digest, examples, profile, layers, blinded=blinded)

    def added_to(self, counts: Sequence[Count]) -> list[Count]:
        """`counts` is by layer."""
        found = list(counts)
        for layer, weight in zip(self.cells["layer"].tolist(), self.cells["weight"].tolist(), strict=True):
            found[layer] += Count(1, weight)
        return found

    def find(self, phone: str) -> Receipt | None:
        return self.receipt(self.phones.index(phone)) if phone in self.phones else None

    def taken(self, rows: NDArray[np.int64]) -> "Table":
        """Those rows, in that order, without the scores."""
        counts, listed = self.rows["layers"][rows].astype(np.int64), rows.tolist()
        cells = np.arange(counts.sum()) + np.repeat(self._ends[rows] - counts.cumsum(), counts)
        phones, digests = (list(map(column.__getitem__, listed)) for column in (self.phones, self.digests))
        sums = self.sums.take(cells) if len(self.sums) else self.sums
        return Table(self.round, phones, digests, self.rows.take(rows), self.cells.take(cells), sums=sums)

    def of_maker(self, maker: str) -> "Table":
        names, places = self.makers
        return self.taken(np.flatnonzero(places == (names.index(maker) if maker in names else -1)))

    def statements(self, model: str = "") -> dict[str, list[str]]:
        """By maker."""
        layers, ends = self.cells["layer"].astype("<u2").tobytes(), (2 * self._ends).tolist()
        text_of = functools.cache(
            lambda some: signed.in_model(signed.layers_text(np.frombuffer(some, "<u2").tolist()), model)
        )
        texts = (text_of(layers[start:end]) for start, end in zip([0, *ends], ends, strict=False))
        by_maker, examples = defaultdict[str, list[str]](list), self.rows["examples"].tolist()
        for key, digest, count, text in zip(self.phones, self.digests, examples, texts, strict=True):
            maker, _, phone = key.partition("/")
            by_maker[maker].append(signed.statement_of(self.round, maker, phone, digest, count, text))
        return dict(by_maker)

    def encode(self) -> bytes:
        cells = np.frombuffer(self.cells.tobytes(), np.uint8).reshape(-1, _CELL.size)[:, :-_APART_BYTES]
        digests, numbers = list(map(bytes.fromhex, self.digests)), (self.rows.tobytes(), cells.tobytes())
        recent = self.cells["recent_agreement"]
        low, high = self.sums.view("<u4").reshape(-1, 2).T
        return msgspec.msgpack.encode(
            _Stored(
                FORMAT,
                self.round,
                self.phones,
                digests,
                *numbers,
                self.scores,
                low.tobytes(),
                self.marks,
                self.checks,
                recent.tobytes() if recent.any() else b"",
                high.tobytes() if high.any() else b"",
            )
        )


def most_bytes(receipt: Receipt) -> int:
    """What it adds to a commit."""
    texts = 2 * len(receipt.maker) + len(receipt.phone) + len(receipt.digest) // 2 + len(receipt.scores)
    masked = len(receipt.mark) + sum(8 + len(one.check) for one in receipt.layers) if receipt.mark else 0
    return 16 + texts + masked + _ROW.size + _CELL.size * len(receipt.layers)


def decode(data: Bytes) -> Table:
    if data[:1] == b"[":
        return _from_format_1(msgspec.json.decode(data, type=list[Receipt]))
    stored = formats.decode(data, _Stored, FORMAT, "a list of receipts", msgspec.msgpack.decode)
    rows, cells = np.frombuffer(stored.rows, _ROWS), _cells(stored)
    digests, sums = [one.hex() for one in stored.digests], np.frombuffer(stored.sums, "<u4").astype("<u8")
    if stored.high_sums:
        sums.view("<u4")[1::2] = np.frombuffer(stored.high_sums, "<u4")
    masked = sums, stored.marks, stored.checks
    return Table(stored.round, stored.phones, digests, rows, cells, stored.scores, (), *masked)


def _cells(stored: _Stored) -> NDArray[np.void]:
    most = np.frombuffer(stored.cells, np.uint8).reshape(-1, _CELL.size - _APART_BYTES)
    apart = np.frombuffer(stored.recent_agreements or bytes(_APART_BYTES * len(most)), np.uint8)
    return np.frombuffer(np.hstack([most, apart.reshape(-1, _APART_BYTES)]).tobytes(), _CELLS)


def _from_format_1(receipts: list[Receipt]) -> Table:
    table, scores = Table.of(receipts), [(one.maker, one.scores) for one in receipts if one.scores]
    return Table(table.round, table.phones, table.digests, table.rows, table.cells, single_scores=scores)
