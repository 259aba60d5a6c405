"""A full private round waits for a paused holder. The operator declares that the whole budget of 8 is spent.

Nothing has been opened yet, so the round must release nothing (docs/privacy.md). `--control` declares before
the round is full.
"""

import asyncio

from tests.known_issues.rigs.history import MASKED, Cluster, fate, main, need, say

BUDGET = {"privacy.epsilon": 8, "privacy.rounds": 1, "privacy.turns": 1, "privacy.layers": 1}


async def case(folder, control):
    async with Cluster(folder, holders=3) as cluster:
        await cluster.load({k: v for k, v in MASKED.items() if k != "privacy"} | BUDGET | {"deadline_s": 600})
        need(len(await cluster.visits(10, "a")) == 10 and await cluster.invites("b"), "no receipts")
        cluster.holders[-1].pause()
        try:
            need(control or len(await cluster.visits(10, "b")) == 10, "no receipts")
            await asyncio.sleep(8)
            say("status:", await cluster.words())
            await cluster.command("settings", "--set", "privacy.spent_at_least=8")
        finally:
            cluster.holders[-1].resume()
        found = need(await cluster.published(1, 60), "no version")
        return found.round.layers[0].applied, f"{fate(found)}, epsilon {found.privacy.epsilon:.2f} of 8"


main(case)
