"""How much unseen text one phone's marks cover, and how that moves the score of one model on the same text.

Arguments: a model on the hub, and files of Debian's `fortunes` or `fortunes-ru`.
"""

import re
import sys
import tempfile
from pathlib import Path

import numpy as np
import torch
import transformers

from layerfold.client.training_text import Text
from layerfold.client.used_text import UsedText
from layerfold.protocol.recipe import Recipe

name, *files = sys.argv[1:]
tokenizer = transformers.AutoTokenizer.from_pretrained(name)
module = transformers.AutoModelForCausalLM.from_pretrained(name, dtype=torch.float32).requires_grad_(False)
for file in files:
    sayings = Path(file).read_text().split("\n%\n")
    messages = list(dict.fromkeys(" ".join(re.split(r"\n\s+--", each)[0].split()) for each in sayings))
    (rng := np.random.default_rng(0)).shuffle(messages)
    with tempfile.TemporaryDirectory() as folder:
        paths = [Path(folder, f"{n}.txt") for n in range(len(messages))]
        for path, message in zip(paths, messages, strict=True):
            path.write_text(message)
        unseen, typed = Text(paths[:250], tokenizer), Text(paths[250:], tokenizer)
    known, given = set(), (Recipe(), module, rng)
    for turn in range(101):
        if turn in (0, 5, 10, 30, 100):
            share = UsedText(known).of(unseen._whole.marks).mean()
            runs = unseen.held_out(Recipe(steps=999), module, rng, UsedText(known))
            losses = [float(module(run, labels=run).loss) for run in runs]
            loss = np.average(losses, weights=[run.shape[1] - 1 for run in runs])
            print(f"{file} after {turn} turns: {share:.1%} counts as used, and the score is {loss:.3f}")
        typed.held_out(*given, used := UsedText(known))
        typed.batches(*given, used)
        known |= used.noted
