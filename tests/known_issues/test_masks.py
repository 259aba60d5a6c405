"""Open bugs of masked rounds. `journal/what-holders-cannot-promise.md` has what was tried."""

from contextlib import nullcontext
from unittest import mock

import msgspec
import numpy as np
import pytest

from layerfold.learning.policy import Policy
from layerfold.learning.state import decode_state
from layerfold.masks import arithmetic, figures, noise, rooms
from layerfold.privacy import accounting
from layerfold.protocol.learning_settings import LearningSettings
from layerfold.protocol.messages import ComeBack, Compare
from layerfold.protocol.privacy import Budget
from layerfold.protocol.scores import Comparison, RoundScores, Score
from tests.kit.masked import Operator, Parties
from tests.kit.masked_scenes import check_in, fates, fill
from tests.kit.masked_world import simulated
from tests.kit.noised import TALLOW
from tests.simulation.world import counted

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)


@simulated
async def test_a_maker_with_too_few_phones_gets_no_receipt_that_is_not_applied(world):
    await world.start(makers=("acme", "bolt"), goal=6, max_maker_share=1)
    await fill(world, 2, "b", maker="bolt")
    await fill(world, 4)
    assert fates(await world.published(1, 90))[2] == []


def test_an_operator_that_can_predict_nine_deltas_of_a_bucket_cannot_read_the_tenth():
    """It owns those phones, or has crafted a model on which their text gives one gradient."""
    operator = Operator(parties := Parties(3), parties.round()).play("acme", 10)
    own, *known = (one.deltas[0] / np.linalg.norm(one.deltas[0]) for one in operator.sent.values())
    total, known = operator.open(0)["acme"].total, np.transpose(known)
    left = total - known @ np.linalg.lstsq(known, total)[0]
    assert abs(left @ own) / np.linalg.norm(left) < 0.5


@simulated
async def test_one_phone_that_turns_its_bucket_does_not_get_its_whole_maker_cut(world):
    phones, prepare = {"acme": 12, "bolt": 3, "core": 3}, arithmetic.Frame.prepare
    await world.start(
        servers=1, goal=18, makers=tuple(phones), max_maker_share=1, learning=LearningSettings()
    )
    world.check_version = lambda *_, **__: None
    turning = mock.patch.object(arithmetic.Frame, "prepare", lambda *given: -3 * prepare(*given))
    for version in 1, 2, 3:
        await world.terms()
        for maker, count in phones.items():
            for at in range(count):
                with turning if (version, maker, at) == (3, "acme", 0) else nullcontext():
                    update = world.update(f"{maker}{at}", deltas={0: np.full(4, 1e-6, "f4")}, maker=maker)
                await counted(world.servers[0], update)
        manifest = await world.published(version)
    state = decode_state(world.storage.find(manifest.learning.name))
    assert Policy(state, world.layout, world.history.round.settings).credit("acme", 1) > 0.5


@simulated
async def test_one_phone_cannot_turn_the_verdict_of_a_maker_with_one_bucket_of_reports(world):
    await world.start(servers=1, goal=5)
    await fill(world, 5)
    await world.published(1)
    pair = world.history.refs[1], world.history.refs[0]
    world.configure(comparison=Comparison(3, *pair, 60, "float32"), ended_round=2)
    await world.published(2)
    worse = {"report": {0: Score(4, 0, 0), 1: Score(4.1, 0, 0)}, "compare": Compare(pair, "float32")}
    await fill(world, 4, **worse)
    with mock.patch.object(figures, "of_score", lambda _: [1, -3 * 2**14, 0, 0, 7 * 2**28 // 5, 0, 0]):
        await fill(world, 1, "hostile", **worse)
    file = (await world.published(3)).round.scores
    assert msgspec.json.decode(world.storage.find(file.name), type=RoundScores).compared.verdict != "better"


@simulated
async def test_an_app_whose_report_shows_its_kind_of_text_is_not_invited(world):
    """This is the check-in of release 0.6.0, and of 0.7.0."""
    [server] = await world.start(servers=1)
    assert isinstance(await check_in(server, "old"), ComeBack)


def test_a_lone_makers_rounding_stays_under_seven_tenths_of_the_noise():
    schedule = noise.schedule(accounting.plan(Budget(epsilon=8), None, TALLOW, 1), TALLOW)
    own = rooms.divided(schedule, 4, rooms.by_share(200_000, 0, "a", {"a": 200_000}), 128).values()
    found = rooms.errors(schedule, 4, rooms.bits(schedule, 4, own), own)
    assert found.rounding < 0.7**2 * found.noise
