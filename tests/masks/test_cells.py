"""Masked sums give the same codes wherever they lie, and however their updates were grouped."""

import os
import random
from collections import Counter, defaultdict

import psutil
import pytest

from layerfold.aggregator.masking.cells import CellSums, CellTotals, Dealer, merged
from layerfold.learning.fixed_point import Scaled
from layerfold.learning.sums import MOST_PARTS
from layerfold.masks import arithmetic
from layerfold.models.checkpoint import MAX_LAYERS
from layerfold.protocol import receipt_table
from layerfold.protocol.messages import CountedLayer, Profile, Receipt
from layerfold.support import spill
from tests.kit.masked import Parties

MEGABYTE = 1 << 20


@pytest.fixture(autouse=True)
def own_room(monkeypatch):
    monkeypatch.setattr(spill, "_room", spill._Room())


def update(cell, codes):
    return Scaled(CountedLayer(0, 0, 3, 0, 0, cell=cell), [(memoryview(codes), len(codes), 1.0)], 1)


def total_of(parts, values):
    total = CellTotals(values, 8)
    for part in parts:
        total.add(part)
    return total


@pytest.mark.parametrize(("ledger_format", "dealers", "bits"), [(7, 1, 32), (8, 1000, 53)])
def test_no_two_cells_have_one_number_and_receipts_keep_it(ledger_format, dealers, bits):
    terms = Parties(3, makers=[f"m{at}" for at in range(400)]).round(least_phones=3, most_phones=4).terms
    each = [Dealer(terms, ledger_format) for _ in range(dealers)]
    cells = [each[at % dealers].cell("m0", 0, 0, uses_kit=at % 3 == 0) for at in range(10_000)]
    assert len(set(cells)) == len(cells) and 0 < min(cells) <= max(cells) <= 2**bits
    layers = [(CountedLayer(0, 0, 1, 0, 0, cell=cell),) for cell in cells[:9]]
    receipts = [Receipt(1, "m0", f"p{at}", "00", 1, Profile(1), own) for at, own in enumerate(layers)]
    stored = receipt_table.Table.of(receipts).encode()
    assert list(receipt_table.decode(stored)) == receipts and (b"high_sums" in stored) == (ledger_format > 7)


def test_thousands_of_cells_are_stored_in_few_parts():
    sums, stored = CellSums(4, 8, 9), {}
    for cell in [*range(1, 3001), 7]:
        sums.add(update(cell, bytes(4096)))
        stored |= sums.parts()
    total = total_of(stored.values(), 4)
    assert len(stored) < 9 + 100 and (total.phones(range(1, 3001)), total.phones([7])) == (3001, 2)


@pytest.mark.parametrize("layers", [100, 600, MAX_LAYERS])
def test_a_model_of_many_layers_lists_no_more_parts_than_the_largest_plain_one(layers):
    """`tests/aggregator/test_commit_size.py` shows that so many fit a commit, and a replay."""
    sums, stored, rng, due = CellSums(4, 8, 40, layers=layers), {}, random.Random(0), Counter()
    for cell in (rng.randint(1, 300) for _ in range(600)):
        sums.add(update(cell, rng.randbytes(4096)))
        due[cell] += 1
        stored |= {
            at: part._replace(data=memoryview(bytes(sums.checked(at, part).data)))
            for at, part in sums.parts().items()
        }
    total, live = total_of(stored.values(), 4), total_of(sums.whole(), 4)
    assert layers * len(stored) <= MAX_LAYERS * MOST_PARTS
    assert {cell: total.phones([cell]) for cell in due} == due
    assert all(list(map(bytes, total._codes[cell])) == list(map(bytes, live._codes[cell])) for cell in due)


@pytest.mark.parametrize("folder", ["", "missing"])
@pytest.mark.parametrize("spare_bytes", [0, 4 * MEGABYTE, 1e9])
def test_stored_live_and_forwarded_sums_hold_each_update_once(spare_bytes, folder, tmp_path):
    spill.after(spare_bytes, str(tmp_path / folder))
    values, rng = MEGABYTE // 4, random.Random(0)
    sums, stored = CellSums(values, 8, 3, pooled_bytes=2 * values), {}
    due, phones = defaultdict(lambda: bytearray(values)), Counter()
    for commit in range(30):
        batch = [update(1 + commit + rng.randrange(6), rng.randbytes(values)) for _ in range(5)]
        for one in batch:
            arithmetic.fold(due[one.counted.cell], one.values[0][0], 8)
            phones[one.counted.cell] += 1
        fewer = merged(batch, 8)
        assert len(fewer) == len({one.counted.cell for one in batch})
        assert sum(one.counted.weight for one in fewer) == 15
        sums.add(*fewer)
        stored |= {at: part._replace(data=memoryview(bytes(part.data))) for at, part in sums.parts().items()}
    for parts in stored.values(), sums.whole(), total_of(sums.whole(), values).parts(False):
        total = total_of(parts, values)
        assert {cell: total.phones([cell]) for cell in due} == phones
        assert all(bytes(total.codes([cell])) == codes for cell, codes in due.items())


def test_full_cells_beyond_the_spare_memory_leave_the_process(tmp_path):
    spill.after(8 * MEGABYTE, str(tmp_path))
    sums, codes = CellSums(MEGABYTE, 8, 1), os.urandom(MEGABYTE)
    for cell in range(1, 41):
        sums.add(update(cell, codes))

    def files():
        return [one for one in psutil.Process().memory_maps() if one.path.startswith(str(tmp_path))]

    assert sum(one.size for one in files()) >= (39 - 8) * MEGABYTE and not any(one.rss for one in files())
    del sums
    assert not files() and not spill._room.lent
