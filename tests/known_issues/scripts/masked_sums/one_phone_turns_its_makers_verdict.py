"""In a masked round, 19 phones find version 1 worse than version 0 by 0.1 nats. The twentieth puts a false
loss with too small a square into its envelope. `compare` must not call version 1 better.

`--control` lets that phone give the same false loss with its true square, as it could without masks.
"""

import json
from unittest import mock

import numpy as np
from tests.known_issues.rigs.secrecy import (
    CONTROL,
    MEAN,
    LayerfoldError,
    main,
    need,
    plain_model,
    running,
    say,
)

from layerfold.masks import figures
from layerfold.protocol.scores import Score

UNIT = 2**14


async def case(folder):
    rng = np.random.default_rng(0)
    async with running(folder) as rig:

        async def send(name, rise=None):
            scores = None if rise is None else {1: Score(10 + rise, 0.2, 0.4), 0: Score(10, 0.2, 0.4)}
            return await rig.send(name, rng.normal(0, 0.01, 4096).astype("f4"), scores=scores)

        await rig.init(plain_model(folder / "model.safetensors"), *MEAN, "goal=20", "quorum=10")
        await rig.run("release", "0")
        for n in range(20):
            await send(f"p{n}")
        need(await rig.published(1), "round 1 did not close")
        await rig.run("release", "1", "--share", "5%")
        await rig.run("compare", "trial", "--wait", "0")
        await rig.run("end-round")
        need(await rig.published(2), "round 2 did not end")
        for n in range(19):
            await send(f"p{n}", rng.normal(0.1, 0.02))
        try:  # Only the hostile phone's own client is changed.
            with mock.patch.object(
                figures, "of_score", lambda _: [1, -8 * UNIT, 0, 0, (64 if CONTROL else 2) * UNIT**2, 0, 0]
            ):
                await send("hostile", -8)
        except LayerfoldError as error:
            say("the hostile phone was refused:", error)
            await rig.run("end-round")
        need(await rig.published(3), "round 3 did not close")
        say(await rig.run("compare"))
        verdict = json.loads(await rig.run("compare", "--json"))["verdict"]
        code, _ = await rig.run("promote", check=False)
    if verdict == "better":
        return (
            f"19 phones of 20 found the trial worse. `compare` says better, and `promote` exited with {code}"
        )


main(case)
