"""The studies' round loop is right, and their main finding about prices holds at a small size."""

import shutil

import numpy as np
import pytest
from msgspec.structs import replace

torch = pytest.importorskip("torch")
pytest.importorskip("transformers")

from benchmarks.study import checkpoint, corpora, rounds, steering, subjects  # noqa: E402
from benchmarks.study.private import Private  # noqa: E402
from benchmarks.study.run import Run  # noqa: E402
from benchmarks.study.text import Text  # noqa: E402
from layerfold.learning import choice  # noqa: E402
from layerfold.protocol.layout import Layer, Layout  # noqa: E402
from layerfold.protocol.messages import Profile  # noqa: E402
from layerfold.sim.standin import model as standin  # noqa: E402

SHAPE = standin.Shape(width=16, blocks=6, words=64, context=16, heads=2)
RUN = Run(rounds=60, phones=64, threads=2, score_every=20, scored_windows=4, codes=True)


@pytest.fixture
def counting(monkeypatch):
    """A small model, and makers that count up to its last word again and again."""
    if not shutil.which("gcc"):
        pytest.skip("the studies' kernel needs gcc")
    module = standin.StandIn(SHAPE)
    monkeypatch.setattr(subjects, "load", lambda *_: subjects.Subject(module, None, module, torch.float32))
    monkeypatch.setattr(subjects, "tokens", lambda *_: (np.arange(4000) % 64, np.arange(200) % 64))
    monkeypatch.setattr(rounds, "FLEET", 1000)


def test_a_run_learns_and_goes_on_from_its_saved_state_as_if_it_had_not_stopped(
    counting, tmp_path, monkeypatch
):
    whole, path = rounds.Training(RUN), tmp_path / "run.npz"
    curve, save = whole.train(), checkpoint.save
    assert curve.gain() > 2 and curve.losses[-1] != curve.raw_losses[-1]

    def save_and_stop(path, run, server, progress):
        if progress.done == 55:
            save(path, run, server, progress)
            raise KeyboardInterrupt

    with monkeypatch.context() as patches, pytest.raises(KeyboardInterrupt):
        patches.setattr(rounds, "SAVE_EVERY_S", 0)
        patches.setattr(checkpoint, "save", save_and_stop)
        rounds.Training(RUN).train(saved=path)
    with pytest.raises(SystemExit, match="another run"):
        rounds.Training(replace(RUN, phones=65)).train(saved=path)
    resumed = rounds.Training(RUN)
    assert resumed.train(saved=path) == curve and checkpoint.so_far(path) == (RUN, curve)
    assert np.array_equal(np.concatenate(resumed.server.shipped), np.concatenate(whole.server.shipped))


def test_a_private_run_learns_within_its_budget(counting):
    curve = Private(replace(RUN, codes=False, epsilon=8, cohort=5000)).train()
    assert curve.gain() > 0.1 and 0 < curve.epsilon <= 8


def test_no_token_is_dealt_twice_until_all_have_been(monkeypatch):
    monkeypatch.setattr(subjects, "tokens", lambda *_: (np.arange(16 * 41), np.arange(99)))
    text, dealt = Text("standin", "first", 16, seed=0), np.zeros(len(corpora.sources("first")), int)
    first, second = (
        np.concatenate([text.draw(np.array([3, 0, 3]), 2, dealt)[::2, :, 1:] for _ in range(10)])
        for _ in range(2)
    )
    assert len(np.unique(first)) == len(np.unique(second)) == first.size == 16 * 40
    assert not np.array_equal(first, second) and text.passes(dealt)[:4] == [1, 0, 0, 2]


def test_the_loop_chooses_for_many_phones_as_a_phone_does():
    layout, rng = Layout((Layer("block", ()),) * 9), np.random.default_rng(0)
    for seed in range(20):
        prices, odds, profile = rng.normal(size=9), rng.uniform(1 / 3, 3, 9), Profile(2 + seed % 5)
        scores = np.log(odds) - prices + np.random.default_rng(seed).gumbel(size=(1, 9))
        wanted = choice.choose(layout, profile, prices, odds, 9, np.random.default_rng(seed))
        assert np.flatnonzero(rounds.best(scores, np.array([[profile.budget]]))).tolist() == wanted


def test_prices_undo_the_skew_within_six_rounds_and_again_when_it_moves():
    trace = steering.trace(steering.SCENARIOS["Popular layers move to the middle"], seed=0, rounds=6)
    assert trace.counts[0][-1] > 0.65 * 5000 and trace.counts[0][0] < 0.01 * 5000
    assert not trace.starved()[[2, 3, 4, 5, 8, 9, 10, 11]].any()
    assert trace.errors()[5] < 0.25 and trace.errors()[6] > 1 and trace.errors()[11] < 0.25
