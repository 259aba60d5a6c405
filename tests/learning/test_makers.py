"""No maker's phones may take over a layer. Each story runs the policy and the optimiser round by round."""

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.server import Server
from layerfold.aggregator.reports.learning_warnings import warnings
from layerfold.learning.policy import Policy
from layerfold.learning.state import initial_state
from layerfold.learning.votes import Concern
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.messages import CountedLayer, Profile, Receipt
from layerfold.protocol.recipe import RecipeSettings
from layerfold.protocol.settings import RoundSettings
from tests.kit.quadratic import ANY, Crowd

LAYOUT = Layout(tuple(Layer(f"blocks.{index}", (TensorSpec(f"w{index}", (4, 8)),)) for index in range(3)))
THIN = 0
WANTED = np.linspace(-1, 1, 32, dtype=np.float32) / 100


class Story:
    """Eight honest makers have 25 phones each, and one phone of each trains the thin layer."""

    def __init__(self, rounds=0):
        self.server = Server(LAYOUT, [np.zeros(32, np.float32) for _ in range(3)], RoundSettings(quorum=4))
        for _ in range(rounds):
            self.round()

    def round(self, phones=0, layer=THIN, times=1.0, profile=ANY, examples=10, thin_makers=8):
        """Returns how `layer` moved."""
        server, before = self.server, self.server.weights[layer].copy()
        receipts = [
            server.count(f"honest-{maker}", ANY, 10, {index: WANTED.copy() for index in layers})
            for maker in range(8)
            for layers in [(THIN, 1) if maker < thin_makers else (1, 2)] + [(1, 2)] * 24
        ]
        receipts += [server.count("odd", profile, examples, {layer: WANTED * times}) for _ in range(phones)]
        server.close(receipts)
        return server.weights[layer] - before


def cosine(one, other):
    return one @ other / (np.linalg.norm(one) * np.linalg.norm(other) or 1)


def is_honest(moved):
    """The optimiser evens out the values, so even an honest step has a cosine of only 0.87 with WANTED."""
    return cosine(moved, Story().round()) > 0.99 and cosine(moved, WANTED) > 0.85


@pytest.mark.parametrize("honest_rounds", [0, 10])
def test_huge_values_on_a_thin_layer_move_neither_its_clip_nor_its_rate(honest_rounds):
    story = Story(honest_rounds)
    rate = story.server.policy.rules([])[THIN].pace.rate
    story.round(15, times=-1e6)
    assert story.server.state.paces[THIN].rate <= rate
    story.round(15, times=-1e6)
    assert story.server.policy.clip(THIN) == pytest.approx(3 * np.linalg.norm(WANTED), rel=0.02)
    said = warnings(story.server.policy.concerns(), ["bottom", "middle", "top"])
    assert said[0].startswith("The phones of odd send values over 1000 times the other makers' for bottom,")
    assert all(is_honest(story.round()) for _ in range(5))
    assert story.server.policy.concerns() == []


def test_a_layer_that_only_the_faulty_maker_trains_keeps_a_sane_clip():
    story = Story()
    first = story.server.policy.rules([])[THIN].pace.rate
    for _ in range(20):
        story.round(15, times=1e6, thin_makers=0)
    assert story.server.policy.clip(THIN) == pytest.approx(3 * np.linalg.norm(WANTED), rel=0.02)
    assert story.server.rates[THIN] <= first


def test_one_makers_reach_counts_for_its_phones_and_no_more_and_that_maker_is_named():
    honest, short = Story(), Story()
    for _ in range(12):
        honest.round(100, layer=2)
        short.round(100, layer=2, profile=Profile(1, 2))
    top = honest.server.rates[2]
    assert short.server.rates == pytest.approx([top * (2 / 3) ** 6] * 2 + [top])
    assert min(top, honest.server.rates[1]) > 0.01
    assert short.server.policy.concerns() == [Concern("odd", "reach", (0, 1))]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="it looks like a maker of cheap phones")
def test_a_large_maker_that_understates_its_reach_slows_nobody_else():
    honest, lying = Story(), Story()
    for _ in range(12):
        honest.round(100, layer=2)
        lying.round(100, layer=2, profile=Profile(1, 2))
    assert lying.server.rates == pytest.approx(honest.server.rates)


@pytest.mark.parametrize("honest_rounds", [0, 10])
@pytest.mark.parametrize(("layer", "phones"), [(2, 15), (THIN, 4)])
def test_inflated_examples_in_an_unused_device_class_do_not_reverse_a_step(honest_rounds, layer, phones):
    story, unused = Story(), Profile(2, 0, 7)
    for _ in range(honest_rounds):
        story.round(phones, layer=1, profile=unused)
    assert all(is_honest(story.round(phones, layer, -1, unused, 10**9)) for _ in range(20))
    assert Concern("odd", "examples") in story.server.policy.concerns()
    assert story.server.state.median_examples == 10


