"""The manual says that the folder holds two releases. A phone with room for 2.7 fetches five, one after
another. It must get each. `--control` gives it room for 3.7.

Needs `make phone`, and `unshare -m` to mount a small disk.
"""

from tests.known_issues.rigs.clients import *

own_mounts()


async def case(folder):
    async with Rig(folder) as rig:
        await rig.add(width=128, blocks=6)
        await rig.operator.release(0)
        await (roomy := Phone(rig, "roomy")).release()
        one = size_of(roomy.folder)
        with small_disk(folder / "disk", one * (3.7 if CONTROL else 2.7)) as disk:
            phone, statuses = Phone(rig, folder=str(disk / "phone")), []
            for _ in range(5):
                await rig.operator.release(await rig.round())
                for _ in range(3):
                    if (done := await phone.release()).status == "ok":
                        break
                statuses.append(done.status)
            held = size_of(phone.folder) / one
        if set(statuses) != {"ok"}:
            raise Bug(
                f"with room for 2.7 releases, five in a row ended as {statuses}, and the folder holds {held:.1f}"
            )
        return f"all five came, and the folder holds {held:.1f}"


run(case)
