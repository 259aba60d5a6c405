"""Phones that reach only the head slow every block, so the loss ends over 0.05 higher than it could.

Needs: unshare and ip. About two minutes.
Trigger: default settings and honest phones. Two of four makers, with a third of the phones, have users who prefer other
words, and phones that reach only the head. In a twin cluster they reach the top block too. With `--control` they do in both.
"""

from tests.known_issues.rigs.next_words import CONTROL, Language, finish, fleet, naming, running, say

ROUNDS, CHEAP, DEAR = 160, ("acme", "acme2"), ("bolt", "core")


async def course(label, reach, seed):
    text = Language((*CHEAP, *DEAR), seed=seed, tokens=8, tilt=1.0)
    text.share(CHEAP[1], like=CHEAP[0])
    phones = fleet(CHEAP, 9, budget=4, reach=reach) + fleet(DEAR, 18, budget=4)
    async with running((*CHEAP, *DEAR)) as rig:
        await rig.init(text.start, {"goal": len(phones), "quorum": 10})
        for number in range(1, ROUNDS + 1):
            made, _ = await rig.round(phones, text.train)
            if number % 20 == 0:
                shipped = await rig.weights(number, "average")
                losses = text.loss(shipped, CHEAP[:1]), text.loss(shipped, DEAR)
                rates = (f"{one.rate:.2g}" for one in made.round.layers)
                say(
                    f"{label} {number}: ships {losses[0]:.3f} for cheap phones and {losses[1]:.3f} for the others; rates",
                    *rates,
                )
        say(f"{label}: warnings that name a maker:", naming(await rig.warnings(), (*CHEAP, *DEAR)))
    return losses, made.round.layers[0].rate


async def case():
    twins, twins_rate = await course("twin", 2, 1)
    losses, rate = await course("cluster", 2 if CONTROL else 3, 2)
    return losses[0] + 2 * losses[1] > twins[0] + 2 * twins[1] + 3 * 0.05, (
        f"after {ROUNDS} rounds cheap phones have a loss of {losses[0]:.3f} and the others {losses[1]:.3f}, against the twin's "
        f"{twins[0]:.3f} and {twins[1]:.3f}; block 0 has a rate of {rate:.2g}, against {twins_rate:.2g}"
    )


finish(case)
