"""After a first round of two phones, `status` says that each maker claims 1000 times the other's examples.

Needs: unshare and ip. A few seconds. `status` names a maker whose phones are at fault. These phones all claim
four examples. Trigger: round 1 has one phone each of two makers, and is ended with `end-round`. `--control`
has three of each.
"""

from tests.known_issues.rigs.learning import CONTROL, MAKERS, Language, finish, fleet, running


async def case():
    async with running() as rig:
        text = Language()
        await rig.init(text.start, {"goal": 18, "quorum": 4})
        await rig.round(fleet(MAKERS[:2], 3 if CONTROL else 1, budget=4), text.train, ends=True)
        await rig.command("status", check=False)
        blamed = [
            each
            for each in await rig.warnings()
            if "examples" in each and any(maker in each for maker in MAKERS)
        ]
        return bool(blamed), " ".join(blamed) or "status blames no maker"


finish(case)
