"""One phone's saved masked body has a block of zeros in place of its last layer's codes, as a torn write
leaves it. The phone uploads it with the real client. The other phones' acknowledged updates must still be
applied.

`--control` damages nothing.
"""

import asyncio

from tests.known_issues.rigs.masked import CONTROL, Profile, delta, finish, running

from layerfold.errors import LayerfoldError


async def case():
    async with running() as rig:
        await rig.init({"weight": (64, 128)}, {"goal": 100, "quorum": 10, "max_maker_share": 1})

        async def phone(n):
            client = rig.phone("acme", f"p{n}")
            invitation = await rig.invited(client, Profile(budget=2))
            body = bytes(await client.encode(invitation, {0: delta(8192), 1: delta(8192)}, 4))
            try:
                return await client.upload(invitation, body if n or CONTROL else body[:-8192] + bytes(8192))
            except LayerfoldError as error:
                print(f"p{n} was refused: {error}")

        receipts = [await phone(0), *await asyncio.gather(*map(phone, range(1, 19)))]
        await rig.command("end-round")
        await rig.published(1)
        outcome = (await rig.model(1)).manifest.round.layers[1]
        sound, dropped = sum(map(bool, receipts[1:])), [(one.why, one.phones) for one in outcome.dropped]
        return (
            outcome.opened < sound,
            f"{sound} sound phones have receipts. The layer opened {outcome.opened}, and dropped {dropped}",
        )


finish(case)
