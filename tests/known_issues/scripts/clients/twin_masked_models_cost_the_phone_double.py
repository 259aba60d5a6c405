"""Two masked models are made with the same command, each with an epsilon of 4. They come to 5.9, so a phone with a
`max_epsilon` of 6 affords both. With --control, the second has an epsilon of 4.01.

Needs `make phone`. About 80 s.
"""

from tests.known_issues.rigs.phone_accounts import *

MOST = 6


async def case(folder):
    async with Rig(folder, holders=3) as rig:
        await rig.add()
        await asyncio.gather(
            rig.add("de", *private(4, 100), *MASKED, "goal=4"),
            rig.add("fr", *private(4.01 if CONTROL else 4, 100), *MASKED, "goal=4"),
        )
        await rig.kit("de", "fr")
        phone, refused = Phone(rig, max_epsilon=MOST, **rig.masks("phone")), []
        for name in "de", "fr":
            done = await phone.turn(models=[{"model": name}, {"model": "none"}])
            require(done.status in ("ok", "not_private"), done)
            refused += [f"the library refused {name}"] * (done.status != "ok")
            async with rig.client("python", max_epsilon=MOST, masking=rig.masking("python")) as client:
                try:
                    invitation = await client.invitation(Profile(8), [name])
                    await client.submit(invitation, await some_deltas(client, invitation), 1)
                except NotPrivate:
                    refused.append(f"Python refused {name}")
        if refused:
            raise Bug(
                f"{', and '.join(refused)}, though the two budgets come to {together(4, 4):.2f} of {MOST}"
            )
        return "both clients trained both models"


run(case)
