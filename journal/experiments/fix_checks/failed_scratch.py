"""Masked rounds at a small `memory_gb`, whose scratch folder goes away for the second round."""

import asyncio
import time

from layerfold.protocol.messages import Profile
from tests.known_issues.rigs.masked import MAKERS, delta, finish, running


async def case():
    async with running(memory_gb=0.7) as rig:
        settings = {"goal": 270, "learning.optimiser": "mean", "masks.most_phones": 30, "deadline_s": 30}
        await rig.init({"weight": (1024, 1024)}, settings | {"phone_s": 5})
        folder, own, counts = rig.cluster.aggregators[0].data_dir, delta(1 << 20), []
        turns = asyncio.Semaphore(30)

        async def send(client, invitation):
            async with turns:
                return await client.submit(invitation, {0: own, 1: own}, 4)

        for number in 1, 2, 3:
            if number == 2:
                folder.rename(folder.with_suffix(".away"))
            if number == 3:
                folder.with_suffix(".away").rename(folder)
            began_s, clients = (
                time.monotonic(),
                [rig.phone(MAKERS[n % 3], f"{number}-{n}") for n in range(270)],
            )
            invitations = await asyncio.gather(*(rig.invited(one, Profile(budget=2)) for one in clients))
            done = await asyncio.gather(*map(send, clients, invitations), return_exceptions=True)
            await rig.published(number)
            failed = [str(one) for one in done if isinstance(one, Exception)]
            layers = (await rig.model(number)).manifest.round.layers
            counts.append((270 - len(failed), *(one.opened for one in layers)))
            print(
                number,
                f"{time.monotonic() - began_s:.0f} s",
                counts[-1],
                set(failed),
                layers[0].dropped,
                flush=True,
            )
        return any(len(set(one)) > 1 for one in counts) or counts[-1][0] < 270, f"receipts, opened: {counts}"


finish(case)
