"""A call that names no model means the first, whose name is `default`. An app with several tasks must name
it. A turn that was killed under one spelling must go on under the other, and the folder must hold the model
once. `--control` names it both times.

Needs `make phone` and the `kit` extra.
"""

from tests.known_issues.rigs.clients import *


async def case(folder):
    async with Rig(folder) as rig, Front() as front:
        front.target = rig.urls[0]
        await rig.add(None, "goal=10")
        await rig.kit()
        phone = Phone(rig)
        done = await phone.killed_at(front, is_upload, model="default" if CONTROL else "")
        require(done.status == "killed", "no kill")
        saved, asked = front.log[-1][1].rpartition("/")[2], len(front.log)
        done = await phone.turn(urls=[front.url], model="default")
        fetched = sum("/files/" in path for _, path in front.log[asked:])
        copies = len({each.stat().st_ino for each in phone.folder.rglob("*-kit.*")})
        if done.status != "ok" or done.receipt["digest"] != saved or copies > 1:
            raise Bug(
                f"the saved update was not sent: the turn (`{done.status}`) fetched {fetched} files again, "
                f"and the folder holds the model {copies} times"
            )
        return "the saved update was counted, and the folder holds the model once"


run(case)
