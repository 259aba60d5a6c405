"""Runs the commands of docs/first-cluster.md, unchanged. A tiny GPT-2 lies where the hub's model is named."""

import re

import torch
import transformers

from tests.kit import hosts, texts

BLOCKS = re.findall(r"```sh\n(.*?)```", (hosts.ROOT / "docs/first-cluster.md").read_text(), re.DOTALL)


def test_a_first_cluster_takes_at_most_fifteen_commands():
    commands = re.split(r"\n|;|&&|\|", "".join(BLOCKS))
    assert commands.index("layerfold status") < 15


def test_a_first_cluster_ships_a_model_that_has_learned(tmp_path):
    clone = hosts.clone(tmp_path)
    untrained = texts.save_model(clone / "distilbert")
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
