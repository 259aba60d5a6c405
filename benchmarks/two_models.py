"""Two language models and an experiment train side by side on one fleet, by the operator's own commands.

    python benchmarks/two_models.py

`prose` is distilgpt2 on Python's manual, and `code` is pythia-70m, masked, on Python's library. Each phone
has text for both, offers both, and trains whichever invites it. An experiment on `prose` is then compared,
adopted and deleted, and its weights go to one maker while the other holds. It fails if any of that does.
"""

import argparse
import asyncio
import contextlib
import json
import sys
import sysconfig
import tempfile
import time
from asyncio.subprocess import PIPE
from collections import defaultdict
from pathlib import Path
from pydoc_data.topics import topics

import numpy as np
import torch
from transformers import AutoModelForCausalLM, AutoTokenizer

from layerfold.client import Client
from layerfold.client.training import Trainer
from layerfold.client.training_loss import next_token_loss
from layerfold.client.training_round import train_and_submit
from layerfold.client.training_text import Text, text_files
from layerfold.local import LocalCluster
from layerfold.protocol import tokens
from layerfold.protocol.messages import Invitation, Profile
from layerfold.sim.phones.clients import masking

HUB = {"prose": "distilbert/distilgpt2", "code": "EleutherAI/pythia-70m"}
MAKERS, PHONES = ("maker-0", "maker-1"), 20
"""A masked bucket needs ten phones of one maker."""
PROFILE = Profile(budget=2, reach=4)
"""Every phone trains the top two blocks, so that each has those ten."""
ROUNDS = f"goal={PHONES} quorum=5 quorum_wait_s=0 invite_s=0 return_rate=0.2 deadline_s=7200"
PATIENT = {"fence_after_s": 20, "give_up_s": 120, "flush_s": 30}
"""Servers share their cores with the phones here, and a starved one should not be taken for dead."""


def write_texts(folder):
    library = sorted(Path(sysconfig.get_path("stdlib")).glob("[a-z]*.py"))
    sources = {
        "prose": [" ".join(text.split()) for _, text in sorted(topics.items())],
        "code": [path.read_text("utf-8")[-6000:] for path in library],
    }
    for name, texts in sources.items():
        (held_out := folder / f"{name}-held-out").mkdir()
        (held_out / "all.txt").write_text("\n".join(texts[::8]), "utf-8")
        del texts[::8]
        (folder / name).mkdir()
        (folder / name / "all.txt").write_text("\n".join(texts), "utf-8")


