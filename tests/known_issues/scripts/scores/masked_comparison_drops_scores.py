"""Under masks, the first 60 of each maker's 69 phones are asked to compare, as they are by default.

Each maker's point must be the mean of all its counted phones. `--control` asks for no comparison, and
`--no-masks` leaves the masks out.
"""

import numpy as np
from tests.known_issues.rigs.masked import CONTROL, RNG, delta, each, finish, running

from layerfold.protocol.scores import BASE, Score


async def case():
    losses = {}

    def train(maker, index, invitation):
        score = Score(RNG.uniform(3, 4), 0.2, 0.4)
        losses.setdefault((invitation.base.version, maker), []).append(score.loss)
        compared = [ref.version for ref in invitation.compare.versions] if invitation.compare else []
        return {0: delta(8192), 1: delta(8192)}, 4, dict.fromkeys([BASE, *compared], score)

    async with running() as rig:
        await rig.init({"weight": (64, 128)}, {"goal": 207, "privacy": "off"})
        await rig.round(each(69), train)
        if not CONTROL:
            await rig.command("compare", 1, "--against", 0)
        for _ in range(2):
            await rig.round(each(69), train)
        points = (await rig.cluster.status()).scores
        assert sum(len(one.makers) for one in points) == 9
        wrong = [
            f"{maker} has {shown.loss.mean:.3f} from {shown.phones} phones, for {np.mean(own):.3f} from {len(own)}"
            for one in points
            for maker, shown in one.makers.items()
            if len(own := losses[one.version, maker]) != shown.phones
        ]
        return wrong, "; ".join(wrong) or "each point has all of its maker's 69 scores"


finish(case)