@pytest.mark.parametrize("push", [-1, -0.05, 0.05, 1])
def test_a_maker_that_pushes_along_or_against_the_trace_is_named_and_costs_the_others_little(push):
    honest, steered = Crowd(), Crowd()
    assert steered.play(30, push) > 0.95 * honest.play(30) > 0.8
    assert honest.server.policy.concerns() == []
    [said] = warnings(steered.server.policy.concerns(), ["the layer"])
    assert said.startswith("The phones of m0 push along or against the earlier steps")


def test_a_maker_that_stops_pushing_regains_its_weight():
    crowd = Crowd()
    crowd.play(10, push=1)
    assert [crowd.server.policy.weight(maker, ANY, 0, 1) for maker in ("m0", "m1")] == [1, 256]
    crowd.play(50)
    assert crowd.server.policy.concerns() == [] and crowd.server.policy.weight("m0", ANY, 0, 1) == 256


def test_feedback_believes_no_more_than_two_makers_bear_out_and_a_sudden_push_is_damped():
    crowd = Crowd()
    crowd.play(2)

    def rule(first):
        receipts = [
            Receipt(1, f"m{maker}", "", "", 1, ANY, (CountedLayer(0, 32.0, 256, 0.0, 0, agreement + luck),))
            for maker, agreement in enumerate([first, *range(10, 90, 10)])
            for luck in (-100, -100, 100, 100) * 25
        ]
        assert crowd.server.policy.rules(receipts) == crowd.server.policy.rules(receipts[::-1])
        return crowd.server.policy.rules(receipts)[0]

    assert rule(9000).believed == rule(80).believed > rule(10).believed == rule(-9000).believed > (0, 0)
    assert rule(-9000).believed[0] == 0
    assert rule(80).damping == 1 and rule(9000).damping < 0.2 > rule(-9000).damping


def test_two_makers_of_nine_cannot_move_what_feedback_believes_beyond_the_others():
    (crowd := Crowd()).play(2)

    def believed(pair):
        receipts = [
            Receipt(1, f"m{maker}", "", "", 1, ANY, (CountedLayer(0, 32.0, 256, 0.0, 0, agreement),))
            for maker, agreement in enumerate([pair, pair, *range(10, 80, 10)])
        ]
        return crowd.server.policy.rules(receipts * 4)[0].believed

    assert believed(9000) == believed(70) > believed(10) == believed(-9000)


@pytest.mark.parametrize("times", [500, 1500])
def test_a_maker_whose_app_sends_huge_noise_costs_the_others_little(times):
    """On a wide layer, whose rate has far to climb, and with so little signal that noise counts."""
    sound, broken = (Crowd(shape=(2, 512), spread=0.04).play(30, noise=noise) for noise in (0, times))
    assert broken > 0.85 * sound


@pytest.mark.usefixtures("unwhitened")
def test_outsized_norms_hold_no_rate_for_good_where_no_weight_is_cut():
    crowd = Crowd(weights="examples")
    crowd.play(10, noise=1500)
    assert crowd.server.rates[0] > 1.5 * Crowd().server.policy.rules([])[0].pace.rate


def test_outsized_norms_cost_a_whitened_layer_little_where_no_weight_is_cut():
    noisy, quiet = Crowd(weights="examples"), Crowd(weights="examples")
    assert noisy.play(40, noise=1500) > quiet.play(40) - 0.05 > 0.85
    assert noisy.server.state.paces[0].whitening == 1


def test_a_maker_is_not_cut_for_leaning_on_a_block_that_reach_holds_back():
    def weight(reach):
        """One phone in four of each maker reaches the bottom block, or all do. m0's lean there."""
        server, profile = Story(2).server, Profile(2, reach)
        receipts = [
            Receipt(1, f"m{maker}", "", "", 1, ANY if layer == THIN else profile, (counted,))
            for maker in range(9)
            for layer in (THIN, 1, 2, 2) * 25
            for counted in [CountedLayer(layer, 0.03, 256, 0.0, 0, 10 + 1000 * (maker == layer == 0))]
        ]
        state = replace(server.state, makers={}, coverage={})
        for _ in range(20):
            state = Policy(state, LAYOUT, server.settings).advance(receipts, {})
        policy = Policy(state, LAYOUT, server.settings)
        return policy.weight("m0", ANY, 2, 1) / policy.weight("m1", ANY, 2, 1)

    assert weight(reach=0) < 0.5 and weight(reach=1) == 1


