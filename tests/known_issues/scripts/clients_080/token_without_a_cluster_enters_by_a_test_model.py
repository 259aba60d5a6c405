"""A public cluster has a real model, and a test model with `simulated_phones`. A token that names no cluster, as a
maker's staging server signs it, is `bad_token` at the real model. Offered after the test model, the real model must
still refuse it. --control offers the real model first.

About 30 s.
"""

from tests.known_issues.rigs.phone_accounts import *

from layerfold.trust import keys


async def case(folder):
    async with Rig(folder, proxy_ends_tls=True) as rig:
        await rig.add(None, "privacy=off")
        await rig.add("test", "privacy=off", "simulated_phones=true")
        await rig.command("pause", "--name", "test")
        await rig.command("keys", "generate", key := folder / "bolt.pem")
        await rig.command("makers", "add", "bolt", f"{key}.pub")
        await asyncio.sleep(2)
        token = tokens.sign(keys.load_key(key), "phone", maker="bolt", subject="staging")

        async def turn(models):
            async with Client(rig.urls, token, root_key=rig.root_key, cluster=rig.cluster) as client:
                try:
                    invitation = await asyncio.wait_for(client.invitation(Profile(8), models), 30)
                except Refusal as refusal:
                    return say(models, "->", refusal)
                return await client.submit(invitation, await some_deltas(client, invitation), 4)

        require(not await turn(["default"]), "the real model takes the token by itself")
        if not (receipt := await turn(["default", "test"] if CONTROL else ["test", "default"])):
            return "the token was refused"
        require(receipt.model != "test" and not receipt.model.startswith("test."), receipt)
        await rig.published(receipt.round)
        raise Bug(
            f"a token with no cluster was counted in round {receipt.round} of the real model, which is published"
        )


run(case)
