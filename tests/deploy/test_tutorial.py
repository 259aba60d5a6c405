"""Runs the commands of docs/tutorial.md, unchanged. A tiny GPT-2 lies where the hub's model is named."""

import json
import re
from pydoc_data.topics import topics

import torch
import transformers

from tests.kit import hosts, keyboards, tiny_gpt2
from tests.kit.native import BUILD, needs_library

BLOCKS = re.findall(r"```sh\n(.*?)```", (hosts.ROOT / "docs/tutorial.md").read_text(), re.DOTALL)


def test_a_first_cluster_takes_at_most_fifteen_commands():
    commands = re.split(r"\n|;|&&|\|", "".join(BLOCKS))
    assert commands.index("layerfold status") < 15


@needs_library
def test_the_tutorial_ships_a_model_that_has_learned(tmp_path):
    clone = hosts.clone(tmp_path)
    (clone / "build").symlink_to(BUILD.parent)
    tokenizer = keyboards.tokenizer_of("gpt2", topics.values(), 1000)
    untrained, _ = tiny_gpt2.save(clone / "distilbert", [*tokenizer.convert_ids_to_tokens(range(1000))])
    tokenizer.save_pretrained(clone / "distilbert/model")
    (clone / "distilbert/model").rename(clone / "distilbert/distilgpt2")

    names = ["storage-1", "storage-2", "storage-3", "aggregator-1", "aggregator-2"]
    said = hosts.run(tmp_path, names, "".join(BLOCKS) + "layerfold restore backups --check")

    assert "Every server answers." in said and "The backup is whole" in said
    assert len(re.findall(r"Round [123]: phone-\d trained layers", said)) == 18
    first, last = map(float, re.findall(r"overall +([\d.]+)", said))
    assert last < first
    following, completed = (json.loads(line)["words"] for line in said.splitlines() if '"words":' in line)
    assert len(following) == len(completed) == 3 and all(word.startswith("ret") for word in completed)
    assert "Release 3 is version 0 with a runnable model." in said
    tuned = transformers.pipeline("text-generation", str(clone / "tuned"))
    text = torch.tensor(tuned.tokenizer.encode((clone / "text/help.txt").read_text())[: 64 * 128]).view(
        64, -1
    )
    assert tuned.model(text, labels=text).loss < untrained(text, labels=text).loss
