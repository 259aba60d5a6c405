"""What an observer can still learn."""

import pytest

from layerfold.protocol import tickets
from layerfold.protocol.privacy import BudgetSettings
from layerfold.protocol.reasons import Refusal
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
