"""Whether salting an update, or hiding its total's hash, stops a guess at one token of a lone phone's text.

Run it from the repository's root with PYTHONPATH=. The reader has one phone, or with `--control` two more.
"""

import numpy as np

from layerfold.client.training import Trainer
from layerfold.protocol import weights
from layerfold.sim.totals import sent_values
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

RNG = np.random.default_rng()
SECRET, RARE, ZEROED = int(RNG.integers(1, 65)), 0, 32


def text_with(token):
    batches = batches_of(7)
    batches[0][0][5] = token
    return batches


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

        salted = trained(text_with(SECRET), RARE)[RARE].copy()
        salted[RNG.choice(salted.size, ZEROED, replace=False)] = 0
        updates = [(MAKER, {RARE: salted}), *[("rival", {RARE: 0 * salted})] * (2 * CONTROL)]
        updates += [(MAKER, trained(batches_of(100 + n), 1)) for n in range(6 - len(updates))]
        for n, (maker, deltas) in enumerate(updates):
            async with rig.client(f"p{n}", maker=maker) as client:
                await client.submit(await rig.invited(client, profile), deltas, 2)
        need(await rig.published(1), "the round did not close")
        versions = [await reader.download(await reader.version(n), precision="float32") for n in (0, 1)]
        before, after = (weights.join(layout.layers[RARE], one.tensors) for one in versions)

        async def as_sent(values):
            return sent_values(layout, await reader.encode(own, {RARE: values}, 2), RARE)

        equal, likeness, true = [], {}, await as_sent(salted)
        for guess in range(1, 65):
            values = await as_sent(trained(text_with(guess), RARE)[RARE])
            equal += [guess] * np.array_equal(values, true)
            likeness[guess] = float(values @ (after - before) / np.linalg.norm(values))
    best = max(likeness, key=likeness.get) if (after != before).any() else None
    say(
        f"the token is {SECRET}. Guesses with the same values: {equal}. The step is most like that of: {best}"
    )


main(case)
