"""Two clusters trust one maker's key. A token that `tokens.sign` made with its defaults must not work on
both. `--control` names the first cluster in it.
"""

from tests.known_issues.rigs.clients import *


async def case(folder):
    (folder / "a").mkdir()
    async with Rig(folder / "a") as one:
        shutil.copytree(one.directory / "keys/makers", folder / "b/cluster/keys/makers")
        async with Rig(folder / "b") as other:
            await asyncio.gather(one.add(), other.add())
            try:
                key = one.maker_keys["acme"]
                token = one.token("p") if CONTROL else tokens.sign(key, "phone", maker="acme", subject="p")
            except (TypeError, LayerfoldError) as error:
                return f"no such token can be made: {error}"
            counted = 0
            for rig in one, other:
                async with Client(rig.urls, token, root_key=rig.root_key) as client:
                    with contextlib.suppress(LayerfoldError):
                        invitation = await client.invitation(Profile(2))
                        counted += bool(
                            await client.submit(invitation, await some_deltas(client, invitation), 4)
                        )
        if counted == 2:
            raise Bug("one token got a receipt from each of 2 clusters")
        return f"the token got a receipt from {counted} of 2 clusters"


run(case)
