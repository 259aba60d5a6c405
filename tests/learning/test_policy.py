import dataclasses
import random

import msgspec
import numpy as np
import pytest

from benchmarks.server import Server
from layerfold.errors import LayerfoldError
from layerfold.learning.choice import choose
from layerfold.learning.policy import Policy
from layerfold.learning.rates import Rule, range_of
from layerfold.learning.state import decode_state, initial_state
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.learning_settings import REMOVED, LearningSettings
from layerfold.protocol.messages import CountedLayer, Profile, Receipt
from layerfold.protocol.pace import Pace
from layerfold.protocol.settings import RoundSettings

LAYOUT = Layout(tuple(Layer(f"blocks.{index}", (TensorSpec(f"w{index}", (4, 8)),)) for index in range(6)))
ANY = Profile(2)
MUON = range_of("muon", LAYOUT.layers[0])


def policy(state=None, *, layout=LAYOUT, quorum=2, **learning):
    settings = RoundSettings(quorum=quorum, learning=LearningSettings(**learning))
    return Policy(state or initial_state(layout), layout, settings)


def receipt(layers, maker="a", profile=ANY, norm=1.0, weight=1, examples=10):
    counted = tuple(CountedLayer(layer, norm, weight, 0.0, 0) for layer in layers)
    return Receipt(1, maker, "phone", "", examples, profile, counted)


def rates(deciding, receipts):
    return [rule.factor for rule in deciding.rules(receipts)]


def test_the_plain_mean_has_rate_one_and_weighs_by_examples_in_every_round():
    receipts = [receipt([4, 5], profile=Profile(2, 4)), receipt([0, 5], norm=1e-3)]
    state = msgspec.structs.replace(policy().advance(receipts, {}), rounds=1000)
    plain = policy(state, optimiser="mean", weights="examples", clip_factor=0, first_clip=1e3)
    assert rates(plain, receipts) == [1.0] * 6
    assert [plain.weight("a", ANY, 0, examples) for examples in (1, 777, 10**9)] == [1, 777, 4096]
    assert plain.clip(5) == 1e3


def test_a_block_that_half_the_phones_cannot_reach_is_held_far_below_the_fastest():
    rules = policy().rules([receipt([0]), receipt([5], profile=Profile(2, 3))])
    first = MUON.first
    assert [rule.most for rule in rules] == pytest.approx([first / 64] * 3 + [MUON.most] * 3)


def test_after_the_search_a_rate_has_a_floor_that_few_phones_lower_and_the_reach_limit_overrides():
    paces = {layer: Pace(1e-5, 1.0, 50, anchor) for layer, anchor in enumerate([1e-5, 0.1, 1, 1, 0.01, 0.01])}
    state = msgspec.structs.replace(
        initial_state(LAYOUT), optimiser="muon", paces=paces | {2: Pace(1e-5, 1.0, 49, 1)}
    )
    receipts = [receipt([0, 1, 2, 3, 4])] + [receipt([5])] * 4

    def next_rates(receipts, examples=0):
        deciding = policy(msgspec.structs.replace(state, median_examples=examples))
        rules = deciding.rules(receipts)
        floors = [dataclasses.replace(rule, calm=1).after(-1.0, 0.0).rate for rule in rules]
        # So far below its floor, a rate rises in one step no higher than the first rate.
        rates = [rule.after(-1.0, 0.0).rate for rule in rules]
        assert rates[:5] == pytest.approx([min(floor, MUON.first) for floor in floors[:5]])
        return floors

    assert next_rates(receipts * 500, examples=1)[:3] == pytest.approx([0.0051, 0.051, 1e-5], abs=5e-6)
    assert next_rates(receipts)[:2] == pytest.approx([0.00238 / 2, 0.0238 / 2], rel=0.01)
    assert next_rates([receipts[0], receipt([5], profile=Profile(1, 3))] * 160)[0] < 1e-5


