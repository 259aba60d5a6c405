"""With masks and a budget, a holder that misses one round, with no restart, leaves a draw of noise in the
weights for good.

Phones send zeros, so the weights move only by noise, and each round should take back nearly all of the last
one's. One holder of five at a time is paused, for one round each. The totals are worked out from the
published weights and rates, by the private step's momentum of 0.9. `--control` pauses none.
"""

import os
import signal

import numpy as np
from tests.known_issues.rigs.masked import CONTROL, each, finish, running

MAKERS = "acme", "bolt", "core", "dart", "echo"
AWAY = [None, 3, 4, 3, 4, 3, 4, 3, 4, None, None]


async def case():
    async with running(MAKERS) as rig:
        budget = {"privacy.epsilon": 50, "privacy.rounds": 60, "privacy.turns": 1, "privacy.layers": 2}
        await rig.init({"weight": (64, 128)}, {"goal": 36, "quorum": 10, "fleet": 100_000} | budget)
        totals, last, holders = [], 0, rig.cluster.holders

        async def pause(away):
            for at, node in enumerate(holders):
                os.kill(node.pid, signal.SIGSTOP if at == away and not CONTROL else signal.SIGCONT)

        try:
            for away in AWAY[1:]:  # The next round's.
                zeros = {i: np.zeros(8192, np.float32) for i in (0, 1)}
                made = await rig.round(each(12, MAKERS[:3]), lambda *_: (zeros, 1), lambda: pause(away))
                momentum = made.change(1) / made.outcome(1).rate
                totals.append((momentum - 0.9 * last) / 0.1)
                last = momentum
        finally:
            await pause(None)
        print("each total against the one before:", np.round(np.diag(np.corrcoef(totals), 1), 2))
        draws = np.var(sum(totals)) / np.var(totals[0])
        return (
            draws > 1.6,
            f"after {len(totals)} rounds the weights hold {draws:.1f} draws of noise, where about 1 is due",
        )


finish(case)
