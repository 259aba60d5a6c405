import copy
import functools
import warnings
from types import SimpleNamespace

import ml_dtypes
import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch.utils.checkpoint import checkpoint

from benchmarks.standin_phone import peak_bytes
from layerfold.client.training import Trainer
from layerfold.client.training_budget import Device, measure
from layerfold.errors import LayerfoldError
from layerfold.learning.choice import choose, corrections, importance
from layerfold.protocol.messages import Profile
from layerfold.protocol.recipe import Recipe
from layerfold.sim.standin import model as standin
from tests.kit.trainers import BATCHES, FREE, LAYOUT, SHAPE, assert_untouched, make_trainer


def flat(model, layer, attribute="data"):
    parameters = [model.get_parameter(tensor.name) for tensor in LAYOUT.layers[layer].tensors]
    return torch.cat([getattr(parameter, attribute).flatten() for parameter in parameters])


def plain_sgd(layers, rate=0.1):
    start = standin.StandIn(SHAPE)
    model = copy.deepcopy(start)
    names = [tensor.name for layer in layers for tensor in LAYOUT.layers[layer].tensors]
    optimiser = torch.optim.SGD([model.get_parameter(name) for name in names], lr=rate)
    for batch in BATCHES:
        optimiser.zero_grad()
        model.loss(batch).backward()
        optimiser.step()
    return {layer: (flat(model, layer) - flat(start, layer)).numpy() for layer in layers}


@pytest.mark.parametrize("recompute", [False, True])
@pytest.mark.parametrize("seed", range(4))
def test_streamed_probe_equals_a_full_probe_and_then_plain_sgd(seed, recompute):
    trainer, profile = make_trainer(recompute=recompute), Profile(3, reach=seed)
    prices = np.random.default_rng(seed).normal(size=9).tolist()
    probed = standin.StandIn(SHAPE)
    probed.loss(BATCHES[0]).backward()
    norms = [float(flat(probed, layer, "grad").norm()) for layer in range(9)]
    usual = np.random.default_rng(9).lognormal(-1.6, 1, 9) * norms
    deltas = trainer.choose_and_train(BATCHES, profile, prices, 8, np.random.default_rng(seed), True, usual)

    same_draws = np.random.default_rng(np.random.default_rng(seed).integers(2**63))
    odds = importance(norms, usual / (0.1 * 4**0.5))
    scales = corrections(profile, prices, odds, 8, copy.deepcopy(same_draws))
    assert sorted(deltas) == choose(LAYOUT, profile, prices, odds, 8, same_draws)
    assert any(abs(scales[layer] - 1) > 0.05 for layer in deltas)
    for layer, expected in plain_sgd(deltas).items():
        np.testing.assert_allclose(deltas[layer] / scales[layer], expected, atol=1e-6)
    assert_untouched(trainer.module)


def test_bfloat16_keeps_steps_that_are_too_small_for_its_weights():
    delta = make_trainer(torch.bfloat16, rate=1e-6).train(BATCHES, [8])[8]
    expected = plain_sgd([8], rate=1e-3)[8] / 1000
    assert np.linalg.norm(delta - expected) < 0.05 * np.linalg.norm(expected)


def test_prices_never_override_reach_or_the_servers_limit():
    prices = [100.0 * layer for layer in range(9)]
    deltas = make_trainer().choose_and_train(BATCHES, Profile(4, 5), prices, 2, np.random.default_rng(0))
    assert sorted(deltas) == [5, 6]


def test_a_run_that_diverges_says_so_and_restores_the_weights():
    trainer = make_trainer(rate=1e30)
    with pytest.raises(LayerfoldError, match="lower the rate"):
        trainer.train(BATCHES, [0, 8])
    assert_untouched(trainer.module)


def test_nothing_to_train_is_named():
    with pytest.raises(LayerfoldError, match="no batch"):
        make_trainer().train([], [1])
    with pytest.raises(LayerfoldError, match="layers from 0 to 8"):
        make_trainer().train(BATCHES, [-1])
    with pytest.raises(LayerfoldError, match="top layer is 8"):
        make_trainer().choose_and_train(BATCHES, Profile(1, 9), FREE, 8, np.random.default_rng(0))


