"""A public aggregator holds tokens to a public cluster's rules from its first answer."""

import pytest

from layerfold.aggregator.http.phone_routes import PhoneRoutes
from layerfold.protocol.reasons import Refusal
from tests.simulation.world import KEY_ID, simulated, token


@simulated
async def test_a_bound_keys_token_must_name_the_cluster_before_the_ledger_says_that_it_is_public(world):
    await world.start(servers=0, aggregator={"proxy_ends_tls": True})
    world.configure(bound_keys=(KEY_ID,))
    server = world.new_server(0)
    await server.link.trap("operate").sprung.wait()
    assert not world.config.is_public
    with pytest.raises(Refusal, match='needs the claim "cluster"'):
        await PhoneRoutes(server.core, None, None).latest(token("p", "acme"), "0")
