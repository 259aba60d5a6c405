"""An app's `max_epsilon` is 4.5, and two models each have a budget of 4, which together come to 5.9. The
phone trains one, loses the library's folder as in a reinstall, and offers the other. `--control` keeps the
folder.

Needs `make phone` and the `kit` extra.
"""

from tests.known_issues.rigs.clients import *


async def case(folder):
    async with Rig(folder) as rig:
        settings = "goal=4", "quorum=2", "privacy.epsilon=4", "privacy.rounds=3", "privacy.turns=3"
        await rig.add(None, *settings)
        await rig.add("de", *settings)
        await rig.kit("default", "de")
        phone = Phone(rig, max_epsilon=4.5)
        require((await phone.turn(model="default")).status == "ok", "no first turn")
        if not CONTROL:
            shutil.rmtree(phone.folder)
        if (done := await phone.turn(model="de")).status == "ok":
            raise Bug("one phone with a bound of 4.5 has receipts from 2 models of epsilon 4 each")
        return f"the second turn was `{done.status}`"


run(case)
