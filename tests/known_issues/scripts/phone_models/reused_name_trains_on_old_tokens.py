"""A phone trains the model `en`. The operator deletes it, and adds another with another tokenizer under that
name. The app is not changed. Its old token ids must not be trained into the new model. `--control` adds no
second model.

Needs `make phone` and the `kit` extra.
"""

from tests.known_issues.rigs.clients import *


async def case(folder):
    async with Rig(folder) as rig:
        await rig.add()
        await rig.add("en")
        await rig.kit("en")
        phone = Phone(rig, models=[{"model": "en"}])
        before = await phone.turn()
        require(before.status == "ok", before)
        await rig.command("models", "delete", "en", "--yes")
        if not CONTROL:
            await rig.add("en", seed=1, words=[f"w{n}" for n in reversed(range(WORDS))], may_fail=True)
            await rig.command("kit", "--name", "en", may_fail=True)
        await asyncio.sleep(2)
        after = await phone.turn()
        if after.status == "ok":
            raise Bug(
                f"the app's ids of the tokenizer of {before.receipt['model']} were trained into "
                f"{after.receipt['model']}, where all {WORDS} mean other words, and the turn was `ok`"
            )
        return f"the turn was `{after.status}` {after.reason}"


run(case)
