"""Lowering `recipe.rate` in round 2 blinds the search for the rates, and training takes twice the rounds.

Needs: unshare and ip. About half a minute. "Each layer finds its own rate", and "the servers size the step".
Trigger: a model begins with `recipe.rate=1e-3`, which is set to the default, 3e-5, in round 2. A twin cluster
has the default from the start. `--control` leaves 1e-3 as it is.
"""

import asyncio

from tests.known_issues.rigs.learning import CONTROL, Language, course, finish

ROUNDS = 40


async def case():
    change = {} if CONTROL else {2: {"recipe.rate": 3e-5}}
    tried, twin = await asyncio.gather(
        course("tried", Language(words=512, seed=1), {"recipe.rate": 1e-3}, ROUNDS, change, every=2),
        course("twin", Language(words=512, seed=1), {}, ROUNDS, every=2),
    )
    needed = min((n for n, loss in twin.items() if loss <= tried[ROUNDS]), default=f"over {ROUNDS}")
    return tried[ROUNDS] > twin[ROUNDS] + 0.15, (
        f"after {ROUNDS} rounds the loss is {tried[ROUNDS]:.3f}. The twin has {twin[ROUNDS]:.3f}, and needed {needed} rounds for that"
    )


finish(case)