@pytest.mark.parametrize(("signs", "is_cut"), [((1, -1, 0), False), ((1, 1, 0), True)])
def test_leans_that_cancel_between_layers_count_for_less_than_a_push(signs, is_cut):
    """An honest maker is often served by one block at the cost of the next."""
    state = replace((server := Story(2).server).state, makers={}, coverage={})
    receipts = [
        Receipt(1, f"m{maker}", "", "", 1, ANY, (counted,))
        for maker in range(9)
        for layer in (0, 1, 2) * 25
        for counted in [CountedLayer(layer, 0.03, 256, 0.0, 0, 1 + 280 * (maker == 0) * signs[layer])]
    ]
    for _ in range(30):
        state = Policy(state, LAYOUT, server.settings).advance(receipts, {})
    policy = Policy(state, LAYOUT, server.settings)
    assert (policy.weight("m0", ANY, 2, 1) < policy.weight("m1", ANY, 2, 1)) == is_cut


def test_by_default_a_makers_phones_are_told_its_own_usual_norms():
    story = Story()
    story.round(15, times=2)
    state, settings, usual = story.server.state, story.server.settings, np.linalg.norm(WANTED)
    policy = Policy(state, LAYOUT, settings)
    assert policy.usual_norms("odd") == pytest.approx((2 * usual, usual, usual), rel=0.05)
    assert policy.usual_norms("honest-0") == pytest.approx((usual,) * 3, rel=0.05)
    off = replace(settings, recipe=replace(settings.recipe, importance=False))
    assert policy.usual_norms("new") == Policy(state, LAYOUT, off).usual_norms("odd") == ()


def test_a_maker_that_pushes_to_and_fro_along_the_trace_is_named():
    crowd = Crowd()
    for sign in (1, -1) * 50:
        crowd.play(1, push=0.02 * sign)
    assert [concern.maker for concern in crowd.server.policy.concerns()] == ["m0"]


def test_a_maker_that_pushes_faintly_for_long_is_named_until_it_has_stopped():
    crowd = Crowd()
    crowd.play(150, push=0.005)
    assert [concern.maker for concern in crowd.server.policy.concerns()] == ["m0"]
    crowd.play(60)
    assert crowd.server.policy.concerns() == []


@pytest.mark.parametrize("thin_makers", [0, 8])
def test_no_invitation_shows_the_norm_of_a_few_phones(thin_makers):
    story = Story()
    story.round(4, times=2, thin_makers=thin_makers)
    others = np.linalg.norm(WANTED) if thin_makers else 0
    assert story.server.policy.usual_norms("odd")[THIN] == pytest.approx(others, rel=0.05)


def test_a_newcomer_is_not_named_for_leaning_while_the_model_learns_its_text():
    crowd = Crowd()
    crowd.play(60)
    state = crowd.server.state
    makers = {name: each for name, each in state.makers.items() if name != "m0"}
    crowd.server.state = replace(state, makers=makers)
    crowd.server.policy = Policy(crowd.server.state, crowd.server.layout, crowd.server.settings)
    crowd.play(120, push=0.005)
    assert crowd.server.policy.concerns() == []


@pytest.mark.parametrize(("phones", "norms"), [(1, (0.1, 0.7)), (3, (0.1, 0.7)), (4, (0.7, 0.72))])
def test_no_clip_shows_the_norm_of_a_few_phones_or_any_norm_exactly(phones, norms):
    def clips(times):
        story = Story()
        story.round(phones, times=times, thin_makers=0)
        return [story.server.policy.clip(layer) for layer in range(3)]

    assert clips(norms[0]) == clips(norms[1])
    assert clips(0.7)[THIN] == pytest.approx(
        3 * np.linalg.norm(WANTED) * (0.7 if phones == 4 else 1), rel=0.05
    )


def shown_after(sent):
    """All that phones can read of two rounds of these (maker, norm, examples), with one layer trained."""
    receipts = [
        Receipt(1, name, "", "", n, ANY, (CountedLayer(1, norm, 256, 0.0, 0),)) for name, norm, n in sent
    ]
    policy = Policy(initial_state(LAYOUT), LAYOUT, RoundSettings())
    for _ in range(2):
        policy = Policy(policy.advance(receipts, {}), LAYOUT, RoundSettings())
    norms = [policy.usual_norms(maker) for maker, _, _ in sent]
    return [policy.clip(layer) for layer in range(3)], norms, [policy.weight("a", ANY, 1, n) for n in (1, 99)]


