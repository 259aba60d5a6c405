"""A filter answers every plain-HTTP request for a sealed file with a page of status 200. `files_url` works,
but each job is stopped after 3 MB, and one layer has 7 MB. The download must go on where it was, in both
clients. `--control` has the filter answer 403.

Needs `make phone`.
"""

from tests.known_issues.rigs.clients import *


async def case(folder):
    async with Front() as sealed, Front() as cdn:
        async with Rig(
            folder, sealed_url=sealed.url + "/v1/sealed/", files_url=cdn.url + "/v1/files/"
        ) as rig:
            await rig.add(width=512, blocks=1)
            await rig.command("release", 0)
            job = SimpleNamespace()

            async def page(request, forward):
                return web.Response(status=403 if CONTROL else 200, text="<html>This site is blocked.</html>")

            async def metered(request, forward):
                whole = await forward()
                answer = web.StreamResponse(status=whole.status, headers=whole.headers)
                answer.content_length = len(whole.body)
                await answer.prepare(request)
                part = whole.body[: job.left_bytes]
                job.left_bytes -= len(part)
                await answer.write(part)
                if len(part) < len(whole.body):
                    await asyncio.sleep(1)
                    job.stop()
                    await asyncio.sleep(30)
                return answer

            async def by_library():
                job.stop = lambda: phone.process.terminate()
                return (await phone.release()).status == "ok"

            async def by_python():
                async with rig.client("python", cache_dir=folder / "cache") as client:
                    call = asyncio.create_task(client.download((await client.release()).target))
                    job.stop = call.cancel
                    await asyncio.wait([call])
                    return not call.cancelled() and bool(call.result())

            sealed.hook, cdn.hook, cdn.target, phone, jobs = page, metered, rig.urls[0], Phone(rig), {}
            for name, fetch in ("the library", by_library), ("Python", by_python):
                jobs[name] = None
                for count in range(1, 11):
                    job.left_bytes = 3_000_000
                    if await fetch():
                        jobs[name] = count
                        break
            if stuck := [name for name, count in jobs.items() if not count]:
                raise Bug(f"after 10 jobs and 30 MB, {stuck} still lacked the 8 MB release")
            return f"the release came after this many jobs: {jobs}"


run(case)
