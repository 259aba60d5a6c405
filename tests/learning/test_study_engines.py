"""The studies take each phone's gradient and the round's total by short cuts, which must be right."""

import shutil

import numpy as np
import pytest

torch = pytest.importorskip("torch")
transformers = pytest.importorskip("transformers")

from benchmarks.study import subjects  # noqa: E402
from benchmarks.study.autograd import Autograd, through_codes  # noqa: E402
from benchmarks.study.engine import Terms  # noqa: E402
from benchmarks.study.kernel import Kernel  # noqa: E402
from layerfold.client.training import Trainer  # noqa: E402
from layerfold.protocol.weights import split  # noqa: E402
from layerfold.sim.standin.model import Shape, StandIn  # noqa: E402

SMALL = {"vocab_size": 64, "hidden_size": 32, "num_hidden_layers": 4, "num_attention_heads": 2}
SHAPES = {
    "narrow": Shape(width=16, blocks=3, words=64, context=16, heads=2),
    "wide": Shape(width=128, blocks=2, words=64, context=32, heads=2),
}
PHONES = 19


def causal_model(kind):
    torch.manual_seed(0)
    config = transformers.AutoConfig.for_model(kind, **SMALL, intermediate_size=32)
    return transformers.AutoModelForCausalLM.from_config(config)


def stand_in(name):
    """No neuron is near its kink, where bfloat16 would switch it, and no gain or bias is as it starts."""
    if not shutil.which("gcc"):
        pytest.skip("the studies' kernel needs gcc")
    module, rng = StandIn(SHAPES[name]).requires_grad_(False), np.random.default_rng(0)
    for key, parameter in module.named_parameters():
        if "norm" in key:
            parameter += torch.tensor(rng.normal(0, 0.2, parameter.shape))
    for block in module.blocks:
        block.mlp_norm.weight[0], block.mlp_norm.bias[0] = 0.1, 4
        block.mlp_in.weight[:, 0] = torch.tensor(rng.choice([-1, 1], len(block.mlp_in.weight)))
        block.mlp_out.weight *= 0.3
        block.attention_in.weight *= 2
    return module.requires_grad_(True)


def loaded(engine):
    for layer, flat in enumerate(engine.by_layer(engine.weights)):
        engine.load(layer, flat)
    return engine


def own_gradients(engine, tokens):
    return [[each.copy() for each in engine.by_layer(engine.sum(row[None]))] for row in tokens]


def assert_close(found, wanted, share):
    assert np.linalg.norm(found - wanted) <= share * np.linalg.norm(wanted)


@pytest.mark.parametrize("name", SHAPES)
def test_the_kernel_gives_pytorchs_loss_and_gradients(name):
    module = stand_in(name)
    kernel = loaded(Kernel(module))
    kernel.embedding_total = np.zeros_like(kernel.embedding)
    tokens = np.random.default_rng(0).integers(64, size=(5, 1, kernel.context + 1))
    losses = torch.stack([module.loss(torch.tensor(row)) for row in tokens])
    (-losses.sum()).backward()
    assert kernel.losses(tokens) == pytest.approx(losses.tolist(), rel=1e-3)
    for layer, flat in zip(kernel.layout.layers, kernel.by_layer(kernel.sum(tokens)), strict=True):
        for key, found in split(layer, flat).items():
            assert_close(found, module.get_parameter(key).grad.numpy(), 0.02)
    wanted = np.concatenate([module.embedding.weight.grad, module.positions.weight.grad])
    assert_close(kernel.embedding_total, wanted, 0.02)


@pytest.mark.parametrize("kind", ["gpt2", "gpt_neox", "llama"])
def test_one_pass_over_many_phones_gives_each_the_trainers_delta(kind):
    module = causal_model(kind)
    subject = subjects.of_causal_model(module, torch.float32)
    tokens, chosen = torch.randint(64, (3, 2, 9)), [[1, len(subject.layout.layers) - 1], [0], [2]]
    trainer = Trainer(module, subject.layout, lambda batch: module(batch, labels=batch).loss, rate=0.1)
    wanted = [trainer.train([rows], layers) for rows, layers in zip(tokens, chosen, strict=True)]
    engine, layers = Autograd(subject), range(len(subject.layout.layers))
    scales, terms = (
        0.1 * np.array([np.isin(layers, each) for each in chosen]),
        Terms(np.full(len(layers), 99)),
    )
    trained = engine.train(tokens.numpy(), np.array([1, 0, 2]), lambda *_: (scales, scales > 0), terms)
    for deltas in wanted:
        for layer, delta in deltas.items():
            assert_close(engine.by_layer(trained.total)[layer], delta, 1e-4)


@pytest.mark.parametrize("is_coded", [False, True])
@pytest.mark.parametrize("name", [*SHAPES, "gpt2"])
def test_the_total_is_of_each_phones_pushed_scaled_coded_and_clipped_gradient(name, is_coded):
    if name in SHAPES:
        engine = loaded(Kernel(stand_in(name), threads=2))
    else:
        engine = Autograd(subjects.of_causal_model(causal_model(name), torch.float32), threads=2)
    rng, layers = np.random.default_rng(0), engine.layout.layers
    tokens = rng.integers(64, size=(PHONES, 1, engine.context + 1))
    own, lowest = own_gradients(engine, tokens), rng.integers(len(layers), size=PHONES)
    norms = np.array([[np.linalg.norm(each) for each in phone] for phone in own])
    is_reached = np.arange(len(layers)) >= lowest[:, None]
    scales, weights = rng.uniform(0.5, 2, (2, *norms.shape))
    scales *= is_reached * (rng.random(norms.shape) < 0.7)
    probe, push = rng.standard_normal((2, len(engine.weights)), np.float32)
    probes = np.array([probe, probe[::-1]]) * np.repeat(rng.random(len(probe) // 16) < 0.2, 16)
    terms = Terms(np.median(norms, axis=0), is_coded, probes, push, 1e-3 * (rng.random(PHONES) < 0.3))
    shown = np.zeros_like(norms)

    def decide(some, found):
        shown[some] = found
        return scales[some], weights[some]

    trained = engine.train(tokens, lowest, decide, terms)
    assert shown == pytest.approx(norms * is_reached, rel=1e-3)
    assert trained.weights == pytest.approx(weights * (scales > 0))
    for index, layer in enumerate(layers):
        deltas = np.array([phone[index] for phone in own]) + np.outer(
            terms.pushes, engine.by_layer(push)[index]
        )
        deltas = (deltas * scales[:, index, None]).astype(np.float32)
        for delta in deltas if is_coded else ():
            for tensor in split(layer, delta).values():
                tensor[...] = through_codes(tensor)
        lengths = np.linalg.norm(deltas, axis=1)
        shares = weights[:, index] * np.minimum(1, terms.clips[index] / np.maximum(lengths, 1e-30))
        assert_close(engine.by_layer(trained.total)[index], shares @ deltas, 0.005 if is_coded else 1e-4)
        assert_close(trained.norms[:, index], lengths, 1e-3)
        for found, row in zip((trained.agreements, trained.recent_agreements), probes, strict=True):
            assert_close(found[:, index], deltas @ engine.by_layer(row)[index], 0.01)
