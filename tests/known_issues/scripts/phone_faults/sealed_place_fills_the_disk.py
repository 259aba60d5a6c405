"""The place for sealed files answers with 40 MB of something else. The phone has 20 MB free, and the release
takes 0.5. After any failure there it must use `files_url`. `--control` has that place answer with 1 MB.

Needs `make phone`, and `unshare -m` to mount a small disk.
"""

from tests.known_issues.rigs.clients import *

own_mounts()


async def case(folder):
    async with Front() as sealed, Rig(folder, sealed_url=sealed.url + "/v1/sealed/") as rig:
        await rig.add()
        await rig.command("release", 0)

        async def other(request, forward):
            return web.Response(body=bytes((1 if CONTROL else 40) << 20))

        sealed.hook = other
        with small_disk(folder / "disk", 20 << 20) as disk:
            phone = Phone(rig, folder=str(disk / "phone"))
            statuses = [(await phone.release()).status for _ in range(3)]
        if "ok" not in statuses:
            raise Bug(f"with room for the release 40 times over, the calls were {statuses}")
        return f"the calls were {statuses}"


run(case)
