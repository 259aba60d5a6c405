"""Runs the commands of docs/tutorial.md, unchanged. A tiny GPT-2 lies where the hub's model is named."""

import re
from collections import Counter
from pydoc_data.topics import topics

import torch
import transformers

from tests.kit import hosts, tiny_gpt2

BLOCKS = re.findall(r"```sh\n(.*?)```", (hosts.ROOT / "docs/tutorial.md").read_text(), re.DOTALL)


def test_a_first_cluster_takes_at_most_fifteen_commands():
    commands = re.split(r"\n|;|&&|\|", "".join(BLOCKS))
    assert commands.index("layerfold status") < 15


def test_the_tutorial_ships_a_model_that_has_learned(tmp_path):
    clone = hosts.clone(tmp_path)
    usual = Counter(re.findall(r"\w+", " ".join(topics.values()))).most_common(200)
    untrained, _ = tiny_gpt2.save(clone / "distilbert", ["<end>", *dict(usual)])
    (clone / "distilbert/model").rename(clone / "distilbert/distilgpt2")

    names = ["storage-1", "storage-2", "storage-3", "aggregator-1", "aggregator-2"]
    said = hosts.run(tmp_path, names, "".join(BLOCKS) + "layerfold restore backups --check")

    assert "Every server answers." in said and "The backup is whole" in said
    assert len(re.findall(r"Round [123]: phone-\d trained layers", said)) == 18
    first, last = map(float, re.findall(r"overall +([\d.]+)", said))
    assert last < first
    tuned = transformers.pipeline("text-generation", str(clone / "tuned"))
    text = torch.tensor(tuned.tokenizer.encode((clone / "text/help.txt").read_text())[: 64 * 128]).view(
        64, -1
    )
    assert tuned.model(text, labels=text).loss < untrained(text, labels=text).loss
