"""A front end passes the first model's files, and answers 404 for those under `/v1/files/SCOPE/`, as a rule
from before there were several models may. Phones that offer both models must still train the first.
`--control` passes manifests, so that the turn of `de` fails one step later.

Needs `make phone` and the `kit` extra.
"""

from tests.known_issues.rigs.clients import *


async def case(folder):
    async with Rig(folder) as rig, Front() as front:
        await rig.add(None, "goal=3")
        await rig.add("de", "goal=50")
        await rig.kit("default", "de")
        async with rig.client() as client:
            scope = (await client.latest("de")).model.partition(".")[2]

        async def hook(request, forward):
            if f"/files/{scope}/" in request.path and not (CONTROL and "manifest" in request.path):
                return web.Response(status=404)
            return await forward()

        front.target, front.hook, turns = rig.urls[0], hook, []
        phone = Phone(rig, urls=[front.url], models=[{"model": "default"}, {"model": "de"}], patience_s=30)
        for _ in range(8):
            done = await phone.turn()
            turns.append(f"{done.model} {done.status}".strip())
            if done.status == "ok":
                return f"the turns were {turns}"
            await asyncio.sleep(2)
        raise Bug(f"all 8 turns were {set(turns)}, and the model whose files are served got none")


run(case)
