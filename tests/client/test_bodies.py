"""The bytes that a phone sends depend on nothing but its update."""

import numpy as np
import pytest

from layerfold.client import Body, Client, NotPrivate
from layerfold.client.body import Piece
from layerfold.errors import LayerfoldError
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.protocol.scores import BASE, Score
from layerfold.protocol.update import encode_update
from tests.client.fake_aggregator import refuse
from tests.kit.fake_updates import deltas_for

LAYOUT = Layout(tuple(Layer(name, (TensorSpec(name, (2, 3)),)) for name in "ab"))
ONES, SCORE = np.ones(6, "f4"), Score(3.9, 0.2, 0.4)


def test_the_order_of_deltas_and_scores_changes_no_byte():
    one = encode_update(LAYOUT, {0: ONES, 1: -ONES}, 1, "int4", {BASE: SCORE, 4: None})
    assert one == encode_update(LAYOUT, {1: -ONES, 0: ONES}, 1, "int4", {4: None, BASE: SCORE})


@pytest.mark.parametrize("deltas", [{2: ONES}, {-1: ONES}, {"0": ONES}, {0: ONES[:5]}, {0: np.ones(7)}])
def test_deltas_that_do_not_fit_the_layout_are_named(deltas):
    with pytest.raises(LayerfoldError, match="layer"):
        encode_update(LAYOUT, deltas, 1)


@pytest.mark.parametrize("in_parts", [False, True])
async def test_a_saved_body_of_a_private_round_goes_as_submit_would_send_it(fake, in_parts):
    invitation, deltas, sizes = fake.invitation(private_layers=(0, 1)), deltas_for(fake), set()
    async with Client(fake.url, "token") as client:
        layout = (await client.manifest(invitation)).layout
        for examples, scores in ((12345678, {BASE: SCORE}), (1, None), (0, None)):
            body = encode_update(layout, deltas, examples, invitation.recipe.known_wire, scores)
            if in_parts:
                body = Body([Piece(memoryview(part)) for part in (body[:3], body[3:50], body[50:])])
            receipt = await client.upload(invitation.ticket, body)
            sizes.add(len(fake.held))
            assert receipt == await client.submit(invitation, deltas, examples, scores)
            assert fake.held == await client.encode(invitation, deltas, examples, scores)
    assert len(sizes) == 1


async def test_a_conflict_on_a_private_bodys_other_digest_is_not_called_a_refusal(fake):
    invitation, digest = fake.invitation(private_layers=(0,)), "1" * 32

    async def conflict(request, handler):
        is_other = request.match_info.get("digest", digest) != digest
        return refuse(Reason.CONFLICT) if is_other else await handler(request)

    fake.hook = conflict
    async with Client(fake.url, "token") as client:
        with pytest.raises(LayerfoldError, match="upload the body again") as raised:
            await client.receipt(invitation, "0" * 32)
    assert not isinstance(raised.value, Refusal)


async def test_a_saved_ticket_is_held_to_max_epsilon(fake):
    async with Client(fake.url, "token", max_epsilon=8) as client:
        with pytest.raises(NotPrivate):
            await client.upload(fake.invitation().ticket, b"an update")
    assert fake.requests == [("GET", "/v1/updates/" + "0" * 32, None)]  # Neither the body nor its digest.
