"""What learning reads from a maker's buckets is what it would have read from the same phones unmasked."""

from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest
from blake3 import blake3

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


def trained(layer):
    shape, rng = LAYOUT.layers[layer], np.random.default_rng(1)
    settings = RoundSettings(quorum=2, learning=LearningSettings(first_clip=3.0))
    server = Server(LAYOUT, [np.zeros(one.size, np.float32) for one in LAYOUT.layers], settings)
    for coherence in 0.9, 0.01:  # The trace and the last mean then differ.
        deltas = [made_up_delta(rng, shape.size, coherence=coherence) for _ in range(10)]
        server.close([server.count("acme", Profile(2), 1, {layer: one}) for one in deltas])
    return server


@pytest.mark.parametrize("layer", [0, 1], ids=["sampled whole", "sampled in part"])
def test_a_makers_norm_and_agreements_under_masks_are_those_of_its_phones_unmasked(layer):
    shape, server = LAYOUT.layers[layer], trained(layer)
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


def opened_with(first, suspects):
    """Acme has four buckets. `first` plays the 20 phones that arrive first."""
    server, parties = trained(0), Parties(3, ("acme", "bolt", "core"))
    operator = Operator(parties, parties.round(layout=LAYOUT), LAYOUT, aggregators=1)
    first(operator)
    for maker, phones in ("acme", 60), ("bolt", 40), ("core", 20):
        operator.play(maker, phones, [0], coherence=0.01)
    buckets, cells = cells_of(operator, 0)
    server.policy.suspects = suspects
    given = operator.frames[0], buckets, cells, server.policy, LAYOUT.layers[0], operator.shares(0)
    return operator, buckets, cells, unmasking.unmask(operator.round, 0, *given)


@pytest.mark.parametrize("times", [9, -9])
@pytest.mark.parametrize("suspects", [set(), {"acme"}])
def test_a_suspects_turned_bucket_leaves_the_mean_the_hash_and_its_makers_figures(times, suspects):
    def first(operator, prepare=arithmetic.Frame.prepare):
        with mock.patch.object(arithmetic.Frame, "prepare", lambda *given: times * prepare(*given)):
            operator.play("acme", 1, [0], coherence=1)
        operator.play("acme", 19, [0], coherence=0.01)

    operator, buckets, cells, found = opened_with(first, suspects)
    if not suspects:
        assert not found.opening.dropped
        return
    [turned], [dropped] = [one for one in buckets if "p0" in one.roll.phones], found.opening.dropped
    assert (dropped.why, list(dropped.cells)) == ("turned", unmasking.cells_of(turned))
    kept = [one.deltas[0] for one in operator.sent.values() if one.phone not in turned.roll.phones]
    assert np.linalg.norm(found.mean - np.mean(kept, axis=0)) < 0.1 * np.linalg.norm(found.mean)
    left = [cell for one in buckets if one is not turned for cell in unmasking.cells_of(one)]
    assert found.total_hash == blake3(cells.codes(left)).hexdigest()
    acme, bolt = (found.opening.makers[maker] for maker in ("acme", "bolt"))
    assert acme.phones == 80 - turned.size and abs(acme.agreement - bolt.agreement) < 0.02 * probe.ONE
    assert found.opening.spoiled == ("acme",)


def test_a_suspects_bucket_of_longer_deltas_is_applied():
    *_, found = opened_with(lambda its: its.play("acme", 20, [0], norm=2.5, coherence=0.01), {"acme"})
    assert not found.opening.dropped and found.opening.phones == 140
