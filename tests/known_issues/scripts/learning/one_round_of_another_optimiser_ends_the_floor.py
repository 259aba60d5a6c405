"""One round under another optimiser drops every layer's anchor. The rates then stay ten times lower.

Needs: unshare and ip. About two minutes. Training does not stall, and "`optimiser` may change between
rounds". Trigger: after 100 default rounds, `learning.optimiser=adam` is set, and taken back a round later. A
twin cluster changes nothing. `--private` has one private round in its place. `--control` changes nothing in
both.
"""

import asyncio
import sys

from tests.known_issues.rigs.learning import CONTROL, Language, course, finish

BEFORE, ROUNDS = 100, 240
BUDGET = {"privacy.epsilon": 8, "privacy.layers": 1, "fleet": 100_000}


async def case():
    there, back = {"learning.optimiser": "adam"}, {"learning.optimiser": "muon"}
    there, back = (BUDGET, {"privacy": "off"}) if "--private" in sys.argv else (there, back)
    tried, twin = await asyncio.gather(
        course(
            "tried",
            Language(seed=1),
            {},
            ROUNDS,
            {} if CONTROL else {BEFORE: there, BEFORE + 1: back},
            every=20,
        ),
        course("twin", Language(seed=1 + CONTROL), {}, ROUNDS, every=20),
    )
    gain, due = (each[BEFORE] - each[ROUNDS] for each in (tried, twin))
    return (
        gain < 0.65 * due,
        f"the next {ROUNDS - BEFORE} rounds gained {gain:.3f} nats, and the twin's {due:.3f}",
    )


finish(case)
