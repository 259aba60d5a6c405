"""Blocks that few phones reached in the first 55 rounds stay starved long after every phone reaches them.

Needs: unshare and ip. About two minutes. A block's rate is limited only "by the share of phones that reach
it", and no layer is starved. Trigger: default settings and nine blocks. For 55 rounds, two thirds of each
maker's phones reach only the top block. From then on all of them reach every block, as when an app's next
release recomputes. `--control` has every phone reach every block from the start.
"""

import statistics

from tests.known_issues.rigs.learning import CONTROL, MAKERS, Language, finish, fleet, moved, running, say

BLOCKS, CHEAP_ROUNDS, ROUNDS = 9, 0 if CONTROL else 55, 200


async def case():
    async with running() as rig:
        text, later = Language(blocks=BLOCKS, seed=1), fleet(MAKERS, 6, budget=BLOCKS + 1)
        early = fleet(MAKERS, 2, budget=BLOCKS + 1) + fleet(MAKERS, 4, budget=2, reach=BLOCKS - 1)
        await rig.init(text.start, {"goal": len(later), "quorum": 4, "max_layers": BLOCKS + 1})
        for number in range(1, ROUNDS + 1):
            made, _ = await rig.round(early if number <= CHEAP_ROUNDS else later, text.train)
            rates = [one.rate for one in made.round.layers]
            if number == ROUNDS - 10:
                old = await rig.weights(number)
            if number % 25 == 0:
                loss = text.loss(await rig.weights(number, "average"))
                say(f"version {number}: loss {loss:.3f}, rates", *(f"{rate:.2g}" for rate in rates))
        *lower, top = moved(old, await rig.weights(ROUNDS), BLOCKS)
        share = statistics.median(lower) / top
        return share < 0.15, (
            f"{ROUNDS - CHEAP_ROUNDS} rounds after every phone came to train them, the lower blocks move {share:.3f} times as "
            f"far as the top block, at {statistics.median(rates[:-2]) / rates[-2]:.3f} of its rate. The loss is {loss:.3f}"
        )


finish(case)
