"""Under the default optimiser, fewer `recipe.steps` leave the head with far shorter steps 80 rounds later.

Needs: unshare and ip. About a minute and a half. "The servers size the step", and no layer is starved.
Trigger: 80 rounds with `recipe.steps=64`, and then the default, 4. A twin cluster has the default from the
start. `--control` leaves 64 as it is.
"""

import asyncio

import numpy as np
from tests.known_issues.rigs.learning import CONTROL, MAKERS, Language, finish, fleet, running, say

AT, ROUNDS, HEAD = 80, 160, "lm_head.weight"


async def trained(label, first, later):
    """Gives the mean length of the head's last twenty steps."""
    async with running() as rig:
        text, phones, heads = Language(seed=1), fleet(MAKERS, 6, budget=4), []
        await rig.init(text.start, {"goal": len(phones), "quorum": 4, "recipe.steps": first})
        for number in range(1, ROUNDS + 1):
            if number == AT:
                await rig.settings({"recipe.steps": later})
            made, _ = await rig.round(phones, text.train)
            heads.append((await rig.weights(number))[HEAD].copy())
            if number % 20 == 0:
                step = np.linalg.norm(np.diff(heads[-21:], axis=0), axis=(1, 2)).mean()
                loss, rates = (
                    text.loss(await rig.weights(number, "average")),
                    [f"{one.rate:.2g}" for one in made.round.layers],
                )
                say(f"{label} {number}: ships {loss:.4f}, the head's steps {step:.4f}, rates", *rates)
        return step


async def case():
    step, due = await asyncio.gather(trained("tried", 64, 64 if CONTROL else 4), trained("twin", 4, 4))
    return (
        step < due / 3,
        f"{ROUNDS - AT} rounds later the head's steps are {step / due:.2f} times as long as the twin's",
    )


finish(case)
