"""When rounds get thin, layers go on at the floor that full rounds set, and the shipped model gets worse.

Needs: unshare and ip. About a minute. The model does not drift, and no layer averages over a handful of noisy
updates. Trigger: default settings. 100 rounds reach their goal of 90 phones. In the next 60, six phones come,
which is over Q on every layer. `end-round` stands in for the deadline. `--control` has six phones in every
round.
"""

from tests.known_issues.rigs.learning import CONTROL, MAKERS, Language, finish, fleet, running, say

FULL_ROUNDS, THIN_ROUNDS = 100, 60


async def case():
    async with running() as rig:
        text, full, thin = Language(seed=1), fleet(MAKERS, 30, budget=4), fleet(MAKERS, 2, budget=4)
        await rig.init(text.start, {"goal": len(full), "quorum": 4})
        shipped = {}
        for number in range(1, FULL_ROUNDS + THIN_ROUNDS + 1):
            is_thin = CONTROL or number > FULL_ROUNDS
            made, _ = await rig.round(thin if is_thin else full, text.train, ends=is_thin)
            if number % 10 == 0:
                trained, shipped[number] = [
                    text.loss(await rig.weights(number, kind)) for kind in ("float32", "average")
                ]
                rates = " ".join(f"{one.rate:.2g}" for one in made.round.layers)
                say(
                    f"version {number}: {made.round.phones} phones, weights {trained:.3f}, shipped {shipped[number]:.3f}, rates {rates}"
                )
        before, after = shipped[FULL_ROUNDS], shipped[number]
        like = max((n for n, loss in shipped.items() if loss >= after and n <= FULL_ROUNDS), default=0)
        return after > before + 0.02, (
            f"in {THIN_ROUNDS} thin rounds the shipped loss went from {before:.3f} to {after:.3f}"
            + f", which is about version {like}'s" * (after > before)
        )


finish(case)
