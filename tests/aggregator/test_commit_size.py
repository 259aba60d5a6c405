import dataclasses

import pytest

from layerfold.aggregator.closing import replay
from layerfold.aggregator.counting import pending, sealed_scores
from layerfold.learning.sums import MOST_PARTS
from layerfold.models.checkpoint import MAX_LAYERS
from layerfold.protocol import names, receipt_table, records, scores
from layerfold.protocol.learning_settings import MAX_WEIGHT
from layerfold.protocol.messages import CountedLayer, Profile, Receipt
from layerfold.protocol.update import MAX_EXAMPLES
from layerfold.storage import transactions
from layerfold.storage.interfaces import Snapshot
from layerfold.trust.seal import SealKey
from tests.storage.rig import Rig

COMMIT = names.SumName(10**7, "f" * 16, 10**6)
PART = records.Part(MAX_LAYERS, names.sum_file(COMMIT, MAX_LAYERS, 9999, b""), "<i4", 60, sealed=True)
COUNT = records.Count(10**7, 10**7 * MAX_WEIGHT)


def longest_receipt(layers):
    counted = CountedLayer(MAX_LAYERS, 1.2345678901234567e-05, MAX_WEIGHT, 1.2345678901234567e-05, 60)
    profile = Profile(65_535, 65_535, 7)
    who, report = ("m" * 64, "p" * 64, "d" * 96), scores.pack({}, padded=True)
    return Receipt(COMMIT.round, *who, MAX_EXAMPLES, profile, (counted,) * layers, scores=report)


def holds(parts, lacks=()):
    share = records.Share(COMMIT.incarnation, MAX_LAYERS, COMMIT.sequence, COUNT, (PART,) * parts, lacks)
    shares = dict.fromkeys(range(MAX_LAYERS), share)
    return transactions.holds(COMMIT.incarnation, [COUNT] * MAX_LAYERS, shares, shares, 1)


@pytest.mark.parametrize("kind", ["etcd", "sqlite"])
async def test_the_largest_commit_that_a_tally_admits_and_the_largest_replay_fit_the_ledger(tmp_path, kind):
    async with Rig(tmp_path, 1, ledger=kind) as rig:
        for layers in 1, 8, MAX_LAYERS:
            receipt = longest_receipt(layers)
            # The bound is checked before an update is added, so the last may be as large as any.
            receipts = [receipt] * ((pending.MAX_UNLISTED_BYTES - 1) // receipt_table.most_bytes(receipt))
            receipts.append(longest_receipt(MAX_LAYERS))
            log, stored = names.log_file(COMMIT, 0, b""), holds(MOST_PARTS)
            table = receipt_table.Table.of(
                receipts, sealed_scores.of(receipts, SealKey(bytes(32)).for_round(1))
            )
            commit = transactions.commit(Snapshot(0, {}), {}, COMMIT, 0, table, stored, log)
            assert await rig.ledger.write(dataclasses.replace(commit, guards={}))
        stored = holds(2 * MOST_PARTS, (COMMIT.sequence,) * (replay.MOST_LACKS // MAX_LAYERS))
        replayed = transactions.replay(Snapshot(0, {}), {}, {"log": 0}, COMMIT.incarnation, stored)
        assert await rig.ledger.write(dataclasses.replace(replayed, guards={}))
