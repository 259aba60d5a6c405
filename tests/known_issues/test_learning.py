"""Open bugs in learning. The README lists them."""

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.admission_model import Cluster, Fleet, play
from benchmarks.long_study import suite
from layerfold.client.training import Trainer
from layerfold.errors import LayerfoldError
from tests.learning.test_makers import ANY, Crowd
from tests.models.tiny import TOKENS, opened, saved
from tests.simulation.test_recall import QUICK


@pytest.mark.xfail(reason="a push of 0.3% of the clip looks like honest text", strict=True)
def test_a_maker_that_pushes_faintly_is_named():
    crowd = Crowd()
    crowd.play(30, push=0.003)
    assert [concern.maker for concern in crowd.server.policy.concerns()] == ["m0"]


@pytest.mark.xfail(reason="a maker with text of its own can lean as one that pushes does", strict=True)
def test_an_honest_maker_whose_text_is_far_from_the_others_keeps_its_weight():
    server, rng = Crowd().server, np.random.default_rng(0)
    bests = np.repeat(rng.normal(0, 0.3, (2, 1024)), [20, 160], axis=0)
    for _ in range(30):
        deltas = (bests - server.weights[0] + rng.standard_normal(bests.shape)).astype(np.float32)
        server.close([server.count(f"m{i // 20}", ANY, 1, {0: each}) for i, each in enumerate(deltas)])
    assert server.policy.weight("m0", ANY, 0, 1) == server.policy.weight("m1", ANY, 0, 1)


@pytest.mark.xfail(reason="only a push along or against the trace is measured", strict=True)
def test_a_maker_that_pushes_to_and_fro_is_named():
    server, rng = Crowd().server, np.random.default_rng(0)
    push = rng.standard_normal(1024, np.float32)
    for sign in (1, -1) * 15:
        deltas = 0.1 + rng.standard_normal((180, 1024), np.float32)
        deltas[:20] += 0.3 * sign * push
        server.close([server.count(f"m{i // 20}", ANY, 1, {0: each}) for i, each in enumerate(deltas)])
    assert [concern.maker for concern in server.policy.concerns()] == ["m0"]


@pytest.mark.xfail(reason="rare phones are recalled only once they have come by themselves")
def test_one_phone_in_a_thousand_keeps_the_low_layers_fed_from_the_third_round():
    cluster = Cluster(replace(QUICK, goal=150, quorum=4), servers=2)
    cluster.slowness = 0.03
    fleet = [Fleet(cluster, 20_000, rare=0.001)]
    play(cluster, fleet, 2)
    assert not any(one.starved for one in play(cluster, fleet, 60))


@pytest.mark.xfail(run=False, reason="one maker's rose by 0.029. It takes 40 minutes: use --runxfail")
def test_no_makers_loss_rises_by_over_two_hundredths_late_in_a_long_run():
    curves = dict(suite.train({"ours": suite.Run(**suite.RUNS["ours"])}, workers=1))
    assert suite.summary(curves)["worst_rise"] <= 0.02


@pytest.mark.xfail(reason="the module computes its head from the tensor in the file", raises=LayerfoldError)
def test_the_head_of_inkling2_can_be_trained(tmp_path):
    sizes = {"unpadded_vocab_size": 24, "head_dim": 8, "swa_head_dim": 8, "moe_intermediate_size": 16}
    sizes |= {"swa_num_attention_heads": 4, "swa_num_key_value_heads": 2, "num_key_value_heads": 2}
    sizes |= {"n_routed_experts": 4, "num_experts_per_tok": 2, "n_layers_per_attn_res_block": 2}
    module = saved(tmp_path, "inkling2_text", **sizes)
    layout = opened(tmp_path).layout
    trainer = Trainer(module, layout, lambda x: module(x, use_cache=False).logits.square().mean())
    assert trainer.train([TOKENS], [len(layout.layers) - 1])
