"""Exporting and checking a kit. None of this needs the library."""

import dataclasses
import itertools
import re
from pathlib import Path

import numpy as np
import onnx
import pytest
import torch
from msgspec.structs import replace

from layerfold.client.training import load_weights
from layerfold.errors import LayerfoldError
from layerfold.kit import limits
from layerfold.kit.making import make_kit
from layerfold.kit.plan import Product
from layerfold.kit.reference import Reference
from layerfold.protocol.layout import TensorSpec
from layerfold.sim.standin import model as standin

SHAPE = standin.Shape(width=16, blocks=3, words=40, context=12, heads=2)


def made(change=lambda module, tokens, logits: logits, before=lambda module: None):
    module = standin.StandIn(SHAPE)
    checkpoint = standin.checkpoint(module)
    before(module)

    def logits_of(tokens):
        return change(module, tokens, module(tokens))

    return make_kit(module, logits_of, checkpoint.layout, checkpoint.tensors, window=SHAPE.context)


def test_a_kit_has_the_same_bytes_every_time_and_holds_no_path_and_no_weight():
    kit, error = (first := made()).kit, first.error
    data = kit.encode()
    assert data == made().kit.encode() and error < 1e-5
    assert b".py" not in data and not kit.base
    assert not any(
        each.detach().numpy().tobytes()[:32] in data
        for each in standin.StandIn(SHAPE).parameters()
        if each.dim() == 2
    )


def test_blocks_share_their_graphs_and_every_matrix_is_left_to_the_phone():
    *_, one, other, _ = made().kit.plan.blocks
    assert [getattr(step, "graph", None) for step in one] == [getattr(step, "graph", None) for step in other]
    assert sum(isinstance(step, Product) for step in one) == 4


def in_a_block(change):
    """`change(module, stream)` runs on the first block's output."""
    return lambda module: module.blocks[0].mlp_out.register_forward_hook(
        lambda _, __, out: change(module, out)
    )


@pytest.mark.parametrize(
    "change",
    [
        pytest.param(
            lambda _, stream: stream * (1 + stream.flatten()[0].item()), id="branches on the tokens"
        ),
        pytest.param(
            lambda m, stream: stream * m.blocks[0].mlp_in.weight.sum().item(), id="reads a weight as a number"
        ),
        pytest.param(lambda _, stream: stream + stream.mean(1, keepdim=True), id="looks at later tokens"),
    ],
)
def test_a_kit_that_would_train_wrongly_is_refused(change):
    with pytest.raises(LayerfoldError, match=r"on other tokens and weights .* is off by"):
        made(before=in_a_block(change))


def test_a_model_that_phones_cannot_run_is_refused_in_a_sentence():
    with pytest.raises(LayerfoldError, match="cannot have a kit: it needs the operator Atan"):
        made(before=in_a_block(lambda _, stream: stream.atan()))
    with pytest.raises(LayerfoldError, match=r"cannot have a kit: its logits come from aten\.relu"):
        made(lambda module, tokens, logits: logits.relu())
    with pytest.raises(LayerfoldError, match="cannot have a kit: it could not be exported") as refusal:
        made(before=in_a_block(lambda _, stream: stream + torch.special.bessel_j0(stream.detach())))
    assert len(str(refusal.value)) < 500


def test_the_module_is_left_with_the_weights_that_it_was_given():
    module = standin.StandIn(SHAPE, seed=1)
    checkpoint = standin.checkpoint(standin.StandIn(SHAPE))
    make_kit(module, module, checkpoint.layout, checkpoint.tensors, window=2)
    for name, tensor in module.state_dict().items():
        np.testing.assert_array_equal(tensor, checkpoint.tensors[name])


def test_a_tiny_epsilon_is_not_taken_for_zero():
    def normalised(_, stream):
        nothing = stream - stream.detach().clone()
        return stream + 1e-6 * nothing * (nothing.square().mean(-1, keepdim=True) + 1e-9).rsqrt()

    assert made(before=in_a_block(normalised)).error < 1e-5


def test_triangular_solves_and_searches_are_rewritten():
    def mixed(_, stream):
        solved = torch.linalg.solve_triangular(stream @ stream.mT, stream, upper=False, unitriangular=True)
        return solved + torch.searchsorted(torch.linspace(-1, 1, 5), stream.detach(), right=True)

    assert made(before=in_a_block(mixed)).error < 1e-4


