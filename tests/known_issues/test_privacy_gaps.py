"""What an observer can still learn."""

import asyncio
from unittest import mock

import pytest

from layerfold.protocol import tickets, tokens
from layerfold.protocol.messages import CheckIn
from layerfold.protocol.privacy import BudgetSettings
from layerfold.protocol.reasons import Refusal
from tests.simulation.world import PROFILE, counted, simulate, token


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
    reason="a signature is checked sooner for a name that came of late, and the check can be timed",
    raises=AssertionError,
    strict=True,
)
def test_a_forged_check_in_takes_the_same_work_whatever_the_name():
    async def main(world):
        [server] = await world.start(servers=1)
        world.configure(paused=True)
        await asyncio.sleep(5)
        await server.check_in("came")

        def signatures_checked(name):
            forged = token(name, "acme").rpartition(".")[0] + "." + token("other", "acme").rpartition(".")[2]
            with mock.patch.object(tokens, "verify", wraps=tokens.verify) as verify:
                server.core.desk.check_in(forged, CheckIn(PROFILE))
            return verify.call_count

        assert signatures_checked("came") == signatures_checked("stayed-away")

    simulate(main)
