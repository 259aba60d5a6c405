"""A model that is added during a drain makes the stopping server ready again, and it invites phones.

It takes under a minute. `--control` adds the model before SIGTERM.
"""

import asyncio
import contextlib
import os
import signal

from layerfold.errors import LayerfoldError
from tests.known_issues.rigs.review import CONTROL, PROFILE, Bug, Rig, require, run, trained, until


async def case(folder):
    async with Rig(folder, aggregators=2) as rig:
        await rig.load("recipe.wire=float32", side=256)
        await rig.ready()
        node = rig.aggregators[0]
        async with rig.client([node.url]) as client:
            invitation = await client.invitation(PROFILE)
            body = await client.encode(invitation, trained(await client.download(invitation), invitation), 1)
        _, link = await asyncio.open_connection("127.0.0.1", int(node.url.rpartition(":")[2]))
        head = (
            f"PUT /v1/updates/{'0' * 32} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {invitation.ticket}\r\n"
        )
        link.write(f"{head}Content-Length: {len(body)}\r\n\r\n".encode())

        async def slow_phone():
            for at in range(0, len(body), 2000):
                link.write(body[at : at + 2000])
                await asyncio.sleep(0.2)

        sending = asyncio.create_task(slow_phone())
        if CONTROL:
            await rig.load(name="de")
        await asyncio.sleep(3)
        os.kill(node.pid, signal.SIGTERM)
        await asyncio.sleep(1)
        require((await rig.get("/readyz"))[0] == 503, "it is not draining")
        if not CONTROL:
            await rig.load(name="de")
        await asyncio.sleep(3)
        status, invited = (await rig.get("/readyz"))[0], None
        async with rig.client([node.url]) as client:
            with contextlib.suppress(LayerfoldError):
                invited = await until(lambda: client.invitation(PROFILE, ["de"]), 4)
        sending.cancel()
        link.close()
        figures = f"after SIGTERM /readyz gave 503 and then {status}. It invited a phone: {bool(invited)}"
        if status == 200 or invited:
            raise Bug(figures)
        return figures


run(case)
