"""`makers rotate` takes its mark only after it has asked storage, which takes 3 s where that is silent.
A later rotation that is confirmed meanwhile is undone, and both commands succeed.

With `--control` the older command is held for as long at its change instead.
"""

import asyncio
import tomllib

import tomli_w
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from layerfold.protocol import tokens
from tests.known_issues.rigs.shipping import CONTROL, Bug, Rig, SlowLink, run


async def case(folder):
    older, later = (tokens.public_hex(Ed25519PrivateKey.generate()) for _ in range(2))
    calls = asyncio.Queue()
    silent = await asyncio.start_server(lambda _, writer: calls.put_nowait(writer), "127.0.0.1", 0)
    async with Rig(folder) as rig, SlowLink(rig, b"PUT") as link:
        await rig.load()
        if CONTROL:
            process = await link.hold("makers", "rotate", "acme", older)
        else:
            settings = tomllib.loads(rig.config_path.read_text())
            settings["storage"] = [f"http://127.0.0.1:{silent.sockets[0].getsockname()[1]}"]
            (config := rig.directory / "laptop.toml").write_text(tomli_w.dumps(settings))
            process = await rig.launch("makers", "rotate", "acme", older, config=config)
            calls.put_nowait(await asyncio.wait_for(calls.get(), 30))
        await rig.cli("makers", "rotate", "acme", later)
        if CONTROL:
            link.let_go()
        await rig.finish(process)
        if (await rig.operator.makers())["acme"] != [tokens.key_id(later)]:
            raise Bug("the older rotation revoked the key of a later, confirmed one")
    return "the later key stands"


run(case)
