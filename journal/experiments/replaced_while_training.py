"""distilgpt2 trains through five servers with TLS, while a storage node is replaced under its own name.

    PYTHONPATH=.:examples/distilgpt2 python journal/experiments/replaced_while_training.py FOLDER

The phones are those of examples/distilgpt2. The export is scored without the cluster, beside the hub's model.
"""

import argparse
import asyncio
import dataclasses
import shutil
import sys
import time
from pathlib import Path

import phones
from transformers import AutoModelForCausalLM, AutoTokenizer

from benchmarks.study import corpora
from layerfold.client.training_scores import score
from layerfold.client.training_text import Text
from layerfold.local import LocalCluster

MODEL, SOURCES, ROUNDS, BEGAN = "distilbert/distilgpt2", ("overheard", "tweets"), 8, time.monotonic()


def say(*words):
    print(f"[{time.monotonic() - BEGAN:4.0f} s]", *words, flush=True)


async def command(cluster, *words):
    words = [*map(str, words), "--config", str(cluster.config_path)]
    process = await asyncio.create_subprocess_exec(sys.executable, "-m", "layerfold", *words, stdout=-1)
    say(*words[:-2], "\n" + (await process.communicate())[0].decode())
    assert process.returncode == 0


async def replace_a_node(cluster):
    while (status := await cluster.status()).version < 2 or not status.round.counted:
        await asyncio.sleep(0.5)
    old = cluster.storage.pop()
    new = dataclasses.replace(cluster._node("storage", 9), name=old.name)
    cluster.storage.append(new)
    cluster._write_settings(storage=[new])
    await new.start(wait=False)
    say(f"replacing {old.name} in round {status.round.number}, with {status.round.counted} counted")
    try:
        await command(cluster, "nodes", "replace", old.name, new.name, new.url)
    finally:
        await old.kill()
    shutil.rmtree(old.data_dir)
    say("the old disk is erased, in round", (await cluster.status()).round.number)


async def main(folder):
    for source in SOURCES:
        for part, text in (
            ("text", corpora.training_text(source)[:400_000]),
            ("held", corpora.held_out_text(source)),
        ):
            (folder / part).mkdir(parents=True, exist_ok=True)
            (folder / part / f"{source}.txt").write_text(text, "utf-8")
    async with LocalCluster(
        folder / "cluster", storage_nodes=3, aggregators=2, ledger="etcd", tls=True
    ) as cluster:
        await command(cluster, "init", MODEL, "--settings", Path(phones.__file__).with_name("settings.toml"))
        await cluster.ready()
        await command(cluster, "retention", "--versions", 2, "--yes")
        await command(cluster, "evaluate", "--text", folder / "held", "--once", "--sequences", 16)
        options = argparse.Namespace(
            folder=folder / "text", model=MODEL, rounds=ROUNDS, config=cluster.config_path
        )
        await asyncio.gather(phones.main(options), replace_a_node(cluster))
        await command(cluster, "evaluate", "--text", folder / "held", "--once", "--sequences", 16)
        for words in (
            ["nodes", "list"],
            ["status"],
            ["scores", "--maker", "maker-0"],
            ["export", folder / "out"],
        ):
            await command(cluster, *words)
    for name in MODEL, folder / "out":
        module, tokenizer = AutoModelForCausalLM.from_pretrained(name), AutoTokenizer.from_pretrained(name)
        for source in SOURCES:
            text = Text([folder / "held" / f"{source}.txt"], tokenizer)
            batches = [each[None] for each in text.windows(129)]
            say(name, source, score(lambda ids, module=module: module(ids).logits, batches, text.spelling))


asyncio.run(main(Path(sys.argv[1])))