@pytest.mark.parametrize(
    ("others", "scales"),
    [
        ([("a", 1)] * 20, (1e-3, 0.05, 0.3, 0.7, 50)),
        ([("a", 1)] * 4, (1e-3, 0.05, 0.3, 0.7, 50)),
        ([("a", 1)] * 20 + [("b", 0.1)] * 20, (1e-3, 0.2, 0.3, 0.7, 50)),
        ([("a", 1)] * 20 + [("lone", 1)], (1e-3, 0.3, 0.7)),
        ([("a", 1)] * 3 + [("b", 0.2)], (0.3, 0.5, 0.7)),
        ([("a", 1)] * 2, (1e-3, 0.3, 0.7)),
    ],
)
def test_nothing_that_phones_read_follows_one_phones_norm_or_examples(others, scales):
    sent = [(maker, size / 100, round(12 * size)) for maker, size in others]
    first, *rest = (shown_after([*sent, ("lone", each / 100, 1 + round(12 * each))]) for each in scales)
    assert rest == [first] * len(rest)


def test_makers_with_one_phone_each_outvote_a_faulty_one_with_four():
    clips, _, _ = shown_after([("a", 0.01, 9), ("b", 0.01, 9)] + [("faulty", 3e4, 9)] * 4)
    assert 0.003 < clips[1] < 0.3


def after_rounds_at(rates, faulty=""):
    """The policy after each round. Phones follow the recipe, and at a lower rate `c` skips layer 0."""
    state = initial_state(LAYOUT)
    for number, rate in enumerate(rates):
        settings = RoundSettings(quorum=2, recipe=RecipeSettings(rate=rate))
        receipts = [
            Receipt(1, maker, "", "", 1, ANY, (CountedLayer(layer, norm, 256, 0.0, 0),))
            for maker in "abc" * 2
            for norm in [rate * (1e6 if maker in faulty and number else 1)]
            for layer in range(maker == "c" and rate < rates[0], 3)
        ]
        state = Policy(state, LAYOUT, settings).advance(receipts, {})
        yield Policy(state, LAYOUT, settings), receipts


@pytest.mark.parametrize("rates", [(1e-20, 3e-5), (1e-8, 3e-5), (3e-5, 1e-20)])
def test_no_maker_is_blamed_or_slowed_for_following_a_new_recipe_rate(rates):
    clips = []
    for policy, receipts in after_rounds_at([rates[0]] * 2 + [rates[1]] * 100):
        assert policy.concerns() == [] and policy.weight("a", ANY, 1, 1) >= 256
        assert policy.rules(receipts)[1].most == 0.2
        clips.append(policy.clip(1))
    assert max(np.divide(clips[1:], clips[:-1])) < 1.501
    assert clips[-1] == pytest.approx(max(1e-12, 3 * rates[1]), rel=0.05, abs=0)


def test_a_faulty_maker_is_still_named_while_the_clip_catches_up_with_the_recipe():
    for policy, _ in list(after_rounds_at([1e-20] + [3e-5] * 5, faulty="c"))[1:]:
        assert policy.concerns() == [Concern("c", "outsized", (0, 1, 2))]


ASIDE = np.random.default_rng(1).standard_normal(1024, np.float32)


def test_only_the_cut_saves_the_others_from_a_steady_push_or_from_text_as_far_away():
    """An honest maker whose best weights are `ASIDE / 2` from the others' sends these very updates."""
    cut, uncut = (Crowd(weights=each).play(100, adds=ASIDE / 2) for each in ("device", "examples"))
    assert cut > 0.9 * Crowd().play(100) > uncut


@pytest.mark.parametrize(("push", "swing"), [(0.003, 0), (-0.003, 0), (0, 0.1)])
def test_a_push_too_faint_to_name_costs_the_others_little(push, swing):
    crowd = Crowd()
    gains = [crowd.play(1, push, adds=sign * swing * ASIDE) for sign in (1, -1) * 30]
    assert gains[-1] > 0.98 * Crowd().play(60)


@pytest.mark.parametrize(("rate", "makers", "then"), [(0.3, "abcde", 3e-5), (0.3, "ab", 0.3)])
def test_norms_sent_at_another_recipe_rate_count_against_nobody(rate, makers, then):
    def policy(state, rate):
        return Policy(state, LAYOUT, RoundSettings(quorum=2, recipe=RecipeSettings(rate=rate)))

    state = initial_state(LAYOUT)
    for norm, names in (3e-5, "abcde"), (rate, makers):
        receipts = [Receipt(1, name, "", "", 1, ANY, (CountedLayer(1, norm, 256, 0.0, 0),)) for name in names]
        state = policy(state, norm).advance(receipts, {})
    assert policy(state, then).concerns() == [] and policy(state, then).weight("a", ANY, 1, 1) == 256
