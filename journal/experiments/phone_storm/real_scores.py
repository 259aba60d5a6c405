"""The phone library's scores of a real model on a real cluster, beside `train_and_submit`'s.

Both also compare two versions in 8 bits. Arguments: a model on the hub, and files of Debian's `fortunes`.
"""

import os

os.environ["HF_HUB_OFFLINE"] = "0"

import json
import re
import sys
from pathlib import Path

import torch
import transformers

from layerfold.client.training import Trainer
from layerfold.client.training_loss import next_token_loss
from layerfold.client.training_round import train_and_submit
from layerfold.client.training_text import Text
from layerfold.protocol.messages import Profile
from tests.known_issues.rigs.clients import Front, Phone, Rig, is_upload, run, say

NAME, *FILES = sys.argv[1:]
WORD = re.compile(r"[ \xa0][^\W\d_]+(?:['\u2019-][^\W\d_]+)*")


def as_an_app(tokenizer, path):
    found = tokenizer(text := path.read_text(), add_special_tokens=False, return_offsets_mapping=True)
    lengths = [0] * (len(found.input_ids) + 1)
    for word in WORD.finditer(text):
        own = [
            n
            for n, (start, end) in enumerate(found.offset_mapping)
            if start < word.end() and end > word.start()
        ]
        lengths[own[0]] = len(own)
    return {"name": path.name, "tokens": [*found.input_ids, tokenizer.eos_token_id], "word_lengths": lengths}


async def case(folder):
    tokenizer = transformers.AutoTokenizer.from_pretrained(NAME)
    module = transformers.AutoModelForCausalLM.from_pretrained(NAME, dtype=torch.float32)

    async def hook(request, forward):
        if is_upload(request):
            data = await request.read()
            say(sorted(json.loads(data[8 : 8 + int.from_bytes(data[:8], "little")])["__metadata__"].items()))
        return await forward()

    async with Rig(folder) as rig, Front() as front:
        front.target, front.hook = rig.urls[0], hook
        await rig.add(None, "recipe.window=32", "recipe.steps=20", "return_rate=0.02", path=NAME)
        await rig.kit()
        await rig.command("settings", "--set", "goal=20")
        await rig.round()
        await rig.command("compare", "1", "--against", "0", "--precision", "int8", "--phones", "20")
        async with rig.client() as client:
            while not (await client.invitation(Profile(1))).compare:
                await rig.command("end-round")
        for n, file in enumerate(FILES):
            (home := folder / f"text-{n}").mkdir()
            for number, each in enumerate(Path(file).read_text().split("\n%\n")[:30]):
                (home / f"{number}.txt").write_text(
                    each[:70].strip() + " \U0001f600 don\u2019t" * (number % 2)
                )
            paths = sorted(home.iterdir())
            texts = [as_an_app(tokenizer, path) for path in paths]
            async with rig.client(urls=[front.url]) as client:
                layout = (await client.manifest(await client.latest())).layout
                profile = Profile(1, len(layout.layers) - 1)
                await Phone(rig, f"phone-{n}").turn(
                    urls=[front.url], texts=texts, budget=1, reach=profile.reach
                )
                trainer = Trainer(module, layout, next_token_loss(module))
                await train_and_submit(
                    client, await client.invitation(profile), trainer, profile, Text(paths, tokenizer)
                )
    return "each pair of lines should be alike"


run(case)
