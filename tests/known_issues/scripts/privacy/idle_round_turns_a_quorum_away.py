"""A private round must not pass idle if enough phones check in for a layer to have its quorum.

A fleet has outgrown `fleet`. Its last 60 phones each keep to one of two aggregators.
`--control` has one aggregator.
"""

import asyncio

from tests.known_issues.rigs.masked import CONTROL, MAKERS, delta, each, finish, running

from layerfold.client import Client
from layerfold.protocol import tokens
from layerfold.protocol.messages import Invitation, Profile

BUDGET = {"privacy.epsilon": 20, "privacy.rounds": 3, "privacy.turns": 1, "privacy.layers": 2}


def train(*_):
    return {0: delta(8192), 1: delta(8192)}, 1


async def case():
    async with running(masks=False, aggregators=1 if CONTROL else 2, proxy_ends_tls=True) as rig:
        usual = {"goal": 120, "fleet": 241, "quorum": 20, "deadline_s": 12, "max_maker_share": 1}
        await rig.init({"weight": (64, 128)}, usual | BUDGET)
        await rig.round(each(40), train)
        before = (await rig.round(each(40), train)).manifest

        async def visit(at):
            maker, urls = MAKERS[at % 3], rig.cluster.urls
            token = tokens.sign(rig.cluster.maker_keys[maker], "phone", maker=maker, subject=f"last-{at}")
            client = Client([urls[at % len(urls)]], token, session=rig.session)
            while await rig.latest() < 3:
                if isinstance(answer := await client.check_in(Profile(budget=2)), Invitation):
                    return bool(await client.submit(answer, *train()))
                await asyncio.sleep(1)
            return False

        counted = sum(await asyncio.gather(*map(visit, range(60))))
        await rig.published(3)
        after = (await rig.model(3)).manifest
        applied = [one.applied for one in after.round.layers]
        spent = f"epsilon went from {before.privacy.epsilon:.1f} to {after.privacy.epsilon:.1f}"
        return not any(
            applied
        ), f"of 60 phones with a turn, {counted} were counted; applied {applied}; {spent}"


finish(case)