def test_a_block_that_some_phones_cannot_reach_travels_a_bounded_way_however_long_the_run():
    def limits(steps, lowest):
        paces = dict.fromkeys(range(6), Pace(0.05, 1.0, steps, 0.05))
        state = msgspec.structs.replace(initial_state(LAYOUT), optimiser="muon", paces=paces)
        receipts = [receipt([3, 4], profile=Profile(2, reach)) for reach in (0, 0, lowest)]
        return [rule.most for rule in policy(state).rules(receipts)]

    assert limits(10, 2) == limits(150, 2) == pytest.approx([0.05 * (2 / 3) ** 6] * 2 + limits(10, 0)[2:])
    travels = [steps * limits(steps, 2)[0] for steps in (500, 5000, 50_000)]
    assert travels[0] > 5 * travels[1] > 25 * travels[2]
    assert limits(50_000, 0) == limits(10, 0)


def shares_of_phones(layout, rounds, reach=0, examples=10):
    """Each layer's target, after so many rounds of 500 phones."""
    receipts = [receipt([4, 5], profile=Profile(2, lowest), examples=examples) for lowest in (0, reach)] * 250
    state = msgspec.structs.replace(policy(layout=layout).advance(receipts, {}), rounds=rounds)
    return np.divide(policy(state, layout=layout).targets(receipts), len(receipts))


def test_coverage_evens_out_by_itself_as_phones_come_to_reach_every_layer():
    assert shares_of_phones(LAYOUT, rounds=1)[0] == pytest.approx(1 / 3)
    assert shares_of_phones(LAYOUT, rounds=1, reach=3)[0] < 0.1


def of_size(size):
    return Layout(tuple(Layer(f"blocks.{i}", (TensorSpec(f"w{i}", (size,)),)) for i in range(6)))


def test_a_wider_model_keeps_its_phones_at_the_top_for_longer():
    assert shares_of_phones(of_size(200_000), rounds=100)[0] < 0.1
    assert shares_of_phones(of_size(200_000), rounds=1200)[0] == pytest.approx(1 / 3)
    assert shares_of_phones(of_size(200_000), rounds=100, examples=4096)[0] < 0.1


@pytest.mark.parametrize("rounds", [600, 10**6])
def test_no_model_is_so_wide_that_its_bottom_blocks_stay_starved_if_phones_reach_them(rounds):
    bottom, *_, top = shares_of_phones(of_size(40_000_000), rounds)
    assert 2 * bottom < top < 3 * bottom
    assert shares_of_phones(of_size(40_000_000), rounds, reach=3)[0] < 0.1


def test_a_full_floor_falls_in_a_long_run_but_no_lower_than_a_thin_one():
    def floor(steps):
        paces = dict.fromkeys(range(6), Pace(1e-5, 1.0, steps - 1, 0.01))
        state = msgspec.structs.replace(
            initial_state(LAYOUT), optimiser="muon", paces=paces, median_examples=1
        )
        return policy(state).rules([receipt(range(6))] * 200)[0].least

    assert [*map(floor, (300, 1200, 10**6))] == pytest.approx([0.015, 0.0075, 0.007])


def test_a_wide_models_floor_stays_low_however_long_it_has_trained():
    layout = Layout(tuple(Layer(f"blocks.{i}", (TensorSpec(f"w{i}", (2_000_000,)),)) for i in range(6)))
    paces = dict.fromkeys(range(6), Pace(1e-5, 1.0, 5000, 0.01))
    state = msgspec.structs.replace(
        initial_state(layout), optimiser="muon", paces=paces, rounds=5000, median_examples=1
    )
    assert policy(state, layout=layout).rules([receipt(range(6))] * 1000)[0].least < 0.0071


def test_the_head_keeps_more_phones_than_a_block_when_coverage_is_even():
    layout = Layout((*LAYOUT.layers[:5], Layer("head", (TensorSpec("words", (4, 8)),), "head")))
    assert shares_of_phones(layout, rounds=1) == pytest.approx([0.25] * 5 + [0.75])


