"""Phones that have had twelve masked turns, and new ones, score the same unseen messages with a real model.

Arguments: a model on the hub, and a file of Debian's `fortunes-ru`.
"""

import os

os.environ["HF_HUB_OFFLINE"] = "0"

import asyncio
import random
import re
import sys
from pathlib import Path

import numpy as np
import transformers
from tests.known_issues.rigs.masked_apps import READABLE, Rig

from layerfold.client.training_text import _held_out_of_file
from tests.known_issues.rigs.clients import require, run


async def case(folder):
    tokenizer = transformers.AutoTokenizer.from_pretrained(sys.argv[1])
    sayings = Path(sys.argv[2]).read_text().split("\n%\n")
    messages = sorted({" ".join(re.split(r"\n\s+--", each)[0].split()) for each in sayings})
    random.Random(0).shuffle(messages)
    texts = [
        {"name": str(n), "tokens": [*ids, tokenizer.eos_token_id]}
        for n, ids in enumerate(tokenizer(messages).input_ids)
    ]
    unseen = [
        each for each in texts[:200] if _held_out_of_file(each["name"], np.array(each["tokens"])).any()
    ][:8]
    async with Rig(folder) as rig:
        await rig.add(None, *READABLE, "recipe.rate=1e-7", "goal=3", "quorum=3", path=sys.argv[1])
        await rig.kit()
        await rig.published(1)
        for number in range(14):
            if number == 11:
                await rig.command("settings", "--set", "recipe.steps=99")
            phones = [rig.phone(f"phone-{n}-{number == 13}", budget=1, reach=5) for n in range(3)]
            turns = await asyncio.gather(
                *(each.turn(texts=texts[200:] if number < 12 else unseen) for each in phones)
            )
            require({each.status for each in turns} == {"ok"}, "no turn")
            await rig.published(turns[0].receipt["round"])
        print((await rig.command("scores")).out)
    return "it ran, and judges nothing: the last two points are of the same messages"


run(case)
