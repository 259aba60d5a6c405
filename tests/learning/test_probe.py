import numpy as np
import pytest

from layerfold.learning import fixed_point, probe
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.update import UpdateFormat
from tests.kit.bodies import encode_update

SMALL = Layer("small", (TensorSpec("a", (3, 15)), TensorSpec("none", (0,)), TensorSpec("b", (7,))))
LARGE = Layer("large", (TensorSpec("a", (301, 257)), TensorSpec("b", (5,)), TensorSpec("c", (256, 512))))


def agreement(layer, meter, delta, wire="float32", field="agreement"):
    layout = Layout((layer,))
    update = UpdateFormat(layout, 1).parse(encode_update(layout, {0: delta}, 1, wire))
    return getattr(fixed_point.scale(0, update.layers[0], 1, 1.0, meter).counted, field) / probe.ONE


@pytest.mark.parametrize("wire", ["float32", "bfloat16", "int8", "int4", "factored"])
@pytest.mark.parametrize("layer", [SMALL, LARGE])
def test_the_agreement_is_the_cosine_with_the_traces_signs_in_every_wire_type(layer, wire):
    trace, noise = np.random.default_rng(0).standard_normal((2, layer.size), np.float32)
    meter = probe.Meter(layer, probe.take(layer, trace, noise, noise))
    for delta in trace, noise - trace / 4, np.sign(trace):
        for field, along in ("agreement", trace), ("recent_agreement", noise):
            cosine = delta @ np.sign(along) / np.linalg.norm(delta) / layer.size**0.5
            assert agreement(layer, meter, delta, wire, field) == pytest.approx(cosine, abs=0.025)
    assert agreement(layer, meter, 0 * trace, wire) == 0
    assert agreement(layer, meter, noise) == pytest.approx(
        noise @ meter.direction() / np.linalg.norm(noise), abs=1e-4
    )


def test_a_trace_that_is_nearly_known_tells_nothing_of_the_sample():
    trace = np.random.default_rng(0).standard_normal(LARGE.size, np.float32)
    real, guessed = (probe.take(LARGE, each, trace, trace) for each in (trace, np.nextafter(trace, 1)))
    sampled = [probe.Meter(LARGE, each).direction() != 0 for each in (real, guessed)]
    assert len(real.signs) == 2048 and (sampled[0] & sampled[1]).sum() < 0.15 * sampled[0].sum()