@pytest.mark.parametrize(("steps", "floor"), [(200, 1.5), (700, 1.5 * (300 / 701) ** 0.5)])
def test_a_state_of_the_second_format_keeps_its_weights_and_its_sunken_rates_recover(steps, floor):
    maker = {"last_round": 700, "examples": 4, "norms": [2] * 6, "reaching": [9] * 6, "credits": [1] * 6}
    paces = {layer: {"rate": 1e-5, "square": 1.0, "steps": steps} for layer in range(6)}
    old = {"format": 2, "rounds": 700, "median_norms": [2] * 6, "median_examples": 4, "optimiser": "muon"}
    after = policy(decode_state(msgspec.json.encode(old | {"makers": {"a": maker}, "paces": paces})))
    assert (after.clip(0), after.weight("a", ANY, 0, 4), after.meter(0), after.concerns()) == (
        6,
        64,
        None,
        [],
    )
    receipts = [receipt(range(6))]
    rule = after.rules(receipts)[0]
    pace = rule.after(-1.0, 0.0)  # It rises no faster than the limit on swings lets it.
    assert (pace.rate, pace.anchor, pace.steps) == pytest.approx(
        (min(1, floor) * MUON.first, MUON.first, steps + 1)
    )
    pace = dataclasses.replace(rule, pace=pace).after(-1.0, 0.0)
    assert (pace.rate, pace.anchor) == pytest.approx((floor * MUON.first, MUON.first), rel=0.01)
    assert pace.steps == steps + 2
    new = after.advance(receipts, {0: pace})
    assert new.format == 3 and decode_state(msgspec.json.encode(new)) == new


def test_a_found_rate_is_kept_while_its_layer_rests_and_forgotten_with_its_optimiser():
    state = policy().advance([receipt([0, 1])], {0: Pace(0.01, steps=9), 1: None})
    state = policy(state).advance([receipt([1])], {1: Pace(0.02, steps=1)})
    assert [rule.pace.rate for rule in policy(state).rules([])[:3]] == [0.01, 0.02, MUON.first]
    assert policy(state, optimiser="adam").rules([])[0].pace == Pace(range_of("adam", LAYOUT.layers[0]).first)


def test_a_maker_over_its_cap_shrinks_that_layers_rate():
    receipts = [receipt([0, 1], "a", weight=4), receipt([0], "b"), receipt([1], "c", weight=4)]
    assert rates(policy(optimiser="mean"), receipts)[:2] == pytest.approx([0.5 / 0.8, 1])


@pytest.mark.parametrize("live", ["a", "aaab"])
def test_makers_that_are_enrolled_but_silent_do_not_shrink_the_step(live):
    receipts = [receipt([0], maker) for maker in live]
    assert rates(policy(), receipts)[0] == 1
    assert policy().rules(receipts)[0].most == MUON.most


def test_the_clip_falls_steeply_only_in_two_rounds_rises_slowly_and_ignores_zeros():
    state, clips = None, []
    falls = [[0, 0, 1.04e-6]] * 2 + [[7]] + [[1e-30] * 3] * 2
    for norms in ([0, 0, 0], [2, 2, 1e9], [0, 0, 0], [1e6] * 3, [0, 0, 1e-6], [7], *falls):
        state = policy(state, quorum=1).advance([receipt([0], norm=norm) for norm in norms], {})
        clips.append(policy(state).clip(0))
    assert clips == pytest.approx(
        [3e-5, 6, 6, 9, 3, 4.5, 1.5, 3.12e-6, 4.68e-6, 1.56e-6, 1e-12], rel=1e-9, abs=0
    )


def test_a_phone_cannot_buy_weight_with_its_example_count():
    after = policy(policy().advance([receipt([0])] * 5 + [receipt([0], examples=10**9)], {}))
    assert after.weight("a", ANY, 0, 10**9) == 4 * after.weight("a", ANY, 0, 10)