@pytest.mark.parametrize("is_wrong", [False, True])
def test_rounding_that_the_trainer_shares_is_allowed_and_nothing_more(is_wrong):
    def coarse(module, stream):
        fault = 1 + 0.03 * is_wrong * (stream.shape[1] < SHAPE.context)
        wide = (50 * stream).detach()
        nothing = wide.tanh() - 2 * (2 * wide).sigmoid() + 1
        return stream * (fault if is_wrong else 1 + 1e5 * nothing)

    if is_wrong:
        with pytest.raises(LayerfoldError, match=r"0\.3% is allowed"):
            made(before=in_a_block(coarse))
    else:
        assert 0.003 < made(before=in_a_block(coarse)).error < 0.03


def test_a_stored_buffer_comes_from_the_version_and_not_from_the_kit():
    module, name = standin.StandIn(SHAPE), "expert_bias"
    checkpoint = standin.checkpoint(module)
    module.register_buffer(name, torch.zeros(SHAPE.width))
    in_a_block(lambda own, stream: stream + own.expert_bias)(module)
    layout = replace(checkpoint.layout, frozen=(*checkpoint.layout.frozen, TensorSpec(name, (SHAPE.width,))))
    old, new = ({**checkpoint.tensors, name: np.arange(SHAPE.width, dtype=np.float32) * n} for n in (0, 1))
    kit, batch = make_kit(module, module, layout, old, window=SHAPE.context).kit, torch.arange(13)[None]
    load_weights(module, layout, new)
    loss = torch.nn.functional.cross_entropy(module(batch[:, :-1])[0], batch[0, 1:])
    assert Reference(kit, new).run(batch.numpy())[0] == pytest.approx(float(loss), abs=1e-5)


def test_a_constant_that_a_recurrence_repeats_is_stored_once():
    def recurrence(_, stream):
        states = itertools.accumulate(
            (stream[:, n] for n in range(stream.shape[1])), lambda a, b: a.tanh() + b
        )
        return torch.stack([*states], 1)

    for data in made(before=in_a_block(recurrence)).kit.graphs.values():
        constants = onnx.load_from_string(data).graph.initializer
        assert len({(*each.dims, each.data_type, each.raw_data) for each in constants}) == len(constants)


@pytest.mark.parametrize(
    "name", ["MOST_PLACES", "MOST_SLOTS", "MOST_SLOT_VALUES", "LONGEST_SIDE", "MOST_VALUES", "MOST_BYTES"]
)
def test_a_kit_that_passes_a_limit_of_the_library_is_refused(name, monkeypatch):
    monkeypatch.setattr(limits, name, 10)
    with pytest.raises(LayerfoldError, match="and the phone library takes 10"):
        made()


def test_the_limits_are_the_librarys_own():
    source = "".join(path.read_text() for path in (Path(__file__).parents[2] / "phone/src").glob("*.*"))
    for name in filter(str.isupper, vars(limits)):
        found = re.findall(rf"\b{name} = ([\d']+)(?: << (\d+))?", source)
        assert getattr(limits, name) in {
            int(base.replace("'", "")) << int(shift or 0) for base, shift in found
        }


def test_a_kit_is_checked_in_an_arena_as_small_as_a_phones():
    kit, make = made().kit, onnx.helper.make_node
    graph = (model := onnx.load_from_string(kit.graphs["forward/0"])).graph
    for name, value in ("nought", np.float32(0)), ("size", limits.MOST_ARENA_BYTES // 4 + 1):
        graph.initializer.append(onnx.numpy_helper.from_array(np.array([value]), name))
    last = graph.node.pop()
    graph.node.extend([make("Expand", ["nought", "size"], ["many"]), make("ReduceMax", ["many"], ["one"])])
    graph.node.append(make("Add", [last.input[0], "one"], last.output))
    greedy = dataclasses.replace(kit, graphs={**kit.graphs, "forward/0": model.SerializeToString()})
    with pytest.raises(Exception, match="Available memory"):
        Reference(greedy, standin.checkpoint(standin.StandIn(SHAPE)).tensors).run(np.arange(13)[None])
