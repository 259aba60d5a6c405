"""One command that changes the optimiser and lowers `recipe.rate` stalls every layer. Two commands do not.

Needs: unshare and ip. About a minute and a half. formulas.md: M and V are shrunk "when `recipe.rate` has
fallen since the layer's last step". Trigger: 130 rounds under `adam` with `recipe.rate=3e-3`. Then both go
back to their defaults, in one command. A twin cluster makes the same changes two rounds apart. `--control`
makes them apart in both.
"""

import asyncio

from tests.known_issues.rigs.learning import CONTROL, Language, course, finish

AT, ROUNDS = 130, 170
FIRST = {"learning.optimiser": "adam", "recipe.rate": 3e-3}
RATE, OPTIMISER = {"recipe.rate": 3e-5}, {"learning.optimiser": "muon"}


async def case():
    apart = {AT - 2: RATE, AT: OPTIMISER}
    tried, twin = await asyncio.gather(
        course(
            "tried",
            Language(seed=1),
            FIRST,
            ROUNDS,
            {AT - 4: RATE, AT: OPTIMISER} if CONTROL else {AT: RATE | OPTIMISER},
        ),
        course("twin", Language(seed=1), FIRST, ROUNDS, apart),
    )
    gain, due = (each[AT] - each[ROUNDS] for each in (tried, twin))
    return (
        gain < due / 2,
        f"the {ROUNDS - AT} rounds after the change gained {gain:.4f} nats, and the twin's {due:.4f}",
    )


finish(case)