class Run:
    def __init__(self, cluster, folder):
        self.cluster, self.folder = cluster, folder
        self.phones, self.trainers, self.texts, self.seconds = [], {}, {}, defaultdict(list)

    async def command(self, *words):
        line = sys.executable, "-m", "layerfold", *map(str, words), "--json", "-c", self.cluster.config_path
        began_s, process = time.monotonic(), await asyncio.create_subprocess_exec(*line, stdout=PIPE)
        printed, _ = await process.communicate()
        if process.returncode:
            raise RuntimeError(f"`layerfold {words[0]}` failed")
        self.seconds[words[0]].append(round(time.monotonic() - began_s, 1))
        return json.loads(printed)

    async def add(self, name, *more):
        await self.command(
            "init", HUB[name], "--name", name, *(f"--set={one}" for one in ROUNDS.split()), *more
        )
        await self.cluster.ready()
        module = AutoModelForCausalLM.from_pretrained(HUB[name], dtype=torch.float32)
        layout = (await self.cluster.operator_of(name).manifest()).layout
        self.trainers[name] = Trainer(module, layout, next_token_loss(module))
        self.texts[name] = Text(
            text_files(self.folder / name), AutoTokenizer.from_pretrained(HUB[name])
        ).split(PHONES)

    async def loss(self, name):
        text = self.folder / f"{name if name in HUB else 'prose'}-held-out"
        found = await self.command("evaluate", "--name", name, "--text", text, "--once", "--sequences", 8)
        return round(found["overall"]["loss"], 4)

    async def round_of(self, *names):
        """All are open at once."""
        numbers = {}
        for index, phone in enumerate(self.phones):
            left = list(names)
            while left:
                if not isinstance(answer := await phone.check_in(PROFILE, left), Invitation):
                    await asyncio.sleep(0.5)
                    continue
                left.remove(name := answer.model)
                receipt = await train_and_submit(
                    phone, answer, self.trainers[name], PROFILE, self.texts[name][index]
                )
                numbers[name] = receipt.round
        for name, number in numbers.items():
            while (await (operator := self.cluster.operator_of(name)).version()).version < number:
                await asyncio.sleep(0.5)
            record = (await operator.manifest(number)).round
            applied = [one.toward_quorum for one in record.layers if one.applied]
            print(f"{name} {number}: {record.phones} phones, layers applied with {applied}", flush=True)

    async def play(self, rounds):
        await self.add("prose", "--set=learning.rate=0.2")
        await self.add("code", "--set=masks.bits=12", "--freeze=embed_out")
        losses = {name: [await self.loss(name)] for name in HUB}
        await self.command("release", 0, "--name=prose")
        await self.round_of(*HUB)
        await self.command("init", "--from=prose:1", "--name=bolder", "--set=learning.rate=1")
        self.trainers["bolder"], self.texts["bolder"] = self.trainers["prose"], self.texts["prose"]
        for _ in range(rounds):
            await self.round_of(*self.trainers)
        for name in self.trainers:
            losses.setdefault(name, []).append(await self.loss(name))
        await self.command("compare", "bolder:latest", "--against=latest", "--name=prose")
        await self.round_of("prose")
        compared = await self.command("compare", "--name=prose")
        winner = await self.phones[0].download(await self.phones[0].latest("bolder"), "average")
        number = (await self.command("adopt", "bolder:latest", "--name=prose", "--yes"))["version"]
        await self.command("models", "delete", "bolder", "--yes")
        await self.command("channel", "hold", "--maker", MAKERS[1], "--name=prose")
        await self.command("release", number, "--name=prose")
        shipped = [(await phone.release("prose")).target for phone in self.phones[:2]]
        got = await self.phones[0].download(shipped[0])
        checks = {
            "both_learned": all(losses[name][-1] < losses[name][0] for name in HUB),
            "experiment_won": compared["verdict"] == "better",
            "one_maker_holds": [ref.version for ref in shipped] == [number, 0],
            "the_other_has_the_winner": all(
                np.array_equal(got.tensors[key], own) for key, own in winner.tensors.items()
            ),
        }
        differences = {maker: each["loss"] for maker, each in compared["makers"].items()}
        return {"losses": losses, "compared": differences, "seconds": self.seconds, "checks": checks}


async def main(options, folder):
    write_texts(folder)
    async with contextlib.AsyncExitStack() as stack, asyncio.timeout(7200):
        cluster = LocalCluster(
            folder / "cluster", options.storage_nodes, 2, tls=True, holders=3, aggregator_settings=PATIENT
        )
        run = Run(await stack.enter_async_context(cluster), folder)
        for index in range(PHONES):
            key, name = cluster.maker_keys[maker := MAKERS[index % 2]], f"phone-{index}"
            token, masks = (
                tokens.sign(key, "phone", maker=maker, subject=name),
                masking(cluster.seats, key, maker, name),
            )
            client = Client(cluster.urls, token, ca=cluster.ssl_context, masking=masks)
            run.phones.append(await stack.enter_async_context(client))
        return await run.play(options.rounds)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rounds", type=int, default=2, help="of the experiment")
    parser.add_argument("--storage-nodes", type=int, default=1)
    with tempfile.TemporaryDirectory(prefix="layerfold-two-") as scratch:
        figures = asyncio.run(main(parser.parse_args(), Path(scratch)))
    print(json.dumps(figures))
    sys.exit(not all(figures["checks"].values()))
