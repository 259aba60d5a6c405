"""A public aggregator holds tokens to a public cluster's rules from its first answer."""

import pytest

from layerfold.aggregator.admission.checkin import Candidate
from layerfold.aggregator.http.phone_routes import PhoneRoutes
from layerfold.protocol.messages import CheckIn, Offer
from layerfold.protocol.reasons import Refusal
from layerfold.protocol.tokens import Caller
from tests.simulation.world import KEY_ID, PROFILE, simulated, token


@simulated
async def test_a_bound_keys_token_must_name_the_cluster_before_the_ledger_says_that_it_is_public(world):
    await world.start(servers=0, aggregator={"proxy_ends_tls": True})
    world.configure(bound_keys=(KEY_ID,))
    server = world.new_server(0)
    await server.link.trap("operate").sprung.wait()
    assert not world.config.is_public
    with pytest.raises(Refusal, match='needs the claim "cluster"'):
        await PhoneRoutes(server.core, None, None).latest(token("p", "acme"), "0")


@simulated
async def test_a_model_that_takes_any_token_vouches_for_none_to_a_real_one(world):
    [server] = await world.start(servers=1, aggregator={"proxy_ends_tls": True})
    world.configure(bound_keys=(KEY_ID,), paused=False)
    request = CheckIn(PROFILE, models=(Offer("test"), Offer("default")))
    as_proven_by_the_test = Candidate(token("p", "acme"), request, Caller("phone", "acme", "p", KEY_ID, ()))
    with pytest.raises(Refusal, match='needs the claim "cluster"'):
        await server.core.desk.invite(as_proven_by_the_test)
