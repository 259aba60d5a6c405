"""Under a budget, half of each small maker's phones has held-out text, with a loss of exactly 3. The first
points that `scores` shows should be right on average.

With `--control` the makers have only the phones that score.
"""

import asyncio
import time

from tests.known_issues.rigs.shipping import CONTROL, Bug, Rig, Score, np, require, run

from layerfold.protocol.scores import BASE

MAKERS, SCORING, MODELS = [f"m{n}" for n in range(9)], 34, 10
EACH = SCORING if CONTROL else 68


def estimates(tree):
    if isinstance(tree, dict) and isinstance(tree.get("loss"), dict) and "phones" in tree:
        yield tree["loss"]["mean"], tree["loss"]["margin"]
    elif isinstance(tree, dict | list):
        for branch in tree.values() if isinstance(tree, dict) else tree:
            yield from estimates(branch)


async def case(folder):
    points, end = set(), time.monotonic() + 150
    async with Rig(folder, goal=9 * EACH, makers=MAKERS) as rig:

        async def phone(model, maker, n):
            async with rig.client(maker) as client:
                invitation = require(await rig.invited(client, model), "a phone was not invited")
                return await client.submit(
                    invitation, {}, 1, {BASE: Score(3, 0.3, 0.5) if n < SCORING else None}
                )

        for model in [None, *(f"copy{n}" for n in range(1, MODELS))]:
            await rig.load("privacy.epsilon=8", name=model)
            for maker in MAKERS:
                await asyncio.gather(*(phone(model, maker, n) for n in range(EACH)))
            await rig.published(1, model)
            points |= set(estimates((await rig.cli("scores", "--name", model or "default", "--json")).json))
            if time.monotonic() > end:
                require(len(points) >= 5, "the machine is too slow")
                break
    if len(points) < 5:
        return f"only {len(points)} points were shown"
    means, margins = np.array(list(points)).T
    error = means.std(ddof=1) / len(means) ** 0.5
    words = f"{len(means)} first points average {means.mean():.2f} ± {2 * error:.2f} for a true 3, and {np.sum(abs(means - 3) > margins)} intervals miss it"
    if means.mean() - 3 > max(0.7, 2 * error):
        raise Bug(words)
    return words


run(case)
