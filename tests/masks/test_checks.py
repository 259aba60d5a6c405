"""The check of a masked sum adds as the codes do, and notices what a disk does to them."""

import random

import numpy as np
import pytest
from blake3 import blake3
from xxhash import xxh3_128

from layerfold.aggregator.masking import checks
from layerfold.aggregator.masking.cells import CellSums, CellTotals
from layerfold.errors import Unavailable
from layerfold.learning.fixed_point import Scaled
from layerfold.masks import arithmetic, body
from layerfold.protocol.messages import CountedLayer
from layerfold.support import spill
from tests.kit import masks_twin

PAGE = 4096
EVERY_WIDTH = pytest.mark.parametrize("bits", range(8, 17))


@EVERY_WIDTH
@pytest.mark.parametrize("values", [1, 30_000, 61 * 1024, 100_000, 61 * 4096, 600_000])
def test_the_check_of_a_sum_is_the_sum_of_the_checks(bits, values):
    rng, total = random.Random(0), bytearray(arithmetic.code_bytes(values, bits))
    sent = [rng.randbytes(len(total)), b"\xff" * len(total), rng.randbytes(len(total))]
    for codes in sent:
        arithmetic.fold(total, codes, bits)
    assert checks.of(total, bits) == checks.added((checks.of(codes, bits) for codes in sent), bits)


@EVERY_WIDTH
def test_flipped_bits_lost_pages_and_swapped_neighbours_change_it(bits):
    rng = random.Random(bits)
    sound = rng.randbytes(arithmetic.code_bytes(600_000, bits))
    for at in 0, len(sound) - 2 * PAGE, *(rng.randrange(len(sound) // PAGE - 2) * PAGE for _ in range(30)):
        first, second = sound[at : at + PAGE], sound[at + PAGE : at + 2 * PAGE]
        flipped = (int.from_bytes(second) ^ 1 << rng.randrange(8 * PAGE)).to_bytes(PAGE)
        for pages in first + flipped, first + bytes(PAGE), second + first:
            assert checks.of(sound[:at] + pages + sound[at + 2 * PAGE :], bits) != checks.of(sound, bits)


def test_a_file_that_changes_after_its_check_is_not_opened_and_no_other_is_made(monkeypatch, tmp_path):
    monkeypatch.setattr(spill, "_room", spill._Room())
    spill.after(0, str(tmp_path))
    codes = memoryview(random.Random(0).randbytes(values := 1 << 19))
    sums, total = CellSums(values, 8, 1), CellTotals(values, 8)
    for cell in 1, 2:
        sums.add(Scaled(CountedLayer(0, 0, 1, 0, 0, cell=cell), [(codes, values, 1.0)], 1))
    total.add(in_a_file := sums.whole()[-1])
    assert total.sift({1: checks.Held(1, checks.of(codes, 8))})
    opened = total.codes([1])
    in_a_file.data[PAGE] ^= 1
    assert opened == codes and not spill._room.lent
    with pytest.raises(Unavailable, match="scratch_dir"):
        total.codes([1])
    assert (kept := spill.buffer(values)) and not spill.is_a_file(kept)


@EVERY_WIDTH
@pytest.mark.parametrize("values", [1, 61 * 512 + 1, 200_000])
def test_one_pass_gives_the_hashes_and_the_checks_that_the_ledger_has_always_held(bits, values):
    rng, size_bytes = random.Random(values), arithmetic.code_bytes(values, bits)
    data = memoryview(rng.randbytes(192 + 2 * size_bytes))
    codes = {3: data[192:][:size_bytes], 5: data[192 + size_bytes :]}
    drawn = b"\xff" * 61 * 64 + blake3(b"layerfold checks 1").digest(7 * 61 * 64)
    subsets = masks_twin.unpacked(np.frombuffer(drawn, np.uint8), 1).reshape(8, -1)

    def check(own):
        each = masks_twin.unpacked(np.frombuffer(own, np.uint8), bits)
        return np.array([each @ np.resize(one, len(each)) % 2**bits for one in subsets], "<u2").tobytes()

    checksums = b"".join(map(body.checksum, codes.values()))
    due = xxh3_128(data).hexdigest(), checksums, {layer: check(own) for layer, own in codes.items()}
    assert checks.read(data, body.Upload(None, None, codes, None), bits)[1:] == due
