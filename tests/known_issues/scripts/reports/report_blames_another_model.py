"""The model `de` has no kit, and `default` has one. A phone offers both, and its turn of `de` ends as
`no_kit`. Its report must show in the status of `de`. `--control` has the phone offer only `de`.

Needs `make phone` and the `kit` extra.
"""

from tests.known_issues.rigs.clients import *


async def case(folder):
    async with Rig(folder) as rig:
        await rig.add(None, "goal=2")
        await asyncio.gather(rig.kit("default"), rig.add("de", "goal=6"))
        phone = Phone(rig, models=[{"model": "de"}, {"model": "default"}][: 1 if CONTROL else 2])
        done = await phone.turn()
        require((done.model, done.status) == ("de", "no_kit"), done)
        await phone.turn()
        await rig.round("default"), await rig.round("de")
        for _ in range(12):
            shown = {
                n: "no_kit" in (await rig.command("status", "--json", "--name", n)).out
                for n in ("default", "de")
            }
            if shown["de"]:
                return "the status of `de` shows `no_kit`"
            if shown["default"]:
                raise Bug(
                    "`no_kit` shows in the status of `default`, which has a kit, and not in that of `de`, which has none"
                )
            await asyncio.sleep(5)
        raise RuntimeError("no status showed the report")


run(case)
