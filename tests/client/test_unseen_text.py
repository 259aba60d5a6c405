"""What a server sees of the Python client's private or masked turn, for texts that fail in every way."""

import asyncio
import os
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from layerfold.client import training_round
from layerfold.client.training import Trainer
from layerfold.client.training_loss import next_token_loss
from layerfold.client.training_round import train_and_submit
from layerfold.client.training_text import Text, is_held_out, text_files
from layerfold.errors import LayerfoldError
from layerfold.protocol.masking import MaskSettings
from layerfold.protocol.messages import Profile
from layerfold.protocol.privacy import BudgetSettings
from tests.client.fake_aggregator import FakeAggregator
from tests.client.observer import observing, uploads
from tests.kit.clients import phone
from tests.trust.callers import model_of

BUDGET = BudgetSettings(epsilon=8, rounds=12, turns=1, layers=2)
NAN_TOKEN = 10


class Panic(BaseException):
    """As a tokenizer that is written in Rust raises."""


class Digits:
    """Spells only numbers. The model has the tokens up to 10."""

    eos_token_id = bos_token_id = 0
    unk_token_id = None

    def __call__(self, text, **_):
        if "panic" in text:
            raise Panic
        return SimpleNamespace(input_ids=[int(word) for word in text.split()])


def numbers(count, seed=0):
    return " ".join(map(str, np.random.default_rng(seed).integers(1, NAN_TOKEN, count)))


def failing_listing(folder):
    yield from text_files(folder, required=False)
    raise OSError("the database of messages is locked")


def texts_in(parent):
    """Each is made as docs/client.md says, so nothing here may raise."""
    usual, short = numbers(3000), numbers(9)
    assert is_held_out(np.array(Digits()(usual).input_ids)).any()
    contents = {
        "usual": {"a.txt": usual},
        "no held-out text": {"a.txt": short},
        "an unspellable word": {"a.txt": f"{short} divorce {short}"},
        "a file in another encoding": {"a.txt": short, "b.txt": "caf\udce9"},
        "a panic": {"a.txt": short, "b.txt": "panic"},
        "a token that the model lacks": {"a.txt": f"11 {usual} 11"},
        "a dead link": {"a.txt": short},
        "a listing that fails": {"a.txt": short},
        "empty": {"a.txt": ""},
        "no folder": {},
        "only held-out text": {held_out_name(parent, short): short},
        "only unspellable words": {"a.txt": "divorce lawyer"},
        "only tokens that the model lacks": {"a.txt": "11 12 13"},
        "a loss of NaN": {"a.txt": f"1 {NAN_TOKEN} 2"},
    }
    for case, files in contents.items():
        for name, content in files.items():
            (parent / case).mkdir(exist_ok=True)
            (parent / case / name).write_bytes(os.fsencode(content))
    (parent / "a dead link/b.txt").symlink_to("gone")
    found = {case: Text(text_files(parent / case, required=False), Digits()) for case in contents}
    found["a listing that fails"] = Text(failing_listing(parent / "a listing that fails"), Digits())
    for text in found.values():
        text.spelling = None
    return found


def held_out_name(folder, content):
    """A short file is held out whole, or not at all, by its name."""
    module = SimpleNamespace(config=SimpleNamespace(get_text_config=object), named_modules=list)
    for path in (folder / f"{number}.txt" for number in range(999)):
        path.write_text(content)
        if Text([path], Digits()).held_out(
            FakeAggregator().invitation().recipe, module, np.random.default_rng()
        ):
            return path.name
    raise AssertionError


def trainer_of(tiny_gpt2):
    module, checkpoint = tiny_gpt2

    def loss(ids):
        return next_token_loss(module)(ids) * (torch.nan if NAN_TOKEN in ids else 1)

    return Trainer(module, checkpoint.layout, loss)


@pytest.fixture
def observed(start_cluster, maskable_settings, tiny_gpt2, tmp_path, monkeypatch):
    """What the server sees of each text's turn, in a round with a comparison, and of the next check-in."""
    monkeypatch.setattr(training_round.unseen, "padding_s", lambda *_: 0)

    async def run(**changes):
        settings = replace(maskable_settings, goal=100, deadline_s=3600, **changes)
        cluster = await start_cluster(settings, tiny_gpt2[1], holders=3 if "masks" in changes else 0)
        await cluster.operator.end_round(1)
        await model_of(cluster, 1)
        async with phone(cluster, "early") as client:
            await client.invitation(profile := Profile(1, reach=len(tiny_gpt2[1].layout.layers) - 1))
        await cluster.operator.compare(1, against=0, precision="bfloat16")
        await cluster.operator.end_round(2)
        await model_of(cluster, 2)
        views = {}
        for number, (case, text) in enumerate(texts_in(tmp_path).items(), 10):
            async with (
                observing(cluster.urls[0]) as (url, views[case]),
                phone(cluster, f"p{number}", url) as client,
            ):
                invitation = await client.invitation(profile)
                assert invitation.compare
                await asyncio.gather(
                    train_and_submit(client, invitation, trainer_of(tiny_gpt2), profile, text),
                    return_exceptions=True,
                )
                await client.check_in(profile)
        return views

    return run


@pytest.mark.parametrize("masks", [{}, {"masks": MaskSettings()}], ids=["unmasked", "masked"])
async def test_a_private_turn_looks_the_same_whatever_the_text(observed, masks):
    views = await observed(privacy=BUDGET, **masks)
    assert uploads(views["usual"]) == 1
    assert [case for case, seen in views.items() if seen != views["usual"]] == []


async def test_a_masked_turn_shows_only_whether_the_phone_could_train(observed):
    """Zeros would count as a bucket's cover, so without a budget a phone that cannot train sends nothing."""
    views = await observed(masks=MaskSettings())
    cases = list(views)
    trained, silent = cases[: cases.index("empty")], cases[cases.index("empty") :]
    assert (uploads(views["usual"]), uploads(views["empty"])) == (1, 0)
    assert [case for case in trained if views[case] != views["usual"]] == []
    assert [case for case in silent if views[case] != views["empty"]] == []


def test_a_private_round_reads_only_the_end_of_a_huge_text(tmp_path):
    for age, (name, content) in enumerate([("new", "1 2 "), ("huge", "3 " * 10**6 + "4"), ("old", "5 6")]):
        (tmp_path / name).write_text(content)
        os.utime(tmp_path / name, (1000 - age, 1000 - age))
    text = Text(sorted(tmp_path.iterdir()), Digits())
    text.read_for(replace(FakeAggregator().invitation(), private_layers=(0,)))
    assert set(text.tokens.tolist()) == {0, 1, 2, 3, 4} and len(text.tokens) < 2**19 + 9


def test_an_apps_own_batches_may_fail_in_a_private_round_and_in_no_other(tiny_gpt2):
    def batches():
        yield torch.tensor([Digits()("1 divorce").input_ids])

    trainer, invitation = trainer_of(tiny_gpt2), FakeAggregator().invitation()
    deltas = trainer.follow(replace(invitation, private_layers=(0,)), Profile(1), batches())
    assert list(deltas) == [0] and not deltas[0].any()
    with pytest.raises(ValueError, match="divorce"):
        trainer.follow(invitation, Profile(1), batches())


def test_any_other_round_names_the_word_that_cannot_be_spelt(tmp_path):
    (tmp_path / "a.txt").write_text("1 divorce")
    text = Text([tmp_path / "a.txt"], Digits())
    text.read_for(FakeAggregator().invitation())
    with pytest.raises(LayerfoldError, match="divorce"):
        text.windows(8)
