"""A name that is used again is another model. A Python app asks by the id of a model that has since been
deleted. It must not get another model's version or invitation. `--control` adds no model under that name.
"""

from tests.known_issues.rigs.clients import *


async def case(folder):
    async with Rig(folder) as rig:
        await rig.add()
        await rig.add("en")
        async with rig.client("phone") as client:
            old = (await client.latest("en")).model
            await rig.command("models", "delete", "en", "--yes")
            if not CONTROL:
                await rig.add("en", seed=1, words=[f"w{n}" for n in reversed(range(WORDS))], may_fail=True)
            await asyncio.sleep(2)
            got = {}
            with contextlib.suppress(LayerfoldError):
                got["version(0, id)"] = (await client.version(0, old)).model
            with contextlib.suppress(LayerfoldError):
                got["invitation(profile, [id])"] = (await client.invitation(Profile(2), [old])).base.model
        if set(got.values()) - {old}:
            raise Bug(f"asked for {old}, the client gave {got}")
        return "both calls were refused"


run(case)
