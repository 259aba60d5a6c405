"""Receipts in columns, held against plain lists of receipts."""

from collections import defaultdict

import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from layerfold.aggregator.counting import sealed_scores
from layerfold.aggregator.state import archive
from layerfold.errors import LayerfoldError
from layerfold.models.checkpoint import MAX_LAYERS
from layerfold.protocol import names, receipt_table
from layerfold.protocol.learning_settings import MAX_WEIGHT
from layerfold.protocol.messages import CountedLayer, Profile, Receipt
from layerfold.protocol.receipt_table import Table
from layerfold.protocol.receipts import statement
from layerfold.protocol.tickets import phone_key
from layerfold.protocol.update import MAX_EXAMPLES
from layerfold.trust.seal import SealKey, sealed_bytes

SEAL = SealKey(bytes(32)).for_round(7)
LAYERS = st.builds(
    CountedLayer,
    st.integers(0, MAX_LAYERS - 1),
    st.floats(0, 1e300),
    st.integers(1, MAX_WEIGHT),
    st.floats(0, 2.0**100, width=32),
    st.integers(0, 63),
    st.integers(-10_000, 10_000),
    st.integers(-10_000, 10_000),
)


@st.composite
def a_receipt(draw):
    digest = draw(
        st.sampled_from([16, 32, 40, 48]).flatmap(lambda n: st.binary(min_size=n, max_size=n))
    ).hex()
    return Receipt(
        7,
        draw(st.sampled_from(["a", "a-b", "ab", "b"])),
        draw(st.text("abc019._-", min_size=1, max_size=64)),
        digest,
        draw(st.integers(1, MAX_EXAMPLES)),
        Profile(draw(st.integers(1, 65_535)), draw(st.integers(0, 65_535)), draw(st.integers(0, 7))),
        tuple(draw(st.lists(LAYERS, min_size=1, max_size=8, unique_by=lambda one: one.layer))),
        blinded=digest if len(digest) > 64 else "",
        scores=draw(st.binary(max_size=60)),
    )


RECEIPTS = st.lists(a_receipt(), max_size=12, unique_by=lambda one: (one.maker, one.phone))


def as_answers(receipts):
    return [replace(one, scores=b"") for one in receipts]


def reports_of(receipts):
    found = defaultdict(list)
    for one in receipts:
        found[one.maker] += [one.scores] * bool(one.scores)
    return {maker: sorted(reports) for maker, reports in found.items() if reports}


@given(RECEIPTS)
def test_a_commit_gives_back_every_receipt_and_report_within_its_bound(receipts):
    data = Table.of(receipts, sealed_scores.of(receipts, SEAL)).encode()
    table = receipt_table.decode(memoryview(data))
    assert list(table) == as_answers(receipts)
    assert [table.find(phone_key(one.maker, one.phone)) for one in receipts] == as_answers(receipts)
    assert table.find("a/absent!") is None
    assert sealed_scores.opened([table], SEAL) == reports_of(receipts)
    assert not sealed_scores.opened([table], SealKey(bytes([1] * 32)).for_round(7))
    assert len(data) <= 128 + sum(map(receipt_table.most_bytes, receipts))


@given(RECEIPTS)
def test_a_commit_of_an_earlier_release_reads_the_same(receipts):
    def sealed(one):
        SEAL.close(one.scores, memoryview(into := bytearray(sealed_bytes(len(one.scores)))))
        return replace(one, scores=bytes(into))

    table = receipt_table.decode(memoryview(msgspec.json.encode(list(map(sealed, receipts)))))
    assert list(table) == as_answers(receipts)
    assert sealed_scores.opened([table], SEAL) == reports_of(receipts)


@given(RECEIPTS, st.integers(0, 12), st.integers(1, 5), st.randoms())
def test_a_rounds_files_and_statements_do_not_depend_on_its_commits(receipts, cut, size, rng):
    shuffled = rng.sample(receipts, len(receipts))
    whole = Table.joined(7, [Table.of(shuffled[:cut]), Table.of(shuffled[cut:])])
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(archive, "RECEIPTS_A_SHARD", size)
        shards = archive.encode_shards(whole)
        assert shards == archive.encode_shards(Table.joined(7, [Table.of(receipts)]))
    expected = [[] for _ in shards]
    for one in sorted(as_answers(receipts), key=lambda one: phone_key(one.maker, one.phone)):
        key = phone_key(one.maker, one.phone)
        place = int(names.digest(key.encode())[:8], 16) % len(shards)  # as every release has placed it
        assert archive.shard_of(key, len(shards)) == place
        expected[place].append(one)
    assert [list(receipt_table.decode(shard)) for shard in shards] == expected
    makers = {one.maker for one in receipts}
    assert sorted(map(sorted, whole.statements().values())) == sorted(
        sorted(statement(one) for one in receipts if one.maker == maker) for maker in makers
    )
    for maker in (*makers, "nobody"):
        assert list(whole.of_maker(maker)) == [one for one in as_answers(shuffled) if one.maker == maker]
    assert list(whole.taken(np.zeros(0, np.int64))) == []


def test_a_later_format_is_refused_by_name():
    later = msgspec.msgpack.encode({"format": receipt_table.FORMAT + 1, "rows": "anything"})
    with pytest.raises(LayerfoldError, match="format 3"):
        receipt_table.decode(later)
