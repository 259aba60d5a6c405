"""What learning reads from a maker's buckets is what it would have read from the same phones unmasked."""

from types import SimpleNamespace

import numpy as np
import pytest

from benchmarks.server import Server
from layerfold.aggregator.masking import unmasking
from layerfold.learning import probe
from layerfold.masks import arithmetic
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.learning_settings import LearningSettings
from layerfold.protocol.messages import Profile
from layerfold.protocol.settings import RoundSettings
from tests.kit.masked import Operator, Parties, made_up_delta

LAYOUT = Layout(tuple(Layer(f"l{rows}", (TensorSpec(f"w{rows}", (rows, 96)),)) for rows in (70, 300)))


def cells_of(operator, layer):
    """Names the operator's cells by numbers, as servers do."""
    buckets, sums, sizes = [], [], []
    for bucket in operator.plan().buckets[layer]:
        keys = [(layer, bucket.maker, name) for name in bucket.cells]
        buckets.append(bucket._replace(cells=tuple(map(str, range(len(sums), len(sums) + len(keys))))))
        sums += [operator.sums[key] for key in keys]
        sizes += [len(operator.cells[key]) for key in keys]

    def codes(cells):
        total = bytearray(operator.round.code_bytes(layer))
        for cell in cells:
            arithmetic.fold(total, sums[cell], operator.round.terms.bits)
        return total

    return buckets, SimpleNamespace(codes=codes, phones=lambda cells: sum(sizes[one] for one in cells))


@pytest.mark.parametrize("layer", [0, 1], ids=["sampled whole", "sampled in part"])
def test_a_makers_norm_and_agreements_under_masks_are_those_of_its_phones_unmasked(layer):
    shape, rng = LAYOUT.layers[layer], np.random.default_rng(1)
    settings = RoundSettings(quorum=2, learning=LearningSettings(first_clip=3.0))
    server = Server(LAYOUT, [np.zeros(one.size, np.float32) for one in LAYOUT.layers], settings)
    for coherence in 0.9, 0.01:  # The trace and the last mean then differ.
        deltas = [made_up_delta(rng, shape.size, coherence=coherence) for _ in range(10)]
        server.close([server.count("acme", Profile(2), 1, {layer: one}) for one in deltas])
    operator = Operator(parties := Parties(3), parties.round(layout=LAYOUT), LAYOUT)
    operator.play("acme", 12, [layer], coherence=0.3).play("bolt", 40, [layer], norm=0.5, coherence=0.02)

    given = operator.frames[layer], *cells_of(operator, layer), server.policy, shape, operator.shares(layer)
    pooled = unmasking.unmask(operator.round, layer, *given).opening.makers

    for maker in "acme", "bolt":
        sent = (one.deltas for one in operator.sent.values() if one.maker == maker)
        plain = [server.count(maker, Profile(2), 1, deltas).layers[0] for deltas in sent]
        assert pooled[maker].norm == pytest.approx(np.median([one.norm for one in plain]), rel=0.01)
        for figure in "agreement", "recent_agreement":
            due = np.mean([getattr(one, figure) for one in plain])
            assert getattr(pooled[maker], figure) == pytest.approx(due, abs=0.002 * probe.ONE)
    assert pooled["acme"].agreement > 0.2 * probe.ONE
