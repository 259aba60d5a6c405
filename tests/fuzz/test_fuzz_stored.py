"""Seeded changes to logs and lists of receipts. A hash or a checksum would catch these first."""

import os
import random
import struct

import numpy as np
import pytest

from layerfold.aggregator.counting import log
from layerfold.errors import LayerfoldError
from layerfold.learning.fixed_point import Scaled
from layerfold.learning.sums import RunningSum, Summed, squeezed
from layerfold.protocol import receipt_table
from layerfold.protocol.messages import CountedLayer, Profile, Receipt
from layerfold.trust.seal import SealKey, new_salt
from tests.kit.mutations import mangled

RUNS = 50 * int(os.environ.get("LAYERFOLD_FUZZ_RUNS", 40))
COUNTED = CountedLayer(0, 1.5, 3, 2.0, 1, 0, 7)
SEAL = SealKey(bytes(32)).for_round(7)


@pytest.mark.parametrize("seal", [SEAL, SEAL.salted(new_salt())], ids=["plain lengths", "masked lengths"])
def test_a_changed_log_folds_no_record_that_was_not_written(seal):
    def folded(data):
        for one in log.read(data, seal, None, (0, 1)):
            RunningSum(10).add(one) if isinstance(one, Scaled) else RunningSum(10).add_summed(one)
            yield one

    values, integers = (memoryview(np.arange(10, dtype=kind).tobytes()) for kind in (np.float32, np.int32))
    written = [Scaled(COUNTED, [(values, 10, 1.0)], 18), Summed(1, 2, 3, 0, 9, squeezed(integers))]
    sound = b""
    for record in map(log.Record, written):
        record.write(seal, room := memoryview(bytearray(record.size_bytes)))
        sound += room
    assert list(folded(sound)) == written
    # Values of no bytes pass any seal, so it is the fold that must refuse them.
    head_bytes, _ = struct.unpack("<QQ", seal.masked(sound[:16], sound[16:]))
    with pytest.raises(ValueError):
        list(folded(seal.masked(struct.pack("<QQ", head_bytes, 0), sound[16:]) + sound[16:][:head_bytes]))
    rng, refused = random.Random(0), 0
    for _ in range(RUNS):
        try:
            assert all(one in written for one in folded(mangled(sound, rng)))
        except (LayerfoldError, ValueError, IndexError, struct.error):
            refused += 1
    assert refused > RUNS / 2


def test_a_changed_list_of_receipts_is_read_or_refused():
    receipts = [Receipt(7, "acme", f"p{n}", "ab" * 32, 5, Profile(2), (COUNTED,)) for n in range(3)]
    sound, rng, refused = receipt_table.Table.of(receipts).encode(), random.Random(0), 0
    assert list(receipt_table.decode(sound)) == receipts
    for _ in range(RUNS):
        try:
            table = receipt_table.decode(data := mangled(sound, rng))
        except (LayerfoldError, ValueError):
            refused += 1
        else:
            assert table.rows.nbytes + table.cells.nbytes + len(table) <= len(data)
    assert refused
