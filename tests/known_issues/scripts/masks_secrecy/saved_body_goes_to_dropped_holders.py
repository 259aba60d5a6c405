"""The library uploads a saved masked body although the app no longer pins the holders that it was sealed to.

Needs: `make phone`, and the `kit` extra. Trigger: an upload is cut short. The app is then updated with new
keys for five holders, as after a leak, and the turn goes on. `--control` updates the app before the first
call.
"""

from aiohttp import web
from tests.known_issues.rigs.secrecy import (
    CONTROL,
    Ed25519PrivateKey,
    Front,
    batches_of,
    brief,
    gpt2,
    main,
    need,
    running,
    say,
    tokens,
)


class Broken(Front):
    is_broken = True

    async def _handle(self, request):
        if self.is_broken and request.path.startswith("/v1/updates/"):
            return web.Response(status=502)
        return await super()._handle(request)


async def case(folder):
    gpt2(folder / "model")
    async with running(folder) as rig, Broken(rig) as front:
        await rig.init(folder / "model", "masks.bits=8", "goal=20")
        await rig.for_native_phones()
        await rig.run("kit")
        await rig.run("end-round")
        if not CONTROL:
            got = await rig.native("p", front.url, batches=batches_of(0), patience_s=2)
            need(got["status"] == "unavailable", brief(got))
        front.is_broken = False
        pins = [
            [name, tokens.public_hex(Ed25519PrivateKey.generate()) if at < 5 else keys[0]]
            for at, (name, keys) in enumerate(rig.pins.items())
        ]
        got = await rig.native("p", front.url, batches=batches_of(0), holders=pins)
    say("with the new keys:", brief(got))
    if front.bodies:
        return f"the phone sent a body that five holders can open whose keys its app had dropped, and the turn was `{got['status']}`"


main(case)
