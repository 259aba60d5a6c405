"""An app has tasks for two models. The system kills it in each turn of `de`, as it would for one that takes
too much memory or time. After a model's turn fails, the others must go first. `--control` fails those turns
with a 403.

Needs `make phone` and the `kit` extra.
"""

from tests.known_issues.rigs.clients import *


async def case(folder):
    async with Rig(folder) as rig, Front() as front:
        front.target = rig.urls[0]
        await rig.add(None, "goal=2")
        await rig.add("de", "goal=6")
        await rig.kit("default", "de")
        async with rig.client() as client:
            scope = (await client.latest("de")).model.partition(".")[2]
        phone = Phone(rig, urls=[front.url], models=[{"model": "default"}, {"model": "de"}])

        async def hook(request, forward):
            if not (is_kit(request) and scope in request.path):
                return await forward()
            if not CONTROL:
                phone.process.kill()
            return web.Response(status=403)

        front.hook, turns = hook, []
        for n in range(12):
            if n % 4 == 3:
                await rig.round("de")
            done = await phone.turn()
            turns.append(f"{done.model} {done.reason or done.status}".strip())
            if done.status == "ok":
                return f"the turns were {turns}"
            await asyncio.sleep(2)
        raise Bug(f"over 4 rounds of `de`, the other model got none of 12 turns: {turns}")


run(case)
