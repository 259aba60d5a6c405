"""A phone's jobs are stopped after 8 s, and its turn takes one. It is asked for a comparison, whose files the
CDN does not serve. A comparison must not cost it the update, and a stopped turn must go on. `--control` asks
for no comparison.

Needs `make phone` and the `kit` extra.
"""

from tests.known_issues.rigs.clients import *


async def case(folder):
    async with Front() as cdn, Rig(folder, files_url=cdn.url + "/v1/files/") as rig:
        cdn.target = rig.urls[0]
        await rig.add(None, "goal=4")
        await rig.kit()
        version = await rig.round()
        if not CONTROL:
            await rig.command("compare", version, "--against", 0)
            await rig.until_compared()
        phone, statuses = Phone(rig), []

        async def down(request, forward):
            return web.Response(status=503)

        async def until_the_kit(request, forward):
            cdn.hook = down if is_kit(request) else until_the_kit
            return await forward()

        cdn.hook = until_the_kit
        for _ in range(8):
            call = asyncio.create_task(phone.turn())
            await asyncio.wait([call], timeout=8)
            with contextlib.suppress(ProcessLookupError):
                phone.process.terminate()
            statuses.append((await call).status)
            if statuses[-1] == "ok":
                return f"the jobs ended as {statuses}"
        cdn.hook = None
        await rig.round()
        raise Bug(
            f"8 jobs ended as {set(statuses)} with no upload, and the turn was then `{(await phone.turn()).reason}`"
        )


run(case)
