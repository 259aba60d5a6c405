"""Behind a CDN, phones that all vanish must be replaced long before a far deadline."""

import asyncio

from layerfold.protocol.messages import Invitation
from tests.simulation.world import simulate


def test_a_first_flight_that_vanishes_behind_a_cdn_is_replaced():
    async def main(world):
        cdn = {"files_url": "https://cdn.invalid/v1/files/"}
        settings = {
            "goal": 40,
            "quorum": 10,
            "invite_s": 10,
            "phone_s": 5,
            "deadline_s": 3600,
            "return_rate": 0.85,
        }
        [server] = await world.start(servers=1, aggregator=cdn, **settings)
        invited = []
        for number in range(300):
            invited.append(isinstance(await server.check_in(f"p{number}"), Invitation))
            await asyncio.sleep(0.5)
        assert any(invited[:100])
        assert any(invited[200:]), "nobody was invited after twenty times phone_s"

    simulate(main)
