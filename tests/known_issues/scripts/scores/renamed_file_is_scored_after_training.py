"""`--control` renames nothing.

Needs PyTorch and transformers. Phones train on two short files, and hold nothing out. One file is then
renamed, as when a day's notes are put away. In the next round no phone may have a score, since all its text
has been trained on.
"""

import json

import numpy as np
from tests.known_issues.rigs.secrecy import CONTROL, Profile, gpt2, losses, main, need, running, say
from tokenizers import Tokenizer, models, pre_tokenizers
from transformers import PreTrainedTokenizerFast

from layerfold.client.training import Trainer
from layerfold.client.training_loss import next_token_loss
from layerfold.client.training_round import train_and_submit
from layerfold.client.training_text import Text
from layerfold.protocol.recipe import Recipe


async def case(folder):
    rng, words = np.random.default_rng(0), ["<end>", "<unknown>", *(f"w{n}" for n in range(510))]
    inner = Tokenizer(models.WordLevel({word: n for n, word in enumerate(words)}, "<unknown>"))
    inner.pre_tokenizer = pre_tokenizers.WhitespaceSplit()
    tokenizer, module = (
        PreTrainedTokenizerFast(tokenizer_object=inner, eos_token="<end>", unk_token="<unknown>"),
        gpt2(folder / "model"),
    )
    names, homes = ("today.txt", "today.txt" if CONTROL else "monday.txt"), []

    def text(home, name):
        next(home.glob("*day.txt")).rename(home / name)
        return Text(sorted(home.iterdir()), tokenizer)

    for n in range(200):
        (home := folder / f"phone-{n}").mkdir()
        for name in "today.txt", "other.txt":
            (home / name).write_text(" ".join(rng.choice(words[2:], 9)))
        first, second = (bool(text(home, name).held_out(Recipe(), module, rng)) for name in names)
        homes += [(not second, home)] * (not first)
    say(f"{sum(not same for same, _ in homes)} of {len(homes)} phones' files change sides")
    async with running(folder, holders=0) as rig:
        await rig.init(folder / "model", "goal=4", "quorum=2")
        for number, name in enumerate(names, 1):
            for _, home in sorted(homes)[:4]:
                async with rig.client(home.name) as client:
                    invitation = await rig.invited(client, profile := Profile(budget=2))
                    trainer = Trainer(
                        module, (await client.manifest(invitation)).layout, next_token_loss(module)
                    )
                    await train_and_submit(client, invitation, trainer, profile, text(home, name))
            need(await rig.published(number), "the round did not close")
            say(
                f"after round {number}, `scores` has",
                points := list(losses(json.loads(await rig.run("scores", "--json")))),
            )
            need(number == 2 or not points, "the first round held text out")
    if points:
        return (
            f"`scores` shows a held-out loss from {points[0][0]} phones that had trained on all of their text"
        )


main(case)
