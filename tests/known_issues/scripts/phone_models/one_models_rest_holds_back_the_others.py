"""A phone has a turn of a private model, and must rest from it. Its owner then adds a language, so the next
call also offers `de`, whose round needs phones. The phone must not rest from `de`. `--control` offers both
from the start.

Needs `make phone` and the `kit` extra.
"""

from tests.known_issues.rigs.clients import *


async def case(folder):
    async with Rig(folder) as rig:
        await rig.add(None, "goal=4", "quorum=2", "privacy.epsilon=4")
        await rig.add("de", "goal=4")
        await rig.kit("default", "de")
        await rig.command("pause", "--name", "de")
        both, phone = [{"model": "default"}, {"model": "de"}], Phone(rig)
        first = await phone.turn(models=both[: 2 if CONTROL else 1])
        require((first.status, first.model) == ("ok", "default"), first)
        await rig.command("resume", "--name", "de")
        done = await phone.turn(models=both)
        if done.status == "not_now" and done.next_turn_s > 3600:
            raise Bug(
                f"`de` was not offered to any server, and the phone is to wait {done.next_turn_s / 3600:.0f} hours"
            )
        return f"the next turn was `{done.status}` for {done.model}"


run(case)
