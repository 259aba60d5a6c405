"""Behind a proxy that passes PUT and refuses PATCH, one failed attempt costs a phone its update.

The proxy answers each phone's first upload with 502. The control's proxy passes PATCH. Needs `make phone`.
"""

from aiohttp import web
from tests.known_issues.rigs.clients import CONTROL, Bug, Front, Phone, Rig, is_upload, run, some_deltas

from layerfold.errors import Unavailable
from layerfold.protocol.messages import Profile


async def case(folder):
    seen = set()

    async def hook(request, forward):
        if request.method == "PATCH" and not CONTROL:
            return web.Response(status=405)
        if is_upload(request) and request.path not in seen:
            seen.add(request.path)
            await request.read()
            return web.Response(status=502)
        return await forward()

    async with Rig(folder) as rig, Front() as front:
        await rig.add(None, "goal=10")
        await rig.kit()
        front.target, front.hook = rig.urls[0], hook
        phone = Phone(rig, urls=[front.url])
        native = [(await phone.call("turn")).status for _ in range(4)]
        async with rig.client(urls=[front.url]) as client:
            answer, python = await client.invitation(Profile(8)), "ok"
            try:
                await client.submit(answer, await some_deltas(client, answer), 4)
            except Unavailable:
                python = "unavailable"
        methods = " ".join(method for method, _ in front.log if method in ("PUT", "PATCH"))
        if "ok" not in native or python != "ok":
            raise Bug(f"the library gave {native} and Python {python}, after {methods}")
        return "both were counted"


run(case)
