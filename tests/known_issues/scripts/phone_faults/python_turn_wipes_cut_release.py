"""A Python app's download of the release is cut at 80%. Its next job takes a turn, and then fetches the
release again, as the manual's Android job does. The cache must have kept the cut download. `--control` takes
no turn in between.
"""

from tests.known_issues.rigs.clients import *


async def case(folder):
    async with Front() as cdn, Rig(folder, files_url=cdn.url + "/v1/files/") as rig:
        await rig.add(width=512, blocks=1)
        await rig.command("release", 0)
        await rig.round()
        job = SimpleNamespace(left_bytes=6_500_000, sent_bytes=0)

        async def metered(request, forward):
            whole = await forward()
            answer = web.StreamResponse(status=whole.status, headers=whole.headers)
            answer.content_length = len(whole.body)
            await answer.prepare(request)
            part = whole.body[: job.left_bytes]
            job.left_bytes, job.sent_bytes = job.left_bytes - len(part), job.sent_bytes + len(part)
            await answer.write(part)
            if len(part) < len(whole.body):
                await asyncio.sleep(1)
                call.cancel()
                await asyncio.sleep(30)
            return answer

        cdn.hook, cdn.target = metered, rig.urls[0]
        async with rig.client("phone", cache_dir=folder / "cache") as client:
            await asyncio.wait(
                [call := asyncio.create_task(client.download((await client.release()).target))]
            )
        require(call.cancelled(), "the download was not cut")
        job.left_bytes = 1 << 30
        async with rig.client("phone", cache_dir=folder / "cache") as client:
            if not CONTROL:
                await client.download(await client.invitation(Profile(2)))
            job.sent_bytes = 0
            await client.download((await client.release()).target)
        told = f"after a cut at 6.5 of 8.2 MB, the next download of the release took {job.sent_bytes / 1e6:.1f} MB"
        if job.sent_bytes > 4_000_000:
            raise Bug(told)
        return told


run(case)
