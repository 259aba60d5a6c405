import argparse
import asyncio
import json
import sys
from pathlib import Path
from unittest.mock import patch

import numpy as np
import pytest
import torch

from examples.distilgpt2 import phones
from layerfold.client import Client
from layerfold.client.training import Trainer
from layerfold.operator.evaluator import Evaluator
from layerfold.protocol.settings import RoundSettings
from layerfold.support import config
from tests.kit.tiny_gpt2 import WORDS

SENTENCE = " ".join(WORDS[1:]) + " "


def test_recomputing_gives_the_same_update_on_gpt2_with_dropout(tiny_gpt2):
    model, checkpoint = tiny_gpt2
    batches, deltas = list(torch.randint(len(WORDS), (2, 2, 9))), []

    def loss(batch):
        return model(batch, labels=batch, use_cache=False).loss

    for recompute in (False, True):
        torch.manual_seed(1)
        trainer = Trainer(model.train(), checkpoint.layout, loss, rate=0.1, recompute=recompute)
        deltas.append(trainer.train(batches, [0, 2]))
    assert len(trainer.blocks()) == 3 and deltas[0][0].any()
    torch.testing.assert_close(deltas[0], deltas[1])


async def test_the_example_lowers_the_loss_that_evaluate_reports(start_cluster, tiny_gpt2, tmp_path):
    model, checkpoint = tiny_gpt2
    for name, repeats in (("text/a.txt", 0), ("held/acme.txt", 5), ("held/zenith/b.txt", 40)):
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(SENTENCE * repeats)
    words = np.random.default_rng(0).choice(WORDS[1:], (1000, 4))  # so that no two passages are alike
    (tmp_path / "text/a.txt").write_text("".join(f"{SENTENCE}{' '.join(some)} " for some in words))
    settings = config.load(RoundSettings, Path(phones.__file__).with_name("settings.toml"), {})
    cluster = await start_cluster(settings, checkpoint)
    async with Client(cluster.urls, cluster.operator_token) as client:
        before = await Evaluator(cluster.operator, client, sequences=8, text=tmp_path / "held").evaluate()
    acme = torch.tensor([[*range(1, len(WORDS))] * 5 + [0]])
    assert before.makers["acme"].loss == pytest.approx(model(acme, labels=acme).loss.item(), rel=1e-5)

    arguments = argparse.Namespace(
        folder=tmp_path / "text", model=tmp_path / "model", rounds=2, key=[], config=cluster.config_path
    )
    take_part = phones.take_part

    async def stop_after_one_phone(*parts):
        await take_part(*parts)
        raise InterruptedError

    with patch.object(phones, "take_part", stop_after_one_phone), pytest.raises(InterruptedError):
        await phones.main(arguments)
    await phones.main(arguments)
    options = ["--once", "--json", "--text", tmp_path / "held", "--config", cluster.config_path]
    command = await asyncio.create_subprocess_exec(
        sys.executable, "-m", "layerfold", "evaluate", *options, stdout=asyncio.subprocess.PIPE
    )
    after = json.loads((await command.communicate())[0])
    assert (command.returncode, after["version"], list(after["makers"])) == (0, 2, ["acme", "zenith"])
    assert all(after["makers"][maker]["loss"] < score.loss for maker, score in before.makers.items())
    assert (await cluster.status()).history[-1].evaluation.overall.loss == after["overall"]["loss"]
    first, second = (
        [(figures.loss.mean, figures.top3.mean) for figures in each.makers.values()]
        for each in (await cluster.status()).scores
    )
    assert after["overall"]["word_top3"] > 0
    assert all(each.words.top3.mean > 0 for each in (await cluster.status()).scores[-1].makers.values())
    (loss, top3), (later_loss, _) = np.mean([first, second], axis=1)
    assert later_loss < loss == pytest.approx(before.overall.loss, abs=0.05) and top3 > 0