@pytest.mark.parametrize("examples", [1, 10**9])
def test_weights_stay_in_range_at_the_extremes(examples):
    receipts = [receipt([0], "a", examples=examples), receipt([1], "b", examples=examples)] * 500
    extreme = policy(policy().advance(receipts, {}), max_examples=2**20)
    weights = [extreme.weight(maker, ANY, 0, count) for maker in "abc" for count in (1, 10**9)]
    assert min(weights) >= 1 and max(weights) <= 2**20


@pytest.mark.parametrize(
    ("weights", "rare", "share"),
    [
        ("device", ("b", ANY), 0.5),
        ("device", ("a", Profile(2, 0, 3)), 0.5),
        ("maker", ("b", ANY), 0.5),
        ("maker", ("a", Profile(2, 0, 3)), 0.3),
        ("examples", ("b", ANY), 0.3),
    ],
)
def test_weights_give_a_group_that_seldom_trains_a_layer_its_due(weights, rare, share):
    receipts = [receipt([0])] * 700 + [receipt([1])] * 300
    receipts += [receipt([0], *rare)] * 300 + [receipt([1], *rare)] * 700
    after = policy(policy().advance(receipts, {}), weights=weights)
    theirs, others = 300 * after.weight(*rare, 0, 10), 700 * after.weight("a", ANY, 0, 10)
    assert theirs / (theirs + others) == pytest.approx(share, abs=0.01)


def test_targets_spend_every_slot_within_reach_and_lift_the_bottom_above_the_quorum():
    receipts = [receipt([3, 4, 5], profile=Profile(3, 3))] * 300 + [
        receipt([2, 5], profile=Profile(2, 1))
    ] * 100
    targets = policy(quorum=20, coverage_slope=4).targets(receipts)
    assert sum(targets) == pytest.approx(1100)
    assert targets[0] == 0 and min(targets[1:]) > 35
    assert min(targets[3:]) > 300 and max(targets) <= 400


def test_a_cohort_too_small_for_every_layer_aims_at_the_top_ones():
    targets = policy(quorum=10).targets([receipt([4, 5])] * 21)
    assert min(targets[3:]) > 12 and max(targets[:3]) < 1


def test_late_invitations_go_to_the_layers_below_the_quorum():
    by_layer, rng = [9, 1, 9, 0, 2, 9], np.random.default_rng(0)
    prices = policy().prices("a", ANY, by_layer, late=True)
    assert all(choose(LAYOUT, ANY, prices, np.geomspace(1, 1e4, 6), 8, rng) == [1, 3] for _ in range(50))
    assert policy().prices("a", ANY, by_layer, late=False) == [0] * 6


def test_each_maker_is_steered_against_its_own_tastes():
    receipts = [receipt([0, 1], "a"), receipt([4, 5], "b")] * 100
    after = policy(policy().advance(receipts, {}))
    a, b, newcomer = (np.array(after.prices(maker, ANY, (), late=False)) for maker in "abc")
    assert a[0] > 0 > a[5] and b[5] > 0 > b[0]
    assert newcomer == pytest.approx((a + b) / 2)


def test_phones_that_ignore_prices_do_not_wind_them_up_and_absent_makers_are_forgotten():
    state = policy().advance([receipt([0], "gone")], {})
    for _ in range(60):
        state = policy(state).advance([receipt([4, 5])] * 50, {})
    assert np.abs(policy(state).prices("a", ANY, (), late=False)).max() <= 5
    assert list(state.controllers) == list(state.coverage) == list(state.makers) == ["a"]


