"""After `revert N`, the next versions ship raw weights at a rate that only an average can bear.

Needs: unshare and ip. About a minute. `revert` "publishes N's weights and averages", and trains on from them.
learning.md: "Releases ship an average of the recent weights, from a layer's 51st step on." Trigger: default
settings, 160 rounds, and `revert` to the latest version, which is sound. `--control` runs `end-round` in
place of `revert`.
"""

from tests.known_issues.rigs.learning import CONTROL, MAKERS, Language, finish, fleet, running, say

ROUNDS, ROUNDS_AFTER = 160, 20


async def case():
    async with running() as rig:
        text, phones = Language(seed=1), fleet(MAKERS, 6, budget=4)
        await rig.init(text.start, {"goal": len(phones), "quorum": 4})
        shipped = {}
        for number in range(1, ROUNDS + 1):
            await rig.round(phones, text.train)
            if number % 10 == 0:
                shipped[number] = text.loss(await rig.weights(number, "average"))
        say("the loss of what a release ships:", {n: round(loss, 3) for n, loss in shipped.items()})
        await (rig.command("end-round") if CONTROL else rig.command("revert", ROUNDS, "--yes"))
        after = []
        for _ in range(ROUNDS_AFTER):
            made, _ = await rig.round(phones, text.train)
            after.append(text.loss(await rig.weights(made.version, "average")))
        say("and of the next versions:", *(f"{loss:.3f}" for loss in after))
        say(
            "steps",
            [one.steps for one in made.layers],
            "averages",
            [bool(one.average) for one in made.layers],
        )
        good = shipped[ROUNDS]
        worse = sum(loss > good + 0.01 for loss in after)
        like = max((n for n, loss in shipped.items() if loss >= max(after)), default=0)
        return worse > ROUNDS_AFTER // 2, (
            f"{worse} of the next {ROUNDS_AFTER} versions ship a loss over 0.01 above version {ROUNDS}'s {good:.3f}. "
            f"The worst has {max(after):.3f}, about as version {like} had"
        )


finish(case)
