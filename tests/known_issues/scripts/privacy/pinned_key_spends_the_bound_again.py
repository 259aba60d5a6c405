"""A Python app that pins `manifest_key` moves to a new cluster, and keeps its saved `seen_models`.

Its bound is 5, and each cluster's model has a budget of 4. With `--control` it pins `root_key`.
"""

import numpy as np
from tests.known_issues.rigs.secrecy import CONTROL, LayerfoldError, main, plain_model, running, say

BUDGET = "goal=20", "privacy.epsilon=4", "privacy.rounds=1", "privacy.turns=1", "privacy.layers=1"


async def case(folder):
    model, saved = plain_model(folder / "model.safetensors"), None
    for cluster in "old", "new":
        async with running(folder, holders=0, name=cluster) as rig:
            await rig.init(model, *BUDGET)
            await rig.endorse(f"{cluster}.key")
            pins = (
                {"root_key": rig.info["keyring"]["root_key"]}
                if CONTROL
                else {"manifest_key": rig.info["manifest_key"]}
            )
            async with rig.client("p", max_epsilon=5, seen_models=saved, **pins) as client:
                try:
                    await client.submit(
                        await rig.invited(client, models=["default"]), {0: np.ones(4096, "f4")}, 1
                    )
                except LayerfoldError as error:
                    if cluster == "old":
                        raise
                    return say("refused:", error)
                say("counted. It saves", saved := client.seen_models)
    return "a phone with a bound of 5 and all its saved state sent to two clusters' models that come to 5.9"


main(case)