def test_nothing_depends_on_the_order_of_receipts_or_on_a_restart():
    rng = random.Random(0)
    receipts = [
        receipt(
            rng.sample(range(6), 2),
            rng.choice("abc"),
            Profile(2, rng.randrange(99), rng.randrange(8)),
            norm=rng.random(),
            weight=rng.randint(1, 2**20),
        )
        for _ in range(300)
    ]
    state = policy().advance(receipts, {})
    stored = decode_state(msgspec.json.encode(state))
    shuffled = rng.sample(receipts, len(receipts))
    encode = msgspec.json.encode
    assert encode(policy(state).advance(receipts, {})) == encode(policy(stored).advance(shuffled, {}))
    assert policy(state).rules(receipts) == policy(stored).rules(shuffled)


@pytest.mark.parametrize("kind", ["block", "head"])
@pytest.mark.parametrize("shape", [(), (0, 3), (1, 5)])
@pytest.mark.parametrize("phones", [0, 1, 3])
def test_a_model_of_one_odd_layer_gets_finite_decisions(kind, shape, phones):
    layout = Layout((Layer("only", (TensorSpec("w", shape),), kind),))
    receipts = [receipt([0])] * phones
    after = policy(policy(layout=layout).advance(receipts, {}), layout=layout)
    assert np.isfinite([*rates(after, receipts), *after.prices("a", ANY, [0], False), after.clip(0)]).all()


def test_a_state_of_the_first_format_keeps_its_clips_and_prices():
    controller = {"prices": [1, 0, 0, 0, 0, -1], "errors": [0] * 6, "damping": 1}
    old = {"format": 1, "rounds": 700, "median_norms": [2] * 6, "controllers": {"a": controller}}
    after = policy(decode_state(msgspec.json.encode(old)))
    assert (after.clip(0), after.prices("a", ANY, (), late=False)[0]) == (6, 1)
    assert after.rules([receipt([0])])[0].pace == Pace(MUON.first)
    new = after.advance([receipt([0])] * 2, {})
    assert (new.format, new.rounds, new.median_norms) == (3, 701, [1, 2, 2, 2, 2, 2])


@pytest.mark.parametrize(("norms", "clips"), [([0] * 6, [1, 1]), ([0, 2, 2, 2, 2, 2], [1, 6])])
def test_a_round_begun_by_the_first_release_keeps_its_clips_and_weights(norms, clips):
    after = policy(decode_state(msgspec.json.encode({"format": 1, "median_norms": norms})))
    assert [after.clip(0), after.clip(1)] == clips
    assert after.weight("a", ANY, 0, 30) == 16 * 30


def test_a_state_of_a_later_format_is_refused():
    with pytest.raises(LayerfoldError, match="format 4"):
        decode_state(b'{"format": 4, "median_norms": []}')


def test_stored_settings_lose_the_removed_ones_and_a_typed_one_is_refused():
    stored = dict.fromkeys(REMOVED, 8) | {"first_clip": 1.0, "coverage_slope": 2.0, "reach_power": 3.0}
    migrated = msgspec.convert(stored, LearningSettings)
    assert migrated == LearningSettings(reach_power=3)
    assert not msgspec.to_builtins(migrated).keys() & set(REMOVED)
    with pytest.raises(msgspec.ValidationError, match="`depth_factor` is no longer a setting"):
        msgspec.convert({"depth_factor": 1}, LearningSettings)


@pytest.mark.parametrize(
    "bad", [{"optimizer": "adam"}, {"rate": 0}, {"rate": float("nan")}, {"first_clip": float("inf")}]
)
def test_bad_settings_are_refused_by_name(bad):
    with pytest.raises(msgspec.ValidationError, match=next(iter(bad))):
        msgspec.convert(bad, LearningSettings)


def lone_makers_round(server):
    """Only the phones of `a` reach the lowest block."""
    delta = np.linspace(-1, 1, 32, dtype=np.float32) / 100
    reaches = [("a", 0), ("b", 1), ("c", 1)] * 2
    server.close(
        [
            server.count(maker, Profile(6, reach), 10, {layer: delta.copy() for layer in range(reach, 6)})
            for maker, reach in reaches
        ]
    )


