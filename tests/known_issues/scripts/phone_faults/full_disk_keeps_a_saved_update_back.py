"""A phone is killed before its upload, with the update whole on its disk. Another app then fills the disk.
Sending needs no room, and the library holds a version that it no longer needs. The turn must go on.
`--control` leaves room.

Needs `make phone`, the `kit` extra, and `unshare -m` to mount a small disk.
"""

from tests.known_issues.rigs.clients import *

own_mounts()


async def case(folder):
    async with Rig(folder) as rig, Front() as front:
        front.target = rig.urls[0]
        await rig.add()
        await rig.kit()
        with small_disk(folder / "disk", 4 << 20) as disk:
            phone = Phone(rig, folder=str(disk / "phone"))
            require((await phone.killed_at(front, is_upload)).status == "killed", "no kill")
            with contextlib.suppress(OSError):
                (disk / "photos").write_bytes(bytes(1 if CONTROL else 4 << 20))
            statuses = []
            for _ in range(3):
                statuses.append((await phone.turn()).status)
                if statuses[-1] == "ok":
                    return f"the turns were {statuses}"
            held = size_of(phone.folder / "files")
        raise Bug(
            f"the turns were {statuses}: the update was never sent, and {held:,} bytes of spent files stayed"
        )


run(case)
