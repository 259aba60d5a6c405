"""A Python app's `max_epsilon` is 4.5, and two models each have a budget of 4. It is invited to one, and
sends nothing. The operator deletes that model. The phone has spent nothing, so it must be able to train the
other. `--control` leaves out the first invitation.
"""

from tests.known_issues.rigs.clients import *


async def case(folder):
    async with Rig(folder) as rig:
        settings = "goal=4", "quorum=2", "privacy.epsilon=4", "privacy.rounds=3", "privacy.turns=3"
        await rig.add(None, *settings)
        await rig.add("de", *settings)
        async with rig.client("phone", max_epsilon=4.5) as client:
            if not CONTROL:
                await client.invitation(Profile(4), ["de"])
            await rig.command("models", "delete", "de", "--yes")
            for _ in range(3):
                try:
                    invitation = await client.invitation(Profile(4), ["default"])
                    await client.submit(invitation, await some_deltas(client, invitation), 1)
                    return "the phone trained the other model"
                except LayerfoldError as error:
                    last = error
        raise Bug(f"a phone that has never sent anything got 3 times: {last!r}")


run(case)
