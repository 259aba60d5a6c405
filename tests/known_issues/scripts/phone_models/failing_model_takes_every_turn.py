"""An app has tasks for two models. It has text for `default`, and none yet for `de`, which needs more phones.
After a model's turn fails, the others must go first. `--control` gives `de` text and no kit, so it fails
another way.

Needs `make phone` and the `kit` extra.
"""

from tests.known_issues.rigs.clients import *


async def case(folder):
    async with Rig(folder) as rig:
        await rig.add(None, "goal=2")
        await rig.add("de", "goal=50")
        await rig.kit(*["default", "de"][: 1 if CONTROL else 2])
        phone = Phone(rig, models=[{"model": "default"}, {"model": "de", "texts": TEXTS if CONTROL else []}])
        turns = []
        for _ in range(8):
            done = await phone.turn()
            require(done.status != "not_now", done)
            turns.append(f"{done.model} {done.status}")
            if done.status == "ok":
                return f"the turns were {turns}"
        raise Bug(f"all 8 turns were {set(turns)}, and the model for which the phone has text got none")


run(case)
