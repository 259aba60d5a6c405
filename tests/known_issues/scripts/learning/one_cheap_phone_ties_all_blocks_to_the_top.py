"""After one cheap phone of each maker, in one round, no block can get a higher rate than the fastest had
before.

The lower blocks' rates then sink to the top block's, although every later phone reaches them. Needs: unshare
and ip. About a minute. "Each layer finds its own rate", limited only "by the share of phones that reach it".
Trigger: default settings, and a model whose lower blocks need a higher rate than its top one. In round 2, one
phone of each maker reaches only the top block. A twin cluster never has such a phone. `--control` has none in
either.
"""

import asyncio

import numpy as np
from tests.known_issues.rigs.learning import CONTROL, MAKERS, Language, finish, fleet, moved, running, say

ROUNDS, LARGER = 100, 16
ABLE, MIXED = fleet(MAKERS, 6, budget=4), fleet(MAKERS, 5, budget=4) + fleet(MAKERS, 1, budget=2, reach=2)


class Uneven(Language):
    """The lower blocks' weights are stored LARGER times larger, so they need a rate so many times higher."""

    def __init__(self, seed):
        super().__init__(seed=seed)
        self.start = self._scaled(self.start, LARGER)

    @staticmethod
    def _scaled(w, factor):
        return {
            name: each * np.float32(factor if name.startswith(("h.0", "h.1")) else 1)
            for name, each in w.items()
        }

    def loss(self, w):
        return super().loss(self._scaled(w, 1 / LARGER))

    def gradients(self, w, maker, count):
        return self._scaled(super().gradients(self._scaled(w, 1 / LARGER), maker, count), 1 / LARGER)


async def trained(label, seed, has_cheap):
    """Gives how far the lower blocks moved in the last ten rounds, and the loss."""
    async with running() as rig:
        text = Uneven(seed)
        await rig.init(text.start, {"goal": len(ABLE), "quorum": 4})
        for number in range(1, ROUNDS + 1):
            made, _ = await rig.round(MIXED if has_cheap and number == 2 else ABLE, text.train)
            if number == ROUNDS - 10:
                old = await rig.weights(number)
            if number % 20 == 0:
                loss = text.loss(await rig.weights(number, "average"))
                say(
                    f"{label} {number}: ships {loss:.3f}, rates",
                    *(f"{one.rate:.2g}" for one in made.round.layers),
                )
        return np.mean(moved(old, await rig.weights(ROUNDS), 2)), loss


async def case():
    (way, loss), (due, twin) = await asyncio.gather(
        trained("tried", 1, not CONTROL), trained("twin", 2, False)
    )
    return way < due / 2, (
        f"{ROUNDS - 2} rounds after those phones, the lower blocks move {way / due:.2f} times as far as the twin's. "
        f"The loss is {loss:.3f}, and the twin's {twin:.3f}"
    )


finish(case)
