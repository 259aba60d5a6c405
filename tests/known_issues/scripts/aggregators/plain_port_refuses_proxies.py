"""A sealed file is asked for as proxies ask: by HTTP/1.0, by HEAD, and with two Via headers. --control sends
a plain GET.

About 10 s.
"""

from tests.known_issues.rigs.pressure import *


async def case(folder):
    asked = []

    async def note(reader, writer):  # The product's client tells a sealed file's name.
        asked.append((await reader.readline()).split()[1].decode())
        writer.close()

    spy = await asyncio.start_server(note, "127.0.0.1", 0)
    plain = f"127.0.0.1:{free_port()}"
    own = {
        "plain_listen": plain,
        "sealed_url": f"http://127.0.0.1:{spy.sockets[0].getsockname()[1]}/v1/sealed/",
    }
    async with running(
        folder, {"goal": 9, "quorum": 1, "invite_s": 0}, aggregators=1, aggregator_settings=own
    ) as rig:
        async with rig.client() as client:
            await client.download(await client.invitation(Profile(budget=4)))
        get, seen = head("GET", path := asked[0]), {}
        forms = {
            "HTTP/1.0": get.replace(b"/1.1", b"/1.0"),
            "HEAD": head("HEAD", path),
            "two Via": head("GET", path, Via="1.1 a", via="1.1 b"),
        }
        for name, raw in ({"GET": get} if CONTROL else forms).items():
            for server in 0, "http://" + plain:
                reader, writer = await rig.connect(server)
                writer.write(raw)
                seen.setdefault(name, []).append((await read_answer(reader, False)).status)
                writer.close()
        return [200, 404] in seen.values(), f"the main port and the plain port answer {seen}"


main(case)
