"""Phones with several values of `max_epsilon` through two masked private periods, over TLS, some killed.

One whose bound is the cluster's budget must get every turn. Run it from the checkout with PYTHONPATH=. and
any further settings.
"""

import asyncio
import collections
import contextlib
import random
import sys

from tests.known_issues.rigs.masked_apps import Rig

from layerfold.errors import LayerfoldError
from layerfold.protocol.messages import Invitation, Profile
from tests.known_issues.rigs.clients import Bug, run, say, some_deltas

BOUNDS = 8, 8, 8, 7.9, 5.41, 5.4


async def case(folder):
    async with Rig(folder, tls=True) as rig:
        settings = "privacy.epsilon=5.41", "privacy.rounds=3", "privacy.turns=3", "privacy.layers=2"
        masks = "masks.bits=16", "masks.least_phones=3", "return_rate=0.02", "max_maker_share=1"
        await rig.add(None, *masks, "goal=50", "quorum=3", *sys.argv[1:])
        await rig.kit()
        await rig.published(1)
        await rig.command("settings", *(word for each in settings for word in ("--set", each)))
        await rig.command("end-round")
        phones = [rig.phone(f"n-{n}", n == 0, max_epsilon=bound) for n, bound in enumerate(BOUNDS)]
        found = collections.defaultdict(list)

        async def native(n, phone):
            if random.random() < 0.5:
                task = asyncio.create_task(phone.turn())
                await asyncio.sleep(random.uniform(0.2, 1))
                with contextlib.suppress(ProcessLookupError):
                    phone.process.kill()
                if (done := await task).status != "killed":
                    return found["native", n].append(done.status)
            found["native", n].append((await phone.turn()).status)

        async def python(n, bound):
            async with rig.client(f"p-{n}", masking=rig.masking(f"p-{n}"), max_epsilon=bound) as client:
                try:
                    while not isinstance(answer := await client.check_in(Profile(2)), Invitation):
                        await asyncio.sleep(0.5)
                    await client.submit(answer, await some_deltas(client, answer), 1)
                    found["python", n].append("ok")
                except LayerfoldError as error:
                    found["python", n].append(type(error).__name__)

        for number in range(6):
            first = (await rig.operator.version()).version
            await asyncio.gather(*map(native, range(9), phones), *map(python, range(9), BOUNDS))
            if number == 2:
                await rig.command("settings", "--set", "privacy.epsilon=8")
            await rig.command("end-round")
            await rig.published(first + 1)
            manifest = await rig.operator.manifest()
            say(
                manifest.privacy.epsilon,
                [(one.phones, one.applied, one.dropped) for one in manifest.round.layers],
            )
    for (kind, n), statuses in sorted(found.items()):
        say(kind, BOUNDS[n], statuses)
    if any(statuses.count("ok") != [6, 6, 6, 3, 3, 0][n] for (_, n), statuses in found.items()):
        raise Bug("a phone had another number of turns than its bound affords")
    return "each phone had the turns that its bound affords"


run(case)
