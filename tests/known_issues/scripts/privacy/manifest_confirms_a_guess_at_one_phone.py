"""With `--control` a second phone, whose text is not known, trains that layer too. It still stays below Q.

Needs PyTorch and transformers. With no budget, one phone is alone on a layer, which stays below Q and is not
applied. Its text is known but for one token of 64. A phone of another maker trains on each guess with the
real `Trainer`, and holds the result against the manifest's `total_hash`. It must not find the token.
"""

import math

import numpy as np
from blake3 import blake3
from tests.known_issues.rigs.secrecy import (
    CONTROL,
    MAKER,
    Profile,
    batches_of,
    gpt2,
    loss_of,
    main,
    need,
    running,
    say,
)

from layerfold.client.training import Trainer
from layerfold.sim.totals import sent_values

SECRET, RARE = int(np.random.default_rng().integers(1, 65)), 0


def text_with(token):
    batches = batches_of(7)
    batches[0][0][5] = token
    return batches


def hashes(values, outcome):
    """By the arithmetic of docs/protocol.md, for every exponent that the receipt may have."""
    factor = outcome.weight * min(1.0, outcome.clip / math.sqrt(float(np.sum(values.astype("f8") ** 2))))
    for shift in range(45):
        whole = np.rint(values * np.float32(math.ldexp(factor, -outcome.unit_exponent - shift))).astype("<i8")
        yield blake3((whole << shift).tobytes()).hexdigest()


async def case(folder):
    module = gpt2(folder / "model")
    async with (
        running(folder, holders=0, makers=(MAKER, "rival")) as rig,
        rig.client("reader", maker="rival") as reader,
    ):
        await rig.init(folder / "model", "goal=6", "quorum=3")
        own = await rig.invited(reader, profile := Profile(budget=2))
        layout = (model := await reader.download(own)).manifest.layout
        trainer = Trainer(module, layout, loss_of(module))

        def trained(batches, layer):
            trainer.load(model.tensors)
            trainer.rate = own.recipe.rate
            return trainer.train(batches, [layer])

        for n in range(6):
            async with rig.client(f"p{n}") as client:
                deltas = trained(batches_of(100 + n) if n else text_with(SECRET), RARE if n <= CONTROL else 1)
                await client.submit(await rig.invited(client, profile), deltas, 2)
        need(await rig.published(1), "the round did not close")
        outcome = (await reader.manifest(await reader.version(1))).round.layers[RARE]
        say("the manifest says:", outcome)
        need(not outcome.applied, "the layer was applied")
        found = []
        for guess in range(1, 65) if outcome.total_hash and outcome.weight else ():
            body = await reader.encode(own, trained(text_with(guess), RARE), 2)
            found += [guess] * (outcome.total_hash in hashes(sent_values(layout, body, RARE), outcome))
    say(f"the token is {SECRET}, and the guesses that fit are {found}")
    if found == [SECRET]:
        return f"from a layer that was not applied, another maker's phone found one phone's token {SECRET} among 64 guesses"


main(case)
