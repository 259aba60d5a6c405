"""One hostile phone masks garbage. The other phones' acknowledged updates must still be applied.

`--control` has it mask its delta.
"""

import asyncio
import os
from contextlib import nullcontext
from unittest import mock

from tests.known_issues.rigs.masked import CONTROL, Profile, delta, finish, running

from layerfold.errors import LayerfoldError


def garbage(codes, *_):
    codes[:] = os.urandom(len(codes))


async def case():
    async with running() as rig:
        await rig.init({"weight": (64, 128)}, {"goal": 100, "quorum": 10, "max_maker_share": 1})

        async def phone(n):
            client = rig.phone("acme", f"p{n}")
            invitation = await rig.invited(client, Profile(budget=2))
            body = bytes(await client.encode(invitation, {0: delta(8192), 1: delta(8192)}, 4))
            try:
                return await client.upload(invitation, body)
            except LayerfoldError as error:
                print(f"p{n} was refused: {error}")

        with nullcontext() if CONTROL else mock.patch("layerfold.masks.arithmetic._mask", garbage):
            first = await phone(0)
        receipts = [first, *await asyncio.gather(*map(phone, range(1, 19)))]
        await rig.command("end-round", "--yes")
        await rig.published(1)
        outcome = (await rig.model(1)).manifest.round.layers[1]
        sound, dropped = sum(map(bool, receipts[1:])), [(one.why, one.phones) for one in outcome.dropped]
        return (
            outcome.opened < sound,
            f"{sound} sound phones have receipts. The layer opened {outcome.opened}, and dropped {dropped}",
        )


finish(case)
