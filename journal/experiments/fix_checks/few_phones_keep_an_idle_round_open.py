"""A private round must close once nearly the whole fleet rests, or no phone ever gets a turn again.

Of a fleet of 248, 240 rest. The last 8 are too few for Q, and keep to one of three aggregators.
With `--roam` they have every address. `--churn` has one aggregator and Q phones, of which one vanishes.
`--control` has one aggregator, and nobody vanishes.
"""

import asyncio
import sys
import time

from layerfold.client import Client
from layerfold.protocol import tokens
from layerfold.protocol.messages import Invitation, Profile
from tests.known_issues.rigs.masked import CONTROL, MAKERS, delta, each, finish, running

ROAM, CHURN = "--roam" in sys.argv, "--churn" in sys.argv
BUDGET = {"privacy.epsilon": 20, "privacy.rounds": 3, "privacy.turns": 1, "privacy.layers": 2}
QUORUM, DEADLINE_S = 20, 10
LAST = QUORUM if CHURN else 8


def train(*_):
    return {0: delta(8192), 1: delta(8192)}, 1


async def case():
    async with running(masks=False, aggregators=1 if CONTROL or CHURN else 3, proxy_ends_tls=True) as rig:
        usual = {"goal": 120, "fleet": 240 + LAST, "quorum": QUORUM, "deadline_s": DEADLINE_S}
        await rig.init({"weight": (64, 128)}, usual | BUDGET | {"max_maker_share": 1})
        await rig.round(each(40), train)
        await rig.round(each(40), train)
        end = time.monotonic() + 4 * DEADLINE_S

        async def visit(at):
            maker, urls = MAKERS[at % 3], rig.cluster.urls
            token = tokens.sign(rig.cluster.maker_keys[maker], "phone", maker=maker, subject=f"last-{at}")
            while await rig.latest() < 3 and time.monotonic() < end:
                client = Client(urls if ROAM else urls[:1], token, session=rig.session)
                if isinstance(answer := await client.check_in(Profile(budget=2)), Invitation):
                    vanishes = CHURN and not CONTROL and at == 0
                    return not vanishes and bool(await client.submit(answer, *train()))
                await asyncio.sleep(1)
            return False

        counted = sum(await asyncio.gather(*map(visit, range(LAST))))
        try:
            await rig.published(3, max(1, end - time.monotonic()))
        except TimeoutError:
            print(await rig.command("status"))
            return (
                True,
                f"{counted} of {LAST} phones were counted, and the round is open after four deadlines",
            )
        return False, f"{counted} of {LAST} phones were counted, and the round closed"


finish(case)