def test_a_block_that_only_one_maker_reaches_moves_in_every_round():
    server = Server(LAYOUT, [np.full(32, 0.02, np.float32) for _ in range(6)], RoundSettings(quorum=2))
    for _ in range(60):
        before = server.weights[0].copy()
        lone_makers_round(server)
        assert 0 < server.rates[0] < server.rates[1] / 500 and (server.weights[0] != before).any()


def test_a_block_whose_stored_rate_is_0_begins_its_search_again():
    server = Server(LAYOUT, [np.full(32, 0.02, np.float32) for _ in range(6)], RoundSettings(quorum=2))
    server.state = msgspec.structs.replace(server.state, optimiser="muon", paces={0: Pace(0.0, 1.0, 25)})
    server.close([])
    lone_makers_round(server)
    assert server.rates[0] > 10 * MUON.least


@pytest.mark.parametrize("steps", [0, 25, 49, 200])
def test_no_limit_takes_a_rate_to_0(steps):
    assert Rule(1.0, Pace(0.0, 1.0, steps), most=0.0).after(1.0, 0.0).rate > 0


def sound(layers, makers="abc", norm=1.03e-4):
    return [receipt(layers, maker, norm=norm) for maker in makers for _ in range(3)]


@pytest.mark.parametrize(
    "first_round",
    [
        [*sound([1, 2]), receipt([0], "c", norm=1e-30)],
        [*sound([1, 2]), *sound([0], "a"), receipt([0], "c", norm=1e-30)],
        [*sound([1, 2]), *sound([0], "c", 1e-30)],
        [*sound([0, 1], "a"), receipt([0, 1], "c", norm=1e-30)],
        [*sound([0, 1], "a"), receipt([0, 1], "c", norm=1e30)],
    ],
)
def test_one_makers_absurd_norm_does_not_set_a_layers_first_clip(first_round):
    state = policy().advance(first_round, {})
    assert policy(state).clip(0) == pytest.approx(3.09e-4)
    after = policy(policy(state).advance(sound([0, 1, 2]), {}))
    assert after.clip(0) == pytest.approx(3.09e-4) and after.concerns() == []


def test_a_faint_layer_is_believed_once_two_makers_report_it():
    assert policy(policy().advance(sound([1]) + sound([0], "ab", 2**-30), {})).clip(0) == pytest.approx(
        3 * 9.31e-10
    )


def test_makers_that_stopped_training_a_layer_lose_their_say_on_its_clip():
    state = policy().advance(sound([0, 1]), {})
    for _ in range(90):
        state = policy(state).advance(sound([1], norm=1) + sound([0], "a", 1), {})
    assert policy(state).clip(0) == pytest.approx(3) and policy(state).concerns() == []


def test_by_round_200_a_wide_models_bottom_third_has_a_tenth_of_the_top_thirds_floor():
    """The shape, the quorum and roughly the anchors are those of the run in `journal/levelling.md`."""
    layout = Layout(tuple(Layer(f"l{i}", (TensorSpec(f"w{i}", (820, 1024)),)) for i in range(24)))
    paces = {i: Pace(1e-3, 1.0, 200, 0.01 if i >= 16 else 0.0006) for i in range(24)}
    state = msgspec.structs.replace(
        initial_state(layout), optimiser="muon", paces=paces, rounds=200, median_examples=1
    )
    deciding = Policy(state, layout, RoundSettings(quorum=5))

    def receipt(layers):
        return Receipt(1, "a", "", "", 1, Profile(4), tuple(CountedLayer(i, 1.0, 1, 0.0, 0) for i in layers))

    targets = deciding.targets([receipt(range(4))] * 256)
    slots = np.repeat(range(24), np.rint(targets).astype(int)).tolist()
    rules = deciding.rules([receipt(slots[phone::256]) for phone in range(256)])
    floors = [rule.least for rule in rules]
    assert sum(floors[:8]) / sum(floors[16:]) >= 0.1
