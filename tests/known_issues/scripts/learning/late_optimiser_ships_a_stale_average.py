"""After many rounds under `mean`, a change to Muon learns fast, and releases ship little of what it learnt.

Needs: unshare and ip. About a minute and a half. "`optimiser` may change between rounds", and releases ship
"an average of the recent weights". Trigger: 250 rounds under `learning.optimiser=mean`, which learns next to
nothing at the default `recipe.rate`. Then 20 rounds under the default optimiser. The export is scored beside
the weights that phones train and score. `--control` makes the change after 10 rounds.
"""

from tests.known_issues.rigs.learning import CONTROL, MAKERS, Language, finish, fleet, running, say
from safetensors.numpy import load_file

BEFORE, AFTER = 10 if CONTROL else 250, 20


async def case():
    async with running() as rig:
        text, phones = Language(seed=1), fleet(MAKERS, 2, budget=4)
        await rig.init(text.start, {"goal": len(phones), "quorum": 4, "learning.optimiser": "mean"})
        for number in range(1, BEFORE + AFTER + 1):
            if number == BEFORE:
                await rig.settings({"learning.optimiser": "muon"})
            await rig.round(phones, text.train)
            if number >= BEFORE and number % 5 == 0:
                trained, shipped = [
                    text.loss(await rig.weights(number, kind)) for kind in ("float32", "average")
                ]
                say(
                    f"version {number}: phones train and score weights at {trained:.3f}, and a release ships {shipped:.3f}"
                )
        await rig.command("export", "out", "--version", number)
        exported = text.loss(load_file(rig.folder / "out" / "model.safetensors"))
        return max(shipped, exported) > trained + 0.2, (
            f"after {AFTER} rounds of Muon the weights have a loss of {trained:.3f}, a release {shipped:.3f} "
            f"and an export {exported:.3f}. Untrained: {text.loss(text.start):.3f}"
        )


finish(case)
