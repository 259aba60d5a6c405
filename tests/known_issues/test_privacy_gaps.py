"""What an observer can still learn."""

import pytest

from layerfold.learning.policy import Policy
from layerfold.learning.state import initial_state
from layerfold.protocol import tickets
from layerfold.protocol.messages import CountedLayer, Receipt
from layerfold.protocol.privacy import BudgetSettings
from layerfold.protocol.reasons import Refusal
from layerfold.protocol.settings import RoundSettings
from tests.learning.test_makers import ANY, LAYOUT
from tests.simulation.world import counted, simulate


@pytest.mark.xfail(
    reason="a ticket of 0.2.0 is owed its receipt, and a backup's reader can make the same bytes",
    raises=AssertionError,
    strict=True,
)
def test_a_private_round_of_release_0_2_0_answers_no_guessed_digest():
    async def main(world):
        [server] = await world.start(servers=1, goal=1, privacy=BudgetSettings(epsilon=8))
        await counted(server, update := world.update("a"))
        await world.published(1)
        world.configure(proofs_from=2)  # As the upgrade sets it.
        view, _ = await server.core.tracker.fresh()

        async def guess(digest):
            try:
                forged = await server.core.notary.ticket(
                    tickets.issue(update.ticket, view.secrets.ticket_key)
                )
                return bool(await server.core.uploads.look_up(forged, digest))
            except Refusal as refusal:
                return refusal.reason

        assert await guess(update.digest) == await guess("0" * 64)

    simulate(main)


@pytest.mark.xfail(
    reason="each maker has one vote, however few its phones", raises=AssertionError, strict=True
)
def test_no_clip_follows_the_norm_of_a_makers_only_phone():
    def clip(norm):
        sent = [("many", 0.01)] * 5 + [("lone", norm)]
        receipts = [Receipt(1, name, "", "", 1, ANY, (CountedLayer(1, n, 256, 0.0, 0),)) for name, n in sent]
        state = Policy(initial_state(LAYOUT), LAYOUT, RoundSettings()).advance(receipts, {})
        return Policy(state, LAYOUT, RoundSettings()).clip(1)

    assert clip(0.002) == clip(0.007)
