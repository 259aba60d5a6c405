"""The place for sealed files sends 5 kB a second, while the aggregator would send the 11 MB release at once.
Both clients must get the release, or give up, within 100 s. `--control` has that place answer 503.

Needs `make phone`.
"""

from tests.known_issues.rigs.clients import *


async def case(folder):
    async with Front() as cdn, Rig(folder, sealed_url=cdn.url + "/v1/sealed/") as rig:
        cdn.target = rig.urls[0]
        await rig.add(width=256, blocks=6)
        await rig.command("release", 0)

        async def slow(request, forward):
            if CONTROL:
                return web.Response(status=503)
            if len((whole := await forward()).body) < 100_000:
                return whole
            answer = web.StreamResponse(status=whole.status, headers=whole.headers)
            answer.content_length = len(whole.body)
            await answer.prepare(request)
            for start in range(0, len(whole.body), 16_384):
                await answer.write(whole.body[start : start + 16_384])
                await asyncio.sleep(3.2)
            return answer

        cdn.hook, phone = slow, Phone(rig, patience_s=20)
        async with rig.client() as client:
            calls = {
                "the library": phone.release(),
                "Python": client.download((await client.release()).target),
            }
            calls = {name: asyncio.create_task(call) for name, call in calls.items()}
            await asyncio.wait(calls.values(), timeout=100)
            held = [name for name, call in calls.items() if call.cancel()]
            await asyncio.gather(*calls.values(), return_exceptions=True)
        if held:
            raise Bug(
                f"after 100 s {held} still waited, and the library had {size_of(phone.folder) / 1e6:.1f} of 11 MB"
            )
        return "both calls ended"


run(case)
