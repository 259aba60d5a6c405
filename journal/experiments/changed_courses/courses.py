"""Changes settings in mid-training on real servers, beside a twin that had the last settings throughout."""

import sys

from tests.known_issues.rigs.learning import MAKERS, Language, finish, fleet, running, say

RATE, OPTIMISER, CLIP = "learning.rate", "learning.optimiser", "learning.clip_factor"
MOMENTUM, ADAM = {OPTIMISER: "momentum"}, {OPTIMISER: "adam"}
COURSES = {
    "plain": {0: {}},
    "momentum": {0: MOMENTUM},
    "adam": {0: ADAM},
    "rate_10_then_1": {0: {RATE: 10}, 60: {RATE: 1}},
    "rate_tenth_then_1": {0: {RATE: 0.1}, 60: {RATE: 1}},
    "rate_1_then_10": {0: {}, 60: {RATE: 10}},
    "rate_10": {0: {RATE: 10}},
    "momentum_tenth_then_1": {0: MOMENTUM | {RATE: 0.1}, 60: {RATE: 1}},
    "adam_tenth_then_1": {0: ADAM | {RATE: 0.1}, 60: {RATE: 1}},
    "clip_off_and_on": {0: {}, 30: {CLIP: 0}, 60: {CLIP: 3}},
    "momentum_clip_tight": {0: MOMENTUM, 30: {CLIP: 0.3}, 60: {CLIP: 3}},
    "momentum_revert_across_recipe": {0: MOMENTUM, 60: {"recipe.rate": 3e-3}, 75: 55},
    "adam_revert_across_recipe": {0: ADAM, 60: {"recipe.rate": 3e-7}, 75: 55},
    "revert_across_optimiser": {0: MOMENTUM, 60: {OPTIMISER: "muon"}, 75: 55},
    "momentum_away_and_recipe": {0: MOMENTUM, 55: ADAM, 60: {"recipe.rate": 3e-3}, 80: MOMENTUM},
    "mean_1000_then_muon": {0: {OPTIMISER: "mean", RATE: 1000}, 60: {OPTIMISER: "muon", RATE: 1}},
}


async def case():
    """A number in place of settings is a version to revert to."""
    course, text, losses = COURSES[sys.argv[1]], Language(), []
    async with running() as rig:
        await rig.init(text.start, {"goal": 18, "quorum": 4} | course[0])
        for number in range(1, 151):
            if isinstance(change := course.get(number), int):
                await rig.command("revert", change, "--yes")
                continue
            if change:
                await rig.settings(change)
            await rig.round(fleet(MAKERS, 6, budget=4), text.train)
            if number % 10 == 0 and number >= 50:
                both = [text.loss(await rig.weights(number, kind)) for kind in ("average", "float32")]
                losses.append("{}:{:.3f}/{:.3f}".format(number, *both))
        say(sys.argv[1], *losses, await rig.warnings())
    return False, "ran"


finish(case)