def test_a_module_that_does_not_match_is_named_and_not_half_loaded():
    model = standin.StandIn(SHAPE)
    with pytest.raises(LayerfoldError, match=r"blocks\.0\.attention_norm\.weight"):
        Trainer(torch.nn.Sequential(model), LAYOUT, model.loss, rate=0.1)
    trainer, tensors = make_trainer(), dict(standin.checkpoint(standin.StandIn(SHAPE, seed=1)).tensors)
    with pytest.raises(LayerfoldError, match=r"head\.words\.bias"):
        trainer.load({**tensors, "head.words.bias": np.zeros(1, np.float32)})
    del tensors["positions.weight"]
    with pytest.raises(LayerfoldError, match=r"positions\.weight"):
        trainer.load(tensors)
    assert_untouched(trainer.module)


def test_loads_bfloat16_tensors():
    other, trainer = standin.StandIn(SHAPE, seed=1), make_trainer()
    tensors = standin.checkpoint(other).tensors
    trainer.load({name: tensor.astype(ml_dtypes.bfloat16) for name, tensor in tensors.items()})
    assert torch.equal(trainer.module.embedding.weight, other.embedding.weight.bfloat16().float())


def test_recomputing_takes_a_small_memory_to_the_bottom_and_the_plan_holds():
    costs = measure(make_trainer(), BATCHES[0])

    def plan(memory_bytes, joules=1e9):
        return costs.plan(Device(memory_bytes=memory_bytes, battery_joules=joules, flops_per_joule=1e9))

    roomy = plan(10**9)
    small = plan(roomy.memory_bytes // 2)
    assert (roomy.profile, roomy.recompute) == (Profile(8, 0), False)
    assert (small.profile.reach, small.recompute) == (0, True)
    for each in (roomy, small):
        trainer, rng = make_trainer(recompute=each.recompute), np.random.default_rng(0)
        peak = peak_bytes(lambda: trainer.choose_and_train(BATCHES, each.profile, FREE, 8, rng))  # noqa: B023
        assert each.memory_bytes / 2 < costs.weight_bytes + peak <= each.memory_bytes

    device = Device(memory_bytes=roomy.memory_bytes // 2, battery_joules=1e9, flops_per_joule=1e9)
    asked, spared = (
        costs.plan_for(
            device, SimpleNamespace(max_layers=8, private_layers=(), recipe=Recipe(recompute=each))
        )
        for each in (True, False)
    )
    assert asked == small and not spared.recompute and spared.profile.reach > 0

    flat_battery = plan(10**9, roomy.battery_joules / 2)
    assert flat_battery.profile.reach > 0 and flat_battery.battery_joules <= roomy.battery_joules / 2
    with pytest.raises(LayerfoldError, match="the top layer alone needs"):
        plan(1000)


def test_steps_inside_autocast_see_the_steps_before_them():
    with torch.autocast("cpu", torch.bfloat16):
        delta = make_trainer(rate=1).train(BATCHES[:1] * 4, [8])[8]
    expected = make_trainer(rate=1).train(BATCHES[:1] * 4, [8])[8]
    assert np.linalg.norm(delta - expected) < 0.03 * np.linalg.norm(expected)


def test_reentrant_checkpoints_and_old_gradients_change_nothing():
    model = standin.StandIn(SHAPE)
    model.loss(BATCHES[1]).backward()
    for block in model.blocks:
        block.forward = functools.partial(checkpoint, block.forward, use_reentrant=True)
    trainer = Trainer(model, LAYOUT, model.loss, rate=0.1)
    deltas = trainer.choose_and_train(BATCHES, Profile(4, 5), FREE, 8, np.random.default_rng(0))
    torch.testing.assert_close(deltas, plain_sgd([5, 6, 7, 8]), atol=1e-6, rtol=0)


def test_a_layer_that_the_loss_does_not_use_is_never_sent():
    trainer = make_trainer()
    trainer.module.blocks[7].forward = lambda stream, mask: stream
    assert sorted(trainer.choose_and_train(BATCHES, Profile(3, 6), FREE, 8, np.random.default_rng(0))) == [
        6,
        8,
    ]
    with pytest.raises(LayerfoldError, match=r"does not depend on layer blocks\.7"):
        trainer.train(BATCHES, [7])


def test_a_private_round_gets_its_layers_whatever_the_text():
    invitation = SimpleNamespace(recipe=Recipe(rate=0.02, steps=4), private_layers=(6, 8))
    trainer = make_trainer()
    deltas = trainer.follow(invitation, Profile(2), BATCHES)
    torch.testing.assert_close(deltas, plain_sgd([6, 8], rate=0.02), atol=1e-6, rtol=0)
    zeros = {layer: np.zeros_like(delta) for layer, delta in deltas.items()}
    torch.testing.assert_close(trainer.follow(invitation, Profile(2), []), zeros)
    trainer.loss = lambda batch: trainer.module.loss(batch) * torch.nan
    torch.testing.assert_close(trainer.follow(invitation, Profile(2), BATCHES), zeros)


def test_the_invitations_rate_and_steps_beat_the_programs():
    invitation = SimpleNamespace(
        terms="",
        prices=FREE,
        max_layers=8,
        recipe=Recipe(rate=0.02, steps=4),
        private_layers=(),
        usual_norms=(),
    )
    deltas = make_trainer(rate=5).follow(invitation, Profile(2, 7), BATCHES * 3)
    torch.testing.assert_close(deltas, plain_sgd([7, 8], rate=0.02), atol=1e-6, rtol=0)


def test_without_importance_a_phone_goes_by_prices_and_luck_alone():
    trainer, profile = make_trainer(), Profile(2)
    invitation = SimpleNamespace(
        terms="",
        prices=FREE,
        max_layers=8,
        recipe=Recipe(importance=False),
        private_layers=(),
        usual_norms=(),
    )
    for seed in range(5):
        luck = np.random.default_rng(int(np.random.default_rng(seed).integers(2**63)))
        chosen = trainer.follow(invitation, profile, BATCHES[:1], np.random.default_rng(seed))
        assert sorted(chosen) == choose(trainer.layout, profile, FREE, None, 8, luck)


def test_a_phone_prefers_the_layer_whose_gradient_is_far_above_the_usual():
    trainer, rng = make_trainer(), np.random.default_rng(0)
    invitation = SimpleNamespace(
        terms="",
        prices=FREE,
        max_layers=8,
        recipe=Recipe(),
        private_layers=(),
        usual_norms=(1.0,) * 7 + (1e-12, 1.0),
    )
    assert sum(7 in trainer.follow(invitation, Profile(1, 7), BATCHES[:1], rng) for _ in range(60)) > 45


def test_another_threads_warning_filters_cannot_hide_a_reentrant_checkpoint():
    model = standin.StandIn(SHAPE)
    for block in model.blocks:
        block.forward = functools.partial(checkpoint, block.forward, use_reentrant=True)

    def loss(batch):
        with warnings.catch_warnings(action="ignore"):  # The filters are the whole process's.
            return model.loss(batch)

    deltas = Trainer(model, LAYOUT, loss, rate=0.1).train(BATCHES, [7])
    torch.testing.assert_close(deltas, plain_sgd([7]), atol=1e-6, rtol=0)


def test_a_private_rounds_plan_is_for_the_layers_that_it_names():
    costs = measure(make_trainer(), BATCHES[0])
    device = Device(memory_bytes=10**9, battery_joules=costs.flops(Profile(8), False, 4), flops_per_joule=1)

    def plan_for(layers, steps):
        invitation = SimpleNamespace(max_layers=8, private_layers=layers, recipe=Recipe(steps=steps))
        return costs.plan_for(device, invitation)

    assert plan_for((0, 1), 4).battery_joules == costs.flops(Profile(2), False, 4)
    assert plan_for((), 6).profile.reach > 0
    with pytest.raises(LayerfoldError, match=r"asks for layers \[0, 1\]"):
        plan_for((0, 1), 6)


def test_a_plan_holds_when_the_head_is_the_embedding_too():
    model, batch = standin.StandIn(SHAPE), BATCHES[0]
    model.embedding.weight = model.head.words.weight
    frozen = tuple(spec for spec in LAYOUT.frozen if spec.name != "embedding.weight")
    layout = replace(LAYOUT, frozen=frozen, tied={"embedding.weight": "head.words.weight"})
    costs = measure(Trainer(model, layout, model.loss), batch)
    top = Profile(1, 8)
    for recompute in (False, True):
        trainer = Trainer(model, layout, model.loss, recompute=recompute)
        peak = peak_bytes(functools.partial(trainer.train, [batch], [8]))
        assert costs.weight_bytes + peak <= costs.memory_bytes(top, recompute)
    small = Device(memory_bytes=costs.memory_bytes(top, True), battery_joules=1e9, flops_per_joule=1e9)
    assert costs.plan(small, may_recompute=False).recompute
