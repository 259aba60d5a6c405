"""A Python app is killed when 90% of its update has reached the server, and starts again at once.

It gives its saved ticket and body to `upload`, as the manual says. The server still holds the start, so only the rest
should be sent. With --control, the link is cut at the same byte and the app lives.
"""

from tests.known_issues.rigs.phone_accounts import *

APP = """
import asyncio, sys
from pathlib import Path
from layerfold.client import Client

async def main(url, token, root_key, ticket, path):
    async with Client([url], token, root_key=root_key) as client:
        print((await client.upload(ticket, Path(path).read_bytes())).round)

asyncio.run(main(*sys.argv[1:]))
"""


async def case(folder):
    async with Rig(folder) as rig:
        await rig.add(None, "goal=50", "recipe.wire=float32", width=256)
        async with rig.client("phone") as client:
            invitation = await client.invitation(Profile(8))
            (path := folder / "body").write_bytes(
                body := await client.encode(invitation, await some_deltas(client, invitation), 4)
            )
        sent, is_cut, app = 0, False, None

        async def relay(reader, writer):
            nonlocal sent, is_cut
            back, onward = await asyncio.open_connection("127.0.0.1", int(rig.urls[0].rpartition(":")[2]))

            async def answers():
                with contextlib.suppress(OSError):
                    while data := await back.read(1 << 16):
                        writer.write(data)
                writer.close()

            answering = asyncio.create_task(answers())
            with contextlib.suppress(OSError):
                while data := await reader.read(1 << 16):
                    onward.write(data)
                    await onward.drain()
                    if (sent := sent + len(data)) > 0.9 * len(body) and not is_cut:
                        is_cut = True
                        await asyncio.sleep(0.5)
                        writer.transport.abort() if CONTROL else app.kill()
                        break
            onward.close()
            await answering

        async with await asyncio.start_server(relay, "127.0.0.1", 0) as server:
            port = server.sockets[0].getsockname()[1]
            for _ in range(1 if CONTROL else 2):
                app = await spawn(
                    sys.executable,
                    "-c",
                    APP,
                    f"http://127.0.0.1:{port}",
                    rig.token("phone"),
                    rig.root_key,
                    invitation.ticket,
                    path,
                )
                _, errors = await app.communicate()
        require(is_cut and not app.returncode, errors)
        words = f"a body of {len(body):,} bytes was counted after {sent:,} were sent"
        if sent > 1.5 * len(body):
            raise Bug(words)
        return words


run(case)
